"""Many regions of one array at once, such as all of its blocks. A field makes one template for them all."""

from bisect import bisect_left, bisect_right
from collections.abc import Callable, Container, Iterable, Iterator, Sequence
from functools import partial
from itertools import chain, pairwise, repeat
from math import prod
from typing import Any, NamedTuple, TypeAlias, TypeVar, cast

import numpy as np

from tailrace.executor.templates import IntegerTuples, RangeRows, Varying, start_of, step_of
from tailrace.graph.templates.indices import IndexList, Indices, ascending
from tailrace.protocol.arrays import boxes
from tailrace.protocol.arrays.integers import Integers, in_runs, number_rows, starts_of

T = TypeVar("T")
Region: TypeAlias = tuple[Indices, ...]
Edges: TypeAlias = tuple[tuple[int, ...], ...]
"""A grid: where its cells start on each axis, and then the axis' length."""


def cells(edges: Sequence[int]) -> list[range]:
    return [range(start, stop) for start, stop in pairwise(edges)]


def subdivided(edges: Sequence[int], count: int) -> tuple[int, ...]:
    """The edges that cut each cell into so many nearly equal ones, as far as it has elements."""
    return tuple(
        sorted({cell.start + len(cell) * n // count for cell in cells(edges) for n in range(count + 1)})
    )


def with_axis(items: Sequence[T], axis: int, item: T) -> tuple[T, ...]:
    return (*items[:axis], item, *items[axis + 1 :])


def measure(extents: Sequence[Any], *functions: Callable[[Any], int]) -> Iterator[Integers]:
    """For each function, its results for all of the extents."""
    if type(extents) is RangeRows:
        return map(extents.measures().__getitem__, functions)
    return (np.fromiter(map(function, extents), int) for function in functions)


def cell_number(edges: Sequence[int], indices: Indices) -> int:
    """The number of the cell in which ascending indices start."""
    return bisect_right(edges, indices.start) - 1


def cell_numbers(edges: Sequence[int], axis: Varying[Indices]) -> Integers:
    """`cell_number` for each task."""
    (starts,) = measure(axis.values, start_of)
    return (np.searchsorted(edges, starts, side="right") - 1)[axis.codes]


def cell_around(edges: Sequence[int], indices: Indices) -> range:
    number = cell_number(edges, indices)
    return range(edges[number], edges[number + 1])


def cut(edges: Sequence[int], indices: Indices) -> tuple[Indices, ...]:
    """The indices in ascending order, for each cell that holds any."""
    if isinstance(indices, IndexList):
        return indices.cut(edges)
    forwards = indices if indices.step > 0 else indices[::-1]
    if forwards[-1] < edges[bisect_right(edges, forwards.start)]:
        return (forwards,)
    return tuple(forwards[start:stop] for start, stop in pairwise(edges_along(forwards, edges)))


def edges_along(indices: range, edges: Sequence[int]) -> tuple[int, ...]:
    """The grid that `edges` makes of the indices' own positions."""
    if indices.step < 0:
        return tuple(len(indices) - edge for edge in reversed(edges_along(indices[::-1], edges)))
    inner = edges[bisect_right(edges, indices[0]) : bisect_right(edges, indices[-1])]
    return (0, *sorted({bisect_left(indices, edge) for edge in inner}), len(indices))


def positions_between(indices: Indices, bounds: Indices) -> range:
    """The positions of those indices that lie between the ends of the ascending `bounds`."""
    if isinstance(indices, IndexList):
        return range(*indices.values.searchsorted([bounds.start, bounds.stop]).tolist())
    if indices.step > 0:
        return range(bisect_left(indices, bounds.start), bisect_left(indices, bounds.stop))
    backwards = positions_between(indices[::-1], bounds)
    return range(len(indices) - backwards.stop, len(indices) - backwards.start)


class Ranges(NamedTuple):
    """Many ascending ranges, as arrays. Staggered blocks have too many to go through in Python."""

    starts: Integers
    steps: Integers
    lengths: Integers

    @staticmethod
    def of(axis: Varying[range]) -> "Ranges":
        """Descending ranges are turned round."""
        starts, steps, lengths = measure(axis.values, start_of, step_of, len)
        return Ranges(starts + (lengths - 1) * steps.clip(max=0), abs(steps), lengths).take(axis.codes)

    def take(self, rows: Integers) -> "Ranges":
        return Ranges(*(column[rows] for column in self))

    def count_below(self, limits: Integers) -> Integers:
        """How many indices of each range are less than its limit."""
        counts: Integers = limits - self.starts
        if (self.steps > 1).any():
            counts = -(-counts // self.steps)
        return counts.clip(0, self.lengths)

    def between(self, lows: Integers, highs: Integers) -> "Ranges":
        """The indices from each low one up to the high one. A single index gets a step of 1."""
        skipped = self.count_below(lows)
        lengths = self.count_below(highs) - skipped
        return Ranges(self.starts + skipped * self.steps, np.where(lengths > 1, self.steps, 1), lengths)

    def as_axis(self) -> Varying[range]:
        firsts, codes = number_rows(self, len(self.starts))
        return Varying(RangeRows(np.column_stack(self.take(firsts))), codes)


def has_lists(axis: Varying[Indices]) -> bool:
    return type(axis.values) is not RangeRows and IndexList in map(type, axis.values)


def _cut_each(edges: Sequence[int], extents: Sequence[Any]) -> tuple[Varying[Indices], Integers]:
    """`cut` for each of the extents. Returns all the parts end to end, and how many each extent has."""
    if type(extents) is not RangeRows:
        parts = [cut(edges, indices) for indices in extents]
        return Varying.of(chain.from_iterable(parts)), np.array([*map(len, parts)])
    ranges, bounds = Ranges(*extents.rows.T), np.array(edges)
    ends = ranges.starts, ranges.starts + (ranges.lengths - 1) * ranges.steps
    firsts, lasts = bounds.searchsorted(ends, side="right") - 1
    if (firsts == lasts).all():
        return Varying.listed(extents), np.ones(len(extents), int)
    owners, numbers = np.arange(len(extents)).repeat(counts := lasts - firsts + 1), in_runs(firsts, counts)
    inside = ranges.take(owners).between(bounds[numbers], bounds[numbers + 1])
    filled = inside.lengths.nonzero()[0]  # A thinned range can step over a cell.
    return inside.take(filled).as_axis(), np.bincount(owners[filled])


def _unions(axis: Varying[Any], edges: Sequence[int]) -> Varying[Indices]:
    """Indices that skip some of the others' stay as they are, since no slice would give them back."""
    is_used = np.zeros(edges[-1], bool)
    for own in axis.values:
        is_used[own.values if isinstance(own, IndexList) else slice(own.start, own.stop, own.step)] = True
    by_cell = {cell_number(edges, union): union for union in cut(edges, ascending(is_used.nonzero()[0]))}

    def grown(own: Indices) -> Indices:
        union = by_cell[cell_number(edges, own)]
        return union if len(positions_between(union, own)) == len(own) else own

    return axis.map(grown)


def _spans(axis: Varying[Any]) -> Varying[boxes.Span]:
    ranges = axis.values
    if has_lists(axis):
        ranges = [range(x.start, x.start + len(x)) if type(x) is IndexList else x for x in ranges]
    starts, steps, lengths = Ranges.of(Varying.listed(ranges))
    spans = starts, starts + (lengths - 1) * steps + 1, np.where(lengths > 1, steps, 1)
    return Varying(IntegerTuples(np.array(spans).T), axis.codes)


def as_table(box: Sequence[Varying[boxes.Span]], count: int) -> Integers:
    """Turns `Regions.spans` into `BoxTable.spans`."""
    spans = np.empty((len(box), 3, count), int)
    for own, axis in zip(spans, box, strict=True):
        cast(IntegerTuples, axis.values).rows.T.take(axis.codes, axis=1, out=own, mode="clip")
    return spans


class Regions:
    """A list of regions, kept axis by axis."""

    __slots__ = ("_count", "axes")

    def __init__(self, axes: Iterable[Varying[Any]], count: int) -> None:
        self.axes: tuple[Varying[Any], ...] = tuple(axes)
        """For each axis, each region's indices on it."""
        self._count = count

    @staticmethod
    def of(*regions: Region) -> "Regions":
        return Regions(map(Varying.of, zip(*regions, strict=True)), len(regions))

    @staticmethod
    def whole(shape: Sequence[int]) -> "Regions":
        """The one region that has all of an array."""
        return SCALAR.like(map(range, shape))

    @staticmethod
    def product(axes: Sequence[Sequence[Indices]]) -> "Regions":
        """Every combination of the axes' indices, in C order."""
        lengths = [*map(len, axes)]
        codes = np.indices(lengths).reshape(len(axes), prod(lengths))
        return Regions(map(Varying, axes, codes), prod(lengths))

    @staticmethod
    def of_grid(edges: Edges) -> "Regions":
        return Regions.product([*map(cells, edges)])

    @staticmethod
    def between(starts: Integers, stops: Integers) -> "Regions":
        """The boxes with these corners, which have a row for each box."""
        return Regions(map(partial(Varying.of_rows, range), starts.T, stops.T), len(starts))

    def __len__(self) -> int:
        return self._count

    def __iter__(self) -> Iterator[Region]:
        return zip(*self.axes, strict=True) if self.axes else repeat((), self._count)

    def take(self, rows: Integers) -> "Regions":
        """The regions at these positions."""
        return Regions([axis.take(rows) for axis in self.axes], len(rows))

    def repeat(self, counts: Integers) -> "Regions":
        """Each region so many times, which must be once at least."""
        return Regions([Varying(axis.values, axis.codes.repeat(counts)) for axis in self.axes], counts.sum())

    def with_axis(self, axis: int, indices: Varying[Any] | Indices) -> "Regions":
        return self.like(with_axis(self.axes, axis, indices))

    def whole_along(self, axes: Container[int], shape: Sequence[int]) -> "Regions":
        """The same regions, stretched over all of these axes of an array."""
        return self.like([range(shape[n]) if n in axes else axis for n, axis in enumerate(self.axes)])

    def like(self, axes: Iterable[Varying[Any] | Indices]) -> "Regions":
        """As many regions with other axes. Plain indices stand for an axis on which all are the same."""
        count = self._count
        return Regions([x if isinstance(x, Varying) else Varying.repeated(x, count) for x in axes], count)

    def per_axis(self, function: Callable[[Any], T]) -> tuple[Varying[T], ...]:
        """As details of a template: for each region, a tuple with the function's result for each axis."""
        return tuple([axis.map(function) for axis in self.axes])

    def shapes(self) -> tuple[Varying[int], ...]:
        return tuple([Varying.of_integers(axis.integers(len)) for axis in self.axes])

    def starts(self) -> tuple[Varying[int], ...]:
        return self.per_axis(start_of)

    def spans(self) -> tuple[Varying[boxes.Span], ...]:
        """As details of a template: each ascending region's box. A list's span is as in a `Read`."""
        return tuple(map(_spans, self.axes))

    def sizes(self) -> Integers:
        """The number of elements in each."""
        return prod((axis.integers(len) for axis in self.axes), start=np.ones(self._count, int))

    def has_lists(self) -> bool:
        return any(map(has_lists, self.axes))

    def positions(self, edges: Edges) -> list[Integers]:
        """For each axis, the position on the grid of the cell in which each region starts."""
        return [*map(cell_numbers, edges, self.axes)]

    def cell_numbers(self, edges: Edges) -> Integers:
        """The number in C order of the cell in which each region starts."""
        numbers = np.zeros(self._count, int)
        for axis, positions in zip(edges, self.positions(edges), strict=True):
            numbers = numbers * (len(axis) - 1) + positions
        return numbers

    def differ_from(self, others: "Regions") -> Integers:
        """The positions at which the two lists have different regions."""
        differs = np.zeros(self._count, int)
        for own, other in zip(self.axes, others.axes, strict=True):
            if own is not other:
                numbers = Varying.of(chain(own.values, other.values)).codes
                differs += numbers[own.codes] != numbers[len(own.values) :][other.codes]
        return differs.nonzero()[0]

    def distinct(self) -> tuple["Regions", Integers]:
        """The different regions, and each region's position among those."""
        codes = (
            axis.codes if type(axis.values) is RangeRows else Varying.of(axis.values).codes[axis.codes]
            for axis in self.axes
        )
        firsts, positions = number_rows(codes, self._count)
        return self if len(firsts) == self._count else self.take(firsts), positions

    def unions(self, edges: Sequence[Sequence[int]]) -> "Regions":
        """Grows each region, axis by axis, by all indices that any region has there in the same cell."""
        return self.like(map(_unions, self.axes, edges))

    def cut_at(self, edges: Sequence[Sequence[int]]) -> "Parts":
        """Cuts each region into its ascending parts in the cells of a grid."""
        cuts = [_cut_each(own, axis.values) for own, axis in zip(edges, self.axes, strict=True)]
        by_axis = [
            Varying(counts.tolist(), axis.codes) for (_, counts), axis in zip(cuts, self.axes, strict=True)
        ]
        if all(len(parts) == len(counts) for parts, counts in cuts):
            axes = [
                Varying(parts.values, parts.codes[axis.codes])
                for (parts, _), axis in zip(cuts, self.axes, strict=True)
            ]
            return Parts(self.like(axes), np.ones(self._count, int), by_axis)
        totals = np.prod(
            [counts[axis.codes] for (_, counts), axis in zip(cuts, self.axes, strict=True)], axis=0
        )
        # A part's number within its region has one digit for each axis, of which the last counts fastest.
        numbers, axes = in_runs(0, totals), []
        for (parts, counts), axis in zip(reversed(cuts), reversed(self.axes), strict=True):
            positions = starts_of(counts)[codes := axis.codes.repeat(totals)]
            if len(parts) > len(counts):
                numbers, digits = np.divmod(numbers, counts[codes])
                positions += digits
            axes.append(Varying(parts.values, parts.codes[positions]))
        return Parts(Regions(reversed(axes), len(numbers)), totals, by_axis)


class Parts(NamedTuple):
    """What some regions have been cut into."""

    regions: Regions
    """The parts of the first region in C order, then those of the second, and so on."""
    counts: Integers
    """How many parts each region has."""
    by_axis: Sequence[Varying[int]] = ()
    """If a grid has cut them: for each axis, how many parts each region has along it."""


SCALAR = Regions((), 1)
"""The one region of an array that has no axes."""
