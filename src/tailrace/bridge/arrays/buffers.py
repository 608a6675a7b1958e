"""The memory behind a rank's yes votes.

`put` only copies. Whatever else can be slow is a deferred task, which the background thread does without the
lock: working a contract out, and touching fresh pages, which has taken 0.5 s for 11 MB on a busy machine.
"""

from __future__ import annotations

from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial
from math import ceil, inf

import numpy as np

from tailrace.bridge.arrays.cutting import (
    NO_SUMS,
    NOTHING_ASIDE,
    SLACK_SHARE,
    Arrays,
    Cut,
    Orders,
    RankContract,
    Sums,
)
from tailrace.bridge.arrays.sums import GetStatics
from tailrace.bridge.handoff import Handoff
from tailrace.bridge.outbox import OutboxEntry
from tailrace.bridge.particles.cutting import Copied
from tailrace.bridge.particles.limits import PutLimits
from tailrace.bridge.particles.memory import ParticleMemory
from tailrace.bridge.receipt import Receipt
from tailrace.net.stream import gates
from tailrace.net.system import pages
from tailrace.net.system.pool import BufferPool
from tailrace.protocol.arrays.declaration import Block, Declaration
from tailrace.protocol.control.progress_report import NO_REVISION
from tailrace.protocol.wire.documents import LEAST_SLOTS, buffer_slots
from tailrace.protocol.wire.messages import TileCopy
from tailrace.protocol.wire.tiles import ALIGN_BYTES, Clause
from tailrace.simd import _native

SPARE_SHARE, MOST_SPARE_BYTES = 1 / 64, 1 << 20
"""New buffers have this much to spare, so that they are not all replaced when a small job begins."""
SMALL_SHARE, SMALL_STEPS = 1 / 16, 3
"""While all slots are taken, a step that needs no more than this share of one gets its own memory.

There is room for this many of that size, or for more smaller ones. So a higher priority that reads little
goes on while a slow link drains the large pieces of a lower one.
"""
NEAR_STEPS, LATE_BYTES = 4, 4 << 20
"""A promised step of less than this size gets its buffer only once it is among the next few.

Promises reach far ahead, but only to outlast a change of scheduler, and buffers come back during that too.
If a burst of puts outruns the background thread, `put` allocates the buffer, which is quick at this size.
"""
MANY_READS = 500
"""Working out a contract with this many reads takes some 20 ms, in which a quick run could miss votes."""


@dataclass(slots=True)
class Reservation:
    cut: Cut
    claims: list[memoryview]
    """Its buffer, once it has one. Either thread may append one, and the first counts."""
    pool: BufferPool
    readers: frozenset[int]
    """The pipelines that the cut is for."""
    entry: OutboxEntry
    """The step's entry in the outbox. It is made ahead, since making it would take a tenth of a small put."""
    particle_memory: ParticleMemory
    aside: memoryview = field(default_factory=lambda: NOTHING_ASIDE)
    """The room for the elements that its sums are made from. It returns to its pool with the reservation."""
    particles: Copied | None = None
    """They have a buffer of their own, which is taken only when `put` knows their size."""
    _sums: Sums = NO_SUMS
    _summed_orders: Orders | None = None
    """The orders for which those were planned. A step may be prepared several times before it is put."""

    @property
    def tasks(self) -> tuple[_native.Task, ...]:
        """They make the sums in the latest `tiles`. Somebody has to start them once the step is copied."""
        return self._sums.tasks

    @property
    def piece(self) -> memoryview:
        if not self.claims:
            self.claim_buffer()
        return self.claims[0]

    def claim_buffer(self) -> None:
        """Takes one from the pool, unless a later contract has made those too large or too small."""
        pool, size_bytes = self.pool, self.cut.size_bytes
        piece = pool.take(pool.size_bytes) if pool.size_bytes < LATE_BYTES else None
        self.claims.append(piece if piece and len(piece) >= size_bytes else memoryview(bytearray(size_bytes)))

    def fill(self, arrays: Arrays, hold_gil: bool) -> Orders:
        """As in `Cut`."""
        return self.cut.fill(arrays, self.piece, hold_gil, self.aside)

    def copy_particles(self, arrays: Arrays, limits: PutLimits) -> None:
        receipt, cut = self.entry.receipt, self.cut.particles
        assert receipt and cut
        copied = self.particles = cut.copy(arrays, limits, self.particle_memory)
        self.entry.buffer_bytes += self.particle_memory.taken_bytes
        self.entry.left_out = cut.left_out(copied)
        receipt.nbytes += copied.nbytes
        receipt.distinct_bytes += copied.distinct_bytes

    def tiles(self, orders: Orders, step: int, rank: int) -> list[tuple[TileCopy, memoryview]]:
        """All the tiles of a step, the most urgent first. Those that its `tasks` complete have gates."""
        if self.cut.has_sums and orders != self._summed_orders:
            self._sums, self._summed_orders = self.cut.sums(orders, self.piece, self.aside), orders
        made, _, gated = self._sums
        tiles = [
            (tile, gates.behind_gate(payload, *gated[tile.tile]) if tile.tile in gated else payload)
            for tile, payload in self.cut.tiles(orders | made, self.piece, step, rank)
        ]
        if self.cut.particles and self.particles:
            tiles += self.cut.particles.tiles(self.particles, step, rank)
        return sorted(tiles, key=lambda tile: tile[0].tile)


