"""A primary's side of its ranks: their contracts, pieces, votes and departures.

Silence never ends a rank, since its thread may not run for minutes. It is gone once its machine has closed a
lifeline and no worker has another, or once the ledger says that silent ranks are forsaken.
"""

from collections.abc import Set

from tailrace.protocol.arrays.tiles import Term
from tailrace.protocol.control.progress_report import Tally
from tailrace.protocol.state_machine import TICK_S, Ending, Link, Machine, Message, Payload
from tailrace.protocol.timeouts import TIMEOUTS
from tailrace.protocol.wire import documents
from tailrace.protocol.wire import messages as m
from tailrace.worker.ingest.control_links import Lifelines
from tailrace.worker.ingest.rank_session import Seat, count_votes, is_news
from tailrace.worker.storage.replicas import Replicas
from tailrace.worker.view import View

SMALL_RANKS = 32
SMALL_BYTES = 4 << 20
"""The most ranks, and bytes per step, with which a default `put` waits for its verdict.

In a larger run, the slowest rank would not be accepted within that wait.
"""


class Ranks:
    def __init__(self, machine: Machine, lifelines: Lifelines, replicas: Replicas, view: View) -> None:
        self.received_bytes = 0
        self.has_news = False
        """Whether a standing has come since the last tally that calls for another."""
        self._machine, self._lifelines, self._replicas, self._view = machine, lifelines, replicas, view
        self._seats: dict[int, Seat] = {}
        self._bulk: dict[Link, m.Attach] = {}
        self._sightings: dict[int, m.Sightings] = {}
        """By worker, the lifelines that it has reported in this epoch."""
        self._heard: set[int] = set()
        """The ranks that were heard since the last heartbeat."""
        self._delivered = frozenset[int]()
        """The steps of which it held a rank's copy when the epoch began. Ranks send only admitted steps."""

    def owns(self, link: Link) -> bool:
        return link in self._bulk or link in self._lifelines.attached

    def install(self, view: View) -> None:
        before = self._seats if view.placement.run == self._view.placement.run else {}
        self._view, self._sightings = view, {}
        self._lifelines.install(view)
        self._seats = {rank: Seat(silent_ticks=before.get(rank, Seat()).silent_ticks) for rank in view.ranks}
        for item in self._replicas.items.values():
            self.note(item.copy)
        self._delivered = frozenset(
            key.step
            for key in self._replicas.items
            if key.kind in (m.Kind.PIECE, m.Kind.TIMESTAMP) and not view.is_leftover(key)
        )
        for link in list(self._lifelines.attached):
            self._route(link)
        self._find_severed()

    def amend(self) -> None:
        for rank, seat in self._seats.items():
            if seat.link is not None:
                self._machine.send(seat.link, self._assignment(rank))

    def attach(self, link: Link, attach: m.Attach) -> None:
        if attach.bulk:
            for older in [
                older for older, its in self._bulk.items() if its.rank == attach.rank and older < link
            ]:
                self._machine.hangup(older)
                self.closed(older, Ending.UNKNOWN)
                self._replicas.closed(older)
            self._bulk[link] = attach
            return
        link = self._lifelines.attach(link, attach)
        if not self._view.is_sealed:
            self._route(link)
            self._find_severed()

    def receive(self, link: Link, message: Message, payload: Payload, adrift: bool) -> None:
        attach = self._bulk.get(link) or self._lifelines.attached[link]
        seat = self._seats.get(attach.rank) if attach.run == self._view.placement.run else None
        match message:
            case m.Detach() if not attach.bulk:
                self._lifelines.detach(link)
                self._unseat(link, attach.rank)
            case m.Complaint() if not attach.bulk:
                self._lifelines.complain(link, message)
                self._machine.send(link, m.Beat(adrift))
            case m.FarewellCopy() if seat is None and self._lifelines.of(attach.rank) == link:
                if _is_well_formed(attach.rank, message) and attach.rank < len(
                    self._view.placement.primaries
                ):
                    self._replicas.add(message, b"", shared=True)
            case _ if seat is None:
                pass
            case _ if seat.gone or self._outlives_run(message):
                self._dismiss(seat)
            case m.Standing() if link == seat.link and message.epoch == self._view.epoch:
                before, seat.standing = seat.standing, message
                self.has_news = self.has_news or is_news(self._seats, before, message)
            case m.Copy() if _is_well_formed(attach.rank, message):
                self._take(seat, message, payload)
            case m.Have() if not self._view.is_sealed:
                keys = [key for key in message.keys if _may_send(attach.rank, key)]
                self._machine.send(link, m.Got(self._replicas.consider(link, keys)))
            case m.Lack():
                self._replicas.ask_elsewhere(link, message.keys)
            case m.Secure():
                seat.to_secure.update(key for key in message.keys if _may_send(attach.rank, key))
                self._secure(seat)

    def closed(self, link: Link, ending: Ending) -> None:
        if self._bulk.pop(link, None):
            return
        rank = self._lifelines.attached[link].rank
        self._lifelines.closed(link, ending)
        if self._unseat(link, rank):  # It may have died, and its pending steps may yet be saved.
            for key in [key for key in self._replicas.items if key.partition == rank]:
                self._replicas.share(key)

    def sighted(self, worker: int, sightings: m.Sightings) -> None:
        self._sightings[worker] = sightings
        self._find_severed()

    def lost_witness(self, worker: int) -> None:
        """A benched worker that has gone silent no longer vouches for any rank."""
        if worker >= len(self._view.placement.members) and (sightings := self._sightings.get(worker)):
            self._sightings[worker] = m.Sightings(frozenset(), sightings.closed)

    def note(self, copy: m.Copy) -> None:
        """Takes in what an item says about its rank."""
        key = copy.key
        if key.pipeline or (seat := self._seats.get(key.partition)) is None or self._view.is_leftover(key):
            return
        if isinstance(copy, m.FarewellCopy):
            seat.farewell = copy
        elif key.kind is m.Kind.DEATH:
            seat.gone = seat.farewell is None
        else:
            seat.reached = max(seat.reached, key.step + 1)

    def secured(self, key: m.Key) -> None:
        if seat := self._seats.get(key.partition):
            self._secure(seat)

    def announce(self) -> None:
        for rank, seat in self._seats.items():
            if not seat.gone:
                self._tell(seat, self._view.ledger.notice.for_rank(rank))
                self._secure(seat)

    def watch(self, heard: Set[Link], adrift: bool) -> None:
        heard_now = {attach.rank for link, attach in self._bulk.items() if link in heard}
        heard_now |= {rank for rank, seat in self._seats.items() if seat.link in heard}
        self._heard |= heard_now
        for rank, seat in self._seats.items():
            seat.silent_ticks = 0 if rank in heard_now else seat.silent_ticks + 1
        if self._machine.ticks % TIMEOUTS.beat == 0:
            self._beat(adrift)
        if not self._view.is_sealed:
            self._lifelines.report_sightings()
            for worker, sightings in self._sightings.items():
                if alive := sightings.closed & heard_now:
                    self._lifelines.refute(worker, alive)
        if not (self._view.is_sealed or adrift):
            for rank, seat in self._seats.items():
                seat.dead_ticks = seat.dead_ticks + 1 if self._seems_dead(rank, seat) else 0
                silent_ticks = seat.silent_ticks if self._view.ledger.forsaken else 0
                is_overdue = max(seat.dead_ticks, silent_ticks) > self._view.placement.rank_timeout_ticks
                if is_overdue and not seat.has_left:
                    self._replicas.add(m.Copy(m.Key(m.Kind.DEATH, 0, rank)), b"", shared=True, fresh=True)

    def never_put(self, rank: int, step: int) -> bool:
        farewell, run = self._seats[rank].farewell, self._view.run
        return farewell is not None and run is not None and max(step, run.first_step) >= farewell.key.step

    def cannot_supply(self, rank: int, step: int) -> bool:
        return self._seats[rank].cannot_supply(step)

    def silent(self) -> dict[int, float]:
        return {
            rank: seat.silent_ticks * TICK_S
            for rank, seat in self._seats.items()
            if seat.silent_ticks >= TIMEOUTS.failover and not seat.has_left
        }

    def tally(self) -> Tally:
        self.has_news = False
        return count_votes(self._seats, frozenset(self._view.ledger.notice.offers), self._delivered)

    def _beat(self, adrift: bool) -> None:
        """Sends a heartbeat to each rank that was heard, or whose machine was.

        A silent rank on such a machine may only be waiting for its turn on a full link.
        """
        machines = self._view.run.machines if self._view.run else []
        reachable = {machines[rank] for rank in self._heard & self._seats.keys()}
        for rank, seat in self._seats.items():
            if rank in self._heard or (seat.silent_ticks < TIMEOUTS.abandon and machines[rank] in reachable):
                self._tell(seat, m.Beat(adrift))
        self._heard.clear()

    def _seems_dead(self, rank: int, seat: Seat) -> bool:
        """Whether the rank's machine has closed a lifeline, and no worker has another."""
        view = self._view
        standby = view.placement.standbys[view.me]
        reported = standby == view.me or standby in self._sightings
        borne_out = reported and not any(rank in each.open for each in self._sightings.values())
        return seat.severed and borne_out

    def _find_severed(self) -> None:
        for rank, seat in self._seats.items():
            closed = self._lifelines.was_closed(rank) or any(
                rank in s.closed for s in self._sightings.values()
            )
            seat.severed = closed and seat.link is None

    def _unseat(self, link: Link, rank: int) -> bool:
        seat = self._seats.get(rank)
        if seat is None or seat.link != link:
            return False
        seat.link = None
        self._find_severed()
        return True

    def _outlives_run(self, message: Message) -> bool:
        """Whether a rank that was given up on has woken, and is putting steps that the run never had."""
        return isinstance(message, m.Standing) and message.position > self._view.ledger.end

    def _dismiss(self, seat: Seat) -> None:
        seat.gone = seat.farewell is None
        self._tell(seat, m.Route(self._view.epoch, None))

    def _route(self, link: Link) -> None:
        if self._lifelines.route(link):
            rank = self._lifelines.attached[link].rank
            seat = self._seats[rank]
            seat.link = link
            if seat.gone:
                self._dismiss(seat)
            else:
                self._tell(seat, self._assignment(rank))
                self._tell(seat, self._view.ledger.notice.for_rank(rank))

    def _assignment(self, rank: int) -> m.Assignment:
        view = self._view
        terms = [
            Term(pipeline.id, static_step, pipeline.steps, spec.reads[rank], priority, pipeline.depth)
            for pipeline, spec, static_step, _, priority in view.fed
            if rank in spec.reads
        ]
        return m.Assignment(view.epoch, view.placement.revision, terms, self._is_run_small())

    def _is_run_small(self) -> bool:
        """Summarised elements count too, or a job that sends less would make `put` begin to wait."""
        view = self._view
        if view.run is None or view.run.size > SMALL_RANKS:
            return False
        specs, ranks = [analysis.spec for analysis in view.fed], range(view.run.size)
        return sum(documents.bytes_by_rank(specs, view.run.layouts, ranks, as_read=True)) <= SMALL_BYTES

    def _take(self, seat: Seat, copy: m.Copy, payload: Payload) -> None:
        self.received_bytes += len(payload)
        self._replicas.add(copy, payload, shared=False)
        seat.received.append(copy.key)
        self._secure(seat)

    def _tell(self, seat: Seat, message: Message) -> None:
        if seat.link is not None:
            if seat.received:
                self._machine.send(seat.link, m.Got(seat.received))
                seat.received = []
            self._machine.send(seat.link, message)

    def _secure(self, seat: Seat) -> None:
        """Passes on to the standby what the rank is waiting for, as it comes, and says when it is there."""
        if self._view.is_sealed and len(self._view.placement.members) == 1:
            return  # One copy is enough for a lone worker, but the seal may be for another that has come.
        if keys := sorted(seat.to_secure):
            for key in keys:
                self._replicas.share(key)
            done = [key for key in keys if self._replicas.is_secure(key) or self._view.is_obsolete(key)]
            if done and seat.link is not None:
                seat.to_secure.difference_update(done)
                self._tell(seat, m.Secured(done))


def _is_well_formed(rank: int, copy: m.Copy) -> bool:
    """Whether the copy is one that this rank could have made."""
    match copy:
        case m.TileCopy(m.Key(m.Kind.PIECE) as key):
            return _may_send(rank, key) and len(copy.counts) == len(key.readers)
        case m.TimestampCopy(m.Key(m.Kind.TIMESTAMP) as key) | m.FarewellCopy(m.Key(m.Kind.FAREWELL) as key):
            return _may_send(rank, key)
    return False


def _may_send(rank: int, key: m.Key) -> bool:
    """Whether the key is one that this rank could have made."""
    kinds = (m.Kind.PIECE, m.Kind.FAREWELL, m.Kind.TIMESTAMP if rank == 0 else None)
    return key.partition == rank and key.kind in kinds and not key.pipeline and key.step <= m.MAX_STEP
