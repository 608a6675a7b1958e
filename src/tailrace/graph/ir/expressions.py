"""What a virtual array is at one step: elementwise operations over views of fields.

A field is something that yields chunks: a simulation array, a reduction, the output of Dask code.
Slicing, transposing and lagging an expression rewrite only its views, which is how they pass through
elementwise maths. Compiling asks an expression for one region at a time, each inside one cell of its
grid, so only what is asked for is ever read.
"""

from abc import ABC, abstractmethod
from bisect import bisect_left, bisect_right
from collections.abc import Callable, Hashable, Sequence
from dataclasses import dataclass, replace
from functools import cache, cached_property, lru_cache, partial
from itertools import pairwise
from math import prod
from operator import call
from statistics import multimode
from typing import Any, TypeAlias, TypeVar

import numpy as np

from tailrace.executor.kernels import elementwise, histories
from tailrace.executor.nested import Leaf
from tailrace.executor.program import ALWAYS, CALL, LITERAL
from tailrace.graph.ir.indices import IndexList, Indices
from tailrace.graph.ir.origins import Origin, Place
from tailrace.graph.ir.tasks import SMALL_BYTES, Graph, Past, Task
from tailrace.graph.ir.warmup import Warmup, together
from tailrace.protocol.arrays.index_lists import orthogonal

T = TypeVar("T")
IndicesT = TypeVar("IndicesT", bound=Indices)
Region: TypeAlias = tuple[Indices, ...]
Edges: TypeAlias = tuple[tuple[int, ...], ...]
"""A grid: where its cells start on each axis, and then the axis' length."""
Places: TypeAlias = tuple[Place | None, ...]
"""For each axis, its elements' indices on an axis of the simulation's array, or None if they have none."""

LONGEST_CHAIN = 300
"""The most elementwise operations in a row.

Expressions are rewritten recursively, within Python's limit of 1,000 frames.
"""
SLIVER = 0.25
"""When grids are merged, an edge within this fraction of a cell's width from another is dropped."""
CARRY_RATIO = 8
"""A lagged value is carried as state if it is this many times smaller than what a lease would keep."""
LEAST_LEASE_BYTES = 512
"""About what it costs to lease a step, however little is read of it."""
_ALL = slice(None)


def cells(edges: Sequence[int]) -> list[range]:
    return [range(start, stop) for start, stop in pairwise(edges)]


def widest(edges: Sequence[int]) -> int:
    return max(map(len, cells(edges)))


def as_slice(indices: range, origin: int = 0) -> slice:
    stop = indices.stop - origin
    return slice(indices.start - origin, stop if stop >= 0 else None, indices.step)


@lru_cache(1 << 12)
def _within(indices: range, positions: range) -> range:
    """Returns the indices at these positions.

    A single index gets a stride of 1. Ranges of one element are equal whatever their strides, so the cache
    could otherwise return any of them.
    """
    taken = indices[as_slice(positions)]
    return range(taken.start, taken.start + 1) if len(taken) == 1 else taken


def within(indices: range, positions: Indices) -> Indices:
    return positions.within(indices) if isinstance(positions, IndexList) else _within(indices, positions)


def index_of(region: Region, whole: Region) -> tuple[Any, ...]:
    """The NumPy index that picks a region from an array that holds `whole`, which has no other lists."""
    if IndexList not in map(type, region):
        return tuple(map(_slice_of, region, whole))
    key = [
        inner.values - outer.start
        if isinstance(inner, IndexList) and inner != outer
        else _slice_of(inner, outer)
        for inner, outer in zip(region, whole, strict=True)
    ]
    return orthogonal(key, [*map(len, whole)])


@lru_cache(1 << 12)
def _slice_of(inner: range, outer: range) -> slice:
    return _ALL if inner == outer else as_slice(inner, outer.start)


def with_axis(items: Sequence[T], axis: int, item: T) -> tuple[T, ...]:
    return (*items[:axis], item, *items[axis + 1 :])


