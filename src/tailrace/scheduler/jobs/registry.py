"""The run and its jobs: taking jobs on, ending them, and the placement that they call for."""

from collections.abc import Iterable, Mapping, Sequence, Set
from typing import Literal, NamedTuple

import numpy as np
from msgspec.structs import replace

from tailrace.protocol.control import steering
from tailrace.protocol.control.jobs import JobSpec
from tailrace.protocol.control.placement import (
    PEEK_PRIORITY,
    Ended,
    JobEntry,
    Member,
    Pipeline,
    Placement,
    Reserved,
    Watermark,
)
from tailrace.protocol.control.run_state import RunState, Schedule
from tailrace.protocol.state.captures import Room
from tailrace.protocol.state_machine import Payload
from tailrace.protocol.wire import documents
from tailrace.protocol.wire.documents import Run
from tailrace.protocol.wire.messages import Report, Submit
from tailrace.scheduler.flow.admission import Admission
from tailrace.scheduler.jobs import drain, resumption, validation
from tailrace.scheduler.jobs.table import NAME_TAKEN, NUMBER_TAKEN, JobTable
from tailrace.scheduler.placement import assignment, memory_plan, quotas
from tailrace.scheduler.placement.demand import Bytes, Claim, Demand

RETAINED_JOBS = 32
RETAINED_PROGRAM_BYTES = 128 << 10
"""A job that is over keeps programs of up to this size, which saves sending a second document."""
RETAINED_FENCES = 16
LIGHT_STATE_BYTES = 1 << 20
WORTHWHILE_BYTES = 4 << 20
WORTHWHILE_SHARE = 0.2
"""A new job moves ranks only if that takes both this many bytes and this share off the busiest worker.

Moving ranks costs the running jobs their work in progress.
"""


class _Plan(NamedTuple):
    """What taking a job on would come to."""

    first_step: int
    """The first step that it has a result for."""
    rooms: dict[int, Room]
    """By pipeline: the room for its captures."""
    emptied: list[JobEntry]
    """Jobs that are over, as they will be once their captures have made way."""
    reserved: Reserved


