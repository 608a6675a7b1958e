"""Each pipeline's cursor: when it starts, how far it has come, and which steps' pieces it still needs."""

from collections.abc import Collection, Iterable, Mapping, Sequence
from itertools import count

from msgspec.structs import replace

from tailrace.protocol.control.placement import JobEntry, Pipeline, Watermark
from tailrace.protocol.control.progress_report import ProgressReport
from tailrace.protocol.control.run_state import Cursor, RunState, Skip
from tailrace.protocol.wire.documents import LEAST_SLOTS
from tailrace.scheduler.flow.credit import UNREADY, active_pipelines, kept_lags, outgrows_slots, top_pipelines
from tailrace.scheduler.placement.memory_plan import Budget

EARLIER_OVERLOAD = "overload: other analyses were behind when the job started"


def start_jobs(run_state: RunState, jobs: Sequence[JobEntry], progress: ProgressReport) -> RunState:
    """Gives a cursor to each pipeline of the running jobs that every rank and every executor is ready for."""
    schedule, cursors = run_state.schedule, dict(run_state.cursors)
    for job in jobs:
        ids = {pipeline.id for pipeline in job.pipelines}
        if job.state != "running" or not ids.isdisjoint(cursors) or progress.contracts.adopted < job.revision:
            continue
        if progress.ranks.active and not ids.isdisjoint(progress.pipelines.loading):
            continue
        first = max(schedule.reached, progress.contracts.since, job.pipelines[0].since)
        replaced = [
            pipeline.id
            for old in jobs
            if old.id == job.replaces
            for pipeline in old.pipelines
            if pipeline.id in cursors
        ]
        if replaced:  # Their coordinators may publish any step that has been offered, without asking anybody.
            first = max(first, schedule.after_promised)
            cursors |= _ending(cursors, replaced, first)
        due = first if replaced or job.due_from is None else job.due_from
        run_state = _share_verdicts(run_state, job)
        for pipeline in job.pipelines:
            skips = [Skip(due, first, UNREADY.reason)] * (due < first) + _inherited_skips(run_state, pipeline)
            cursors[pipeline.id] = Cursor(
                due, Watermark(due, pipeline.resume.state_version), skips=skips, since=first
            )
        run_state = replace(run_state, cursors=dict(cursors))
        cursors |= {pipeline.id: _lease(pipeline, run_state, schedule.admitted) for pipeline in job.pipelines}
    return replace(run_state, cursors=cursors)


def end_cancelled(run_state: RunState, jobs: Sequence[JobEntry]) -> RunState:
    """Ends the cancelled jobs' cursors at the first step that may yet be offered.

    Such a job has no credits, and may take long to stop if a worker has yet to hear of the cancel.
    """
    schedule, cursors = run_state.schedule, run_state.cursors
    promised = {*schedule.offers, *schedule.admitted}
    end = next(step for step in count(schedule.reached) if step not in promised)
    cancelled = (pipeline for job in jobs if job.state == "cancelling" for pipeline in job.pipelines)
    started = [pipeline.id for pipeline in cancelled if pipeline.id in cursors and not pipeline.draining]
    return replace(run_state, cursors=cursors | _ending(cursors, started, end))


def ended_before(run_state: RunState, jobs: Sequence[JobEntry], step: int) -> list[int]:
    """The pipelines that are replaced or cancelled, though the ranks' contracts still cover the step."""
    pipelines = (pipeline for job in jobs if not job.is_over for pipeline in job.pipelines)
    return [
        pipeline.id
        for pipeline in pipelines
        if (cursor := run_state.cursors.get(pipeline.id))
        and not cursor.is_draining
        and step >= cursor.end
        and step in pipeline.steps
    ]


def renew(
    run_state: RunState, jobs: Sequence[JobEntry], progress: ProgressReport, won: Sequence[int]
) -> RunState:
    """Moves the watermarks on, leases the newly admitted steps, and ends the leases that are over."""
    cursors, held_up = {}, progress.pipelines.held_up
    # One that waits for the state of such a pipeline waits for the recorder too.
    causes = held_up | {pipeline for pipeline, cursor in run_state.cursors.items() if cursor.is_held_up}
    for job in jobs:
        for pipeline in job.pipelines:
            # The cursor stays until every worker knows that the job is over, or it would look unstarted.
            if (cursor := run_state.cursors.get(pipeline.id)) is None or (
                job.is_over and progress.revision >= job.revision
            ):
                continue
            watermark = max(
                cursor.watermark,
                progress.pipelines.watermarks.get(pipeline.id, cursor.watermark),
                key=lambda watermark: watermark.step,
            )
            cursor = _lease(pipeline, run_state, [] if cursor.is_draining else won)
            committed = sum(step < watermark.step for step in cursor.leased)
            over = job.is_over or watermark.step >= run_state.end_of(pipeline)
            # A failover starts a hung task afresh, so only a commit shows that the hang is over.
            is_waiting = watermark.step == cursor.watermark.step and bool(cursor.uncommitted())
            is_stuck = pipeline.id in progress.pipelines.stuck
            cursors[pipeline.id] = replace(
                cursor,
                watermark=watermark,
                leased=[] if over else cursor.leased[max(0, committed - pipeline.depth) :],
                skips=[skip for skip in cursor.skips if skip.stop > watermark.step],
                suspended=cursor.suspended and (is_waiting or is_stuck),
                is_held_up=pipeline.id in held_up
                or not causes.isdisjoint([pipeline.lender, pipeline.past and pipeline.past.awaits])
                or (cursor.is_held_up and is_waiting and not is_stuck),
            )
    return replace(run_state, cursors=cursors)


