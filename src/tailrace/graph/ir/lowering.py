"""The tasks that compute a region of an expression."""

from collections.abc import Callable, Sequence
from functools import lru_cache
from itertools import accumulate, pairwise, product
from typing import Any

import numpy as np

from tailrace.executor.kernels import elementwise
from tailrace.executor.kernels.reducers import Reducer
from tailrace.executor.program import CALL
from tailrace.graph.ir.expressions import Expression, Region, Selection, count, cut
from tailrace.graph.ir.fusing import kernel
from tailrace.graph.ir.halo_kernel import HaloKernel
from tailrace.graph.ir.tasks import Graph, Task


class KernelCall:
    """Makes the tasks that run a kernel on regions of its views, for values or for a reducer's partials."""

    def __init__(
        self, function: Callable[..., Any], views: Sequence[Selection], reducer: Reducer | None = None
    ) -> None:
        self._views, self._details = views, (function,)
        axes = [{n: (axis, view.ranges[axis].step < 0) for n, axis in view.varying} for view in views]
        self._patched = HaloKernel(function, axes, len(views[0].shape), reducer).run

    def task(self, graph: Graph, region: Region, lag: int, nbytes: int) -> Task:
        parts = [view.parts(region) for view in self._views]
        inputs = [
            view.chunk(graph, part, lag)
            for view, axes in zip(self._views, parts, strict=True)
            for part in product(*axes)
        ]
        if len(inputs) == len(parts):
            return graph.add(CALL, self._details, inputs, nbytes)
        counts = tuple([tuple(map(len, axes)) for axes in parts])
        return graph.add(CALL, (self._patched, counts), inputs, nbytes)


def compute(graph: Graph, x: Expression, region: Region, lag: int) -> Task:
    """Returns the task that computes an ascending region of an expression, within one of its cells."""
    if isinstance(x, Selection) and x.plain:
        return x.chunk(graph, x.ranges_of(region), lag)
    if (x, region, lag) not in graph.known:
        if x not in graph.calls:
            graph.calls[x] = KernelCall(kernel(x).compute, x.views).task
        graph.known[x, region, lag] = graph.calls[x](graph, region, lag, count(region) * x.dtype.itemsize)
    return graph.known[x, region, lag]


def gather(
    graph: Graph, x: Expression, region: Region, lag: int, partition: int | None = None, turn: int = 0
) -> Task:
    """One array for an ascending region that may span several cells."""
    return join_cells(
        graph, x.edges, region, lambda part: compute(graph, x, part, lag), x.dtype, partition, turn
    )


def join_cells(
    graph: Graph,
    edges: Sequence[Sequence[int]],
    region: Region,
    chunk: Callable[[Region], Task],
    dtype: np.dtype[Any],
    partition: int | None = None,
    turn: int = 0,
) -> Task:
    """One array for a region, made of the `chunk` for its part in each cell of a grid."""
    axes = [*map(_cut, edges, region)]
    chunks = [chunk(part) for part in product(*axes)]
    if len(chunks) == 1:
        return chunks[0]
    places = _places(tuple([tuple(map(len, axis)) for axis in axes]))
    details = (elementwise.join, tuple(map(len, region)), places)
    return graph.add(CALL, details, chunks, count(region) * dtype.itemsize, partition, turn)


_cut = lru_cache(1 << 12)(cut)


@lru_cache(1 << 8)
def _places(lengths: tuple[tuple[int, ...], ...]) -> elementwise.Places:
    axes = [[slice(*ends) for ends in pairwise(accumulate(axis, initial=0))] for axis in lengths]
    return elementwise.Places(product(*axes))
