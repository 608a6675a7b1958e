"""What the dashboard remembers of one analysis."""

import math
from collections import deque

from msgspec import Struct

from tailrace.analyses.values import Alert
from tailrace.client import Result
from tailrace.dashboard import plots
from tailrace.dashboard.alerts import AlertLog
from tailrace.dashboard.history import Frame, Reel, Series, Span
from tailrace.protocol.jobs import ResultStatus, Steps

RECENT_RESULTS = 200
REASON_CHARACTERS = 1000
MOST_RESTARTS = 1000


class Sheet(Struct, frozen=True):
    """A panel's plots. `step` and `time` are those of the drawn value, which need not be the latest."""

    step: int | None
    time: float | None
    summary: str
    left_out: str
    restarts: list[int]
    plots: list[plots.Plot]


class Panel:
    def __init__(self, key: str, job: str, analysis: str, steps: Steps, backlog_end: int = 0) -> None:
        """The results before `backlog_end` were published before the dashboard came."""
        self.key, self.job, self.analysis = key, job, analysis
        self._steps, self._backlog_end = steps, backlog_end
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
        self.problem = ""
        """The latest failure, which stays after the analysis has recovered."""
        self.known_from = 0
        """Some results before this step were no longer retained when the dashboard asked for them."""
        self.restarts: deque[int] = deque(maxlen=MOST_RESTARTS)
        self.reel = Reel()
        self.alerts: AlertLog | None = None
        """None unless a value has shown that the analysis is an alert."""
        self._series: dict[str, Series] = {}
        self._after_gap = False

    @property
    def latest(self) -> Frame | None:
        return self.reel.frames[-1] if self.reel.frames else None

    def next_step(self, first_step: int) -> int | None:
        """The step whose result is due next, in a job that began at `first_step`."""
        due = self._steps.between(first_step if self.step is None else self.step + 1)
        return due[0] if due and not self.ended else None

    def is_catching_up(self, first_step: int) -> bool:
        step = self.next_step(first_step)
        return step is not None and step < self._backlog_end

    def record(self, result: Result, drawing: plots.Drawing | None) -> None:
        """`drawing` is that of the result's value, if it has one."""
        self.step = result.step
        self.statuses.append(result.status)
        if result.status in ("failed", "lost"):
            self.complain(f"Step {result.step} {result.status}: {result.reason}")
            self._plot_numbers(result.step, result.time, {})
        if drawing is None:  # A skipped step leaves no gap, since under overload gaps would leave no line.
            return
        self.failing = False
        alert = result.value if isinstance(result.value, Alert) else None
        if alert:
            self.alerts = self.alerts or AlertLog(self.job, self.analysis)
            self.alerts.record(result.step, alert, self._after_gap)
        self._after_gap = False
        fired_at = alert.index if alert and alert.fired else None
        self._plot_numbers(result.step, result.time, drawing.numbers, fired_at is not None)
        self.reel.append(Frame(result.step, result.time, drawing, fired_at))

    def miss(self, steps: range) -> None:
        """Takes note of results that the cluster no longer retains."""
        self.step, self.known_from, self._after_gap = steps[-1], steps[-1] + 1, True
        self._plot_numbers(steps[0], None, {})

    def complain(self, problem: str) -> None:
        self.problem, self.failing = problem[:REASON_CHARACTERS], True

    def sheet(self, step: int, span: Span, whole: bool = False) -> Sheet:
        """The value at `step` or just before, and the numbers over `span`. See `Series.plot` for `whole`."""
        drawn: list[plots.Plot] = [each.plot(name, span, whole) for name, each in self._series.items()]
        if not (frame := self.reel.at(step)):
            return Sheet(None, None, "", "", list(self.restarts), drawn)
        for plot in frame.drawing.plots:
            drawn.append(plot)
            if isinstance(plot, plots.Lines) and (band := frame.drawing.bands.get(plot.title)):
                drawn.append(self.reel.waterfall(plot, band, span))
        drawing = frame.drawing
        return Sheet(frame.step, frame.time, drawing.summary, drawing.left_out, list(self.restarts), drawn)

    def _plot_numbers(
        self, step: int, time: float | None, numbers: dict[str, float], fired: bool = False
    ) -> None:
        """A value whose members keep changing their names keeps the series of the latest ones."""
        for name in numbers:
            if name not in self._series:
                self._series[name] = Series()
        absent = [name for name in self._series if name not in numbers]
        for name in absent[: max(0, len(self._series) - plots.MOST_NUMBERS)]:
            del self._series[name]
        for name, series in self._series.items():
            series.append(step, time, numbers.get(name, math.nan), fired)
