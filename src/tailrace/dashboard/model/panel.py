"""What the dashboard remembers of one analysis."""

from collections import deque
from collections.abc import Mapping
from copy import deepcopy

from msgspec import Struct

from tailrace.analyses.values import most_urgent
from tailrace.client import Result
from tailrace.dashboard.model.alerts import AlertLog
from tailrace.dashboard.model.history import Frame, Reel, StepRange
from tailrace.dashboard.model.past import NO_PROBLEM, Note, Past
from tailrace.dashboard.views import plots
from tailrace.dashboard.views.axes import Legend
from tailrace.protocol.control.jobs import ResultStatus, Steps
from tailrace.protocol.state import legs
from tailrace.recording.manifest import REDEFINED

RECENT_RESULTS = 200
REASON_CHARACTERS = 1000
MOST_SET_ASIDE = 4
GAP = plots.Drawing("", {}, [])
"""The drawing of a step that has no value."""


class HeldCapture(Struct, frozen=True):
    """A capture on the cluster or in a recording. Its steps and size include those still to come."""

    job_id: str
    """As text, since JavaScript would round the number."""
    run: str
    step: int
    """The step that triggered it."""
    first_step: int
    last_step: int
    size_bytes: int
    path: str = ""
    """Where a recording has it."""


class Panel:
    """Results from a cluster and results from a recording both reach the page through `record`."""

    capacity = 1
    """Its series and waterfalls hold this many times the rows that `history` allows by default."""

    def __init__(self, key: str, job: str, analysis: str) -> None:
        self.key, self.job, self.analysis = key, job, analysis
        self.latest_run = ""
        """The latest run that the status has named for its job."""
        self.job_ids: list[int] = []
        """The jobs that have begun under its job's name. Each took over from the one before."""
        self.finished_run: str | None = None
        """The results of this run, and of all before it, have been read."""
        self._steps, self._backlog_end = Steps(), 0
        self.has_backlog = False
        """Its reader has yet to read some results that were published before it began, in whichever run."""
        self.coming_history: tuple[str, Mapping[str, int]] | None = None
        """A whole run, and the history that is to be shown once that run has a result."""
        self.legend = Legend()
        self.version = 0
        self.dropped = False
        """The board no longer shows it, so its reader should stop."""
        self.step: int | None = None
        self.statuses: deque[ResultStatus] = deque(maxlen=RECENT_RESULTS)
        self.delay_s = 0.0
        """How long after its step's put the latest result came."""
        self._last_reason = "", ""
        """The latest value's run and reason. Every value names its state's gaps, which get only one note."""
        self.failing = False
        """Whether no value has come since the failure in `problem`."""
        self.interrupted = False
        """No value has come since a step was missed or the run changed, as while a window fills again."""
        self.past = Past(self.capacity)
        """The history that is shown."""
        self.set_aside: list[Past] = []
        """Histories that a restart has cut short. It may have begun at the wrong step, so they may return."""
        self.fired_steps = 0
        """The number of steps on which the alert has fired, whether they are superseded or not."""
        self._runs_read: set[str] = set()
        self.captures: list[HeldCapture] = []
        self._after_gap = False
        self.is_alert = False
        """Whether its latest value is an alert's. A replacement may give the name to something else."""
        self.may_be_alert = True
        """False if the analysis is known to give only numbers. Otherwise its first value tells."""
        self.has_new_job = False
        """No value has come from the job that is being read, so a warm-up is not a pause between hops."""
        self.run: str | None = None
        """The run that `step` belongs to."""

    @property
    def ended(self) -> bool:
        """Its last result has been read. A recipe's analysis goes on if another run comes."""
        return self.finished_run == self.latest_run

    @property
    def awaits_run(self) -> bool:
        """All that it has read is of earlier runs, which say nothing of the latest."""
        return self.run is not None and legs.whole_run(self.run) != legs.whole_run(self.latest_run)

    @property
    def reel(self) -> Reel:
        return self.past.reel

    @property
    def alerts(self) -> AlertLog | None:
        return self.past.alerts

    @property
    def latest(self) -> Frame | None:
        return self.reel.at(StepRange().last)

    @property
    def problem(self) -> str:
        """The latest failure, which stays after the analysis has recovered."""
        return self.past.problem.text

    def expect(self, run: str, job_ids: list[int], steps: Steps, published: range) -> None:
        """What a run has `published` when the dashboard learns of it is a backlog, and no news."""
        if legs.whole_run(run) != legs.whole_run(self.latest_run):
            self._backlog_end = published.stop
        if job_ids[-1:] != self.job_ids[-1:]:
            self.interrupted |= self.ended and self.step is not None
            self.finished_run = None
        self.latest_run, self.job_ids, self._steps = run, job_ids, steps

    def next_step(self, first_step: int) -> int | None:
        """The step whose result is due next, if the job began at `first_step` in its latest run."""
        due = self._steps.between(first_step if self.step is None or self.awaits_run else self.step + 1)
        return due[0] if due and not self.ended else None

    def first_unread(self, run: str) -> int:
        """The step after the last that it has read of this run, in whichever leg."""
        return (
            self.step + 1
            if self.step is not None and legs.whole_run(self.run or "") == legs.whole_run(run)
            else 0
        )

    def is_catching_up(self, first_step: int) -> bool:
        step = self.next_step(first_step)
        return step is not None and (step < self._backlog_end or (self.has_backlog and self.step is not None))

    def record(self, result: Result, drawing: plots.Drawing | None) -> None:
        """`drawing` is that of the result's value, if it has one."""
        self._enter(result.run, result.step)
        self.step = result.step
        self.statuses.append(result.status)
        if result.status in ("failed", "lost"):
            self.complain(f"Step {result.step} {result.status}: {result.reason}")
        if result.status == "warmup":
            self.interrupted |= self.has_new_job
            return
        self.interrupted = drawing is None
        if drawing is None:
            self._plot(result.step, result.time, GAP)
            return
        if result.reason and (result.run, result.reason) != self._last_reason:
            self.past.notes.append(
                Note(result.step, f"Step {result.step}: {result.reason}"[:REASON_CHARACTERS])
            )
        self._last_reason = result.run, result.reason
        self.failing = self.has_new_job = False
        alert = most_urgent(result.value)
        self.is_alert = alert is not None
        if self.alerts and (not alert or REDEFINED in result.reason):  # Its level may be another.
            self.alerts.close()
        if alert:
            self.past.alerts = self.alerts or AlertLog(self.job, self.analysis)
            self.past.alerts.record(result.step, alert, self._after_gap)
            self.fired_steps += alert.fired
        self._after_gap = False
        self._plot(result.step, result.time, drawing, bool(alert and alert.fired))
        self.reel.add(result, drawing)

    def record_late(self, result: Result) -> None:
        """Takes a result of a replaced job that has come after those of its replacement."""
        alert = most_urgent(result.value)
        if alert and result.step < self.past.stops.get(legs.whole_run(result.run), 0):
            self.past.alerts = self.alerts or AlertLog(self.job, self.analysis)
            self.past.alerts.record_late(result.step, alert)
            self.fired_steps += alert.fired

    def miss(self, run: str, steps: range) -> None:
        """Takes note of results that the cluster no longer retains, or that are too late to be plotted."""
        self._enter(run, steps[0])
        self.step, self.past.known_from, self._after_gap = steps[-1], steps[-1] + 1, True
        self._plot_gap(steps)

    def leave_unwatched(self, steps: range) -> None:
        """Takes note of steps on which no job had the analysis."""
        if self.alerts:
            self.alerts.close()
        self._plot_gap(steps)

    def _plot_gap(self, steps: range) -> None:
        for end in sorted({steps[0], steps[-1]}):
            self._plot(end, None, GAP)

    def complain(self, problem: str) -> None:
        self.past.problem, self.failing = Note(self.step or 0, problem[:REASON_CHARACTERS]), True

    def go_on_with(self, stops: Mapping[str, int]) -> None:
        """Shows the history of these runs, which are given as by `snapshots.surviving`."""
        if stops == self.past.stops:
            return
        shown, pasts = self.past, [self.past, *self.set_aside]
        best = max(pasts, key=lambda past: past.agrees_until(stops))
        agreed = best.agrees_until(stops)
        self.past = deepcopy(best) if best.end > agreed else best
        self.past.forget_from(agreed)
        if unkept := self._runs_read.intersection(stops).difference(best.stops):
            self.past.known_from = max(stops[run] for run in unkept)
        self.past.stops = stops
        others = [past for past in pasts if past is not self.past and past.end > past.agrees_until(stops)]
        others.sort(key=lambda past: past.agrees_until(stops) - past.end)
        self.set_aside = others[:MOST_SET_ASIDE]  # Those with the most steps of their own stay.
        if self.past is not shown:
            self.step = self.latest.step if self.latest else None
            self._begin_again()

    def _enter(self, run: str, step: int) -> None:
        """The first result of a new run marks a restart."""
        if self.run is not None and legs.whole_run(self.run) != legs.whole_run(run):
            self.past.forget_from(step)
            self.past.restarts.append(step)
            if self.alerts:
                self.alerts.close()
            self._begin_again()
        self.run = run
        self._runs_read.add(legs.whole_run(run))

    def _begin_again(self) -> None:
        self.statuses.clear()
        self.interrupted, self.failing = True, self.failing and self.past.problem != NO_PROBLEM

    def _plot(self, step: int, time: float | None, drawing: plots.Drawing, fired: bool = False) -> None:
        self.past.plot(step, time, drawing, self.legend, fired)
