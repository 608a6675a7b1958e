"""Cutting the contracted elements out of a rank's arrays, into one piece of one or more tiles."""

from collections import Counter
from collections.abc import Collection, Iterator, Mapping, Sequence
from itertools import groupby
from math import prod
from operator import attrgetter
from typing import Any, NamedTuple, TypeAlias

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from tailrace.bridge.blocks import BlockKey, all_blocks, array_name, blocks_of, first_blocks
from tailrace.protocol import boxes, documents, tiles
from tailrace.protocol.arrays import Block, Declaration
from tailrace.protocol.jobs import Part, Read
from tailrace.protocol.messages import Copy, Key, Kind
from tailrace.protocol.tiles import Term, Tile
from tailrace.simd import _native

ALIGN_BYTES = 64
"""The alignment of each array's first part in a tile. Its other parts follow without a gap."""

Arrays: TypeAlias = Mapping[BlockKey, NDArray[Any]]
Orders: TypeAlias = dict[int, bool]
"""By a part's offset in the piece: whether it lies there in Fortran order."""


class _Move(NamedTuple):
    """How one box gets from its block into the piece."""

    block: BlockKey
    in_c: Part
    in_f: Part
    """The two ways to describe it, of which the array's own order in memory picks one."""
    selection: Any
    """Its index in the block, or None for the whole block."""
    gap: int
    offset: int
    """It starts at `offset` in the piece, and the padding before it at `gap`."""


class _Extent(NamedTuple):
    readers: tuple[int, ...]
    counts: list[int]
    start: int
    stop: int
    moves: list[_Move]


class Cut:
    """Where each contracted box lies in its block, and where it goes in the piece."""

    def __init__(self, divided: Sequence[Tile], declared: Declaration) -> None:
        blocks = first_blocks(declared)
        reads = [read for tile in divided for read in tile.reads]
        self.arrays = {read.array for read in reads}
        distinct = documents.union(reads) if len(divided) > 1 else reads
        self.nbytes = tiles.read_bytes(distinct, blocks)
        """The contracted bytes, each counted once."""
        self.sent_bytes = tiles.read_bytes(reads, blocks)
        """`nbytes` plus the separate copies that some lanes get."""
        self.size_bytes = 0
        """The room that the piece takes, with padding."""
        self.wholes: dict[BlockKey, int] = {}
        """For each block that lies in the piece as one part: its offset."""
        self.complete = {
            key
            for key, block in all_blocks(declared).items()
            if array_name(key) in self.arrays and _is_complete(block, array_name(key), distinct)
        }
        """The blocks of which every element is contracted, in one part or in several."""
        counts = Counter(lane for tile in divided for lane in tile.readers)
        self._extents: list[_Extent] = []
        for tile in divided:
            start = self.size_bytes = self.size_bytes + -self.size_bytes % ALIGN_BYTES
            moves = self._lay_out(tile.reads, start, declared)
            own_counts = [counts[lane] for lane in tile.readers]
            self._extents.append(_Extent(tile.readers, own_counts, start, self.size_bytes, moves))
        self._copies = [
            (move.block, move.selection, move.gap, move.offset)
            for extent in self._extents
            for move in extent.moves
        ]

    def copy(
        self, arrays: Arrays, piece: memoryview, step: int, rank: int, *, hold_gil: bool = True
    ) -> list[tuple[Copy, memoryview]]:
        """Fills the piece, and returns its tiles."""
        return self.tiles(self.fill(arrays, piece, hold_gil), piece, step, rank)

    def fill(self, arrays: Arrays, piece: memoryview, hold_gil: bool) -> Orders:
        """Copies the parts of these arrays, but for one that was computed in its place."""
        parts: list[Any] = []
        offsets = []
        for key, selection, gap, offset in self._copies:
            if key in arrays:
                source = arrays[key] if selection is None else arrays[key][selection]
                parts.append((source, gap, offset, None))
                offsets.append(offset)
        return dict(zip(offsets, _native.gather(piece, parts, hold_gil), strict=True)) if parts else {}

    def tiles(self, orders: Orders, piece: memoryview, step: int, rank: int) -> list[tuple[Copy, memoryview]]:
        """The messages and payloads of a piece that has been filled."""
        filled = []
        for number, (readers, counts, start, stop, moves) in enumerate(self._extents):
            parts = [move.in_f if orders[move.offset] else move.in_c for move in moves]
            key = Key(Kind.PIECE, step, rank, readers=readers)
            filled.append((Copy(key, parts, tile=number, counts=counts), piece[start:stop]))
        return filled

    def _lay_out(self, reads: list[Read], start: int, declared: Declaration) -> list[_Move]:
        moves: list[_Move] = []
        for key, block, read in _by_block(reads, declared):
            gap = self.size_bytes
            follows = moves and moves[-1].in_c.array == read.array
            offset = gap if follows else gap + -gap % ALIGN_BYTES
            selection = None if read.box == block.box else (*boxes.locate(read.box, block.box), ...)
            if selection is None:
                self.wholes[key] = offset
            in_c, in_f = (Part(read.array, read.box, offset - start, order) for order in ("C", "F"))
            moves.append(_Move(key, in_c, in_f, selection, gap, offset))
            self.size_bytes = offset + boxes.size(read.box) * np.dtype(block.dtype).itemsize
        return moves


def _by_block(reads: list[Read], declared: Declaration) -> Iterator[tuple[BlockKey, Block, Read]]:
    """The reads in the order of their arrays' names. One that spans several blocks is divided among them."""
    for name, group in groupby(sorted(reads, key=attrgetter("array")), attrgetter("array")):
        wanted = [read.box for read in group]
        for key, block in blocks_of(declared, name).items():
            for box in boxes.within(wanted, block.box):
                yield key, block, Read(name, box)


def _is_complete(block: Block, name: str, distinct: list[Read]) -> bool:
    wanted = boxes.within((read.box for read in distinct if read.array == name), block.box)
    return sum(map(boxes.size, wanted)) == prod(block.shape)


class RankContract:
    """One rank's share of all the running jobs."""

    def __init__(self, terms: list[Term], declared: Declaration) -> None:
        self.terms = terms
        self._declared = declared
        self._blocks = blocks = first_blocks(declared)
        self._cuts: dict[tuple[bool, ...], Cut] = {}
        self.largest = self._cut((True,) * len(terms))
        static: dict[int, list[Read]] = {}
        for term in terms:
            static.setdefault(term.static_step, []).extend(r for r in term.reads if blocks[r.array].static)
        self.static = {
            step: Cut([Tile((), documents.union(reads))], declared) for step, reads in static.items() if reads
        }

    def at(self, step: int, withheld: Collection[int]) -> Cut:
        return self._cut(self._asking(step, withheld))

    def known(self, step: int, withheld: Collection[int]) -> Cut | None:
        """Like `at`, but returns None if the cut has yet to be worked out."""
        return self._cuts.get(self._asking(step, withheld))

    def _asking(self, step: int, withheld: Collection[int]) -> tuple[bool, ...]:
        return tuple(step in term.steps and term.lane not in withheld for term in self.terms)

    def _cut(self, asking: tuple[bool, ...]) -> Cut:
        if asking not in self._cuts:
            terms = [
                replace(term, reads=[read for read in term.reads if not self._blocks[read.array].static])
                for term, asks in zip(self.terms, asking, strict=True)
                if asks
            ]
            self._cuts[asking] = Cut(tiles.divide(terms, self._blocks), self._declared)
        return self._cuts[asking]
