"""Finding room for a program and entering it, or the words in which it is refused. See `verdicts`."""

from collections.abc import Iterable, Mapping, Sequence
from typing import NamedTuple

from msgspec.structs import replace

from tailrace.protocol.control.job_records import JobVersion, Reserved, Span
from tailrace.protocol.control.jobs import JobSpec
from tailrace.protocol.control.placement import PEEK_PRIORITY, JobEntry, Pipeline, Placement
from tailrace.protocol.state.captures import Room
from tailrace.protocol.state_machine import Payload
from tailrace.protocol.wire import documents
from tailrace.protocol.wire.messages import Submit
from tailrace.scheduler.jobs import validation
from tailrace.scheduler.jobs.borders import tenants
from tailrace.scheduler.jobs.registry import JobRegistry
from tailrace.scheduler.jobs.table import NAME_TAKEN, NUMBER_TAKEN
from tailrace.scheduler.placement import assignment, memory_plan, quotas
from tailrace.scheduler.placement.demand import Bytes, Claim, Demand

RETAINED_PROGRAM_BYTES = 128 << 10
"""A job that is over keeps programs of up to this size, which saves sending a second document."""


class ProgramPlan(NamedTuple):
    """What taking a program on would come to."""

    spec: JobSpec
    first_step: int
    """The first step that it has a result for."""
    rooms: dict[int, Room]
    """By pipeline: the room for its captures."""
    emptied: list[JobEntry]
    """Programs that are over, as they will be once their captures have made way."""
    reserved: Reserved
    packed: Payload = b""
    left_out: Mapping[str, str] = {}
    """By pipeline: as `Pipeline.left_out`."""


def take_on(registry: JobRegistry, request: Submit, plan: ProgramPlan, epoch: int, version_id: int) -> None:
    """Enters the program in the table. An analyst's program has the id of its version, which is new."""
    run, table, spec = registry.run, registry.table, plan.spec
    assert run
    if version_id == request.job:
        asked = JobVersion(version_id, spec.name, request.priority, spec.deadline_s, is_dict=True)
        spans = [Span(0, run.id, run.first_step, job=request.job)]
        table.add_version(replace(asked, line=version_id, joined=run.id, spans=spans))
    table.put_version(replace(table.versions[version_id], reserved=plan.reserved))
    for emptied in plan.emptied:
        table.put(emptied)
    registry.add(_entry(registry, request, plan, epoch, version_id), spec, plan.packed)


def _why_not_beside_others(registry: JobRegistry, request: Submit, spec: JobSpec) -> str:
    """Why the job cannot run beside the others however much room there is. Empty if it can."""
    ids = range(request.job, request.job + len(spec.analyses))
    pipelines = (pipeline for job in registry.jobs.values() for pipeline in job.pipelines)
    if str(request.job) in registry.documents or any(pipeline.id in ids for pipeline in pipelines):
        return NUMBER_TAKEN
    if registry.is_taken(spec.name) and not (request.replace or registry.table.record(spec.name).is_restored):
        return NAME_TAKEN
    steers = [analysis.steers for analysis in spec.analyses]
    return registry.why_not_steer(steers) or validation.why_too_many_listed([*registry.specs.values(), spec])


def plan(
    registry: JobRegistry, request: Submit, spec: JobSpec, placement: Placement, version: JobVersion | None
) -> ProgramPlan | str:
    """Finds room and a first step for a program, or returns why there is none. It changes no job.

    `version` is the one that a worker has compiled it from, if any.
    """
    assert registry.run
    if refusal := _why_not_beside_others(registry, request, spec):
        return refusal
    version_id = version.id if version else 0
    claims = [
        Claim(pipeline, request.priority, analysis, request.job, spec.name)
        for pipeline, analysis in enumerate(spec.analyses, request.job)
    ]
    rooms, budget, emptied = _make_room(registry, claims, placement, version_id)
    is_light = registry.demand(claims).is_light(request.job)
    assert budget.reservations
    idle_bytes = _idle_task_bytes(registry, spec.name, budget.reservations.demand.claims)
    shortfall = budget.shortfall or budget.reservations.shortfall_beside(idle_bytes)
    if shortfall and not (budget.runs and _may_overdraw(registry, claims, placement, version_id)):
        return _with_others(registry, shortfall, request.priority, spec.name)
    if not is_light and (refusal := _why_unfair(registry, request.priority, budget)):
        return refusal
    run_state = registry.admission.run_state
    first = run_state.schedule.reached
    if not is_light:  # Ranks have no buffers for the steps that an equal or higher job could not join.
        earlier = (job.pipelines[0] for job in registry.own_jobs() if job.priority >= request.priority)
        first = max([first, *(run_state.first_of(pipeline) or 0 for pipeline in earlier)])
    past = [analysis.name for analysis in spec.analyses if not analysis.steps.between(first)]
    if past and not version:
        return f"it could start at step {first}, which is past all the steps that {past[0]!r} asks for."
    if version:  # A recipe that came before the run's first put has a result for each step.
        first = registry.run.first_step
    return ProgramPlan(spec, first, rooms, emptied, _reserved_by(claims, budget.reservations))


