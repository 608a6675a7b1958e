"""Fields on a grid of their own, which stays the same however the ranks divide their argument."""

from bisect import bisect_right
from collections import defaultdict
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from functools import lru_cache
from itertools import product
from math import prod
from typing import Any, TypeAlias

import numpy as np

from tailrace.executor.kernels.reducers import Array
from tailrace.executor.program import CALL
from tailrace.executor.templates import Several, Varying
from tailrace.graph.api.array import VirtualArray, common_timeline
from tailrace.graph.blockwise.calls import Regridded
from tailrace.graph.ir.expressions import Expression, index_of
from tailrace.graph.ir.fields import Constant, Derived
from tailrace.graph.ir.lowering import compute, gather
from tailrace.graph.templates.groups import Groups, Tasks
from tailrace.graph.templates.regions import Edges, Region, Regions, cut
from tailrace.graph.templates.tasks import Graph
from tailrace.protocol.arrays.integers import Integers, in_runs, starts_of

GROUP_RATIO = 2
"""Small pieces share a task until they are this many times as large as its sums, which take time to clear."""
MOST_PARTIALS = 256
"""Beyond this many, neighbours' sums are merged for all their tiles at once, which takes far fewer tasks."""
NEIGHBOURS = 4
GOLDEN_RATIO = (5**0.5 - 1) / 2
"""The fractions of its multiples are evenly spread, whichever run of them is taken."""
TURN_STEP = 7919
"""A prime. Chunks that are joined from the same ranks then go to different workers among those."""

Deposit: TypeAlias = Callable[..., None]
"""It takes a tile's sums, the global start of a part of that tile, and that part of each array."""
_Sums: TypeAlias = dict[int, Array]
"""By the number of their tile."""


def on_grid(x: VirtualArray, edges: Edges) -> VirtualArray:
    """The same values in other chunks."""
    return x.derive(_Regridded(x.expression, edges).view())


def sums_by_tile(
    deposit: Deposit, x: VirtualArray, *others: VirtualArray | Array, tiles: Edges, length: int, dtype: Any
) -> VirtualArray:
    """A row of `length` sums for each tile, to which `deposit` adds each part of that tile where it lies.

    There are at most 64 tiles. The `others` have as many axes as one step of `x`, and broadcast to it.
    """
    arguments = [Constant(y).view() if isinstance(y, np.ndarray) else y.expression for y in (x, *others)]
    timeline = common_timeline([y for y in (x, *others) if isinstance(y, VirtualArray)])
    adder = _Adder(deposit, tiles, length, np.dtype(dtype))
    return VirtualArray(_TileSums(adder, arguments).view(), timeline)


class _Regridded(Regridded):
    def turns(self, regions: Regions) -> Integers:
        return regions.cell_numbers(self.edges) * TURN_STEP


@dataclass(frozen=True)
class _Adder:
    """The task that deposits some cells."""

    deposit: Deposit
    tiles: Edges
    length: int
    dtype: np.dtype[Any]

    def add_up(self, regions: Sequence[Region], *arrays: Array) -> _Sums:
        """`arrays` has each argument's values for the first cell, then for the second, and so on."""
        sums: _Sums = defaultdict(lambda: np.zeros(self.length, self.dtype))
        per_region = len(arrays) // len(regions)
        for number, cell in enumerate(regions):
            x, *others = arrays[number * per_region : (number + 1) * per_region]
            for tile, start, index in _parts(self.tiles, cell):
                own = [y[_broadcast(index, y.shape, slice(1))] for y in others]
                self.deposit(sums[tile], start, x[index], *own)
        return dict(sums)


@lru_cache(1 << 13)
def _parts(tiles: Edges, cell: Region) -> list[tuple[int, tuple[int, ...], tuple[Any, ...]]]:
    """Each tile that the cell meets: its number in C order, and the overlap's start and index in the cell."""
    parts = []
    for part in product(*map(cut, tiles, cell)):
        number = 0
        for edges, axis in zip(tiles, part, strict=True):
            number = number * (len(edges) - 1) + bisect_right(edges, axis.start) - 1
        parts.append((number, tuple(axis.start for axis in part), index_of(part, cell)))
    return parts


def _broadcast(index: Sequence[Any], shape: Sequence[int], only: Any) -> tuple[Any, ...]:
    """The index for an array that may be broadcast: on an axis of length 1 it has `only`."""
    return tuple(axis if length > 1 else only for axis, length in zip(index, shape, strict=True))


def _merge(*partials: _Sums) -> _Sums:
    merged: _Sums = {}
    for sums in partials:
        merged |= {tile: merged[tile] + row if tile in merged else row for tile, row in sums.items()}
    return merged


def _row(tile: int, sums: _Sums) -> Array:
    return sums[tile][None]


