"""What ranks declare, and how their blocks add up to the simulation's arrays."""

from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence
from math import prod
from operator import index
from typing import Any, TypeAlias

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from tailrace.protocol.arrays import boxes, coordinates
from tailrace.protocol.arrays.boxes import Box
from tailrace.protocol.arrays.labels import Coordinates, Labels

MOST_AXES = 32
MOST_BYTES = 2**63 - 1
"""The largest size of an array at one step. NumPy and the wire format both count in 64 bits."""
MOST_NAME_BYTES = 1024
QUICK_CELLS = 1 << 20
"""A grid up to this size is the quickest way to check that blocks fit together."""
MOST_CELLS = 1 << 26


class Block(Struct):
    """One rank's part of an array. The array is put on every `every`-th step, or once if `static`."""

    global_shape: tuple[int, ...]
    start: tuple[int, ...]
    shape: tuple[int, ...]
    dtype: Any
    every: int = 1
    static: bool = False
    dims: Any = None
    """The name of each axis."""
    coords: Any = None
    """By axis name: the coordinates of the whole axis, or of this block. Only what must be sent is kept."""
    units: Any = None
    """The unit of the values, or a dict of units by axis name and by the array's own name."""
    digests: dict[str, coordinates.Digest] | None = None
    """By axis name: what stands for this block's coordinates. It is filled in from `coords`."""

    def __post_init__(self) -> None:
        self.global_shape, self.start, self.shape = (
            tuple(map(index, axes)) for axes in (self.global_shape, self.start, self.shape)
        )
        self.every, self.static = index(self.every), bool(self.static)
        dtype = np.dtype(self.dtype)
        if dtype.kind not in "biufc" or not dtype.isnative:
            raise TypeError(f"dtype {dtype} is not a boolean, integer, float or complex type in native order")
        if dtype.char in "gG":
            raise TypeError(
                f"dtype {dtype.type.__name__} differs between x86 and Arm processors: declare the block "
                f"as {'float64' if dtype.kind == 'f' else 'complex128'}, and convert the array before `put`"
            )
        self.dtype = dtype.name
        if not len(self.global_shape) == len(self.start) == len(self.shape):
            raise ValueError(f"global_shape, start and shape differ in length: {self}")
        if not all(
            0 <= box[0] <= box[1] <= n > 0 for box, n in zip(self.box, self.global_shape, strict=True)
        ):
            raise ValueError(f"the block does not lie inside its global shape: {self}")
        if len(self.shape) > MOST_AXES:
            raise ValueError(
                f"an array may have {MOST_AXES} axes at most, and this one has {len(self.shape)}"
            )
        if prod(self.global_shape) * dtype.itemsize > MOST_BYTES:
            raise ValueError(f"the global shape {self.global_shape} needs more than 2**63 bytes")
        if not 1 <= self.every < 2**63 or (self.static and self.every != 1):
            raise ValueError(f"`every` must be from 1 to 2**63 - 1, and 1 for a static array: {self}")
        self._check_labels()

    def _check_labels(self) -> None:
        self.dims = None if self.dims is None else coordinates.checked_dims(self.dims, len(self.shape))
        self.units = None if self.units is None else coordinates.checked_units(self.units)
        if self.coords is not None and self.digests is None:
            self._take_shares()
        words = [each for share in (self.coords or {}).values() for each in share if isinstance(each, str)]
        for text in [*(self.dims or ()), *(self.units or ()), *(self.units or {}).values(), *words]:
            check_name(text, "a label")

    def _take_shares(self) -> None:
        given, self.coords, self.digests = self.coords, {}, {}
        if not isinstance(given, Mapping) or not set(given) <= set(self.dims or ()):
            names = list(given) if isinstance(given, Mapping) else f"a {type(given).__name__}"
            raise ValueError(
                f"`coords` must be a dict by the names in `dims`, which are {self.dims}, not {names}: "
                "declare any other coordinate as a static array"
            )
        for axis, name in enumerate(self.dims or ()):
            if name in given:
                values, unit = coordinates.unpacked(name, given[name])
                if unit is not None:
                    self.units = coordinates.checked_units({name: unit} | (self.units or {}))
                if all(self.shape):
                    span = slice(*self.box[axis])
                    share = coordinates.own_share(name, values, self.global_shape[axis], span)
                    self.digests[name] = coordinates.digest(share)
                    if not any(self.start[:axis] + self.start[axis + 1 :]):
                        self.coords[name] = share

    def __repr__(self) -> str:
        """It leaves out the labels, which can be long."""
        fields = ("global_shape", "start", "shape", "dtype", "every", "static")
        return f"Block({', '.join(f'{field}={getattr(self, field)!r}' for field in fields)})"

    @property
    def box(self) -> Box:
        return boxes.dense(self.start, self.shape)


