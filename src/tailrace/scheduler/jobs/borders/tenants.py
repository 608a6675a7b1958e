"""A running job's captures from earlier legs, when the workers have no room for them beside its quota.

They become *tenants* of the same analysis' next program: they lie in the room for its first capture, and stay
until it makes one. That capture lists them as dropped, as it would in a run without legs.
So it is with the oldest captures of a job that has too many, which would keep ever more legs listed.
"""

from collections.abc import Iterable, Mapping, Sequence

from tailrace.protocol.control.job_records import JobVersion
from tailrace.protocol.control.placement import JobEntry, Pipeline
from tailrace.protocol.state.captures import MAX_EVENTS
from tailrace.protocol.state.legs import Leg
from tailrace.scheduler.jobs.registry import RETAINED_JOBS, JobRegistry
from tailrace.scheduler.placement.demand import Claim
from tailrace.scheduler.placement.quotas import Tenants, emptied, without_captures


def chosen(claims: Sequence[Claim], earlier: Iterable[JobEntry]) -> Mapping[int, Tenants]:
    """By new pipeline: the oldest captures of its analysis, up to about the length of a whole one."""
    pipelines = [pipeline for job in earlier for pipeline in job.pipelines]
    return {
        claim.pipeline: _oldest([old for old in pipelines if old.name == claim.spec.name], shards.length)
        for claim in claims
        if (shards := claim.spec.shards)
    }


def surplus(claims: Sequence[Claim], earlier: Sequence[JobEntry]) -> Mapping[int, Tenants]:
    """By new pipeline: the captures that its first makes too many, if only they keep their legs listed."""
    outdated = {pipeline.id for job in earlier[:-RETAINED_JOBS] for pipeline in job.pipelines}
    found = {}
    for claim in claims if outdated else ():
        own = [old for job in earlier for old in job.pipelines if old.name == claim.spec.name]
        most = max([MAX_EVENTS, *(old.room.events for old in own if old.room)])
        if oldest := tuple((owner, step) for step, owner, _ in _events(own)[: 1 - most] if owner in outdated):
            found[claim.pipeline] = oldest
    return found


def are_unsettled(registry: JobRegistry, version: JobVersion, leg: Leg) -> bool:
    """Whether an earlier program may have to give up its room, but still captures or awaits a recorder."""
    return any(
        registry.table.awaits_recorder(job) and any(emptied([job]))
        if job.is_over
        else registry.admission.hung.isdisjoint(pipeline.id for pipeline in job.pipelines)
        for job in registry.table.programs(version.name)
        if job.version == version.id and job.run.is_other_leg(leg)
        if any(pipeline.room and pipeline.room.is_tight for pipeline in job.pipelines)
    )


def evict(registry: JobRegistry, name: str) -> None:
    """Drops the tenants of each of the job's pipelines that has made a capture."""
    programs = registry.table.programs(name)
    run_state = registry.admission.run_state
    evicted = {
        tenant
        for job in programs
        for pipeline in job.pipelines
        if pipeline.room and pipeline.room.tenants
        if (index := run_state.watermark_of(pipeline).capture_index) and index.events
        for tenant in pipeline.room.tenants
    }
    for job in programs if evicted else ():
        registry.table.put(without_captures(job, evicted))


def _events(pipelines: list[Pipeline]) -> list[tuple[int, int, tuple[int, ...]]]:
    """Their captures, oldest first: the step, the pipeline and all steps of each."""
    indices = ((pipeline.id, pipeline.resume.capture_index) for pipeline in pipelines)
    return sorted(
        (event.step, owner, event.steps) for owner, index in indices if index for event in index.events
    )


def _oldest(pipelines: list[Pipeline], length: int) -> Tenants:
    tenants, steps = [], set[int]()
    for step, owner, own_steps in _events(pipelines):
        if len(steps) < length:
            tenants.append((owner, step))
            steps.update(own_steps)
    return tuple(tenants)
