"""A rank's votes on the scheduler's offers.

A yes is a promise to copy the step for the offer's readers, so it needs a free slot. Putting the step
without that promise is the no. Neither is ever taken back while the run lasts.

A step has one buffer, which each further offer of that step enlarges. An offer that has to wait, say for a
slot, holds up only the later offers of its own step. Those are for lower priorities.
"""

from collections.abc import Sequence
from typing import NamedTuple

from tailrace.bridge.arrays.buffers import SMALL_STEPS, Buffers, Promise
from tailrace.bridge.outbox import Outbox, OutboxEntry
from tailrace.protocol.control.jobs import MOST_STEPS
from tailrace.protocol.control.run_state import Offer, Schedule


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

    def has_promised(self, step: int) -> bool:
        return step in self._promised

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
        for offer in offers:
            if offer.step < position or offer.step in waiting or self._has_voted_for(offer):
                continue
            if offer.revision > buffers.revision or (offer.gives_way and self._is_behind(offer)):
                waiting.add(offer.step)
                continue
            held = buffers.reserved.get(offer.step)
            readers = frozenset(offer.readers).union(held.readers if held else ())
            needs_slot = not (held and held.entry.takes_slot) and buffers.may_take_slot(readers)
            takes_part = False
            if needs_slot and slots <= 1 and not (held and held.entry.takes_part):
                was_split = buffers.parts is not None
                may_split = slots == 1 and bool(buffers.pool.idle) and self._moving_steps() > 0
                takes_part = buffers.fits_part(readers, may_split=may_split)
                needs_slot = not (takes_part and was_split)
            steps, slots = steps - (held is None), slots - needs_slot
            its_promise = promise if offer.step == position else None
            has_slot = not needs_slot or slots >= 0 or slots + self._slots_below(offer) >= 0
            may_be_small = not has_slot and self._small_steps() < SMALL_STEPS
            if (held or steps >= 0) and buffers.reserve(
                offer.step,
                readers,
                its_promise,
                has_slot=has_slot,
                may_be_small=may_be_small,
                takes_part=takes_part,
            ):
                self._promised[offer.step] = readers
            else:
                waiting.add(offer.step)
        self.is_busy = position in waiting and buffers.deferred_task is not None
        self.owes_vote = bool(waiting)
        return RoomLeft(steps, slots)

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

    def _has_voted_for(self, offer: Offer) -> bool:
        return offer.step in self._promised and self._promised[offer.step].issuperset(offer.readers)

    def _holding(self) -> list[OutboxEntry]:
        """The entries of the steps that have a buffer for elements."""
        entries = [*self._outbox.entries.values(), *(held.entry for held in self._buffers.reserved.values())]
        return [entry for entry in entries if entry.buffer_bytes > 0 and entry.copies != {}]

    def _small_steps(self) -> int:
        """How many steps hold elements outside the slots."""
        return sum(not (entry.takes_slot or entry.takes_part) for entry in self._holding())

    def _moving_steps(self) -> int:
        """How many steps in slots are on their way to the workers, not counting the latest."""
        earlier = map(self._outbox.entries.__getitem__, self._outbox.in_slots()[:-1])
        return sum(bool(entry.unconfirmed or entry.replicating) for entry in earlier if not entry.waiting)

    def _slots_below(self, offer: Offer) -> int:
        """The slots in which a lower priority's particles wait. `put` gives those up if it needs the room."""
        priorities = [self._outbox.priorities[n] for n in offer.readers if n in self._outbox.priorities]
        return len(self._outbox.waiting_below(priorities[0])) if priorities else 0

    def _is_behind(self, offer: Offer) -> bool:
        """Whether the steps before the latest take too many slots for an offer that gives way.

        Those on their way to the workers may take half. Those in which the offer's own readers wait for room
        may take an eighth, since the steps that they were promised meanwhile will have to wait too.
        """
        outbox, most = self._outbox, min(self._buffers.slots, MOST_STEPS // 2)
        waiting = set(outbox.in_slots()[:-1]).intersection(outbox.waiting_for(offer.readers))
        return 2 * self._moving_steps() >= most or 8 * len(waiting) >= most