@dataclass(slots=True)
class Promise:
    """What the simulation has been told about its next step. No later contract may break it."""

    step: int
    """The step that it is about. The simulation may have put that, and the rank not yet have noted it."""
    unwanted: set[str] = field(default_factory=set)
    """The arrays that `put` will not need."""
    lent: set[str] = field(default_factory=set)
    """The arrays that the simulation is computing straight into the step's piece."""

    def allows(self, cut: Cut) -> bool:
        """Whether the step may be given this cut, in place of the one that it has."""
        return not self.lent and self.unwanted.isdisjoint(cut.arrays)


class Buffers:
    def __init__(
        self,
        blocks: Declaration,
        budget_bytes: int | None,
        handoff: Handoff[Reservation],
        statics: GetStatics = dict,
    ) -> None:
        self._statics = statics
        self.clauses: list[Clause] = []
        """The latest clauses that the rank has received. A deferred task works `contract` out from them."""
        self.contract = RankContract(self.clauses, blocks)
        self.revision = NO_REVISION
        """The latest revision of the placement whose clauses `contract` has."""
        self.pool = BufferPool(0, pages.touched)
        self.asides = BufferPool(0, pages.touched)
        """The rooms for the elements of sums. Each slot counts one, but a step frees it once it is summed."""
        self.parts: BufferPool | None = None
        """The parts of the slot that is split among smaller steps, if one is."""
        self.particles = ParticleMemory(budget_bytes, self.pool)
        self.declares_particles = any(isinstance(held, Block) and held.columns for held in blocks.values())
        self.reserved: dict[int, Reservation] = {}
        """The reservation of each future step that the rank has voted for."""
        self.lent: frozenset[str] = frozenset()
        """The arrays that the simulation has asked for a buffer for, and so is likely to again."""
        self.deferred_task: Callable[[], object] | None = None
        """The slow work that has to be done before a reservation which has just failed can succeed."""
        self.is_task_long = False
        self._blocks, self._budget_bytes, self._handoff = blocks, budget_bytes, handoff
        self._next_contract = self.contract
        """The latest that has been worked out, perhaps by another thread."""
        self._outdated: list[int] = []
        """The steps whose reservations were made under an earlier contract."""
        self._kept: dict[int, Cut] = {}
        """By step: the cuts of an earlier contract that stay, since the present one would send more."""

    @property
    def is_current(self) -> bool:
        """Whether the contract is that of the latest clauses."""
        return self.contract.clauses is self.clauses

    @property
    def slots(self) -> int:
        """How many pieces with elements the rank may hold. Summaries alone have room of their own."""
        field_bytes, particles, least = self.contract.largest.bulk_bytes, self.particles, 1
        field_bytes += self.contract.largest.summands.nbytes
        if (budget_bytes := self._budget_bytes) is not None:  # Any one of those steps may be a burst.
            if particles.higher_bytes:  # `put` leaves out the lower priority's particles that lack room.
                least = min(LEAST_SLOTS, buffer_slots(field_bytes + particles.higher_bytes, budget_bytes))
            budget_bytes -= max(0, particles.burst_bytes - particles.pool.size_bytes)
            for step, cut in self._kept.items():
                if (held := self.reserved.get(step)) and held.cut is cut:
                    budget_bytes -= max(0, cut.bulk_bytes + cut.summands.nbytes - field_bytes)
        return max(1, least, buffer_slots(field_bytes + particles.pool.size_bytes, budget_bytes))

    @property
    def current_bytes(self) -> int:
        return self.pool.current_bytes + self.asides.current_bytes + self.particles.pool.current_bytes

    def reserve(
        self,
        step: int,
        readers: frozenset[int],
        promise: Promise | None = None,
        *,
        has_slot: bool = True,
        small_room_bytes: float = 0,
        takes_part: bool = False,
    ) -> bool:
        """Whether the step now has a buffer for these pipelines. If not, it keeps any that it had.

        Without a free slot, only a step gets one that sends no elements, or at most `small_room_bytes`.
        One that `takes_part` needs no slot of its own: see `fits_part`.
        """
        held = self.reserved.get(step)
        if (cut := self.contract.known(readers, self.lent)) is None:
            clauses = [clause for clause in self.contract.clauses if clause.pipeline in readers]
            self._defer_layout(partial(self.contract.cut_for, readers, self.lent), clauses)
            return False
        if promise and not promise.allows(cut):
            return False
        most_small_bytes = min(small_room_bytes, SMALL_SHARE * self.pool.size_bytes)
        is_small = not cut.particles and 0 < cut.size_bytes <= most_small_bytes
        if (takes_slot := cut.takes_slot and not (is_small or takes_part)) and not has_slot:
            return False
        if (aside := self._aside_for(cut, readers, held)) is None:
            return False
        if takes_part and self.parts:
            claims = [self.parts.take(self.parts.size_bytes)]
        elif is_small or not cut.bulk_bytes:
            claims = [memoryview(bytearray(cut.size_bytes))]
        elif held and held.claims and cut.size_bytes <= len(held.piece):
            claims = held.claims
        elif cut.size_bytes > self.pool.size_bytes:
            # Fewer pipelines can need more room, as tiles are redrawn.
            self.pool.resize(cut.size_bytes)
            self.deferred_task = self.deferred_task or self._grow
            return False
        elif self.pool.size_bytes < LATE_BYTES and sum(other < step for other in self.reserved) >= NEAR_STEPS:
            claims = []
        elif self.pool.idle:
            claims = [self.pool.take(self.pool.size_bytes)]
            pages.pass_to_children(np.asarray(claims[0]), False)  # An earlier step may have lent some of it.
        else:
            self.deferred_task = self.deferred_task or self._grow
            return False
        receipt = Receipt(step, "pending", cut.nbytes, cut.distinct_bytes)
        entry = OutboxEntry(
            receipt, takes_slot=takes_slot, takes_part=takes_part, buffer_bytes=cut.bulk_bytes
        )
        reservation = Reservation(cut, claims, self.pool, readers, entry, self.particles, aside)
        if is_in_time := self._handoff.place(step, reservation):
            self.reserved[step] = reservation
        return is_in_time

    def fits_part(self, readers: frozenset[int], *, may_split: bool) -> bool:
        """Whether a free part holds a step for these pipelines. If no slot is split, it `may_split` one.

        So a higher priority counts only its bytes, while a slow link drains the larger pieces of a lower one.
        """
        if (cut := self.contract.known(readers, self.lent)) is None or cut.particles:
            return False
        part_bytes = cut.size_bytes + -cut.size_bytes % ALIGN_BYTES
        count = self.pool.size_bytes // max(1, part_bytes)
        if self.parts is None and may_split and 2 <= count < 1 / SMALL_SHARE:
            size_bytes = max(part_bytes, self._shared_part_bytes())
            count = self.pool.size_bytes // size_bytes
            slot = np.asarray(self.pool.take(count * size_bytes))
            self.parts = BufferPool(size_bytes, pages.touched)
            pages.pass_to_children(slot, False)
            self.parts.idle.extend(np.split(slot, count))
        return self.parts is not None and bool(self.parts.idle) and part_bytes <= self.parts.size_bytes

    def _shared_part_bytes(self) -> int:
        """What a step takes for all but the lowest priority, if a slot holds enough such steps. Else 0."""
        clauses = self.contract.clauses
        lowest = min(clause.priority for clause in clauses)
        higher = frozenset(clause.pipeline for clause in clauses if clause.priority > lowest)
        size_bytes = cut.size_bytes if (cut := self.contract.known(higher, self.lent)) else 0
        size_bytes += -size_bytes % ALIGN_BYTES
        return size_bytes if LEAST_SLOTS * size_bytes <= self.pool.size_bytes else 0

    def release(self, step: int) -> None:
        """Takes back the step's buffer, unless `put` has just taken it."""
        if step in self.reserved and self._handoff.place(step, None):
            del self.reserved[step]

    def note_loan(self, name: str, step: int, promise: Promise) -> None:
        """Notes that the simulation computes the array into the bridge's buffers, from this step on.

        The step was reserved before that was known. It is cut anew, since its summaries may now take a pass
        of their own, and the first `put` would wait for that.
        """
        if name not in self.lent:
            self.lent |= {name}
            if self.is_current and (held := self.reserved.get(step)) and held.cut.has_summaries:
                self.contract.cut_for(held.readers, self.lent)
                self.reserve(step, held.readers, promise, has_slot=held.entry.takes_slot)

    def may_take_slot(self, readers: frozenset[int]) -> bool:
        """Whether these pipelines are sent elements, or their cut has yet to be worked out."""
        cut = self.contract.known(readers, self.lent)
        return cut is None or cut.takes_slot

    def adopt_contract(self) -> None:
        """Takes up the contract of the latest clauses, if that has just been worked out."""
        if self.is_current or self._next_contract.clauses is not self.clauses:
            return
        self.contract = self._next_contract
        self._outdated, self._kept = list(self.reserved), {}
        largest, self.particles.higher_bytes = self.contract.largest, 0
        if not largest.particles:
            self.particles.forget_steps()
        needed_bytes = largest.size_bytes if largest.bulk_bytes else 0
        most_bytes = (1 + SLACK_SHARE) * needed_bytes
        if self._budget_bytes is not None:
            share_bytes = self._budget_bytes // self.slots - largest.summands.most_bytes
            most_bytes = min(most_bytes, max(needed_bytes, share_bytes))
        if not needed_bytes <= self.pool.size_bytes <= most_bytes:
            spare_bytes = min(SPARE_SHARE * needed_bytes, MOST_SPARE_BYTES)
            self.pool.resize(int(min(needed_bytes + spare_bytes, most_bytes)))
        if self.asides.size_bytes != largest.summands.most_bytes:
            self.asides.resize(largest.summands.most_bytes)

    def renew(self, position: int, promise: Promise) -> int | None:
        """Brings the reservations up to the latest clauses, so that nothing is cut for a job that has gone.

        Returns the first step that can follow the new clauses, or None while a deferred task is still needed.
        """
        self.adopt_contract()
        if not self.is_current:
            self._defer_layout(self._work_out, self.clauses)
            return None
        self._outdated = [
            step
            for step in self._outdated
            if (held := self.reserved.get(step))
            and not self._keeps_cut(step, held)
            and not self.reserve(step, held.readers, promise if step == position else None)
        ]
        if self._outdated and (self._outdated != [position] or self.deferred_task):
            return None
        is_bound = position in self.reserved and not promise.allows(self.contract.largest)
        return position + 1 if is_bound or self._outdated else position

    def _keeps_cut(self, step: int, held: Reservation) -> bool:
        """A new job may leave no room to make a sum, but the workers have room only for what was promised."""
        cut = self.contract.known(held.readers, self.lent)
        is_larger = cut is not None and held.cut.has_sums and cut.bulk_bytes > held.cut.bulk_bytes
        if is_larger and held.readers <= {clause.pipeline for clause in self.clauses}:
            self._kept[step] = held.cut
        return step in self._kept

    def stock(self, unheard_steps: int = 1) -> None:
        """Gives the near steps their buffers. It also allocates those that every run needs, ahead of time.

        The steps that will be put before the rank next wakes are near.
        """
        near = (self.reserved[step] for step in sorted(self.reserved)[: max(NEAR_STEPS, unheard_steps)])
        lacking = [reservation for reservation in near if not reservation.claims]
        while lacking and (self.pool.idle or self.pool.size_bytes >= LATE_BYTES):
            lacking.pop(0).claim_buffer()
        if lacking or self._is_understocked():
            self.deferred_task = self.deferred_task or self._grow
        elif self.particles.needs_buffer(self.slots):
            self.deferred_task = self.deferred_task or self.particles.add_buffer
        while self.asides.idle and len(self.asides) > self.slots:
            self.asides.idle.popleft()

    def _aside_for(self, cut: Cut, readers: frozenset[int], held: Reservation | None) -> memoryview | None:
        """Returns None if the step has to wait for room. One that is only cut anew never waits for a slot."""
        if not cut.aside_bytes:
            return NOTHING_ASIDE
        if not (held and held.readers == readers) and self._crowds_higher_sums(cut, held):
            return None
        if held and len(held.aside) >= self.asides.size_bytes:
            return held.aside
        if self.asides.idle:
            return self.asides.take(self.asides.size_bytes)
        if len(self.asides) < self.slots or (held and (held.aside or held.readers == readers)):
            self.deferred_task = self.deferred_task or self._add_aside
        return None

    def _crowds_higher_sums(self, cut: Cut, held: Reservation | None) -> bool:
        """Whether the step's sums would take over half of the rooms that the next higher sums may have.

        A room is free only once its last sum is made, and a lower priority's may take any time.
        """
        lowest = min(cut.sum_priorities, default=inf)
        if not (above := sum(priority > lowest for priority in self.contract.largest.sum_priorities)):
            return False
        promised = (other for other in self.reserved.values() if other.aside)
        free_soon = sum(
            other is held or min(other.cut.sum_priorities, default=inf) > lowest for other in promised
        )
        return len(self.asides) - len(self.asides.idle) - free_soon >= max(1, self.slots >> above)

    def _add_aside(self) -> None:
        self.asides.add(pages.touched(self.asides.size_bytes))

    def _is_understocked(self) -> bool:
        return self.pool.size_bytes > 0 and self._stocked < self._least_stock

    @property
    def _least_stock(self) -> int:
        """The buffers that a run needs while its analyses keep up."""
        return min(self.slots, LEAST_SLOTS + (NEAR_STEPS if self.pool.size_bytes < LATE_BYTES else 0))

    @property
    def _stocked(self) -> int:
        """The pool's memory, in whole buffers.

        The small buffers of steps that were promised before a large job came do not hold its own back.
        Those are then ready before a vote has to wait for them.
        """
        return ceil(self.pool.fill - SLACK_SHARE)

    def _grow(self) -> None:
        if self._is_understocked() or not self.pool.idle:  # A buffer may have come back meanwhile.
            # A backlog gets one buffer at a time, since faulting in huge pages would only lengthen it.
            most = min(LEAST_SLOTS, self._least_stock - self._stocked)
            for buffer in pages.allocate_some(self.pool.size_bytes, most):
                buffer.fill(0)
                pages.pass_to_children(buffer, False)
                self.pool.add(buffer)

    def _defer_layout(self, task: Callable[[], object], clauses: list[Clause]) -> None:
        if self.deferred_task is None:
            self.deferred_task = task
            self.is_task_long = sum(len(clause.reads) for clause in clauses) > MANY_READS

    def _work_out(self) -> None:
        """It changes nothing that is in use, so the rank can vote under the old contract meanwhile."""
        self._next_contract = RankContract(self.clauses, self._blocks, self._statics)
