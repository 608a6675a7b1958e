"""Timing a planned change of the placement for a border between two steps, when it voids no work."""

from tailrace.protocol.ledger import Notice

PERIODS = 2
LONGEST_WAIT_TICKS = 100
"""If no step is committed, a change waits for `PERIODS` steps, and this long at most."""


class Borders:
    def __init__(self) -> None:
        self._reached = self._reached_at = self._period_ticks = self._waited_ticks = 0
        self._open: set[int] = set()
        """The steps that were in progress at the last tick."""

    def is_due(self, wanted: bool, notice: Notice, ticks: int) -> bool:
        """Call it on each tick. Returns whether a change that is `wanted` should be made now."""
        if notice.reached != self._reached:
            self._period_ticks = (ticks - self._reached_at) // abs(notice.reached - self._reached)
            self._reached, self._reached_at = notice.reached, ticks
        self._waited_ticks = self._waited_ticks + 1 if wanted else 0
        # Where steps overlap, the least work is in progress just after one has been committed.
        before, self._open = self._open, {step for step in notice.uncommitted if step < notice.reached}
        at_border = not self._open or not before <= self._open
        overdue = self._waited_ticks > min(LONGEST_WAIT_TICKS, PERIODS * self._period_ticks)
        if due := wanted and (at_border or overdue):
            self._waited_ticks = 0
        return due
