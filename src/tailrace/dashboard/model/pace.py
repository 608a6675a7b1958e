"""How a run advances in wall time, as far as the dashboard has watched it."""

from bisect import bisect_right
from collections import deque
from itertools import pairwise
from operator import attrgetter
from statistics import median_low
from typing import NamedTuple

from tailrace.protocol.control.status import RunStatus
from tailrace.protocol.state import legs

LEAST_PATIENCE_S = 5.0
RECENT_STEPS = 20
MOST_SAMPLES = 1024


class _Sample(NamedTuple):
    step: int
    accepted: int
    skipped: int
    seen_at: float


class RunPace:
    def __init__(self, run: RunStatus, now: float, watched_from_start: bool) -> None:
        self.run = legs.whole_run(run.id)
        self._samples = deque([_Sample(run.step, run.accepted, run.skipped, now)], maxlen=MOST_SAMPLES)
        self._counts = run.accepted, run.skipped
        self.has_stepped = watched_from_start and run.accepted + run.skipped > 0
        """A step was put while the dashboard watched. Until then `age_s` is only a lower bound."""

    def note(self, run: RunStatus, now: float) -> None:
        self._counts = run.accepted, run.skipped
        self.note_reached(run.step, now)

    def note_reached(self, step: int, now: float) -> None:
        """Every step before this one has been put."""
        if step > self._samples[-1].step:
            self._samples.append(_Sample(step, *self._counts, now))
            self.has_stepped = True

    def age_s(self, now: float) -> float:
        return now - self._samples[-1].seen_at

    def waited_s(self, step: int, now: float) -> float:
        """The time since the step was put, or 0 if it is still to come."""
        sample = self._sample_after(step)
        return now - sample.seen_at if sample else 0.0

    def has_skipped_after(self, step: int) -> bool:
        sample = self._sample_after(step)
        return sample is not None and self._counts[1] > sample.skipped

    @property
    def patience_s(self) -> float:
        """How long a step or a result may take to come before it is overdue: two usual intervals.

        The first sample marks no step, but the start of the run or of the dashboard.
        """
        recent = list(self._samples)[1:][-RECENT_STEPS:]
        intervals = [later.seen_at - earlier.seen_at for earlier, later in pairwise(recent)]
        return max(LEAST_PATIENCE_S, 2 * median_low(intervals or [0]))

    @property
    def recent_skips(self) -> tuple[int, int]:
        """How many of the latest steps were skipped, and how many steps those are."""
        latest = self._samples[-1].step
        start = next(
            (sample for sample in reversed(self._samples) if latest - sample.step >= RECENT_STEPS),
            self._samples[0],
        )
        accepted, skipped = self._counts[0] - start.accepted, self._counts[1] - start.skipped
        return skipped, accepted + skipped

    def _sample_after(self, step: int) -> _Sample | None:
        """The first that was taken once the step had been put."""
        place = bisect_right(self._samples, step, key=attrgetter("step"))
        return self._samples[place] if place < len(self._samples) else None
