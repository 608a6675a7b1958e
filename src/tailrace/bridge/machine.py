"""A rank as a state machine: it joins, votes on offers, and pushes its pieces to one primary.

A yes vote is a promise to copy the step, so it needs a buffer in hand. Reaching a step without having
voted yes is the no vote. Neither is ever taken back while the run lasts.
"""

from collections.abc import Set
from functools import partial

from msgspec.structs import replace

from tailrace.bridge.buffers import Buffers
from tailrace.bridge.cutting import Cut
from tailrace.bridge.outbox import Outbox, Parcel
from tailrace.bridge.receipt import Receipt
from tailrace.bridge.statics import Statics
from tailrace.protocol import messages as m
from tailrace.protocol.documents import buffer_slots
from tailrace.protocol.jobs import Part
from tailrace.protocol.ledger import Notice
from tailrace.protocol.machine import (
    BACKOFF_TICKS,
    BEAT_TICKS,
    FAREWELL_TICKS,
    SCHEDULER,
    STALL_TICKS,
    SUSPECT_TICKS,
    Ending,
    Link,
    Machine,
    Message,
    Payload,
)

MAX_RETRY_TICKS = 5
JOIN_PATIENCE_TICKS = 100
VERDICT_PATIENCE_TICKS = 2 * SUSPECT_TICKS
"""Of a closing rank. It outlasts a failover, so that its last steps are not skipped for that."""


