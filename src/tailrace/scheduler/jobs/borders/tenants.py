"""A running job's captures from earlier legs, when the workers have no room for them beside its quota.

They become *tenants* of the same analysis' next program: they lie in the room for its first capture, and stay
until it makes one. That capture lists them as dropped, as it would in a run without legs.
"""

from collections.abc import Iterable, Mapping, Sequence

from tailrace.protocol.control.placement import JobEntry, Pipeline
from tailrace.protocol.state import legs
from tailrace.scheduler.jobs.registry import JobRegistry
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


def are_unsettled(registry: JobRegistry, campaign: int, leg: str) -> bool:
    """Whether an earlier program may have to give up its room, but still captures or awaits a recorder."""
    unrecorded, hung = registry.table.unrecorded_jobs(), registry.admission.hung
    return any(
        job.id in unrecorded and any(emptied([job]))
        if job.is_over
        else hung.isdisjoint(pipeline.id for pipeline in job.pipelines)
        for job in registry.jobs.values()
        if job.campaign == campaign and legs.is_other_leg(job.run, leg)
        if any(pipeline.room and pipeline.room.is_tight for pipeline in job.pipelines)
    )


def evict(registry: JobRegistry) -> None:
    """Drops the tenants of each pipeline that has made a capture."""
    run_state = registry.admission.run_state
    evicted = {
        tenant
        for job in registry.jobs.values()
        for pipeline in job.pipelines
        if pipeline.room and pipeline.room.tenants
        if (index := run_state.watermark_of(pipeline).capture_index) and index.events
        for tenant in pipeline.room.tenants
    }
    for job in list(registry.jobs.values()) if evicted else ():
        registry.table.put(without_captures(job, evicted))


def _oldest(pipelines: list[Pipeline], length: int) -> Tenants:
    indices = ((pipeline.id, pipeline.resume.capture_index) for pipeline in pipelines)
    events = sorted(
        (event.step, owner, event.steps) for owner, index in indices if index for event in index.events
    )
    tenants, steps = [], set[int]()
    for step, owner, own_steps in events:
        if len(steps) < length:
            tenants.append((owner, step))
            steps.update(own_steps)
    return tuple(tenants)
