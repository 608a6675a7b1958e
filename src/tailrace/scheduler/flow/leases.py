"""Each pipeline's cursor: when it starts, how far it has come, and which steps' pieces it still needs."""

from collections.abc import Collection, Iterable, Mapping, Sequence
from itertools import count

from msgspec.structs import replace

from tailrace.protocol.control.placement import JobEntry, Watermark
from tailrace.protocol.control.progress_report import ProgressReport
from tailrace.protocol.control.run_state import Cursor, Offer, RunState, Skip
from tailrace.scheduler.flow import skips, windows
from tailrace.scheduler.placement.memory_plan import Budget

LINGER_S = 8.0
"""A hang is known only after 20 s. With a step every 5 s, the ranks' buffers are full after 10."""


class Lingerers:
    """Finds the pipelines that have been on one step for `LINGER_S`, for no cause that is known yet.

    The time starts again when another has used the step's elements, which may only just have arrived.
    """

    def __init__(self) -> None:
        self._since: dict[tuple[int, int, bool], float] = {}
        """By pipeline, step and whether another has used it: since when it has been put and next in line."""

    def mark(self, run_state: RunState, budget: Budget, exempt: Collection[int], now: float) -> RunState:
        used = windows.used_before(run_state.cursors, budget)
        self._since = {
            (pipeline, step, step < used): self._since.get((pipeline, step, step < used), now)
            for pipeline, cursor in run_state.cursors.items()
            for step in cursor.uncommitted()[:1]
            if step < run_state.schedule.reached and pipeline not in exempt
        }
        lingering = {pipeline for (pipeline, *_), since in self._since.items() if now - since >= LINGER_S}
        changed = {
            pipeline: replace(cursor, lingers=pipeline in lingering)
            for pipeline, cursor in run_state.cursors.items()
            if cursor.lingers != (pipeline in lingering)
        }
        return replace(run_state, cursors=run_state.cursors | changed)


def ready_jobs(run_state: RunState, running: Sequence[JobEntry], progress: ProgressReport) -> list[JobEntry]:
    """The jobs that have yet to start, although every rank and every executor is ready for them."""
    loading = progress.pipelines.loading if progress.ranks.active else frozenset()
    return [
        job
        for job in running
        if not run_state.has_started(job) and progress.contracts.adopted >= job.revision
        if loading.isdisjoint(pipeline.id for pipeline in job.pipelines)
    ]


def replaced_by(job: JobEntry, run_state: RunState, jobs: Sequence[JobEntry]) -> list[int]:
    """The started pipelines that end where this job starts."""
    pipelines = (pipeline for old in jobs if old.id == job.replaces for pipeline in old.pipelines)
    return [pipeline.id for pipeline in pipelines if pipeline.id in run_state.cursors]


def promised_to_peers(job: JobEntry, run_state: RunState, jobs: Sequence[JobEntry]) -> set[int]:
    """A new job's steps that are promised to its equals, to a lower priority, or to nobody.

    Once it has started, it must not skip those, since only a higher priority may get a step without it.
    """
    schedule, above, beside = run_state.schedule, set[int](), set[int]()
    for other in jobs:
        if other.run == job.run and other.state == "running" and run_state.has_started(other):
            for pipeline in other.pipelines:
                (above if other.priority > job.priority else beside).update(run_state.steps_of(pipeline.id))
    held = beside | ({*schedule.admitted, *(offer.step for offer in schedule.offers)} - above)
    return {step for step in held if any(step in pipeline.steps for pipeline in job.pipelines)}


def start_job(
    run_state: RunState, job: JobEntry, jobs: Sequence[JobEntry], first: int, joined: Collection[int] = ()
) -> RunState:
    """Gives each of the job's pipelines a cursor, at step `first` or as soon after it as the others allow.

    It starts after the steps that its peers were promised, except for those that it has `joined`.
    """
    cursors = dict(run_state.cursors)
    first = max(
        [first, *(step + 1 for step in promised_to_peers(job, run_state, jobs) if step not in joined)]
    )
    if replaced := replaced_by(job, run_state, jobs):
        # Their coordinators publish no step from `reached` on while they know of a waiting replacement.
        promised = (step for pipeline in replaced for step in run_state.steps_of(pipeline))
        taken_over = max([run_state.schedule.reached, *(step + 1 for step in promised if step not in joined)])
        first = max(first, taken_over if joined else run_state.schedule.after_promised)
        for old, cursor in _ending(cursors, replaced, first).items():
            cursors[old] = replace(cursor, leased=[step for step in cursor.leased if step < first])
    due = first if replaced or job.due_from is None else job.due_from
    for pipeline in job.pipelines:
        missed = [Skip(due, first, skips.UNREADY)] if due < first else []
        leased = sorted(step for step in joined if step >= first and step in pipeline.steps)
        cursors[pipeline.id] = Cursor(
            due,
            Watermark(due, pipeline.resume.state_version, imports=pipeline.resume.imports),
            leased,
            skips=missed,
            suspended=bool(pipeline.left_out),
        )
    return replace(run_state, cursors=cursors)


