"""A primary's side of its ranks: their contracts, pieces, votes and departures.

Silence never ends a rank, since its thread may not run for minutes. It is gone once its machine has closed a
control link and no worker has another, or once the run state says that ranks like it are given up.
"""

from collections import Counter, defaultdict
from collections.abc import Iterable, Set
from math import inf

from msgspec.structs import replace

from tailrace.protocol.control.jobs import FOREVER
from tailrace.protocol.control.progress_report import PipelineSummary, ProgressReport
from tailrace.protocol.control.room_votes import NOT_OFFERED
from tailrace.protocol.control.run_state import GivenUp, Schedule
from tailrace.protocol.state_machine import TICK_S, Ending, Link, Machine, Message, Payload
from tailrace.protocol.timeouts import TIMEOUTS
from tailrace.protocol.wire import documents
from tailrace.protocol.wire import messages as m
from tailrace.protocol.wire.tiles import Clause
from tailrace.worker.ingest.block_sizes import BlockSizes
from tailrace.worker.ingest.control_links import ControlLinks
from tailrace.worker.ingest.excess import Excess
from tailrace.worker.ingest.pauses import Pauses
from tailrace.worker.ingest.rank_session import RankSession, count_votes, is_news, routine_offers
from tailrace.worker.storage.replicas import Replicas
from tailrace.worker.view import View

STEP_KINDS = (m.Kind.PIECE, m.Kind.TIMESTAMP, m.Kind.EMPTY)
"""The kinds of copy that a rank makes of a step."""
SMALL_RANKS = 32
SMALL_BYTES = 4 << 20
"""The most ranks, and bytes per step, with which a default `put` waits for its verdict.

In a larger run, the slowest rank would not be accepted within that wait.
"""
NOTICE_STEPS = 2
"""A rank hears of a step's admission this many steps ahead at the latest.

An earlier admission is not worth waking it for, and so goes with the next schedule that has other news.
"""
_KIND_BY_TYPE = {
    m.TileCopy: m.Kind.PIECE,
    m.TimestampCopy: m.Kind.TIMESTAMP,
    m.EndMarkerCopy: m.Kind.END_MARKER,
    m.ItemCopy: m.Kind.EMPTY,
}
_KINDS_OF_FIRST_RANK = (m.Kind.PIECE, m.Kind.END_MARKER, m.Kind.TIMESTAMP)
_KINDS_OF_OTHER_RANKS = (m.Kind.PIECE, m.Kind.END_MARKER, m.Kind.EMPTY)


