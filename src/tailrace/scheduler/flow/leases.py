"""Each lane's track: when it starts, how far it has come, and which steps' pieces it still needs."""

from collections.abc import Sequence

from msgspec.structs import replace

from tailrace.protocol.control.placement import Head, JobEntry, Lane
from tailrace.protocol.control.progress_report import Tally
from tailrace.protocol.control.run_state import Ledger, Skip, Track
from tailrace.scheduler.flow.credit import UNREADY, active_lanes, kept_lags, top_lanes
from tailrace.scheduler.placement.memory_plan import Budget

EARLIER_OVERLOAD = "overload: other analyses were behind when the job started"


def start_jobs(ledger: Ledger, jobs: Sequence[JobEntry], tally: Tally) -> Ledger:
    """Gives a track to each lane of the running jobs that every rank and every executor is ready for."""
    notice, tracks = ledger.notice, dict(ledger.tracks)
    for job in jobs:
        ids = {lane.id for lane in job.lanes}
        if job.state != "running" or not ids.isdisjoint(tracks) or tally.adopted < job.revision:
            continue
        if tally.ranks.active and not ids.isdisjoint(tally.loading):
            continue
        first = max(notice.reached, tally.since)
        replaced = [
            lane.id for old in jobs if old.id == job.replaces for lane in old.lanes if lane.id in tracks
        ]
        if replaced:  # Their keepers may publish any step that has been offered, without asking anybody.
            first = max([first, *(step + 1 for step in notice.offers + notice.admitted)])
            tracks |= {lane: replace(tracks[lane], end=min(first, tracks[lane].end)) for lane in replaced}
        due = first if replaced or job.due_from is None else job.due_from
        ledger = _share_verdicts(ledger, job)
        for lane in job.lanes:
            skips = [Skip(due, first, UNREADY.reason)] * (due < first) + _inherited_skips(ledger, lane)
            tracks[lane.id] = Track(due, Head(due, lane.resume.base), skips=skips, since=first)
        ledger = replace(ledger, tracks=dict(tracks))
        tracks |= {lane.id: _lease(lane, ledger, notice.admitted) for lane in job.lanes}
    return replace(ledger, tracks=tracks)


def renew(ledger: Ledger, jobs: Sequence[JobEntry], tally: Tally, won: Sequence[int]) -> Ledger:
    """Moves the heads on, leases the newly admitted steps, and ends the leases that are over."""
    tracks = {}
    for job in jobs:
        for lane in job.lanes:
            # A worker that has yet to hear of a job's end must not take the lane for one that never began.
            if (track := ledger.tracks.get(lane.id)) is None or (
                job.is_over and tally.revision >= job.revision
            ):
                continue
            head = max(track.head, tally.heads.get(lane.id, track.head), key=lambda head: head.step)
            track = _lease(lane, ledger, [] if track.is_leftover else won)
            committed = sum(step < head.step for step in track.leased)
            over = job.is_over or head.step >= ledger.end_of(lane)
            tracks[lane.id] = replace(
                track,
                head=head,
                leased=[] if over else track.leased[max(0, committed - lane.depth) :],
                skips=[skip for skip in track.skips if skip.stop > head.step],
                suspended=track.suspended and lane.id in tally.stuck,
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
    withheld = {s: lanes for s, lanes in notice.withheld.items() if s in admitted or s in notice.offers}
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
    own, withheld = {lane.id for lane in job.lanes}, dict(ledger.notice.withheld)
    for step, priority in ledger.refused.items():
        if priority >= job.priority:
            withheld[step] = sorted({*withheld[step], *own})
    return replace(ledger, notice=replace(ledger.notice, withheld=withheld))


def _inherited_skips(ledger: Ledger, lane: Lane) -> list[Skip]:
    steps = [step for step, lanes in ledger.notice.withheld.items() if lane.id in lanes]
    return [Skip(min(steps), max(steps) + 1, EARLIER_OVERLOAD)] if steps else []


def _lease(lane: Lane, ledger: Ledger, admitted: Sequence[int]) -> Track:
    """Returns the lane's track, with a lease on each of these newly admitted steps that it gets."""
    track, fresh = ledger.tracks[lane.id], [step for step in admitted if ledger.gives(lane, step)]
    return replace(track, leased=sorted(track.leased + fresh)) if fresh else track


def _kept(ledger: Ledger, running: Sequence[JobEntry], budget: Budget) -> list[int]:
    """Returns the steps whose second copy stays on the ranks.

    These are the top level's steps in progress and its latest lags. None stay if a lane has a time
    window, because its backlog would not fit in a rank's buffers.
    """
    lanes = top_lanes(active_lanes(ledger, running), budget)
    if any(lane.stretch > 1 for lane in lanes):
        return []
    tracks = [ledger.tracks[lane.id] for lane in lanes if lane.id in ledger.tracks]
    in_progress = {step for track in tracks for step in track.uncommitted()}
    lagged = sorted({step for track in tracks for step in track.leased} - in_progress, reverse=True)
    return sorted([*in_progress, *lagged[: kept_lags(lanes, budget)]])
