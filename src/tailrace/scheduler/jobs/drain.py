"""Jobs that outlive their run, because an analysis is still at work and the next simulation has come.

Such a job gets no more steps. It keeps those that it has accepted, and finishes them beside the next run.
"""

from collections import Counter
from collections.abc import Iterable, Mapping

from msgspec.structs import replace

from tailrace.protocol.control.placement import Draining, JobEntry
from tailrace.protocol.control.run_state import Cursor, RunState
from tailrace.protocol.wire.messages import Report
from tailrace.scheduler.placement import stranded
from tailrace.scheduler.placement.demand import Demand


def start_draining(job: JobEntry, run_state: RunState, demand: Demand) -> tuple[JobEntry, dict[int, Cursor]]:
    """The job and its cursors, with all that they need to know of a run that is about to be forgotten."""
    states = {pipeline: sum(spec.state_bytes.values()) for pipeline, _, spec, _ in demand.claims}
    pipelines, cursors, static_bytes = [], {}, int(demand.static[job.id].sum())
    for pipeline in job.pipelines:
        cursor = run_state.cursors[pipeline.id]
        held = (step for step in cursor.leased if step < run_state.end)
        copies = sum(1 if step in run_state.schedule.unreplicated else 2 for step in held)
        # A finished pipeline has only its final state, and a recipe's next job reserves the room for that.
        is_finished = cursor.watermark.step >= run_state.end_of(pipeline)
        versions = 2 if not is_finished else 0 if job.campaign else 1
        state_bytes = versions * states[pipeline.id]
        if not is_finished:  # The job's static arrays count once.
            state_bytes, static_bytes = state_bytes + static_bytes, 0
        backlog = stranded.backlog_of(pipeline, run_state, demand, state_bytes)
        if backlog.single and all(n in backlog.single for n in cursor.uncommitted() if n < run_state.end):
            lags = (step for step in cursor.leased if step < cursor.watermark.step)
            backlog = backlog._replace(optional=tuple(step for step in lags if step not in backlog.single))
        draining = Draining(
            run_state.end_of(pipeline),
            run_state.schedule.unknown_before,
            int(copies / 2 * demand.pinned[pipeline.id].sum() + state_bytes),
            backlog=backlog,
        )
        pipelines.append(replace(pipeline, phase=draining))
        cursors[pipeline.id] = replace(cursor, skips=[*run_state.skips, *cursor.skips], is_draining=True)
    return replace(job, pipelines=pipelines, aborted=run_state.schedule.aborted), cursors


def with_timestamps(job: JobEntry, reports: Mapping[str, Report]) -> JobEntry:
    """Copies the timestamps from the workers' reports into a draining job.

    Only the workers know them, and the next run's timestamps will overwrite them there.
    """
    theirs = (report for report in reports.values() if report.placement.run == job.run)
    timestamps = list(
        {timestamp.step: timestamp for report in theirs for timestamp in report.timestamps}.values()
    )
    return replace(
        job,
        pipelines=[
            replace(n, phase=replace(n.draining, timestamps=timestamps)) if n.draining else n
            for n in job.pipelines
        ],
    )


def held_bytes(jobs: Iterable[JobEntry]) -> Counter[int]:
    """The size of one copy of the steps and states that the draining jobs hold, by the size of their runs."""
    held = Counter[int]()
    for pipeline in (pipeline for job in jobs for pipeline in job.pipelines):
        if pipeline.draining and pipeline.ranks:
            held[pipeline.ranks] += pipeline.draining.size_bytes
    return held
