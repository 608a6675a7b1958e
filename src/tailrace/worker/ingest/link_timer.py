"""Measuring how long a step's pieces take to arrive, and how much of that is due to this worker's link.

The link is tested only while the pieces take long enough to matter: when they slow down, and every few
windows while they seem to fill it, since it may have got faster. It counts as slower than it was only after
two tests, against different peers if there are several.
"""

from collections import deque
from collections.abc import Callable
from math import inf

from tailrace.protocol.control.placement import NO_SPEED
from tailrace.protocol.control.step_timings import Timing
from tailrace.worker.ingest.intake import Intake
from tailrace.worker.ingest.link_test import LinkTest
from tailrace.worker.view import View

TESTED_FROM_S = 0.25
"""A link that takes a step's pieces in faster than this is never tested."""
RETEST_WINDOWS = 3
OVERDUE = 1.3
"""Pieces that take this many times as long as they used to call for a test of the link."""
OUTRUN = 1.15
"""So do pieces that come this many times as fast as the last test allows: the link may now be far faster."""


class LinkTimer:
    def __init__(self, intake: Intake, test_link: Callable[[str], LinkTest], view: View) -> None:
        """`test_link` starts a test against the worker at an address."""
        self.bytes_per_s = inf
        """What the link can carry, however slowly the ranks send. It is infinite until that matters."""
        self._intake, self._test_link = intake, test_link
        self._usual_bytes_per_s = inf
        """The fastest that pieces have come since the link was last tested. Infinite if a test is due."""
        self._test: LinkTest | None = None
        self._tests = 0
        self._untested = 0
        """How many windows have passed since the last test."""
        self._load = 0, 1.0
        """The bytes of a step and the worker's speed. One that has lost all ranks is judged by its last."""
        self._windows: deque[tuple[float, float]] = deque(maxlen=2)
        """For each: the rate at which pieces came, and that which the link could carry."""
        self._view = view
        self.open_window()

    def begin_epoch(self, view: View, *, is_left_out: bool) -> None:
        """If the worker is or has been left out, its link may have become slow since the last window."""
        if is_left_out:
            self._windows.clear()
        self._view = view

    def open_window(self) -> None:
        self._totals_before = self._intake.totals()

    def tick(self, steps: int, window_s: float) -> None:
        """Tests the link if that is due. The window has had these `steps`, and lasts at least `window_s`."""
        if not self._test and self._needs_test(steps, window_s):
            self._begin_test()

    def close_window(self, step_bytes: int, period_s: float, tasks_s: float) -> Timing | None:
        """Returns the better of the last two windows. `tasks_s` is the time of the slowest pipeline here."""
        size_bytes, busy_s = self._in_window()
        carried_bytes_per_s = size_bytes / busy_s if busy_s else 0.0
        self._rate_link(carried_bytes_per_s)
        # A few stray bytes, such as the summaries of a skipped step, say nothing of a whole step.
        if not carried_bytes_per_s or (2 * size_bytes < step_bytes and busy_s < TESTED_FROM_S):
            carried_bytes_per_s = self._windows[-1][0] if self._windows else self.bytes_per_s
        self._windows.append((carried_bytes_per_s, max(self.bytes_per_s, carried_bytes_per_s)))
        if has_work := self._view.speed > NO_SPEED:
            self._load = step_bytes, self._view.speed
        if len(self._windows) < 2:
            return None
        (step_bytes, speed), (carried, capacities) = self._load, zip(*self._windows, strict=True)
        slowest_rank = self._intake.take_slowest_rank()  # It may have sent for an earlier run.
        return Timing(
            self._view.me,
            step_bytes,
            period_s,
            took_s=step_bytes / max(carried) if has_work else 0.0,
            own_s=step_bytes / max(capacities),
            # A fast link is no reason to take over more ranks than the executors have the time for.
            latest_s=max(step_bytes / carried[-1], min(tasks_s, period_s / 2)) if has_work else 0.0,
            speed=speed,
            slowest_rank=slowest_rank if slowest_rank in self._view.ranks else None,
        )

    def _in_window(self) -> tuple[int, float]:
        """The bytes that have come since the window opened, and for how long any were on their way."""
        (size_bytes, busy_s), (before_bytes, before_s) = self._intake.totals(), self._totals_before
        return size_bytes - before_bytes, busy_s - before_s

    def _needs_test(self, steps: int, window_s: float) -> bool:
        """A worker with a reduced share tests in each window, since its few pieces would hide a recovery."""
        size_bytes, busy_s = self._in_window()
        if self._view.speed < 1:
            return busy_s > 0 or not self._view.ranks
        matters = busy_s >= min(window_s / 2, TESTED_FROM_S * (1 + steps))
        return matters and busy_s > OVERDUE * max(size_bytes, self._load[0]) / self._usual_bytes_per_s

    def _begin_test(self) -> None:
        """Starts a link test against the next peer in turn, in case one peer is itself slow.

        It prefers peers on other machines, since local traffic would bypass the link.
        """
        members, me = self._view.placement.members, self._view.me
        others = members[me + 1 :] + members[:me]
        if peers := [peer for peer in others if peer.machine != members[me].machine] or others:
            self._test = self._test_link(peers[self._tests % len(peers)].address)
            self._tests += 1

    def _rate_link(self, carried_bytes_per_s: float) -> None:
        test, self._test = self._test, None
        if test:
            test.end()
        if test and test.bytes_per_s:
            before, self.bytes_per_s = self.bytes_per_s, max(test.bytes_per_s, carried_bytes_per_s)
            # The fault may be the peer's, so a worse result must not stand for the next window too.
            is_doubtful = OVERDUE * self.bytes_per_s < before or not carried_bytes_per_s
            self._usual_bytes_per_s, self._untested = inf if is_doubtful else carried_bytes_per_s, 0
            return
        self._untested += 1
        outrun = carried_bytes_per_s > OUTRUN * self.bytes_per_s
        self.bytes_per_s = max(self.bytes_per_s, carried_bytes_per_s)
        self._usual_bytes_per_s = max(self._usual_bytes_per_s, carried_bytes_per_s)
        if outrun or (self._untested >= RETEST_WINDOWS and 2 * carried_bytes_per_s > self.bytes_per_s):
            self._usual_bytes_per_s = inf
