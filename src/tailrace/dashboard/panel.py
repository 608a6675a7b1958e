"""What the dashboard remembers of one analysis."""

import math
from collections import deque

from tailrace.analyses.values import Alert
from tailrace.client import Result
from tailrace.dashboard import plots
from tailrace.dashboard.alerts import AlertLog
from tailrace.dashboard.axes import Legend
from tailrace.dashboard.history import Frame, Reel, Series
from tailrace.protocol.jobs import ResultStatus, Steps

RECENT_RESULTS = 200
REASON_CHARACTERS = 1000
MOST_RESTARTS = 1000


class Panel:
    def __init__(self, key: str, job: str, analysis: str, steps: Steps, backlog_end: int = 0) -> None:
        """The results before `backlog_end` were published before the dashboard came."""
        self.key, self.job, self.analysis = key, job, analysis
        self._steps, self._backlog_end = steps, backlog_end
        self.legend = Legend()
        self.version = 0
        self.dropped = False
        """The board no longer shows it, so its reader should stop."""
        self.ended = False
        """Its last result has been read."""
        self.step: int | None = None
        self.statuses: deque[ResultStatus] = deque(maxlen=RECENT_RESULTS)
        self.delay_s = 0.0
        """How long after its step's put the latest result came."""
        self.failing = False
        """No value has come since `problem`."""
        self.interrupted = False
        """No value has come since a step was missed or a run began, as while a window fills again."""
        self.problem = ""
        """The latest failure, which stays after the analysis has recovered."""
        self.known_from = 0
        """Some results before this step were no longer retained when the dashboard asked for them."""
        self.restarts: deque[int] = deque(maxlen=MOST_RESTARTS)
        self.reel = Reel()
        self.alerts: AlertLog | None = None
        """None unless a value has shown that the analysis is an alert."""
        self.series: dict[str, Series] = {}
        self._after_gap = False
        self._run: str | None = None
        self._resumes_at: int | None = None
        """The first step of a new run from which no result has come yet."""

    @property
    def latest(self) -> Frame | None:
        return self.reel.frames[-1] if self.reel.frames else None

    def expect_run(self, run: str, first_step: int) -> None:
        """A new run has begun. What the analysis found in the last one says nothing of it."""
        if self._run not in (None, run):
            self._resumes_at, self.interrupted = first_step, True

    def next_step(self, first_step: int) -> int | None:
        """The step whose result is due next, in a job that began at `first_step`."""
        start = first_step if self.step is None else self.step + 1
        due = self._steps.between(start if self._resumes_at is None else self._resumes_at)
        return due[0] if due and not self.ended else None

    def is_catching_up(self, first_step: int) -> bool:
        step = self.next_step(first_step)
        return step is not None and step < self._backlog_end

    def record(self, result: Result, drawing: plots.Drawing | None) -> None:
        """`drawing` is that of the result's value, if it has one."""
        if self._run not in (None, result.run):
            self._restart(result.step)
        self.step, self._run = result.step, result.run
        self.statuses.append(result.status)
        if result.status in ("failed", "lost"):
            self.complain(f"Step {result.step} {result.status}: {result.reason}")
            self._plot_numbers(result.step, result.time, {})
        if result.status != "warmup":
            self.interrupted = drawing is None
        if drawing is None:  # A skipped step leaves no gap, since under overload gaps would leave no line.
            return
        self.failing = False
        alert = result.value if isinstance(result.value, Alert) else None
        if alert:
            self.alerts = self.alerts or AlertLog(self.job, self.analysis)
            self.alerts.record(result.step, alert, self._after_gap)
        self._after_gap = False
        fired = alert if alert and alert.fired else None
        self._plot_numbers(result.step, result.time, drawing.numbers, fired is not None)
        self.reel.append(Frame(result.step, result.time, drawing, fired))

    def miss(self, steps: range) -> None:
        """Takes note of results that the cluster no longer retains."""
        self.step, self.known_from, self._after_gap = steps[-1], steps[-1] + 1, True
        self._plot_numbers(steps[0], None, {})

    def complain(self, problem: str) -> None:
        self.problem, self.failing = problem[:REASON_CHARACTERS], True

    def _restart(self, step: int) -> None:
        """A new run has gone back to this step, so earlier runs' results from there on no longer count."""
        while self.restarts and self.restarts[-1] >= step:
            self.restarts.pop()
        self.restarts.append(step)
        self.known_from = min(self.known_from, step)
        self.statuses.clear()
        self._resumes_at, self.interrupted = None, True
        self.reel.forget_from(step)
        for series in self.series.values():
            series.forget_from(step)
        if self.alerts:
            self.alerts.forget_from(
                step, {frame.step: frame.fired for frame in self.reel.frames if frame.fired}
            )

    def _plot_numbers(
        self, step: int, time: float | None, numbers: dict[str, float], fired: bool = False
    ) -> None:
        """A value whose members keep changing their names keeps the series of the latest ones."""
        for name in numbers:
            if name not in self.series:
                self.series[name] = Series()
        absent = [name for name in self.series if name not in numbers]
        for name in absent[: max(0, len(self.series) - plots.MOST_NUMBERS)]:
            del self.series[name]
        for name, series in self.series.items():
            series.append(step, time, numbers.get(name, math.nan), fired)
