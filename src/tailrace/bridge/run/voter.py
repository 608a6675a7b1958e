"""A rank's votes on the scheduler's offers.

A yes is a promise to copy the step for the offer's readers, so it needs a free slot. Putting the step
without that promise is the no. Neither is ever taken back while the run lasts.

A step has one buffer, which each further offer of that step enlarges. An offer that has to wait, say for a
slot, holds up only the later offers of its own step. Those are for lower priorities.

A rank with room to spare also promises some steps beyond the offers, by a `StandingVote`. The next schedule
shows which of those the primary has voted for, and frees the others.
"""

from collections.abc import Sequence
from math import inf
from typing import NamedTuple

from tailrace.bridge.arrays.buffers import LATE_BYTES, SMALL_SHARE, SMALL_STEPS, Buffers, Promise, Reservation
from tailrace.bridge.outbox import Outbox, OutboxEntry
from tailrace.protocol.control.jobs import MOST_STEPS
from tailrace.protocol.control.run_state import Offer, Schedule
from tailrace.protocol.wire.documents import LEAST_SLOTS
from tailrace.protocol.wire.messages import StandingVote

MOST_STANDING = 7
"""Each step of a standing vote takes a further buffer, and later ones would save little more."""
UNHEARD_STEPS = 4
"""A standing vote is this much shorter than the row of offers, so it ends before the rank needs a verdict."""


class RoomLeft(NamedTuple):
    """The room that a rank has left once it has voted for every open offer. It is negative if some lacks."""

    steps: int
    slots: int