def _idle_task_bytes(registry: JobRegistry, name: str, claims: Sequence[Claim]) -> int:
    """What the executors of the other jobs that are between two programs will need beside these claims."""
    idle = [record.serving for record in registry.idle_records() if record.serving and record.name != name]
    working = memory_plan.working_bytes(claims, ((job.priority, job.reserved.working_bytes) for job in idle))
    return sum(job.reserved.task_bytes for job in idle) + working - memory_plan.working_bytes(claims)


def _may_overdraw(
    registry: JobRegistry, claims: Sequence[Claim], placement: Placement, version_id: int
) -> bool:
    """Whether a job is taken on although the reservations would then not fit after a loss.

    A recipe keeps its reservation whatever has been lost since, and an alert needs none to speak of.
    A replacement needs room beside the job that it replaces only for a moment.
    """
    assert registry.run
    job, demand = claims[0].job, registry.demand(claims)
    if registry.has_predecessor(job, version_id) and not _keeps_more_checkpoints(registry, claims):
        return True
    if not registry.admission.budget.is_covered:
        return demand.is_light(job)
    if not registry.running(claims[0].job_name):
        return False
    lasting = [claim for claim in demand.claims if claim.job == job or claim.job_name != claims[0].job_name]
    alone = Demand(registry.run, lasting, demand).keeping(demand.kept_by_jobs, demand.kept_by_recipes)
    return not memory_plan.plan(
        assignment.arrange(placement, placement.members, alone, registry.barred), alone
    ).shortfall


def _keeps_more_checkpoints(registry: JobRegistry, claims: Sequence[Claim]) -> bool:
    """Whether the job asks for several checkpoints, where the last one of its name had room for one."""
    latest = max(registry.table.programs(claims[0].job_name), key=lambda job: job.revision, default=None)
    pasts = [pipeline.past for pipeline in latest.pipelines if pipeline.past] if latest else []
    had_one = any(past.checkpoints == 1 for past in pasts)
    return had_one and any(claim.spec.snapshots > 1 for claim in claims)


def _make_room(
    registry: JobRegistry, claims: Sequence[Claim], placement: Placement, version_id: int
) -> tuple[dict[int, Room], memory_plan.Budget, list[JobEntry]]:
    """The new pipelines' room for captures, the budget, and the jobs whose captures have to go.

    What draining jobs hold is left out. The new job waits for that, as for any other loan.
    """
    assert registry.run
    run, demand, is_peek = registry.run, registry.demand(claims), claims[0].priority == PEEK_PRIORITY
    # A peek moves no rank while other jobs run.
    if not (is_peek and registry.admission.run_state.cursors):
        placement = assignment.arrange(placement, placement.members, demand, registry.barred)

    lodged: dict[int, tuple[quotas.Tenants, Bytes]] = {}

    def grant(jobs: Iterable[JobEntry]) -> tuple[dict[int, Room], memory_plan.Budget]:
        beside = registry.demand(claims, jobs)

        def plan_with(more: Bytes) -> memory_plan.Budget:
            return memory_plan.plan(placement, beside.keeping([(claims[0].job, more)]))

        return quotas.grant(claims, run, plan_with, lodged)

    def grant_with(more: Mapping[int, quotas.Tenants]) -> tuple[dict[int, Room], memory_plan.Budget]:
        for pipeline, found in more.items():
            both = tuple(dict.fromkeys(lodged[pipeline][0] + found)) if pipeline in lodged else found
            lodged[pipeline] = both, registry.held_by(both)
        return grant(registry.jobs.values())

    dispensable = [job for job in registry.jobs.values() if not registry.table.awaits_recorder(job)]
    own = [job for job in dispensable if job.is_over and job.version == version_id]
    own = [job for job in own if job.run.is_same_run(run.id)]
    granted, emptied = grant_with(tenants.surplus(claims, own)), {}
    if own and granted[1].shortfall:
        granted = grant_with(tenants.chosen(claims, own))
    # A job that goes on in this run is not over to its analyst, so only its saved captures go, and last.
    living = {version.id for version in registry.table.versions.values() if version.may_grow}
    going_on = {job.id for job in dispensable if job.version in living and job.run.is_same_run(run.id)}
    dispensable = [job for job in dispensable if job.is_recorded or job.id not in going_on]
    dispensable.sort(key=lambda job: job.id in going_on)
    for job in [] if is_peek else quotas.emptied(dispensable):
        # They give way only to a job that has run before, and could otherwise not run at all.
        if job.id in going_on and (
            granted[1].runs or not registry.has_predecessor(claims[0].job, version_id)
        ):
            break
        if granted[1].shortfall and not grant(registry.unfinished())[1].shortfall:
            emptied[job.id] = job
            granted = grant({**registry.jobs, **emptied}.values())
    return *granted, list(emptied.values())


