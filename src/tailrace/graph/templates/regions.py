"""Many regions of one array at once, such as all of its blocks. A field makes one template for them all."""

from bisect import bisect_left, bisect_right
from collections.abc import Callable, Container, Iterable, Iterator, Sequence
from functools import partial
from itertools import chain, pairwise, repeat
from math import prod
from operator import attrgetter, itemgetter
from typing import Any, NamedTuple, TypeAlias, TypeVar, cast

import numpy as np

from tailrace.executor.templates import IntegerTuples, Varying
from tailrace.graph.templates.indices import IndexList, Indices
from tailrace.protocol.arrays import boxes
from tailrace.protocol.arrays.integers import Integers, in_runs, number_rows, starts_of

T = TypeVar("T")
Region: TypeAlias = tuple[Indices, ...]
Edges: TypeAlias = tuple[tuple[int, ...], ...]
"""A grid: where its cells start on each axis, and then the axis' length."""
Cutter: TypeAlias = Callable[[Any], Sequence[Indices]]
"""It cuts the indices along one axis into parts."""


def cells(edges: Sequence[int]) -> list[range]:
    return [range(start, stop) for start, stop in pairwise(edges)]


def subdivided(edges: Sequence[int], count: int) -> tuple[int, ...]:
    """The edges that cut each cell into so many nearly equal ones, as far as it has elements."""
    return tuple(
        sorted({cell.start + len(cell) * n // count for cell in cells(edges) for n in range(count + 1)})
    )


def with_axis(items: Sequence[T], axis: int, item: T) -> tuple[T, ...]:
    return (*items[:axis], item, *items[axis + 1 :])


def cell_number(edges: Sequence[int], indices: Indices) -> int:
    """That of the cell in which ascending indices start."""
    return bisect_right(edges, indices.start) - 1


def cell_numbers(edges: Sequence[int], axis: Varying[Indices]) -> Integers:
    """`cell_number` for each task."""
    starts = np.fromiter(map(attrgetter("start"), axis.values), int)
    return (np.searchsorted(edges, starts, side="right") - 1)[axis.codes]


def cell_around(edges: Sequence[int], indices: Indices) -> range:
    number = cell_number(edges, indices)
    return range(edges[number], edges[number + 1])


def cut(edges: Sequence[int], indices: Indices) -> tuple[Indices, ...]:
    """The indices in ascending order, for each cell that holds any."""
    if isinstance(indices, IndexList):
        return indices.cut(edges)
    ascending = indices if indices.step > 0 else indices[::-1]
    if ascending[-1] < edges[bisect_right(edges, ascending.start)]:
        return (ascending,)
    return tuple(ascending[start:stop] for start, stop in pairwise(edges_along(ascending, edges)))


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
        readers: list[Callable[[range], int]] = [attrgetter("start"), attrgetter("step"), len]
        starts, steps, lengths = (np.fromiter(map(read, axis.values), int) for read in readers)
        return Ranges(starts + (lengths - 1) * steps.clip(max=0), abs(steps), lengths).take(axis.codes)

    def take(self, rows: Integers) -> "Ranges":
        return Ranges(*(column[rows] for column in self))

    def count_below(self, limits: Integers) -> Integers:
        """How many indices of each range are less than its limit."""
        counts: Integers = -((self.starts - limits) // self.steps)
        return counts.clip(0, self.lengths)

    def between(self, lows: Integers, highs: Integers) -> "Ranges":
        """The indices from each low one up to the high one. A single index gets a step of 1."""
        skipped = self.count_below(lows)
        lengths = self.count_below(highs) - skipped
        return Ranges(self.starts + skipped * self.steps, np.where(lengths > 1, self.steps, 1), lengths)

    def as_axis(self) -> Varying[range]:
        return Varying.of_rows(range, self.starts, self.starts + self.lengths * self.steps, self.steps)


def has_lists(axis: Varying[Indices]) -> bool:
    return IndexList in map(type, axis.values)


def _spans(axis: Varying[Any]) -> Varying[boxes.Span]:
    ranges = [range(x.start, x.start + len(x)) if type(x) is IndexList else x for x in axis.values]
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
        return self.per_axis(len)

    def starts(self) -> tuple[Varying[int], ...]:
        return self.per_axis(attrgetter("start"))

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
        codes = (Varying.of(axis.values).codes[axis.codes] for axis in self.axes)
        firsts, positions = number_rows(codes, self._count)
        return self if len(firsts) == self._count else self.take(firsts), positions

    def cut(self, cutters: Sequence[Cutter]) -> "Parts":
        """Cuts each region along each axis."""
        by_axis = [axis.map(cutter) for axis, cutter in zip(self.axes, cutters, strict=True)]
        counts = np.ones(self._count, int)
        if all(len(parts) == 1 for axis in by_axis for parts in axis.values):
            return Parts(self.like([axis.map(itemgetter(0)) for axis in by_axis]), counts, by_axis)
        counts = prod((axis.integers(len) for axis in by_axis), start=counts)
        # A part's number within its region has one digit for each axis, of which the last counts fastest.
        numbers, axes = in_runs(0, counts), []
        for axis in reversed(by_axis):
            lengths, codes = np.array([*map(len, axis.values)]), axis.codes.repeat(counts)
            numbers, digits = np.divmod(numbers, lengths[codes])
            flat = Varying.of(chain.from_iterable(axis.values))
            axes.append(Varying(flat.values, flat.codes[starts_of(lengths)[codes] + digits]))
        return Parts(Regions(reversed(axes), len(numbers)), counts, by_axis)

    def cut_at(self, edges: Sequence[Sequence[int]]) -> "Parts":
        return self.cut([partial(cut, axis) for axis in edges])


class Parts(NamedTuple):
    """What some regions have been cut into."""

    regions: Regions
    """The parts of the first region in C order, then those of the second, and so on."""
    counts: Integers
    """How many parts each region has."""
    by_axis: Sequence[Varying[Sequence[Indices]]] = ()
    """If a grid has cut them: for each axis, what each region's indices on it have been cut into."""


SCALAR = Regions((), 1)
"""The one region of an array that has no axes."""
