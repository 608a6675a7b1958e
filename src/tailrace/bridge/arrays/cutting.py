"""Cutting the contracted elements out of a rank's arrays, into one piece of one or more tiles."""

from __future__ import annotations

from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence, Set
from functools import partial
from itertools import compress
from math import prod
from typing import Any, NamedTuple, TypeAlias

import numpy as np
from msgspec.structs import replace

from tailrace.bridge.arrays import sums
from tailrace.bridge.arrays.blocks import Arrays as Arrays
from tailrace.bridge.arrays.blocks import (
    BlockKey,
    all_blocks,
    array_name,
    blocks_of,
    first_blocks,
    is_fortrans,
)
from tailrace.bridge.arrays.devices import Wanted, WithDevices
from tailrace.bridge.arrays.summands import CopiedBox, Summands
from tailrace.bridge.arrays.sums import Elements, GetStatics, PlacedSum, SumKernel
from tailrace.bridge.particles.cutting import ParticleCut
from tailrace.net.stream import gates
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
"""By a part's offset in the piece, or by the key of a copy aside: whether it lies in Fortran order."""
NOTHING_ASIDE = memoryview(bytearray())
SLACK_SHARE = 0.05
"""Buffers may be too large by this share, so that they are not all replaced when a small job ends."""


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
    priority: int
    """That of its tile."""


class _Copy(NamedTuple):
    """What `put` does for one box, which goes into the piece or aside. The fields are as in `_Move`."""

    block: BlockKey
    selection: Any
    gap: int
    offset: int
    reduction: tuple[Any, ...] | None
    is_aside: bool
    key: int
    """Its key among the `Orders`."""
    summary: SummarySpec | None
    """The summary that a device may make in its place."""


class _Extent(NamedTuple):
    readers: tuple[int, ...]
    counts: list[int]
    start: int
    stop: int
    moves: list[_Move]


class Sums(NamedTuple):
    """What is left to make of a piece once its arrays have been copied."""

    orders: Orders
    """Those of the parts that the tasks make."""
    tasks: tuple[_native.Task, ...]
    """One for each priority, the highest first."""
    gates: dict[int, tuple[bytearray, _native.Task]]
    """By the number of each tile that has such a part: its gate, and the task that opens that."""


NO_SUMS = Sums({}, (), {})


