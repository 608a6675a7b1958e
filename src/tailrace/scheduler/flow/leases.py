"""Each pipeline's track: when it starts, how far it has come, and which steps' pieces it still needs."""

from collections.abc import Sequence

from msgspec.structs import replace

from tailrace.protocol.control.placement import Head, JobEntry, Pipeline
from tailrace.protocol.control.progress_report import Tally
from tailrace.protocol.control.run_state import Ledger, Skip, Track
from tailrace.scheduler.flow.credit import UNREADY, active_pipelines, kept_lags, top_pipelines
from tailrace.scheduler.placement.memory_plan import Budget

EARLIER_OVERLOAD = "overload: other analyses were behind when the job started"


def start_jobs(ledger: Ledger, jobs: Sequence[JobEntry], tally: Tally) -> Ledger:
    """Gives a track to each pipeline of the running jobs that every rank and every executor is ready for."""
    notice, tracks = ledger.notice, dict(ledger.tracks)
    for job in jobs:
        ids = {pipeline.id for pipeline in job.pipelines}
        if job.state != "running" or not ids.isdisjoint(tracks) or tally.adopted < job.revision:
            continue
        if tally.ranks.active and not ids.isdisjoint(tally.loading):
            continue
        first = max(notice.reached, tally.since)
        replaced = [
            pipeline.id
            for old in jobs
            if old.id == job.replaces
            for pipeline in old.pipelines
            if pipeline.id in tracks
        ]
        if replaced:  # Their coordinators may publish any step that has been offered, without asking anybody.
            first = max([first, *(step + 1 for step in notice.offers + notice.admitted)])
            tracks |= {
                pipeline: replace(tracks[pipeline], end=min(first, tracks[pipeline].end))
                for pipeline in replaced
            }
        due = first if replaced or job.due_from is None else job.due_from
        ledger = _share_verdicts(ledger, job)
        for pipeline in job.pipelines:
            skips = [Skip(due, first, UNREADY.reason)] * (due < first) + _inherited_skips(ledger, pipeline)
            tracks[pipeline.id] = Track(due, Head(due, pipeline.resume.base), skips=skips, since=first)
        ledger = replace(ledger, tracks=dict(tracks))
        tracks |= {pipeline.id: _lease(pipeline, ledger, notice.admitted) for pipeline in job.pipelines}
    return replace(ledger, tracks=tracks)


def renew(ledger: Ledger, jobs: Sequence[JobEntry], tally: Tally, won: Sequence[int]) -> Ledger:
    """Moves the heads on, leases the newly admitted steps, and ends the leases that are over."""
    tracks = {}
    for job in jobs:
        for pipeline in job.pipelines:
            # A worker that has yet to hear of a job's end must not take the pipeline for one that never
            # began.
            if (track := ledger.tracks.get(pipeline.id)) is None or (
                job.is_over and tally.revision >= job.revision
            ):
                continue
            head = max(track.head, tally.heads.get(pipeline.id, track.head), key=lambda head: head.step)
            track = _lease(pipeline, ledger, [] if track.is_leftover else won)
            committed = sum(step < head.step for step in track.leased)
            over = job.is_over or head.step >= ledger.end_of(pipeline)
            tracks[pipeline.id] = replace(
                track,
                head=head,
                leased=[] if over else track.leased[max(0, committed - pipeline.depth) :],
                skips=[skip for skip in track.skips if skip.stop > head.step],
                suspended=track.suspended and pipeline.id in tally.stuck,
            )
    return replace(ledger, tracks=tracks)


def summarise(ledger: Ledger, running: Sequence[JobEntry], budget: Budget, heard: int) -> Ledger:
    """Brings the notice in line with the tracks. Every rank has the verdicts of the steps before `heard`."""
    notice, tracks = ledger.notice, [track for track in ledger.tracks.values() if not track.is_leftover]
    leased = {step for track in tracks for step in track.leased}
    uncommitted = {step for track in tracks for step in track.uncommitted()}
    in_progress = {step for track in tracks if not track.suspended for step in track.uncommitted()}
    # A rank that was given up may yet wake, and must not take an admitted step for a skipped one.
    admitted = [step for step in notice.admitted if step in leased or step >= heard or notice.aborted]
    withheld = {
        s: pipelines for s, pipelines in notice.withheld.items() if s in admitted or s in notice.offers
    }
    refused = {step: priority for step, priority in ledger.refused.items() if step in withheld}
    low = min((track.head.step for track in tracks), default=notice.reached)
    notice = replace(
        notice,
        admitted=admitted,
        withheld=withheld,
        leased=sorted(leased),
        uncommitted=sorted(uncommitted),
        stalled=sorted(uncommitted - in_progress),
        unreplicated=[step for step in notice.unreplicated if step in leased or step in notice.offers],
        kept=_kept(ledger, running, budget),
    )
    skips = [skip for skip in ledger.skips if skip.stop > low]
    return replace(ledger, notice=notice, refused=refused, skips=skips)


def with_skip(skips: Sequence[Skip], new: Skip, most: int) -> list[Skip]:
    """Appends a skip.

    If that would make more than `most` entries, the two oldest merge under the later one's reason.
    """
    if skips and skips[-1].reason == new.reason:
        return [*skips[:-1], Skip(min(skips[-1].start, new.start), max(skips[-1].stop, new.stop), new.reason)]
    if len(skips) >= most:
        return [skips[1]._replace(start=skips[0].start), *skips[2:], new]
    return [*skips, new]


def _share_verdicts(ledger: Ledger, job: JobEntry) -> Ledger:
    """Withholds from a new job the promised steps that its own priority, or a higher one, had no room for."""
    own, withheld = {pipeline.id for pipeline in job.pipelines}, dict(ledger.notice.withheld)
    for step, priority in ledger.refused.items():
        if priority >= job.priority:
            withheld[step] = sorted({*withheld[step], *own})
    return replace(ledger, notice=replace(ledger.notice, withheld=withheld))


def _inherited_skips(ledger: Ledger, pipeline: Pipeline) -> list[Skip]:
    steps = [step for step, pipelines in ledger.notice.withheld.items() if pipeline.id in pipelines]
    return [Skip(min(steps), max(steps) + 1, EARLIER_OVERLOAD)] if steps else []


def _lease(pipeline: Pipeline, ledger: Ledger, admitted: Sequence[int]) -> Track:
    """Returns the pipeline's track, with a lease on each of these newly admitted steps that it gets."""
    track, fresh = ledger.tracks[pipeline.id], [step for step in admitted if ledger.gives(pipeline, step)]
    return replace(track, leased=sorted(track.leased + fresh)) if fresh else track


def _kept(ledger: Ledger, running: Sequence[JobEntry], budget: Budget) -> list[int]:
    """Returns the steps whose second copy stays on the ranks.

    These are the top level's steps in progress and its latest lags. None stay if a pipeline has a time
    window, because its backlog would not fit in a rank's buffers.
    """
    pipelines = top_pipelines(active_pipelines(ledger, running), budget)
    if any(pipeline.stretch > 1 for pipeline in pipelines):
        return []
    tracks = [ledger.tracks[pipeline.id] for pipeline in pipelines if pipeline.id in ledger.tracks]
    in_progress = {step for track in tracks for step in track.uncommitted()}
    lagged = sorted({step for track in tracks for step in track.leased} - in_progress, reverse=True)
    return sorted([*in_progress, *lagged[: kept_lags(pipelines, budget)]])
