"""The fields behind reshape, repeat, long lists, cumsum, argmax and gradient, which work chunk by chunk."""

from collections.abc import Callable, Sequence
from functools import cache, partial
from math import ceil, prod
from operator import itemgetter
from typing import Any

import numpy as np

from tailrace.executor.kernels import chunkwise, gradients
from tailrace.executor.program import CALL
from tailrace.executor.templates import Varying
from tailrace.graph.ir.expressions import Expression, as_slice, index_of, widest
from tailrace.graph.ir.fields import JOIN_BYTES, Passing, Shifting
from tailrace.graph.ir.lowering import compute, gather, whole
from tailrace.graph.templates.groups import Groups, Inputs, Tasks
from tailrace.graph.templates.indices import IndexList, Indices, ascending
from tailrace.graph.templates.regions import Regions, cell_around, cells, subdivided, with_axis
from tailrace.graph.templates.tasks import Graph
from tailrace.protocol.arrays.integers import Integers


class AlongCells(Passing):
    """A field that is computed a whole cell at a time along one axis, and on any part of the others."""

    def __init__(self, argument: Expression, axis: int, edges: Sequence[int], dtype: np.dtype[Any]) -> None:
        super().__init__([argument])
        self._argument, self._axis, self.dtype = argument, axis, dtype
        self.edges = with_axis(argument.edges, axis, tuple(edges))
        self.places = with_axis(argument.places, axis, None)
        self.blocks = (
            argument.blocks and argument.blocks.resized([axis], self.edges) if len(edges) == 2 else None
        )

    def enclosing(self, regions: Regions, lag: int) -> Regions:
        along = regions.axes[self._axis].map(partial(cell_around, self.edges[self._axis]))
        return regions.with_axis(self._axis, along)

    def _inputs(self, graph: Graph, regions: Regions, along: Varying[Indices] | Indices, lag: int) -> Tasks:
        return compute(graph, self._argument, regions.with_axis(self._axis, along), lag)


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

    def enclosing(self, regions: Regions, lag: int) -> Regions:
        return regions

    def build(self, graph: Graph, regions: Regions, lag: int) -> Tasks:
        wanted = regions.axes[self._axis].map(self._wanted)
        distinct, orders = wanted.map(itemgetter(0)), wanted.map(itemgetter(1))
        tasks = self._inputs(graph, regions, distinct, lag)
        if (repeats := distinct.integers(len) < orders.integers(len)).any():
            details = (chunkwise.take, orders.take(repeats), self._axis)
            tasks[repeats] = graph.add(CALL, details, [tasks[repeats]], self.nbytes(regions)[repeats])
        return tasks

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

    def build(self, graph: Graph, regions: Regions, lag: int) -> Tasks:
        numbers = regions.positions(self.edges)[self._axis]
        lines, line_of = regions.with_axis(self._axis, range(1)).distinct()
        last_numbers = np.zeros(len(lines), int)
        np.maximum.at(last_numbers, line_of, numbers)
        totals = self._totals(graph, lines, last_numbers, lag)
        before = Groups(totals[numbers, line_of][numbers > 0], np.minimum(numbers, 1))
        inputs: Inputs = [compute(graph, self._argument, regions, lag), before]
        return graph.add(CALL, (chunkwise.accumulate, self._ufunc, self._axis), inputs, self.nbytes(regions))

    def _totals(self, graph: Graph, lines: Regions, last_numbers: Integers, lag: int) -> Tasks:
        """By a cell's number, up to each line's last, and by line: the total of the cells before that one."""
        totals = np.zeros((last_numbers.max() + 1, len(lines)), int)
        details = (chunkwise.total, self._ufunc, self._axis, self.dtype)
        for number, cell in enumerate(cells(self.edges[self._axis][: len(totals)])):
            planes = lines.take(rows := (last_numbers > number).nonzero()[0])
            total = graph.add(CALL, details, [self._inputs(graph, planes, cell, lag)], self.nbytes(planes))
            if number:
                total = graph.add(CALL, (self._ufunc,), [total, totals[number, rows]], self.nbytes(planes))
            totals[number + 1, rows] = total
        return totals