def summarise(run_state: RunState, running: Sequence[JobEntry], budget: Budget, heard: int) -> RunState:
    """Brings the schedule in line with the cursors. All ranks know the verdicts before step `heard`."""
    schedule, cursors = (
        run_state.schedule,
        [cursor for cursor in run_state.cursors.values() if not cursor.is_draining],
    )
    leased = {step for cursor in cursors for step in cursor.leased}
    uncommitted = {step for cursor in cursors for step in cursor.uncommitted()}
    in_progress = {step for cursor in cursors if not cursor.suspended for step in cursor.uncommitted()}
    # A rank that was given up may yet wake, and must not take an admitted step for a skipped one.
    admitted = [step for step in schedule.admitted if step in leased or step >= heard or schedule.aborted]
    withheld = {
        s: pipelines for s, pipelines in schedule.withheld.items() if s in admitted or s in schedule.offers
    }
    refused = {step: priority for step, priority in run_state.refused.items() if step in withheld}
    low = min((cursor.watermark.step for cursor in cursors), default=schedule.reached)
    schedule = replace(
        schedule,
        admitted=admitted,
        withheld=withheld,
        leased=sorted(leased),
        uncommitted=sorted(uncommitted),
        stalled=sorted(uncommitted - in_progress),
        kept=_kept(run_state, running, budget),
        guarded_slots=_guarded_slots(run_state, running, budget),
    )
    skips = [skip for skip in run_state.skips if skip.stop > low]
    return replace(run_state, schedule=schedule, refused=refused, skips=skips)


def suspend(
    run_state: RunState, hung: Collection[int], running: Sequence[JobEntry], budget: Budget
) -> RunState:
    """Takes these pipelines out of their windows. They keep their leases."""
    cursors = {n: replace(cursor, suspended=True) for n, cursor in run_state.cursors.items() if n in hung}
    if not cursors:
        return run_state
    return summarise(replace(run_state, cursors=run_state.cursors | cursors), running, budget, heard=0)


def with_skip(skips: Sequence[Skip], new: Skip, most: int) -> list[Skip]:
    """Appends a skip. Beyond `most` entries, the two oldest merge under the later one's reason."""
    if skips and skips[-1].reason == new.reason:
        return [*skips[:-1], Skip(min(skips[-1].start, new.start), max(skips[-1].stop, new.stop), new.reason)]
    if len(skips) >= most:
        return [skips[1]._replace(start=skips[0].start), *skips[2:], new]
    return [*skips, new]


def _ending(cursors: Mapping[int, Cursor], pipelines: Iterable[int], end: int) -> dict[int, Cursor]:
    """These pipelines' cursors, which get no step and owe no result from `end` on."""
    return {n: replace(cursors[n], end=min(end, cursors[n].end)) for n in pipelines}


def _share_verdicts(run_state: RunState, job: JobEntry) -> RunState:
    """Withholds from a new job the promised steps that its own priority, or a higher one, had no room for."""
    own, withheld = {pipeline.id for pipeline in job.pipelines}, dict(run_state.schedule.withheld)
    for step, priority in run_state.refused.items():
        if priority >= job.priority:
            withheld[step] = sorted({*withheld[step], *own})
    return replace(run_state, schedule=replace(run_state.schedule, withheld=withheld))


def _inherited_skips(run_state: RunState, pipeline: Pipeline) -> list[Skip]:
    steps = [step for step, pipelines in run_state.schedule.withheld.items() if pipeline.id in pipelines]
    return [Skip(min(steps), max(steps) + 1, EARLIER_OVERLOAD)] if steps else []


def _lease(pipeline: Pipeline, run_state: RunState, admitted: Sequence[int]) -> Cursor:
    """Returns the pipeline's cursor, with a lease on each of these newly admitted steps that it gets."""
    cursor, fresh = (
        run_state.cursors[pipeline.id],
        [step for step in admitted if run_state.gives(pipeline, step)],
    )
    return replace(cursor, leased=sorted(cursor.leased + fresh)) if fresh else cursor


def _guarded_slots(run_state: RunState, running: Sequence[JobEntry], budget: Budget) -> int:
    """The slots, if the top level's window alone does not keep them from filling below a higher priority."""
    active = active_pipelines(run_state, running)
    top = top_pipelines(active, budget)
    bulky = [level for level in active.values() if any(each.id not in budget.summarised for each in level)]
    if not bulky or len(active) < 2:
        return 0
    has_others = len(bulky) > 1 or any(c.suspended and not c.is_draining for c in run_state.cursors.values())
    return budget.slots * (has_others or budget.slots < LEAST_SLOTS or outgrows_slots(top, active, budget))


def _kept(run_state: RunState, running: Sequence[JobEntry], budget: Budget) -> list[int]:
    """Returns the steps whose second copy stays on the ranks.

    These are the top level's steps in progress and its latest lags. None stay if its backlog might not
    fit in a rank's buffers.
    """
    active = active_pipelines(run_state, running)
    pipelines = top_pipelines(active, budget)
    if outgrows_slots(pipelines, active, budget):
        return []
    cursors = [run_state.cursors[pipeline.id] for pipeline in pipelines if pipeline.id in run_state.cursors]
    in_progress = {step for cursor in cursors for step in cursor.uncommitted()}
    lagged = sorted({step for cursor in cursors for step in cursor.leased} - in_progress, reverse=True)
    return sorted([*in_progress, *lagged[: kept_lags(pipelines, budget)]])
