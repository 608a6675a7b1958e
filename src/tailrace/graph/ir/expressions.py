"""What a virtual array is at one step: elementwise operations over views of fields.

A field is something that yields chunks: a simulation array, a reduction, the output of Dask code.
Slicing, transposing and lagging an expression rewrite only its views, which is how they pass through
elementwise maths. Compiling asks an expression for some regions, each inside one cell of its grid, so only
what is asked for is ever read. It asks for all of them at once, and gets the tasks of one template.
"""

from abc import ABC, abstractmethod
from bisect import bisect_left, bisect_right
from collections.abc import Callable, Hashable, Sequence
from dataclasses import dataclass, replace
from functools import cached_property, lru_cache, partial
from math import prod
from statistics import multimode
from typing import Any, TypeAlias

import numpy as np

from tailrace.executor.kernels import elementwise, histories
from tailrace.executor.nested import Leaf
from tailrace.executor.program import ALWAYS, CALL
from tailrace.executor.templates import RangeRows, Varying
from tailrace.graph.ir.origins import Origin, Place
from tailrace.graph.ir.warmup import Warmup, together
from tailrace.graph.templates.blocks import Blocks
from tailrace.graph.templates.groups import Tasks
from tailrace.graph.templates.indices import IndexList, Indices
from tailrace.graph.templates.joining import join
from tailrace.graph.templates.regions import (
    Edges,
    Parts,
    Region,
    Regions,
    cell_around,
    cells,
    edges_along,
)
from tailrace.graph.templates.tasks import SMALL_BYTES, Graph
from tailrace.protocol.arrays.index_lists import orthogonal
from tailrace.protocol.arrays.integers import Integers
from tailrace.protocol.control.jobs import FOREVER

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


def all_within(indices: range, positions: Varying[Any]) -> Varying[Indices]:
    if type(positions.values) is not RangeRows or indices.step < 0:
        return positions.map(partial(within, indices))
    starts, steps, lengths = positions.values.rows.T
    taken = indices.start + starts * indices.step, np.where(lengths > 1, steps * indices.step, 1), lengths
    return Varying(RangeRows(np.column_stack(taken)), positions.codes)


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


def indexes_of(regions: Regions, wholes: Regions) -> Any:
    """As details of a template: `index_of` for each region and its whole."""
    if regions.has_lists():
        return Varying.listed([*map(index_of, regions, wholes)])
    axes = zip(regions.axes, wholes.axes, strict=True)
    return tuple([inner.beside(outer).map(lambda pair: _slice_of(*pair)) for inner, outer in axes])