Declaration: TypeAlias = Mapping[str, Block | list[Block]]
"""What one rank holds: a block of each array, or a list of blocks."""
RankBlocks: TypeAlias = Sequence[tuple[int, Block]]
RankBoxes: TypeAlias = Sequence[tuple[int, Box]]
"""These two pair each block with its rank, so a rank may occur several times."""


class Layout(Struct, frozen=True):
    """A whole array: which rank holds which box of it. The boxes tile it exactly."""

    name: str
    shape: tuple[int, ...]
    dtype: str
    blocks: dict[int, Box]
    every: int = 1
    static: bool = False
    labels: Labels | None = None
    more_blocks: dict[int, list[Box]] = {}
    """For each rank that holds several boxes: all but its first, which is in `blocks`."""

    @property
    def nbytes(self) -> int:
        """Of one step of the whole array."""
        return prod(self.shape) * np.dtype(self.dtype).itemsize

    def boxes_of(self, rank: int) -> list[Box]:
        return [self.blocks[rank], *self.more_blocks.get(rank, ())] if rank in self.blocks else []

    def rank_boxes(self) -> RankBoxes:
        return [(rank, box) for rank in self.blocks for box in self.boxes_of(rank)]


def as_list(held: Block | list[Block]) -> list[Block]:
    return held if isinstance(held, list) else [held]


def check_name(name: str, what: str = "an array's name") -> None:
    """Raises ValueError for a name that cannot be sent."""
    try:
        size_bytes = len(name.encode())
    except UnicodeEncodeError:
        raise ValueError(
            f"{what} must be valid Unicode, but {name!r} has a surrogate: decode it with the right encoding"
        ) from None
    if size_bytes > MOST_NAME_BYTES:
        raise ValueError(
            f"{what} may have {MOST_NAME_BYTES} bytes at most, but {name[:40]!r}... has {size_bytes}"
        )


def assemble(declared: Sequence[Declaration]) -> dict[str, Layout]:
    """Joins each rank's declaration. Raises ValueError, naming the ranks, if they do not fit."""
    holders: dict[str, list[tuple[int, Block]]] = defaultdict(list)
    for rank, blocks in enumerate(declared):
        for name, held in blocks.items():
            for block in as_list(held):
                holders[name].append((rank, block))
    return {name: _layout(name, blocks) for name, blocks in holders.items()}


def name_ranks(ranks: Iterable[int], most: int = 8) -> str:
    listed = sorted(set(ranks))
    more = f" and {len(listed) - most} more" if len(listed) > most else ""
    return f"rank{'s' * (len(listed) != 1)} {', '.join(map(str, listed[:most]))}{more}"


def _layout(name: str, blocks: RankBlocks) -> Layout:
    for field in ("global_shape", "dtype", "every", "static"):
        _require_agreement(name, field, [(rank, getattr(block, field)) for rank, block in blocks])
    first = blocks[0][1]
    held = [(rank, block) for rank, block in blocks if all(block.shape)]
    filled = _senders(held)
    edges = _edges(first.global_shape, filled)
    if _count_cells(edges) <= QUICK_CELLS:
        tiling(name, first.global_shape, filled)
    else:
        _check_overlaps(name, edges, filled)
        _check_gaps(name, edges, filled)
    firsts: dict[int, Box] = {}
    more: dict[int, list[Box]] = {}
    for rank, box in filled:
        if rank in firsts:
            more.setdefault(rank, []).append(box)
        else:
            firsts[rank] = box
    labels = _labels(name, held)
    return Layout(name, first.global_shape, first.dtype, firsts, first.every, first.static, labels, more)


