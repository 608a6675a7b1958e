"""Flap damping, as in routing protocols: what fails again soon after its return stays out twice as long.

A probe shows whether a path works now, but not whether it will last. Every return costs an epoch, which
starts the work in progress again. The waits have no upper limit, so that a step of any length can end.
"""

from typing import NamedTuple

from tailrace.protocol.timeouts import TIMEOUTS


class Outage(NamedTuple):
    """The latest loss of a worker, or of the path to it from one machine's ranks."""

    began_at: int = 0
    hold_ticks: int = 0
    false_starts: int = 0
    """How many times in a row it was lost before all copies had reached their places."""

    def holds(self, ticks: int) -> bool:
        return ticks < self.began_at + self.hold_ticks

    def is_recent(self, ticks: int) -> bool:
        return self.holds(ticks - TIMEOUTS.relapse)

    def again(self, ticks: int, *, had_worked: bool = False) -> "Outage":
        before = self if self.is_recent(ticks) else Outage()
        false_starts = 0 if had_worked else before.false_starts + 1
        return Outage(ticks, max(TIMEOUTS.hold_down, 2 * before.hold_ticks), false_starts)
