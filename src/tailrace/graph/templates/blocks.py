"""Blocks that fill an array, whether they line up or not, and how to find those that a region meets.

The grid of all their edges can have hundreds of cells for each block if they are staggered. Such an array
gets an even grid with about one cell for each block instead. That serves as an index of the blocks, and as
the chunks of those fields that need a grid, such as Dask's. The other fields work block by block.
"""

from collections.abc import Iterable, Sequence
from functools import cached_property, lru_cache, partial
from itertools import chain, compress
from math import ceil, prod
from typing import Any, TypeAlias

import numpy as np

from tailrace.executor.templates import Varying, start_of, stop_of
from tailrace.graph.templates.groups import Groups
from tailrace.graph.templates.indices import IndexList, Indices, ascending
from tailrace.graph.templates.regions import Edges, Parts, Ranges, Regions, has_lists, positions_between
from tailrace.protocol.arrays.decomposition import Decomposition
from tailrace.protocol.arrays.integers import Integers, distinct, in_runs, number_rows

FEW_CELLS = 1024
CELLS_A_BLOCK = 2
"""Blocks count as staggered if the grid of their edges has more than `FEW_CELLS`, and this many for each."""
REGIONS_A_BATCH = 2048
"""A region is compared with some thirty blocks, and the pairs of this many regions stay in the cache."""
Bounds: TypeAlias = list[tuple[Integers, Integers]]
"""For each axis: where each of some boxes starts, and where it stops."""


class Blocks:
    def __init__(self, regions: Regions, edges: Edges) -> None:
        """The grid can be any that has the array's shape."""
        self.regions, self.edges = regions, edges

    def are_whole_along(self, axes: Iterable[int]) -> bool:
        return all(len(indices) == self.edges[n][-1] for n in axes for indices in self.regions.axes[n].values)

    def resized(self, axes: Sequence[int], edges: Edges) -> "Blocks | None":
        """The blocks of an array that differs only along these axes, or None if they cut one of those."""
        regions = self.regions.whole_along(axes, [axis[-1] for axis in edges])
        return Blocks(regions, edges) if self.are_whole_along(axes) else None

    def seen_through(self, ranges: Sequence[range], axes: Sequence[int | None], edges: Edges) -> "Blocks":
        """The blocks of a `Selection` with these attributes."""
        by_axis = zip(self.regions.axes, ranges, strict=True)
        inside = self.regions.like([axis.map(partial(positions_between, taken)) for axis, taken in by_axis])
        inside = inside.take(inside.sizes().nonzero()[0])
        return Blocks(inside.like([range(1) if n is None else inside.axes[n] for n in axes]), edges)

    def cut(self, regions: Regions) -> tuple[Parts, Integers]:
        """Cuts ascending regions into their parts in each block. Also returns each part's block's number."""
        if len(regions) == 1 and regions.sizes()[0] == prod(axis[-1] for axis in self.edges):
            return Parts(self.regions, np.array([len(self.regions)])), np.arange(len(self.regions))
        if self._are_cells:
            parts = regions.cut_at(self._index_edges)
            return parts, self._by_cell.tasks[parts.regions.cell_numbers(self._index_edges)]
        bounds = _bounds_of(regions)
        if all(map(np.array_equal, chain(*bounds), chain(*self._bounds))):
            return Parts(regions, np.ones(len(regions), int)), np.arange(len(regions))
        batches = np.array_split(np.arange(len(regions)), ceil(len(regions) / REGIONS_A_BATCH))
        rows, numbers = np.hstack([self._near(bounds, batch) for batch in batches])
        axes = [
            _overlaps(axis, rows, lows[numbers], highs[numbers]) if lows.any() else axis.take(rows)
            for axis, (lows, highs) in zip(regions.axes, self._bounds, strict=True)
        ]
        shared = Regions(axes, len(rows))
        if len(kept := shared.sizes().nonzero()[0]) < len(rows):  # A thinned region can step over a block.
            shared, rows, numbers = shared.take(kept), rows[kept], numbers[kept]
        return Parts(shared, np.bincount(rows)), numbers

    def _near(self, bounds: Bounds, rows: Integers) -> tuple[Integers, Integers]:
        """The pairs of one of these regions and a block whose bounds overlap, by their positions."""
        rows, cells = self._cells_meeting(bounds, rows)
        numbers, sizes = self._by_cell.take(cells)
        rows = rows.repeat(sizes)
        for (starts, stops), (lows, highs) in compress(
            zip(bounds, self._bounds, strict=True), self._straddle
        ):
            meets = ((starts[rows] < highs[numbers]) & (lows[numbers] < stops[rows])).nonzero()[0]
            rows, numbers = rows[meets], numbers[meets]
        firsts, _ = number_rows([rows, numbers], len(rows))
        return rows[firsts], numbers[firsts]

    def _cells_meeting(self, bounds: Bounds, rows: Integers) -> tuple[Integers, Integers]:
        """The pairs of one of these boxes and a cell that overlap, by their numbers."""
        cells = np.zeros_like(rows)
        for (starts, stops), edges in zip(bounds, self._index_edges, strict=True):
            firsts = np.searchsorted(edges, starts[rows], side="right") - 1
            counts = np.searchsorted(edges[:-1], stops[rows]) - firsts
            rows, cells = rows.repeat(counts), in_runs(cells * (len(edges) - 1) + firsts, counts)
        return rows, cells

    @cached_property
    def _bounds(self) -> Bounds:
        return _bounds_of(self.regions)

    @cached_property
    def _index_edges(self) -> Edges:
        """The grid by which blocks are looked up. It has their own edges on each axis where those are few."""
        own = (distinct(lows)[0].tolist() for lows, _ in self._bounds)
        return tuple(
            (*starts, edges[-1]) if len(starts) < CELLS_A_BLOCK * len(edges) else edges
            for starts, edges in zip(own, self.edges, strict=True)
        )

    @cached_property
    def _straddle(self) -> list[bool]:
        """For each axis, whether some blocks end inside a cell. If not, all that meet in a cell overlap."""
        return [
            not np.isin(lows, edges).all()
            for (lows, _), edges in zip(self._bounds, self._index_edges, strict=True)
        ]

    @cached_property
    def _are_cells(self) -> bool:
        """Whether the blocks are the cells of the grid."""
        return len(self.regions) == len(self._by_cell.tasks) == len(self._by_cell.sizes)

    @cached_property
    def _by_cell(self) -> Groups:
        """For each cell of the grid, the numbers of the blocks that meet it."""
        return Groups.by_number(*self._cells_meeting(self._bounds, np.arange(len(self.regions))))


