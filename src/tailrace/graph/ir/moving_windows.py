"""The shift of a moving window, as an input of analyses."""

from collections.abc import Iterable

import numpy as np

from tailrace.executor.program import CALL, TIMESTAMP
from tailrace.graph.ir.expressions import Expression, Field
from tailrace.graph.ir.fields import Source
from tailrace.graph.ir.subexpressions import fields_behind
from tailrace.graph.templates.groups import Tasks
from tailrace.graph.templates.homes import ANYWHERE
from tailrace.graph.templates.regions import Regions
from tailrace.graph.templates.tasks import Graph
from tailrace.protocol.arrays.shifts import distance_along


def shift_task(graph: Graph, lag: int) -> Tasks:
    """The task whose value is a step's `Shift`."""
    return graph.add(TIMESTAMP, ("shift", lag), (), Distance.dtype.itemsize, ANYWHERE)


class Distance(Field):
    """How far the window has moved along one axis."""

    edges = ()
    dtype = np.dtype(np.float64)

    def __init__(self, axis: str) -> None:
        self.axis = axis

    @property
    def form(self) -> tuple[str]:
        return (self.axis,)

    @property
    def identity(self) -> tuple[str, str]:
        return "shift", self.axis

    def build(self, graph: Graph, regions: Regions, lag: int) -> Tasks:
        return graph.add(CALL, (distance_along, self.axis), [shift_task(graph, lag)], self.dtype.itemsize)


def sources_behind(expressions: Iterable[Expression]) -> list[Source]:
    return [field for field in fields_behind(expressions) if isinstance(field, Source)]