class JobRegistry:
    def __init__(self) -> None:
        self.run: Run | None = None
        self.table = JobTable(Placement())
        self.documents: dict[str, Payload] = {}
        self.admission = Admission(RunState())
        self._specs: dict[int, JobSpec] = {}
        """By job id, the specification of each running job that receives this run's steps."""
        self._barred: Mapping[str, Set[int]] = {}
        self._latest_demand: Demand | None = None
        self._safer: memory_plan.Reservations | None = None
        """Those of a placement that keeps the copies further apart than the present one, if there is one."""
        self._quotas = quotas.Quotas()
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
        return [job for job in self.jobs.values() if not job.is_over]

    def spec_of(self, job_id: int) -> JobSpec:
        """A running job as it was taken on."""
        return self._specs[job_id]

    def has_started(self, job: JobEntry) -> bool:
        return self.admission.run_state.has_started(job)

    def has_predecessor(self, job_id: int, campaign: int) -> bool:
        """Whether the job's recipe, if it has one, has had another job that was not refused."""
        attempts = self.table.campaigns[campaign].attempts if campaign else ()
        return any(attempt.job != job_id and not attempt.error for attempt in attempts)

    def awaits_upload(self, job_id: int) -> bool:
        spec = self._specs.get(job_id)
        uploads = spec is not None and any(analysis.manifest for analysis in spec.analyses)
        return (
            uploads
            and not self.has_started(self.jobs[job_id])
            and not self.admission.has_loaded(self.jobs[job_id])
        )

    def restore(self, placement: Placement, run_state: RunState) -> None:
        """Takes over from an earlier scheduler. The documents must be here already."""
        self.run = documents.unpack(self.documents[placement.run], Run) if placement.run else None
        self.table = JobTable(placement)
        self._specs = {
            job.id: documents.unpack(self.documents[job.document], JobSpec) for job in placement.fed()
        }
        self.admission = Admission(run_state)
        if self.run:  # The next placement has to know what the ledger holds.
            self._budget_for(placement)

    def may_make_way(self) -> bool:
        """Whether another run may take this one's place. That waits for no analysis' tasks."""
        run_state, own = self.admission.run_state, self._own()
        can_drain = (run_state.complete and job.state == "running" and self.has_started(job) for job in own)
        return self.run is None or (run_state.vacated and all(can_drain))

    def open(self, run: Run) -> None:
        """Starts a new run. The old one's unfinished jobs drain, or end if they are peeks."""
        run_state = self.admission.run_state
        cursors = {pipeline: cursor for pipeline, cursor in run_state.cursors.items() if cursor.is_draining}
        for job in self._own():
            if job.is_peek:
                self._end(
                    job, "cancelled", [run_state.cursors[pipeline.id].watermark for pipeline in job.pipelines]
                )
            else:
                draining, its_cursors = drain.start_draining(
                    job, run_state, self._demand(), self.admission.ledger
                )
                self.table.put(draining)
                cursors |= its_cursors
        self._specs = {}
        self.run, self.admission = run, Admission(RunState(Schedule(reached=run.first_step), cursors=cursors))
        self.admission.ledger.inherit(job for job in self.unfinished() if job.state == "running")
        self.documents[run.id] = documents.pack(run)

    def submit(self, request: Submit, packed: Payload, placement: Placement, campaign: int = 0) -> str:
        """Takes a job on, or returns why not. `campaign` is the recipe that it was compiled from.

        A job that has no room for the states of its earlier checkpoints keeps only the latest.
        """
        if isinstance(spec := self._validate(request, packed), str):
            return spec
        if isinstance(plan := self._plan(request, spec, placement, campaign), str):
            if all(analysis.snapshots <= 1 for analysis in spec.analyses):
                return plan
            analyses = [replace(analysis, snapshots=min(1, analysis.snapshots)) for analysis in spec.analyses]
            smaller = documents.pack(replace(spec, analyses=analyses))
            # The first refusal is the one to give, since the limit that it names keeps all checkpoints.
            return plan if self.submit(request, smaller, placement, campaign) else ""
        job = self._entry(request, spec, plan, placement.epoch, campaign)
        self._apply(job, spec, plan)
        self.documents[job.document] = packed
        if job.has_outline:
            self.documents[job.outline] = documents.pack(documents.outline(spec))
        return ""

    def _validate(self, request: Submit, packed: Payload) -> JobSpec | str:
        """The job, or why it cannot run beside the others however much room there is."""
        if isinstance(spec := validation.open_job(packed, self.open_run), str):
            return spec
        ids = range(request.job, request.job + len(spec.analyses))
        pipelines = (pipeline for job in self.jobs.values() for pipeline in job.pipelines)
        if str(request.job) in self.documents or any(pipeline.id in ids for pipeline in pipelines):
            return NUMBER_TAKEN
        if (self.running(spec.name) or self.table.active_campaign(spec.name)) and not request.replace:
            return NAME_TAKEN
        return (
            self.why_not_steer([each.steers for each in spec.analyses])
            or validation.why_too_many_listed([*self._specs.values(), spec])
            or spec
        )

    def _plan(self, request: Submit, spec: JobSpec, placement: Placement, campaign: int) -> _Plan | str:
        """Finds room and a first step for a job, or returns why there is none. It changes no job."""
        assert self.run
        claims = [
            Claim(pipeline, request.priority, each, request.job, spec.name)
            for pipeline, each in enumerate(spec.analyses, request.job)
        ]
        rooms, plan, emptied = self._make_room(claims, placement)
        demand = self._demand(claims)
        is_light = _is_light(request.job, demand)
        if plan.shortfall and not (plan.runs and self._may_overdraw(claims, placement, campaign)):
            return self._with_others(plan.shortfall, request.priority, spec.name)
        if not is_light and (refusal := self._why_unfair(request.priority, plan)):
            return refusal
        run_state = self.admission.run_state
        first = run_state.schedule.reached
        if not is_light:  # Ranks have no buffers for the steps that an equal or higher job could not join.
            earlier = (job.pipelines[0] for job in self._own() if job.priority >= request.priority)
            first = max([first, *(run_state.first_of(pipeline) or 0 for pipeline in earlier)])
        past = [each.name for each in spec.analyses if not each.steps.between(first)]
        if past and not campaign:
            return f"it could start at step {first}, which is past all the steps that {past[0]!r} asks for."
        if campaign:  # A recipe that came before the run's first put has a result for each step.
            first = self.run.first_step
        return _Plan(first, rooms, emptied, _reserved_by(claims, demand))

    def _may_overdraw(self, claims: Sequence[Claim], placement: Placement, campaign: int) -> bool:
        """Whether a job is taken on although the reservations would then not fit after a loss.

        A recipe keeps its reservation whatever has been lost since, and an alert needs none to speak of.
        A replacement needs room beside the job that it replaces only for a moment.
        """
        assert self.run
        job, demand = claims[0].job, self._demand(claims)
        if self.has_predecessor(job, campaign) and not self._keeps_more_checkpoints(claims):
            return True
        if not self.admission.budget.is_covered:
            return _is_light(job, demand)
        if not self.running(claims[0].job_name):
            return False
        lasting = [
            claim for claim in demand.claims if claim.job == job or claim.job_name != claims[0].job_name
        ]
        alone = Demand(self.run, lasting, demand).keeping(demand.kept_by_jobs, demand.kept_by_recipes)
        return not memory_plan.plan(
            assignment.arrange(placement, placement.members, alone, self._barred), alone
        ).shortfall

    def _keeps_more_checkpoints(self, claims: Sequence[Claim]) -> bool:
        """Whether the job asks for several checkpoints, where the last one of its name had room for one."""
        namesakes = (job for job in self.jobs.values() if job.name == claims[0].job_name)
        latest = max(namesakes, key=lambda job: job.revision, default=None)
        pasts = [pipeline.past for pipeline in latest.pipelines if pipeline.past] if latest else []
        had_one = any(past.checkpoints == 1 for past in pasts)
        return had_one and any(claim.spec.snapshots > 1 for claim in claims)

    def blocked_jobs(self) -> list[tuple[JobEntry, str]]:
        """The jobs that wait for memory which will not come free, each with the words to refuse it in."""
        admission, blocked = self.admission, []
        for job_id in sorted(admission.ledger.waiting & self._specs.keys()):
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

    def _entry(self, request: Submit, spec: JobSpec, plan: _Plan, epoch: int, campaign: int) -> JobEntry:
        assert self.run
        pipelines = [
            Pipeline(
                pipeline,
                each.name,
                replace(each.steps, start=each.steps.between(plan.first_step).start),
                each.depth,
                [sharer.name for sharer in each.sharers],
                fences=[(epoch, 0)],
                stretch=each.stretch,
                room=plan.rooms.get(pipeline),
                lender=each.loan.pipeline if each.loan else None,
                ranks=self.run.size,
            )
            for pipeline, each in enumerate(spec.analyses, request.job)
        ]
        whole = sum(each.nbytes for each in self.run.layouts.values())
        return JobEntry(
            request.job,
            spec.name,
            self.run.id,
            "running",
            spec.read_bytes,
            spec.read_bytes / max(1, whole),
            pipelines,
            request.priority,
            order=spec.order,
            campaign=campaign,
            reserved=plan.reserved,
            has_outline=sum(map(documents.inline_bytes, spec.analyses)) > RETAINED_PROGRAM_BYTES,
        )

    def _apply(self, job: JobEntry, spec: JobSpec, plan: _Plan) -> None:
        replaces = None
        for old in self.running(spec.name)[-1:]:
            replaces = old.id
            if not self.has_started(old):  # The new job takes its place in line.
                replaces = old.replaces
                self.cancel(old.id)
        if not job.campaign:
            self.table.retire_campaign(spec.name, "replaced")
        for emptied in plan.emptied:
            self.table.put(emptied)
        self._specs[job.id] = spec
        self.table.put(replace(job, replaces=replaces))

    def running(self, name: str) -> list[JobEntry]:
        """The present run's running jobs of that name. While one replaces another, the newer comes last."""
        return [job for job in self._own() if job.state == "running" and job.name == name]

    def why_not_steer(self, names: Sequence[str]) -> str:
        """Why the run cannot take these steering names too. Empty if it can."""
        taken = [each.steers for spec in self._specs.values() for each in spec.analyses]
        return steering.why_too_many({*names, *taken, *self.admission.run_state.schedule.steering} - {""})

    def cancel(self, job_id: int) -> None:
        """Begins to cancel a job. It ends once its coordinators have reported where its results stop."""
        self._specs.pop(job_id, None)
        if job_id in self.jobs and self.jobs[job_id].state == "running":
            self.table.put(replace(self.jobs[job_id], state="cancelling"))

    def discard(self, job_id: int) -> None:
        """Forgets a job that has not started, or is over."""
        self.table.remove(job_id)
        self._specs.pop(job_id, None)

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
                    and all(n.id in progress.pipelines.stopped for n in job.pipelines)
                )
                if not self.has_started(job):
                    self._end(job, "cancelled", watermarks)
                elif stopped:  # A cursor may still be behind the step at which this epoch resumed.
                    self._end(job, "cancelled", [run_state.watermark_of(each) for each in job.pipelines])
            elif all(cursors) and all(
                watermark.step >= run_state.end_of(pipeline)
                for watermark, pipeline in zip(watermarks, job.pipelines, strict=True)
            ):
                self._end(job, "finished", watermarks)

    def needs_new_epoch(self, placement: Placement) -> bool:
        """Whether a change of the jobs makes it worth moving ranks or copies, which an amendment cannot."""
        new = [self.jobs[job_id] for job_id in self._specs.keys() - {job.id for job in placement.jobs}]
        if not new or (self.admission.run_state.cursors and all(job.is_peek for job in new)):
            return False
        demand, better = self._demand(), self._arrange(placement, placement.members)
        if (better.primaries, better.standbys) == (placement.primaries, placement.standbys):
            return False
        now, then = memory_plan.plan(placement, demand), memory_plan.plan(better, demand)
        if not self.admission.run_state.cursors or now.shortfall or 2 * now.credits < then.credits:
            return True
        most, least = (np.bincount(each.primaries, demand.piece).max() for each in (placement, better))
        return bool(most - least >= max(WORTHWHILE_BYTES, WORTHWHILE_SHARE * most))

    def may_separate_copies(self) -> bool:
        """Whether second copies that share a worker or a machine with the first would now fit on another."""
        if self._safer is None:
            return False
        # Such jobs still hold steps or states, which no plan counts.
        is_ending = any(
            job.state == "cancelling" or (job.is_over and job.holds_states) for job in self.jobs.values()
        )
        return not is_ending and self._safer.hold(self.admission.ledger.backlog(self.admission.run_state))

    def preview(self, placement: Placement) -> tuple[Placement, memory_plan.Budget]:
        """Where a new epoch with the same workers would put the ranks, and the room that would leave."""
        better = self._arrange(placement, placement.members)
        return better, memory_plan.plan(better, self._demand())

    def amend(self, before: Placement) -> Placement:
        """The same placement with the present jobs."""
        placement = self._with_jobs(before, list(range(len(before.members))))
        if self.run:
            self.admission.amend(placement, self._budget_for(placement))
        return placement

    def follow_memory(self, placement: Placement) -> None:
        """Hands on the memory that has come free, and plans again if the results take more of it, or less."""
        self.admission.ledger.settle(self.admission.run_state, self.admission.hung)
        progress = self.admission.progress
        if progress and progress.pipelines.result_bytes != self._result_bytes:
            self._result_bytes = progress.pipelines.result_bytes
            self.admission.amend(placement, self._budget_for(placement))

    def place(
        self,
        before: Placement,
        epoch: int,
        workers: tuple[Sequence[Member], Sequence[Member]],
        reports: Mapping[str, Report],
        barred: Mapping[str, Set[int]],
    ) -> Placement:
        """The placement of a new epoch. `workers` has those that serve, and those on the bench."""
        serving, self._barred = len(workers[0]), barred
        everyone = assignment.with_limits([*workers[0], *workers[1]])
        placement = self._arrange(before, everyone[:serving])
        placement = replace(placement, epoch=epoch, benched=everyone[serving:])
        run_state, verdicts_unknown = self.admission.run_state, self.admission.verdicts_unknown
        for job in list(self.jobs.values()):
            if job.run == before.run and job.pipelines[0].draining:
                job = drain.with_timestamps(job, reports)
            pipelines = [
                resumption.resumed(pipeline, before, reports, run_state, verdicts_unknown)
                for pipeline in job.pipelines
            ]
            pipelines = [
                replace(n, fences=[*n.fences, (epoch, n.resume.step)][-RETAINED_FENCES:]) for n in pipelines
            ]
            self.table.put(job := replace(job, pipelines=pipelines))
            if job.state == "cancelling":
                self._end(job, "cancelled", [pipeline.resume for pipeline in pipelines])
        return self._with_jobs(placement, assignment.new_places(before, placement.members))

    def install(self, placement: Placement) -> RunState:
        return self.admission.install(
            placement, self._budget_for(placement) if self.run else memory_plan.Budget()
        )

    def _budget_for(self, placement: Placement) -> memory_plan.Budget:
        """Plans for the placement that comes into force, and enters that in the ledger."""
        demand, self._safer = self._demand().with_results(self._result_bytes), None
        budget = memory_plan.plan(placement, demand)
        assert budget.reservations
        if len(placement.members) > 1 and assignment.exposure(placement):
            better = assignment.arrange(placement, placement.members, demand, self._barred)
            safer = memory_plan.plan(better, demand)
            if safer.fits and assignment.exposure(better) < assignment.exposure(placement):
                # Only a backlog can keep the copies from moving there, so nothing is lent until they have.
                self._safer, budget.reservations.lendable = safer.reservations, budget.reservations.nothing
        newcomers = {
            job.id
            for job in placement.fed()
            if not (
                self.has_started(job)
                or self.has_predecessor(job.id, job.campaign)
                or _is_light(job.id, demand)
            )
        }
        self.admission.ledger.adopt(
            budget.reservations, placement.running(), newcomers, self.admission.run_state
        )
        return budget

    def set_errors(self, errors: Mapping[int, str]) -> None:
        """By pipeline: why its steps are to fail."""
        for job in self.unfinished():
            self.table.put_pipelines(job.id, [replace(n, error=errors.get(n.id, "")) for n in job.pipelines])

    def _arrange(self, before: Placement, members: Sequence[Member]) -> Placement:
        """Spreads the ranks and the standbys, with room for the steps that are held."""
        if self.run is None:
            return assignment.arrange(before, members, None, self._barred)
        backlog = self.admission.ledger.backlog(self.admission.run_state)
        return assignment.arrange_for_backlog(before, members, self._demand(), self._barred, backlog)

    def _own(self) -> list[JobEntry]:
        """The unfinished jobs of the present run."""
        return [job for job in self.unfinished() if not job.pipelines[0].draining]

    def _end(
        self, job: JobEntry, state: Literal["finished", "cancelled"], watermarks: Sequence[Watermark]
    ) -> None:
        run_state, pipelines = self.admission.run_state, []
        for pipeline, watermark in zip(job.pipelines, watermarks, strict=True):
            cursor = run_state.cursors.get(pipeline.id)
            first = cursor.first if cursor else watermark.step
            ended = Ended(first, watermark.step)
            pipelines.append(replace(pipeline, resume=watermark, phase=ended))
        self._specs.pop(job.id, None)
        aborted = run_state.schedule.aborted if state == "finished" and self.ended else ""
        aborted = job.aborted if job.pipelines[0].draining else aborted
        self.table.put(replace(job, state=state, pipelines=pipelines, aborted=aborted))

    def _with_jobs(self, placement: Placement, moved: Sequence[int | None]) -> Placement:
        """Gives each pipeline its coordinators. `moved` has each earlier worker's new place."""
        placement = replace(placement, jobs=self.unfinished(), campaigns=[*self.table.campaigns.values()])
        for job_id in self.table.surplus_jobs(RETAINED_JOBS) - {
            snapshot.job for snapshot in placement.snapshots()
        }:
            if not self.jobs[job_id].holds_states:
                self.table.remove(job_id)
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
        at_once = memory_plan.Reservations(placement, self._demand()).at_once if self._specs else {}
        at_once |= {n.id: min(n.room.at_once, at_once.get(n.id, 1)) for n in pipelines if n.room}
        for job in list(self.jobs.values()):
            placed = [
                replace(
                    pipeline,
                    coordinators=placement.pair(coordinators[pipeline.id]),
                    at_once=at_once.get(pipeline.id, 1),
                )
                for pipeline in job.pipelines
            ]
            self.table.put_pipelines(job.id, placed)
        # Jobs that are over come first, so that the last of a name is the latest.
        jobs = sorted(self.jobs.values(), key=lambda job: not job.is_over)
        placement = replace(placement, revision=self.table.revision, jobs=jobs)
        self.documents = {name: self.documents[name] for name in placement.documents()}
        return placement

    def _make_room(
        self, claims: Sequence[Claim], placement: Placement
    ) -> tuple[dict[int, Room], memory_plan.Budget, list[JobEntry]]:
        """The new pipelines' room for captures, the budget, and the jobs whose captures have to go.

        What draining jobs hold is left out. The new job waits for that, as for any other loan.
        """
        assert self.run
        run, demand, is_peek = self.run, self._demand(claims), claims[0].priority == PEEK_PRIORITY
        # A peek moves no rank while other jobs run.
        if not (is_peek and self.admission.run_state.cursors):
            placement = assignment.arrange(placement, placement.members, demand, self._barred)

        def grant(jobs: Iterable[JobEntry]) -> tuple[dict[int, Room], memory_plan.Budget]:
            beside = self._demand(claims, jobs)

            def plan_with(more: Bytes) -> memory_plan.Budget:
                return memory_plan.plan(placement, beside.keeping([(claims[0].job, more)]))

            return quotas.grant(claims, run, plan_with)

        granted, emptied = grant(self.jobs.values()), {}
        unrecorded = self.table.unrecorded_jobs()
        dispensable = [job for job in self.jobs.values() if job.id not in unrecorded]
        for job in [] if is_peek else quotas.emptied(dispensable):
            if granted[1].shortfall and not grant(self.unfinished())[1].shortfall:
                emptied[job.id] = job
                granted = grant({**self.jobs, **emptied}.values())
        return *granted, list(emptied.values())

    def _why_unfair(self, priority: int, plan: memory_plan.Budget) -> str:
        """Why a new job of this priority would leave one of a higher priority too few of the ranks' slots."""
        for job in sorted(self._own(), key=lambda job: job.priority):
            takes_slots = any(pipeline.id not in plan.summarised for pipeline in job.pipelines)
            loses_slots = job.priority in plan.own_slots and plan.slots < documents.LEAST_SLOTS
            if job.priority > priority and takes_slots and loses_slots:
                return (
                    f"a rank's buffer_bytes would hold only {plan.slots} of the {documents.LEAST_SLOTS} "
                    "steps that keep a job of a higher priority from skipping. Raise that, or read less."
                ) + _or_cancel(other for other in self._own() if other.priority < job.priority)
        return ""

    def _with_others(self, shortfall: str, priority: int, name: str) -> str:
        """Adds to a shortfall which jobs to cancel: those below this priority, or else any that hold room."""
        others = [job for job in (*self._own(), *self._idle_recipes()) if job.name != name]
        if not others:
            return shortfall
        holding = [job for job in others if any(job.reserved)] or others
        lower = [job for job in holding if job.priority < priority]
        is_lower = any(job.priority > priority for job in others)
        among = "which include a job of a higher priority, " if is_lower else ""
        return f"together with the running jobs, {among}{shortfall}{_or_cancel(lower or holding)}"

    def _idle_recipes(self) -> list[JobEntry]:
        """The latest job of each active recipe that has none running. It may be a replaced recipe's."""
        running = {self.jobs[job_id].name for job_id in self._specs}
        by_age = sorted(self.jobs.values(), key=lambda job: job.revision)
        latest = {job.name: job for job in by_age if job.campaign and job.name not in running}
        return [job for name, job in latest.items() if self.table.active_campaign(name)]

    def _demand(self, more: Sequence[Claim] = (), jobs: Iterable[JobEntry] | None = None) -> Demand:
        """Returns the memory demand of the running pipelines and of `more`, beside the captures of `jobs`.

        It is cached, because adding it up for thousands of ranks would delay a failover.
        """
        assert self.run
        claims = [
            Claim(pipeline.id, self.jobs[job_id].priority, analysis, job_id, spec.name)
            for job_id, spec in self._specs.items()
            for pipeline, analysis in zip(self.jobs[job_id].pipelines, spec.analyses, strict=True)
        ]
        claims, latest = [*claims, *more], self._latest_demand
        if latest is None or latest.run is not self.run or not latest.is_of(claims):
            latest = self._latest_demand = Demand(self.run, claims, latest)
        by_jobs = self._quotas.reserved(
            self.run, self.jobs.values() if jobs is None else jobs, self.documents
        )
        by_recipes = {}
        for job in self._idle_recipes():
            if all(claim.job_name != job.name for claim in more):
                ranks = job.pipelines[0].ranks or self.run.size
                by_recipes[job.name] = np.full(ranks, job.reserved.step_bytes / ranks)
                by_jobs.append((job.id, np.full(ranks, job.reserved.state_bytes / ranks)))
        return latest.keeping(by_jobs, by_recipes)


def _reserved_by(claims: Sequence[Claim], demand: Demand) -> Reserved:
    """Each analysis has its present state, the next one, and those that it retains for later runs."""
    states = sum((2 + claim.spec.snapshots) * sum(claim.spec.state_bytes.values()) for claim in claims)
    static_bytes = demand.static[claims[0].job].sum()
    return Reserved(int(demand.size_of(demand.needs(claims)).sum()), int(states + static_bytes))


def _is_light(job: int, demand: Demand) -> bool:
    """Whether the job needs no room to speak of. An alert is sent only summaries."""
    claims = demand.by_job()[job]
    state_bytes = demand.static[job].sum() + sum(sum(claim.spec.state_bytes.values()) for claim in claims)
    holds_data = any(claim.spec.shards or claim.pipeline not in demand.summarised for claim in claims)
    return bool(state_bytes <= LIGHT_STATE_BYTES) and not holds_data


def _or_cancel(jobs: Iterable[JobEntry]) -> str:
    """Names these jobs, the largest first, as a further way out of a refusal."""
    names = dict.fromkeys(repr(job.name) for job in sorted(jobs, key=lambda job: -sum(job.reserved)))
    return f" Or cancel {', '.join(names)}." if names else ""
