"""The scheduler as a state machine. The cluster is always in one of two phases.

`Running`: an epoch is under way. The scheduler talks to the root of the relay tree alone, except to tell
every worker of a change of the jobs.

`Sealing` (`recovery/sealing.py`): the workers change, or ranks have to move. Every worker stops and reports,
and the next placement is installed. A restarted scheduler begins here, and learns all from the reports.
"""

from collections.abc import Set
from dataclasses import dataclass, field
from math import inf

from msgspec.structs import replace

from tailrace.protocol.control.placement import Member, Placement
from tailrace.protocol.control.progress_report import ProgressReport
from tailrace.protocol.control.run_state import GivenUp, RunState
from tailrace.protocol.control.status import SchedulerStatistics
from tailrace.protocol.state_machine import Ending, Link, Machine, Message, Payload
from tailrace.protocol.timeouts import TIMEOUTS
from tailrace.protocol.wire import campaign_messages
from tailrace.protocol.wire import messages as m
from tailrace.scheduler.broadcast import Broadcast
from tailrace.scheduler.jobs.recipes import Campaigns
from tailrace.scheduler.jobs.registry import JobRegistry
from tailrace.scheduler.jobs.requests import RequestHandler
from tailrace.scheduler.membership.absent_workers import AbsentWorkers, departed_workers
from tailrace.scheduler.membership.rendezvous import Rendezvous, is_rank_of
from tailrace.scheduler.membership.workers import Membership, Worker, name_workers, priorities_of
from tailrace.scheduler.rebalance import Balance, StepBoundaries
from tailrace.scheduler.recovery import epochs
from tailrace.scheduler.recovery.sealing import Sealing
from tailrace.scheduler.recovery.takeover import Predecessor, Takeover


@dataclass
class Running:
    root: Link
    broadcast: Broadcast
    silent_ticks: int = 0
    """The ticks since the root last sent anything."""
    deaf_ticks: int = 0
    """The ticks since the root last showed that it hears the scheduler."""
    lagging_ticks: int = 0
    """The ticks for which some worker has lacked a change of the jobs, and the workers have taken up none."""
    progress_reports: list[ProgressReport] = field(default_factory=list)
    regroup_at: int | None = None
    """The tick at which newcomers get work. Workers come in groups, and one epoch serves them all."""
    stalled: set[Link] = field(default_factory=set)
    """The leaving workers whose handover has stalled. They may go once all copies are in their places."""
    rank_died_at: float = inf
    """When the workers first reported `RankSummary.died`."""


