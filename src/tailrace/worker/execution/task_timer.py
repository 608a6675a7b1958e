"""Measuring how long one pipeline takes over a step, whether or not it ever finishes it."""

from collections import deque
from statistics import median_low

from tailrace.protocol.control.step_timings import HUNG_S, Timing
from tailrace.worker.execution.executors import SeatedPipeline

OVERDUE = 2
"""A task hangs after `HUNG_S`, and this many times both the time between steps and the longest step yet."""


class TaskTimer:
    def __init__(self, seat: SeatedPipeline) -> None:
        self._seat = seat
        self._work = seat.work()
        self._busy_since: float | None = None
        """Since when it has worked on its present step without a break, outside any call of `apply`."""
        self._unfinished_s = self._longest_s = 0.0
        self.begin_epoch()

    def begin_epoch(self) -> None:
        self._steps: list[tuple[float, float]] = []
        """For the steps that have ended in this window: the worker's own time, and the whole time."""
        self._windows: deque[tuple[float, float]] = deque(maxlen=2)
        """The same two times for the median step of each window."""
        self._is_yardstick = False
        """Whether the latest window's times are those of a finished step, and not merely a lower bound."""

    def tick(self, now: float) -> None:
        before, work = self._work, self._seat.work()
        if finished := work.steps - before.steps:
            took_s = (work.took_s - before.took_s) / finished
            self._steps.append(((work.own_s - before.own_s) / finished, took_s))
            self._longest_s = max(self._longest_s, work.took_s - before.took_s)
        if work.busy_with != before.busy_with or self._busy_since is None:
            self._busy_since = None if work.busy_with is None else now
        self._work, self._unfinished_s = work, 0.0 if self._busy_since is None else now - self._busy_since

    def close_window(self) -> None:
        """A window without work says nothing, or a single step would be judged as if it were two."""
        earlier = self._windows[-1] if self._windows else (0.0, 0.0)
        if self._steps:
            self._windows.append(median_low(self._steps))
            self._steps, self._is_yardstick = [], True
        elif self._unfinished_s > earlier[0]:
            has_filled_both = bool(self._windows) and not self._is_yardstick
            so_far = self._unfinished_s, max(self._unfinished_s, earlier[1])
            self._windows.extend([so_far, so_far] if has_filled_both else [so_far])
            self._is_yardstick = False

    def timing(
        self, worker: int, speed: float, size_bytes: int, period_s: float, overrunning_s: float = 0.0
    ) -> Timing | None:
        """That of a task that hangs, or else the better of the last two windows.

        A deadline ends an executor, but not what it hung on. `overrunning_s` is how long that has gone on.
        """
        stuck_s = self._seat.stuck_s()
        if (hung_s := max(stuck_s, overrunning_s)) >= max(HUNG_S, OVERDUE * max(period_s, self._longest_s)):
            hung_s -= hung_s % HUNG_S  # Each change of a timing costs the scheduler a message.
            return Timing(worker, size_bytes, min(period_s, hung_s), hung_s, hung_s, is_hung=True)
        if len(self._windows) < 2:
            return None
        own_s, took_s = map(min, *self._windows)
        latest_s = self._windows[-1][0] if self._is_yardstick else 0.0
        # Quick steps are skipped long before a task counts as hung, and their reason should name its worker.
        overdue_s = OVERDUE * period_s if stuck_s >= OVERDUE * period_s else 0.0
        return Timing(
            worker,
            size_bytes,
            period_s,
            max(took_s, overdue_s),
            own_s,
            latest_s,
            speed,
            is_unfinished=bool(overdue_s) or not self._is_yardstick,
            apply_s=took_s - own_s,
        )