class Voter:
    def __init__(self, buffers: Buffers, outbox: Outbox) -> None:
        self.is_busy = False
        """Whether a vote for the next step only waits for its turn, or for a deferred task."""
        self.owes_vote = False
        """Whether some offer of a coming step has had to wait."""
        self._buffers, self._outbox = buffers, outbox
        self._promised: dict[int, frozenset[int]] = {}
        """By step: the readers of the offers that it has voted for. An entry outlasts the step's put."""
        self.standing: StandingVote | None = None
        """It binds the rank until the next schedule, even if the rank no longer tells the primary of it."""

    def has_promised(self, step: int) -> bool:
        return step in self._promised

    def promise(self, step: int, readers: frozenset[int]) -> None:
        """Votes for a step that has been copied already."""
        self._promised[step] = readers

    def expect(self, offers: Sequence[Offer], position: int) -> None:
        """Notes new offers at once, since `wait_for_analysis` may look before the next vote."""
        self.is_busy = any(offer.step == position and not self._has_voted_for(offer) for offer in offers)

    def vote(self, offers: Sequence[Offer], position: int, promise: Promise) -> RoomLeft:
        """Votes yes on as many offers as there is room for, the nearest first."""
        buffers, waiting = self._buffers, set[int]()
        reserved_slots = sum(held.entry.takes_slot for held in buffers.reserved.values())
        steps = MOST_STEPS - len(self._outbox.held()) - len(buffers.reserved)
        if buffers.parts is not None and not any(entry.takes_part for entry in self._holding()):
            buffers.parts = None
        slots = buffers.slots - len(self._outbox.in_slots()) - reserved_slots - (buffers.parts is not None)
        if slots < 0:
            slots += self._move_into_parts(position)
        for offer in offers:
            if offer.step < position or offer.step in waiting or self._has_voted_for(offer):
                continue
            if offer.revision > buffers.revision:
                waiting.add(offer.step)
                continue
            held = buffers.reserved.get(offer.step)
            readers = frozenset(offer.readers).union(held.readers if held else ())
            # The slots may be full of a lower priority's steps, so it can still have a small buffer.
            is_behind = offer.gives_way and (self._is_behind(offer) or self._crowds_slots(offer))
            needs_slot = not (is_behind or (held and held.entry.takes_slot)) and buffers.may_take_slot(
                readers
            )
            takes_part = False
            if needs_slot and slots <= 1:
                was_split = buffers.parts is not None
                may_split = slots == 1 and bool(buffers.pool.idle) and self._moving_steps() > 0
                takes_part = buffers.fits_part(readers, may_split=may_split)
                needs_slot = not (takes_part and was_split)
            steps, slots = steps - (held is None), slots - needs_slot
            its_promise = promise if offer.step == position else None
            has_slot = not is_behind and (
                not needs_slot or slots >= 0 or slots + self._slots_below(offer) >= 0
            )
            if (held or steps >= 0) and buffers.reserve(
                offer.step,
                readers,
                its_promise,
                has_slot=has_slot,
                small_room_bytes=0 if has_slot else self._small_room_bytes(offer, held),
                takes_part=takes_part,
            ):
                self._promised[offer.step] = readers
            else:
                waiting.add(offer.step)
        self.is_busy = position in waiting and buffers.deferred_task is not None
        self.owes_vote = bool(waiting)
        return RoomLeft(steps, slots)

    def stand(self, schedule: Schedule, position: int, room: RoomLeft) -> None:
        """Promises some steps beyond the offers, if those are an unbroken row and it can spare the room."""
        buffers, start = self._buffers, schedule.after_promised
        most = min(MOST_STANDING, start - position - UNHEARD_STEPS, room.steps - 1, room.slots - 1)
        if most < 1 or self.owes_vote or buffers.pool.size_bytes >= LATE_BYTES or buffers.declares_particles:
            return
        if schedule.declined or schedule.stalled or any(offer.gives_way for offer in schedule.offers):
            return
        if not all(self._is_promised_to_all(step) for step in (position, start - 1)):
            return
        if len(buffers.reserved) != start - position:
            return
        stop, end = (
            start,
            start + most - (start + most) % (most + 1),
        )  # Like ranks then wake on the same step.
        while stop < end and buffers.reserve(stop, readers := self._asking(stop)):
            self._promised[stop] = readers
            stop += 1
        if stop > start:
            unadmitted = set(range(position, start + 1)).difference(schedule.admitted)
            admitted_before = min(unadmitted.union(offer.step for offer in schedule.offers))
            self.standing = StandingVote(schedule.serial, buffers.revision, admitted_before, start, stop)

    def end_standing(self, schedule: Schedule) -> None:
        """Keeps the promises that the primary may have voted with, and takes the others back."""
        if (standing := self.standing) is None:
            return
        self.standing, offered = None, dict[int, set[int]]()
        for offer in schedule.offers:
            if offer.revision <= standing.revision:
                offered.setdefault(offer.step, set()).update(offer.readers)
        for step in range(standing.start, standing.stop):
            readers = offered.get(step, set()).union(schedule.declined.get(step, ()))
            is_whole = step in offered and readers >= self._promised[step]
            if is_whole or step in schedule.admitted or step < schedule.unknown_before:
                self._promised[step] |= offered.get(step, set())
            else:
                del self._promised[step]
                self._buffers.release(step)

    def votes(self, offers: Sequence[Offer], position: int) -> tuple[frozenset[int], frozenset[int]]:
        """The ids that it says yes to, and those that it says no to."""
        unvoted = [offer for offer in offers if not self._has_voted_for(offer)]
        yes = frozenset(offer.id for offer in offers).difference(offer.id for offer in unvoted)
        return yes, frozenset(offer.id for offer in unvoted if offer.step < position)

    def forget_decided(self, schedule: Schedule, position: int) -> None:
        """Lets go of the steps that the schedule no longer lists, unless their verdicts are unknown."""
        for step in self._promised.keys() - schedule.admitted - {offer.step for offer in schedule.offers}:
            if not position <= step < schedule.unknown_before:
                del self._promised[step]
                self._buffers.release(step)

    def _move_into_parts(self, position: int) -> int:
        """Packs the steps that were promised before a lower priority made the slots few.

        Returns how many slots that has freed.
        """
        buffers, priorities = self._buffers, self._outbox.priorities
        lowest, freed = min(priorities.values(), default=0), int(buffers.parts is not None)
        for step, held in sorted(buffers.reserved.items(), reverse=True):
            is_higher = all(priorities.get(reader, lowest) > lowest for reader in held.readers)
            if step > position and is_higher and held.entry.takes_slot:
                if not buffers.fits_part(held.readers, may_split=bool(buffers.pool.idle)):
                    break
                freed += buffers.reserve(step, held.readers, takes_part=True)
        return freed - (buffers.parts is not None)

    def _has_voted_for(self, offer: Offer) -> bool:
        return offer.step in self._promised and self._promised[offer.step].issuperset(offer.readers)

    def _asking(self, step: int) -> frozenset[int]:
        return frozenset(clause.pipeline for clause in self._buffers.clauses if step in clause.steps)

    def _is_promised_to_all(self, step: int) -> bool:
        return step in self._promised and self._promised[step] >= self._asking(step)

    def _holding(self) -> list[OutboxEntry]:
        """The entries of the steps that have a buffer for elements."""
        entries = [*self._outbox.entries.values(), *(held.entry for held in self._buffers.reserved.values())]
        return [entry for entry in entries if entry.buffer_bytes > 0 and entry.copies != {}]

    def _small_room_bytes(self, offer: Offer, held: Reservation | None) -> float:
        """What is left for elements outside the slots, if the step gives up what it has `held`.

        An offer that gives way leaves half of that room to the higher priorities.
        """
        small = (entry for entry in self._holding() if entry.is_small and not (held and entry is held.entry))
        taken_bytes = sum(entry.buffer_bytes for entry in small)
        return SMALL_STEPS * SMALL_SHARE * self._buffers.pool.size_bytes / (1 + offer.gives_way) - taken_bytes

    def _moving_steps(self, priority: float = -inf) -> int:
        """How many steps in slots, but the latest, have tiles of this priority or above on their way."""
        priorities = self._outbox.priorities
        earlier = map(self._outbox.entries.__getitem__, self._outbox.in_slots()[:-1])
        return sum(
            any(priorities.get(reader, -inf) >= priority for reader in entry.moving_for)
            for entry in earlier
            if not entry.waiting
        )

    def _slots_below(self, offer: Offer) -> int:
        """The slots in which a lower priority's particles wait. `put` gives those up if it needs the room."""
        priorities = [self._outbox.priorities[n] for n in offer.readers if n in self._outbox.priorities]
        return len(self._outbox.waiting_below(priorities[0])) if priorities else 0

    def _priority_of(self, offer: Offer) -> float:
        """It is infinite if the offer's readers read nothing of this rank."""
        return min(self._outbox.priorities.get(reader, inf) for reader in offer.readers)

    def _crowds_slots(self, offer: Offer) -> bool:
        """Whether joining a step that needs a slot for a higher priority could leave that too few.

        A link may become slow at any time, and the steps that were promised before then keep their slots.
        So a priority's steps that have yet to arrive may take half. With the lower ones' it leaves the last.
        """
        buffers, outbox, priority = self._buffers, self._outbox, self._priority_of(offer)
        own = buffers.reserved.get(offer.step)
        if not (own and own.cut.takes_slot and own.cut.size_bytes > SMALL_SHARE * buffers.pool.size_bytes):
            return False
        if own.entry.takes_part and buffers.fits_part(own.readers.union(offer.readers), may_split=False):
            return False
        if not (equal := {pipeline for pipeline, other in outbox.priorities.items() if other == priority}):
            return False
        lower = {pipeline for pipeline, other in outbox.priorities.items() if other <= priority}
        put = [outbox.entries[step] for step in outbox.in_slots()]
        promised = [held.readers for held in buffers.reserved.values() if held.entry.takes_slot]
        coming = sum(not equal.isdisjoint(read) for read in (*promised, *(entry.moving_for for entry in put)))
        taken = sum(not lower.isdisjoint(read) for read in (*promised, *(entry.held_for for entry in put)))
        slots = max(LEAST_SLOTS, buffers.slots)
        return coming >= slots // 2 or taken >= slots - 1

    def _is_behind(self, offer: Offer) -> bool:
        """Whether the steps before the latest take too many slots for an offer that gives way.

        Those on their way to the workers may take half, leaving out those of lower priorities alone. Those in
        which the offer's own readers wait for room may take an eighth, since the steps that they were
        promised meanwhile will have to wait too.
        """
        outbox, most = self._outbox, min(self._buffers.slots, MOST_STEPS // 2)
        waiting = set(outbox.in_slots()[:-1]).intersection(outbox.waiting_for(offer.readers))
        return 2 * self._moving_steps(self._priority_of(offer)) >= most or 8 * len(waiting) >= most
