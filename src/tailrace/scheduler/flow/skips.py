"""Why a pipeline did not get a step, in words for its results and for the status."""

from collections.abc import Iterable, Mapping, Sequence, Set

from msgspec.structs import replace

from tailrace.protocol.control.jobs import FOREVER
from tailrace.protocol.control.placement import JobEntry, Pipeline
from tailrace.protocol.control.progress_report import ProgressReport
from tailrace.protocol.control.run_state import LATE_OFFER, Cursor, Offer, RunState, Skip
from tailrace.protocol.control.step_timings import LINK
from tailrace.scheduler.flow.rate import MIN_AHEAD
from tailrace.scheduler.flow.windows import Level
from tailrace.scheduler.placement.memory_plan import Budget

MOST_REASONS = 16
SUSPENDED = "suspended: one of its tasks has gone on for so long that other analyses would have to skip"
AWAITING = "suspended: it was waiting for "
UNRECORDED = (
    "suspended: its results wait for the recorder. Run `tailrace submit --keep` again, or see to its disk."
)
UNREAD = "suspended: the stream waits for its reader"
UNREADY = (
    "late offer: the simulation began or redistributed before the job was ready. "
    "wait_for_analysis waits for it, but only briefly if it is new or behind, and of a lower priority."
)
RECOVERY = "recovery: the cluster was changing its placement"
WAITING = "recovery: the cluster was waiting for "
TAKEOVER = "recovery: the cluster was replacing its scheduler"
RETIRING = WAITING + "a worker that stays, since all were retiring. Start new workers before old ones retire."
CATCHING_UP = "it is catching up after a change of the placement"
CROWDED_OUT = "suspended: the hung analyses of its job hold all of the job's memory. Cancel the job."
GAVE_WAY = "overload: a rank kept its link or its buffers for a higher priority"
NO_MEMORY = "overload: the workers' memory is taken up by other steps"


def why_suspended(pipeline: Pipeline, cursor: Cursor, *, is_stuck: bool) -> str:
    """One that waited for workers stays suspended until it commits. That is no hang, unless a task sticks."""
    if cursor.is_held_up:
        return UNREAD if pipeline.readers else UNRECORDED
    awaiting = (skip.reason for skip in cursor.skips[-1:] if skip.is_awaiting and not is_stuck)
    return pipeline.left_out or next(awaiting, SUSPENDED)


