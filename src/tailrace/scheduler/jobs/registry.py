"""The run and its jobs: their beginnings and ends, and the placement that they call for."""

from collections.abc import Iterable, Mapping, Sequence, Set
from typing import Literal

import numpy as np
from msgspec.structs import replace

from tailrace.protocol.control import steering
from tailrace.protocol.control.endings import NO_REASON, EndReason
from tailrace.protocol.control.job_records import JobRecord, KeptTranscript, Reserved
from tailrace.protocol.control.jobs import JobSpec
from tailrace.protocol.control.placement import (
    Ended,
    JobEntry,
    Member,
    Placement,
    Watermark,
)
from tailrace.protocol.control.run_state import RunState, Schedule
from tailrace.protocol.state.legs import NO_LEG, Leg
from tailrace.protocol.state_machine import Payload
from tailrace.protocol.wire import documents
from tailrace.protocol.wire.documents import Run
from tailrace.protocol.wire.messages import Report
from tailrace.scheduler.flow.admission import Admission
from tailrace.scheduler.jobs import drain, resumption
from tailrace.scheduler.jobs.table import JobTable
from tailrace.scheduler.placement import assignment, memory_plan, quotas
from tailrace.scheduler.placement.demand import Bytes, Claim, Demand
from tailrace.scheduler.placement.loads import NOW

RETAINED_JOBS = 32
RETAINED_VERSIONS = 32
"""So many versions that have ended stay listed, beside those whose programs do."""
WORTHWHILE_BYTES = 4 << 20
WORTHWHILE_SHARE = 0.2
"""A new job moves ranks only if that takes both this many bytes and this share off the busiest worker.

Moving ranks costs the running jobs their work in progress.
"""


