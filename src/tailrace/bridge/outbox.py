"""The steps that a rank has put and must still be able to resend, and the rule for calling one accepted.

A step is accepted once it no longer needs this rank. Either every pipeline has committed it, or two workers
hold its copies together with the static and earlier ones, which a lag may need. The first way costs no
traffic, so the second is taken only when somebody waits, when a buffer is needed back, or when the rank
leaves and the commit is late.

A step with nothing to send has an empty copy, so that the same rule holds for it. That copy is the workers'
evidence that the step was admitted and put, should the rank die. It is sent only to be replicated.

A tile with more particles than its offer grants is only announced. The primary asks for it once it has room.
Until all of a step's particles have room, on every rank, the step is provisional and is not accepted.
"""

from collections.abc import Callable, Collection, Iterable, Sequence
from dataclasses import dataclass, field
from math import inf

from msgspec.structs import replace

from tailrace.bridge.receipt import PutStatus, Receipt
from tailrace.protocol.control.jobs import MOST_STEPS
from tailrace.protocol.control.room_votes import Refusal, RoomVotes
from tailrace.protocol.control.run_state import Schedule
from tailrace.protocol.state_machine import Message, Payload
from tailrace.protocol.wire.messages import Have, ItemCopy, Key, Kind, Lack, Replicate, TileCopy

HANDOVER_BYTES = 32 << 20
"""A rank that leaves hands over no further step while this much is on its way."""
REFUSED_STEPS = 2 * MOST_STEPS
"""A rank remembers its refusals of this many steps. A new scheduler may ask about those held or promised."""
_TIMESTAMP_ALONE = frozenset([Kind.TIMESTAMP])


@dataclass(slots=True)
class OutboxEntry:
    """What one step sends, or a job's static arrays, or the end marker."""

    receipt: Receipt | None = None
    copies: dict[Key, tuple[ItemCopy, Payload]] | None = None
    """The copies that two workers are not yet known to hold. None while `put` is still copying."""
    takes_slot: bool = False
    """Whether it has elements, and so one of the rank's large buffers."""
    takes_part: bool = False
    """Whether its elements lie in a part of one instead."""
    buffer_bytes: int = 0
    """The size of those elements, and of its particles."""
    kinds: frozenset[Kind] = frozenset()
    """The kinds of the copies that it was filled with."""
    unconfirmed: set[Key] = field(default_factory=set)
    """The keys of the copies that the primary is not yet known to hold."""
    waiting: set[Key] = field(default_factory=set)
    """Those of them that are an excess of particles, which no primary has had room for yet."""
    left_out: dict[int, str] = field(default_factory=dict)
    """By pipeline: the limit for which `put` has not copied all of its particles."""
    admitted: bool = False
    is_firm: bool = False
    """Whether it is admitted, and not just provisionally."""
    sent: bool = False
    unsent: list[Key] = field(default_factory=list)
    undecided: frozenset[int] = frozenset()
    """The readers whose tiles stay unsent, because their offer gives way and has yet to be agreed to."""
    replicating: bool = False
    """The primary has been asked to pass it on to the standby."""
    is_wanted: bool = False
    """The primary has asked for these static arrays, whose payload must first be cut again."""

    @property
    def is_pending(self) -> bool:
        return self.receipt is not None and self.receipt.verdict == "pending"

    @property
    def is_small(self) -> bool:
        """Whether it has elements outside the slots."""
        return self.buffer_bytes > 0 and not (self.takes_slot or self.takes_part)

    @property
    def size_bytes(self) -> int:
        return sum(len(payload) for _, payload in (self.copies or {}).values())

    @property
    def held_for(self) -> set[int]:
        return {reader for key in self.copies or () for reader in key.readers}

    @property
    def moving_for(self) -> set[int]:
        """The readers of the tiles that have yet to reach the primary, or the standby if that was asked."""
        return self.held_for if self.replicating else {n for key in self.unconfirmed for n in key.readers}

    @property
    def is_empty(self) -> bool:
        return Kind.EMPTY in self.kinds

    def note_admission(self, step: int, schedule: Schedule) -> None:
        if step in schedule.admitted:
            self.admitted, self.is_firm = True, self.is_firm or step not in schedule.provisional


