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
    lanes = [lane for job in jobs for lane in job.lanes]
    if tally is None or not ledger.complete or any(lane.id not in ledger.tracks for lane in lanes):
        return False
    behind = {lane.id for lane in lanes if ledger.tracks[lane.id].head.step < ledger.end_of(lane)}
    return bool(behind) and behind <= tally.stuck


def leave_over(job: JobEntry, ledger: Ledger, demand: Demand) -> tuple[JobEntry, dict[int, Track]]:
    """The job and its tracks, with all that they need to know of a run that is about to be forgotten."""
    states = {lane: sum(spec.state_bytes.values()) for lane, _, spec in demand.claims}
    lanes, tracks = [], {}
    for lane in job.lanes:
        track = ledger.tracks[lane.id]
        copies = sum(1 if step in ledger.notice.unreplicated else 2 for step in track.leased)
        size_bytes = int(copies / 2 * demand.pinned[lane.id].sum() + 2 * states[lane.id])
        leftover = Leftover(ledger.end_of(lane), ledger.notice.unknown_before, size_bytes)
        lanes.append(replace(lane, leftover=leftover))
        tracks[lane.id] = replace(track, skips=[*track.skips, *ledger.skips], is_leftover=True)
    return replace(job, lanes=lanes, aborted=ledger.notice.aborted), tracks


def with_stamps(job: JobEntry, reports: Mapping[str, Report]) -> JobEntry:
    """Copies the time labels from the workers' reports into a leftover job.

    Only the workers know them, and the next run's labels will overwrite them there.
    """
    theirs = (report for report in reports.values() if report.placement.run == job.run)
    stamps = list({stamp.step: stamp for report in theirs for stamp in report.stamps}.values())
    return replace(
        job, lanes=[replace(n, leftover=n.leftover and replace(n.leftover, stamps=stamps)) for n in job.lanes]
    )


def held_bytes(jobs: Iterable[JobEntry]) -> int:
    """Returns the size that each of two holders has of the steps and states that leftover jobs hold."""
    return sum(lane.leftover.size_bytes for job in jobs for lane in job.lanes if lane.leftover)
