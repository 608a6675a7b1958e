"""The scheduler as a state machine. It goes round three phases.

`Running`: an epoch is under way. The scheduler talks to the root of the relay tree alone, except to tell
every worker of a change of the jobs.

`Sealing`: the workers change, or ranks have to move. Every worker stops and reports, and the next placement
is worked out. A new scheduler begins here, and learns all from the reports.

`Appending`: the placement's workers go into the leadership log. It is then installed, unless another
scheduler has claimed the cluster.
"""

from collections.abc import Iterable, Set
from functools import cache

from msgspec.structs import replace

from tailrace.protocol.control.placement import Member, Placement
from tailrace.protocol.control.progress_report import ProgressReport
from tailrace.protocol.control.run_state import RunState
from tailrace.protocol.control.status import LAST_COPIES, SchedulerStatistics
from tailrace.protocol.lateness import sole_holders
from tailrace.protocol.state.legs import NO_LEG, Leg
from tailrace.protocol.state_machine import Ending, Link, Machine, Message, Payload
from tailrace.protocol.timeouts import TIMEOUTS
from tailrace.protocol.wire import campaign_messages
from tailrace.protocol.wire import messages as m
from tailrace.protocol.wire.documents import Run
from tailrace.scheduler import overview, redistribution
from tailrace.scheduler.broadcast import Broadcast
from tailrace.scheduler.flow import skips
from tailrace.scheduler.jobs.registry import JobRegistry
from tailrace.scheduler.jobs.requests import RequestHandler
from tailrace.scheduler.jobs.supervisor import Supervisor
from tailrace.scheduler.leadership.entries import Entry
from tailrace.scheduler.leadership.log import Log
from tailrace.scheduler.leadership.recipes import KeptRecipes
from tailrace.scheduler.leadership.sides import may_be_cut_off
from tailrace.scheduler.membership.absent_workers import AbsentWorkers
from tailrace.scheduler.membership.applicants import Applicants, refusal_of
from tailrace.scheduler.membership.rendezvous import MOST_LOBBIES, RUN_BEFORE, Rendezvous, is_rank_of
from tailrace.scheduler.membership.serving import needed_for_copies
from tailrace.scheduler.membership.silent_ranks import SilentRanks
from tailrace.scheduler.membership.workers import Membership, Worker, name_workers
from tailrace.scheduler.phases import Appending, Running
from tailrace.scheduler.rebalance import Balance
from tailrace.scheduler.recovery.reports import installed_epochs
from tailrace.scheduler.recovery.sealing import Sealing
from tailrace.scheduler.recovery.suspect_jobs import CRASHES_BEFORE_REQUESTS_WAIT
from tailrace.scheduler.recovery.takeover import Takeover
from tailrace.scheduler.regrouping import Regrouping
from tailrace.scheduler.step_boundaries import LONGEST_WAIT_TICKS, StepBoundaries

NEXT_PLACEMENT = "the workers to take up their work"
"""What the cluster waits for between two epochs, if nothing is in the way."""