class Cut:
    """Where each contracted box lies in its block, and where it goes in the piece."""

    def __init__(
        self,
        every_tile: Sequence[Tile],
        declared: Declaration,
        lists: index_lists.Table,
        clauses: Sequence[Clause] = (),
        make_kernels: Callable[[list[PlacedSum]], Sequence[SumKernel]] = lambda _: (),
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
        self.size_bytes = 0
        """The room that the piece takes, with padding."""
        self.whole_blocks: dict[BlockKey, int] = {}
        """For each block that lies in the piece as one part: its offset."""
        counts = Counter(pipeline for tile in every_tile for pipeline in tile.readers)
        self._extents: dict[int, _Extent] = {}
        self._sums: list[PlacedSum] = []
        priorities = defaultdict(int, {clause.pipeline: clause.priority for clause in clauses})
        for number, tile in numbered.items():
            start = self.size_bytes = self.size_bytes + -self.size_bytes % ALIGN_BYTES
            priority = max(map(priorities.__getitem__, tile.readers), default=0)
            moves = self._lay_out(tile.reads, start, priority, declared, lists)
            own_counts = [counts[pipeline] for pipeline in tile.readers]
            self._extents[number] = _Extent(tile.readers, own_counts, start, self.size_bytes, moves)
        moves = [move for extent in self._extents.values() for move in extent.moves]
        self._kernels = make_kernels(self._sums) if self._sums else ()
        self.has_sums = bool(self._sums)
        self.sum_priorities = {placed.priority for placed in self._sums}
        self.takes_views = not (self.particles or any(read.lists for read in reads))
        """Whether `work` is all that `put` does for a step, and that needs only the forms of the arrays."""
        self._copies: list[_Copy] = []
        self._derived: list[tuple[_Move, CopiedBox, str]] = []
        """The parts that are cut from a copy aside, which has this type. So `put` copies no element twice."""
        self.summands = self._plan_copies(moves, all_blocks(declared) if self._sums else {})
        self.aside_bytes = self.summands.size_bytes
        """The room that it needs beside the piece."""
        self._aside_at: int | None = None
        self.arrays.update(array_name(key) for key, _ in self.summands.places)
        self.deferrable = {key for name in self.arrays for key in _deferrable(declared, name, divided)}
        """The blocks that `put` can put off if lent: a pipeline gets all of one, or none gets any."""

    def keep_aside_in_piece(self) -> None:
        """Has the copies for the sums follow the tiles, in the same buffer."""
        self._aside_at = self.size_bytes + -self.size_bytes % ALIGN_BYTES
        self.size_bytes, self.aside_bytes = self._aside_at + self.aside_bytes, 0

    def room_aside(self, piece: memoryview, aside: memoryview) -> memoryview:
        return aside if self._aside_at is None else piece[self._aside_at :]

    def copy(
        self, arrays: Arrays, piece: memoryview, step: int, rank: int, *, hold_gil: bool = True
    ) -> list[tuple[TileCopy, memoryview]]:
        """Fills the piece, and returns its tiles."""
        aside = memoryview(bytearray(self.aside_bytes))
        orders = self.fill(arrays, piece, hold_gil, aside)
        left = self.sums(orders, piece, aside)
        for task in left.tasks:
            _native.run_task(task)
        return self.tiles(orders | left.orders, piece, step, rank)

    def fill(
        self, arrays: Arrays, piece: memoryview, hold_gil: bool, aside: memoryview = NOTHING_ASIDE
    ) -> Orders:
        """Makes these arrays' parts of the piece in one pass, except any that was computed in place.

        This is the one step from a caller's arrays to their elements and summaries, and to the copies that
        the sums are made from.
        """
        parts, keys = self.work(arrays)
        aside = self.room_aside(piece, aside)
        return (
            dict(zip(keys, _native.gather(piece, parts, hold_gil, b"", aside), strict=True)) if parts else {}
        )

    def work(self, arrays: Arrays) -> tuple[list[Any], list[int]]:
        """The parts for `gather`, and their keys among the orders."""
        parts: list[Any] = []
        keys: list[int] = []
        copies = self._fetch(arrays, parts, keys) if type(arrays) is WithDevices else self._copies
        for name, selection, gap, offset, reduction, is_aside, key, _ in copies:
            if name in arrays:
                block = arrays[name]
                source = block if selection is None else block[selection]
                parts.append(
                    (source, gap, offset, reduction, is_fortrans(block.shape, block.strides), is_aside)
                )
                keys.append(key)
        return parts, keys

    def sums(self, orders: Orders, piece: memoryview, aside: memoryview) -> Sums:
        """Plans the rest of a piece that is copied in these orders. The copy itself may still be to come."""
        aside, made = self.room_aside(piece, aside), Orders()
        parts, calls = defaultdict[int, list[Any]](list), defaultdict[int, list[Any]](list)

        def copied(block: BlockKey, box: boxes.Box) -> Elements:
            place = self.summands.places[block, box]
            return Elements(
                (aside if place.is_aside else piece)[place.offset :], place.box, orders[place.key]
            )

        for move, place, dtype in self._derived:
            is_fortran = made[move.offset] = orders[place.key]
            whole = np.ndarray(
                boxes.shape(place.box), dtype, aside, place.offset, None, "F" if is_fortran else "C"
            )
            selection: Any = (*boxes.locate(move.in_c.box, place.box), ...)
            parts[move.priority].append((whole[selection], move.gap, move.offset, move.reduction, is_fortran))
        for kernel in self._kernels:
            call, is_fortran = kernel.call(copied, piece)
            calls[kernel.placed[0].priority].append(call)
            made |= {placed.offset: is_fortran for placed in kernel.placed}
        gated = {}
        for priority in sorted({*parts, *calls}, reverse=True):
            gate = gates.new_gate()
            gated[priority] = (
                gate,
                _native.new_task(priority, piece, parts[priority], tuple(calls[priority]), gate),
            )
        by_tile = {
            number: gated[extent.moves[0].priority]
            for number, extent in self._extents.items()
            if any(move.offset in made for move in extent.moves)
        }
        return Sums(made, tuple([task for _, task in gated.values()]), by_tile)

    def _fetch(self, arrays: WithDevices, parts: list[Any], keys: list[int]) -> list[_Copy]:
        """Adds the parts that come from devices, and returns the copies that are left to the host."""
        left, wanted = [], [Wanted(copy.block, copy.selection, copy.summary) for copy in self._copies]
        for copy, fetched in zip(self._copies, arrays.fetch(wanted), strict=True):
            if fetched is None:
                left.append(copy)
                continue
            if isinstance(fetched, bytes):
                parts.append((np.frombuffer(fetched, np.uint8), copy.gap, copy.offset, None, False))
            else:
                parts.append((fetched, copy.gap, copy.offset, copy.reduction, False, copy.is_aside))
            keys.append(copy.key)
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
        particles = self.particles.tiles_among(made, step, rank) if self.particles else []
        return None if particles is None else [*found, *particles]

    def _lay_out(
        self, reads: list[Read], start: int, priority: int, declared: Declaration, lists: index_lists.Table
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
                self._sums.append(PlacedSum(read, gap, offset, priority))
            elif selection is None and reduction is None:
                self.whole_blocks[key] = offset
            in_c, in_f = (
                Part(read.array, read.box, offset - start, order, read.narrowed, read.summary, read.lists)
                for order in ("C", "F")
            )
            moves.append(_Move(key, in_c, in_f, selection, gap, offset, reduction, priority))
            self.size_bytes = offset + documents.sent_bytes(read, block.dtype)
        return moves

    def _plan_copies(self, moves: list[_Move], blocks: Mapping[BlockKey, Block]) -> Summands:
        """Decides what `put` copies into the piece, and what it copies aside."""
        plain = (
            CopiedBox(move.block, move.in_c.box, move.offset, False)
            for move in (moves if self._sums else ())
            if not (move.in_c.summary or move.in_c.narrowed or move.in_c.lists)
        )
        summands = Summands(
            [own for kernel in self._kernels for own in kernel.changing.values()], plain, blocks
        )
        for move in moves:
            part = move.in_c
            if not (part.summary or part.lists) and (place := summands.aside_with(move.block, part.box)):
                self._derived.append((move, place, blocks[move.block].dtype))
            elif not isinstance(part.summary, SumSpec):
                self._copies.append(_copy_of(move))
        for place in summands.aside:
            whole, at = blocks[place.block].box, place.offset
            selection = None if place.box == whole else (*boxes.locate(place.box, whole), ...)
            self._copies.append(_Copy(place.block, selection, at, at, None, True, place.key, None))
        return summands


def _copy_of(move: _Move) -> _Copy:
    spec = None if move.in_c.narrowed else move.in_c.summary
    summary = spec if isinstance(spec, SummarySpec) else None
    return _Copy(
        move.block, move.selection, move.gap, move.offset, move.reduction, False, move.offset, summary
    )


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

    def __init__(self, clauses: list[Clause], declared: Declaration, statics: GetStatics = dict) -> None:
        self.clauses = clauses
        programs = {digest: packed for clause in clauses for digest, packed in clause.sum_programs.items()}
        self._make_kernels = partial(sums.kernels, declared=declared, packed=programs, statics=statics)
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
        self.largest = self._cuts[(True,) * len(clauses), frozenset()] = self._new_cut(clauses, frozenset())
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
            clauses, aside_bytes = list(compress(self.clauses, asking)), self.largest.summands.most_bytes
            cut = self._new_cut(clauses, lent)
            # Fewer pipelines may make more sums. Those replace elements, and so can have their room.
            # That is too little if the elements are narrowed, or if the partial results are large.
            room_bytes = (1 + SLACK_SHARE) * self.largest.size_bytes
            if cut.aside_bytes > aside_bytes and cut.size_bytes + cut.aside_bytes > room_bytes:
                cut = self._new_cut(clauses, lent, self.clauses)
            if cut.aside_bytes > aside_bytes:
                cut.keep_aside_in_piece()
            self._cuts[asking, lent] = cut
        return self._cuts[asking, lent]

    def _new_cut(self, clauses: list[Clause], lent: frozenset[str], beside: Sequence[Clause] = ()) -> Cut:
        """Given all the clauses as `beside`, it makes only the sums that are made on a step for them all."""
        chosen = pushdown.choose(self._requests(clauses), self._held, lent, self._requests(beside))
        clauses = [replace(clause, reads=chosen[clause.pipeline]) for clause in clauses]
        divided = tiles.divide(clauses, self._blocks)
        return Cut(divided, self._declared, self._lists, clauses, self._make_kernels)

    def _requests(self, clauses: Sequence[Clause]) -> list[pushdown.PipelineReads]:
        changing = {name for name, block in self._blocks.items() if not block.static}
        return [
            pushdown.PipelineReads(
                clause.pipeline, clause.priority, [r for r in clause.reads if r.array in changing]
            )
            for clause in clauses
        ]
