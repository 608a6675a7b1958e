"""Which jobs to set aside, once one scheduler after another has crashed before it had the cluster running.

A scheduler that runs out of memory leaves no word of the cause. So each further one tries without another
job, the newest first, and at last without any. It neither opens that job nor plans for it, and suspends its
pipelines. The workers still analyse the steps that those have accepted, and keep their states.
The next scheduler takes the job up again. A recipe also returns once it has sat out a run or leg.
"""

from msgspec.structs import replace

from tailrace.protocol.control.job_records import JobVersion
from tailrace.protocol.control.placement import Pipeline, Placement
from tailrace.protocol.control.run_state import RunState
from tailrace.scheduler.jobs.borders import spans
from tailrace.scheduler.jobs.registry import JobRegistry
from tailrace.scheduler.jobs.supervisor import Supervisor

CRASHES_BEFORE_REQUESTS_WAIT = 2
"""From then on requests wait until the cluster runs, so that no job is blamed for a request's crash."""
CRASHES_BEFORE_SETTING_ASIDE = 4
SET_ASIDE = "set aside, since one scheduler after another has crashed"


def suspects(placement: Placement, crashes: int) -> list[JobVersion]:
    if crashes < CRASHES_BEFORE_SETTING_ASIDE:
        return []
    active = [record.latest for record in placement.records if record.latest]
    active.sort(key=lambda job: -job.revision)
    tries = [*([job] for job in active), active]
    return tries[(crashes - CRASHES_BEFORE_SETTING_ASIDE) % len(tries)]


def setting_aside(
    placement: Placement, run_state: RunState, versions: list[JobVersion]
) -> tuple[Placement, RunState, set[int]]:
    """Suspends just these jobs' programs, and returns their ids too."""
    names = {version.name for version in versions}
    aside = {job.id for job in placement.fed() if job.name in names}
    jobs = [
        replace(job, pipelines=[_marked(pipeline, job.id in aside) for pipeline in job.pipelines])
        for job in placement.jobs
    ]
    pipelines = {pipeline.id for job in jobs if job.id in aside for pipeline in job.pipelines}
    cursors = {
        pipeline: replace(cursor, suspended=True) if pipeline in pipelines else cursor
        for pipeline, cursor in run_state.cursors.items()
    }
    return replace(placement, jobs=jobs), replace(run_state, cursors=cursors), aside


def refuse_unstarted(registry: JobRegistry, supervisor: Supervisor, name: str) -> None:
    """What has yet to start has no step to keep, and is refused for the present leg."""
    for job in registry.running(name):
        if not registry.has_started(job):
            supervisor.fail(job, f"it is {SET_ASIDE}")
    for version in registry.table.record(name).awaiting(registry.run.id) if registry.run else ():
        if registry.run and version.span_in(registry.run.id):
            registry.table.put_version(spans.with_last(version, refusal=f"it is {SET_ASIDE}", is_due=False))


def _marked(pipeline: Pipeline, is_aside: bool) -> Pipeline:
    if pipeline.left_out not in ("", SET_ASIDE):
        return pipeline
    return replace(pipeline, left_out=SET_ASIDE if is_aside else "")
