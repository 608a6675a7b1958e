"""Timing a planned change of the placement for a border between two steps, when it voids the least work."""

from tailrace.protocol.control.run_state import Notice

PERIODS = 3
LONGEST_WAIT_TICKS = 150
"""After `PERIODS` steps without a border, or this long, none is to be expected, and no change waits."""


class Borders:
    def __init__(self) -> None:
        self._reached = self._reached_at = self._period_ticks = self._border_at = 0
        self._open: set[int] = set()
        """The steps that were in progress at the last tick."""

    def watch(self, notice: Notice, ticks: int) -> None:
        """Call it on each tick. Where steps overlap, the border is just after one has been committed."""
        if notice.reached != self._reached:
            self._period_ticks = (ticks - self._reached_at) // abs(notice.reached - self._reached)
            self._reached, self._reached_at = notice.reached, ticks
        before, self._open = self._open, {step for step in notice.uncommitted if step < notice.reached}
        if not self._open or not before <= self._open:
            self._border_at = ticks

    def is_good_time(self, ticks: int) -> bool:
        return not 0 < ticks - self._border_at <= min(LONGEST_WAIT_TICKS, PERIODS * self._period_ticks)
