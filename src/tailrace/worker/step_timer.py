"""Measuring how long this worker takes over a step, so that the scheduler can compare it with its peers.

It times the link and each pipeline in windows of whole steps. Each reports the better of its last two
windows, so one bad step counts for nothing.

An engine is timed as a whole. A pipeline's own time there depends mostly on its place in the engine's rounds,
which differs from worker to worker.
"""

from collections import deque
from collections.abc import Iterator, Mapping

from msgspec.structs import replace

from tailrace.protocol.control.placement import PEEK_PRIORITY
from tailrace.protocol.control.step_timings import LINK, Paces, Timing, TimingSummary, WorkerLoad
from tailrace.protocol.state.legs import NO_LEG
from tailrace.protocol.state_machine import Link
from tailrace.worker.execution.executors import Executor
from tailrace.worker.execution.task_driver import TaskDriver
from tailrace.worker.execution.task_timer import TaskTimer
from tailrace.worker.ingest.link_timer import LinkTimer
from tailrace.worker.pipelines import Pipelines
from tailrace.worker.view import View

WINDOW_S = 3.7
"""The least length of a window.

No usual step period divides it, so the workers mostly end their windows at the same step.
"""


class StepTimer:
    def __init__(self, link: LinkTimer, pipelines: Pipelines, executors: Mapping[Link, Executor]) -> None:
        self._link, self._pipelines, self._executors = link, pipelines, executors
        self._timers: dict[tuple[Link, int], tuple[TaskDriver, TaskTimer]] = {}
        self._link_timing: Timing | None = None
        self._load, self._paces = WorkerLoad(), Paces()
        self._periods_s: deque[float] = deque([0.0], maxlen=2)
        """The time between steps in each of the last windows."""
        self._epoch = self._reached = self._opened_in = 0
        self._leg = NO_LEG
        self._opened: tuple[float, int] | None = None
        """When the present window opened, and at which step. `_opened_in` is its epoch then."""

    def tick(self, now: float, view: View) -> None:
        reached = view.run_state.schedule.reached
        if view.epoch != self._epoch:
            self._begin_epoch(view)
        if view.is_sealed or not view.serving:
            return
        self._follow_executors(now)
        has_stepped, self._reached = reached > self._reached, reached
        if has_stepped and (self._opened is None or now - self._opened[0] >= WINDOW_S):
            if self._opened:
                self._close_window(view, (now - self._opened[0]) / (reached - self._opened[1]))
            self._opened, self._opened_in = (now, reached), view.epoch
            self._link.open_window()
        elif self._opened:
            self._link.tick(reached - self._opened[1], WINDOW_S)

    def summary(self, view: View) -> TimingSummary:
        """What this worker has to report, as of the latest tick."""
        if view.is_sealed:
            return TimingSummary()
        timings = {LINK: self._link_timing, **self._task_timings(view)} if view.serving else {}
        return TimingSummary(self._paces.summarise(view.epoch, timings), self._load.size_bytes, self._load)

    def _begin_epoch(self, view: View) -> None:
        """Discards the executors' windows, which were measured with other ranks.

        The link's are rates, and go on. Otherwise a slow link that ends epochs would never be found slow.
        """
        reached = view.run_state.schedule.reached
        is_left_out = not view.serving or view.epoch > self._epoch + 1
        if is_left_out or view.placement.run != self._leg or reached < self._reached:
            self._opened = None
        self._epoch, self._leg, self._reached = view.epoch, view.placement.run, reached
        self._load, self._link_timing = WorkerLoad(), None
        self._link.begin_epoch(view, is_left_out=is_left_out)
        for _, timer in self._timers.values():
            timer.begin_epoch()

    def _follow_executors(self, now: float) -> None:
        """Ticks the timer of each pipeline that has work. A peek is over too soon to be worth a move."""
        before, self._timers = self._timers, {}
        for driver in self._pipelines.drivers.values():
            executor = self._executors.get(driver.link)
            if executor and driver.has_work and driver.analysis.priority != PEEK_PRIORITY:
                place = driver.link, driver.seat
                self._timers[place] = before.get(place) or (driver, TaskTimer(executor.seat(driver.seat)))
                self._timers[place][1].tick(now)

    def _close_window(self, view: View, period_s: float) -> None:
        self._periods_s.append(period_s)
        for _, timer in self._timers.values():
            timer.close_window()
        tasks_s = max((timing.own_s for timing in self._task_timings(view).values() if timing), default=0.0)
        sizes = self._pipelines.bytes_by_rank().values()
        self._load = WorkerLoad(sum(sizes), max(sizes, default=0), view.me)
        timing = self._link.close_window(sum(sizes), max(self._periods_s), tasks_s)
        self._link_timing = timing and replace(timing, is_unfinished=self._opened_in != view.epoch)

    def _task_timings(self, view: View) -> dict[int, Timing | None]:
        """Where a pipeline has a caller too, the timing with the least headroom stands for both."""
        timings: dict[int, Timing | None] = {}
        for driver, own in self._by_driver(view):
            pipeline = driver.analysis.pipeline
            timings[pipeline.id] = max(
                filter(None, (own, timings.get(pipeline.id))),
                key=lambda timing: (timing.is_hung, timing.is_full, timing.size_bytes),
                default=None,
            )
        return timings

    def _by_driver(self, view: View) -> Iterator[tuple[TaskDriver, Timing | None]]:
        """The pipelines of one executor and stride share the slowest one's timing, for all their bytes."""
        together: dict[tuple[Link, int], list[tuple[TaskDriver, Timing]]] = {}
        for driver, timer in self._timers.values():
            stride, size_bytes = driver.analysis.pipeline.steps.stride, sum(driver.tile_bytes.values())
            period_s = max(self._periods_s) * stride * driver.turns
            own = timer.timing(view.me, view.speed, size_bytes, period_s, driver.overrunning_s)
            if own is None or own.is_hung:
                yield driver, own
            else:
                together.setdefault((driver.link, stride), []).append((driver, own))
        for seats in together.values():
            timings = [timing for _, timing in seats]
            common = replace(
                max(timings, key=lambda timing: timing.took_s),
                size_bytes=sum(timing.size_bytes for timing in timings),
                latest_s=max(timing.latest_s for timing in timings),
            )
            yield from ((driver, common) for driver, _ in seats)
