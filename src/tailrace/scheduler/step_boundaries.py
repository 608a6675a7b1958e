"""Finding the gaps between steps, in which a planned change of the placement voids the least work."""

from tailrace.protocol.control.run_state import Schedule

PERIODS = 3
LONGEST_WAIT_TICKS = 150
"""After `PERIODS` steps without a boundary, or this long, none is to be expected, and no change waits."""


class StepBoundaries:
    def __init__(self) -> None:
        self._reached = self._reached_at = self._period_ticks = self._boundary_at = 0
        self._open: set[int] = set()
        """The steps that were in progress at the last tick."""

    def watch(self, schedule: Schedule, ticks: int) -> None:
        """Call it on each tick. Where steps overlap, the boundary is just after one has been committed."""
        if schedule.reached != self._reached:
            self._period_ticks = (ticks - self._reached_at) // abs(schedule.reached - self._reached)
            self._reached, self._reached_at = schedule.reached, ticks
        before, self._open = self._open, {step for step in schedule.uncommitted if step < schedule.reached}
        if not self._open or not before <= self._open:
            self._boundary_at = ticks

    def is_good_time(self, ticks: int) -> bool:
        return not 0 < ticks - self._boundary_at <= min(LONGEST_WAIT_TICKS, PERIODS * self._period_ticks)