class Outbox:
    def __init__(self, ship: Callable[[Message, Payload], None]) -> None:
        self.entries: dict[int, OutboxEntry] = {}
        self.parked: dict[int, OutboxEntry] = {}
        """The entries of a run that the rank has left, and may return to. Nobody waits for them."""
        self.totals: dict[PutStatus, int] = {"accepted": 0, "skipped": 0}
        self.sent_bytes = 0
        self.abandoned: list[int] = []
        """Steps that were still pending when their run ended."""
        self.awaited = -1
        """The latest step whose verdict somebody is waiting for."""
        self.due_before = 0
        """Steps before this one are sent without their verdicts, which the rank might read a step late.

        The offer has reserved their room on the workers.
        """
        self.priorities: dict[int, int] = {}
        """By pipeline."""
        self.refusals: dict[int, dict[int, Refusal]] = {}
        """By step and pipeline."""
        self._ship = ship

    @property
    def is_confirmed(self) -> bool:
        """Whether the primary is known to hold all that was sent."""
        sent = (entry for entry in self.entries.values() if entry.sent and entry.copies)
        return all(entry.unconfirmed.issubset(entry.unsent) for entry in sent)

    def held(self) -> list[int]:
        """The steps that it still holds copies of, oldest first."""
        return [step for step, entry in self.entries.items() if entry.receipt and entry.copies != {}]

    def in_slots(self, *, or_parts: bool = False) -> list[int]:
        holding = ((step, entry) for step, entry in self.entries.items() if entry.copies != {})
        return [step for step, entry in holding if entry.takes_slot or (or_parts and entry.takes_part)]

    def pending(self) -> list[int]:
        return [step for step, entry in self.entries.items() if entry.is_pending]

    def backlog(self, step: int) -> int:
        """How many steps before this one are pending, in an unbroken row. It needs no lock."""
        first = step
        while (entry := self.entries.get(first - 1)) and entry.is_pending:
            first -= 1
        return step - first

    def undelivered(self) -> list[int]:
        parked = [step for step, entry in self.parked.items() if entry.is_pending]
        return sorted(self.abandoned + self.pending() + parked)

    def park(self, steps: list[int]) -> None:
        """Sets these entries aside, so that they are neither sent nor judged."""
        for step in steps:
            entry = self.parked[step] = self.entries.pop(step)
            if entry.receipt and entry.is_pending:
                entry.receipt.settle("pending")

    def unpark(self) -> None:
        for entry in self.parked.values():
            if entry.receipt and entry.is_pending:
                entry.receipt.reopen()
        self.entries |= self.parked
        self.parked.clear()

    def fill(self, step: int, copies: Sequence[tuple[ItemCopy, Payload]]) -> None:
        if entry := self.entries.get(step) or self.parked.get(step):
            entry.copies = {copy.key: (copy, payload) for copy, payload in copies}
            entry.unconfirmed = {key for key in entry.copies if key.kind is not Kind.EMPTY}
            entry.kinds = frozenset(key.kind for key in entry.copies)
            entry.unsent = [] if entry.sent else list(entry.copies)
            entry.waiting = {
                copy.key for copy, _ in copies if isinstance(copy, TileCopy) and copy.excess_bytes
            }
            for pipeline, reason in entry.left_out.items():
                self._refuse(Refusal(step, pipeline, False, f"overload: {reason}"))

    def note_sent(self, step: int) -> None:
        """All the copies of a step that has just been filled have been sent in its place."""
        if entry := self.entries.get(step):
            entry.sent, entry.unsent = True, []
            self.sent_bytes += entry.size_bytes

    def room_votes(self, position: int, schedule: Schedule) -> RoomVotes:
        steps = [(step, entry) for step, entry in self.entries.items() if entry.receipt]
        listed = self.refusals.keys() & {*schedule.admitted, *(offer.step for offer in schedule.offers)}
        return RoomVotes(
            min([position, *(step for step, entry in steps if entry.copies is None)]),
            min([position, *(step for step, entry in steps if not entry.is_firm)]),
            frozenset((step, n) for step, entry in steps for key in entry.waiting for n in key.readers),
            self.refusals_of(listed),
        )

    def refusals_of(self, steps: Iterable[int]) -> tuple[Refusal, ...]:
        return tuple(refusal for step in sorted(steps) for refusal in self.refusals[step].values())

    def _refuse(self, refusal: Refusal) -> None:
        self.refusals.setdefault(refusal.step, {}).setdefault(refusal.pipeline, refusal)
        if len(self.refusals) > REFUSED_STEPS:
            del self.refusals[next(iter(self.refusals))]

    def judge(self, schedule: Schedule, first: float = -inf) -> None:
        """Applies the verdicts and the commits to the steps from `first` on, and drops what has expired."""
        for step, entry in [item for item in self.entries.items() if item[0] >= first]:
            entry.note_admission(step, schedule)
            if entry.receipt and entry.unsent:
                self._judge_tiles(step, entry, schedule)
            if entry.receipt is None or entry.copies is None or not schedule.is_past(step):
                continue
            if not entry.is_firm:
                if step not in schedule.admitted:
                    self._finish(step, None if step < schedule.unknown_before else "skipped")
            elif step not in schedule.uncommitted and _has_lasting_verdict(step, entry, schedule):
                # An aborted run may have given up on this very piece, and committed the step as lost.
                status: PutStatus | None = None if schedule.aborted and entry.unconfirmed else "accepted"
                if status and step in schedule.leased:
                    self._settle(entry, status)
                else:
                    self._finish(step, status)

    def accept_replicated(self) -> None:
        """Accepts the steps that two workers hold, with everything that they may need from this rank.

        A step that sends only its timestamp may still be read with earlier timestamps. An empty one is read
        by no pipeline, so it needs nothing earlier, and no later step needs it.
        """
        static_held = earlier_held = False
        for step, entry in sorted(self.entries.items()):  # Static arrays have the lowest numbers.
            if entry.copies != {} or not entry.is_firm:
                static_held, earlier_held = static_held or step < 0, earlier_held or not entry.is_empty
            elif not (static_held or (earlier_held and not entry.is_empty)):
                self._finish(step, "accepted")

    def push(self) -> None:
        """Sends the admitted and the due steps in order, and has those replicated that need it."""
        for step, entry in sorted(self.entries.items()):
            if entry.unsent and (entry.admitted or step < self.due_before) and not entry.is_empty:
                self._send(entry, but_for=entry.undecided)
            if step <= self.awaited or entry.receipt is None or entry.kinds == _TIMESTAMP_ALONE:
                self.replicate([step])

    def supply(self, keys: list[Key]) -> None:
        for key in keys:
            if entry := self._holding(key):
                assert entry.copies
                copy, payload = entry.copies[key]
                entry.waiting.discard(key)
                entry.is_wanted = key.step < 0 and not payload
                if entry.is_wanted:
                    continue
                self.sent_bytes += len(payload)
                self._ship(copy, payload)
            else:
                self._ship(Lack([key]), b"")

    def have(self, keys: list[Key]) -> Have:
        """The message that offers these copies."""
        excess, granted = dict[Key, int](), dict[Key, int]()
        for key in keys:
            if (tile := self._particles(key)) and tile.excess_bytes:
                (excess if key in self.entries[key.step].waiting else granted)[key] = tile.excess_bytes
        others = [key for key in keys if key not in excess]
        return Have(others, excess=list(excess.items()), granted=list(granted.items()))

    def waiting_for(self, readers: Iterable[int]) -> list[int]:
        """The steps with a tile that waits for room, and that one of these pipelines reads."""
        own = set(readers)
        waiting = (key for entry in self.entries.values() for key in entry.waiting)
        return sorted({key.step for key in waiting if not own.isdisjoint(key.readers)})

    def waiting_below(self, priority: int) -> list[int]:
        """The steps that wait for room only for the sake of lower priorities."""
        needed = self.waiting_for(pipeline for pipeline, own in self.priorities.items() if own >= priority)
        return [step for step, entry in self.entries.items() if entry.waiting and step not in needed]

    def split(self, key: Key, readers: list[int]) -> None:
        """Offers a tile of particles again as two with the same bytes, for these readers and the rest."""
        if (tile := self._waiting_tile(key)) is None:
            return
        entry, halves = self.entries[key.step], []
        assert entry.copies
        _, payload = entry.copies.pop(key)
        counts = dict(zip(key.readers, tile.counts, strict=True))
        for own in map(sorted, (counts.keys() & readers, counts.keys() - readers)):
            halves.append(half := replace(key, readers=tuple(own)))
            entry.copies[half] = replace(tile, key=half, counts=[counts[reader] for reader in own]), payload
        entry.waiting = entry.waiting.union(halves) - {key}
        entry.unconfirmed, entry.replicating = entry.unconfirmed.union(halves) - {key}, False
        self._ship(self.have(halves), b"")

    def withdraw(self, key: Key, reason: str, suspended: Collection[int] = ()) -> None:
        """Gives up the particles of a waiting tile. The reason goes in their place, for a peek to raise."""
        if (tile := self._waiting_tile(key)) and (copies := self.entries[key.step].copies):
            for reader in key.readers:
                cause = "suspended" if reader in suspended else "overload"
                self._refuse(Refusal(key.step, reader, reader in suspended, f"{cause}: {reason}"))
            parts = [replace(part, offset=0, rows=0, failure=reason) for part in tile.parts]
            copies[key] = replace(tile, parts=parts), b""
            self.supply([key])

    def give_up(self, step: int, reason: str) -> None:
        """Frees a step's buffer within a round trip, at the price of the particles that wait for room."""
        entry = self.entries[step]
        for key in sorted(entry.waiting):
            self.withdraw(key, reason)
        entry.buffer_bytes = 0
        self.replicate([step])

    def _waiting_tile(self, key: Key) -> TileCopy | None:
        tile = self._particles(key)
        return tile if tile and key in self.entries[key.step].waiting else None

    def _particles(self, key: Key) -> TileCopy | None:
        entry = self._holding(key) if key.particle_tile else None
        copy = entry.copies[key][0] if entry and entry.copies else None
        return copy if isinstance(copy, TileCopy) else None

    def offer_again(self, *, is_new_primary: bool) -> None:
        """Offers the copies that were sent, so that the primary can ask for those that it lacks.

        Call it in a new epoch, and on a new bulk link. A new primary is simply sent the due steps, since it
        lacks them, and the rank might read its answer a step late. It also gets the summaries and timestamps
        unasked, so that no alert waits for the bulk link.
        """
        for entry in self.entries.values():
            entry.replicating = False
        sent = (entry for entry in self.entries.values() if entry.sent)
        have = self.have([key for entry in sent for key in entry.copies or () if key not in entry.unsent])
        due = range(self.due_before if is_new_primary else 0)
        if have.excess or have.granted:
            self._ship(replace(have, keys=[]), b"")
        unasked = {key for key in have.keys if key.step in due or (is_new_primary and self._is_slight(key))}
        if offered := [key for key in have.keys if key not in unasked]:
            self._ship(Have(offered), b"")
        self.supply([key for key in have.keys if key in unasked])

    def _is_slight(self, key: Key) -> bool:
        copy, _ = (self.entries[key.step].copies or {})[key]
        return key.kind is Kind.TIMESTAMP or (
            isinstance(copy, TileCopy) and copy.is_summary and key.step >= 0
        )

    def confirm(self, keys: list[Key]) -> None:
        """Notes what the primary holds. The payloads of static arrays go, since they can be cut again."""
        for key in keys:
            if entry := self._holding(key):
                assert entry.copies
                entry.unconfirmed.discard(key)
                entry.waiting.discard(key)
                if key.step < 0:
                    entry.copies[key], entry.is_wanted = (entry.copies[key][0], b""), False

    def replicate(self, steps: Iterable[int]) -> None:
        """Only admitted steps are replicated, so a second copy proves the verdict to a new scheduler."""
        for entry in map(self.entries.__getitem__, steps):
            if entry.copies and entry.admitted and not entry.replicating:
                self._send(entry)
                entry.replicating = True
                self._ship(Replicate(list(entry.copies)), b"")

    def hand_over(self) -> None:
        """Has the workers take over the steps of a rank that is leaving.

        The newest go first, since most of the older ones will have expired by then, and need no second copy.
        """
        moving_bytes = 0
        for step, entry in sorted(self.entries.items(), reverse=True):
            if entry.is_empty or (entry.admitted and moving_bytes < HANDOVER_BYTES):
                self.replicate([step])
                moving_bytes += entry.size_bytes

    def replicated(self, keys: list[Key]) -> None:
        for key in keys:
            if entry := self._holding(key):
                assert entry.copies
                del entry.copies[key]
                entry.waiting.discard(key)

    def abandon(self, steps: list[int] | None = None) -> None:
        """Gives up on these steps, or on everything. Those that are pending stay so."""
        for step in list(self.entries) if steps is None else steps:
            if step in self.entries:
                self._finish(step, None)

    def abandon_parked(self, steps: list[int] | None = None) -> None:
        for step in list(self.parked) if steps is None else steps:
            if (entry := self.parked.pop(step, None)) and entry.is_pending:
                self.abandoned.append(step)

    def _judge_tiles(self, step: int, entry: OutboxEntry, schedule: Schedule) -> None:
        """Drops the unsent tiles that were cut for declined offers alone."""
        assert entry.copies
        giving_way = (offer for offer in schedule.offers if offer.step == step and offer.gives_way)
        declined = frozenset(schedule.declined.get(step, ()))
        entry.undecided = declined.union(*(offer.readers for offer in giving_way))
        for key in [key for key in entry.unsent if _is_only_for(key, declined) and schedule.is_past(step)]:
            del entry.copies[key]
            entry.unsent.remove(key)
            entry.unconfirmed.remove(key)
            entry.waiting.discard(key)
            if not (entry.copies or entry.sent):
                self.fill(step, [(ItemCopy(Key(Kind.EMPTY, step, key.partition)), b"")])

    def _send(self, entry: OutboxEntry, but_for: frozenset[int] = frozenset()) -> None:
        if keys := [key for key in entry.unsent if not _is_only_for(key, but_for)]:
            entry.sent, entry.unsent = True, [key for key in entry.unsent if _is_only_for(key, but_for)]
            have = self.have(keys)
            if (
                have.excess
            ):  # This goes first, so that the answer comes while the other tiles are on their way.
                self._ship(Have([], excess=have.excess), b"")
            self.supply(have.keys)

    def _holding(self, key: Key) -> OutboxEntry | None:
        entry = self.entries.get(key.step)
        return entry if entry and entry.copies and key in entry.copies else None

    def _finish(self, step: int, status: PutStatus | None) -> None:
        self._settle(self.entries.pop(step), status)

    def _settle(self, entry: OutboxEntry, status: PutStatus | None) -> None:
        """Gives the step's receipt its final status. None leaves the step pending for good."""
        if entry.receipt and entry.is_pending:
            if status:
                self.totals[status] += 1
            else:
                self.abandoned.append(entry.receipt.step)
            entry.receipt.settle(status or "pending")


def _is_only_for(key: Key, pipelines: frozenset[int]) -> bool:
    return bool(key.readers) and pipelines.issuperset(key.readers)


def _has_lasting_verdict(step: int, entry: OutboxEntry, schedule: Schedule) -> bool:
    """Whether the admission of a step that awaits no commit would outlive the scheduler's machine.

    If a pipeline has used the step, its result is on two workers. Otherwise every rank must have heard.
    """
    return Kind.PIECE in entry.kinds or step in schedule.leased or step not in schedule.admitted
