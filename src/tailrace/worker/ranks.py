"""A primary's side of its ranks: their routes, pieces, votes and departures."""

from collections.abc import Set
from dataclasses import dataclass, field

from tailrace.protocol import messages as m
from tailrace.protocol.jobs import FOREVER
from tailrace.protocol.ledger import Tally
from tailrace.protocol.machine import BACKOFF_TICKS, BEAT_TICKS, DOUBT_TICKS, Link, Machine, Message, Payload
from tailrace.worker.replicas import Replicas
from tailrace.worker.view import View

UNSEEN_FACTOR = 6
"""A rank that has not come at all may only be busy, so it gets longer than one that hung up."""


@dataclass(slots=True)
class Seat:
    link: Link | None = None
    hung_up: bool = False
    silent_ticks: int = 0
    standing: m.Standing | None = None
    """From this epoch."""
    closed_at: int | None = None
    reached: int = 0
    """How many steps its copies here bear witness to. They outlive an epoch, and the rank."""
    gone: bool = False
    """The run may have been ended without it, so whatever it brings now comes too late."""
    beside: bool = False
    """On this machine while the standby is not, so its buffer does not count as a second copy."""
    to_confirm: set[m.Key] = field(default_factory=set)
    to_release: set[m.Key] = field(default_factory=set)


