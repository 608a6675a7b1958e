"""Fields on a grid of their own, which stays the same however the ranks divide their argument."""

from bisect import bisect_right
from collections import defaultdict
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from functools import lru_cache
from itertools import product
from math import prod
from typing import Any, NamedTuple, TypeAlias

import numpy as np

from tailrace.executor.kernels.reducers import Array
from tailrace.executor.program import CALL
from tailrace.graph.api.array import VirtualArray, common_timeline
from tailrace.graph.ir.expressions import Edges, Expression, Region, cells, count, cut, index_of
from tailrace.graph.ir.fields import Constant, Derived
from tailrace.graph.ir.lowering import compute, gather
from tailrace.graph.ir.tasks import Graph, Task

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

    The `others` have as many axes as one step of `x`, and broadcast to it.
    """
    arguments = [Constant(y).view() if isinstance(y, np.ndarray) else y.expression for y in (x, *others)]
    timeline = common_timeline([y for y in (x, *others) if isinstance(y, VirtualArray)])
    adder = _Adder(deposit, tiles, length, np.dtype(dtype))
    return VirtualArray(_TileSums(adder, arguments).view(), timeline)


class _Regridded(Derived):
    def __init__(self, argument: Expression, edges: Edges) -> None:
        super().__init__([argument])
        self.edges, self.dtype = edges, argument.dtype

    def build(self, graph: Graph, region: Region, lag: int) -> Task:
        number = np.ravel_multi_index(self.locate(region), [len(axis) - 1 for axis in self.edges])
        return gather(graph, self.arguments[0], region, lag, turn=int(number) * TURN_STEP)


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
        each = len(arrays) // len(regions)
        for number, cell in enumerate(regions):
            x, *others = arrays[number * each : (number + 1) * each]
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


@dataclass
class _Group:
    """The cells of neighbouring ranks that one task adds up."""

    regions: list[Region] = field(default_factory=list)
    inputs: list[Task] = field(default_factory=list)
    tiles: set[int] = field(default_factory=set)
    size_bytes: int = 0


class _Partial(NamedTuple):
    """A task that gives some of the sums of these tiles."""

    task: Task
    tiles: set[int]


class _TileSums(Derived):
    """Sums merge between consecutive ranks first, which mostly share a worker, so few of them travel."""

    in_whole_cells = True

    def __init__(self, adder: _Adder, arguments: Sequence[Expression]) -> None:
        super().__init__(arguments)
        self._adder, self._row_bytes = adder, adder.length * adder.dtype.itemsize
        rows = prod(len(axis) - 1 for axis in adder.tiles)
        self.edges, self.dtype = (tuple(range(rows + 1)), (0, adder.length)), adder.dtype

    def build(self, graph: Graph, region: Region, lag: int) -> Task:
        """Builds all the tiles at once, since they share their first tasks."""
        rows: dict[int, list[Task]] = defaultdict(list)
        for task, tiles in self._partials(graph, lag):
            for tile in tiles:
                rows[tile].append(graph.add(CALL, (_row, tile), [task], self._row_bytes))
        for tile, tasks in sorted(rows.items()):
            graph.known[self, (range(tile, tile + 1), region[1]), lag] = self._total(graph, tile, tasks)
        return graph.known[self, region, lag]

    def _total(self, graph: Graph, tile: int, tasks: list[Task]) -> Task:
        """Adds in pairs towards one of the tile's ranks, which is chosen so that tiles end far apart."""
        end = int(tile * GOLDEN_RATIO % 1 * len(tasks))
        while len(tasks) > 1:
            pairs = [tasks[n : n + 2] for n in range(0, len(tasks), 2)]
            tasks = [
                graph.add(CALL, (np.add,), pair, self._row_bytes, pair[end % 2].partition)
                if pair[1:]
                else pair[0]
                for pair in pairs
            ]
            end //= 2
        return tasks[0]

    def _partials(self, graph: Graph, lag: int) -> list[_Partial]:
        def added(details: tuple[Any, ...], inputs: list[Task], tiles: set[int]) -> _Partial:
            nbytes = len(tiles) * self._row_bytes
            return _Partial(graph.add(CALL, details, inputs, nbytes, inputs[0].partition), tiles)

        add_up = self._adder.add_up
        partials = [added((add_up, x.regions), x.inputs, x.tiles) for x in self._groups(graph, lag)]
        while len(partials) > MOST_PARTIALS:
            runs = [partials[n : n + NEIGHBOURS] for n in range(0, len(partials), NEIGHBOURS)]
            partials = [
                added((_merge,), [each.task for each in run], {tile for each in run for tile in each.tiles})
                for run in runs
            ]
        return partials

    def _groups(self, graph: Graph, lag: int) -> list[_Group]:
        x, *others = self.arguments
        pieces = [(compute(graph, x, cell, lag), cell) for cell in product(*map(cells, x.edges))]
        groups = [group := _Group()]
        for piece, cell in sorted(pieces, key=lambda each: each[0].partition or 0):
            if group.inputs and group.size_bytes >= GROUP_RATIO * len(group.tiles) * self._row_bytes:
                groups.append(group := _Group())
            group.regions.append(cell)
            group.inputs += [
                piece,
                *(gather(graph, y, _broadcast(cell, y.shape, range(1)), lag) for y in others),
            ]
            group.tiles.update(tile for tile, _, _ in _parts(self._adder.tiles, cell))
            group.size_bytes += count(cell) * x.dtype.itemsize
        return groups