def end_cancelled(run_state: RunState, jobs: Sequence[JobEntry]) -> RunState:
    """Ends the cancelled jobs' cursors at the first step that may yet be offered.

    Such a job gets no further offer, and may take long to stop if a worker has yet to hear of the cancel.
    """
    schedule, cursors = run_state.schedule, run_state.cursors
    promised = {*schedule.admitted, *(offer.step for offer in schedule.offers)}
    end = next(step for step in count(schedule.reached) if step not in promised)
    cancelled = (pipeline for job in jobs if job.state == "cancelling" for pipeline in job.pipelines)
    started = [pipeline.id for pipeline in cancelled if pipeline.id in cursors and not pipeline.draining]
    return replace(run_state, cursors=cursors | _ending(cursors, started, end))


def renew(
    run_state: RunState, jobs: Sequence[JobEntry], progress: ProgressReport, agreed: Sequence[Offer]
) -> RunState:
    """Moves the watermarks on, leases the steps of the `agreed` offers, and ends the leases that are over."""
    cursors, schedule, held_up = {}, run_state.schedule, progress.pipelines.held_up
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
            won = (offer.step for offer in agreed if pipeline.id in offer.readers)
            leased = sorted([*cursor.leased, *(step for step in won if run_state.asks(pipeline, step))])
            committed = sum(step < watermark.step for step in leased)
            over = job.is_over or watermark.step >= run_state.end_of(pipeline)
            # A failover starts a hung task afresh, so only a commit shows that the hang is over.
            is_waiting = watermark.step == cursor.watermark.step and bool(cursor.uncommitted())
            is_stuck = pipeline.id in progress.pipelines.stuck
            is_suspended = cursor.suspended and (is_waiting or is_stuck or bool(pipeline.left_out))
            missed = [skip for skip in cursor.skips if skip.stop > watermark.step]
            if cursor.suspended and not (is_suspended or cursor.is_draining):
                reason = skips.why_suspended(pipeline, cursor, is_stuck=is_stuck)
                promised = Skip(schedule.reached, schedule.after_promised, reason)
                missed = skips.with_skip(missed, promised)
            cursors[pipeline.id] = replace(
                cursor,
                watermark=watermark,
                leased=[] if over else leased[max(0, committed - pipeline.depth) :],
                skips=missed,
                suspended=is_suspended,
                is_held_up=pipeline.id in held_up
                or not causes.isdisjoint([pipeline.lender, pipeline.past and pipeline.past.awaits])
                or (cursor.is_held_up and is_waiting and not is_stuck),
            )
    return replace(run_state, cursors=cursors)


def summarise(run_state: RunState, running: Sequence[JobEntry], budget: Budget) -> RunState:
    """Brings the schedule in line with the cursors."""
    cursors = [cursor for cursor in run_state.cursors.values() if not cursor.is_draining]
    leased = {step for cursor in cursors for step in cursor.leased}
    uncommitted = {step for cursor in cursors for step in cursor.uncommitted()}
    in_progress = {step for cursor in cursors if not cursor.suspended for step in cursor.uncommitted()}
    schedule = replace(
        run_state.schedule,
        leased=sorted(leased),
        uncommitted=sorted(uncommitted),
        stalled=sorted(uncommitted - in_progress),
        kept=windows.kept_steps(run_state, running, budget),
    )
    return replace(run_state, schedule=schedule)


def has_backlog(run_state: RunState) -> bool:
    """Whether a further leg may have to wait for an earlier one's steps. It waits for nothing that hangs."""
    cursors = run_state.cursors.values()
    return any(cursor.is_draining and cursor.uncommitted() and not cursor.is_hung for cursor in cursors)


def suspend(
    run_state: RunState, hung: Collection[int], running: Sequence[JobEntry], budget: Budget
) -> RunState:
    """Takes these pipelines out of their windows. They keep their leases."""
    cursors = {n: replace(cursor, suspended=True) for n, cursor in run_state.cursors.items() if n in hung}
    if not cursors:
        return run_state
    return summarise(replace(run_state, cursors=run_state.cursors | cursors), running, budget)


def hold_states(
    run_state: RunState, states: Collection[tuple[int, int]], wanted: Mapping[int, list[int]]
) -> RunState:
    """Has the workers keep just these states for saves. Each is given by its pipeline and its version.

    `wanted` has the `Cursor.wanted` of each pipeline that has any.
    """
    changed, versions = {}, dict[int, list[int]]()
    for pipeline, version in sorted(states):
        versions.setdefault(pipeline, []).append(version)
    for pipeline, cursor in run_state.cursors.items():
        held, steps = versions.get(pipeline, []), wanted.get(pipeline, [])
        if held != cursor.held or steps != cursor.wanted:
            changed[pipeline] = replace(cursor, held=held, wanted=steps)
    return replace(run_state, cursors=run_state.cursors | changed) if changed else run_state


def _ending(cursors: Mapping[int, Cursor], pipelines: Iterable[int], end: int) -> dict[int, Cursor]:
    """These pipelines' cursors, which get no step and owe no result from `end` on."""
    return {n: replace(cursors[n], end=min(end, cursors[n].end)) for n in pipelines}