def _require_agreement(name: str, what: str, by_rank: Iterable[tuple[int, Any]]) -> None:
    opinions: dict[object, list[int]] = defaultdict(list)
    for rank, value in by_rank:
        opinions[value].append(rank)
    if len(opinions) > 1:
        sides = "; ".join(f"{value} on {name_ranks(ranks)}" for value, ranks in opinions.items())
        raise ValueError(f"the ranks disagree on the {what} of {name!r}: {sides}")


def _senders(blocks: RankBlocks) -> RankBoxes:
    """Each rank's box, less the copies of a scalar or a coordinate, which the lowest rank alone sends.

    Equal blocks of any other array are far more likely a mistake in `start` or `global_shape`.
    """
    senders: list[tuple[int, Box]] = []
    lowest: dict[Box, int] = {}
    for rank, block in blocks:
        may_be_copy = block.static or (len(block.shape) <= 1 and block.shape == block.global_shape)
        if not may_be_copy or lowest.setdefault(block.box, rank) == rank:
            senders.append((rank, block.box))
    return senders


def _labels(name: str, blocks: RankBlocks) -> Labels | None:
    """Joins the labels of blocks that tile the array. Raises ValueError if the ranks disagree."""
    _require_agreement(name, "dims", [(rank, block.dims) for rank, block in blocks])
    _require_agreement(name, "units", [(rank, _units(name, block)) for rank, block in blocks])
    _require_agreement(name, "axes with coords", [(rank, tuple(b.digests or ())) for rank, b in blocks])
    first = blocks[0][1]
    if first.dims is None and not first.units:
        return None
    dims, units = first.dims or (None,) * len(first.shape), dict(_units(name, first))
    own_unit = units.pop("", units.get(name))
    if strange := sorted(units.keys() - set(dims)):
        raise ValueError(
            f"the units of {name!r} name {strange}, which is neither it nor among its dims {dims}"
        )
    coords = {dim: _coordinates(name, dims.index(dim), blocks) for dim in first.digests or ()}
    return Labels(dims, coords, own_unit, units)


def _units(name: str, block: Block) -> tuple[tuple[str, str], ...]:
    """Returns the block's units as sorted pairs.

    The values' unit is under "", unless the array is named after one of its axes.
    """
    own = name if name not in (block.dims or ()) else ""
    return tuple(sorted(("" if key == own else key, unit) for key, unit in (block.units or {}).items()))


def _coordinates(name: str, axis: int, blocks: RankBlocks) -> Coordinates:
    dim = blocks[0][1].dims[axis]
    givers = {b.start[axis]: (rank, b) for rank, b in reversed(blocks) if dim in b.coords}
    whole = tuple(each for start in sorted(givers) for each in givers[start][1].coords[dim])
    if len({isinstance(each, str) for each in whole}) > 1:
        raise ValueError(
            f"the coordinates of {dim!r} in {name!r} are text on some ranks, and numbers on others"
        )
    slack, expected = coordinates.slack(whole), {}
    for rank, block in blocks:
        start, stop, _ = span = block.box[axis]
        if span not in expected:
            expected[span] = coordinates.digest(whole[start:stop])
        pairs = zip((block.digests or {})[dim], expected[span], strict=True)
        if any(abs(own - wanted) > slack for own, wanted in pairs):
            others = [
                giver
                for first, (giver, given) in givers.items()
                if first < stop and given.box[axis][1] > start
            ]
            raise ValueError(
                f"the coordinates of {dim!r} in {name!r} differ between rank {rank} and "
                f"{name_ranks(others)}, at indices {start} to {stop - 1}: "
                "give each rank the whole axis, or its own share of it"
            )
    return whole