class Scheduler(Machine):
    def __init__(self, claim: Entry, kept: KeptRecipes | None = None) -> None:
        """It leads from the log's entry `claim`. It takes on the `kept` recipes if no worker brings a job."""
        super().__init__()
        self.leader, self.log = claim.leader, Log(self, claim)
        self.placement = Placement()
        self.membership = Membership()
        self.registry = JobRegistry()
        self.absences = AbsentWorkers(self, claim.leader, lambda: self._epoch)
        self.epochs = 0
        self.unix_time = 0.0
        """Set by the shell, to label runs with."""
        self.is_stopping = False
        """Set by the shell, once an operator has stopped the cluster."""
        self.lobby_addresses: list[str] = []
        """The workers at which ranks are to join."""
        self.unheard_workers = frozenset[str]()
        """The stand-ins' workers that get no heartbeats, since they may be unable to reach this scheduler."""
        self._epoch, self._kept = claim.epoch, kept
        self._workers_epoch = 0
        """The least epoch that all workers can be sealed with, as they said when they came."""
        self._run_state = RunState()
        """The latest run state that was sent under the present placement."""
        self._own_release: tuple[Link, m.Drained] | None = None
        """What is owed to the leaving worker that keeps this very scheduler."""
        self._supervisor = Supervisor(self.registry)
        self._rendezvous, self._request_handler = (
            Rendezvous(self),
            RequestHandler(self, self.registry, self._supervisor),
        )
        self._broadcast = Broadcast(self, self.leader.address)
        self._takeover = Takeover(self, self.membership, self.registry, self._supervisor, self._broadcast)
        self.phase: Sealing | Appending | Running = Sealing(
            self, self.membership, self.absences, self.log, is_first=True
        )
        self.balance, self._boundaries = Balance(self.registry), StepBoundaries()
        self.applicants = Applicants(self)
        self._silent_ranks = SilentRanks(self, self._rendezvous, claim.leader.rank_timeout_ticks)
        self._regrouping = Regrouping(self, self.membership, self.absences, self.registry)
        self.absences.miss(claim.roster.holders)
        if claim.leader.is_left_over:  # They would have gone on, if this side were merely cut off.
            self.membership.able_stand_ins.update(host.id for host in claim.roster.stand_in_hosts)

    @property
    def is_deposed(self) -> bool:
        """Whether another scheduler has claimed the cluster. The shell then ends this one."""
        return self.log.latest.leader != self.leader

    @property
    def waiting_for(self) -> str:
        if not self.membership.workers:
            return "a worker"
        if isinstance(self.phase, Appending) and self.log.is_stalled:
            return f"the contact file's file system: {self.log.error or 'it does not answer'}"
        if awaited := self._awaited():
            return f"{name_workers(awaited)}, {LAST_COPIES}"
        if self.membership.are_all_leaving:
            return "another worker to take the leaving workers' data, or `tailrace stop`"
        if isinstance(self.phase, Sealing) and self.phase.awaits_rank:
            return "a rank, to show that the remaining workers are not themselves cut off"
        if isinstance(self.phase, Sealing) and self.phase.is_unanswered:
            return "an answer from any worker"
        if not isinstance(self.phase, Running):
            return NEXT_PLACEMENT
        run = self.registry.run
        if run is None or self.registry.ended or self._rendezvous.is_redistributing(run):
            return self._rendezvous.state.awaited
        return "" if self.placement.fed() else "a job"

    def recipes_to_keep(self) -> KeptRecipes:
        """There are none once an operator has stopped the cluster."""
        records = (
            [] if self.is_stopping else [n.for_next_cluster() for n in self.registry.table.records.values()]
        )
        names = [version.document for record in records for version in record.versions]
        known = self.registry.documents
        return KeptRecipes([record for record in records if record.versions], {n: known[n] for n in names})

    def receive(self, link: Link, message: Message, payload: Payload) -> None:
        if link in self.applicants.probes:
            self._welcome(*self.applicants.answered(link))
        elif link in self.applicants.downloading:
            if register := self.applicants.hear_downloader(link, message, self.registry.documents):
                self._register(link, register)
        elif self.absences.owns(link):
            self.absences.answered(link, message)
        elif isinstance(message, m.Reach) and (worker := self.membership.find(message.member)):
            self._hear_reach(worker, message)
        elif worker := self.membership.workers.get(link):
            self._from_worker(worker, message, payload)
        else:
            self._from_anyone(link, message, payload)

    def closed(self, link: Link, ending: Ending) -> None:
        self._request_handler.leave(link)
        self.applicants.leave(link)
        if link in self.applicants.probes:
            self.applicants.unanswered(link, ending)
        elif self.absences.owns(link):
            self.absences.closed(link, ending)
        elif link in self.membership.workers:
            self._lose(self.membership.remove(link))

    def watch(self, heard: Set[Link]) -> None:
        self.absences.watch()
        self._hear_excuses()
        if release := self._own_release:
            self._own_release = None
            self._release(*release)
        self.unheard_workers = self.phase.unheard_hosts() if isinstance(self.phase, Sealing) else frozenset()
        registry, obstacle = self.registry, ""
        match self.phase:
            case Sealing() | Appending():
                self._takeover.watch(heard)
                obstacle = self.waiting_for
                if obstacle != NEXT_PLACEMENT:
                    registry.admission.reasons.interruption = skips.WAITING + obstacle
            case Running() as phase:
                self._boundaries.watch(registry.admission.run_state.schedule, self.ticks)
                self.balance.watch(self.placement, self.ticks)
                is_lagging = self._request_handler.revision != self.placement.revision
                phase.watch(heard, registry.admission, is_lagging=is_lagging)
                if phase.complaints and self.ticks % TIMEOUTS.beat == 0:
                    self._pass_on_complaints(phase)
                if (phase.awaits_log or phase.batch.has_leavers) and self.ticks % TIMEOUTS.beat == 0:
                    self._reassure_leaving_workers()
                if failure := self._failure(phase):
                    self.membership.news.append(f"the epoch ends, because {failure}")
                    self.seal()
                    obstacle = self.waiting_for
                elif self._should_regroup(phase):
                    self._plan_seal(phase)
                    obstacle = NEXT_PLACEMENT
                elif not registry.may_make_way():
                    obstacle = RUN_BEFORE
        self.lobby_addresses = self.membership.sample_addresses(MOST_LOBBIES)
        if self._rendezvous.keep_only(self.membership.workers):
            self._silent_ranks.is_run_forming = False  # A rank that waited at the lost worker may be alive.
        self._rendezvous.watch()
        # Recordings outlive a cluster, and the time keeps its runs' ids apart from those of another.
        if run := self._rendezvous.form_run(
            Leg(f"{int(self.unix_time):x}{self._epoch:x}"), obstacle, self._next_leg
        ):
            self._silent_ranks.begin_run(run)
            self._supervisor.open(run if run.earlier_legs else replace(run, started=self.unix_time))
            self._takeover.refuse_suspects()
            self.seal()

    def advance(self, now: float) -> None:
        if self.is_deposed:
            return
        if self.is_stopping:
            if self.log.head.roster.members and not self.log.is_awaited:
                self.log.append(self.log.head.stopping())
            return
        if isinstance(self.phase, Appending):
            self.log.go_ahead_if_stalled()
            if not self.log.is_awaited:
                self._install(self.phase)
        if isinstance(self.phase, Running) and self.absences.has_lost_coordinators(self.placement):
            self.seal()
        if isinstance(self.phase, Running) and self.phase.awaits_log and self.log.is_checked:
            self.seal()
        if isinstance(self.phase, Running):
            self._run(self.phase, now)
        if isinstance(self.phase, Sealing) and not self.log.is_awaited:
            self._gather(self.phase)

    def seal(self) -> None:
        """Ends the epoch, unless that is already under way."""
        if isinstance(self.phase, Appending):
            self.phase.is_outdated = True
        elif isinstance(self.phase, Running):
            self.phase = Sealing(self, self.membership, self.absences, self.log)
            self._ask_all(self.phase)
            self.log.read_soon()  # The workers may have left for a successor.

    def _lose(self, worker: Worker) -> None:
        """A worker's link has closed. That ends the epoch at once only if the epoch counts on it."""
        name, placement = worker.member.id, self.placement
        self.membership.departed.add(name)
        needed = placement.members + self._awaited()
        if not isinstance(self.phase, Running) or any(member.id == name for member in needed):
            self.seal()
        elif all(member.id != name for member in placement.benched):
            self.phase.batch.discard(name)
        elif not self.membership.is_any_retiring(placement):  # A seal would begin their handovers again.
            self.phase.batch.add(name, self.ticks)

    @property
    def _has_steps(self) -> bool:
        """Whether the end of this epoch would hold some job's steps up."""
        return bool(self.registry.open_run and self.placement.fed() and not self._awaited())

    def _add_to_batch(self, worker: Worker) -> None:
        """Leaves a newcomer or a leaver to the next epoch. During a seal that is the one in the making.

        One that is held down would only go on the bench, so it waits until it may be recalled.
        """
        running, name = (
            self.phase.running if isinstance(self.phase, Appending) else self.phase,
            worker.member.id,
        )
        if not isinstance(running, Running):
            return
        if self._has_steps and not worker.leaving and self.membership.outages.of(name).holds(self.ticks):
            running.batch.discard(name)
        else:
            running.batch.add(name, self.ticks, is_leaver=worker.leaving)

    def _plan_seal(self, phase: Running) -> None:
        """Ends a working epoch, but only once a trial write has shown that the log has room for the next."""
        if not phase.awaits_log:
            phase.awaits_log = True
            self.log.check_soon()

    def _next_leg(self, joins: list[m.Join], verdict: Run | m.Wait) -> Run | m.Wait:
        is_ready = isinstance(self.phase, Running) and not self._supervisor.holds_leg()
        return redistribution.next_leg(self.registry, joins, verdict, is_cluster_ready=is_ready)

    def _ask_all(self, phase: Sealing) -> None:
        self._epoch = self.log.head.epoch
        phase.ask_all(self._seal_message(), self.placement)

    def _seal_message(self) -> m.Seal:
        return m.Seal(self._epoch, self.placement.name, self._run_state.schedule.serial)

    def _hear_excuses(self) -> None:
        """No timeout runs against a worker in the ticks that it is too busy to run."""
        members, late, needed = self.placement.members, self.excuses, set[str]()
        if late:
            present = {member.id for member in members if self.membership.find(member.id)}
            needed = sole_holders(self.absences.holders(self.placement), present)
        excuses = self.excuses = self.membership.lateness.sift(late, members, needed)
        self.membership.outages.put_off({n: late[n] for n in late.keys() - excuses.keys()}, self.ticks)
        if not excuses:
            return
        self.membership.excuse(excuses, self.ticks)
        busy = filter(None, map(self.membership.find, excuses))
        if isinstance(self.phase, Running):
            most_ticks = max(excuses.get(member.id, 0) for member in members)
            self.phase.excuse(excuses.get(members[self.placement.root].id, 0), most_ticks)
        elif isinstance(self.phase, Sealing) and any(worker.report is None for worker in busy):
            self.phase.note_delay()

    def _pass_on_complaints(self, phase: Running) -> None:
        """A primary returns those that it cannot explain."""
        for primary, machines in phase.complaints.items():
            if worker := self.membership.find(self.placement.members[primary].id):
                self.send(worker.link, m.Unreachable(self._epoch, primary, sorted(machines), is_firm=True))
        phase.complaints.clear()

    def _hear_reach(self, watcher: Worker, reach: m.Reach) -> None:
        """Asks a worker for an echo as soon as its pulse is missed, and seals once that has stopped."""
        if not watcher.is_taken_up:  # It is from before the worker's return, and nothing would correct it.
            return
        for name in sorted(reach.missed_pulses.keys() - watcher.reach.missed_pulses.keys()):
            if doubted := self.membership.find(name):
                self.send(doubted.link, m.Echo())
        is_urgent = reach.stopped - watcher.reach.stopped and isinstance(self.phase, Running)
        self.membership.note(watcher, reach, self.ticks)
        if is_urgent and (stopped := self.membership.stopped(self.placement)):
            names = name_workers([member for member in self.placement.members if member.id in stopped])
            self.membership.news.append(f"the epoch ends, because the pulse of {names} has stopped")
            self.seal()

    def _from_worker(self, worker: Worker, message: Message, payload: Payload) -> None:
        name = worker.member.id
        match message, self.phase:
            case m.Fetched(document), _:
                self.registry.documents[document] = payload
            case m.Echo(), _:
                worker.answered_at = self.ticks
            case m.Register(leaving=leaving), _ if self._has_steps:
                worker.leaving = leaving
                self._add_to_batch(worker)
            case m.Register(leaving=leaving), Running() as running:
                worker.leaving = leaving
                self._plan_seal(running)
            case m.Register(leaving=leaving), _:
                worker.leaving = leaving
                self.seal()
            case m.Report() as report, _ if 0 < report.placement.epoch < self.log.latest.fence:
                self.send(self.membership.remove(worker.link).link, m.Dismissed())
            case m.Report(epoch=self._epoch) as report, Sealing() as sealing:
                sealing.hear(worker, report)
            case m.Downloading(), Sealing() as sealing if worker.report is None:
                sealing.note_delay()
            case m.Downloading(), Running() as running:
                running.note_download(worker.link)
            case m.LobbyReport() as lobby_report, _:
                self._hear_lobby(worker, lobby_report)
            case m.Ping(), Sealing() as sealing:
                sealing.reaches_rank = True
            case ProgressReport(epoch=self._epoch) as progress, Running() as running:
                running.progress_reports.append(progress)
                if progress.revision != self._request_handler.revision:
                    self._request_handler.revision, running.lagging_ticks = progress.revision, 0
                if progress.revision == self.placement.revision:
                    self._broadcast.clear()
            case m.Pull() as pull, _:
                self._broadcast.answer(worker.link, pull)
            case campaign_messages.Compiled() as compiled, _:
                self._supervisor.note_compiled(compiled, payload, name, self.placement.epoch)
            case campaign_messages.Recalled() as recalled, Running() as running if any(
                member.id == name
                for member in self.placement.members  # Any other is in an earlier epoch.
            ):
                self._supervisor.origins.recalled[recalled.pipeline] = recalled
                self._plan_seal(running)
            case campaign_messages.Unreadable(pipeline, error), Running():
                self._supervisor.origins.note_unreadable(pipeline, error)
            case m.Broken(self._epoch, peers), Running() if not self.is_stopping:
                self.membership.broken = {(name, peer) for peer in peers}
                self.membership.news.append(
                    f"the epoch ends, because worker {worker.member.name} has lost a link"
                )
                self.seal()
            case m.Unreachable(self._epoch, primary, machines, is_firm), Running() if (
                is_firm
                or not self.membership.allowance_ticks([self.placement.members[primary].id], self.ticks)
            ):
                members = enumerate(self.placement.members)
                witness = next((i for i, member in members if member.id == name and i != primary), None)
                detours = self.membership.detours
                for machine in machines:
                    if not detours.doubts(self.placement, machine, primary, self.ticks) or is_firm:
                        detours.add(self.placement, machine, primary, witness, self.ticks)
            case m.Drained() as drained, _:
                self.absences.drained(name)
                self._release(worker.link, drained)
            case m.Stalled(self._epoch), Running() as running:
                running.stalled.add(worker.link)
                if any(worker.id == name for worker in self._awaited()):  # A new epoch dials the links again.
                    self.seal()

    def _from_anyone(self, link: Link, message: Message, payload: Payload) -> None:
        match message:
            case m.Register() if refusal := refusal_of(message, self.log.latest, self.placement):
                self.send(link, refusal)
            case m.Register() if message.epoch == 0:
                self.applicants.call_back(link, message)
            case m.Register():
                self._register(link, message)
            case m.Pull():
                self._broadcast.answer(link, message)
            case m.ListWorkers():
                self.send(link, m.WorkerList(self.lobby_addresses))
            case m.Describe():
                overview = self._overview(message.version)
                overview.run_state = self._run_state if message.with_run_state else None
                self.send(link, overview)
            case m.AskCounts():
                self.send(
                    link, m.Counted(SchedulerStatistics(0, 0, 0, 0, self.epochs, self.membership.evictions))
                )
            case m.Fetch(name) | m.Cancel(name) if (
                not self.epochs and str(name) not in self.registry.documents
            ):
                self.hangup(link)  # The workers may yet bring it, so the client should ask again.
            case m.Fetch():
                self.send(link, m.Fetched(message.name), self.registry.documents.get(message.name, b""))
            case (
                m.Submit()
                | campaign_messages.Propose()
                | campaign_messages.Pin()
                | campaign_messages.Forget()
                | campaign_messages.Follow()
                | m.Cancel()
                | m.Hold()
                | m.Steer()
            ):
                self._request_handler.enter(link, message, payload)
            case m.GiveUp(None):
                self._silent_ranks.give_up()
                self.send(link, m.Reply("" if self.placement.run else "there is no run"))
            case m.GiveUp(str(worker)):
                self.send(link, m.Reply(self.absences.give_up_by_name(worker)))

    def _welcome(self, link: Link, register: m.Register) -> None:
        known, placement = self.registry.documents, self.placement
        documents = {name: known[name] for name in placement.documents() & known.keys()}
        sources = [member.address for member in placement.members if self.membership.find(member.id)]
        if not self.applicants.start_download(link, register, documents, sources):
            self._register(link, register)

    def _register(self, link: Link, register: m.Register) -> None:
        """A worker speaks only on its newest link, but what it sent on an older one may come later."""
        if stale := self.membership.find(register.member.id):
            if stale.link > link:
                self.hangup(link)
                return
            self.hangup(stale.link)
            self._lose(self.membership.remove(stale.link))
        self.membership.add(Worker(link, register.member, register.leaving))
        self._workers_epoch = max(self._workers_epoch, register.epoch)
        if isinstance(self.phase, Sealing):
            self.phase.ask(self.membership.workers[link], self._seal_message())
        else:
            self.send(
                link, m.LobbyAnswers([], 0)
            )  # Ranks may be waiting there, and must not wait for its epoch.
            self._add_to_batch(self.membership.workers[link])

    def _hear_lobby(self, worker: Worker, report: m.LobbyReport) -> None:
        run, joins = self.registry.run, self._rendezvous.hear(worker.link, report)
        if isinstance(self.phase, Sealing) and run and any(is_rank_of(run, join) for join in joins):
            self.phase.reaches_rank = True
        elif isinstance(self.phase, Running) and report.came:
            self._direct([worker.link])

    def _direct(self, workers: Iterable[Link]) -> None:
        """Answers the ranks of the present run that wait at these workers."""
        placement, run = self.placement, self.registry.run
        if run is None:
            return

        @cache
        def directions_to(primary: int) -> m.Directions:
            holders = [placement.members[worker].address for worker in placement.pair(primary)]
            of_run = run.redistributions, run.launch
            return m.Directions(placement.run, placement.epoch, holders, *of_run, self.log.head.fence)

        def directions_for(join: m.Join) -> m.Directions:
            directions = directions_to(primary := placement.primaries[join.rank])
            if run.faults and join.rank == 0:
                directions = replace(directions, faults=run.faults)
            if join.unreachable == directions.holders[0] and isinstance(self.phase, Running):
                self.phase.complaints.setdefault(primary, set()).add(join.machine)
            return directions

        self._rendezvous.direct(run, workers, directions_for)

    def _failure(self, phase: Running) -> str:
        """Names a path that the epoch needs, and that has been silent for too long."""
        membership, placement = self.membership, self.placement
        # A run state passes through every worker before the root answers it.
        allowance_ticks = membership.allowance_ticks((member.id for member in placement.members), self.ticks)
        if phase.has_lost_root(allowance_ticks) and not membership.is_network_slow(placement):
            membership.broken = {("", placement.members[placement.root].id)}
            return "the root of the relay tree does not answer"
        if overdue := membership.overdue(placement, self.ticks):
            return f"{name_workers(overdue)} do not all hear each other"
        if membership.detours.has_begun(self.ticks):
            return "some ranks do not reach their primary"
        return "a change of the jobs does not arrive" if phase.has_lost_amendment(allowance_ticks) else ""

    def _should_regroup(self, phase: Running) -> bool:
        """Whether to make a planned change now. It normally waits for a boundary between steps."""
        if self.log.is_stalled:  # A seal would stop all work until the file system answers.
            return False
        is_good_time = self._boundaries.is_good_time(self.ticks) or bool(self._awaited())
        if self.balance.wants_move and (is_good_time or self.balance.is_behind):
            return True
        if is_good_time and self.registry.may_improve_placement():
            return True
        if (has_steps := self._has_steps) and not (self._has_settled or self._lacks_second_copies):
            return False
        if (batch := phase.batch).is_open:
            return batch.is_complete(self.ticks, has_steps=has_steps) and (is_good_time or batch.has_leavers)
        return is_good_time and (
            self._may_recall_a_worker() or self.membership.detours.has_ended(self.placement, self.ticks)
        )

    @property
    def _has_settled(self) -> bool:
        """Whether the epoch has lasted long enough to show any fault, and for its copies to move."""
        least_ticks = TIMEOUTS.failover if self.registry.admission.run_state.complete else LONGEST_WAIT_TICKS
        return self.ticks - self.membership.installed_at >= least_ticks

    @property
    def _lacks_second_copies(self) -> bool:
        """Whether a worker that does not serve would keep one fault from taking both copies."""
        serving = {member.id for member in self.placement.members}
        idle = [own.member for own in self.membership.workers.values() if own.member.id not in serving]
        return bool(idle and needed_for_copies(idle, [], self.placement))

    def _reassure_leaving_workers(self) -> None:
        """A worker whose request to leave brings no seal would otherwise take the scheduler for dead."""
        for worker in self.membership.workers.values():
            if worker.leaving and worker.is_taken_up:
                self.send(worker.link, m.Beat())

    def _release(self, link: Link, drained: m.Drained) -> None:
        """Lets a worker go. One that would take this scheduler with it first waits for another stand-in."""
        worker, hosts = self.membership.workers.get(link), self.log.latest.roster.stand_in_hosts
        is_own = worker is not None and worker.leaving and worker.member.stand_in == self.leader.address
        if is_own and hosts and self.membership.able_stand_ins.isdisjoint(host.id for host in hosts):
            self._own_release = link, drained
        else:
            self.send(link, drained)

    def _may_recall_a_worker(self) -> bool:
        placement = self.placement
        return len(self.membership.workers) > len(placement.members) and self.membership.would_change(
            placement, self.absences.holders(placement), self.ticks
        )

    def _run(self, phase: Running, now: float) -> None:
        """Applies the progress reports and the analysts' requests, and sends a run state if one is due.

        Planning a job for many ranks takes a while. So a turn ends once it has taken one on, and the next
        goes on from there. All those jobs share one amendment, unless the ranks move on meanwhile.
        """
        registry, admission = self.registry, self.registry.admission
        if not phase.is_taking_on_jobs:
            self._follow_progress(phase, now)
        known_jobs = set(registry.jobs)
        if self.log.latest.crashes < CRASHES_BEFORE_REQUESTS_WAIT:
            self._request_handler.serve(self.placement)
        self._supervisor.serve(self.placement, self.ticks)
        phase.is_taking_on_jobs = False
        if not known_jobs.issuperset(registry.jobs):
            self.ask_for_turn()
            phase.is_taking_on_jobs = not self._owes_offers(phase)
            if phase.is_taking_on_jobs:
                return
        if registry.table.revision != self.placement.revision:
            if (amended := registry.amend(self.placement)) is None and self.log.is_stalled:
                amended = registry.amend(self.placement, avoids_move=True)
                self._plan_seal(phase)
            if amended is None:
                self.seal()
                return
            self.placement = amended
            self._broadcast.amend(self.placement, registry.documents)
        if admission.needs_epoch and not self.log.is_stalled:
            self._plan_seal(phase)
        registry.follow_memory(self.placement)
        if admission.progress and (run_state := admission.publish(now)):
            self._run_state = run_state
            self.send(phase.root, run_state)

    def _owes_offers(self, phase: Running) -> bool:
        """Whether a job is running, and the ranks have put a step since the last run state."""
        run_state = self.registry.admission.run_state
        reached = max(
            [run_state.schedule.reached, *(progress.reached for progress in phase.progress_reports)]
        )
        is_any_running = any(not cursor.is_draining for cursor in run_state.cursors.values())
        return is_any_running and reached > self._run_state.schedule.reached

    def _follow_progress(self, phase: Running, now: float) -> None:
        registry, admission = self.registry, self.registry.admission
        awaited = self._awaited()
        admission.reasons.awaited = name_workers(awaited) if awaited else ""
        admission.declare_retiring(self.membership.are_all_leaving)
        for progress in phase.progress_reports if registry.run else ():
            if admission.progress and progress.own_serial > admission.progress.own_serial:
                phase.deaf_ticks = 0
            self.balance.hear(progress.timings, self.placement)
            admission.absorb(progress, now)
        phase.progress_reports.clear()
        if admission.progress and admission.progress.settled and not admission.run_state.complete:
            self.absences.settle(self.placement)
            if not awaited:
                admission.declare_complete()
            elif admission.progress.present and self._may_go_on_without(awaited):
                admission.await_workers()
        while phase.stalled and (admission.run_state.complete or not registry.run):
            self._release(phase.stalled.pop(), m.Drained(self._epoch))
        if admission.progress and admission.progress.present:
            self._silent_ranks.is_run_forming = False
        is_aborted = bool(admission.run_state.schedule.aborted)
        admission.give_up_ranks(self._silent_ranks.given_up(registry.run, is_aborted=is_aborted))
        registry.end_jobs()
        has_recovered = admission.run_state.complete or self.ticks > TIMEOUTS.rejoin
        if self.log.latest.crashes and has_recovered and not self.log.pending:
            self.log.append(replace(self.log.latest.next(), crashes=0))

    def _gather(self, phase: Sealing) -> None:
        """Takes in the reports on a seal, and works out the next placement once that is safe."""
        entry, takeover = self.log.head, self._takeover
        if self._workers_epoch > entry.epoch:  # Either the log was lost, or this append finds a successor.
            self.log.append(entry.next(beyond_epoch=self._workers_epoch))
            return
        if self._epoch < entry.epoch:
            self._ask_all(phase)
        if not phase.is_worth_a_look():
            return
        if (reports := self.membership.reports()) and (
            inherited := takeover.catch_up(reports, self.placement, self._run_state, entry)
        ):
            self.placement, self._run_state = inherited
            self.absences.inherit(self.placement)
            if self._run_state.complete:  # The placement still names the holders from before it was.
                self.absences.pairs.clear()
        # Workers start in groups, and those that a new log does not name may yet bring jobs.
        has_all = 0 < self.leader.all_workers <= len(self.membership.workers)
        is_early = self.ticks < TIMEOUTS.report and not (has_all or self.placement.documents())
        if takeover.is_under_way or is_early or not phase.has_expected_reports(self.placement):
            return
        has_ranks = bool(self.placement.run) and not self._run_state.vacated
        phase.look_for_the_missing(self.placement, self._rendezvous.machines(), has_ranks)
        if phase.may_end(self.placement):
            is_replacing = self._restore_recipes(entry.epoch) or phase.replaces_cluster(self.placement)
            before = self.balance.apply(self.placement, reports.values(), self.ticks)
            takeover.conclude(before, reports, phase)
            self._supervisor.origins.fall_back()
            self.phase = self._regrouping.prepare(before, reports, self.log)
            entry = entry.installing(self.phase.install.placement, installed_epochs(reports))
            self.log.append(entry.fencing() if is_replacing else entry)

    def _restore_recipes(self, epoch: int) -> bool:
        """Returns whether this cluster begins with the recipes of the one before it."""
        kept, self._kept = self._kept, None
        if not (kept and kept.records) or self.placement.revision:
            return False
        self.registry.documents.update(kept.documents)
        for record in kept.records:
            self._supervisor.restore(record, epoch)
            self.membership.news.append(f"job {record.name!r} goes on from the cluster before")
        return True

    def _awaited(self) -> list[Member]:
        """The silent workers without which the cluster cannot safely go on."""
        if isinstance(self.phase, Sealing):
            return self.phase.awaited(self.placement)
        return self.absences.awaited(self.placement)

    def _may_go_on_without(self, awaited: list[Member]) -> bool:
        """That may cost an analysis accepted steps, which only several lasting faults excuse."""
        side = self.placement.members + self.placement.benched
        are_long_gone = all(map(self.absences.is_long_gone, awaited))
        return are_long_gone and not may_be_cut_off(side, awaited, self.membership.able_stand_ins)

    def _install(self, phase: Appending) -> None:
        """Begins the epoch that the log now has, or that need not wait for it."""
        if self.log.pending:
            placement = replace(phase.install.placement, ahead_of=self.log.latest.roster.epoch)
            phase.install = replace(phase.install, placement=placement)
        self.placement, self._run_state = phase.install.placement, phase.install.run_state
        self.phase, self.membership.installed_at = phase.running, self.ticks
        self.epochs += 1
        self._broadcast.install(phase.install, self.registry.documents, phase.workers)
        if phase.is_outdated:
            self.seal()
            return
        self._direct(self.membership.workers)

    def _overview(self, known: tuple[int, int] | None) -> m.Overview:
        is_own, state = bool(self.epochs), self._rendezvous.state
        linked = self.membership.workers.values() if isinstance(self.phase, Running) else ()
        returned = {worker.member.id for worker in linked} if self.absences.absent else set()
        return m.Overview(
            self.placement if overview.supersedes(self.placement, known, is_own=is_own) else None,
            self.placement.run
            if is_own and overview.is_open(self.placement.run, self.registry, self._rendezvous)
            else NO_LEG,
            self.waiting_for,
            state.reason if state.fatal else "",
            self.absences.silences(returned),
            is_learning=overview.is_learning(self.placement, known, is_own=is_own),
            missing_readers=self._request_handler.gatherings.missing_readers(),
        )