def count(region: Region) -> int:
    return prod(map(len, region))


class Field(ABC):
    """An array on a grid of cells, which can make the task for any region of one cell."""

    edges: Edges
    dtype: np.dtype[Any]
    warmup = Warmup()
    read_bytes = 0.0
    """The size of the largest part of a changing simulation array that it is computed from."""
    replayable = True
    """Whether `build` takes a lag. The earlier values of other fields are always carried as state."""
    repeats = True
    """False if an analyst's function is behind it, which could answer otherwise if it were called again."""
    keeps_own_past = False
    """Whether `build` answers a lag from state of its own, rather than from earlier pieces."""
    static = False
    weak = False
    """Whether it adopts the precision of the array that it meets, as a Python number does."""
    opaque = False
    """Whether it is any Python object rather than an array."""
    stateful = False
    stage = 0
    """How many fields in a row it is computed from."""
    in_whole_cells = False
    """Whether `build` takes only whole cells of its grid, from which smaller regions are then picked."""
    shifted = False
    """Whether the regions that it asks of other fields can be shifted against its own."""
    hides_products = False
    """Whether it only passes on the elements of narrow floats that were multiplied or divided."""
    original: "Field | None" = None
    """For a float64 twin: the field that hides products, and that it was made from."""
    rounds_as_original = False
    """Whether it is the twin whose elements are the original's, except where those are out of range."""
    origin: Origin | None = None
    places: Places | None = None
    """The indices of its elements in the simulation's array, or None if no axis has any."""
    remember = staticmethod(histories.remember)
    """What adds a step's value to the history of a lag that is carried."""

    @property
    def form(self) -> tuple[Any, ...] | None:
        """All that its values and its grid depend on, or None if it is like no other field."""
        return None

    @property
    def identity(self) -> Hashable:
        """What it has in common with the other fields that read the same simulation array, if it is one."""
        return self

    def chunk(self, graph: Graph, region: Region, lag: int) -> Task:
        """The task for an ascending region within one cell, as it was `lag` used steps ago."""
        key = (self, region, lag)
        task = graph.known.get(key)
        if task is None:
            # Equal ranges can have different ends and strides, so `build` gets the one that it asked for.
            whole = self.enclosing(region, lag)
            task = self.build(graph, whole, lag) if whole == region else self._part(graph, whole, region, lag)
            graph.known[key] = task
        return task

    def remembered(self, graph: Graph, region: Region, lag: int) -> Task:
        """The same value as `chunk` gives, from one slot that keeps the region's latest values."""
        key, nbytes = (self, region, lag, "remembered"), self.nbytes(region)
        if key not in graph.known:
            past, update = self.history(graph, region, lag)
            if lag > update.details[1]:
                update.details = (self.remember, lag, graph.stride)
                past.nbytes = update.nbytes = nbytes and nbytes * lag
            details = (histories.look_back, lag, graph.stride)
            graph.known[key] = graph.add(CALL, details, [past, graph.step_numbers(1)], nbytes)
        return graph.known[key]

    def to_carry(self, graph: Graph, region: Region) -> Task:
        """The task for the value that a lag keeps as state."""
        return self.chunk(graph, region, 0)

    def history(self, graph: Graph, region: Region, length: int) -> tuple[Task, Task]:
        """The tasks for a slot's value before and after the step. `length` counts only on the first call."""
        key, nbytes = (self, region, "history"), self.nbytes(region)
        if key not in graph.known:
            value, nbytes = self.to_carry(graph, region), nbytes and nbytes * length
            past = graph.carry(
                (LITERAL, None),
                (),
                lambda: graph.known[key],
                gates=(),
                nbytes=nbytes,
                chunked=self.chunked,
                past_of=Past("lag", self, region),
            )
            details, inputs = (self.remember, length, graph.stride), [past, graph.step_numbers(1), value]
            graph.known[key] = graph.add(ALWAYS, details, inputs, nbytes, past.fixed_partition)
        return graph.known[key].inputs[0], graph.known[key]

    @property
    def chunked(self) -> bool:
        return any(len(edges) > 2 for edges in self.edges)

    def enclosing(self, region: Region, lag: int) -> Region:
        """The smallest region around this one that `build` takes."""
        if not self.in_whole_cells:
            return region
        return tuple([range(e[n], e[n + 1]) for e, n in zip(self.edges, self.locate(region), strict=True)])

    @abstractmethod
    def build(self, graph: Graph, region: Region, lag: int) -> Task: ...

    @cached_property
    def cutters(self) -> list[Callable[[Indices], tuple[Indices, ...]]]:
        return [cache(partial(cut, edges)) for edges in self.edges]

    def locate(self, region: Region) -> tuple[int, ...]:
        return tuple(
            [bisect_right(edges, axis.start) - 1 for edges, axis in zip(self.edges, region, strict=True)]
        )

    def nbytes(self, region: Region) -> int | None:
        return None if self.opaque else count(region) * self.dtype.itemsize

    def _part(self, graph: Graph, whole: Region, region: Region, lag: int) -> Task:
        source = graph.known.get((self, whole, lag)) or self.chunk(graph, whole, lag)
        index = index_of(region, whole)
        return graph.add(CALL, (elementwise.pick, index), [source], self.nbytes(region))

    def widened(self) -> "Field":
        """For a field that hides products: one that computes them in float64."""
        return self

    def in_range(self) -> "Field":
        """For a field that hides products: its twin that `rounds_as_original`."""
        return self

    def published(self) -> "Field":
        """The same field, for chunks that go to the analyst as they are."""
        return self

    def view(self) -> "Selection":
        ranges = tuple(range(edges[-1]) for edges in self.edges)
        return Selection(self, ranges, tuple(range(len(ranges))), 0)