class Field(ABC):
    """An array on a grid of cells, which can make the tasks for any regions that each lie in one cell."""

    edges: Edges
    dtype: np.dtype[Any]
    blocks: Blocks | None = None
    """The blocks that its values lie in, if those are staggered. It is then asked for any regions."""
    warmup: Warmup["Field"] = Warmup()
    read_bytes = 0.0
    """The size of the largest part of a changing simulation array that it is computed from."""
    replayable = True
    """Whether `build` takes a lag. The earlier values of other fields are always carried as state."""
    repeats = True
    """False if an analyst's function is behind it, which could answer otherwise if it were called again."""
    keeps_own_past = False
    """Whether `build` answers a lag from state of its own, rather than from earlier pieces."""
    static = False
    reads_simulation = False
    is_on_ranks = False
    """Whether it is one of the simulation's arrays, with the very values that the ranks put."""
    constant: Any = None
    """Its values, if it is an analyst's own array."""
    weak = False
    """Whether it adopts the precision of the array that it meets, as a Python number does."""
    opaque = False
    """Whether it is any Python object rather than an array."""
    stateful = False
    stage = 0
    """How many fields in a row it is computed from."""
    in_whole_cells = False
    """Whether `build` takes only whole cells or `blocks`, from which smaller regions are then picked."""
    shifted = False
    """Whether the regions that it asks of other fields can be shifted against its own."""
    hides_products = False
    """Whether it only passes on the elements of narrow floats that were multiplied or divided."""
    original: "Field | None" = None
    """For a float64 twin: the field that hides products, and that it was made from."""
    rounds_as_original = False
    """Whether it is the twin whose elements are the original's, except where those are out of range."""
    saved_as: "Field | None" = None
    """The field that saved states know it as, if it is only a quicker way to compute that one."""
    construction: Callable[[], "Field"] | None = None
    """If it runs an analyst's code: the call that makes it anew, which goes into the job's transcript."""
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

    @property
    def saved_name(self) -> str:
        """The name of its class in the digests that saved states know their lags by."""
        return type(self).__name__

    @property
    def is_put_again(self) -> bool:
        """Whether it is static only within one run or leg, since the simulation may then put other values."""
        return self.static and self.reads_simulation

    @property
    def is_staggered(self) -> bool:
        """Whether it takes any regions, because its grid does not follow the ranks' blocks."""
        return self.blocks is not None

    def chunks(self, graph: Graph, regions: Regions, lag: int) -> Tasks:
        """The tasks for ascending regions within one cell each, as they were `lag` used steps ago."""
        if (
            self.blocks
            and self.in_whole_cells
            and len((parts := self.blocks.cut(regions)[0]).regions) > len(regions)
        ):
            return join(graph, regions, parts, self.chunks(graph, parts.regions, lag), self.dtype)
        wholes = self.enclosing(regions, lag)
        tasks = graph.once((self, lag), wholes, lambda wanted: self.build(graph, wanted, lag))
        if len(smaller := regions.differ_from(wholes)):
            tasks[smaller] = graph.once(
                (self, lag, "parts"),
                regions.take(smaller),
                lambda wanted: self._picked(graph, wanted, self.enclosing(wanted, lag), lag),
            )
        return tasks

    def remembered(self, graph: Graph, regions: Regions, lag: int) -> Tasks:
        """The same values as `chunks` gives, each from a slot that keeps the region's latest values."""

        def look_back(wanted: Regions) -> Tasks:
            inputs = [self.history(graph, wanted, lag), graph.step_numbers(1)]
            return graph.add(CALL, (histories.look_back, lag, graph.stride), inputs, self.nbytes(wanted))

        return graph.once((self, lag, "remembered"), regions, look_back)

    def as_it_was(self, graph: Graph, regions: Regions, lag: int) -> Tasks:
        """For a field that `is_put_again`: as `remembered`. The present values never stand in."""

        def copies(wanted: Regions) -> Tasks:
            earlier = self.remembered(graph, wanted, lag)
            return graph.add(CALL, (histories.unshared,), [earlier], self.nbytes(wanted))

        return graph.once((self, lag, "as it was"), regions, copies)

    def to_carry(self, graph: Graph, regions: Regions) -> Tasks:
        """The tasks for the values that a lag keeps as state."""
        return self.chunks(graph, regions, 0)

    def history(self, graph: Graph, regions: Regions, length: int) -> Tasks:
        """The tasks that recall the regions' earlier values.

        A slot keeps the `length` that it is first asked for, or as many steps as any task looks back in it.
        """

        def recall(wanted: Regions) -> Tasks:
            values, nbytes = self.to_carry(graph, wanted), self.nbytes(wanted) * length
            slots = graph.carry("lag", self, wanted, lambda: updates, nbytes=nbytes, length=length)
            remember = histories.remember_static if self.static else self.remember
            details = (remember, Varying(range(FOREVER), slots.lengths), graph.stride)
            inputs = [slots.recalls, graph.step_numbers(1), values]
            updates: Tasks = graph.add(
                ALWAYS, details, inputs, nbytes, graph.homes.where_pinned(slots.recalls)
            )
            return slots.recalls

        return graph.once((self, "history"), regions, recall)

    @property
    def chunked(self) -> bool:
        return any(len(edges) > 2 for edges in self.edges)

    def enclosing(self, regions: Regions, lag: int) -> Regions:
        """For each region, the smallest one around it that `build` takes."""
        if not self.in_whole_cells:
            return regions
        if self.blocks:
            return self.blocks.regions.take(self.blocks.cut(regions)[1])
        axes = zip(regions.axes, self.edges, strict=True)
        return regions.like([axis.map(partial(cell_around, edges)) for axis, edges in axes])

    @abstractmethod
    def build(self, graph: Graph, regions: Regions, lag: int) -> Tasks:
        """Adds the templates that compute the regions, and returns one task for each region."""

    @property
    def chunk_edges(self) -> Edges:
        """The grid that cuts any region into the parts that `chunks` takes."""
        return tuple((0, edges[-1]) for edges in self.edges) if self.is_staggered else self.edges

    def nbytes(self, regions: Regions) -> Integers:
        """The size of each region's value, or 0 if that is unknown."""
        return regions.sizes() * (0 if self.opaque else self.dtype.itemsize)

    def _picked(self, graph: Graph, regions: Regions, wholes: Regions, lag: int) -> Tasks:
        details = (elementwise.pick, indexes_of(regions, wholes))
        return graph.add(CALL, details, [self.chunks(graph, wholes, lag)], self.nbytes(regions))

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
    def warmup(self) -> Warmup[Field]:
        return together(
            view.field.warmup.lagged(view.lag, view.field.keeps_own_past, view.field.repeats)
            if view.lag
            else view.field.warmup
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
            view.field.read_bytes * prod(view.shape) / prod(edges[-1] for edges in view.field.edges)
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

    @cached_property
    def blocks(self) -> Blocks | None:
        """As in `Field`. Of several arrays with staggered blocks, the first counts."""
        for view in self._by_precedence():
            if view.field.blocks and view.shape == self.shape:
                if view.plain and view.edges == view.field.edges == self.edges:
                    return view.field.blocks
                return view.field.blocks.seen_through(view.ranges, view.axes, self.edges)
        return None

    def cut(self, regions: Regions) -> Parts:
        """Cuts ascending regions into the parts that are computed apart, each where its values lie."""
        return self.blocks.cut(regions)[0] if self.blocks else regions.cut_at(self.edges)

    def all_parts(self) -> Regions:
        """Its cells in C order, or else its staggered blocks."""
        return self.blocks.regions if self.blocks else Regions.of_grid(self.edges)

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
        def earlier(view: Selection) -> Selection:
            if view.field.is_put_again:
                return replace(view, static_lag=max(0, view.static_lag + lag))
            return view if view.field.static else replace(view, lag=view.lag + lag)

        return self.rewrite(earlier, {})


@dataclass(unsafe_hash=True)
class Selection(Expression):
    """A view of a field: sliced, with its axes arranged, and from `lag` steps ago."""

    field: Field
    ranges: tuple[range, ...]
    """The indices taken, on each of the field's axes."""
    axes: tuple[int | None, ...]
    """The field's axis behind each of the view's."""
    lag: int
    static_lag: int = 0
    """The lag of a field that `is_put_again`. It counts only where it reaches into the run or leg before."""

    def __post_init__(self) -> None:
        self.shape = tuple(1 if axis is None else len(self.ranges[axis]) for axis in self.axes)
        self.dtype, self.weak, self.views = self.field.dtype, self.field.weak, (self,)
        self.edges = tuple(
            (0, 1) if axis is None else edges_along(self.ranges[axis], self.field.edges[axis])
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

    def ranges_of(self, region: tuple[range, ...]) -> tuple[range, ...]:
        """Maps a region of the view to the field's indices.

        On an axis of length 1, which is broadcast, the region is ignored.
        """
        ranges = list(self.ranges)
        for n, axis in self.varying:
            ranges[axis] = _within(ranges[axis], region[n])
        return tuple(ranges)

    def in_field(self, regions: Regions) -> Regions:
        """As `ranges_of`, for many regions."""
        axes: list[Any] = list(self.ranges)
        for n, axis in self.varying:
            is_whole = axes[axis] == range(len(axes[axis]))
            axes[axis] = regions.axes[n] if is_whole else all_within(axes[axis], regions.axes[n])
        return regions.like(axes)

    def chunks(self, graph: Graph, parts: Regions, lag: int) -> Tasks:
        """Returns the tasks for `parts`, which are regions of the field within its `chunk_edges`."""
        lag += self.lag + self.static_lag
        field: Field = graph.substitutes.get(self.field, self.field)
        if self.field.static:
            if not (lag and graph.is_resumable and field.is_put_again):
                return field.chunks(graph, parts, 0)
            if field.opaque and field.replayable:
                return field.chunks(graph, parts, lag)
            return field.as_it_was(graph, parts, lag)
        if lag and self.is_carried(graph, lag):
            return field.remembered(graph, parts, lag)
        return field.chunks(graph, parts, lag)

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
    def plain(self) -> bool:
        """Whether it has the field's own axes, in their order and direction."""
        return self.axes == tuple(range(len(self.ranges))) and all(axis.step > 0 for axis in self.ranges)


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
