"""When the run state goes out. Every worker and rank reads each one, so few are sent while that is safe."""

from bisect import bisect_left
from collections.abc import Sequence
from itertools import count

from msgspec.structs import replace

from tailrace.protocol.control.placement import JobEntry
from tailrace.protocol.control.progress_report import ProgressReport
from tailrace.protocol.control.run_state import RunState
from tailrace.scheduler.flow.rate import MIN_BACKLOG

BATCH_S = 0.05
"""Changes of the run state are batched for this long, while the verdicts are well ahead of the ranks."""
IDLE_OFFER_S = 0.35
"""The time between two rounds of offers while nothing happens. Only the estimated pace changes meanwhile."""
FLOODED_BATCH_S = 0.025
"""The least time between two run states under overload.

One run state for each skipped step would take up the workers' time.
"""
FLOODED_OFFER_S, FLOODED_OFFER_SHARE = 0.1, 1 / 4
"""Under overload, new offers wait for this long, or until this share of the backlog has been committed.

Every rank answers an offer, and its verdict takes another run state. So offering each step as its room comes
free would take a tenth of a small worker's time. Verdicts do not wait, because a `put` may be waiting.
"""


class Batcher:
    def __init__(self, sent: RunState) -> None:
        self.sent, self._sent_at = sent, 0.0
        self._stepped_at: float | None = None
        """When the ranks were first seen to be further than the sent run state says."""
        self._runway_end = 0
        """The first step for which the ranks need a further run state."""
        self._backlog, self._offered_at = set[int](), 0.0
        """The steps that the ranks kept at the latest round of offers, and its time."""
        self._offered_on: tuple[RunState, Sequence[JobEntry], ProgressReport] | None = None
        """What the latest round went by."""

    def may_offer(
        self,
        run_state: RunState,
        jobs: Sequence[JobEntry],
        progress: ProgressReport,
        now: float,
        *,
        is_full: bool,
    ) -> bool:
        """Whether it is time for a round of offers. `is_full` says that the highest priority has no room."""
        if (
            (run_state, jobs, progress) == self._offered_on
            and not is_full
            and now - self._offered_at < IDLE_OFFER_S
        ):
            return False
        if self._is_flooded(run_state, jobs, is_full):
            committed = len(self._backlog.difference(run_state.schedule.kept))
            is_worthwhile = committed >= FLOODED_OFFER_SHARE * len(self._backlog)
            is_due = is_worthwhile or now - self._offered_at >= FLOODED_OFFER_S
            if not is_due or now - self._sent_at < FLOODED_BATCH_S:
                return False
        self._backlog, self._offered_at = set(run_state.schedule.kept), now
        self._offered_on = (run_state, jobs, progress)
        return True

    def release(
        self, run_state: RunState, jobs: Sequence[JobEntry], now: float, rate: float, *, is_full: bool
    ) -> RunState | None:
        """Returns the run state with the next serial, if it is due. `rate` is in steps a second."""
        sent, due_at = self.sent, now
        if run_state == sent:
            return None
        if self._stepped_at is None and run_state.schedule.reached > sent.schedule.reached:
            self._stepped_at = now
        if self._is_flooded(run_state, jobs, is_full):
            if self._offered_at < now and run_state.schedule.offers == sent.schedule.offers:
                return None
            due_at = self._sent_at + FLOODED_BATCH_S
        elif rate and not self._is_urgent(run_state, jobs):
            wait_s = min(BATCH_S, (self._runway_end - run_state.schedule.reached) / rate / 4)
            # A batch begins with a step, so that the next round of votes does not delay that step's results.
            due_at = (self._stepped_at or self._sent_at) + wait_s
        if now < due_at:
            return None
        self.sent = replace(run_state, schedule=replace(run_state.schedule, serial=sent.schedule.serial + 1))
        self._sent_at, self._stepped_at, self._runway_end = now, None, _runway_end(run_state, jobs)
        return self.sent

    def _is_flooded(self, run_state: RunState, jobs: Sequence[JobEntry], is_full: bool) -> bool:
        """Whether steps are being refused to every pipeline, and the workers have plenty to go on with."""
        schedule = self.sent.schedule
        backlog = bisect_left(schedule.kept, schedule.reached)
        is_long = backlog >= max(MIN_BACKLOG, len(schedule.kept) - backlog)
        return is_full and is_long and not self._is_urgent(run_state, jobs)

    def _is_urgent(self, run_state: RunState, jobs: Sequence[JobEntry]) -> bool:
        is_first_skip = run_state.bottleneck and not self.sent.bottleneck  # The status should say so.
        return bool(is_first_skip) or _urgent_parts(run_state, jobs) != _urgent_parts(self.sent, jobs)


def _runway_end(run_state: RunState, jobs: Sequence[JobEntry]) -> int:
    """The first step that is not admitted, for the run or for some pipeline that keeps up."""
    reached, admitted = run_state.schedule.reached, set(run_state.schedule.admitted)
    ends = [
        run_state.decided_for(pipeline)
        for job in jobs
        for pipeline in job.pipelines
        if (cursor := run_state.cursors.get(pipeline.id)) and not cursor.suspended
        if reached < run_state.end_of(pipeline) and bisect_left(cursor.uncommitted(), reached) < MIN_BACKLOG
    ]
    return min([next(step for step in count(reached) if step not in admitted), *ends])


def _urgent_parts(run_state: RunState, jobs: Sequence[JobEntry]) -> tuple[object, ...]:
    """These include the watermarks of large captures, whose next step cannot start until those move."""
    capturing = (
        pipeline for job in jobs for pipeline in job.pipelines if pipeline.room and pipeline.waits_for_commits
    )
    watermarks = [
        cursor.watermark.step for pipeline in capturing if (cursor := run_state.cursors.get(pipeline.id))
    ]
    return run_state.cursors.keys(), run_state.schedule.steering, run_state.spread_before, watermarks
