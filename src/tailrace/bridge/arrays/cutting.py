"""Cutting the contracted elements out of a rank's arrays, into one piece of one or more tiles."""

from collections import Counter
from collections.abc import Callable, Iterable, Iterator, Sequence, Set
from functools import partial
from itertools import compress
from math import prod
from typing import Any, NamedTuple, TypeAlias

import numpy as np
from msgspec.structs import replace

from tailrace.bridge.arrays.blocks import Arrays as Arrays
from tailrace.bridge.arrays.blocks import BlockKey, array_name, blocks_of, first_blocks, is_fortrans
from tailrace.bridge.arrays.devices import Wanted, WithDevices
from tailrace.bridge.arrays.sums import PlacedSum, SumKernel, Summing
from tailrace.bridge.particles.cutting import ParticleCut
from tailrace.protocol.arrays import boxes, index_lists
from tailrace.protocol.arrays.declaration import Block, Declaration, as_list
from tailrace.protocol.arrays.summaries import SummarySpec, native_reduction
from tailrace.protocol.arrays.sums import SumSpec
from tailrace.protocol.control.jobs import Part, Read
from tailrace.protocol.state_machine import Payload
from tailrace.protocol.wire import documents, pushdown, tiles
from tailrace.protocol.wire.messages import ItemCopy, Key, Kind, TileCopy
from tailrace.protocol.wire.tiles import ALIGN_BYTES, Clause, Tile
from tailrace.simd import _native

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
    reduction: tuple[Any, ...] | None


class _Extent(NamedTuple):
    readers: tuple[int, ...]
    counts: list[int]
    start: int
    stop: int
    moves: list[_Move]


