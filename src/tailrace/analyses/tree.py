"""Reducing a step's chunks to one value."""

from collections.abc import Callable, Iterable, Sequence
from itertools import product
from typing import Any
from uuid import uuid4

import dask.array as da
from dask.core import flatten
from dask.delayed import Delayed
from dask.highlevelgraph import HighLevelGraph
from dask.task_spec import DataNode, Task, TaskRef
from dask.utils import cached_cumsum

FAN_IN = 16
"""Consecutive chunks tend to share a worker, so most partial results of a wide tree never travel."""


def chunk_starts(array: da.Array) -> Iterable[tuple[int, ...]]:
    return product(*(cached_cumsum(sizes, initial_zero=True)[:-1] for sizes in array.chunks))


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
    The tasks are one layer of the graph: thousands of `dask.delayed` calls would slow `submit` down.
    """
    name = f"reduce-{uuid4().hex}"
    columns: list[Iterable[Any]] = [map(TaskRef, flatten(array.__dask_keys__())) for array in arrays]
    if labels is not None:
        columns.append(DataNode(None, label) for label in labels)
    level = [Task((name, 0, i), leaf, *row) for i, row in enumerate(zip(*columns, strict=True))]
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
