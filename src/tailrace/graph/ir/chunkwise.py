"""The fields behind reshape, repeat, long lists, cumsum, argmax and gradient, which work chunk by chunk."""

from collections.abc import Callable, Sequence
from functools import cache, partial
from itertools import pairwise
from math import ceil, prod
from operator import itemgetter
from typing import Any

import numpy as np

from tailrace.executor.kernels import chunkwise, gradients
from tailrace.executor.kernels.chains import DTYPES
from tailrace.executor.program import CALL
from tailrace.executor.templates import Varying
from tailrace.graph.ir.expressions import (
    Elementwise,
    Expression,
    Field,
    Selection,
    all_within,
    as_slice,
    index_of,
    widest,
)
from tailrace.graph.ir.fields import JOIN_BYTES, Constant, Passing, Shifting, Source
from tailrace.graph.ir.lowering import Stencil, compute, gather, whole
from tailrace.graph.ir.precision import cast
from tailrace.graph.templates.groups import Groups, Inputs, Tasks
from tailrace.graph.templates.indices import IndexList, Indices, ascending
from tailrace.graph.templates.regions import Regions, cell_around, cell_numbers, cells, subdivided, with_axis
from tailrace.graph.templates.tasks import Graph
from tailrace.protocol.arrays.integers import Integers, rows_by_number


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


class _Neighbours(Field):
    """An array's planes, each run of them shifted along an axis by its own distance. No data moves."""

    keeps_own_past = True

    def __init__(self, argument: Expression, axis: int, starts: Sequence[int], shifts: Sequence[int]) -> None:
        self._argument, self._axis, self._starts, self._shifts = argument, axis, starts, shifts
        runs = zip(pairwise(starts), shifts, strict=True)
        inner = {
            edge - shift
            for run, shift in runs
            for edge in argument.edges[axis]
            if edge - shift in range(*run)
        }
        self.edges, self.dtype = (
            with_axis(argument.edges, axis, tuple(sorted({*starts, *inner}))),
            argument.dtype,
        )

    def build(self, graph: Graph, regions: Regions, lag: int) -> Tasks:
        tasks = np.empty(len(regions), int)
        for number, rows in rows_by_number(cell_numbers(self._starts, regions.axes[self._axis])):
            own, shifted = (
                regions.take(rows),
                range(self._shifts[number], self._shifts[number] + self._starts[-1]),
            )
            inner = own.with_axis(self._axis, all_within(shifted, own.axes[self._axis]))
            tasks[rows] = compute(graph, self._argument, inner, lag)
        return tasks


class Gradient(Shifting, Stencil):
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

    def written_out(self) -> Expression | None:
        """Each plane has its own weights or divisor, so one expression has the formulas for the ends too."""
        x, axis, spacing = self._argument, self._axis, self._spacing.views[0].field
        is_plain = (
            isinstance(x, Selection) and type(x.field) is Source and not (x.lag or self.static or self.blocks)
        )
        if not (is_plain and isinstance(spacing, Constant) and self.dtype == x.dtype and x.shape[axis] > 3):
            return None
        distances, length = spacing.form[0], x.shape[axis]
        distances = distances.astype(float) if distances.dtype.kind in "iu" else distances
        if self._spacing != spacing.view() or distances.dtype not in DTYPES or x.dtype.kind not in "fc":
            return None
        dtype = np.result_type(x.dtype, distances) if distances.ndim else x.dtype
        starts, numbers = (0, 1, length - 1, length), np.zeros((4, length), np.finfo(dtype).dtype)
        numbers[3], is_weighted = 1, np.zeros(length, bool)
        for side, (first, end) in enumerate(pairwise(starts), -1):
            shifts, own = gradients.formula(side, self._order, distances, first, end)
            is_weighted[first:end] = len(shifts) == 3
            for row, values in enumerate(own, 3 * (len(shifts) == 2)):
                numbers[row, first:end] = values

        def by_plane(values: Any) -> Expression:
            return Constant(values.reshape(with_axis([1] * len(x.shape), axis, length))).view()

        # At the ends, the second order takes the three nearest planes, and the first order the two.
        runs = (
            [(0, -1, -1), (0, 0, 0), (1, 1, 0)] if self._order == 1 else [(0, -1, -2), (1, 0, -1), (2, 1, 0)]
        )
        planes = [_Neighbours(x, axis, starts, own).view() if any(own) else x for own in runs]
        *weights, divisor = map(by_plane, numbers)
        slopes = Elementwise(np.divide, [Elementwise(np.subtract, planes[::-2], x.dtype), divisor], dtype)
        if is_weighted.any():
            terms = [Elementwise(np.multiply, pair, dtype) for pair in zip(weights, planes, strict=True)]
            total = Elementwise(np.add, [Elementwise(np.add, terms[:2], dtype), terms[2]], dtype)
            slopes = (
                total
                if is_weighted.all()
                else Elementwise(np.where, [by_plane(is_weighted), total, slopes], dtype)
            )
        return cast(slopes, x.dtype)

    def _with_halo(self, along: range) -> range:
        length = self.edges[self._axis][-1]
        start = max(0, min(along[0] - 1, length - self._order - 1))
        return range(start, min(length, max(along[-1] + 2, self._order + 1)))

    def _stencil(self, along: range) -> Callable[..., Any]:
        start = self._with_halo(along).start
        stencil = gradients.Slopes(self._axis, self._order, start, as_slice(along, start)).run
        if self.original and self.rounds_as_original:
            return partial(gradients.in_range, stencil, self._axis, self.original.dtype)
        return stencil
