"""Jobs that outlive their run, because an analysis is stuck in a task and the next simulation is waiting.

Such a job gets no more steps. It keeps those that it has accepted, and finishes them beside the next run.
"""

from collections.abc import Iterable, Mapping

from msgspec.structs import replace

from tailrace.protocol.control.placement import JobEntry, Leftover
from tailrace.protocol.control.progress_report import Tally
from tailrace.protocol.control.run_state import Ledger, Track
from tailrace.protocol.wire.messages import Report
from tailrace.scheduler.placement.demand import Demand


def are_all_stuck(jobs: Iterable[JobEntry], ledger: Ledger, tally: Tally | None) -> bool:
    """Whether nothing is left to do for these jobs but analyses that are stuck."""
    pipelines = [pipeline for job in jobs for pipeline in job.pipelines]
    if (
        tally is None
        or not ledger.complete
        or any(pipeline.id not in ledger.tracks for pipeline in pipelines)
    ):
        return False
    behind = {
        pipeline.id
        for pipeline in pipelines
        if ledger.tracks[pipeline.id].head.step < ledger.end_of(pipeline)
    }
    return bool(behind) and behind <= tally.stuck


def leave_over(job: JobEntry, ledger: Ledger, demand: Demand) -> tuple[JobEntry, dict[int, Track]]:
    """The job and its tracks, with all that they need to know of a run that is about to be forgotten."""
    states = {pipeline: sum(spec.state_bytes.values()) for pipeline, _, spec in demand.claims}
    pipelines, tracks = [], {}
    for pipeline in job.pipelines:
        track = ledger.tracks[pipeline.id]
        copies = sum(1 if step in ledger.notice.unreplicated else 2 for step in track.leased)
        size_bytes = int(copies / 2 * demand.pinned[pipeline.id].sum() + 2 * states[pipeline.id])
        leftover = Leftover(ledger.end_of(pipeline), ledger.notice.unknown_before, size_bytes)
        pipelines.append(replace(pipeline, leftover=leftover))
        tracks[pipeline.id] = replace(track, skips=[*track.skips, *ledger.skips], is_leftover=True)
    return replace(job, pipelines=pipelines, aborted=ledger.notice.aborted), tracks


def with_timestamps(job: JobEntry, reports: Mapping[str, Report]) -> JobEntry:
    """Copies the timestamps from the workers' reports into a leftover job.

    Only the workers know them, and the next run's labels will overwrite them there.
    """
    theirs = (report for report in reports.values() if report.placement.run == job.run)
    timestamps = list(
        {timestamp.step: timestamp for report in theirs for timestamp in report.timestamps}.values()
    )
    return replace(
        job,
        pipelines=[
            replace(n, leftover=n.leftover and replace(n.leftover, timestamps=timestamps))
            for n in job.pipelines
        ],
    )


def held_bytes(jobs: Iterable[JobEntry]) -> int:
    """Returns the size that each of two holders has of the steps and states that leftover jobs hold."""
    return sum(
        pipeline.leftover.size_bytes for job in jobs for pipeline in job.pipelines if pipeline.leftover
    )