def _unions(tile_sets: Integers, counts: Integers) -> Integers:
    """The union of each run of sets of tiles."""
    return np.bitwise_or.reduceat(tile_sets, starts_of(counts))


def _count_tiles(tile_sets: Integers) -> Integers:
    return np.asarray(np.bitwise_count(tile_sets.view(np.uint64)), int)


class _TileSums(Derived):
    """Sums merge between consecutive ranks first, which mostly share a worker, so few of them travel.

    A set of tiles is a 64-bit word with a bit for each.
    """

    in_whole_cells = True

    def __init__(self, adder: _Adder, arguments: Sequence[Expression]) -> None:
        super().__init__(arguments)
        self._adder, self._row_bytes = adder, adder.length * adder.dtype.itemsize
        rows = prod(len(axis) - 1 for axis in adder.tiles)
        self.edges, self.dtype = (tuple(range(rows + 1)), (0, adder.length)), adder.dtype

    def build(self, graph: Graph, regions: Regions, lag: int) -> Tasks:
        """Builds all the tiles at once, since they share their first tasks."""
        if (self, lag) not in graph.known:
            partials, tile_sets = self._partials(graph, lag)
            tiles, places = (tile_sets >> np.arange(self.edges[0][-1])[:, None] & 1).nonzero()
            rows = graph.add(CALL, (_row, Varying.of_integers(tiles)), [partials[places]], self._row_bytes)
            graph.known[self, lag] = self._totals(graph, Groups(rows, np.bincount(tiles)))
        return graph.known[self, lag][regions.cell_numbers(self.edges)]

    def _totals(self, graph: Graph, by_tile: Groups) -> Tasks:
        """Adds in pairs towards one of each tile's ranks, which is chosen so that tiles end far apart."""
        tasks, counts = by_tile
        ends = (np.arange(len(counts)) * GOLDEN_RATIO % 1 * counts).astype(int)
        while counts.max() > 1:
            places = in_runs(0, counts)
            firsts = ((places % 2 == 0) & (places + 1 < counts.repeat(counts))).nonzero()[0]
            partitions = graph.homes.partitions[tasks[firsts + ends.repeat(counts)[firsts] % 2]]
            pairs = [tasks[firsts], tasks[firsts + 1]]
            tasks[firsts] = graph.add(CALL, (np.add,), pairs, self._row_bytes, partitions)
            tasks, counts, ends = tasks[places % 2 == 0], (counts + 1) // 2, ends // 2
        return tasks

    def _partials(self, graph: Graph, lag: int) -> tuple[Tasks, Integers]:
        """A few hundred tasks at most that give some of the sums, and the set of tiles of each."""

        def added(details: tuple[Any, ...], inputs: Groups, tile_sets: Integers) -> Tasks:
            nbytes = _count_tiles(tile_sets) * self._row_bytes
            return graph.add(CALL, details, [inputs], nbytes, graph.homes.partitions[inputs.firsts])

        x, *others = self.arguments
        pieces = compute(graph, x, regions := x.all_parts(), lag)
        regions = regions.take(order := graph.homes.partitions[pieces].argsort(kind="stable"))
        beside = [
            gather(graph, y, regions.like(_broadcast(regions.axes, y.shape, range(1))), lag) for y in others
        ]
        parts = regions.cut_at(self._adder.tiles)
        tile_sets = _unions(1 << parts.regions.cell_numbers(self._adder.tiles), parts.counts)
        counts = self._group_sizes(tile_sets, regions.sizes() * x.dtype.itemsize)
        inputs = Groups(np.column_stack([pieces[order], *beside]).ravel(), counts * len(self.arguments))
        details = (self._adder.add_up, Several.of(counts, regions.axes))
        partials = added(details, inputs, tile_sets := _unions(tile_sets, counts))
        while len(partials) > MOST_PARTIALS:
            counts = np.bincount(np.arange(len(partials)) // NEIGHBOURS)
            partials = added((_merge,), Groups(partials, counts), tile_sets := _unions(tile_sets, counts))
        return partials, tile_sets

    def _group_sizes(self, tile_sets: Integers, nbytes: Integers) -> Integers:
        """Divides the pieces into runs, each of which one task adds up."""
        counts, tiles, size_bytes, bytes_a_tile = [], 0, 0, GROUP_RATIO * self._row_bytes
        if (nbytes >= _count_tiles(tile_sets) * bytes_a_tile).all():
            return np.ones(len(nbytes), int)
        for own_tiles, own_bytes in zip(tile_sets.view(np.uint64).tolist(), nbytes.tolist(), strict=True):
            if size_bytes >= tiles.bit_count() * bytes_a_tile:
                counts.append(0)
                tiles = size_bytes = 0
            counts[-1] += 1
            tiles, size_bytes = tiles | own_tiles, size_bytes + own_bytes
        return np.array(counts)