class PlaceOfExtreme(AlongCells):
    """`np.argmax` or one of its kin. The axis stays, with length 1."""

    def __init__(self, argument: Expression, axis: int, find: Callable[..., Any], skips_nan: bool) -> None:
        super().__init__(argument, axis, (0, 1), np.dtype(np.intp))
        self._search = chunkwise.Search(find, axis, skips_nan and argument.dtype.kind in "fc")

    def build(self, graph: Graph, regions: Regions, lag: int) -> Tasks:
        x, search = self._argument, self._search
        nbytes = regions.sizes() * (self.dtype.itemsize + x.dtype.itemsize)
        edges = with_axis([(0, length) for length in x.shape], self._axis, x.edges[self._axis])
        parts, counts, _ = regions.whole_along([self._axis], x.shape).cut_at(edges)
        details = (search.start, parts.starts()[self._axis])
        # NumPy copies the chunk to search another axis than the last. Skipping NaN takes a mask and a copy.
        chunks, sizes = compute(graph, x, parts, lag), nbytes.repeat(counts)
        copied_bytes = parts.sizes() * (x.dtype.itemsize + search.skips_nan * (1 + x.dtype.itemsize))
        started = graph.add(CALL, details, [chunks], sizes, workspace_bytes=copied_bytes + sizes)
        found = graph.narrow(search.merge, Groups(started, counts), nbytes)
        # The candidates are joined, sorted, and searched once more.
        copied_bytes = 3 * found.sizes * nbytes
        return graph.add(CALL, (search.finish,), [found], self.nbytes(regions), workspace_bytes=copied_bytes)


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

    def _row_edges(self) -> tuple[int, ...]:
        """Cuts across the rows, so that the ranks along them share the work of joining them."""
        edges = self._argument.edges
        joined = prod(len(axis) - 1 for axis in edges[self._first + 1 : self._last])
        nbytes = joined * prod(map(widest, edges)) * self._argument.dtype.itemsize
        parts = min(joined, ceil(nbytes / JOIN_BYTES))
        return subdivided(edges[self._first], parts)

    def enclosing(self, regions: Regions, lag: int) -> Regions:
        return regions.like(
            axis.map(partial(cell_around, self.edges[n]))
            if 0 <= n - self._first < len(self._lengths)
            else axis
            for n, axis in enumerate(regions.axes)
        )

    def build(self, graph: Graph, regions: Regions, lag: int) -> Tasks:
        first, axes = self._first, regions.axes
        within = map(range, self._argument.shape[first + 1 : self._last])
        sources = regions.like(
            [*axes[:first], axes[first].map(self._old_rows), *within, *axes[first + len(self._lengths) :]]
        )
        joined = gather(graph, self._argument, sources, lag, turns=sum(regions.positions(self.edges)))
        details = (chunkwise.reshape, first, self._last, axes[first].map(self._kept), regions.shapes())
        return graph.add(CALL, details, [joined], self.nbytes(regions))

    def _old_rows(self, rows: range) -> range:
        """The old rows that hold some new ones."""
        return range(
            rows.start * self._new_row // self._old_row, -(-rows.stop * self._new_row // self._old_row)
        )

    def _kept(self, rows: range) -> slice:
        """Where the new rows lie among the elements of those old ones."""
        elements = range(rows.start * self._new_row, rows.stop * self._new_row)
        return as_slice(elements, self._old_rows(rows).start * self._old_row)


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
        line = np.ones(
            argument.shape[axis] if spacing.shape else min(3, argument.shape[axis]), argument.dtype
        )
        trial = np.arange(spacing.shape[0]) if spacing.shape else 1.0
        self.edges, self.dtype = argument.edges, np.gradient(line, trial, edge_order=edge_order).dtype
        self.origin, self.places, self.blocks = argument.origin, argument.places, argument.blocks
        self.passes_on([argument])

    @property
    def form(self) -> tuple[Any, ...]:
        return self._argument, self._spacing, self._axis, self._order

    def enclosing(self, regions: Regions, lag: int) -> Regions:
        def unlisted(along: Indices) -> range:
            return range(along.start, along.stop) if isinstance(along, IndexList) else along

        wholes = super().enclosing(regions, lag)
        return wholes.with_axis(self._axis, wholes.axes[self._axis].map(unlisted))

    def build(self, graph: Graph, regions: Regions, lag: int) -> Tasks:
        along = regions.axes[self._axis]
        wider = regions.with_axis(self._axis, along.map(self._with_halo))
        # Staggered neighbours do not lie end to end, and `gradients.in_range` takes whole lines.
        if self.blocks or self.rounds_as_original:
            chunks = Groups(gather(graph, self._argument, wider, lag), np.ones(len(wider), int))
        else:
            parts = wider.cut_at(self.edges)
            chunks = Groups(compute(graph, self._argument, parts.regions, lag), parts.counts)
        inputs: list[Tasks | Groups] = [whole(graph, self._spacing, lag), chunks]
        nbytes, details = self.nbytes(regions), (along.map(self._stencil),)
        # Integers are left to NumPy, which converts them and makes each term whole.
        workspace_bytes = None if self._argument.dtype.kind in "fc" else 4 * nbytes
        return graph.add(CALL, details, inputs, nbytes, workspace_bytes=workspace_bytes)

    def _with_halo(self, along: range) -> range:
        length = self.edges[self._axis][-1]
        start = max(0, min(along[0] - 1, length - self._order - 1))
        return range(start, min(length, max(along[-1] + 2, self._order + 1)))

    def _stencil(self, along: range) -> Callable[..., Any]:
        start = self._with_halo(along).start
        stencil = partial(gradients.gradient, self._axis, self._order, start, as_slice(along, start))
        if self.original and self.rounds_as_original:
            return partial(gradients.in_range, stencil, self._axis, self.original.dtype)
        return stencil