class Scheduler(Machine):
    def __init__(self, incarnation: int, lost_timeout_ticks: int | None, rank_timeout_ticks: int) -> None:
        """`incarnation` is the first epoch, from `epochs.new_term`."""
        super().__init__()
        self.placement = Placement()
        self.membership = Membership()
        self.registry = JobRegistry()
        self.absences = AbsentWorkers(self, lost_timeout_ticks, lambda: self._epoch)
        self.epochs = 0
        self.unix_time = 0.0
        """Set by the shell, to label runs with."""
        self.predecessor = Predecessor.NONE
        """Set by the shell, from the contact file that this scheduler replaces."""
        self.cluster = ""
        """Set by the shell: the id in this scheduler's contact file."""
        self.begins_empty = False
        """Set by the shell if that file did not exist, which is how an operator asks for an empty cluster."""
        self.ended_clusters = frozenset[str]()
        """Set by the shell: the clusters that are known to have had that file before it was removed."""
        self.led_at = inf
        """Set by the shell, if there is such a file: the latest time at which it named this scheduler."""
        self._epoch = incarnation
        self._rank_timeout_ticks = rank_timeout_ticks
        self._run_state = RunState()
        """The latest run state that was sent under the present placement."""
        self._campaigns = Campaigns(self.registry)
        self._rendezvous, self._request_handler = (
            Rendezvous(self),
            RequestHandler(self, self.registry, self._campaigns),
        )
        self._takeover = Takeover(self, self.membership, self.registry, self._rendezvous)
        self.phase: Sealing | Running = Sealing(self, self.membership, self.absences, self._takeover)
        self._balance, self._boundaries = Balance(self.registry), StepBoundaries()
        self._applicants: dict[Link, tuple[Link, m.Register]] = {}
        """New workers, by the link on which the scheduler is checking that it can reach them."""
        self._giving_up_until = 0
        """An operator has given up the ranks that are silent, and the workers have until this tick to act."""
        self._is_run_forming = False
        """Whether this scheduler has formed a run, some of whose ranks have yet to reach a worker."""

    @property
    def waiting_for(self) -> str:
        if not self.membership.workers:
            return "a worker"
        if awaited := self._awaited():
            return f"{name_workers(awaited)}, which may hold the only copies of some data"
        if all(worker.leaving for worker in self.membership.workers.values()):
            return "another worker to take the leaving workers' data, or `tailrace stop`"
        if self._takeover.awaits_ranks(self.placement):
            return "a rank, to show whether the lost workers went on alone"
        if self._awaits_old_workers and self.predecessor is Predecessor.SILENT:
            return "the workers of the earlier scheduler, whose machine is silent, to find this one"
        if isinstance(self.phase, Sealing):
            return "the workers to take up their work"
        if self.registry.admission.run_state.is_in_doubt:
            return "the ranks, to show that the part of the cluster which serves is not itself cut off"
        if self._has_heard_of_a_run:
            return "the workers of the simulation's run to find this scheduler"
        if self.registry.run is None or self.registry.ended:
            return self._rendezvous.state.awaited
        return "" if self.placement.fed() else "a job"

    def receive(self, link: Link, message: Message, payload: Payload) -> None:
        if link in self._applicants:
            self.hangup(link)
            self._register(*self._applicants.pop(link))
        elif self.absences.owns(link):
            self.absences.answered(link, message)
        elif worker := self.membership.workers.get(link):
            self._from_worker(worker, message, payload)
        else:
            self._from_anyone(link, message, payload)

    def closed(self, link: Link, ending: Ending) -> None:
        self._rendezvous.leave(link)
        self._request_handler.leave(link)
        self._applicants = {probe: each for probe, each in self._applicants.items() if each[0] != link}
        if link in self._applicants:
            asker, register = self._applicants.pop(link)
            reason = f"the scheduler cannot reach this worker at {register.member.address}"
            advice = "give it another --host or --interface"
            self.send(asker, m.Wait(f"{reason}: {advice}", fatal=ending is Ending.REFUSED))
        elif self.absences.owns(link):
            self.absences.closed(link, ending)
        elif worker := self.membership.workers.pop(link, None):
            self.membership.departed.add(worker.member.id)
            self.seal()

    def watch(self, heard: Set[Link]) -> None:
        self.absences.watch()
        registry, obstacle = self.registry, ""
        match self.phase:
            case Sealing():
                self._takeover.watch(heard)
                obstacle = self.waiting_for
            case Running() as phase:
                self._boundaries.watch(registry.admission.run_state.schedule, self.ticks)
                self._balance.watch(self.placement, self.ticks)
                self.membership.watch(registry.admission.run_state, self._awaited(), self.ticks)
                self._watch_root(phase, heard)
                self._watch_amendments(phase)
                if self._should_regroup(phase):
                    self.seal()
                    obstacle = self.waiting_for
                elif self._has_heard_of_a_run:
                    obstacle = self.waiting_for
                elif not registry.may_make_way():
                    obstacle = "the end of the run before it"
        # Recordings outlive a cluster, and the time keeps its runs' ids apart from those of another.
        if run := self._rendezvous.form_run(f"{int(self.unix_time):x}{self._epoch:x}", obstacle):
            self._giving_up_until, self._is_run_forming = 0, True
            is_sequel = any(
                each.cohort and each.instance == run.instances[0] for each in self._rendezvous.joins.values()
            )
            registry.open(replace(run, started=self.unix_time, is_sequel=is_sequel))
            self.seal()

    def advance(self, now: float) -> None:
        if isinstance(self.phase, Running):
            self._run(self.phase, now)
        if isinstance(self.phase, Sealing):
            self._gather(self.phase)

    def seal(self) -> None:
        """Ends the epoch, unless that is already under way."""
        if isinstance(self.phase, Running):
            self._begin_seal()

    def _begin_seal(self) -> None:
        self._epoch = epochs.after(self._epoch)
        if isinstance(self.phase, Running):
            self.phase = Sealing(self, self.membership, self.absences, self._takeover)
        self.phase.ask_all(self._epoch, self.placement)

    def _from_worker(self, worker: Worker, message: Message, payload: Payload) -> None:
        name = worker.member.id
        match message, self.phase:
            case m.Fetched(document), _:
                self.registry.documents[document] = payload
            case m.Register(leaving=leaving), _:
                worker.leaving = leaving
                self.seal()
            case m.Report(epoch=self._epoch) as report, Sealing() as sealing:
                sealing.hear(worker, report)
            case m.CheckedRanks() as checked, Sealing():
                self._takeover.note_checked(worker.link, checked)
            case ProgressReport(epoch=self._epoch) as progress, Running() as running:
                running.progress_reports.append(progress)
                if progress.revision != self._request_handler.revision:
                    self._request_handler.revision, running.lagging_ticks = progress.revision, 0
                if progress.revision == self.placement.revision:
                    running.broadcast.clear()
            case m.Pull() as pull, Running() as running:
                running.broadcast.answer(worker.link, pull)
            case campaign_messages.Compiled() as compiled, _:
                self._campaigns.note_compiled(compiled, payload, name, self.placement.epoch)
            case campaign_messages.Unreadable(pipeline, error), Running():
                self._campaigns.note_unreadable(pipeline, error)
            case m.Accuse(self._epoch, suspects, is_heard), Running():
                self.membership.has_bad_link |= is_heard
                self.membership.accuse(name, suspects)
                self.seal()
            case m.Unreachable(self._epoch, primary, machines), Running():
                witness = next((i for i, each in enumerate(self.placement.members) if each.id == name), None)
                for machine in machines:
                    self.membership.blocklist.detour(self.placement, machine, primary, witness, self.ticks)
            case m.Unfit(pipeline, error), Running():
                self._handle_unfit(worker, pipeline, error)
            case m.Drained() as drained, _:
                self.absences.drained(name)
                self.send(worker.link, drained)
            case m.Stalled(self._epoch), Running() as running:
                running.stalled.add(worker.link)
                if any(each.id == name for each in self._awaited()):  # A new epoch dials the links again.
                    self.seal()
            case m.CutOff(self._epoch), Running():
                worker.is_cut_off = True
            case m.Healed(self._epoch), Running():
                self.membership.note_healed(worker, self.placement, self.ticks)

    def _from_anyone(self, link: Link, message: Message, payload: Payload) -> None:
        match message:
            case m.Register() if refusal := self._refusal_of(message):
                self.send(link, refusal)
            case m.Register() if message.epoch == 0:
                probe = self.dial(message.member.address)
                self._applicants[probe] = (link, message)
                self.send(probe, m.Probe())
            case m.Register():
                self._register(link, message)
            case m.Join():
                self._rendezvous.enter(link, message)
                self._direct(link, message)
            case m.Unanswered(is_unanswered):
                self._rendezvous.note_unanswered(link, is_unanswered)
            case m.Describe():
                overview = self._overview(message.version)
                overview.run_state = self._run_state if message.with_run_state else None
                self.send(link, overview)
            case m.Count():
                self.send(
                    link, m.Counted(SchedulerStatistics(0, 0, 0, 0, self.epochs, self.membership.evictions))
                )
            case m.Fetch(name) | m.Cancel(name) if self._may_yet_learn_of(str(name)):
                self.hangup(link)  # The workers may yet bring it, so the client should ask again.
            case m.Fetch():
                self.send(link, m.Fetched(message.name), self.registry.documents.get(message.name, b""))
            case (
                m.Submit()
                | campaign_messages.Propose()
                | campaign_messages.Pin()
                | campaign_messages.Follow()
                | m.Cancel()
                | m.Hold()
                | m.Steer()
            ):
                self._request_handler.enter(link, message, payload)
            case m.GiveUp():
                self.send(link, m.Answer(self._give_up(message.worker)))

    def _refusal_of(self, register: m.Register) -> m.Wait | m.Dismissed | None:
        """Keeps out a worker of another cluster, unless its jobs are welcome because there are no others."""
        if register.cluster in ("", self.cluster, self.placement.cluster):
            return None
        if register.cluster_in_file not in ("", self.cluster):
            return m.Wait("the scheduler at this address is not the one that wrote the contact file")
        has_ended = register.cluster in self.ended_clusters or (
            self.begins_empty and register.cluster_in_file
        )
        return m.Dismissed() if has_ended or self.registry.table.revision > 0 else None

    def _register(self, link: Link, register: m.Register) -> None:
        if stale := self.membership.find(register.member.id):
            self.hangup(self.membership.workers.pop(stale.link).link)
        self.membership.workers[link] = Worker(
            link, register.member, register.leaving, registered_epoch=register.epoch
        )
        self.membership.departed.discard(register.member.id)
        if register.epoch > self._epoch:
            self._epoch = epochs.new_term(register.epoch, epochs.mark_of(self._epoch))
            self._begin_seal()
        elif isinstance(self.phase, Sealing):
            self.phase.ask(self.membership.workers[link], self._epoch)
        elif stale:
            self.seal()
        elif self.phase.regroup_at is None:
            self.phase.regroup_at = self.ticks + TIMEOUTS.regroup

    def _handle_unfit(self, worker: Worker, pipeline: int, error: str) -> None:
        """Refuses a new job. A recipe that has run does without this worker, while another may load it."""
        registry, membership = self.registry, self.membership
        others = (membership.find(each.id) for each in self.placement.members if each.id != worker.member.id)
        is_last = all(pipeline in membership.errors([each]) for each in others if each)
        for job in self.placement.running():
            if job.id in registry.jobs and any(each.id == pipeline for each in job.pipelines):
                is_new = self._request_handler.is_pending(job.id) and not registry.has_started(job)
                if is_new and (is_last or not registry.has_predecessor(job.id, job.campaign)):
                    self._request_handler.refuse(job, error)
                else:
                    membership.disqualify(worker, pipeline, error)

    def _give_up(self, name: str | None) -> str:
        if name is None:
            self._giving_up_until = self.ticks + self._rank_timeout_ticks + TIMEOUTS.failover
            return "" if self.placement.run else "there is no run"
        absent = [
            member for member in self.absences.absent if name in (member.name, member.address, member.machine)
        ]
        for member in absent:
            self.absences.give_up(member.id)
        silent = name_workers(self.absences.absent) if self.absences.absent else "no worker"
        return "" if absent else f"no silent worker is called {name!r}; the cluster misses {silent}"

    def _direct(self, link: Link, join: m.Join) -> None:
        """Answers a rank of the present run."""
        run, placement = self.registry.run, self.placement
        if isinstance(self.phase, Sealing) or not run or not is_rank_of(run, join):
            return
        holders = [placement.members[worker].address for worker in placement.holders(join.rank)]
        if join.unreachable == holders[0]:
            self.membership.blocklist.detour(
                placement, join.machine, placement.primaries[join.rank], None, self.ticks
            )
        self._rendezvous.direct(link, m.Directions(run.id, placement.epoch, holders))

    def _watch_root(self, phase: Running, heard: Set[Link]) -> None:
        """Accuses the root of the relay tree and seals, if it is silent or does not hear the scheduler."""
        admission = self.registry.admission
        phase.silent_ticks = 0 if phase.root in heard else phase.silent_ticks + 1
        if admission.progress is None or admission.progress.serial == admission.serial:
            phase.deaf_ticks = 0
        phase.deaf_ticks += 1
        if (
            max(phase.silent_ticks - TIMEOUTS.root_beat, phase.deaf_ticks)
            > TIMEOUTS.suspect * self.placement.timeout_factor
        ):
            self.membership.accuse("", [self.placement.members[self.placement.root].id])
            self.seal()

    def _watch_amendments(self, phase: Running) -> None:
        """Seals if a change of the jobs does not arrive. It alone needs the link to every worker."""
        is_lagging = self._request_handler.revision != self.placement.revision
        phase.lagging_ticks = phase.lagging_ticks + 1 if is_lagging else 0
        if phase.lagging_ticks > TIMEOUTS.stall * self.placement.timeout_factor:
            self.seal()

    def _should_regroup(self, phase: Running) -> bool:
        """Whether to start a new epoch now. A planned change normally waits for a boundary between steps."""
        is_sealed = self.phase is not phase  # The root's silence may just have caused that.
        if is_sealed or self.membership.blocklist.has_detour_begun(self.ticks):
            return True
        if self.registry.admission.needs_new_epoch:
            return True
        moving = self._balance.wants_move
        planned = (
            moving
            or self.registry.may_separate_copies()
            or (phase.regroup_at is not None and self.ticks >= phase.regroup_at)
            or self.membership.would_change(self.placement, self.ticks, bool(self.absences.absent))
            or self.membership.blocklist.has_detour_ended(self.ticks)
        )
        at_boundary = self._boundaries.is_good_time(self.ticks)
        return planned and (at_boundary or bool(self._awaited()) or (moving and self._balance.is_behind))

    def _run(self, phase: Running, now: float) -> None:
        """Applies the progress reports and the analysts' requests, and sends a run state if one is due."""
        registry, admission = self.registry, self.registry.admission
        cursors, awaited = admission.run_state.cursors, self._awaited()
        admission.awaited = name_workers(awaited) if awaited else ""
        for progress in phase.progress_reports if registry.run else ():
            if admission.progress and progress.serial > admission.progress.serial:
                phase.deaf_ticks = 0
            admission.bottleneck = self._balance.hear(progress.timings, self.placement)
            admission.absorb(progress, now)
        phase.progress_reports.clear()
        if any(
            cursor.watermark != cursors.get(pipeline, cursor).watermark
            for pipeline, cursor in admission.run_state.cursors.items()
        ):
            self.membership.timeout_factor.progressed()
        if admission.progress and admission.progress.settled and not admission.run_state.complete:
            self.absences.settle(self.placement)
            if not awaited:
                admission.declare_complete()
        # Workers that may be cut off are no safe place for the only copies.
        is_safe = admission.run_state.complete and not admission.run_state.is_in_doubt
        while phase.stalled and (is_safe or not registry.run):
            self.send(phase.stalled.pop(), m.Drained(self._epoch))
        if admission.progress and admission.progress.present:
            self._is_run_forming = False
        admission.give_up_ranks(self._ranks_given_up)
        if admission.progress and admission.progress.ranks.died:
            phase.rank_died_at = min(phase.rank_died_at, now)
        admission.review_doubt(
            self.placement,
            self.absences.absent,
            has_rank_died=phase.rank_died_at < self.led_at,
        )
        registry.end_jobs()
        # A recipe would erase the jobs of a run that is only heard of, as a new run would.
        if not (self._has_heard_of_a_run or admission.run_state.is_in_doubt):
            self._request_handler.serve(self.placement)
        self._campaigns.serve(self.placement, self.ticks)
        if registry.table.revision != self.placement.revision:
            if registry.needs_new_epoch(self.placement):
                self.seal()
                return
            self._amend(phase.broadcast)
        registry.follow_memory(self.placement)
        if admission.progress and (run_state := admission.publish(now)):
            self._run_state = run_state
            self.send(phase.root, run_state)

    def _amend(self, broadcast: Broadcast) -> None:
        known = self.placement.documents()
        self.placement = placement = self.registry.amend(self.placement)
        new = sorted(self.registry.documents.keys() - known)
        broadcast.add(self.registry.documents)
        placed = {member.id for member in placement.members + placement.benched}
        for worker in self.membership.workers.values():
            if worker.member.id in placed:
                broadcast.send(worker.link, worker.member.id, new)
                self.send(
                    worker.link,
                    m.Amend(placement.epoch, placement.revision, placement.jobs, placement.campaigns),
                )

    def _gather(self, phase: Sealing) -> None:
        """Takes in the reports on a seal, and installs the next placement once that is safe."""
        takeover, reports = self._takeover, self.membership.reports()
        if reports and (
            inherited := takeover.catch_up(reports, self.placement, self._run_state, self.cluster)
        ):
            self.placement, self._run_state = inherited
            phase.inherit(self.placement)
            if self._run_state.complete:  # The placement still names the holders from before it was.
                self.absences.pairs.clear()
        if takeover.is_fetching or self._awaits_old_workers or not phase.has_expected_reports(self.placement):
            return
        phase.look_for_the_missing(self.placement, self._epoch, self._rendezvous.machines())
        if phase.may_end(self.placement, self._ranks_given_up is not GivenUp.NONE):
            self._install(reports)

    @property
    def _has_heard_of_a_run(self) -> bool:
        """Whether only new workers have come, while ranks hear old ones. A new run would erase their jobs."""
        return self.registry.run is None and any(
            join.hears_holder for join in self._rendezvous.joins.values()
        )

    def _may_yet_learn_of(self, document: str) -> bool:
        """Whether this scheduler lacks a document that the workers of an earlier one may still bring."""
        return self._may_yet_learn and document not in self.registry.documents

    @property
    def _may_yet_learn(self) -> bool:
        has_predecessor = self.predecessor is not Predecessor.NONE
        is_early = has_predecessor and self.registry.run is None and self.ticks < TIMEOUTS.rejoin
        return not self.epochs or is_early or self._has_heard_of_a_run

    @property
    def _ranks_given_up(self) -> GivenUp:
        """Which ranks are no longer waited for. Only an operator can end a run whose ranks are all alive."""
        run, is_aborted = self.registry.run, bool(self.registry.admission.run_state.schedule.aborted)
        has_rival = self._rendezvous.has_rival(run)
        if self.ticks < self._giving_up_until or (has_rival and is_aborted):
            return GivenUp.SILENT
        if run and (has_rival or self._is_run_forming) and not self._rendezvous.has_rank_of(run):
            return GivenUp.UNREACHABLE
        return GivenUp.NONE

    @property
    def _awaits_old_workers(self) -> bool:
        """Whether an earlier scheduler's workers may yet come. Nobody else knows of their jobs."""
        return self.ticks < self.predecessor.value and not self.placement.documents()

    def _awaited(self) -> list[Member]:
        """The silent workers without which the cluster cannot safely go on."""
        if isinstance(self.phase, Running):
            return self.absences.awaited(self.placement)
        return self.phase.awaited(self.placement)

    def _install(self, reports: dict[str, m.Report]) -> None:
        """Ends a seal: chooses the serving workers, places ranks and pipelines, and tells every worker."""
        before, registry = self._balance.apply(self.placement, self.ticks), self.registry
        never_began = self._takeover.never_began(before)
        self._takeover.conclude(before, reports)
        self.absences.regroup(before, reports.keys())
        priorities = priorities_of(registry.jobs.values())
        serving, benched = self.membership.select(self.ticks, priorities, self.absences.pairs)
        for worker in [worker for worker in self.membership.workers.values() if worker.report is None]:
            self.hangup(self.membership.workers.pop(worker.link).link)
        registry.set_errors({} if self.absences.absent else self.membership.errors(serving))
        members = [worker.member for worker in serving], [worker.member for worker in benched]
        placement = registry.place(
            before,
            self._epoch,
            members,
            reports,
            self.membership.blocklist.apply_detours(members[0], self.ticks),
            never_began=never_began,
        )
        self.membership.shorten_terms_beside(placement, self.ticks)
        self.placement = replace(
            placement,
            rank_timeout_ticks=self._rank_timeout_ticks,
            timeout_factor=self.membership.timeout_factor.factor(self.ticks),
            absent=self.absences.absent,
            departed=departed_workers(before, placement),
            former_holders=sorted(self.absences.pairs),
            cluster=self.placement.cluster or self.cluster,
        )
        self._run_state = registry.install(self.placement)
        of_run = (report for report in reports.values() if report.placement.run == self.placement.run)
        install = m.Install(
            self.placement, self._run_state, frozenset().union(*(each.closed for each in of_run))
        )
        broadcast = Broadcast(self, registry.documents, install)
        for worker in (*serving, *benched):
            new = sorted(registry.documents.keys() - set(reports[worker.member.id].documents))
            broadcast.send(worker.link, worker.member.id, [*new, install.name])
            worker.report = None
        self.phase = Running(serving[placement.root].link, broadcast)
        self.epochs += 1
        for link, join in list(self._rendezvous.joins.items()):
            self._direct(link, join)

    def _knows_less(self, known: tuple[int, int]) -> bool:
        """An earlier scheduler's reader would take an empty placement to mean that its job is gone."""
        is_informed = epochs.have_one_maker(known[0], self._epoch) or self.placement.documents()
        return not is_informed and self._may_yet_learn

    def _supersedes(self, known: tuple[int, int]) -> bool:
        """Whether a client should drop the placement of this version for the present one."""
        placement = self.placement
        if self._knows_less(known):
            return False
        is_own = epochs.have_one_maker(placement.epoch, self._epoch)
        return placement.version != known if is_own else placement.version > known

    def _overview(self, known: tuple[int, int] | None) -> m.Overview:
        registry, progress = self.registry, self.registry.admission.progress
        # A simulation may be restarted before the old one is known to be dead. Then the new arrays are meant.
        restarted = any(not join.cohort for join in self._rendezvous.joins.values())
        dying = (
            (progress.ranks.disconnected or (restarted and not progress.present)) if progress else restarted
        )
        is_open = registry.open_run and registry.open_run.id == self.placement.run and not dying
        rejected = self._rendezvous.state.reason if self._rendezvous.state.fatal else ""
        placement = self.placement if known is None or self._supersedes(known) else None
        open_run = self.placement.run if is_open else ""
        overview = m.Overview(placement, open_run, self.waiting_for, rejected, self.absences.silences())
        return replace(overview, is_learning=self._knows_less(known) if known else not self.placement.epoch)
