"""What the dashboard remembers of one analysis."""

import math
from collections import deque
from collections.abc import Container
from typing import Any, NamedTuple

from msgspec import Struct

from tailrace.analyses.values import Alert
from tailrace.client import Result
from tailrace.dashboard.model.alerts import AlertLog
from tailrace.dashboard.model.history import Frame, Reel, Series, Span, Waterfall
from tailrace.dashboard.views import plots
from tailrace.dashboard.views.axes import Legend
from tailrace.protocol.control.jobs import ResultStatus, Steps

RECENT_RESULTS = 200
REASON_CHARACTERS = 1000
MOST_RESTARTS = 1000
MOST_NOTES = 1000
GAP = plots.Drawing("", {}, [])
"""The drawing of a step that has no value."""


class HeldCapture(Struct, frozen=True):
    """A capture that the cluster holds. Its steps and its size include those that are still to come."""

    run: str
    step: int
    """The step that triggered it."""
    first_step: int
    last_step: int
    size_bytes: int


class Note(NamedTuple):
    """What a step's result said about itself."""

    step: int
    text: str


class Panel:
    """Results from a cluster and results from a recording both reach the page through `record`."""

    capacity = 1
    """Its series and waterfalls hold this many times the rows that `history` allows by default."""

    def __init__(self, key: str, job: str, analysis: str) -> None:
        self.key, self.job, self.analysis = key, job, analysis
        self.latest_run = ""
        """The latest run that the status has named for its job."""
        self.finished_run: str | None = None
        """The results of this run, and of all before it, have been read."""
        self._steps, self._backlog_end = Steps(), 0
        self.legend = Legend()
        self.version = 0
        self.dropped = False
        """The board no longer shows it, so its reader should stop."""
        self.step: int | None = None
        self.statuses: deque[ResultStatus] = deque(maxlen=RECENT_RESULTS)
        self.delay_s = 0.0
        """How long after its step's put the latest result came."""
        self.failing = False
        """Whether no value has come since the failure in `problem`."""
        self.interrupted = False
        """No value has come since a step was missed or the run changed, as while a window fills again."""
        self._problem = Note(-1, "")
        self._notes: deque[Note] = deque(maxlen=MOST_NOTES)
        """The reasons that came with values, such as that a state began afresh."""
        self.known_from = 0
        """Some results before this step were no longer retained when the dashboard asked for them."""
        self.restarts: deque[int] = deque(maxlen=MOST_RESTARTS)
        self.reel = Reel()
        self.alerts: AlertLog | None = None
        """None unless a value has shown that the analysis is an alert."""
        self.superseded_firings = 0
        """The number of steps on which the alert fired, and which a restart has since superseded."""
        self.series: dict[str, Series] = {}
        self.waterfalls: dict[str, Waterfall] = {}
        self.captures: list[HeldCapture] = []
        self._after_gap = False
        self.run: str | None = None
        """The run that `step` belongs to."""

    @property
    def ended(self) -> bool:
        """Its last result has been read. A recipe's analysis goes on if another run comes."""
        return self.finished_run == self.latest_run

    @property
    def awaits_run(self) -> bool:
        """All that it has read is of earlier runs, which say nothing of the latest."""
        return self.run not in (None, self.latest_run)

    @property
    def latest(self) -> Frame | None:
        return self.reel.at(Span().last)

    @property
    def problem(self) -> str:
        """The latest failure, which stays after the analysis has recovered."""
        return self._problem.text

    def note_at(self, step: int) -> str:
        """The latest reason that came with a value, up to this step."""
        return next((note.text for note in reversed(self._notes) if note.step <= step), "")

    def expect_run(self, run: str, steps: Steps, backlog_end: int) -> None:
        """The run's results before `backlog_end` were published before the dashboard learned of it."""
        self.latest_run, self._steps, self._backlog_end = run, steps, backlog_end

    def next_step(self, first_step: int) -> int | None:
        """The step whose result is due next, if the job began at `first_step` in its latest run."""
        due = self._steps.between(first_step if self.step is None or self.awaits_run else self.step + 1)
        return due[0] if due and not self.ended else None

    def is_catching_up(self, first_step: int) -> bool:
        step = self.next_step(first_step)
        return step is not None and step < self._backlog_end

    def record(self, result: Result, drawing: plots.Drawing | None) -> None:
        """`drawing` is that of the result's value, if it has one."""
        self._enter(result.run, result.step)
        self.step = result.step
        self.statuses.append(result.status)
        if result.status in ("failed", "lost"):
            self.complain(f"Step {result.step} {result.status}: {result.reason}")
        if result.status == "warmup":
            return
        self.interrupted = drawing is None
        if drawing is None:
            self._plot(result.step, result.time, GAP)
            return
        if result.reason:
            self._notes.append(Note(result.step, f"Step {result.step}: {result.reason}"[:REASON_CHARACTERS]))
        self.failing = False
        alert = result.value if isinstance(result.value, Alert) else None
        if alert:
            self.alerts = self.alerts or AlertLog(self.job, self.analysis)
            self.alerts.record(result.step, alert, self._after_gap)
        self._after_gap = False
        self._plot(result.step, result.time, drawing, bool(alert and alert.fired))
        self.reel.add(result, drawing)

    def miss(self, run: str, steps: range) -> None:
        """Takes note of results that the cluster no longer retains."""
        self._enter(run, steps[0])
        self.step, self.known_from, self._after_gap = steps[-1], steps[-1] + 1, True
        for end in sorted({steps[0], steps[-1]}):
            self._plot(end, None, GAP)

    def complain(self, problem: str) -> None:
        self._problem, self.failing = Note(self.step or 0, problem[:REASON_CHARACTERS]), True

    def _enter(self, run: str, step: int) -> None:
        if self.run not in (None, run):
            self._restart(step)
        self.run = run

    def _restart(self, step: int) -> None:
        """A new run has gone back to this step, so earlier runs' results from there on no longer count."""
        while self.restarts and self.restarts[-1] >= step:
            self.restarts.pop()
        self.restarts.append(step)
        self.known_from = min(self.known_from, step)
        self.statuses.clear()
        self.interrupted = True
        self.reel.forget_from(step)
        if self._problem.step >= step:
            self._problem, self.failing = Note(-1, ""), False
        while self._notes and self._notes[-1].step >= step:
            self._notes.pop()
        for waterfall in self.waterfalls.values():
            waterfall.forget_from(step)
        for series in self.series.values():
            self.superseded_firings += series.count_fired_from(step)
            series.forget_from(step)
        if self.alerts:
            self.alerts.forget_from(
                step, {frame.step: frame.fired for frame in self.reel.frames if frame.fired}
            )

    def _plot(self, step: int, time: float | None, drawing: plots.Drawing, fired: bool = False) -> None:
        """Adds a step to every plot over time. A member that the drawing lacks leaves a gap."""
        for name in drawing.numbers:
            if name not in self.series:
                self.series[name] = Series(self.capacity)
        for title, band in drawing.bands.items():
            if title not in self.waterfalls or not self.waterfalls[title].fits(band):
                self.waterfalls[title] = Waterfall(band, self.capacity)
        _limit(self.series, drawing.numbers, plots.MOST_NUMBERS)
        _limit(self.waterfalls, drawing.bands, plots.MOST_ARRAYS)
        for name, series in self.series.items():
            series.append(step, time, drawing.numbers.get(name, math.nan), fired)
        for title, waterfall in self.waterfalls.items():
            waterfall.append(step, time, drawing.bands.get(title))


def _limit(by_name: dict[str, Any], present: Container[str], most: int) -> None:
    """A value whose members keep changing their names keeps the plots of the latest ones."""
    if len(by_name) > most:
        for name in [name for name in by_name if name not in present][: len(by_name) - most]:
            del by_name[name]