class Expression(Leaf, ABC):
    """A `Selection`, or a tree of `Elementwise` operations whose leaves are selections, its `views`."""

    shape: tuple[int, ...]
    dtype: np.dtype[Any]
    edges: Edges
    weak: bool
    views: tuple["Selection", ...]
    height = 0

    @property
    def warmup(self) -> Warmup:
        return together(
            view.field.warmup.lagged(view.lag, view.field) if view.lag else view.field.warmup
            for view in self.views
        )

    @property
    def nbytes(self) -> int:
        return prod(self.shape) * self.dtype.itemsize

    @property
    def read_bytes(self) -> float:
        """Estimates the simulation's bytes behind it.

        A slice is taken to read its share of what the field does.
        """
        return max(
            view.field.read_bytes * count(view.ranges) / prod(edges[-1] for edges in view.field.edges)
            for view in self.views
        )

    @property
    def opaque(self) -> bool:
        return self.views[0].field.opaque

    @property
    def origin(self) -> Origin | None:
        """Where its elements lie in the simulation's array.

        If it combines different slices, this is their centre. Of several arrays the first counts, and a
        changing array comes before a static one.
        """
        views = [view for view in self._by_precedence() if view.field.origin and view.shape == self.shape]
        origins = [
            view.field.origin.part([*map(as_slice, view.ranges)], view.axes)
            for view in views
            if view.field.origin and view.field.static == views[0].field.static
        ]
        return Origin.among(origins) if views else None

    @property
    def places(self) -> Places:
        """Each axis' indices in the simulation's array.

        Unlike the origin, these survive a reduction or a transform of other axes.
        """
        views = self._by_precedence()
        by_axis = (
            [place for view in views if view.shape[n] == length and (place := view.place(n))]
            for n, length in enumerate(self.shape)
        )
        return tuple(Place.among(places) if places else None for places in by_axis)

    def _by_precedence(self) -> list["Selection"]:
        return sorted(self.views, key=lambda view: (view.field.static, view.field.stage > 0))

    @abstractmethod
    def rewrite(
        self, change: Callable[["Selection"], "Selection"], done: dict[int, "Expression"]
    ) -> "Expression": ...

    def select(self, region: tuple[range, ...]) -> "Expression":
        return self.rewrite(lambda view: replace(view, ranges=view.ranges_of(region)), {})

    def arrange(self, axes: Sequence[int | None]) -> "Expression":
        """Permutes the axes. None adds one, and those that are left out must have length 1."""
        return self.rewrite(
            lambda view: replace(view, axes=tuple(None if n is None else view.axes[n] for n in axes)), {}
        )

    def lagged(self, lag: int) -> "Expression":
        return self.rewrite(lambda view: view if view.field.static else replace(view, lag=view.lag + lag), {})


