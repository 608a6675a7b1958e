"""Calling a function on matching chunks of several arrays, and reducing what it returns to one value.

The tasks of a call are one layer of the graph: thousands of `dask.delayed` calls would slow `submit` down.
"""

from collections.abc import Callable, Iterable, Sequence
from itertools import product
from typing import Any
from uuid import uuid4

import dask.array as da
import numpy as np
from dask.core import flatten
from dask.delayed import Delayed
from dask.highlevelgraph import HighLevelGraph
from dask.task_spec import DataNode, Task, TaskRef
from dask.utils import cached_cumsum

FAN_IN = 16
"""Consecutive chunks tend to share a worker, so most partial results of a wide tree never travel."""


def chunk_starts(array: da.Array) -> Iterable[tuple[int, ...]]:
    return product(*(cached_cumsum(sizes, initial_zero=True)[:-1] for sizes in array.chunks))


def map_chunks(
    function: Callable[..., Any],
    *inputs: da.Array | Delayed,
    chunks: tuple[tuple[int, ...], ...],
    dtype: np.dtype[Any],
    labels: Iterable[Any] | None = None,
) -> da.Array:
    """The array of what `function` returns for the inputs' matching chunks, each followed by its label.

    Chunks match by their place in C order, whatever the arrays' shapes. Every call gets all of a Delayed.
    """
    name = f"map-{uuid4().hex}"
    keys: Iterable[Any] = product([name], *(range(len(sizes)) for sizes in chunks))
    tasks = {
        key: Task(key, function, *row) for key, row in zip(keys, _arguments(inputs, labels), strict=True)
    }
    dependencies: Sequence[Any] = inputs
    graph = HighLevelGraph.from_collections(name, tasks, dependencies)
    return da.Array(graph, name, chunks, meta=np.empty((0,) * len(chunks), dtype))


def reduce_chunks(
    leaf: Callable[..., Any],
    merge: Callable[..., Any],
    *arrays: da.Array,
    nbytes: int,
    labels: Iterable[Any] | None = None,
    finish: Callable[[Any], Any] | None = None,
) -> Delayed:
    """Call `leaf` on the arrays' matching chunks, each followed by its label, and `merge` what it returns.

    `nbytes` is the size of one partial result, by which tasks are placed and memory is reserved.
    """
    name = f"reduce-{uuid4().hex}"
    level = [Task((name, 0, i), leaf, *row) for i, row in enumerate(_arguments(arrays, labels))]
    tasks = list(level)
    while len(level) > 1:
        level = [
            Task((name, len(tasks), i), merge, *(task.ref() for task in level[i : i + FAN_IN]))
            for i in range(0, len(level), FAN_IN)
        ]
        tasks += level
    if finish is not None:
        tasks.append(Task((name, len(tasks), 0), finish, tasks[-1].ref()))
    inputs: Sequence[Any] = arrays
    graph = HighLevelGraph.from_collections(name, {task.key: task for task in tasks}, inputs)
    graph.layers[name].collection_annotations = {"chunksize": (nbytes,), "dtype": "uint8"}
    return Delayed(tasks[-1].key, graph, layer=name)


def _arguments(inputs: Sequence[Any], labels: Iterable[Any] | None) -> Iterable[tuple[Any, ...]]:
    columns: list[Iterable[Any]] = [
        [TaskRef(each.key)] * inputs[0].npartitions
        if isinstance(each, Delayed)
        else map(TaskRef, flatten(each.__dask_keys__()))
        for each in inputs
    ]
    if labels is not None:
        columns.append(DataNode(None, label) for label in labels)
    return zip(*columns, strict=True)
