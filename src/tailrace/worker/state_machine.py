"""The store as a state machine. It follows the scheduler's epochs, and routes each message to its part.

There is one recovery path. `Seal` stops all work and reports what is here. `Install` voids the work that
the new epoch does not build on, offers every item to its new holders, and resumes each analysis from its
committed state. A job comes or goes by `Amend`, which touches nothing of the other jobs.
"""

from collections.abc import Set
from typing import get_args

from tailrace.protocol.control.jobs import JobSpec, Timestamp
from tailrace.protocol.control.placement import Member, Placement, Watermark
from tailrace.protocol.control.progress_report import ContractSummary, ProgressReport
from tailrace.protocol.control.run_state import RunState
from tailrace.protocol.control.step_timings import TimingSummary
from tailrace.protocol.lateness import Lateness, sole_holders
from tailrace.protocol.state.legs import NO_LEG
from tailrace.protocol.state_machine import TICK_S, Ending, Link, Machine, Message, Payload, Pulse
from tailrace.protocol.timeouts import TIMEOUTS
from tailrace.protocol.wire import campaign_messages, differences, documents, states, tasks
from tailrace.protocol.wire import messages as m
from tailrace.protocol.wire.documents import Run
from tailrace.worker.cluster.departure import Departure, irreplaceable_data
from tailrace.worker.cluster.downloads import Downloads
from tailrace.worker.cluster.peers import Peers
from tailrace.worker.cluster.reachability import Reachability
from tailrace.worker.cluster.relay import Relay
from tailrace.worker.cluster.scheduler_link import SchedulerLink
from tailrace.worker.cluster.stand_in_link import StandInLink
from tailrace.worker.cluster.surveys import Surveys
from tailrace.worker.execution.engines import Engines
from tailrace.worker.execution.helpers import HelperManager
from tailrace.worker.execution.task_driver import Services
from tailrace.worker.ingest.control_links import ControlLinks
from tailrace.worker.ingest.lobby import Lobby
from tailrace.worker.ingest.ranks import Ranks
from tailrace.worker.ingest.timestamps import Timestamps, timestamp_of
from tailrace.worker.pipelines import Pipelines
from tailrace.worker.results.store import ResultStore
from tailrace.worker.results.takes import Takes
from tailrace.worker.storage import fencing
from tailrace.worker.storage.incoming_states import IncomingStates
from tailrace.worker.storage.programs import Programs
from tailrace.worker.storage.replicas import MADE_BY_STEPS, Item, Replicas
from tailrace.worker.view import View

_FROM_RANKS = m.Join | m.Attach | m.RankStatus | m.Have | m.Replicate | m.AnyCopy | m.Beat
_FROM_EXECUTORS = (
    tasks.Seat | tasks.Value | tasks.Carried | tasks.Rebuilt | states.Blob | tasks.Outcome | tasks.Finished
)
_FROM_OTHERS = (
    m.Routed
    | m.Hello
    | m.LinkReport
    | m.Want
    | m.Got
    | m.Saved
    | m.StateCopies
    | m.NextState
    | m.Concluded
    | Timestamp
    | ProgressReport
    | m.Poll
    | m.Take
    | m.Leading
    | m.CouldLead
    | campaign_messages.AskState
    | campaign_messages.GiveState
)
_ROUTINE = frozenset(get_args(_FROM_RANKS | _FROM_EXECUTORS | _FROM_OTHERS))
"""These messages come often, and do not by themselves call for a review."""