@dataclass(unsafe_hash=True)
class Selection(Expression):
    """A view of a field: sliced, with its axes arranged, and from `lag` steps ago."""

    field: Field
    ranges: tuple[range, ...]
    """The indices taken, on each of the field's axes."""
    axes: tuple[int | None, ...]
    """The field's axis behind each of the view's."""
    lag: int

    def __post_init__(self) -> None:
        self.shape = tuple(1 if axis is None else len(self.ranges[axis]) for axis in self.axes)
        self.dtype, self.weak, self.views = self.field.dtype, self.field.weak, (self,)
        self.edges = tuple(
            (0, 1) if axis is None else _edges_along(self.ranges[axis], self.field.edges[axis])
            for axis in self.axes
        )
        self.varying = [
            (n, axis) for n, axis in enumerate(self.axes) if axis is not None and self.shape[n] > 1
        ]

    def rewrite(
        self, change: Callable[["Selection"], "Selection"], done: dict[int, Expression]
    ) -> Expression:
        return change(self)

    def place(self, n: int) -> Place | None:
        if (axis := self.axes[n]) is None or self.field.places is None:
            return None
        whole = self.field.places[axis]
        if whole is None:
            return None
        rolled = None if whole.rolled is None else whole.rolled[as_slice(self.ranges[axis])]
        return replace(whole, indices=_within(whole.indices, self.ranges[axis]), rolled=rolled)

    def ranges_of(self, region: tuple[IndicesT, ...]) -> tuple[IndicesT | range, ...]:
        """Maps a region of the view to the field's indices.

        On an axis of length 1, which is broadcast, the region is ignored.
        """
        if self._is_whole:
            return region
        ranges: list[Any] = list(self.ranges)
        for n, axis in self.varying:
            ranges[axis] = within(ranges[axis], region[n])
        return tuple(ranges)

    def parts(self, region: Region) -> list[tuple[Indices, ...]]:
        """For each of the field's axes, the region's indices there, cut at the field's edges."""
        return [*map(call, self.field.cutters, self.ranges_of(region))]

    def chunk(self, graph: Graph, part: Region, lag: int) -> Task:
        """Returns the task for `part`, which is a region of the field within one of its cells."""
        lag = 0 if self.field.static else self.lag + lag
        field: Field = graph.substitutes.get(self.field, self.field)
        if lag and self.is_carried(graph, lag):
            return field.remembered(graph, part, lag)
        return field.chunk(graph, part, lag)

    def is_carried(self, graph: Graph, lag: int) -> bool:
        """Whether its value `lag` steps ago is better kept as state than computed again."""
        field = self.field
        if field.keeps_own_past:
            return False
        if not field.replayable or (not field.stage and lag <= graph.scanned_lags.get(field.identity, -1)):
            return True
        # A twin is carried whenever its original would be, so that either can go on from the other's state.
        nbytes = prod(self.shape) * (field.original or field).dtype.itemsize
        small = CARRY_RATIO * nbytes <= max(graph.read_bytes, LEAST_LEASE_BYTES)
        small |= graph.is_resumable and lag * nbytes <= SMALL_BYTES
        is_leased = lag <= graph.replayed_lag and field.repeats
        return small and not (is_leased or field.opaque)

    @cached_property
    def _is_whole(self) -> bool:
        """Whether its indices are the field's own."""
        return self.plain and all(axis == range(len(axis)) and len(axis) > 1 for axis in self.ranges)

    @cached_property
    def plain(self) -> bool:
        """Whether it has the field's own axes, in their order and direction."""
        return self.axes == tuple(range(len(self.ranges))) and all(axis.step > 0 for axis in self.ranges)