def tiling(name: str, shape: tuple[int, ...], blocks: RankBoxes) -> tuple[list[list[int]], NDArray[np.int32]]:
    """The coarsest grid that has all the blocks' edges, and the rank that holds each of its cells."""
    edges = _edges(shape, blocks)
    if (count := _count_cells(edges)) > MOST_CELLS:
        raise ValueError(
            f"the blocks of {name!r} are so staggered that their edges cut it into {count:,} chunks, and "
            f"{MOST_CELLS:,} is the most: line the blocks up, or declare the array with one flat axis"
        )
    cell_at = [{edge: cell for cell, edge in enumerate(axis)} for axis in edges]
    owner = np.full([len(axis) - 1 for axis in edges], -1, np.int32)
    for rank, box in blocks:
        region: Any = (*(slice(at[a], at[b]) for at, (a, b, _) in zip(cell_at, box, strict=True)), ...)
        cells = owner[region]
        if (other := int(cells.max())) >= 0:
            raise _overlap(name, other, rank)
        cells[...] = rank
    if owner.min() < 0:
        gap = np.unravel_index(owner.argmin(), owner.shape)
        around = np.ravel(owner[tuple(slice(max(0, cell - 1), cell + 2) for cell in gap)])
        corner = tuple(axis[cell] for axis, cell in zip(edges, gap, strict=True))
        raise _gap(name, corner, around[around >= 0].tolist())
    return edges, owner


def _edges(shape: tuple[int, ...], blocks: RankBoxes) -> list[list[int]]:
    return [
        sorted({0, length, *(edge for _, box in blocks for edge in box[axis][:2])})
        for axis, length in enumerate(shape)
    ]


def _count_cells(edges: list[list[int]]) -> int:
    return prod(len(axis) - 1 for axis in edges)


def _corners(blocks: RankBoxes) -> tuple[NDArray[np.int64], NDArray[np.int64], NDArray[np.int64]]:
    """The ranks, and a row of starts and a row of stops for each."""
    spans = np.array([box for _, box in blocks], np.int64)
    return np.array([rank for rank, _ in blocks]), spans[..., 0], spans[..., 1]


def _check_overlaps(name: str, edges: list[list[int]], blocks: RankBoxes) -> None:
    """Sweeps along the axis with the most edges, and compares each block with those that start within it."""
    ranks, starts, stops = _corners(blocks)
    axis = max(range(len(edges)), key=lambda each: len(edges[each]))
    order = np.argsort(starts[:, axis], kind="stable")
    ranks, starts, stops = ranks[order], starts[order], stops[order]
    for place, end in enumerate(np.searchsorted(starts[:, axis], stops[:, axis])):
        later = slice(place + 1, end)
        meets = ((starts[later] < stops[place]) & (stops[later] > starts[place])).all(axis=1)
        if meets.any():
            raise _overlap(name, int(ranks[place]), int(ranks[later][meets.argmax()]))


def _check_gaps(name: str, edges: list[list[int]], blocks: RankBoxes) -> None:
    """Blocks that do not overlap fill a region if their volumes add up. Halving it then finds a gap."""
    ranks, starts, stops = _corners(blocks)
    low, high = np.array([axis[0] for axis in edges]), np.array([axis[-1] for axis in edges])

    def is_filled() -> bool:
        lengths = (np.minimum(stops, high) - np.maximum(starts, low)).clip(0)
        return bool(lengths.prod(axis=1).sum() == (high - low).prod())

    if is_filled():
        return
    for axis, cuts in enumerate(edges):
        while len(cuts) > 2:
            middle = len(cuts) // 2
            high[axis] = cuts[middle]
            cuts = cuts[middle:] if is_filled() else cuts[: middle + 1]
            low[axis], high[axis] = cuts[0], cuts[-1]
    distances = np.maximum(starts - high, low - stops).clip(0).max(axis=1)
    raise _gap(name, tuple(low.tolist()), ranks[distances == distances.min()].tolist())


def _overlap(name: str, one: int, other: int) -> ValueError:
    return ValueError(f"the blocks of {name!r} on {name_ranks([one, other])} overlap")


def _gap(name: str, corner: tuple[int, ...], neighbours: list[int]) -> ValueError:
    beside = f", beside {name_ranks(neighbours)}" if neighbours else ""
    return ValueError(f"the blocks of {name!r} leave a gap at index {corner}{beside}")