class Ranks:
    def __init__(self, machine: Machine, control_links: ControlLinks, replicas: Replicas, view: View) -> None:
        self.received_bytes = 0
        self.has_news = False
        """Whether a rank's status has changed in a way that calls for a new progress report."""
        self.has_changed = False
        """Whether a rank has brought anything since the last report. That can wait for the next tick."""
        self._machine, self._control_links, self._replicas, self._view = (
            machine,
            control_links,
            replicas,
            view,
        )
        self.pauses = Pauses(machine)
        self._sessions: dict[int, RankSession] = {}
        self._excess = Excess(machine, replicas, view, self._have_all_offered)
        self._bulk: dict[Link, m.Attach] = {}
        self._link_reports: dict[int, m.LinkReport] = {}
        """By worker, the control links that it has reported in this epoch."""
        self._heard: set[int] = set()
        """The ranks that were heard since the last heartbeat."""
        self._beat_number = 0
        self._sizes: BlockSizes | None = None
        self._counted: ProgressReport | None = None
        """The last count, or None after a change that it lacks and that `has_changed` does not show."""
        self._late_until = 0
        """Until this tick, ranks may complain only because a heartbeat or an install was late here."""
        self._delivered = frozenset[int]()
        """The `delivered_steps` when the epoch began."""

    def owns(self, link: Link) -> bool:
        return link in self._bulk or link in self._control_links.attached

    def install(self, view: View) -> None:
        before = self._sessions if view.placement.run == self._view.placement.run else {}
        is_same = view.comes_right_after(self._view) and view.terms == self._view.terms
        adoptions, revision = {own.adoption for own in before.values()}, self._view.placement.revision
        self._view, self._link_reports = view, {}
        self._late_until = self._machine.ticks + TIMEOUTS.failover
        self._control_links.install(view)
        self.pauses = Pauses(self._machine)
        self._excess = Excess(self._machine, self._replicas, view, self._have_all_offered)
        self._sessions = {rank: before.get(rank, RankSession()).in_next_epoch() for rank in view.ranks}
        self._watch_lanes(self._bulk.values())
        for item in self._replicas.items.values():
            self.note(item.copy)
        self._delivered = self.delivered_steps()
        self._find_proven_votes()
        for link in list(self._control_links.attached):
            self._route(link, has_contract=is_same and (link, revision) in adoptions)
        self._find_disconnected(self._sessions)

    def delivered_steps(self) -> frozenset[int]:
        """The steps of this run of which the worker holds a replicated copy. Only admitted ones have one."""
        return frozenset(
            key.step
            for key, item in self._replicas.items.items()
            if item.shared and key.kind in STEP_KINDS and not self._view.is_draining(key)
        )

    def amend(self) -> None:
        for rank, session in self._sessions.items():
            if session.link is not None:
                self._machine.send(session.link, self._assignment(rank))

    def attach(self, link: Link, attach: m.Attach) -> None:
        if attach.bulk:
            self._attach_bulk(link, attach)
            return
        link = self._control_links.attach(link, attach)
        if not self._view.is_sealed:
            self._route(link)
            self._find_disconnected([attach.rank])

    def _attach_bulk(self, link: Link, attach: m.Attach) -> None:
        """Keeps only the newest link of the rank's lane. An older one may well be the last to attach."""
        self._bulk[link] = attach
        lane = (attach.rank, attach.lane)
        *outdated, newest = sorted(other for other, its in self._bulk.items() if (its.rank, its.lane) == lane)
        for older in outdated:
            self._machine.hangup(older)
            self.closed(older, Ending.UNKNOWN)
            self._replicas.closed(older)
        self._watch_lanes([attach])
        if attach.lane and link == newest:
            self._machine.send(link, m.Beat())

    def _watch_lanes(self, bulk: Iterable[m.Attach]) -> None:
        for attach in bulk:
            if session := self._sessions.get(attach.rank):
                session.unmatched_beats.setdefault(attach.lane, 0)

    def receive(self, link: Link, message: Message, payload: Payload, stale: bool) -> None:
        attach = self._bulk.get(link) or self._control_links.attached[link]
        session = self._sessions.get(attach.rank) if attach.run == self._view.placement.run else None
        if type(message) is m.Beat and session and not session.gone:  # Most messages are these.
            for lane in session.unmatched_beats if link == session.link else ():
                session.unmatched_beats[lane] += 1
            return
        if type(message) is m.EndMarkerCopy:
            self._control_links.note_end_marker(attach, message)
        match message:
            case m.ItemCopy() if session and not session.gone and _is_well_formed(attach.rank, message):
                if attach.bulk:
                    session.delivered_at = self._machine.ticks
                if type(message) is m.TileCopy:
                    self.pauses.note_tile(message.key, None if attach.bulk else link)
                self._take(session, message, payload)
                self._send_schedule_if_due(attach.rank, session)
            case m.Detach(epoch) if not attach.bulk:
                self._control_links.note_moved(link, epoch)
                self._control_links.detach(link)
                self._detach_session(link, attach.rank)
            case m.Unanswered(is_unanswered):
                self._control_links.note_unanswered(link, is_unanswered)
            case m.Complaint() if not attach.bulk and attach.run == self._view.placement.run:
                self._control_links.complain(link, message)
                if not message.is_witnessed:
                    is_envoy = stale and self._control_links.is_envoy(attach.rank, message)
                    self._machine.send(link, m.Beat(is_envoy))
            case m.EndMarkerCopy() if session is None and self._control_links.of(attach.rank) == link:
                placement = self._view.placement
                is_own = attach.run == placement.run and attach.rank < len(placement.primaries)
                if is_own and _is_well_formed(attach.rank, message):
                    self._replicas.add(message, b"", shared=True)
            case _ if session is None:
                pass
            case _ if session.gone or self._outlives_run(message):
                self._dismiss(session)
            case m.RankStatus() if link == session.link and message.epoch == self._view.epoch:
                before = session.status
                session.take(message)
                session.adoption = link, message.adopted
                self.has_changed = True
                self.has_news = self.has_news or is_news(self._sessions, before, session.status or message)
                if message.room and not (
                    before and before.room and before.room.measured_before > NOT_OFFERED
                ):
                    self._excess.admit()
                self._send_schedule_if_due(attach.rank, session)
            case m.Have() if not self._view.is_sealed:
                self.has_news |= bool(message.granted or message.excess)
                for key, size_bytes in message.granted:
                    if _may_send(attach.rank, key):
                        self._excess.hold(key, size_bytes)
                if message.excess:
                    self._excess.add(
                        link, {key: n for key, n in message.excess if _may_send(attach.rank, key)}
                    )
                offer = m.Have([key for key in message.keys if _may_send(attach.rank, key)])
                self._machine.send(link, m.Got(self._replicas.consider(link, offer, shared=False)))
            case m.Lack():
                self._replicas.ask_elsewhere(link, message.keys)
            case m.Replicate():
                keys = {key for key in message.keys if _may_send(attach.rank, key)}
                session.to_replicate |= keys
                self._replicate(session, keys)

    def closed(self, link: Link, ending: Ending) -> None:
        self._excess.closed(link)
        if attach := self._bulk.pop(link, None):
            if attach.lane and attach.rank in self._sessions:  # The rank may have no more use for that lane.
                self._sessions[attach.rank].unmatched_beats.pop(attach.lane, None)
            return
        rank = self._control_links.attached[link].rank
        self._control_links.closed(link, ending)
        if self._detach_session(link, rank):  # It may have died, and its pending steps may yet be saved.
            for key in [key for key in self._replicas.items if key.partition == rank]:
                if not (self._view.lacks_verdict(key) or self._view.is_draining(key)):
                    self._share(key)

    def take_link_report(self, worker: int, report: m.LinkReport) -> None:
        before, self._link_reports[worker] = self._link_reports.get(worker), report
        self.has_news |= bool(report.closed or (before and before.closed))
        self._find_disconnected(self._sessions)

    def lost_witness(self, worker: int) -> None:
        """Forgets the open control links of a benched worker that has gone silent."""
        if worker >= len(self._view.placement.members) and (report := self._link_reports.get(worker)):
            self._link_reports[worker] = m.LinkReport(
                frozenset(), report.closed, last_words=report.last_words
            )

    def note(self, copy: m.ItemCopy) -> None:
        """Takes in what an item says about its rank."""
        key = copy.key
        session = None if key.pipeline else self._sessions.get(key.partition)
        if session and type(copy) is m.TileCopy and 0 <= key.step < session.reached and not key.particle_tile:
            return  # The step's first tile has said it all.
        self.has_changed = True
        if isinstance(copy, m.TileCopy) and copy.excess_bytes and self._view.holders(key)[0] == self._view.me:
            self._excess.hold(key, copy.excess_bytes)
        if session is None or self._view.is_draining(key):
            return
        if isinstance(copy, m.EndMarkerCopy):
            session.end_marker = copy
        elif key.kind is m.Kind.DEATH:
            session.gone = session.end_marker is None
        else:
            session.reached = max(session.reached, key.step + 1)

    def replicated(self, key: m.Key) -> None:
        if session := self._sessions.get(key.partition):
            self._replicate(session, {key})

    def announce(self, before: Schedule) -> None:
        """Follows a new run state, given the schedule of the one before it."""
        self._counted = None
        self._excess.follow_run_state()
        schedule, revision = self._view.run_state.schedule, self._view.placement.revision
        news_from = schedule.matters_from(before)
        offers = routine_offers(before, schedule, [analysis.pipeline for analysis in self._view.fed])
        for rank, session in self._sessions.items():
            if not session.gone:
                is_routine = offers is not None and (rank or schedule.steering == before.steering)
                if is_routine and session.cast_standing_vote(offers or (), revision):
                    session.held_since = session.held_since or self._machine.ticks
                    self.has_news |= bool(offers)
                else:
                    session.unheard_from = 0 if session.standing else min(session.unheard_from, news_from)
                self._send_schedule_if_due(rank, session)
                self._replicate(session, session.to_replicate)

    def watch(self, heard: Set[Link], stale: bool, common_ticks: int) -> None:
        """All workers send their heartbeats together, by `common_ticks`.

        Waking a rank delays every other at its next allreduce, so the simulation should pay for that once.
        """
        self._excess.admit()  # Without a scheduler, commits bring no new run state.
        heard_now = self._hear(heard)
        self._heard |= heard_now
        for rank, session in self._sessions.items():
            if session.silent_ticks + 1 >= TIMEOUTS.failover:  # The count goes by who is silent for so long.
                self._counted = None
            session.silent_ticks = 0 if rank in heard_now else session.silent_ticks + 1
        if (beat_number := common_ticks // TIMEOUTS.beat) != self._beat_number:
            if self._beat_number and (beat_number - self._beat_number) * TIMEOUTS.beat > TIMEOUTS.uneasy:
                self._late_until = self._machine.ticks + TIMEOUTS.failover
            self._beat_number = beat_number
            self._beat(stale)
        if not self._view.is_sealed:
            self._control_links.report_links()
            for worker, report in self._link_reports.items():
                # A dead rank's last bytes may come after its control link has closed.
                if alive := frozenset(filter(self._control_links.of, report.closed & heard_now)):
                    self._control_links.refute(worker, alive)
        if not (self._view.is_sealed or stale):
            given_up, overdue = self._view.run_state.ranks_given_up, []
            needs_close = given_up is GivenUp.NONE
            for rank, session in self._sessions.items():
                if needs_close and not (session.disconnected or session.dead_ticks):
                    continue
                if self._has_standby_reported:
                    session.dead_ticks = session.dead_ticks + 1 if self._seems_dead(rank, session) else 0
                silent_ticks = session.silent_ticks if given_up is GivenUp.SILENT else 0
                is_overdue = max(session.dead_ticks, silent_ticks) > self._view.placement.rank_timeout_ticks
                if is_overdue and not session.has_left:
                    overdue.append(rank)
            if overdue:
                self._go_on_without(overdue)

    def _hear(self, links: Set[Link]) -> set[int]:
        """Returns the ranks whose own links are among these."""
        ranks, attached = set[int](), self._control_links.attached
        for link in links:
            attach = self._bulk.get(link) or attached.get(link)
            if attach is None:
                continue
            session = self._sessions.get(attach.rank)
            if attach.bulk or (session and session.link == link):
                ranks.add(attach.rank)
            if attach.bulk and session:
                session.unmatched_beats[attach.lane] = 0
        return ranks

    def _go_on_without(self, ranks: list[int]) -> None:
        """Declares the ranks dead, but for those that closed before they could join this leg."""
        assert self._view.run
        last_words = self._control_links.earlier_last_words()
        for report in self._link_reports.values():
            last_words |= report.last_words
        for rank in ranks:
            copy = m.ItemCopy(m.Key(m.Kind.DEATH, 0, rank))
            if rank in last_words:
                copy = m.EndMarkerCopy(
                    m.Key(m.Kind.END_MARKER, self._view.run.first_step, rank), last_words[rank]
                )
            self._replicas.add(copy, b"", shared=True, fresh=True)

    def never_put(self, rank: int, step: int) -> bool:
        end_marker, run = self._sessions[rank].end_marker, self._view.run
        return end_marker is not None and run is not None and max(step, run.first_step) >= end_marker.key.step

    def can_all_supply(self, step: int) -> bool:
        """Whether no rank has left, and each still has the step or has yet to put it."""
        return not any(session.cannot_supply(step) for session in self._sessions.values())

    def cannot_supply(self, rank: int, step: int) -> bool:
        return self._sessions[rank].cannot_supply(step)

    @property
    def has_any_left(self) -> bool:
        return any(session.has_left for session in self._sessions.values())

    def silent(self) -> dict[int, float]:
        return {
            rank: session.silent_ticks * TICK_S
            for rank, session in self._sessions.items()
            if session.silent_ticks >= TIMEOUTS.silent_rank and not session.has_left
        }

    def on_bulk_links(self, links: Set[Link]) -> list[int]:
        return sorted({self._bulk[link].rank for link in self._bulk.keys() & links})

    def check_complaint(self, link: Link, complaint: m.Unreachable) -> None:
        """Returns the complaint for the machines that a move could help.

        If some rank of a machine delivers, the others are queued on a full link, which a move would only fill
        further. And if this worker has been late, or its epoch is new, the ranks' silence must show here too.
        """
        machines, ticks = self._view.run.machines if self._view.run else [], self._machine.ticks
        sessions = self._sessions.items()
        cut_off = set(complaint.machines) - {
            machines[rank] for rank, own in sessions if own.is_delivering(ticks)
        }
        if ticks < self._late_until:
            cut_off &= {machines[rank] for rank, own in sessions if own.is_silent}
        if cut_off:
            self._machine.send(link, replace(complaint, machines=sorted(cut_off)))

    def progress(self) -> ProgressReport:
        if self._counted is None or self.has_changed or self.has_news:
            self._counted = count_votes(self._sessions, self._view.run_state, self._delivered)
        self.has_news = self.has_changed = False
        pipelines = PipelineSummary(short_of_room=self._excess.readers)
        return replace(self._counted, pipelines=pipelines, crowding=self._excess.crowding())

    def particle_bytes(self, pipelines: Set[int]) -> Counter[int]:
        """By rank: the particles that the pipelines need next, whether or not they have found room."""
        return self._excess.needed_by_rank(pipelines)

    def _have_all_offered(self) -> bool:
        return all(session.room_votes.measured_before > NOT_OFFERED for session in self._sessions.values())

    def _find_proven_votes(self) -> None:
        """A rank cuts a step for a pipeline only if it has voted for it, so its copies prove its votes."""
        view = self._view
        cut_for: dict[tuple[int, int], set[int]] = defaultdict(set)
        for key, item in self._replicas.items.items():
            if item.shared and key.kind in STEP_KINDS and not view.is_draining(key):
                cut_for[key.step, key.partition].update(key.readers)
        for rank, session in self._sessions.items():
            reading = {analysis.pipeline.id for analysis in view.fed if rank in analysis.spec.reads}
            session.proven_votes = frozenset(
                offer.id
                for offer in view.run_state.schedule.offers
                if (offer.step, rank) in cut_for and view.run_state.cursors.keys() >= set(offer.readers)
                if reading.intersection(offer.readers) <= cut_for[offer.step, rank]
            )

    def _beat(self, stale: bool) -> None:
        """Sends a heartbeat to each rank that was heard, or whose machine was.

        A silent rank on such a machine may only be queued behind others on a full link. A rank whose bulk
        link is silent gets none, so it complains and dials again. A stale worker sends only its first rank to
        the scheduler, unless it knows that it has been replaced.
        """
        machines = self._view.run.machines if self._view.run else []
        reachable = {machines[rank] for rank in self._heard & self._sessions.keys()}
        awake = (rank for rank, session in self._sessions.items() if session.silent_ticks < TIMEOUTS.failover)
        envoy = min(awake, default=0)
        for rank, session in self._sessions.items():
            if self._machine.ticks - (session.held_since or inf) >= TIMEOUTS.held_schedule:
                self._send_schedule(rank, session)
            is_queued = session.silent_ticks < TIMEOUTS.abandon and machines[rank] in reachable
            if (rank in self._heard or is_queued) and not session.is_bulk_silent:
                should_ask = stale and (rank <= envoy or self._control_links.is_superseded)
                beat = m.Beat(should_ask, is_halted=stale)
                if session.link is not None and session.may_put_off_got(self._view.run_state.schedule):
                    session.is_got_put_off = True
                    self._machine.send(session.link, beat)
                else:
                    self._tell(session, beat)
        self._heard.clear()

    @property
    def _has_standby_reported(self) -> bool:
        standby = self._view.placement.standbys[self._view.me]
        return standby == self._view.me or standby in self._link_reports

    def _seems_dead(self, rank: int, session: RankSession) -> bool:
        """Whether the rank's machine has closed a control link, and no worker has another.

        Where unreachable ranks are given up, it is enough that its machine answers no worker.
        """
        view, reports = self._view, self._link_reports.values()
        if view.run_state.ranks_given_up is GivenUp.NONE:
            return session.disconnected and not any(rank in report.open for report in reports)
        is_reached = any(rank in report.open and rank not in report.unanswered for report in reports)
        return not (is_reached or self._control_links.reaches(rank))

    def _find_disconnected(self, ranks: Iterable[int]) -> None:
        self._counted = None
        for rank in filter(self._sessions.__contains__, ranks):
            session = self._sessions[rank]
            closed = self._control_links.was_closed(rank) or any(
                rank in s.closed for s in self._link_reports.values()
            )
            session.disconnected = closed and self._control_links.of(rank) is None
            session.was_cut_off = self._control_links.was_closed_in_silence(rank) or any(
                rank in report.closed and rank in report.unanswered for report in self._link_reports.values()
            )

    def _detach_session(self, link: Link, rank: int) -> bool:
        session = self._sessions.get(rank)
        if session is None or session.link not in (link, None):
            return False
        session.link = None
        self._find_disconnected([rank])
        return True

    def _outlives_run(self, message: Message) -> bool:
        """Whether a rank that was given up on has woken, and is putting steps that the run never had."""
        return isinstance(message, m.RankStatus) and message.position > self._view.run_state.end

    def _dismiss(self, session: RankSession) -> None:
        session.gone, self.has_changed = session.end_marker is None, True
        self._tell(session, m.Route(self._view.epoch, None, is_dismissal=True))

    def _route(self, link: Link, *, has_contract: bool = False) -> None:
        if self._control_links.route(link):
            rank = self._control_links.attached[link].rank
            session = self._sessions[rank]
            session.link, self.has_changed = link, True
            if session.gone:
                self._dismiss(session)
            else:
                self._tell(session, self._assignment(rank, is_unchanged=has_contract))
                self._send_schedule(rank, session)

    def _send_schedule_if_due(self, rank: int, session: RankSession) -> None:
        if session.unheard_from == FOREVER:
            return
        position = max(session.reached, session.status.position) if session.status else FOREVER
        is_asked_for = session.held_since is not None and not session.standing
        if is_asked_for or session.unheard_from < position + NOTICE_STEPS:
            self._send_schedule(rank, session)

    def _send_schedule(self, rank: int, session: RankSession) -> None:
        schedule = self._view.run_state.schedule
        session.unheard_from, session.held_since = FOREVER, None
        serial = schedule.serial if schedule.epoch == self._view.epoch else -1
        session.told_serial, session.is_told_twice = serial, serial == session.told_serial
        session.cast = session.cast and session.cast.intersection(offer.id for offer in schedule.offers)
        self._tell(session, schedule.for_rank(rank))

    def _assignment(self, rank: int, *, is_unchanged: bool = False) -> m.Assignment:
        view = self._view
        clauses: list[Clause] = []
        brought: set[str] = set()
        for pipeline, spec, static_step, _, priority in () if is_unchanged else view.fed:
            if reads := spec.reads.get(rank):
                lists = {key: spec.index_lists[key] for key in sorted(documents.lists_of(reads) - brought)}
                sums = {key: spec.sum_programs[key] for key in sorted(documents.programs_of(reads) - brought)}
                brought.update(lists, sums)
                terms = static_step, pipeline.steps, reads, priority, pipeline.depth
                clauses.append(Clause(pipeline.id, *terms, lists, sums, pipeline.id in view.summary_readers))
        if view.run and not (self._sizes and self._sizes.run == view.run.id):
            self._sizes = BlockSizes(view.run)
        sizes = self._sizes.of(rank) if self._sizes else (0, 0)
        heading = view.epoch, view.placement.revision
        return m.Assignment(
            *heading, clauses, self._is_run_small(), block_bytes=sizes, is_unchanged=is_unchanged
        )

    def _is_run_small(self) -> bool:
        """Whether a default `put` should wait for its verdict.

        Summarised elements count too, or a job that sends less would make `put` begin to wait. Particles may
        be of any size, so a run whose jobs read them is never small.
        """
        view = self._view
        if view.run is None or view.run.size > SMALL_RANKS:
            return False
        if any(
            len(layout.blocks) > SMALL_RANKS * documents.FEW_BLOCKS for layout in view.run.layouts.values()
        ):
            return False
        specs, ranks = [analysis.spec for analysis in view.fed], range(view.run.size)
        if any(spec.reads_particles for spec in specs):
            return False
        return sum(documents.bytes_by_rank(specs, view.run.layouts, ranks, as_read=True)) <= SMALL_BYTES

    def _take(self, session: RankSession, copy: m.ItemCopy, payload: Payload) -> None:
        self.received_bytes += len(payload)
        self._replicas.add(copy, payload, shared=False)
        session.received.append(copy.key)
        if session.to_replicate:
            self._replicate(session, {copy.key})

    def _tell(self, session: RankSession, message: Message) -> None:
        if session.link is not None:
            if session.received:
                self._machine.send(session.link, m.Got(session.received))
                session.received, session.is_got_put_off = [], False
            self._machine.send(session.link, message)

    def _share(self, key: m.Key) -> None:
        if self._excess.may_be_copied(key):
            self._replicas.share(key)

    def _replicate(self, session: RankSession, changed: set[m.Key]) -> None:
        """Passes on to the standby those of these items that the rank waits for, and says which are there."""
        if not session.to_replicate:
            return
        if self._view.is_sealed and len(self._view.placement.members) == 1:
            return  # One copy is enough for a lone worker, but the seal may be for another that has come.
        if keys := sorted(session.to_replicate & changed):
            for key in keys:
                self._share(key)
            done = [key for key in keys if self._replicas.is_replicated(key) or self._view.is_obsolete(key)]
            if done and session.link is not None:
                session.to_replicate.difference_update(done)
                self._tell(session, m.Replicated(done))


def _is_well_formed(rank: int, copy: m.ItemCopy) -> bool:
    """Whether the copy is one that this rank could have made."""
    key = copy.key
    if type(copy) is m.TileCopy and len(copy.counts) != len(key.readers):
        return False
    return _KIND_BY_TYPE.get(type(copy)) is key.kind and _may_send(rank, key)


def _may_send(rank: int, key: m.Key) -> bool:
    """Whether the key is one that this rank could have made."""
    kinds = _KINDS_OF_OTHER_RANKS if rank else _KINDS_OF_FIRST_RANK
    return key.partition == rank and key.kind in kinds and not key.pipeline and key.step <= m.MAX_STEP