class JobRegistry:
    def __init__(self) -> None:
        self.run: Run | None = None
        self.table = JobTable(Placement())
        self.documents: dict[str, Payload] = {}
        self.admission = Admission(RunState())
        self.sent_bytes: Mapping[int, int] = {}
        """By rank: the measured bytes of a step that it is placed by. See `scheduler/hot_ranks.py`."""
        self.specs: dict[int, JobSpec] = {}
        """By job id, the specification of each running job that receives this run's steps."""
        self.barred: dict[str, set[int]] = {}
        self.successors: Sequence[Member] = ()
        """While retiring workers serve on for the sake of their memory: the workers that stay."""
        self._latest_demand: Demand | None = None
        self._safer: memory_plan.Reservations | None = None
        """The reservations of a placement that fits without the retiring workers, or with safer copies."""
        self._quotas = quotas.Quotas()
        self._copies_all: dict[Leg, bool] = {}
        self._result_bytes: Mapping[int, int] = {}
        """The workers' latest `PipelineSummary.result_bytes`."""

    @property
    def jobs(self) -> Mapping[int, JobEntry]:
        return self.table.jobs

    @property
    def open_run(self) -> Run | None:
        """The run, unless it has ended or was aborted."""
        return self.run if self.admission.run_state.is_open else None

    @property
    def ended(self) -> bool:
        return self.admission.run_state.has_ended

    def unfinished(self) -> list[JobEntry]:
        return list(self.table.unfinished.values())

    def has_started(self, job: JobEntry) -> bool:
        return self.admission.run_state.has_started(job)

    def first_owed(self, at_most: int) -> int:
        """The first step for which any job owes a result in the present leg.

        That is where a run begins whose ranks have outlived a cluster.
        """
        assert self.run
        firsts = (
            self.admission.run_state.first_of(job.pipelines[0]) if job.due_from is None else job.due_from
            for job in self.jobs.values()
            if job.run == self.run.id and (job.has_served or not job.is_over)
        )
        return min([at_most, *(first for first in firsts if first is not None)])

    def has_predecessor(self, job_id: int, version_id: int) -> bool:
        """Whether the program's version has had another program."""
        version = self.table.versions.get(version_id)
        return version is not None and any(span.job not in (0, job_id) for span in version.spans)

    def has_time_to_copy_all(self) -> bool:
        """As in `memory_plan`, which takes a pass over all ranks."""
        assert self.run
        if self.run.id not in self._copies_all:
            self._copies_all = {self.run.id: memory_plan.has_time_to_copy_all(self.run)}
        return self._copies_all[self.run.id]

    def awaits_upload(self, job_id: int) -> bool:
        spec = self.specs.get(job_id)
        uploads = spec is not None and any(analysis.manifest for analysis in spec.analyses)
        return (
            uploads
            and not self.has_started(self.jobs[job_id])
            and not self.admission.has_loaded(self.jobs[job_id])
        )

    def restore(
        self, placement: Placement, run_state: RunState, aside: Set[int], packed: Mapping[str, Payload]
    ) -> None:
        """Fills a new registry with an earlier scheduler's run and jobs, which takes long for many ranks.

        The programs that are set `aside` are not opened, so no plan has them.
        """
        self.documents = dict(packed)
        self.run = documents.unpack(packed[str(placement.run)], Run) if placement.run else None
        self.table = JobTable(placement)
        opened = (job for job in placement.fed() if job.id not in aside)
        self.specs = {job.id: documents.unpack(packed[job.document], JobSpec) for job in opened}
        self.admission = Admission(
            run_state, bool(self.run and self.run.is_paced), bool(self.run and self.run.listener)
        )
        if self.run:  # The next placement has to know what the ledger holds.
            self._enter(placement, self._plan(placement))
            self.admission.ledger.recall(placement.earlier_cuts, self.run.size)

    def take_over(self, restored: "JobRegistry") -> None:
        self.run, self.table, self.specs = restored.run, restored.table, restored.specs
        self.admission, self._safer = restored.admission, restored._safer
        self._latest_demand, self._quotas = restored._latest_demand, restored._quotas

    def may_make_way(self) -> bool:
        """Whether another run may take this one's place. That waits for no analysis' tasks."""
        run_state, own = self.admission.run_state, self.own_jobs()
        is_settled = run_state.complete or run_state.awaits_workers
        can_drain = (is_settled and job.state == "running" and self.has_started(job) for job in own)
        return self.run is None or (run_state.vacated and all(can_drain))

    def may_end_leg(self, step: int) -> bool:
        """Whether the run's next leg may begin at this step, which every rank has stopped at."""
        run_state, progress = self.admission.run_state, self.admission.progress
        if progress is None or progress.ranks.left:  # Its lobby may be slower to say that a rank has closed.
            return False
        is_settled = (run_state.complete or run_state.awaits_workers) and not self.admission.verdicts_unknown
        is_cancelling = any(job.state == "cancelling" for job in self.own_jobs())
        provisional = (other for cursor in run_state.cursors.values() for other in cursor.provisional)
        is_decided = run_state.schedule.decided == step <= min(provisional, default=step)
        return run_state.is_open and is_settled and is_decided and not is_cancelling

    def open(self, run: Run) -> None:
        """Starts a new run. The old one's unfinished jobs drain, or end if they are peeks."""
        run_state = self.admission.run_state
        cursors = {pipeline: cursor for pipeline, cursor in run_state.cursors.items() if cursor.is_draining}
        for job in self.own_jobs():
            if job.is_peek:
                self._end(
                    job, "cancelled", [run_state.cursors[pipeline.id].watermark for pipeline in job.pipelines]
                )
            else:
                draining, its_cursors = drain.start_draining(
                    job, run_state, self.demand(), self.admission.ledger
                )
                self.table.put(draining)
                cursors |= its_cursors
        self.specs, self.sent_bytes = {}, {}
        steered = run_state if self.run and run.is_steered_by(self.run) else RunState()
        schedule = Schedule(reached=run.first_step, steering=steered.schedule.steering)
        self.run = run
        self.admission = Admission(
            RunState(schedule, cursors=cursors, steered_at=steered.steered_at),
            is_paced=run.is_paced,
            is_engine=bool(run.listener),
        )
        self.admission.ledger.inherit(job for job in self.unfinished() if job.state == "running")
        self.documents[str(run.id)] = documents.pack(run)

    def blocked_jobs(self) -> list[tuple[JobEntry, str]]:
        """The jobs that wait for memory which will not come free, each with the words to refuse it in."""
        admission, blocked = self.admission, []
        for job_id in sorted(admission.ledger.waiting & self.specs.keys()):
            if (names := admission.ledger.blockers(job_id, admission.run_state, admission.hung)) is not None:
                listed = ", ".join(map(repr, names))
                reason = f"a hung analysis holds the memory that it would reserve. Cancel {listed}."
                blocked.append((self.jobs[job_id], reason if names else admission.budget.shortfall))
        return blocked

    def may_yet_be_blocked(self, job: JobEntry) -> bool:
        """Whether the job waits for memory while other analyses are at work, and so may turn out to hang."""
        run_state = self.admission.run_state
        return job.id in self.admission.ledger.waiting and any(
            cursor.is_draining or step < run_state.schedule.reached
            for cursor in run_state.cursors.values()
            for step in cursor.uncommitted()
        )

    def add(self, job: JobEntry, spec: JobSpec, packed: Payload) -> None:
        """Enters a job that has been taken on. It replaces any running job of its name."""
        replaces = None
        for old in self.running(spec.name)[-1:]:
            replaces = old.id
            if not self.has_started(old):  # The new job takes its place in line.
                replaces = old.replaces
                self.cancel(old.id)
        self.specs[job.id], self.documents[job.document] = spec, packed
        if job.has_outline:
            self.documents[job.outline] = documents.pack(documents.outline(spec))
        self.table.put(replace(job, replaces=replaces))

    def running(self, name: str) -> list[JobEntry]:
        """The present run's running jobs of that name. While one replaces another, the newer comes last."""
        return [job for job in self.table.programs(name) if job.state == "running" and not job.is_draining]

    def is_taken(self, name: str) -> bool:
        """Whether a new job of that name would replace one."""
        return bool(self.running(name)) or any(other.may_grow for other in self.table.record(name).versions)

    def why_not_steer(self, names: Sequence[str]) -> str:
        """Why the run cannot take these steering names too. Empty if it can."""
        heard = self.run.steering if self.run else None
        if heard is not None and (unheard := set(names) - {"", *heard}):
            return steering.why_unheard(min(unheard))
        taken = [analysis.steers for spec in self.specs.values() for analysis in spec.analyses]
        return steering.why_too_many({*names, *taken, *self.admission.run_state.schedule.steering} - {""})

    def cancel(self, job_id: int) -> None:
        """Begins to cancel a job. It ends once its coordinators have reported where its results stop."""
        self.specs.pop(job_id, None)
        if job_id in self.jobs and self.jobs[job_id].state == "running":
            self.table.put(replace(self.jobs[job_id], state="cancelling"))

    def discard(self, job_id: int) -> None:
        """Forgets a job that has not started, or is over."""
        self.table.remove(job_id)
        self.specs.pop(job_id, None)

    def keep_transcript(self, job_id: int) -> KeptTranscript | None:
        """Keeps the transcript of a job of the present leg, if it has one, once its version names it."""
        spec = self.specs[job_id]
        if not (spec.transcript or spec.transcript_fragments):
            return None
        kept = KeptTranscript(spec.run, job_id, spec.transcript_fragments, spec.analyses[0].transcript_bytes)
        if kept.document:
            self.documents[kept.document] = spec.transcript
        return kept

    def leave_behind(self, job: JobEntry, reason: EndReason) -> None:
        """Ends a job with the present leg, although it asks for later steps."""
        if not self.has_started(job):
            self._end(job, "finished", [Watermark()] * len(job.pipelines))
        self.table.put(replace(self.jobs[job.id], aborted=reason))

    def end_jobs(self) -> None:
        """Ends the jobs whose results are all committed, and the cancelled jobs that have stopped."""
        run_state, progress = self.admission.run_state, self.admission.progress
        for job in self.unfinished():
            cursors = [run_state.cursors.get(pipeline.id) for pipeline in job.pipelines]
            watermarks = [cursor.watermark if cursor else Watermark() for cursor in cursors]
            if job.state == "cancelling":
                stopped = (
                    progress
                    and progress.revision >= job.revision
                    and all(pipeline.id in progress.pipelines.stopped for pipeline in job.pipelines)
                )
                if not self.has_started(job):
                    self._end(job, "cancelled", watermarks)
                elif stopped:  # A cursor may still be behind the step at which this epoch resumed.
                    self._end(
                        job, "cancelled", [run_state.watermark_of(pipeline) for pipeline in job.pipelines]
                    )
            elif self.ended and job.id in self.admission.ledger.waiting and job.is_from_analyst:
                self._end(job, "finished", watermarks)  # No step is left for it, so it needs no memory.
            elif all(cursors) and all(
                watermark.step >= run_state.end_of(pipeline)
                for watermark, pipeline in zip(watermarks, job.pipelines, strict=True)
            ):
                self._end(job, "finished", watermarks)

    def may_improve_placement(self) -> bool:
        """Whether there is now the memory to let retiring workers go, or to move two copies apart."""
        if self._safer is None:
            return False
        # Such jobs still hold steps or states, which no plan counts.
        is_ending = any(
            job.state == "cancelling" or (job.is_over and job.state_holders) for job in self.jobs.values()
        )
        return not is_ending and self._safer.hold(self.admission.ledger.backlog(self.admission.run_state))

    def has_room_on(self, before: Placement, members: Sequence[Member]) -> bool:
        """Whether these workers alone could hold the jobs' reservations, and the steps that were let in."""
        if self.run is None:
            return True
        backlog = self.admission.ledger.backlog(self.admission.run_state)
        chosen = assignment.arrange_for_backlog(before, members, self.demand(), {}, backlog)
        return chosen.fit(NOW) and chosen.hold(backlog)

    def preview(
        self, before: Placement, members: Sequence[Member] = ()
    ) -> tuple[Placement, memory_plan.Budget]:
        """Where a new epoch on these or the same workers would put the ranks, and the room it would leave."""
        backlog = self.admission.ledger.backlog(self.admission.run_state)
        demand = self.demand().with_results(self._result_bytes)
        chosen = assignment.arrange_for_backlog(
            before, members or before.members, demand, self.barred, backlog
        )
        return chosen.placement, memory_plan.budget_of(chosen)

    def amend(self, before: Placement, *, avoids_move: bool = False) -> Placement | None:
        """The same placement with the present jobs.

        It is None if a new job makes it worth moving ranks or copies, which takes a new epoch.
        With `avoids_move`, that is so only if the jobs do not fit otherwise.
        """
        self._forget_old_jobs()
        if self.run is None:
            return self._with_jobs(before, range(len(before.members)), memory_plan.Budget())
        budget = self._plan(before) if avoids_move else self._budget_in_place(before)
        if budget is None or (avoids_move and budget.shortfall):
            return None
        placement = self._with_jobs(before, range(len(before.members)), budget)
        self.admission.amend(placement, self._enter(placement, budget))
        return replace(placement, earlier_cuts=self.admission.ledger.earlier_cuts())

    def _budget_in_place(self, placement: Placement) -> memory_plan.Budget | None:
        """The budget of the present jobs if ranks and copies stay where they are. None if they should not."""
        new = [self.jobs[job_id] for job_id in self.specs.keys() - {job.id for job in placement.jobs}]
        is_busy = bool(self.admission.run_state.cursors)
        if not new or (is_busy and all(job.is_peek for job in new)):
            return self._plan(placement)
        better, then = self.preview(placement)
        if (better.primaries, better.standbys) == (placement.primaries, placement.standbys):
            return then if better.weights == placement.weights else self._plan(placement)
        is_restart = all(self.has_predecessor(job.id, job.version) for job in new)
        if not (is_busy or is_restart):
            return None
        if (now := self._plan(placement)).shortfall or 2 * now.credits < then.credits:
            return None
        demand = self.demand()
        most, least = (np.bincount(option.primaries, demand.loads()).max() for option in (placement, better))
        if is_busy or all(demand.is_light(job.id) for job in new):
            return None if most - least >= max(WORTHWHILE_BYTES, WORTHWHILE_SHARE * most) else now
        # Before a restart's first step, a move costs no work in progress, but the states have to follow it.
        return None if most - least > assignment.TOLERANCE * most else now

    def follow_memory(self, placement: Placement) -> None:
        """Hands on the memory that has come free, and plans again if the results take more of it, or less."""
        self.admission.ledger.settle(self.admission.run_state, self.admission.hung)
        progress = self.admission.progress
        if progress and progress.pipelines.result_bytes != self._result_bytes:
            self._result_bytes = progress.pipelines.result_bytes
            self.admission.amend(placement, self._enter(placement, self._plan(placement)))

    def place(
        self,
        before: Placement,
        epoch: int,
        workers: tuple[Sequence[Member], Sequence[Member]],
        reports: Mapping[str, Report],
        avoided: Set[tuple[str, str]],
        silent: Set[str] = frozenset(),
    ) -> Placement:
        """Begins a new epoch, and returns its placement. `workers` has those that serve, and the benched.

        Each `avoided` path names a machine of ranks, and the id of a worker that they do not reach.
        """
        serving = len(workers[0])
        everyone = assignment.with_limits([*workers[0], *workers[1]])
        members = assignment.keeping_places(before, everyone[:serving])
        places, self.barred = {member.id: place for place, member in enumerate(members)}, {}
        for machine, worker in avoided:
            if worker in places:
                self.barred.setdefault(machine, set()).add(places[worker])
        run_state, verdicts_unknown = self.admission.run_state, self.admission.verdicts_unknown
        for job in list(self.jobs.values()):
            if job.is_draining:
                job = drain.with_timestamps(job, reports)
            pipelines = [
                resumption.resumed(pipeline, before, reports, run_state, verdicts_unknown, silent, epoch)
                for pipeline in job.pipelines
            ]
            self.table.put(job := replace(job, pipelines=pipelines))
            if job.state == "cancelling":
                self._end(job, "cancelled", [pipeline.resume for pipeline in pipelines])
        self._forget_old_jobs()
        if self.run:
            placement, budget = self.preview(before, members)
            if self.barred and self._is_overfull(budget) and self.has_room_on(before, members):
                self.barred = {}  # Ranks that cannot reach their primaries skip steps, which loses nothing.
                placement, budget = self.preview(before, members)
        else:
            placement, budget = assignment.arrange(before, members, None, self.barred), memory_plan.Budget()
        placement = replace(placement, epoch=epoch, benched=everyone[serving:])
        placement = self._with_jobs(placement, assignment.new_places(before, members), budget)
        self.admission.install(placement, self._enter(placement, budget) if self.run else budget)
        return replace(placement, earlier_cuts=self.admission.ledger.earlier_cuts())

    def _is_overfull(self, budget: memory_plan.Budget) -> bool:
        """Whether some worker would pass its limit, even if the jobs got one step at a time."""
        backlog = self.admission.ledger.backlog(self.admission.run_state)
        return not (budget.runs and budget.reservations and budget.reservations.hold(backlog))

    def _plan(self, placement: Placement) -> memory_plan.Budget:
        return memory_plan.plan(placement, self.demand().with_results(self._result_bytes))

    def _enter(self, placement: Placement, budget: memory_plan.Budget) -> memory_plan.Budget:
        """Enters the budget of the placement that comes into force in the ledger, and returns it."""
        assert budget.reservations
        demand, self._safer = budget.reservations.demand, None
        if len(placement.members) > 1 and assignment.exposure(placement):
            better = assignment.arrange(placement, placement.members, demand, self.barred)
            safer = memory_plan.plan(better, demand)
            if safer.fits and assignment.exposure(better) < assignment.exposure(placement):
                self._safer = safer.reservations
        if self.successors:
            relieved = assignment.arrange_for_backlog(placement, self.successors, demand, {}, [])
            self._safer = relieved if relieved.fit(NOW) else self._safer
        if self._safer:  # Only a backlog can keep the copies from moving, so nothing is lent until they have.
            budget.reservations.lendable = budget.reservations.nothing
        newcomers = {
            job.id
            for job in placement.fed()
            if not (
                self.has_started(job) or self.has_predecessor(job.id, job.version) or demand.is_light(job.id)
            )
        }
        self.admission.ledger.adopt(
            budget.reservations, placement.running(), newcomers, self.admission.run_state
        )
        return budget

    def own_jobs(self) -> list[JobEntry]:
        """The unfinished jobs of the present run."""
        return [job for job in self.unfinished() if not job.is_draining]

    def _end(
        self, job: JobEntry, state: Literal["finished", "cancelled"], watermarks: Sequence[Watermark]
    ) -> None:
        run_state, pipelines = self.admission.run_state, []
        for pipeline, watermark in zip(job.pipelines, watermarks, strict=True):
            cursor = run_state.cursors.get(pipeline.id)
            first = cursor.first if cursor else watermark.step
            ended = Ended(first, watermark.step)
            pipelines.append(replace(pipeline, resume=watermark, phase=ended))
        self.specs.pop(job.id, None)
        aborted = run_state.schedule.aborted if state == "finished" and self.ended else NO_REASON
        aborted = job.aborted if job.is_draining else aborted
        self.table.put(replace(job, state=state, pipelines=pipelines, aborted=aborted))

    def _forget_old_jobs(self) -> None:
        records = [*self.table.records.values()]
        listed = Placement(run=self.run.id if self.run else NO_LEG, jobs=self.unfinished(), records=records)
        with_states = {snapshot.job for snapshot in listed.snapshots()}
        with_transcripts = {kept.job for kept in listed.transcripts() if kept.fragments}
        for job_id in self.table.surplus_jobs(RETAINED_JOBS) - with_states - with_transcripts:
            if not self.jobs[job_id].state_holders:
                self.table.remove(job_id)
        ended = [version for version in self.table.versions.values() if version.ending]
        ended = sorted((own for own in ended if not own.is_one_program), key=lambda own: own.revision)
        for version in ended[:-RETAINED_VERSIONS]:
            if all(job.version != version.id for job in self.table.programs(version.name)):
                self.table.remove_version(version.id)

    def _with_jobs(
        self, placement: Placement, moved: Sequence[int | None], budget: memory_plan.Budget
    ) -> Placement:
        """Gives each pipeline its coordinators. `moved` has each earlier worker's new place."""
        pipelines = [pipeline for job in self.jobs.values() for pipeline in job.pipelines]
        before = [[moved[k] for k in pipeline.coordinators] for pipeline in pipelines]
        chosen = assignment.coordinators(before, [not pipeline.ended for pipeline in pipelines], placement)
        coordinators = {
            pipeline.id: coordinator for pipeline, coordinator in zip(pipelines, chosen, strict=True)
        }
        coordinators |= {
            pipeline.id: coordinators[pipeline.lender]
            for pipeline in pipelines
            if pipeline.lender in coordinators
        }
        at_once = dict(budget.reservations.at_once) if budget.reservations else {}
        pairs = [placement.pair(worker) for worker in range(len(placement.standbys))]
        at_once |= {n.id: min(n.room.at_once, at_once.get(n.id, 1)) for n in pipelines if n.room}
        for job in list(self.jobs.values()):
            placed = [
                replace(
                    pipeline,
                    coordinators=pairs[coordinators[pipeline.id]],
                    at_once=at_once.get(pipeline.id, 1),
                )
                for pipeline in job.pipelines
            ]
            self.table.put_pipelines(job.id, placed)
        # Jobs that are over come first, so that the last of a name is the latest.
        jobs = sorted(self.jobs.values(), key=lambda job: not job.is_over)
        records = [*self.table.records.values()]
        placement = replace(placement, revision=self.table.revision, jobs=jobs, records=records)
        self.documents = {name: self.documents[name] for name in placement.documents()}
        return placement

    def held_by(self, tenants: quotas.Tenants) -> Bytes:
        assert self.run
        return self._quotas.held_by(tenants, self.jobs.values(), self.run)

    def idle_records(self) -> list[JobRecord]:
        """The jobs that go on, and have no running program to claim their reservation."""
        running = {spec.name for spec in self.specs.values()}
        idle = (record for record in self.table.records.values() if record.name not in running)
        return [record for record in idle if record.reserved != Reserved() and self.is_taken(record.name)]

    def demand(self, more: Sequence[Claim] = (), jobs: Iterable[JobEntry] | None = None) -> Demand:
        """Returns the memory demand of the running pipelines and of `more`, beside the captures of `jobs`.

        It is cached, because adding it up for thousands of ranks would delay a failover.
        """
        assert self.run
        claims = [claim for job, spec in self.specs.items() for claim in _claims_of(self.jobs[job], spec)]
        claims, latest = [*claims, *more], self._latest_demand
        if latest is None or latest.run is not self.run or not latest.is_of(claims):
            latest = self._latest_demand = Demand(self.run, claims, latest)
        by_jobs = self._quotas.reserved(
            self.run, self.jobs.values() if jobs is None else jobs, self.documents
        )
        by_recipes = {}
        for record in self.idle_records():
            if record.serving and all(claim.job_name != record.name for claim in more):
                step_bytes, state_bytes, capture_bytes, _, ranks, *_ = record.reserved
                own = {job.id for job in self.table.programs(record.name)} if capture_bytes else set()
                free_bytes = max(0, capture_bytes - sum(sizes.sum() for job, sizes in by_jobs if job in own))
                by_recipes[record.name] = np.full(ranks, (step_bytes + free_bytes) / ranks)
                by_jobs.append((record.serving.id, np.full(ranks, state_bytes / ranks)))
        return latest.keeping(by_jobs, by_recipes).with_sent(self.sent_bytes)


def _claims_of(job: JobEntry, spec: JobSpec) -> list[Claim]:
    pairs = zip(job.pipelines, spec.analyses, strict=True)
    return [Claim(pipeline.id, job.priority, analysis, job.id, spec.name) for pipeline, analysis in pairs]