class Rank(Machine):
    def __init__(self, join: m.Join, machine: str) -> None:
        super().__init__()
        self.join = join
        self.position = 0
        """The next step to be put."""
        self.outbox = Outbox(self._tell_primary)
        self.statics = Statics(join.blocks)
        self.stall_s = self.intake_s = 0.0
        self.waiting = m.Wait("the scheduler")
        self.closing = False
        self._machine = machine
        self._scheduler: Link | None = None
        self._primary: Link | None = None
        self._asked_at = self._ask_at = self._retry_ticks = self._closing_ticks = 0
        self._forget_run()

    def _forget_run(self) -> None:
        self.run = self._address = ""
        self.notice = Notice()
        self.buffers = Buffers(self.join.blocks)
        self.votes: set[int] = set()
        self._static_added: set[int] = set()
        """The static steps of the jobs that have been given their piece."""
        self._epoch = self._routed_in = self._silent = 0
        self._routed = self._doubt = self._said_farewell = False
        self._told: m.Standing | None = None

    @property
    def connected(self) -> bool:
        return self._routed and self._silent < SUSPECT_TICKS

    @property
    def forsaken(self) -> bool:
        """Whether a live scheduler would have been asked for another primary by now."""
        return self._silent >= 2 * SUSPECT_TICKS

    @property
    def draining(self) -> bool:
        """Whether a worker was heard lately, and more is left than steps that lack a verdict."""
        steps = self.outbox.steps()
        return self._silent < BACKOFF_TICKS and (not steps or any(map(self._heard, steps)))

    @property
    def admitted(self) -> bool:
        """Whether the next step is."""
        return self.position in self.notice.admitted and not self._leaving

    @property
    def closed_cleanly(self) -> bool:
        if self._silent > FAREWELL_TICKS:  # Only steps are worth waiting for a dead cluster.
            return self.closing and not self.outbox.steps()
        return self.closing and not self.outbox.parcels and (self._said_farewell or not self.run)

    @property
    def _leaving(self) -> bool:
        return self.closing or bool(self.notice.aborted)

    def begin(self) -> tuple[Receipt, Cut | None, memoryview]:
        """Starts a put. Unless the step is skipped, the caller cuts it into the piece and calls `finish`."""
        step = self.position
        self.position += 1
        if (reservation := self.buffers.reserved.pop(step, None)) is None or self._said_farewell:
            self.outbox.totals["skipped"] += 1
            return Receipt(step, "skipped"), None, memoryview(b"")
        cut, piece = reservation
        receipt = Receipt(step, "pending", cut.nbytes)
        self.outbox.parcels[step] = Parcel(receipt, admitted=step in self.notice.admitted)
        return receipt, cut, piece[: cut.size_bytes]

    def finish(self, step: int, time: float, parts: list[Part], piece: Payload) -> None:
        copies: list[tuple[m.Copy, Payload]] = []
        if self.join.rank == 0:
            copies.append((m.Copy(m.Key(m.Kind.STAMP, step, 0), time=time), b""))
        if parts:
            copies.append((m.Copy(m.Key(m.Kind.PIECE, step, self.join.rank), parts), piece))
        self.outbox.fill(step, copies)
        if not copies or step not in self.notice.live:
            self.outbox.judge(self.notice)

    def interrupt(self, step: int) -> None:
        """The copy did not finish. The primary hears that the piece will never come."""
        self.outbox.abandon([step])
        self._told = None

    def close(self) -> None:
        self.closing = True

    def receive(self, link: Link, message: Message, payload: Payload) -> None:
        match message:
            case m.Got():
                self.outbox.confirm(message.keys)
            case Notice() if message.version > self.notice.version:
                self.notice = message
                self.outbox.judge(message)
                for step in self.votes.difference(message.offers, message.admitted):
                    if not self.position <= step < message.unknown_before:
                        self.votes.remove(step)
                        self.buffers.reserved.pop(step, None)
            case m.Beat():
                self._silent, self._doubt, self.intake_s = 0, message.doubt, message.intake_s
            case m.Want():
                self.outbox.supply(message.keys)
            case m.Released():
                self.outbox.released(message.keys)
            case m.Route():
                self._follow(message)
            case m.Wait():
                self.waiting, self._asked_at = message, self.ticks
            case m.Directions():
                self._stop_asking()
                self._retry_ticks = 0
                if message.run != self.run:
                    self._drop_primary()
                    self.outbox.abandon()
                    self._forget_run()
                    self.run, self.join = message.run, replace(self.join, cohort=message.run)
                if message.epoch >= self._epoch:
                    self._epoch = message.epoch
                    self._move(message.address)

    def closed(self, link: Link, ending: Ending) -> None:
        if link == self._scheduler:
            self._scheduler = None
            self._retry_ticks = min(MAX_RETRY_TICKS, self._retry_ticks + 1)
            self._ask_at = self.ticks + self._retry_ticks
        elif link == self._primary:
            self._primary, self._routed, self._doubt = None, False, True

    def watch(self, heard: Set[Link]) -> None:
        self._closing_ticks += self.closing
        if self._scheduler is not None and self.ticks - self._asked_at > JOIN_PATIENCE_TICKS:
            self._stop_asking()
        if not self._address:
            return
        # Only beats count as signs of life: the primary sends them while it hears this machine, so they
        # show that both directions work.
        self._silent += 1
        if self.ticks % BEAT_TICKS == 0:
            if self._primary is None:
                self._move(self._address)
            elif self._routed and self._told and self._told.stall_s != self.stall_s:
                self._told = None
            else:
                self._tell_primary(m.Beat())

    def advance(self, now: float) -> None:
        if self._said_farewell and not self.outbox.parcels and not self.closing:
            self._start_over()
        silent = self._silent >= SUSPECT_TICKS
        lost = not self.run or self._doubt or silent
        if lost and self._scheduler is None and self.ticks >= self._ask_at and not self.closed_cleanly:
            self._scheduler, self._asked_at = self.dial(SCHEDULER), self.ticks
            suspect, stalled = self._address if silent else "", self._silent >= STALL_TICKS
            self.send(self._scheduler, replace(self.join, suspect=suspect, stalled=stalled))
        if not self._routed:
            return
        crowded = self._vote()
        ready = self.buffers.renew()
        static_sent = self._add_static()
        if chore := self.buffers.chore:
            self.buffers.chore = None
            self.delegate(chore)
        if self._leaving and static_sent and not (self._said_farewell or self.outbox.parcels):
            self._said_farewell = True
            self._add(m.Copy(m.Key(m.Kind.FAREWELL, self.position, self.join.rank)), b"")
        self._report(ready)
        if static_sent:  # They go first, so that no step is accepted without them.
            self.outbox.push()
        if self._leaving:
            self.outbox.hand_over()
        elif crowded > 0:
            self.outbox.release(self.outbox.steps()[:crowded])

    def _vote(self) -> int:
        """Votes yes on the nearest offers. Returns how many more buffers it would take to do so on all."""
        unvoted = [s for s in self.notice.offers if s >= self.position and s not in self.votes]
        if not unvoted or self._leaving:
            return 0
        slots = max(1, buffer_slots(self.buffers.contract.largest.nbytes, self.join.buffer_bytes))
        free = slots - len(self.outbox.steps()) - len(self.buffers.reserved)
        self.votes.update(filter(self.buffers.reserve, unvoted[: max(0, free)]))
        return len(unvoted) - free

    def _report(self, ready: bool) -> None:
        no = frozenset(s for s in self.notice.offers if s < self.position and s not in self.votes)
        told, flags = self._told, (ready, self.closing, self._closing_ticks >= VERDICT_PATIENCE_TICKS)
        unmoved = told and (told.position, told.ready, told.closing, told.impatient) == (
            self.position,
            *flags,
        )
        if told and unmoved and self.votes <= told.yes and no <= told.no:
            low = told.low
            if low == self.position or not self._heard(low):
                return
        low = min([self.position, *(step for step in self.outbox.parcels if not self._heard(step))])
        yes, holding = frozenset(self.votes), frozenset(self.outbox.parcels)
        self._told = m.Standing(self._routed_in, self.position, low, yes, no, holding, self.stall_s, *flags)
        self._tell_primary(self._told)

    def _heard(self, step: int) -> bool:
        return step not in self.outbox.parcels or self.outbox.parcels[step].admitted

    def _add_static(self) -> bool:
        """Returns whether each job's static arrays have entered the outbox, as far as they can."""
        cut_out, self.statics.pieces = self.statics.pieces, {}
        if self.statics.arrays is None or self._said_farewell:
            return True
        if not self.buffers.is_current:
            return False
        for step, cut in self.buffers.contract.static.items():
            if step in self._static_added:
                continue
            if step not in cut_out:
                self.delegate(partial(self.statics.cut, step, cut))
                continue
            parts, piece = cut_out[step]
            self._add(m.Copy(m.Key(m.Kind.PIECE, step, self.join.rank), parts), piece)
            self._static_added.add(step)
        return self.buffers.contract.static.keys() <= self._static_added

    def _add(self, copy: m.Copy, payload: Payload) -> None:
        self.outbox.parcels[copy.key.step] = Parcel(admitted=True)
        self.outbox.fill(copy.key.step, [(copy, payload)])

    def _follow(self, route: m.Route) -> None:
        if route.epoch < self._epoch:
            return
        self._epoch = route.epoch
        if not route.address:
            self._start_over()
        elif route.address != self._address:
            self._move(route.address)
        else:
            if route.terms != (before := self.buffers.terms):
                self.buffers.terms = route.terms
                for step in {term.static_step for term in before} - {t.static_step for t in route.terms}:
                    self.outbox.parcels.pop(step, None)
                    self._static_added.discard(step)
            self._routed, self._doubt, self._told, self._silent = True, False, None, 0
            self._routed_in, self.intake_s = route.epoch, route.intake_s
            self.waiting = m.Wait("a job, and room for it on the workers")
            self.outbox.offer_again()

    def _move(self, address: str) -> None:
        if address != self._address:
            self._drop_primary()
            self._address, self._silent, self._doubt = address, 0, False
            self.waiting = m.Wait(f"the worker at {address}")
        if self._primary is None:
            self._primary = self.dial(address)
            self.outbox.rewind()
            self._tell_primary(m.Attach(self.run, self._epoch, self.join.rank, self._machine))

    def _start_over(self) -> None:
        """The run went on without this rank, or ended. With all of its fellows it can form another."""
        self._drop_primary()
        self._stop_asking()
        self.outbox.abandon()
        self.join = replace(self.join, instance=f"{self.join.instance[:16]}{self.run}")
        self.waiting = m.Wait(
            f"a new run, since the last one ended: {self.notice.aborted or 'it was replaced'}"
        )
        self._forget_run()

    def _drop_primary(self) -> None:
        if self._primary is not None:
            self.hangup(self._primary)
        self._primary, self._routed = None, False

    def _stop_asking(self) -> None:
        if self._scheduler is not None:
            self.hangup(self._scheduler)
        self._scheduler, self._ask_at = None, self.ticks + 2

    def _tell_primary(self, message: Message, payload: Payload = b"") -> None:
        if self._primary is not None:
            self.send(self._primary, message, payload)