class Cut:
    """Where each contracted box lies in its block, and where it goes in the piece."""

    def __init__(
        self,
        every_tile: Sequence[Tile],
        declared: Declaration,
        lists: index_lists.Table,
        clauses: Sequence[Clause] = (),
        compile_sums: Callable[[list[PlacedSum]], Sequence[SumKernel]] = lambda _: (),
    ) -> None:
        self.arrays = {read.array for tile in every_tile for read in tile.reads}
        numbered = {number: tile for number, tile in enumerate(every_tile) if not tile.has_particles}
        self.particles = ParticleCut(every_tile, clauses) if len(numbered) < len(every_tile) else None
        """The tiles whose sizes differ from step to step. All that follows is about the others."""
        blocks, divided = first_blocks(declared), list(numbered.values())
        reads = [read for tile in divided for read in tile.reads]
        self.nbytes = tiles.read_bytes(reads, blocks)
        """The bytes of all the tiles' elements and summaries."""
        self.distinct_bytes = tiles.read_bytes(tiles.counted_once(divided), blocks)
        """The contracted bytes, each counted once."""
        self.bulk_bytes = tiles.read_bytes([read for read in reads if not read.is_tiny], blocks)
        """The bytes of elements and sums, with some pipelines' separate copies. Summaries do not count."""
        self.takes_slot = bool(self.bulk_bytes or self.particles)
        self.has_summaries = any(read.is_tiny for read in reads)
        ending = [read for clause in clauses if clause.ends_pause for read in clause.reads]
        self.awaits_word = bool(ending) and all(read.is_tiny for read in ending)
        """Whether the primary will say when the elements should leave, and needs none of them for that."""
        self.takes_views = not (self.particles or any(read.lists for read in reads))
        """Whether `work` needs only the forms of the arrays, and none of their elements."""
        self.size_bytes = 0
        """The room that the piece takes, with padding."""
        self.whole_blocks: dict[BlockKey, int] = {}
        """For each block that lies in the piece as one part: its offset."""
        counts = Counter(pipeline for tile in every_tile for pipeline in tile.readers)
        self._extents: dict[int, _Extent] = {}
        self._sums: list[PlacedSum] = []
        for number, tile in numbered.items():
            start = self.size_bytes = self.size_bytes + -self.size_bytes % ALIGN_BYTES
            moves = self._lay_out(tile.reads, start, declared, lists)
            own_counts = [counts[pipeline] for pipeline in tile.readers]
            self._extents[number] = _Extent(tile.readers, own_counts, start, self.size_bytes, moves)
        self._copies = [
            (move.block, move.selection, move.gap, move.offset, move.reduction)
            for extent in self._extents.values()
            for move in extent.moves
            if not isinstance(move.in_c.summary, SumSpec)
        ]
        self._kernels = compile_sums(self._sums) if self._sums else ()
        summed = {key for kernel in self._kernels for key in kernel.changing}
        self.arrays.update(map(array_name, summed))
        self.deferrable = {key for name in self.arrays for key in _deferrable(declared, name, divided)}
        """The blocks that `put` can put off if lent: a pipeline gets all of one, or none gets any."""

    def copy(
        self, arrays: Arrays, piece: memoryview, step: int, rank: int, *, hold_gil: bool = True
    ) -> list[tuple[TileCopy, memoryview]]:
        """Fills the piece, and returns its tiles."""
        return self.tiles(self.fill(arrays, piece, hold_gil), piece, step, rank)

    def fill(self, arrays: Arrays, piece: memoryview, hold_gil: bool, later: Arrays | None = None) -> Orders:
        """Makes these arrays' parts of the piece in one pass, except any that was computed in place.

        This is the one step from a caller's arrays to their elements, summaries and sums. Another call will
        bring the `later` arrays, and make the sums that need no others.
        """
        parts, calls, offsets, orders = self.work(arrays, later)
        if parts or calls:
            orders.update(zip(offsets, _native.gather(piece, parts, hold_gil, calls), strict=True))
        return orders

    def work(
        self, arrays: Arrays, later: Arrays | None = None
    ) -> tuple[list[Any], list[Any], list[int], Orders]:
        """The parts and the kernels for `gather`, the parts' offsets, and the orders of the sums."""
        parts: list[Any] = []
        offsets: list[int] = []
        copies = self._fetch(arrays, parts, offsets) if type(arrays) is WithDevices else self._copies
        for key, selection, gap, offset, reduction in copies:
            if key in arrays:
                block = arrays[key]
                source = block if selection is None else block[selection]
                parts.append((source, gap, offset, reduction, is_fortrans(block.shape, block.strides)))
                offsets.append(offset)
        orders: Orders = {}
        calls: list[Any] = []
        given = {**later, **arrays} if later else arrays
        for kernel in self._kernels:
            if given.keys() >= kernel.changing and not arrays.keys().isdisjoint(kernel.changing):
                call, follows_fortran = kernel.call(given)
                calls.append(call)
                orders |= dict.fromkeys(kernel.offsets, follows_fortran)
        return parts, calls, offsets, orders

    def _fetch(self, arrays: WithDevices, parts: list[Any], offsets: list[int]) -> list[Any]:
        """Adds the parts that come from devices, and returns the copies that are left to the host."""
        moves = [move for extent in self._extents.values() for move in extent.moves]
        moves = [move for move in moves if not isinstance(move.in_c.summary, SumSpec)]
        wanted = [
            Wanted(move.block, move.selection, spec if isinstance(spec, SummarySpec) else None)
            for move in moves
            for spec in [None if move.in_c.narrowed else move.in_c.summary]
        ]
        left, summed = [], {key for kernel in self._kernels for key in kernel.changing}
        for move, copy, fetched in zip(moves, self._copies, arrays.fetch(wanted, summed), strict=True):
            if fetched is None:
                left.append(copy)
                continue
            if isinstance(fetched, bytes):
                parts.append((np.frombuffer(fetched, np.uint8), move.gap, move.offset, None, False))
            else:
                parts.append((fetched, move.gap, move.offset, move.reduction, False))
            offsets.append(move.offset)
        return left

    def tiles(
        self, orders: Orders, piece: memoryview, step: int, rank: int
    ) -> list[tuple[TileCopy, memoryview]]:
        """The messages and payloads of a piece that has been filled."""
        filled = []
        for number, (readers, counts, start, stop, moves) in self._extents.items():
            parts = [move.in_f if orders[move.offset] else move.in_c for move in moves]
            key = Key(Kind.PIECE, step, rank, readers=readers)
            filled.append((TileCopy(key, parts, number, counts), piece[start:stop]))
        return filled

    def tiles_among(
        self, copies: Iterable[tuple[ItemCopy, Payload]], step: int, rank: int
    ) -> list[tuple[ItemCopy, Payload]] | None:
        """Its tiles, from those that another cut has made of the step. None if any is missing there."""
        made = [(copy.parts, payload) for copy, payload in copies if isinstance(copy, TileCopy)]
        in_c = [[replace(part, order="C") for part in parts] for parts, _ in made]
        found: list[tuple[ItemCopy, Payload]] = []
        for number, (readers, counts, _, _, moves) in self._extents.items():
            if (wanted := [move.in_c for move in moves]) not in in_c:
                return None
            parts, payload = made[in_c.index(wanted)]
            found.append(
                (TileCopy(Key(Kind.PIECE, step, rank, readers=readers), parts, number, counts), payload)
            )
        return None if self.particles else found

    def _lay_out(
        self, reads: list[Read], start: int, declared: Declaration, lists: index_lists.Table
    ) -> list[_Move]:
        moves: list[_Move] = []
        for key, block, read in _by_block(reads, declared):
            gap = self.size_bytes
            form = (read.array, read.narrowed, read.summary)
            follows = (
                moves and (moves[-1].in_c.array, moves[-1].in_c.narrowed, moves[-1].in_c.summary) == form
            )
            offset = gap if follows else gap + -gap % ALIGN_BYTES
            index = index_lists.locate(read.box, read.lists, lists, block.box)
            selection = None if read.box == block.box else (*index, ...)
            summary = read.summary if isinstance(read.summary, SummarySpec) else None
            reduction = native_reduction(block.dtype, read.narrowed, summary)
            if isinstance(read.summary, SumSpec):
                self._sums.append(PlacedSum(read, gap, offset))
            elif selection is None and reduction is None:
                self.whole_blocks[key] = offset
            in_c, in_f = (
                Part(read.array, read.box, offset - start, order, read.narrowed, read.summary, read.lists)
                for order in ("C", "F")
            )
            moves.append(_Move(key, in_c, in_f, selection, gap, offset, reduction))
            self.size_bytes = offset + documents.sent_bytes(read, block.dtype)
        return moves