def _why_unfair(registry: JobRegistry, priority: int, plan: memory_plan.Budget) -> str:
    """Why a new job of this priority would leave one of a higher priority too few of the ranks' slots."""
    for job in sorted(registry.own_jobs(), key=lambda job: job.priority):
        takes_slots = any(pipeline.id not in plan.summarised for pipeline in job.pipelines)
        loses_slots = job.priority in plan.own_slots and plan.slots < documents.LEAST_SLOTS
        if job.priority > priority and takes_slots and loses_slots:
            return (
                f"a rank's buffer_bytes would hold only {plan.slots} of the {documents.LEAST_SLOTS} "
                "steps that keep a job of a higher priority from skipping. Raise that, or read less."
            ) + _or_cancel(other for other in _at_work(registry) if other.priority < job.priority)
    return ""


def _with_others(registry: JobRegistry, shortfall: str, priority: int, name: str) -> str:
    """Adds to a shortfall which jobs to cancel: those below this priority, or else any that hold room."""
    idle = filter(None, (record.serving for record in registry.idle_records()))
    others = [job for job in (*_at_work(registry), *idle) if job.name != name]
    if not others:
        return shortfall
    holding = [job for job in others if job.reserved.data_bytes] or others
    lower = [job for job in holding if job.priority < priority]
    is_lower = any(job.priority > priority for job in others)
    among = "which include a job of a higher priority, " if is_lower else ""
    return f"together with the running jobs, {among}{shortfall}{_or_cancel(lower or holding)}"


def _entry(
    registry: JobRegistry, request: Submit, plan: ProgramPlan, epoch: int, version_id: int
) -> JobEntry:
    assert registry.run
    spec = plan.spec
    pipelines = [
        Pipeline(
            pipeline,
            analysis.name,
            replace(analysis.steps, start=analysis.steps.between(plan.first_step).start),
            analysis.depth,
            [sharer.name for sharer in analysis.sharers],
            fences=[(epoch, 0)],
            stretch=analysis.stretch,
            concurrent=analysis.concurrent,
            room=plan.rooms.get(pipeline),
            readers=len(analysis.shards.spans) if analysis.shards else 0,
            lender=analysis.loan.pipeline if analysis.loan else None,
            ranks=registry.run.size,
            left_out=plan.left_out.get(analysis.name, ""),
            first_asked=analysis.steps.start,
        )
        for pipeline, analysis in enumerate(spec.analyses, request.job)
    ]
    whole = sum(analysis.nbytes for analysis in registry.run.layouts.values())
    return JobEntry(
        request.job,
        spec.name,
        registry.run.id,
        "running",
        spec.read_bytes,
        spec.read_bytes / max(1, whole),
        pipelines,
        request.priority,
        order=spec.order,
        version=version_id,
        has_outline=sum(map(documents.inline_bytes, spec.analyses)) > RETAINED_PROGRAM_BYTES,
    )


def _reserved_by(claims: Sequence[Claim], reservations: memory_plan.Reservations) -> Reserved:
    """Each analysis has its present state, the next one, and those that it retains for later runs."""
    demand, job = reservations.demand, claims[0].job
    states = sum((2 + claim.spec.snapshots) * claim.spec.state_bytes.total for claim in claims)
    return Reserved(
        step_bytes=int(demand.total_bytes(demand.needs(claims))),
        state_bytes=int(states + demand.static[job].sum()),
        capture_bytes=int(sum(sizes.sum() for owner, sizes in demand.kept_by_jobs if owner == job)),
        task_bytes=int(reservations.tasks_by_job[job].max()),
        ranks=demand.run.size,
        working_bytes=memory_plan.working_bytes(claims),
        particle_bytes=reservations.particle_bytes.get(claims[0].priority, 0),
    )


def _at_work(registry: JobRegistry) -> list[JobVersion]:
    return [registry.table.versions[job.version] for job in registry.own_jobs()]


def _or_cancel(jobs: Iterable[JobVersion]) -> str:
    """Names these jobs, the largest first, as a further way out of a refusal."""
    names = dict.fromkeys(repr(job.name) for job in sorted(jobs, key=lambda job: -job.reserved.data_bytes))
    return f" Or cancel {', '.join(names)}." if names else ""