class Store(Machine):
    """A worker's main process, without its I/O. `worker/process.py` has its shell."""

    def __init__(self, member: Member) -> None:
        super().__init__()
        self.member, self.pulse = member, Pulse(member.id, ())
        self._lateness = Lateness()
        self.view = View(Placement(), RunState(), member.id, {}, {})
        self.departure = Departure(self)
        self.stand_in = StandInLink(self, member)
        self.timings = TimingSummary()
        """How long this worker takes over a step. The shell measures and sets it."""
        self.phase_ticks = 0
        """Added to `ticks`, it gives a count that all workers share. The shell sets it by the wall clock."""
        self.waiting_links: Set[Link] = frozenset()
        """Those on which another worker waits for this one's grant."""
        self.hopeless_links: Set[Link] = frozenset()
        """The links on which every try comes damaged. The shell sets it before each tick."""
        self.refusal = ""
        """Why the scheduler will not have this worker."""
        self._sealed = 0
        """The epoch of the latest seal, which is the only one that the store will install."""
        self._documents: dict[str, Payload] = {}
        self._specs: dict[int, JobSpec] = {}
        self._scheduler_link = SchedulerLink(self)
        self.lobby = Lobby(self, self._scheduler_link)
        self._downloads = Downloads(self, self._scheduler_link, self._from_scheduler, self._find_download)
        self._encoded_placement: Payload = b""
        """The message that brought its placement, which the next `Difference` builds on."""
        self._for_peers: dict[str, tuple[Message, Payload]] = {}
        """By its name, the `Difference` that began this epoch."""
        self._timestamps = Timestamps()
        self._reachability = Reachability(self, member, self.view)
        self._peers = Peers(self, self._reachability, self.view)
        self._surveys = Surveys(self)
        self._replicas = Replicas(
            self, self._peers, self.view, added=self._added, replicated=self._replicated
        )
        self._control_links = ControlLinks(self, self._peers, self.view)
        self._ranks = Ranks(self, self._control_links, self._replicas, self.view)
        self._results = ResultStore(self, self._replicas, self.view)
        self._takes = Takes(self, self._replicas)
        self._programs = Programs(self._replicas, self.view, self._tell)
        self._helpers = HelperManager(self, self._replicas, self.view, self._tell)
        services = Services(
            self,
            self._replicas,
            self._ranks,
            self._programs,
            self._helpers,
            self._timestamps,
            self._tell,
            Engines(self),
        )
        self.pipelines = Pipelines(services, self._results, self.view)
        self._relay: Relay | None = None
        self._voted_before = 0
        """As in the latest relay that a seal has ended."""
        self._incoming = IncomingStates(self, self._replicas, self.pipelines.executor_of)
        self._flushed = (0, 0.0)
        """The epoch and the time of the latest flush, by which the next one times an install."""
        self._stirred: set[int] = set()
        """The pipelines for which something has come that may let them commit, or their readers read."""
        self._has_published = self._has_committed = False
        """Whether `publish` has had work since the last flush, and whether that calls for a new report."""
        self._needs_review = False
        """Whether to look at every pipeline and build a new progress report, which is costly."""

    @property
    def running(self) -> bool:
        return not self.view.is_sealed

    @property
    def suspects(self) -> list[str]:
        return self._peers.suspects()

    @property
    def is_drained(self) -> bool:
        """Whether it is on the bench, and others have taken over everything that it held."""
        return not (self.view.serving or self._replicas.items or self._replicas.results)

    @property
    def is_between_steps(self) -> bool:
        """Whether all is well, and every step that the ranks are known to have put is committed."""
        schedule = self.view.run_state.schedule
        is_done = min(schedule.uncommitted, default=schedule.reached) >= schedule.reached
        return is_done and self._is_steady and not self._scheduler_link.stale_ticks

    @property
    def leaving(self) -> bool:
        return self.departure.is_wanted

    @property
    def last_copies(self) -> str:
        """Names something that must not be lost, and of which this worker may hold the last copy."""
        if self.is_drained or self.departure.is_released:
            return ""
        return irreplaceable_data(self.view.placement, self._results.followed)

    @property
    def _has_scheduler(self) -> bool:
        """Whether a scheduler answers, or a stand-in could take its place."""
        return self._scheduler_link.is_answered or any(peer.stand_in for peer in self.view.placement.members)

    @property
    def may_leave(self) -> bool:
        is_handing_over = self.departure.is_handing_over(self.view, has_scheduler=self._has_scheduler)
        return bool(self.refusal) or not (self.last_copies or is_handing_over)

    def leads_to_rank(self, link: Link) -> bool:
        return self._ranks.owns(link)

    def is_summoned_by(self, probe: m.Probe) -> bool:
        """Whether to take the probe's sender for the scheduler, whatever the contact file says."""
        return probe.member == self.member.id and probe.epoch > self._sealed

    def leave(self) -> None:
        self.departure.is_wanted = True
        self._scheduler_link.tell_once(self._registration())

    def _registration(self) -> m.Register:
        is_installed = 0 < self._sealed == self.view.epoch
        return m.Register(self.member, self._sealed + is_installed, self.leaving, self.view.placement.cluster)

    def receive(self, link: Link, message: Message, payload: Payload) -> None:
        if self._peers.stops_at_fence(link, message):
            return
        if type(message) not in _ROUTINE:
            self._needs_review = True
        if type(message) is m.Ping and self._ranks.owns(link):
            self._scheduler_link.tell_once(message)
        elif self._ranks.owns(link):
            self._ranks.receive(link, message, payload, type(message) is m.Complaint and self._stale)
        elif link in self._reachability.probes:
            self._reachability.answered(link)
        elif link in self.lobby.links:
            self.lobby.receive(link, message)
        elif type(message) is tasks.Rebuilt and self.pipelines.owns(link):
            self._incoming.note_rebuilt(message, payload)
        elif self.pipelines.owns(link):
            self.pipelines.from_executor(link, message, payload)
        elif link in self._surveys.links and isinstance(message, m.WorkerStats):
            self._surveys.hear(link, message)
        elif link in self.departure.probes and isinstance(message, m.WorkerStats):
            self.departure.hear(link, message)
        elif self._helpers.owns(link):
            self._helpers.receive(link, message, payload)
        elif link in self._peers.workers:
            self._from_peer(link, message, payload)
        elif link in (self._scheduler_link.link, self._downloads.link):
            self._downloads.receive(message, payload)
        elif not self._peers.holds_back(link, message, payload):
            self._from_stranger(link, message, payload)

    def closed(self, link: Link, ending: Ending) -> None:
        self._needs_review |= link not in self.lobby.links  # Each rank closes one as its run begins.
        if link == self._scheduler_link.link:
            self._scheduler_link.closed()
            self._downloads.abandon()
        elif link == self._scheduler_link.reach_link:
            self._scheduler_link.reach_link_closed()
        elif self._ranks.owns(link):
            self._ranks.closed(link, ending)
        elif link in self.lobby.links:
            self.lobby.closed(link)
        elif self.pipelines.owns(link):
            self.pipelines.closed(link)
        elif link in self._peers.workers:
            self._ranks.lost_witness(self._peers.workers[link])
        self._peers.closed(link)
        self._reachability.probes.pop(link, None)
        self.departure.probes.discard(link)
        self._incoming.closed(link)
        self._replicas.closed(link)
        self._results.closed(link)
        self._takes.closed(link)
        self._helpers.closed(link)
        self._downloads.closed(link)
        self._surveys.closed(link)
        self.stand_in.closed(link, ending)

    def watch(self, heard: Set[Link]) -> None:
        # What changes merely with time, such as a silence or a timing, can wait for a heartbeat.
        is_due = self._ranks.has_changed or self._results.owes_answer or self.ticks % TIMEOUTS.beat == 0
        if is_due or not self._is_steady:
            self._needs_review = True
        elif self._relay:
            self._relay.pass_up(self._scheduler_link.link)
        self._scheduler_link.watch(
            self.running,
            owes_run_state=bool(self._unannounced_commits()),
            has_lost_peer=bool(self._relay and self.suspects),
        )
        if self._scheduler_link.is_dead:
            self._drop_scheduler_link()
        self._downloads.watch(heard)
        is_sending = not (self.is_drained or self.suspects or self._scheduler_link.stale_ticks)
        self.departure.watch(
            self.view,
            is_sending=is_sending,
            has_results=bool(self._replicas.results),
            has_scheduler=self._has_scheduler,
        )
        self.stand_in.watch_cluster(
            is_stale=self._stale,
            has_scheduler=self._scheduler_link.is_answered,
            has_ranks=self.lobby.has_ranks or self._reachability.hears_ranks,
        )
        controls = self._control_links.attached.keys() & heard
        has_piece = any(map(self._ranks.owns, heard - controls))
        pulses, leader = self._reachability.pulses, self.stand_in.leading.leader
        pulses.watch(self.pulse_counts, leader, has_rank_beat=bool(controls))
        missed_pulses = pulses.missed(leader) if self.view.complete_in else 0
        self.stand_in.watch(self.view.placement, self._reachability.round_trip_ticks, missed_pulses)
        self._peers.watch_damage(self.hopeless_links)
        self._peers.excuse(self.waiting_links)
        self._sift_excuses()
        for link in self._peers.watch(heard, has_piece=has_piece, has_rank_beat=bool(controls)):
            self.hangup(link)
            self.closed(link, Ending.UNKNOWN)
        self._scheduler_link.tell_reach(self._reachability.measured(has_able_stand_in=self.stand_in.is_able))
        self._ranks.watch(heard, self._stale, self.ticks + self.phase_ticks)
        self._replicas.watch()
        self._incoming.watch()
        self._helpers.watch()
        self._surveys.watch()
        if self.running:
            self.pipelines.load_fetched()
        if self.running and self.ticks % TIMEOUTS.beat == 0:
            self.pipelines.report_losses()
            for unreachable in self._control_links.upheld_complaints():
                self._tell(unreachable.primary, unreachable, b"")

    def _sift_excuses(self) -> None:
        """A sealed worker does not know who is left, so the scheduler alone decides whom to wait for."""
        placement, needed = self.view.placement, set[str]()
        if self.view.is_sealed:
            needed.update(self.excuses)
        elif self.excuses and not self.view.run_state.complete:
            needed = sole_holders(placement.former_holders, {member.id for member in placement.members})
        self.excuses = self._lateness.sift(self.excuses, placement.members, needed)

    def publish(self) -> None:
        """The parts of `advance` that a step waits for. A shell may run them first, and send the messages."""
        self._publish_results()
        self._ranks.pauses.end_if_due(self.view)

    def _publish_results(self) -> None:
        self.pipelines.carry_states()
        if self._stirred and not self._needs_review and self._is_steady:
            self._has_committed |= self.pipelines.commit(sorted(self._stirred))
            stirred, self._stirred, self._has_published = self._stirred, set(), True
            self._results.answer(self.running, self._stale, stirred)

    def advance(self, now: float) -> None:
        if self.view.epoch != self._flushed[0]:
            self._reachability.install_ticks = round((now - self._flushed[1]) / TICK_S)
        self._flushed = (self.view.epoch, now)
        if self._scheduler_link.link is None and not self.refusal:
            self._scheduler_link.dial_if_due(self._registration())
        self.lobby.report()
        self._takes.answer(self.view)
        self._publish_results()
        if self._needs_review or (self._stirred and not self._is_steady):
            self._review()
        elif self._relay and (self._has_published or self._ranks.has_news or not self._relay.is_merged):
            if self._has_committed or self._ranks.has_news:
                self._relay.report(self._progress())
            self._pass_up(self._relay)
        self._has_published = self._has_committed = False
        self._ranks.pauses.end_if_due(self.view)  # It comes last, so the readers are answered first.

    def _review(self) -> None:
        self._replicas.announce_more()
        if self.running:
            self._helpers.advance(self._scheduler_link.link, self.pipelines.recalling())
            self.pipelines.carry_states()
        self.pipelines.commit(self.pipelines.coordinators)
        self._needs_review, self._stirred = False, set()
        if self._relay:
            self._relay.report(self._progress())
            self._pass_up(self._relay)
        if self._relay and (broken := self._peers.broken()):
            self._scheduler_link.tell_once(m.Broken(self.view.epoch, broken))
        elif self.leaving and not self._relay and self.suspects:
            self._scheduler_link.tell_once(m.Stalled(self.view.epoch))
        if self.view.epoch and self.is_drained:
            self._scheduler_link.tell_once(m.Drained(self.view.epoch))
        self._results.answer(self.running, self._stale)

    def _pass_up(self, relay: Relay) -> None:
        relay.pass_up(self._scheduler_link.link)
        # A scheduler seals when it loses a worker, so no further run state can come in this epoch.
        if not self._scheduler_link.is_answered and (watermarks := self._unannounced_commits()):
            self._commit(m.Committed(self.view.committed | watermarks))

    @property
    def _is_steady(self) -> bool:
        """Whether no copy is moving, and no analysis is being prepared. Any event may take those further."""
        own = self._relay.own if self._relay else None
        is_reported_so = own is not None and own.settled and not own.pipelines.loading
        return is_reported_so and self._replicas.settled and self._helpers.is_idle

    @property
    def _stale(self) -> bool:
        """Whether the cluster may have gone on without this worker."""
        return self._scheduler_link.stale_ticks > TIMEOUTS.suspect or bool(
            self._peers.suspects(TIMEOUTS.uneasy)
        )

    def _from_scheduler(self, message: Message, payload: Payload) -> None:
        # A worker that waits for an epoch has its lobby answered, and must not think itself up to date.
        if self._scheduler_link.is_answered or not isinstance(message, m.LobbyAnswers):
            self._scheduler_link.heard()
        match message:
            case RunState() if self._relay:
                self._follow(message)
            case m.Seal() if message.epoch >= self._sealed and message.epoch > self.view.epoch:
                reach = self._reachability.measured(has_able_stand_in=self.stand_in.is_able)
                was_running = self.running
                self._seal(message.epoch)
                self._scheduler_link.report(self._report(message, reach, was_running=was_running))
            case m.Difference() if message.base in ("", self.view.placement.name):
                self._take_placement(message, payload)
            case m.Echo():
                self._scheduler_link.tell(message)
            case m.Unreachable(self.view.epoch) if (link := self._scheduler_link.link) is not None:
                self._ranks.check_complaint(link, message)
            case m.LobbyAnswers():
                self.lobby.hand_out(message)
            case m.Ping():
                self._control_links.ping()
            case m.Beat():
                self._scheduler_link.note_postponed_seal()
                self.departure.postpone()
            case m.Wait(fatal=True):
                self.refusal = message.reason
            case m.Wait():  # It applies again on a new link.
                self._drop_scheduler_link()
            case m.Drained() if message.epoch == self.view.epoch:
                self.departure.is_released = True
            case m.Fetch(self.view.placement.name):
                self._scheduler_link.tell(m.Fetched(message.name), self._encoded_placement)
            case m.Fetch():
                self._scheduler_link.tell(m.Fetched(message.name), self._documents.get(message.name, b""))
            case m.Fetched():
                self._documents[message.name] = payload

    def _take_placement(self, difference: m.Difference, payload: Payload) -> None:
        encoded = differences.apply(self._encoded_placement if difference.base else b"", payload)
        match differences.decode(encoded):
            case m.Install() as install if install.placement.epoch == self._sealed:
                self._encoded_placement, self._for_peers = encoded, {difference.name: (difference, payload)}
                if not difference.base:  # It has missed the placement before this one.
                    self._peers.drop_spares()
                self._install(install)
            case m.Amend(placement) if self.running and placement.epoch == self.view.epoch:
                self._encoded_placement = encoded
                self._amend(placement)

    def _report(self, seal: m.Seal, reach: m.Reach, *, was_running: bool) -> m.Report:
        placement, run_state = self.view.placement.heading, self.view.run_state
        if placement.name == seal.placement and run_state.schedule.serial <= seal.serial:
            run_state = RunState()
        watermarks, timestamps = self._results.watermarks(), self._held_timestamps()
        names, delivered = list(self._documents), self._ranks.delivered_steps()
        closed = self._control_links.closed_ranks()
        return m.Report(
            seal.epoch,
            placement,
            m.PackedRunState.of(run_state),
            watermarks,
            names,
            reach,
            timestamps,
            delivered,
            closed,
            sent_bytes=self.pipelines.bytes_by_rank(),
            particle_bytes=self.pipelines.particle_bytes(),
            voted_before=self._voted_before,
            was_running=was_running,
        )

    def _find_download(self, name: str) -> tuple[Message, Payload] | None:
        if name in self._documents:
            return m.Fetched(name), self._documents[name]
        return self._for_peers.get(name)

    def _from_peer(self, link: Link, message: Message, payload: Payload) -> None:
        worker = self._peers.workers[link]
        match message:
            case m.ItemCopy(m.Key(m.Kind.PROGRAM) as key):
                if not self._programs.receive(message, payload):
                    self._replicas.take(link, [(message, payload, {})])
                if not self._programs.awaits_fragment(key.pipeline):
                    self.pipelines.load_fetched()
            case states.Blob():
                self._incoming.add_blob(link, message, payload)
            case m.ItemCopy():
                self._replicas.take(link, [(message, payload, {})])
            case m.StateCopies():
                self._incoming.add(link, message, payload)
            case m.Beat():
                self._peers.hear_beat(link, message)
            case m.Goodbye():
                self.closed(link, Ending.UNKNOWN)
                self._peers.set_aside(link, worker)
            case m.Got():
                self._needs_review |= not self._replicas.settled
                self._replicas.confirm(worker, message.keys)
            case m.Have():
                self._needs_review = True
                self.send(link, m.Got(self._replicas.consider(link, message, shared=not message.is_leftover)))
            case m.Want():
                self._replicas.supply(link, message.keys)
            case m.Lack():
                self._programs.lacking(message.keys)
                self._replicas.ask_elsewhere(link, message.keys)
            case m.Alive():
                self._control_links.forget_closed(message.ranks)
            case m.Unreachable(self.view.epoch, self.view.me):
                self._ranks.check_complaint(link, message)
            case m.Unreachable(self.view.epoch):
                self._scheduler_link.tell(message)
            case m.LinkReport():
                self._ranks.take_link_report(worker, message)
            case RunState() if self._relay:
                self._follow(message)
            case m.Committed() if self._relay:
                self._commit(message)
            case ProgressReport() if self._relay:
                self._relay.hear(worker, message)
            case Timestamp() if self._relay:
                self._timestamp(message)
            case _:
                self._tell(self.view.me, message, payload)

    def _from_stranger(self, link: Link, message: Message, payload: Payload) -> None:
        match message:
            case m.Hello():
                self._peers.greet(link, message, self._sealed)
            case m.Echo():
                self.send(link, message, payload)
            case m.Leading():
                self.stand_in.hear(link, message)
            case m.CouldLead():
                self.stand_in.hear_beat(link, message)
            case m.Join():
                self.lobby.receive(link, message)
            case m.Attach():
                self._ranks.attach(link, message)
            case m.Pull():
                self._downloads.request(link, message)
            case m.ProbeGroup():
                self._surveys.begin(link, message, self.view.workers)
            case m.Poll():
                self._stirred.add(message.pipeline)
                self._results.poll(link, message)
            case campaign_messages.Recorded():
                self._results.note_recorded(message)
                self.send(link, m.Reply())
            case m.Upload():
                self.send(link, self._programs.upload(message, payload))
            case m.Take():
                self._takes.enter(link, message)
            case campaign_messages.Write():
                self._helpers.write(link, message)
            case m.Probe(epoch):
                self.send(link, self._stats(message))
                if self.is_summoned_by(message) and self._scheduler_link.note_missed(epoch):
                    self._drop_scheduler_link()

    def _drop_scheduler_link(self) -> None:
        if (link := self._scheduler_link.link) is not None:
            self.hangup(link)
            self.closed(link, Ending.UNKNOWN)

    def _stats(self, probe: m.Probe) -> m.WorkerStats:
        """Returns the answer to a `Probe`. The shell fills in what has to be measured."""
        merged = self._relay.merged if self._relay else None
        return m.WorkerStats(
            running=self.running,
            run_state=self.view.run_state if probe.with_run_state else None,
            stall_s=merged.stall_s if merged else 0.0,
            received_bytes=self._ranks.received_bytes,
            memory_bytes=0,
            cpu_s=0.0,
            member=self.member.id,
            version=self.view.placement.version,
            stale=self._scheduler_link.stale_ticks > TIMEOUTS.retry,
            silent_ranks=self._ranks.silent(),
            garbled_ranks=self._ranks.on_bulk_links(self.hopeless_links),
            checkpoint=self._timestamps.latest_checkpoint,
            heard_leader=self.stand_in.heard_leader,
            hears_ranks=self._reachability.hears_ranks,
            has_open_run=bool(self.view.run) and self.view.run_state.is_open,
            ending_run=self.view.placement.run if self._ranks.has_any_left else NO_LEG,
            is_leaving=self.leaving,
            schedulers=self.view.placement.schedulers,
            doubted=[*self._reachability.pulses.doubted()],
            waiting_simulations=self.lobby.waiting_simulations(self.view.run),
        )

    def _tell(self, worker: int, message: Message, payload: Payload) -> None:
        """Sends a message to a worker, or handles it at once if that worker is this one."""
        if worker != self.view.me:
            self.send(self._peers.link(worker, payload), message, payload)
            return
        match message:
            case m.Routed() | m.NextState() | m.Concluded():
                self.pipelines.from_worker(message, payload)
            case m.StepEnded() | m.Saved():
                self._stirred.add(message.pipeline)
                self.pipelines.from_worker(message, payload)
            case m.Upload():
                self._programs.upload(message, payload)
            case campaign_messages.AskState() | campaign_messages.GiveState():
                self._helpers.lend(message, payload)

    def _seal(self, epoch: int) -> None:
        if self._relay:
            self._voted_before = self._relay.voted_before
        self._sealed, self._relay = epoch, None
        self.view.seal()
        self.pipelines.seal()
        self._scheduler_link.forget_told()
        self._peers.seal()
        self._incoming.seal()
        self._replicas.seal()

    def _install(self, install: m.Install) -> None:
        placement, before = install.placement, self.view
        self._open_documents(placement)
        runs = {
            leg: before.runs.get(leg) or documents.unpack(self._documents[str(leg)], Run)
            for leg in {placement.run, *(job.run for job in placement.running())} - {NO_LEG}
        }
        view = self.view = View(placement, install.run_state, self.member.id, runs, self._specs)
        self.timings = TimingSummary()
        self._timestamps.clear(new_run=placement.run != before.placement.run)
        self._peers.install(view)
        everyone = tuple(worker.address for worker in view.workers)  # It compares the others with itself too.
        self.pulse = Pulse(self.member.id, self._reachability.pulses.watchers, everyone)
        is_root = view.me == placement.root and placement.schedulers
        self._scheduler_link.dial_reach_link(placement.schedulers[0] if is_root else None)
        self.departure.install(placement)
        self._relay = Relay(self, self._peers, view) if view.serving else None
        self._replicas.install(view, fencing.rule(before, view))
        self._results.install(view)
        self._control_links.inherit_closed(view, install.closed)
        self._ranks.install(view)
        self._start_analyses(afresh=True)
        for item in list(self._replicas.items.values()):
            if item.copy.key.kind is m.Kind.TIMESTAMP:
                self._added(item)
        for link, message, payload in self._peers.early():
            self.receive(link, message, payload)

    def _amend(self, placement: Placement) -> None:
        forgotten = self.view.pipelines.keys() - placement.pipelines().keys()
        self._open_documents(placement)
        self.view.amend(placement, self._specs)
        self._replicas.collect()
        if forgotten:
            self._replicas.forget_results()
        self._results.install(self.view)
        self._start_analyses(afresh=False)
        self._ranks.amend()

    def _open_documents(self, placement: Placement) -> None:
        self._documents = {name: self._documents[name] for name in placement.documents()}
        self._specs = {
            job.id: self._specs.get(job.id) or documents.unpack(self._documents[job.document], JobSpec)
            for job in placement.running()
        }

    def _start_analyses(self, *, afresh: bool) -> None:
        self._programs.install(self.view)
        self._helpers.install(self.view, self._documents)
        self.pipelines.start(self.view, afresh=afresh)

    def _follow(self, run_state: RunState) -> None:
        """Adopts a new run state, passes it on to workers and ranks, and drops what it has made obsolete."""
        assert self._relay
        if run_state.schedule.epoch != self.view.epoch:
            return
        before = self.view.run_state.schedule
        self.view.follow(run_state)
        self._relay.pass_down(run_state)
        self._ranks.announce(before)
        self.pipelines.follow_run_state()
        self._replicas.collect()
        self._timestamps.drop_expired(run_state.schedule)

    def _unannounced_commits(self) -> dict[int, Watermark]:
        """On the root: the watermarks that it has heard of, and that have yet to go down the tree."""
        view, merged = self.view, self._relay and self._relay.merged
        if not merged or view.me != view.placement.root:
            return {}
        return {
            pipeline: watermark
            for pipeline, watermark in merged.pipelines.watermarks.items()
            if (cursor := view.cursor(pipeline)) and cursor.watermark.step < watermark.step
        }

    def _commit(self, committed: m.Committed) -> None:
        """Drops the states that are left behind, which makes room for the next admitted steps."""
        assert self._relay
        self.view.commit(committed.watermarks)
        self._relay.pass_down(committed)
        self.pipelines.follow_run_state()
        self._replicas.collect()

    def _timestamp(self, timestamp: Timestamp) -> None:
        assert self._relay
        self._timestamps.add(timestamp)
        self._stirred.update(self.pipelines.coordinators)
        self._relay.pass_down(timestamp)
        self.pipelines.on_timestamp(timestamp)

    def _held_timestamps(self) -> list[Timestamp]:
        copies = (item.copy for item in self._replicas.items.values())
        return [timestamp_of(copy) for copy in copies if isinstance(copy, m.TimestampCopy)]

    def _added(self, item: Item) -> None:
        key = item.copy.key
        if key.kind in MADE_BY_STEPS:
            self._stirred.add(key.pipeline)
        elif key.kind is m.Kind.TIMESTAMP:  # The root tells the scheduler at once that a step has begun.
            self._ranks.has_news |= self.view.me == self.view.placement.root
        elif key.kind is not m.Kind.PIECE:
            self._needs_review = True
        self._ranks.note(item.copy)
        if isinstance(item.copy, m.EndMarkerCopy):
            self._timestamps.note_rise(item.copy.rise)
        if key.kind is m.Kind.RESULT:
            self._results.added(item)
        elif isinstance(item.copy, m.TimestampCopy):
            if self._relay and self.view.me == self.view.placement.root:
                self._timestamp(timestamp_of(item.copy))
        elif self.running:
            self.pipelines.added(item)

    def _replicated(self, key: m.Key) -> None:
        if key.pipeline:
            self._stirred.add(key.pipeline)
        if key.kind in (m.Kind.STATE, m.Kind.SHARD):
            if self.running:
                self.pipelines.replicated(key)
        elif key.kind is not m.Kind.RESULT:
            self._ranks.replicated(key)

    def _progress(self) -> ProgressReport:
        view, uploading = self.view, self.pipelines.replicate_programs()
        own = ProgressReport(
            epoch=view.epoch,
            serial=view.run_state.schedule.serial,
            own_serial=view.run_state.schedule.serial,
            revision=view.placement.revision,
            contracts=ContractSummary(answered=view.placement.revision, adopted=view.placement.revision),
            pipelines=self.pipelines.summary(uploading),
            settled=self._replicas.settled,
            timings=self.timings,
            clock=self._timestamps.clock if view.me == view.placement.root else None,
        )
        return own.merge(self._ranks.progress())
