"""Measuring how long this worker takes over a step, so that the scheduler can place ranks by capacity.

It measures in windows of whole steps, and reports the median of the last three, so one bad step counts for
nothing. The link is tested only while the pieces take long enough to matter: when they slow down, and every
few windows while they seem to fill it, since it may have got faster.
"""

from collections import deque
from collections.abc import Callable, Mapping
from math import inf
from statistics import median_high, median_low
from typing import NamedTuple, TypeAlias

from tailrace.protocol.control.step_timings import NOTICEABLE_S, StepTiming
from tailrace.protocol.state_machine import Link
from tailrace.worker.ingest.intake import Intake
from tailrace.worker.ingest.link_test import LinkTest
from tailrace.worker.view import View

WINDOW_S = 3.7
"""The least length of a window.

No usual step period divides it, so the workers mostly end their windows at the same step.
"""
WINDOWS = 3
OVERDUE = 1.3
"""Pieces that take this many times as long as they used to call for a test of the link."""
OUTRUN = 1.15
"""So do pieces that come this many times as fast as the last test allows: the link may now be far faster."""

Work: TypeAlias = Mapping[Link, tuple[float, int]]
"""By executor: for how long it has been busy so far, and how many steps it has finished."""


class _Reading(NamedTuple):
    at: float
    reached: int
    size_bytes: int
    busy_s: float
    work: Work


class _Window(NamedTuple):
    period_s: float
    transfer_s: float
    link_bytes_per_s: float
    tasks_s: float


class StepTimer:
    def __init__(self, intake: Intake, test_link: Callable[[str], LinkTest], view: View) -> None:
        """`test_link` starts a test against the worker at an address."""
        self.link_bytes_per_s = inf
        self._intake, self._test_link = intake, test_link
        self._usual_bytes_per_s = inf
        """The fastest that pieces have come since the link was last tested. Infinite if a test is due."""
        self._test: LinkTest | None = None
        self._tests = 0
        self._untested = 0
        """How many windows have passed since the last test."""
        self.install(view, 0)

    def install(self, view: View, step_bytes: int) -> None:
        """Discards the earlier windows, which were measured with other ranks or other jobs."""
        self.timing: StepTiming | None = None
        self._view, self._step_bytes = view, step_bytes
        self._windows: deque[_Window] = deque(maxlen=WINDOWS)
        self._start: _Reading | None = None
        self._reached = view.run_state.schedule.reached

    def tick(self, now: float, work: Work) -> None:
        if self._test:
            self._test.tick()
        if not self._view.serving:
            return
        reading = _Reading(now, self._view.run_state.schedule.reached, *self._intake.totals(), work)
        stepped, self._reached = reading.reached > self._reached, reading.reached
        if self._start is None:
            self._start = reading if stepped else None
        elif stepped and now - self._start.at >= WINDOW_S:
            self._close(self._start, reading)
        elif self._test is None and self._needs_test(self._start, reading):
            self._begin_test()

    @property
    def _speed(self) -> float:
        return self._view.placement.speeds[self._view.me]

    def _needs_test(self, start: _Reading, end: _Reading) -> bool:
        """Whether to test the link now.

        A worker with a reduced share tests in each window, since its few pieces would not show a recovery.
        """
        busy_s, size_bytes = end.busy_s - start.busy_s, end.size_bytes - start.size_bytes
        if self._speed < 1:
            return busy_s > 0 or not self._step_bytes
        matters = busy_s >= min(WINDOW_S / 2, NOTICEABLE_S * (1 + end.reached - start.reached))
        return matters and busy_s > OVERDUE * max(size_bytes, self._step_bytes) / self._usual_bytes_per_s

    def _begin_test(self) -> None:
        """Starts a link test against the next peer in turn, in case one peer is itself slow.

        It prefers peers on other machines, since local traffic would bypass the link.
        """
        members, me = self._view.placement.members, self._view.me
        others = members[me + 1 :] + members[:me]
        if peers := [each for each in others if each.machine != members[me].machine] or others:
            self._test = self._test_link(peers[self._tests % len(peers)].address)
            self._tests += 1

    def _rate_link(self, carried_bytes_per_s: float) -> None:
        test, self._test = self._test, None
        if test:
            test.end()
        if test and test.bytes_per_s:
            self.link_bytes_per_s = max(test.bytes_per_s, carried_bytes_per_s)
            self._usual_bytes_per_s, self._untested = carried_bytes_per_s or inf, 0
            return
        self._untested += 1
        outrun = carried_bytes_per_s > OUTRUN * self.link_bytes_per_s
        self.link_bytes_per_s = max(self.link_bytes_per_s, carried_bytes_per_s)
        self._usual_bytes_per_s = max(self._usual_bytes_per_s, carried_bytes_per_s)
        if outrun or (self._untested >= WINDOWS and 2 * carried_bytes_per_s > self.link_bytes_per_s):
            self._usual_bytes_per_s = inf

    def _close(self, start: _Reading, end: _Reading) -> None:
        size_bytes, busy_s = end.size_bytes - start.size_bytes, end.busy_s - start.busy_s
        carried_bytes_per_s = size_bytes / busy_s if size_bytes and busy_s else 0.0
        self._rate_link(carried_bytes_per_s)
        last = self._windows[-1] if self._windows else _Window(0.0, 0.0, inf, 0.0)
        tasks_s = [
            (end.work[link][0] - worked_s) / (end.work[link][1] - steps)
            for link, (worked_s, steps) in start.work.items()
            if link in end.work and end.work[link][1] > steps
        ]
        self._windows.append(
            _Window(
                (end.at - start.at) / (end.reached - start.reached),
                self._step_bytes / carried_bytes_per_s if carried_bytes_per_s else last.transfer_s,
                self.link_bytes_per_s,
                max(tasks_s, default=last.tasks_s) if self._step_bytes else 0.0,
            )
        )
        self._start = end
        if len(self._windows) > 1:
            slowest_rank = self._intake.take_slowest_rank()  # It may have sent for an earlier run.
            periods_s, transfers_s, links_bytes_per_s, all_tasks_s = zip(*self._windows, strict=True)
            self.timing = StepTiming(
                self._view.me,
                self._speed,
                self._step_bytes,
                median_high(periods_s),
                median_low(transfers_s),
                median_high(links_bytes_per_s),
                median_low(all_tasks_s),
                slowest_rank if slowest_rank in self._view.ranks else None,
                max(transfers_s[-1], all_tasks_s[-1]),
            )