def _by_block(reads: list[Read], declared: Declaration) -> Iterator[tuple[BlockKey, Block, Read]]:
    """The reads, grouped by array and by form. One that spans several blocks is divided among them."""
    for form, wanted in documents.by_form(reads).items():
        held = blocks_of(declared, form.array)
        outers = [block.box for block in held.values()]
        by_block = [sorted(wanted)] if len(held) == 1 else boxes.within_each(wanted, outers)
        for (key, block), inside in zip(held.items(), by_block, strict=True):
            for box in inside:
                yield key, block, form.read(box)


def _deferrable(declared: Declaration, name: str, divided: Sequence[Tile]) -> set[BlockKey]:
    held = blocks_of(declared, name)
    outers = [block.box for block in held.values()]
    given: Counter[tuple[BlockKey, int, str]] = Counter()
    """By block, pipeline and type: how many elements the pipeline gets. Its tiles do not overlap."""
    has_elements = False
    for readers, reads in divided:
        for form, found in documents.by_form(read for read in reads if read.array == name).items():
            has_elements |= not form.summary
            if not (form.summary or form.lists):
                for key, inside in zip(held, boxes.within_each(found, outers), strict=True):
                    count = sum(map(boxes.size, inside))
                    given.update({(key, pipeline, form.narrowed): count for pipeline in readers})
    if not has_elements:
        return set(held)
    return {key for (key, _, _), count in given.items() if count == prod(held[key].shape)}


class RankContract:
    """One rank's share of all the running jobs."""

    def __init__(self, clauses: list[Clause], declared: Declaration, summing: Summing | None = None) -> None:
        self.clauses = clauses
        programs = {digest: packed for clause in clauses for digest, packed in clause.sum_programs.items()}
        self._compile_sums = partial((summing or Summing()).kernels, declared=declared, packed=programs)
        self._declared = declared
        self._lists = {digest: packed for clause in clauses for digest, packed in clause.index_lists.items()}
        self._blocks = blocks = first_blocks(declared)
        self._held = {
            name: pushdown.RankHolding(
                block.dtype, [own.box for own in as_list(declared[name])], block.columns
            )
            for name, block in blocks.items()
        }
        self._summarised = frozenset(
            read.array for clause in clauses for read in clause.reads if read.is_tiny
        )
        self._cuts: dict[tuple[tuple[bool, ...], frozenset[str]], Cut] = {}
        self.largest = self._cut((True,) * len(clauses), frozenset())
        static: dict[int, list[list[Read]]] = {}
        for clause in sorted(clauses, key=lambda clause: -clause.priority):
            if reads := [read for read in clause.reads if blocks[read.array].static]:
                static.setdefault(clause.static_step, []).append(reads)
        wanted = {step: tuple(tiles.static_tile(readers).reads) for step, readers in static.items()}
        cuts = {reads: Cut([Tile((), list(reads))], declared, self._lists) for reads in set(wanted.values())}
        self.static = {step: cuts[reads] for step, reads in wanted.items()}
        """By static step, the most urgent first: each job's cut. Jobs that read the same have the same."""

    def cut_for(self, readers: Set[int], lent: frozenset[str] = frozenset()) -> Cut:
        """The readers' cut, for a simulation that computes the `lent` arrays into the bridge's buffers."""
        return self._cut(self._asking(readers), lent & self._summarised)

    def known(self, readers: Set[int], lent: frozenset[str]) -> Cut | None:
        """Like `cut_for`, but returns None if the cut has yet to be worked out."""
        return self._cuts.get((self._asking(readers), lent & self._summarised))

    def _asking(self, readers: Set[int]) -> tuple[bool, ...]:
        return tuple(clause.pipeline in readers for clause in self.clauses)

    def _cut(self, asking: tuple[bool, ...], lent: frozenset[str]) -> Cut:
        if (asking, lent) not in self._cuts:
            clauses = list(compress(self.clauses, asking))
            changing = {name for name, block in self._blocks.items() if not block.static}
            requests = [
                pushdown.PipelineReads(
                    clause.pipeline, clause.priority, [r for r in clause.reads if r.array in changing]
                )
                for clause in clauses
            ]
            chosen = pushdown.choose(requests, self._held, lent)
            clauses = [replace(clause, reads=chosen[clause.pipeline]) for clause in clauses]
            divided = tiles.divide(clauses, self._blocks)
            self._cuts[asking, lent] = Cut(divided, self._declared, self._lists, clauses, self._compile_sums)
        return self._cuts[asking, lent]