class Ranks:
    def __init__(self, machine: Machine, replicas: Replicas, view: View) -> None:
        self.attached: dict[Link, m.Attach] = {}
        self.received_bytes = 0
        self._machine, self._replicas, self._view = machine, replicas, view
        self._seats: dict[int, Seat] = {}
        self._sealed = True
        self._heard: set[Link] = set()
        self._lingered_at = 0
        """A rank that has just let go of a former primary needs time to reach this one."""

    @property
    def deserted(self) -> bool:
        return min((seat.silent_ticks for seat in self._seats.values()), default=0) >= DOUBT_TICKS

    def seal(self) -> None:
        self._sealed = True

    def install(self, view: View) -> None:
        before = self._seats if view.placement.run == self._view.placement.run else {}
        self._view, self._sealed = view, False
        self._seats = {rank: Seat() for rank in view.ranks}
        for rank in self._seats.keys() & before.keys():
            self._seats[rank] = Seat(hung_up=before[rank].hung_up, silent_ticks=before[rank].silent_ticks)
        for key in self._replicas.items:
            self.note(key)
        for link in list(self.attached):
            self._route(link)

    def attach(self, link: Link, attach: m.Attach) -> None:
        self.attached[link] = attach
        if not self._sealed:
            self._route(link)

    def receive(self, link: Link, message: Message, payload: Payload) -> None:
        seat = self._seats.get(self.attached[link].rank)
        if seat is None or seat.link != link:
            return
        match message:
            case _ if seat.gone or self._outlives_run(message):
                seat.gone = True
                self._machine.send(link, m.Route(self._view.epoch, ""))
            case m.Standing() if message.epoch == self._view.epoch:
                seat.standing = message
            case m.Copy():
                self.received_bytes += len(payload)
                self._replicas.add(message, payload, shared=False)
                self._confirm(seat, [message.key])
            case m.Have() if seat.beside:  # Its confirmation must wait for the standby, whoever supplies it.
                self._machine.send(link, m.Want([k for k in message.keys if not self._replicas.get(k)]))
                self._confirm(seat, message.keys)
            case m.Have() if not self._sealed:
                self._confirm(seat, self._replicas.consider(link, message.keys))
            case m.Release():
                seat.to_release.update(message.keys)
                self._answer(seat)

    def closed(self, link: Link) -> None:
        rank = self.attached.pop(link).rank
        if (seat := self._seats.get(rank)) and seat.link == link:
            seat.link, seat.hung_up, seat.silent_ticks = None, True, 0
            for key in [key for key in self._replicas.items if key.home == rank]:
                self._replicas.share(key)

    def note(self, key: m.Key) -> None:
        if key.kind is m.Kind.FAREWELL and key.home in self._seats:
            self._seats[key.home].closed_at = key.step
        elif key.kind in (m.Kind.PIECE, m.Kind.STAMP) and (seat := self._seats.get(key.home)):
            seat.reached = max(seat.reached, key.step + 1)

    def secured(self, key: m.Key) -> None:
        if seat := self._seats.get(key.home):
            self._answer(seat)

    def announce(self) -> None:
        for seat in self._seats.values():
            if seat.link is not None:
                self._machine.send(seat.link, self._view.ledger.notice)
                self._answer(seat)

    def watch(self, heard: Set[Link], doubt: bool) -> None:
        self._heard |= heard
        if self._machine.ticks % BEAT_TICKS == 0:
            reachable = {each.machine for link, each in self.attached.items() if link in self._heard}
            recent = {seat.link for seat in self._seats.values() if seat.silent_ticks < BACKOFF_TICKS}
            for link, attach in self.attached.items():
                if link in self._heard or (link in recent and attach.machine in reachable):
                    self._machine.send(link, m.Beat(doubt))
            self._heard.clear()
        if self._view.ledger.lingering:
            self._lingered_at = self._machine.ticks
        if not doubt and not self._sealed:
            for seat in self._seats.values():
                seat.silent_ticks = 0 if seat.link in heard else seat.silent_ticks + 1
                seat.gone = seat.gone or (seat.closed_at is None and self._is_overdue(seat))

    def never_put(self, rank: int, step: int) -> bool:
        closed_at = self._seats[rank].closed_at
        return closed_at is not None and max(step, 0) >= closed_at

    def cannot_supply(self, rank: int, step: int) -> bool:
        seat = self._seats[rank]
        if seat.closed_at is not None or seat.gone:
            return True
        return bool(
            seat.standing and 0 <= step < seat.standing.position and step not in seat.standing.holding
        )

    def tally(self) -> Tally:
        offers = frozenset(self._view.ledger.notice.offers)
        yes, no, gone = offers, frozenset[int](), set()
        reached, low, stall_s, present, active, closing = 0, FOREVER, 0.0, True, 0, 0
        impatient = any(seat.standing and seat.standing.impatient for seat in self._seats.values())
        for rank, seat in self._seats.items():
            standing, reached = seat.standing, max(reached, seat.reached)
            if standing:
                reached, stall_s = max(reached, standing.position), max(stall_s, standing.stall_s)
            if seat.closed_at is not None:
                reached, yes = max(reached, seat.closed_at), frozenset()
            elif seat.gone:
                gone.add(rank)
                yes = frozenset()
            elif standing:
                active, closing, low = active + 1, closing + standing.closing, min(low, standing.low)
                yes, no = yes & standing.yes, no | standing.no
                present = present and standing.ready and seat.link is not None
            else:
                active, low, yes, present = active + 1, 0, frozenset(), False
        return Tally(
            epoch=self._view.epoch,
            serial=self._view.ledger.notice.serial,
            reached=reached,
            low=low,
            yes=yes if self._seats else None,
            no=no & offers,
            present=present,
            lingering=any(attach.rank not in self._seats for attach in self.attached.values()),
            putting=active > closing,
            active=active > 0,
            left=active < len(self._seats) or impatient,
            gone=frozenset(gone),
            stall_s=stall_s,
            severed=any(seat.hung_up and seat.closed_at is None for seat in self._seats.values()),
        )

    def _outlives_run(self, message: Message) -> bool:
        """Whether a rank that was given up on has woken, and is putting steps that the run never had."""
        return isinstance(message, m.Standing) and message.position > self._view.ledger.end

    def _is_overdue(self, seat: Seat) -> bool:
        """A rank that is connected but silent is only paused, unless the run is being wound up anyway."""
        timeout = self._view.placement.rank_timeout_ticks
        if self._view.ledger.notice.aborted or self._view.ledger.contested:
            return seat.silent_ticks > timeout
        if seat.hung_up:
            return seat.silent_ticks > timeout
        unvouched = self._machine.ticks - self._lingered_at > timeout
        return seat.link is None and unvouched and seat.silent_ticks > UNSEEN_FACTOR * timeout

    def _route(self, link: Link) -> None:
        view, attach = self._view, self.attached[link]
        if attach.epoch > view.epoch:
            return
        if attach.run != view.placement.run:
            self._machine.send(link, m.Route(view.epoch, ""))
            return
        holders = [view.workers[worker] for worker in view.placement.holders(attach.rank)]
        if (seat := self._seats.get(attach.rank)) is None:
            self._machine.send(link, m.Route(view.epoch, holders[0].address))
            return
        if seat.link is not None:
            older, link = sorted((seat.link, link))
            self._machine.hangup(older)
            self._replicas.closed(older)
            del self.attached[older]
        seat.link, seat.hung_up, seat.silent_ticks = link, False, 0
        seat.beside = attach.machine == holders[0].machine != holders[-1].machine
        terms = [
            m.Term(analysis.static_step, analysis.lane.steps, analysis.spec.reads[attach.rank])
            for analysis in view.analyses.values()
            if attach.rank in analysis.spec.reads
        ]
        self._machine.send(link, m.Route(view.epoch, holders[0].address, terms))
        self._machine.send(link, view.ledger.notice)

    def _confirm(self, seat: Seat, keys: list[m.Key]) -> None:
        if seat.beside:
            seat.to_confirm.update(keys)
        elif keys and seat.link is not None:
            self._machine.send(seat.link, m.Got(keys))
        self._answer(seat)

    def _answer(self, seat: Seat) -> None:
        """Passes on to the standby what the rank is waiting for, as it comes, and says when it is there."""
        for keys, answer in ((seat.to_confirm, m.Got), (seat.to_release, m.Released)):
            if keys and seat.link is not None:
                for key in sorted(keys):
                    self._replicas.share(key)
                done = sorted(k for k in keys if self._replicas.is_secure(k) or self._view.is_obsolete(k))
                if done:
                    keys.difference_update(done)
                    self._machine.send(seat.link, answer(done))