def _bounds_of(regions: Regions) -> Bounds:
    return [(axis.integers(start_of), axis.integers(stop_of)) for axis in regions.axes]


def _overlaps(axis: Varying[Any], rows: Integers, lows: Integers, highs: Integers) -> Varying[Indices]:
    """For each of some rows: those of its indices that lie between two bounds."""
    if not has_lists(axis):
        return Ranges.of(axis).take(rows).between(lows, highs).as_axis()

    def overlap(code: int, low: int, high: int) -> Indices:
        positions = positions_between(indices := axis.values[code], range(low, high))
        listed = indices.values if isinstance(indices, IndexList) else indices
        return ascending(np.asarray(listed[positions.start : positions.stop])) if positions else positions

    return Varying.of_rows(overlap, axis.codes[rows], lows, highs)


def are_staggered(blocks: Decomposition) -> bool:
    return blocks.cells > max(FEW_CELLS, CELLS_A_BLOCK * len(blocks))


@lru_cache(8)
def blocks_of(decomposition: Decomposition, is_staggered: bool) -> Blocks:
    """The ranks' blocks, in the decomposition's order, on the grid that suits them."""
    starts, stops = decomposition.starts, decomposition.stops
    if not is_staggered:
        return Blocks(Regions.between(starts, stops), decomposition.edges)
    axes = map(Ranges.as_axis, map(Ranges, starts.T, np.ones_like(starts.T), (stops - starts).T))
    edges = tuple(map(_even_edges, decomposition.edges, (stops - starts).mean(axis=0)))
    return Blocks(Regions(axes, len(starts)), edges)


def _even_edges(edges: tuple[int, ...], width: float) -> tuple[int, ...]:
    """The edges that are nearest to being `width` apart."""
    wanted = np.linspace(0, edges[-1], max(2, round(edges[-1] / width)) + 1)
    nearest = np.interp(wanted, edges, range(len(edges))).round().astype(int)
    return tuple(edges[number] for number in np.unique(nearest))
