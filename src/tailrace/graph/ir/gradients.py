"""The field behind `np.gradient`."""

from typing import Any

import numpy as np

from tailrace.executor.kernels import elementwise
from tailrace.executor.program import CALL
from tailrace.graph.ir.expressions import Expression, Region, as_slice, with_axis
from tailrace.graph.ir.fields import Shifting
from tailrace.graph.ir.gather import whole
from tailrace.graph.ir.lowering import gather
from tailrace.graph.ir.tasks import Graph, Task


class Gradient(Shifting):
    """The slope along one axis, from each region and the planes beside it.

    `spacing` is the distance between neighbours, or the coordinates of the whole axis.
    """

    def __init__(self, argument: Expression, spacing: Expression, axis: int, edge_order: Any) -> None:
        super().__init__([argument, spacing])
        self._argument, self._spacing, self._axis, self._order = argument, spacing, axis, edge_order
        line = np.ones(argument.shape[axis], argument.dtype)
        trial = np.arange(spacing.shape[0]) if spacing.shape else 1.0
        self.edges, self.dtype = argument.edges, np.gradient(line, trial, edge_order=edge_order).dtype
        self.origin, self.places = argument.origin, argument.places

    @property
    def form(self) -> tuple[Any, ...]:
        return self._argument, self._spacing, self._axis, self._order

    def build(self, graph: Graph, region: Region, lag: int) -> Task:
        along, length = region[self._axis], self.edges[self._axis][-1]
        start = max(0, min(along[0] - 1, length - self._order - 1))
        stop = min(length, max(along[-1] + 2, self._order + 1))
        wider = gather(graph, self._argument, with_axis(region, self._axis, range(start, stop)), lag)
        details = (elementwise.gradient, self._axis, self._order, start, as_slice(along, start))
        return graph.add(CALL, details, [wider, whole(graph, self._spacing, lag)], self.nbytes(region))
