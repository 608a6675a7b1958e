"""The fields that the compiler has its own tasks for."""

from collections.abc import Callable, Sequence
from itertools import product
from math import ceil, prod
from typing import Any

import numpy as np

from tailrace.executor import kernels
from tailrace.executor.program import CALL, PIECE, STAMP
from tailrace.executor.reducers import Array, Reducer
from tailrace.graph.expressions import Expression, Field, Region, as_slice, cells, count
from tailrace.graph.tasks import ANYWHERE, Graph, Task
from tailrace.protocol import boxes
from tailrace.protocol.arrays import Layout, tiling

JOIN_BYTES = 32 << 20
JOIN_CHUNKS = 64
"""Sharing out a join takes a task for each pair of its chunks."""


class Source(Field):
    """One of the simulation's arrays. Its chunks are the external tasks."""

    def __init__(self, layout: Layout) -> None:
        edges, self._owner = tiling(layout.name, layout.shape, layout.blocks)
        self.layout, self.static = layout, layout.static
        self.edges, self.dtype = tuple(map(tuple, edges)), np.dtype(layout.dtype)

    def build(self, graph: Graph, region: Region, lag: int) -> Task:
        box = tuple(map(boxes.span, region))
        details = (self.layout.name, self.layout.dtype, box, None if self.static else lag)
        return graph.add(PIECE, details, (), self.nbytes(region), self._owner.item(self.locate(region)))


class Time(Field):
    edges = ()
    dtype = np.dtype(np.float64)
    weak = True

    def build(self, graph: Graph, region: Region, lag: int) -> Task:
        return graph.add(STAMP, (lag,), (), self.dtype.itemsize, ANYWHERE)


TIME = Time()


class Constant(Field):
    """An analyst's own array. Each worker gets only the parts that meet its data."""

    static = True

    def __init__(self, values: Array) -> None:
        self._values = values.copy()
        self._values.flags.writeable = False
        self.edges, self.dtype = tuple((0, length) for length in values.shape), values.dtype

    def build(self, graph: Graph, region: Region, lag: int) -> Task:
        values = np.asarray(self._values[tuple(map(as_slice, region))])
        return graph.add(CALL, (kernels.same, values), (), values.nbytes, ANYWHERE)


class Derived(Field):
    def __init__(self, arguments: Sequence[Expression]) -> None:
        fields = [view.field for argument in arguments for view in argument.views]
        self.depth = max((argument.depth for argument in arguments), default=0)
        self.static = all(field.static for field in fields)
        self.stateful = any(field.stateful for field in fields)


class Reduction(Derived):
    """The reduced axes stay, with length 1. `wide` is the argument in float64, for chunks that overflow."""

    def __init__(
        self, argument: Expression, reducer: Reducer, dtype: np.dtype[Any], wide: Expression | None = None
    ) -> None:
        super().__init__([argument])
        self._argument, self._axes, self.dtype = argument, reducer.axes, dtype
        self._start: tuple[Any, ...] = (argument.kernel.reduce, reducer)
        if wide is not None:
            self._start = (kernels.reduce_or_widen, argument.kernel, wide.kernel, reducer)
        self._merge, self._finish = reducer.merge, reducer.finish
        self.edges = tuple((0, 1) if n in reducer.axes else edges for n, edges in enumerate(argument.edges))

    def build(self, graph: Graph, region: Region, lag: int) -> Task:
        argument = self._argument
        nbytes = count(region) * self.dtype.itemsize
        axes = [cells(argument.edges[n]) if n in self._axes else [axis] for n, axis in enumerate(region)]
        partials = [
            graph.add(CALL, self._start, argument.inputs(graph, cell, lag), nbytes) for cell in product(*axes)
        ]
        return graph.add(CALL, (self._finish,), graph.narrow(self._merge, partials, nbytes), nbytes)


class Along(Derived):
    """A NumPy function that needs some axes whole, and treats each index of the others apart.

    The `later` axes are about to be joined in their turn, so they are cut only if no others are left.
    """

    def __init__(
        self,
        argument: Expression,
        function: Callable[[Array], Array],
        axes: Sequence[int],
        later: Sequence[int] = (),
    ) -> None:
        super().__init__([argument])
        self._argument, self._function, self._axes = argument, function, axes
        lengths = [length if n in axes else 1 for n, length in enumerate(argument.shape)]
        with np.errstate(all="ignore"):
            sample = function(np.ones(lengths, argument.dtype))
        if sample.ndim != len(lengths) or any(
            sample.shape[n] != 1 for n in range(sample.ndim) if n not in axes
        ):
            raise ValueError("these arguments change axes other than the named ones; use x.map(f) instead")
        self.dtype = sample.dtype
        self.edges = tuple(
            (0, sample.shape[n]) if n in axes else edges
            for n, edges in enumerate(_spread(argument, axes, later))
        )

    def build(self, graph: Graph, region: Region, lag: int) -> Task:
        whole = tuple(range(self.edges[n][-1]) if n in self._axes else axis for n, axis in enumerate(region))
        if region != whole:
            return self.part_of(graph, whole, region, lag)
        lines = tuple(range(self._argument.shape[n]) if n in self._axes else x for n, x in enumerate(region))
        joined = self._argument.gather(graph, lines, lag, turn=sum(self.locate(region)))
        return graph.add(CALL, (self._function,), [joined], self.nbytes(region))


def joins_at_once(argument: Expression, axes: Sequence[int]) -> bool:
    """Whether making all these axes whole in one exchange is cheaper than one exchange for each."""
    chunks = prod(len(argument.edges[n]) - 1 for n in axes)
    smallest_bytes = prod(argument.shape[n] for n in axes) * argument.dtype.itemsize
    return chunks == 1 or (chunks <= JOIN_CHUNKS and smallest_bytes <= JOIN_BYTES)


def _spread(argument: Expression, axes: Sequence[int], later: Sequence[int]) -> list[tuple[int, ...]]:
    """Cuts the grid across the lines, so that the ranks along them share the work of joining them."""
    edges = list(argument.edges)
    widths = {n: max(map(len, cells(axis))) for n, axis in enumerate(edges) if n not in axes}
    nbytes = prod(widths.values()) * prod(argument.shape[n] for n in axes) * argument.dtype.itemsize
    parts = min(prod(len(edges[n]) - 1 for n in axes), ceil(nbytes / JOIN_BYTES))
    if widths:
        widest = max(widths, key=lambda n: (n not in later and widths[n] >= parts, widths[n]))
        cuts = {
            cell.start + len(cell) * n // parts for cell in cells(edges[widest]) for n in range(parts + 1)
        }
        edges[widest] = tuple(sorted(cuts))
    return edges