def cut(edges: Sequence[int], indices: Indices) -> tuple[Indices, ...]:
    """The indices in ascending order, for each cell that holds any."""
    if isinstance(indices, IndexList):
        return indices.cut(edges)
    ascending = indices if indices.step > 0 else indices[::-1]
    return tuple(ascending[start:stop] for start, stop in pairwise(_edges_along(ascending, edges)))


def _edges_along(indices: range, edges: Sequence[int]) -> tuple[int, ...]:
    """The grid that `edges` makes of the indices' own positions."""
    if indices.step < 0:
        return tuple(len(indices) - edge for edge in reversed(_edges_along(indices[::-1], edges)))
    inner = edges[bisect_right(edges, indices[0]) : bisect_right(edges, indices[-1])]
    return (0, *sorted({bisect_left(indices, edge) for edge in inner}), len(indices))


class Elementwise(Expression):
    """An elementwise function of scalars, and of expressions that all have the same number of axes."""

    def __init__(
        self, function: Callable[..., Any], operands: Sequence[Any], dtype: np.dtype[Any], weak: bool = False
    ) -> None:
        self.function, self.operands, self.dtype, self.weak = function, operands, dtype, weak
        arrays = [operand for operand in operands if isinstance(operand, Expression)]
        self.height = 1 + max(array.height for array in arrays)
        if self.height > LONGEST_CHAIN:
            raise ValueError(
                f"more than {LONGEST_CHAIN} elementwise operations in a row: put the loop in a function for "
                "x.map(f, *others, elementwise=True), or keep a running value with tailrace.scan"
            )
        self.views = tuple(dict.fromkeys(view for array in arrays for view in array.views))
        self.shape = np.broadcast_shapes(*(array.shape for array in arrays))

    @cached_property
    def edges(self) -> Edges:  # type: ignore[override]
        return tuple(
            _shared_edges([view.edges[n] for view in self.views if view.shape[n] == length])
            for n, length in enumerate(self.shape)
        )

    def rewrite(self, change: Callable[[Selection], Selection], done: dict[int, Expression]) -> Expression:
        if id(self) not in done:
            operands = [x.rewrite(change, done) if isinstance(x, Expression) else x for x in self.operands]
            done[id(self)] = Elementwise(self.function, operands, self.dtype, self.weak)
        return done[id(self)]


def _shared_edges(grids: Sequence[tuple[int, ...]]) -> tuple[int, ...]:
    """All the edges, except those that would only cut a sliver off a cell of the commonest grid.

    A stencil's shifts would otherwise cut each rank's piece into 27 cells, or 125.
    """
    commonest = sorted(multimode([edges for edges in grids if len(edges) > 2] or grids))
    lead = commonest[len(commonest) // 2]
    shared = set(lead)
    for edges in set(grids) - {lead}:
        reach = SLIVER * min(widest(lead), widest(edges))
        shared.update(e for e in edges if bisect_left(lead, e - reach) == bisect_right(lead, e + reach))
    return tuple(sorted(shared))


def in_order(x: Any, found: dict[Elementwise, None] | None = None) -> dict[Elementwise, None]:
    """The operations of an expression, each after its operands."""
    found = {} if found is None else found
    if isinstance(x, Elementwise) and x not in found:
        for operand in x.operands:
            in_order(operand, found)
        found[x] = None
    return found
