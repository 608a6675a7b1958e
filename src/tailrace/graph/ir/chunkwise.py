"""The fields behind reshape, repeat, long lists, cumsum, argmax and gradient, which work chunk by chunk."""

from collections.abc import Callable, Sequence
from functools import cache, partial
from itertools import pairwise
from math import ceil, prod
from typing import Any

import numpy as np

from tailrace.executor.kernels import chunkwise, elementwise, ranges
from tailrace.executor.program import CALL
from tailrace.graph.ir.expressions import (
    Expression,
    Region,
    as_slice,
    cells,
    count,
    index_of,
    widest,
    with_axis,
)
from tailrace.graph.ir.fields import JOIN_BYTES, Passing, Shifting
from tailrace.graph.ir.gather import whole
from tailrace.graph.ir.indices import IndexList, Indices, ascending
from tailrace.graph.ir.lowering import compute, gather
from tailrace.graph.ir.tasks import Graph, Task


class AlongCells(Passing):
    """A field that is computed a whole cell at a time along one axis, and on any part of the others."""

    def __init__(self, argument: Expression, axis: int, edges: Sequence[int], dtype: np.dtype[Any]) -> None:
        super().__init__([argument])
        self._argument, self._axis, self.dtype = argument, axis, dtype
        self.edges = with_axis(argument.edges, axis, tuple(edges))
        self.places = with_axis(argument.places, axis, None)

    def enclosing(self, region: Region, lag: int) -> Region:
        edges, number = self.edges[self._axis], self.locate(region)[self._axis]
        return with_axis(region, self._axis, range(edges[number], edges[number + 1]))

    def _input(self, graph: Graph, region: Region, cell: Indices, lag: int) -> Task:
        return compute(graph, self._argument, with_axis(region, self._axis, cell), lag)


class Picked(AlongCells):
    """The elements at some indices of an axis, which are in ascending order and may repeat.

    It asks its argument for a list of indices, which passes through other fields as a range does.
    """

    def __init__(self, argument: Expression, axis: int, chosen: np.ndarray[Any, Any]) -> None:
        edges = np.unique(np.searchsorted(chosen, argument.edges[axis])).tolist()
        super().__init__(argument, axis, edges, argument.dtype)
        self._chosen = chosen
        self.read_bytes *= min(1, len(chosen) / argument.shape[axis])
        self._wanted = cache(self._distinct)
        self.passes_on([argument])

    def enclosing(self, region: Region, lag: int) -> Region:
        return region

    def build(self, graph: Graph, region: Region, lag: int) -> Task:
        distinct, order = self._wanted(region[self._axis])
        picked = self._input(graph, region, distinct, lag)
        if len(distinct) == len(order):
            return picked
        return graph.add(CALL, (chunkwise.take, order, self._axis), [picked], self.nbytes(region))

    def _distinct(self, positions: Indices) -> tuple[Indices, np.ndarray[Any, Any]]:
        """The argument's indices behind these positions, each once, and each position's place among them."""
        chosen = self._chosen[index_of((positions,), (range(len(self._chosen)),))]
        distinct, order = np.unique(chosen, return_inverse=True)
        return ascending(distinct), order


class Accumulated(AlongCells):
    """Each cell is accumulated apart, and then combined with the total of the cells before it."""

    def __init__(self, argument: Expression, axis: int, ufunc: np.ufunc) -> None:
        dtype = ufunc.accumulate(np.ones(1, argument.dtype)).dtype
        super().__init__(argument, axis, argument.edges[axis], dtype)
        self._ufunc, self.places, self.origin = ufunc, argument.places, argument.origin

    def build(self, graph: Graph, region: Region, lag: int) -> Task:
        along = region[self._axis]
        plane_bytes = count(region) // len(along) * self.dtype.itemsize
        before: list[Task] = []
        for cell in cells(self.edges[self._axis])[: self.locate(region)[self._axis]]:
            if (key := (self, "total", with_axis(region, self._axis, cell), lag)) not in graph.known:
                details = (chunkwise.total, self._ufunc, self._axis, self.dtype)
                own = graph.add(CALL, details, [self._input(graph, region, cell, lag)], plane_bytes)
                graph.known[key] = (
                    graph.add(CALL, (self._ufunc,), [own, *before], plane_bytes) if before else own
                )
            before = [graph.known[key]]
        inputs = [self._input(graph, region, along, lag), *before]
        return graph.add(CALL, (chunkwise.accumulate, self._ufunc, self._axis), inputs, self.nbytes(region))


