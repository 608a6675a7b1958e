"""For use inside `map` and `scan`: calls a function on the matching chunks of several Dask arrays.

The tasks of a call are one layer of the graph. Thousands of `dask.delayed` calls would slow `submit` down.
"""

from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass
from itertools import islice, product
from math import prod
from typing import Any
from uuid import uuid4

import dask.array as da
import numpy as np
from dask.delayed import Delayed
from dask.task_spec import DataNode, Task, TaskRef
from dask.utils import cached_cumsum

from tailrace.graph.blockwise.calls import group_sizes
from tailrace.graph.blockwise.scans import Turnover
from tailrace.graph.dask import adapter
from tailrace.graph.dask.adapter import Chunks


@dataclass(frozen=True)
class Hinted:
    """A task's function, with what the compiler should know about the task."""

    function: Callable[..., Any]
    nbytes: int | None
    """The size of what it returns."""
    merges: bool = False
    """Whether it may be called on any groups of its arguments, and again on what those calls return."""

    def __call__(self, *args: Any) -> Any:
        return self.function(*args)


@dataclass(frozen=True)
class WithTurnover:
    function: Callable[..., Any]
    turnover: Turnover

    def __call__(self, *args: Any) -> Any:
        return self.function(*args)


def with_turnover(function: Callable[..., Any], *, renewed: float, held: float = 1.0) -> Callable[..., Any]:
    """Marks a function for `map_chunks` that gives read-only chunks of a scan's state, and seldom new ones.

    `renewed` is the share of the chunks that are new on a step, and `held` the share that take any memory.
    Workers reserve memory by these shares, so the chunks must take turns evenly.
    """
    if not 0 <= renewed <= held <= 1:
        raise ValueError(f"the shares must be 0 <= renewed <= held <= 1, not {renewed} and {held}")
    return WithTurnover(function, Turnover(renewed, held))


def chunk_starts(array: da.Array) -> Iterable[tuple[int, ...]]:
    """The index of each chunk's first element, in C order. These serve as `labels`."""
    return product(*(cached_cumsum(sizes, initial_zero=True)[:-1] for sizes in array.chunks))


def map_chunks(
    function: Callable[..., Any],
    *inputs: da.Array | Delayed,
    chunks: Chunks,
    dtype: Any,
    labels: Iterable[Any] | None = None,
) -> da.Array:
    """The array of what `function` returns for the inputs' matching chunks, each followed by its label.

    Chunks match by their place in C order, whatever the arrays' shapes. Every call gets all of a Delayed.
    """
    name, dtype = f"map-{uuid4().hex}", np.dtype(dtype)
    keys: list[Any] = list(product([name], *(range(len(sizes)) for sizes in chunks)))
    hinted = Hinted(function, int(prod(map(max, chunks))) * dtype.itemsize)
    rows = _arguments(inputs, labels, len(keys))
    tasks = {key: Task(key, hinted, *row) for key, row in zip(keys, rows, strict=True)}
    return adapter.array_of(name, tasks, inputs, chunks, dtype)


def reduce_chunks(
    leaf: Callable[..., Any],
    merge: Callable[..., Any],
    *arrays: da.Array,
    nbytes: float | None = None,
    labels: Iterable[Any] | None = None,
) -> Delayed:
    """Calls `leaf` on the arrays' matching chunks, each followed by its label, and merges what it returns.

    `merge` takes any number of partial results, in any order, and returns one. `nbytes` is the size of a
    partial result, by which tasks are placed and memory is reserved.
    """
    if not arrays:
        raise TypeError("reduce_chunks needs at least one Dask array after its two functions")
    rows = _arguments(arrays, labels, prod(arrays[0].numblocks))
    return _reduce(leaf, merge, rows, arrays, None if nbytes is None else int(nbytes))


def reduce_groups(
    leaf: Callable[..., Any], merge: Callable[..., Any], array: da.Array, nbytes: int
) -> Delayed:
    """Like `reduce_chunks`, but `leaf` takes as many chunks in a row as fit the size of a partial result."""
    sizes_bytes = (prod(shape) * array.dtype.itemsize for shape in product(*array.chunks))
    chunks = map(TaskRef, adapter.keys_of(array))
    groups = [list(islice(chunks, count)) for count in group_sizes(sizes_bytes, nbytes)]
    return _reduce(leaf, merge, groups, [array], nbytes)


def _reduce(
    leaf: Callable[..., Any],
    merge: Callable[..., Any],
    rows: Sequence[Sequence[Any]],
    arrays: Sequence[da.Array],
    nbytes: int | None,
) -> Delayed:
    name, hinted = f"reduce-{uuid4().hex}", Hinted(leaf, nbytes)
    tasks = [Task((name, number), hinted, *row) for number, row in enumerate(rows)]
    if len(tasks) > 1:
        tasks.append(Task(name, Hinted(merge, nbytes, merges=True), *(task.ref() for task in tasks)))
    graph = adapter.graph_of(name, {task.key: task for task in tasks}, arrays)
    return Delayed(tasks[-1].key, graph, layer=name)


def _arguments(inputs: Sequence[Any], labels: Iterable[Any] | None, calls: int) -> list[tuple[Any, ...]]:
    columns: list[list[Any]] = [
        [TaskRef(key) for key in adapter.keys_of(collection)]
        * (calls if isinstance(collection, Delayed) else 1)
        for collection in inputs
    ]
    if labels is not None:
        columns.append([DataNode(None, label) for label in labels])
    if any(len(column) != calls for column in columns):
        raise ValueError(
            f"there are {calls} chunks to work on, but the inputs and labels have {[*map(len, columns)]}: "
            "rechunk the arrays alike, and give one label for each chunk"
        )
    return list(zip(*columns, strict=True)) or [()] * calls
