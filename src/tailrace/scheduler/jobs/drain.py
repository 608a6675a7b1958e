"""Jobs that outlive their run, because an analysis is stuck in a task and the next simulation is waiting.

Such a job gets no more steps. It keeps those that it has accepted, and finishes them beside the next run.
"""

from collections.abc import Iterable, Mapping

from msgspec.structs import replace

from tailrace.protocol.control.placement import Draining, JobEntry
from tailrace.protocol.control.progress_report import ProgressReport
from tailrace.protocol.control.run_state import Cursor, RunState
from tailrace.protocol.wire.messages import Report
from tailrace.scheduler.placement.demand import Demand
from tailrace.scheduler.placement.memory_plan import Budget

NEXT_RUN_STEPS = 2
"""The room that the next run needs, to receive one step while it analyses another."""


def are_all_stuck(jobs: Iterable[JobEntry], run_state: RunState, progress: ProgressReport | None) -> bool:
    """Whether nothing is left to do for these jobs but analyses that are stuck."""
    pipelines = [pipeline for job in jobs for pipeline in job.pipelines]
    if (
        progress is None
        or not run_state.complete
        or any(pipeline.id not in run_state.cursors for pipeline in pipelines)
    ):
        return False
    behind = {
        pipeline.id
        for pipeline in pipelines
        if run_state.cursors[pipeline.id].watermark.step < run_state.end_of(pipeline)
    }
    return bool(behind) and behind <= progress.pipelines.stuck


def with_room_for_next_run(run_state: RunState, budget: Budget, progress: ProgressReport | None) -> RunState:
    """Drops the pieces of the latest pending steps, until jobs like these would fit beside the rest.

    A step goes only if every rank has said that it left it undelivered. The run state cannot show that, since
    a rank that the hung analysis does not read needs no second copy to be told `accepted`.
    Only a pipeline's last steps go, so no other result can depend on them. They end up `lost`.
    """
    undelivered = (progress and progress.ranks.undelivered) or frozenset()
    budget, unreplicated = budget.without_cover or budget, run_state.schedule.unreplicated
    cursors = {pipeline: cursor for pipeline, cursor in run_state.cursors.items() if not cursor.is_draining}
    held = sum(
        budget.cost([pipeline]) * (1 + budget.copy_cost * (step not in unreplicated))
        for pipeline, cursor in cursors.items()
        for step in cursor.leased
    )
    for step in sorted(undelivered.intersection(unreplicated), reverse=True):
        for pipeline, cursor in cursors.items():
            if (
                held + NEXT_RUN_STEPS > budget.room
                and cursor.stored[-1:] == [step]
                and step in cursor.uncommitted()
            ):
                cursors[pipeline] = replace(cursor, dropped_from=step)
                held -= budget.cost([pipeline])
    return replace(run_state, cursors=run_state.cursors | cursors)


def start_draining(job: JobEntry, run_state: RunState, demand: Demand) -> tuple[JobEntry, dict[int, Cursor]]:
    """The job and its cursors, with all that they need to know of a run that is about to be forgotten."""
    states = {pipeline: sum(spec.state_bytes.values()) for pipeline, _, spec in demand.claims}
    pipelines, cursors = [], {}
    for pipeline in job.pipelines:
        cursor = run_state.cursors[pipeline.id]
        copies = sum(1 if step in run_state.schedule.unreplicated else 2 for step in cursor.stored)
        # A finished pipeline has only its final state, and a recipe's next job reserves the room for that.
        is_finished = cursor.watermark.step >= run_state.end_of(pipeline)
        versions = 2 if not is_finished else 0 if job.campaign else 1
        size_bytes = int(copies / 2 * demand.pinned[pipeline.id].sum() + versions * states[pipeline.id])
        draining = Draining(run_state.end_of(pipeline), run_state.schedule.unknown_before, size_bytes)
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


def held_bytes(jobs: Iterable[JobEntry]) -> int:
    """The size of one copy of the steps and states that the draining jobs hold."""
    return sum(
        pipeline.draining.size_bytes for job in jobs for pipeline in job.pipelines if pipeline.draining
    )