class PlaceOfExtreme(AlongCells):
    """`np.argmax` or one of its kin. The axis stays, with length 1."""

    def __init__(self, argument: Expression, axis: int, find: Callable[..., Any], skips_nan: bool) -> None:
        super().__init__(argument, axis, (0, 1), np.dtype(np.intp))
        self._search = chunkwise.Search(find, axis, skips_nan and argument.dtype.kind in "fc")

    def build(self, graph: Graph, region: Region, lag: int) -> Task:
        nbytes = count(region) * (self.dtype.itemsize + self._argument.dtype.itemsize)
        found = [
            graph.add(CALL, (self._search.start, cell.start), [self._input(graph, region, cell, lag)], nbytes)
            for cell in cells(self._argument.edges[self._axis])
        ]
        merged = graph.narrow(self._search.merge, found, nbytes)
        return graph.add(CALL, (self._search.finish,), merged, self.nbytes(region))


class Reshaped(Passing):
    """The axes from `first` up to `last` get the new `lengths`, in C order.

    Only the slowest of the new axes is divided. Each of its cells is cut from whole rows of the old ones.
    """

    def __init__(self, argument: Expression, first: int, last: int, lengths: Sequence[int]) -> None:
        super().__init__([argument])
        self._argument, self._first, self._last, self._lengths = argument, first, last, lengths
        self._old_row, self._new_row = prod(argument.shape[first + 1 : last]), prod(lengths[1:])
        slowest = sorted({row * self._old_row // self._new_row for row in self._row_edges()})
        others = [(0, length) for length in lengths[1:]]
        self.edges = (*argument.edges[:first], tuple(slowest), *others, *argument.edges[last:])
        self.places = (*argument.places[:first], *[None] * len(lengths), *argument.places[last:])
        self.dtype = argument.dtype
        self.passes_on([argument])

    def _row_edges(self) -> list[int]:
        """Cuts across the rows, so that the ranks along them share the work of joining them."""
        edges = self._argument.edges
        joined = prod(len(axis) - 1 for axis in edges[self._first + 1 : self._last])
        nbytes = joined * prod(map(widest, edges)) * self._argument.dtype.itemsize
        parts = min(joined, ceil(nbytes / JOIN_BYTES))
        return [a + (b - a) * n // parts for a, b in pairwise(edges[self._first]) for n in range(parts + 1)]

    def enclosing(self, region: Region, lag: int) -> Region:
        first, numbers = self._first, self.locate(region)
        return tuple(
            range(edges[numbers[n]], edges[numbers[n] + 1])
            if 0 <= n - first < len(self._lengths)
            else region[n]
            for n, edges in enumerate(self.edges)
        )

    def build(self, graph: Graph, region: Region, lag: int) -> Task:
        first, along = self._first, region[self._first]
        start, stop = along.start * self._new_row, along.stop * self._new_row
        rows = range(start // self._old_row, -(-stop // self._old_row))
        within = map(range, self._argument.shape[first + 1 : self._last])
        source = (*region[:first], rows, *within, *region[first + len(self._lengths) :])
        joined = gather(graph, self._argument, source, lag, turn=sum(self.locate(region)))
        kept = as_slice(range(start, stop), rows.start * self._old_row)
        details = (chunkwise.reshape, first, self._last, kept, tuple(map(len, region)))
        return graph.add(CALL, details, [joined], self.nbytes(region))


def reshaped(x: Expression, shape: Sequence[int]) -> Expression:
    """Reshapes each run of axes that has as many elements as a run of the new ones, and leaves the rest."""
    x = x.arrange([n for n, length in enumerate(x.shape) if length > 1])
    wanted, first = [length for length in shape if length > 1], 0
    while first < len(wanted):
        last = end = first + 1
        while (old := prod(x.shape[first:last])) != (new := prod(wanted[first:end])):
            last, end = last + (old < new), end + (new < old)
        if (last, end) != (first + 1, first + 1):
            x = Reshaped(x, first, last, wanted[first:end]).view()
        first = end
    numbers = iter(range(len(wanted)))
    return x.arrange([next(numbers) if length > 1 else None for length in shape])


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
        self.passes_on([argument])

    @property
    def form(self) -> tuple[Any, ...]:
        return self._argument, self._spacing, self._axis, self._order

    def enclosing(self, region: Region, lag: int) -> Region:
        whole = super().enclosing(region, lag)
        along = whole[self._axis]
        is_listed = isinstance(along, IndexList)
        return with_axis(whole, self._axis, range(along.start, along.stop)) if is_listed else whole

    def build(self, graph: Graph, region: Region, lag: int) -> Task:
        along, length = region[self._axis], self.edges[self._axis][-1]
        assert isinstance(along, range)
        start = max(0, min(along[0] - 1, length - self._order - 1))
        stop = min(length, max(along[-1] + 2, self._order + 1))
        wider = gather(graph, self._argument, with_axis(region, self._axis, range(start, stop)), lag)
        details: Any = (elementwise.gradient, self._axis, self._order, start, as_slice(along, start))
        if self.original and self.rounds_as_original:
            details = (ranges.stencil_in_range, partial(*details), self._axis, self.original.dtype)
        return graph.add(CALL, details, [wider, whole(graph, self._spacing, lag)], self.nbytes(region))
