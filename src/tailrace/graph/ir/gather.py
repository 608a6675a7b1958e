"""Fields that a NumPy function computes from whole steps, or from every chunk of one."""

from collections.abc import Callable, Sequence
from itertools import product
from typing import Any

import numpy as np

from tailrace.executor import remote_calls
from tailrace.executor.kernels.groups import ByLabel
from tailrace.executor.program import CALL
from tailrace.graph.ir.expressions import Expression, Region, cells
from tailrace.graph.ir.fields import Derived
from tailrace.graph.ir.lowering import gather
from tailrace.graph.ir.tasks import Graph, Task
from tailrace.protocol.control.jobs import COORDINATOR


def whole(graph: Graph, x: Expression, lag: int) -> Task:
    """The task that has all of one step in one array. Its users share it."""
    if (whole, x, lag) not in graph.known:
        graph.known[whole, x, lag] = gather(graph, x, tuple(map(range, x.shape)), lag)
    return graph.known[whole, x, lag]


class Applied(Derived):
    """A function of whole steps, which runs on one worker and gives one chunk.

    The function first gets a flag for each array, which says that it was joined for this call alone, and
    so needs no copy.
    """

    in_whole_cells = True
    replayable = False

    def __init__(
        self,
        function: Callable[..., Any],
        arguments: Sequence[Expression],
        shape: Sequence[int],
        dtype: np.dtype[Any],
        concurrent: int = 1,
    ) -> None:
        super().__init__(arguments)
        self._function, self.repeats, self.concurrent = function, False, concurrent
        self.edges, self.dtype = tuple((0, length) for length in shape), dtype

    def build(self, graph: Graph, region: Region, lag: int) -> Task:
        home = COORDINATOR if self.concurrent > 1 else None
        inputs = [gather(graph, x, tuple(map(range, x.shape)), lag, home) for x in self.arguments]
        joined = tuple(any(len(edges) > 2 for edges in x.edges) for x in self.arguments)
        marks = (remote_calls.call, self.concurrent) if self.concurrent > 1 else ()
        return graph.add(CALL, (*marks, self._function, joined), inputs, self.nbytes(region), home)


class Grouped(Derived):
    """Each cell is reduced by its labels where it lies, and the partial results are merged.

    If only the workers know the number of groups, the result is one object of unknown shape.
    """

    in_whole_cells = True

    def __init__(self, values: Expression, labels: Expression, reducer: ByLabel) -> None:
        super().__init__([values, labels])
        self._reducer, self._leading = reducer, len(values.shape) - len(labels.shape)
        self.opaque = reducer.groups is None
        self.edges = () if reducer.groups is None else (*values.edges[: self._leading], (0, reducer.groups))
        self.dtype = np.dtype(object) if self.opaque else reducer.dtype

    def build(self, graph: Graph, region: Region, lag: int) -> Task:
        (values, labels), reducer, nbytes = self.arguments, self._reducer, self.nbytes(region)
        kept = tuple(map(range, values.shape[: self._leading])) if self.opaque else region[:-1]
        partials = [
            graph.add(
                CALL,
                (reducer.start,),
                [gather(graph, values, (*kept, *cell), lag), gather(graph, labels, cell, lag)],
                nbytes,
            )
            for cell in product(*map(cells, values.edges[self._leading :]))
        ]
        return graph.add(CALL, (reducer.merge,), graph.narrow(reducer.merge, partials, nbytes or 0), nbytes)