class Reasons:
    """What may cost a pipeline a step just now. It is written down for those that the ranks then pass."""

    def __init__(self) -> None:
        self.awaited = ""
        """The workers without which the cluster may be unable to go on, in words."""
        self.interruption = RECOVERY
        """What has kept the ranks from the workers, if they turn out to have passed steps meanwhile."""
        self.bottlenecks: Mapping[int, str] = {}
        """By stage: why it has no headroom, in words."""
        self.is_top_full = False
        """Whether the latest round of offers had no room for the highest priority."""
        self.crowded_out: Set[int] = frozenset()
        """As in the books of that round."""
        self._common = ""
        """What keeps steps from every pipeline, if anything does."""
        self._stuck: Set[int] = frozenset()
        """As in the latest progress report."""
        self._resumed_at = 0
        """The step that had been reached when the ranks last came back to the workers."""
        self._refusals: dict[int, list[tuple[int, str]]] = {}
        """By priority, oldest first: up to which step it or a higher one has had no room, and why."""

    def follow(
        self, run_state: RunState, progress: ProgressReport, budget: Budget, *, was_present: bool
    ) -> None:
        """Steps are passed between two reports, so `was_present` says whether every rank was in the last."""
        self._stuck = progress.pipelines.stuck
        is_flowing = was_present and progress.present
        if is_flowing:
            self.interruption = RECOVERY
        else:
            self._resumed_at = run_state.schedule.reached
        if progress.ranks.left or run_state.schedule.aborted:
            self._common = f"the run is ending: {run_state.schedule.aborted or 'a rank has closed'}"
        elif run_state.is_retiring:
            self._common = RETIRING
        elif self.awaited:
            self._common = WAITING + self.awaited
        elif budget.credits == 0:
            self._common = f"overload: {budget.shortfall}"
        else:
            self._common = "" if is_flowing else self.interruption

    def held_up_by_links(self, run_state: RunState) -> set[int]:
        """The pipelines that full links delay for longer than their own tasks do."""
        return run_state.cursors.keys() - self.bottlenecks.keys() if LINK in self.bottlenecks else set()

    def note_refusals(
        self,
        refusals: Sequence[tuple[Level, int | None]],
        run_state: RunState,
        jobs: Sequence[JobEntry],
        progress: ProgressReport,
    ) -> None:
        """`refusals` has each level from the highest down, with the first step that it had no room for."""
        self.is_top_full = any(step is not None for _, step in refusals[:1])
        near = run_state.schedule.reached + MIN_AHEAD
        nearest: tuple[int, str] | None = None
        for level, step in refusals:
            if step is not None and (nearest is None or step < nearest[0]):
                reason = _why_behind(level, run_state, jobs, progress, self.bottlenecks, self._resumed_at)
                nearest = (step, reason or NO_MEMORY) if reason or step < near else nearest
            known = self._refusals.get(level.priority, [])
            if nearest:
                # An earlier step may have been offered too late, so it keeps the cause of its own refusal.
                refused, cause = nearest
                earlier = known[:-1] if known and known[-1][1] == cause else known[-MOST_REASONS:]
                ended = [(min(last, refused - 1), why) for last, why in earlier]
                self._refusals[level.priority] = [*ended, (FOREVER, cause)]
            elif known:
                known[-1] = min(known[-1][0], near), known[-1][1]

    def forget_refusals(self) -> None:
        self._refusals.clear()

    def note_missed(
        self, before: RunState, after: RunState, jobs: Sequence[JobEntry], declined: Iterable[Offer]
    ) -> RunState:
        """Notes a reason for each pipeline that has missed a step between these two run states."""
        cursors, latest, reached = dict(after.cursors), after.latest_skip, after.schedule.reached
        passed = [offer for offer in declined if offer.step < reached]
        gave_way = {offer.step for offer in passed if offer.gives_way}.intersection(after.schedule.admitted)
        # The status shows the highest priority's skip.
        for job in sorted(jobs, key=lambda job: job.priority):
            for pipeline in (pipeline for pipeline in job.pipelines if pipeline.id in cursors):
                cursor = cursors[pipeline.id]
                # One that starts or resumes was given its reason in advance, for the steps that others held.
                start = max(cursor.first, before.schedule.reached, *(skip.stop for skip in cursor.skips))
                asked = pipeline.steps.between(start, min(cursor.end, reached))
                missed = set(asked).difference(before.steps_of(pipeline.id))
                for step in (offer.step for offer in passed if pipeline.id in offer.readers):
                    if not any(skip.start <= step < skip.stop for skip in cursor.skips):
                        missed.add(step)
                if missed:
                    reason = self._why(min(missed), pipeline, job.priority, cursor)
                    reason = GAVE_WAY if reason == LATE_OFFER and min(missed) in gave_way else reason
                    skip = Skip(min(missed), max(missed) + 1, reason, cursor.suspended and bool(self.awaited))
                    cursors[pipeline.id] = replace(cursor, skips=with_skip(cursor.skips, skip))
                    # A slow rank may decline an old step long after the fastest has skipped later ones.
                    latest = latest if latest and latest.stop > skip.stop else skip
        return replace(after, cursors=cursors, latest_skip=latest if jobs else None)

    def _why(self, step: int, pipeline: Pipeline, priority: int, cursor: Cursor) -> str:
        if cursor.suspended and self.awaited:
            return AWAITING + self.awaited
        if cursor.suspended:
            return why_suspended(pipeline, cursor, is_stuck=pipeline.id in self._stuck)
        if pipeline.id in self.crowded_out and not self._common:
            return CROWDED_OUT
        late = f"overload: {self.bottlenecks[LINK]}" if LINK in self.bottlenecks else LATE_OFFER
        causes = (why for last, why in self._refusals.get(priority, ()) if step <= last)
        return self._common or next(causes, late)


def with_skip(skips: Sequence[Skip], new: Skip, most: int = MOST_REASONS) -> list[Skip]:
    """Appends a skip. Beyond `most` entries, the two oldest merge under the longer one's reason."""
    if skips and skips[-1].reason == new.reason:
        last = skips[-1]
        return [*skips[:-1], last._replace(start=min(last.start, new.start), stop=max(last.stop, new.stop))]
    if len(skips) >= most:
        longer = max(skips[1], skips[0], key=lambda skip: skip.stop - skip.start)
        start, stop = min(skips[0].start, skips[1].start), max(skips[0].stop, skips[1].stop)
        return [Skip(start, stop, longer.reason), *skips[2:], new]
    return [*skips, new]


def _why_behind(
    level: Level,
    run_state: RunState,
    jobs: Sequence[JobEntry],
    progress: ProgressReport,
    bottlenecks: Mapping[int, str],
    resumed_at: int,
) -> str:
    """Why the level has no room for a further step. It is empty if all that it holds lies in the future."""
    reached = run_state.schedule.reached
    backlogs = {
        pipeline.id: [
            step
            for step in run_state.steps_of(pipeline.id)
            if run_state.cursors[pipeline.id].watermark.step <= step < reached
        ]
        for pipeline in level.pipelines
    }
    slowest = max(level.pipelines, key=lambda pipeline: len(backlogs[pipeline.id]))
    if not backlogs[slowest.id]:
        return ""
    # Ranks that keep together are one step apart while they put.
    if progress.present and progress.low <= min(*backlogs[slowest.id], reached - 2):
        return f"overload: the slowest rank is only at step {progress.low}"
    job = next(job for job in jobs if any(pipeline is slowest for pipeline in job.pipelines))
    analysis = f"analysis {slowest.name!r} of job {job.name!r}"
    if run_state.cursors[slowest.id].is_held_up:
        return f"overload: {analysis} waits for its {slowest.consumer}"
    recovery = CATCHING_UP if backlogs[slowest.id][0] < resumed_at else ""
    cause = bottlenecks.get(slowest.id) or bottlenecks.get(LINK) or recovery
    return f"overload: {analysis} is behind" + (f", because {cause}" if cause else "")
