"""What the live view remembers of a run. Every collection here has a fixed limit."""

import math
import time
from collections import deque
from itertools import chain

from msgspec import Struct, structs

from tailrace.analyses.values import Alert
from tailrace.client import Result
from tailrace.dashboard import plots
from tailrace.dashboard.figures import latest_jobs
from tailrace.protocol.status import JobStatus, Status

HISTORY_STEPS = 400
STRIP_STEPS = 200
EPISODES = 20
DEPARTED_WORKERS = 8
SILENT_S = 8.0
REASON_CHARACTERS = 1000


class Episode(Struct, frozen=True):
    """An unbroken stretch of firing. The details are those of `step`.

    That is the latest step while the alert fires, and afterwards the one with the most cells.
    """

    job: str
    analysis: str
    first_step: int
    last_step: int
    step: int
    peak: str
    index: tuple[int, ...]
    count: int
    firing: bool = True


class PanelView(Struct, frozen=True):
    key: str
    job: str
    analysis: str
    step: int | None
    time: float | None
    status: str
    summary: str
    firing: bool
    failing: bool
    """No value has come since `problem`."""
    problem: str
    """The latest failure, which stays after the analysis has recovered."""
    plots: list[plots.Plot] | None
    """None if the viewer has them already."""


class Snapshot(Struct, frozen=True):
    version: int
    silent: bool
    """The cluster has not answered for a while, so the rest is stale."""
    status: Status | None
    departed: list[str]
    """Workers that left during this run, and that the status therefore no longer lists."""
    verdicts: list[tuple[int, str]]
    skip_reason: str
    """Of the latest skip among the verdicts."""
    stalls: plots.Lines
    alerts: list[Episode]
    panels: list[PanelView]


class Panel:
    def __init__(self, job: str, analysis: str, version: int) -> None:
        self.job, self.analysis = job, analysis
        self.key = str(version)
        self.version = version
        self.dropped = self.ended = self.failing = False
        self.step: int | None = None
        self.time: float | None = None
        self.status = "waiting"
        self.problem = ""
        self.drawing = plots.Drawing("", {}, [])
        self.history: deque[tuple[int, dict[str, float]]] = deque(maxlen=HISTORY_STEPS)
        self.episodes: deque[Episode] = deque(maxlen=EPISODES)
        self._widest: Episode | None = None

    @property
    def firing(self) -> bool:
        return bool(self.episodes) and self.episodes[-1].firing

    def record(self, result: Result) -> None:
        self.step, self.time, self.status = result.step, result.time, result.status
        if result.status in ("failed", "lost"):
            self.complain(f"Step {result.step} {result.status}: {result.reason}")
        if result.status == "ok":
            self.drawing, self.failing = plots.draw(result.value), False
        if result.status != "skipped":  # Under overload most steps are, and gaps would leave no line.
            self.history.append((result.step, self.drawing.numbers if result.status == "ok" else {}))
        if isinstance(result.value, Alert) and result.value.fired:
            self._fire(result.step, result.value)
        elif result.status == "ok":
            self.quieten()

    def complain(self, problem: str) -> None:
        self.problem, self.failing = problem[:REASON_CHARACTERS], True

    def quieten(self) -> None:
        if self.firing and self._widest:
            last_step = self.episodes[-1].last_step
            self.episodes[-1] = structs.replace(self._widest, last_step=last_step, firing=False)
        self._widest = None

    def _fire(self, step: int, alert: Alert) -> None:
        first_step = self.episodes.pop().first_step if self.firing else step
        details = plots.number(alert.peak), tuple(map(int, alert.index)), int(alert.count)
        self.episodes.append(Episode(self.job, self.analysis, first_step, step, step, *details))
        if self._widest is None or alert.count > self._widest.count:
            self._widest = self.episodes[-1]

    def view(self, since: int) -> PanelView:
        drawn = None
        if self.version > since:
            spans = [(episode.first_step, episode.last_step) for episode in self.episodes]
            series = [plots.series(self.history, spans)] if self.drawing.numbers else []
            drawn = [*series, *self.drawing.plots]
        state = self.step, self.time, self.status, self.drawing.summary, self.firing, self.failing
        return PanelView(self.key, self.job, self.analysis, *state, self.problem, drawn)


class Board:
    def __init__(self) -> None:
        self.status: Status | None = None
        self._heard = time.monotonic()
        # Starting from the clock keeps versions rising when the dashboard restarts under an open page.
        self._version = time.time_ns() // 1000
        self._jobs: dict[tuple[str, str, int], list[Panel]] = {}
        self._departed: list[str] = []
        self._verdicts: dict[int, str] = {}
        self._latest_skip = (-1, "")
        self._stalls: deque[tuple[int, dict[str, float]]] = deque(maxlen=HISTORY_STEPS)

    @property
    def silent(self) -> bool:
        return time.monotonic() - self._heard > SILENT_S

    def note_silence(self) -> None:
        self._heard = -math.inf

    @property
    def finished(self) -> bool:
        """The run is over, and all its results are on the board."""
        run = self.status and self.status.run
        ended = [panel.ended for panel in chain(*self._jobs.values())]
        return bool(run and run.state != "running" and all(ended))

    def update(self, status: Status) -> dict[str, list[Panel]]:
        """Takes a new status, and returns the panels of the jobs that it shows for the first time."""
        before, run = self.status and self.status.run, status.run
        known = self._departed + [worker.name for worker in (self.status or status).workers]
        present = {worker.name for worker in status.workers}
        self._departed = [name for name in known if name not in present][-DEPARTED_WORKERS:]
        self.status, self._heard = status, time.monotonic()
        if run and (not before or before.id != run.id):
            self._departed.clear()
            self._verdicts.clear()
            self._latest_skip = (-1, "")
            self._stalls.clear()
        if run and run.step and (not self._stalls or self._stalls[-1][0] < run.step - 1):
            self._stalls.append((run.step - 1, {"": run.stall_s * 1000}))
        # A cancelled job's name can be used again, and then only the first step tells the two apart.
        listed = {
            (job.run, job.name, job.first_step): job
            for job in latest_jobs(status).values()
            if job.first_step is not None and job.state != "cancelled" and (not run or job.run == run.id)
        }
        for gone in self._jobs.keys() - listed.keys():
            for panel in self._jobs.pop(gone):
                panel.dropped = True
        # An alert that stops watching in mid-run is no longer news. One that fired as the run ended is.
        for panel in chain(*self._jobs.values()):
            if panel.ended and run and run.state == "running" and run.step > (panel.step or 0) + 1:
                panel.quieten()
                panel.failing = False
        fresh = {key: self._panels(job) for key, job in listed.items() if key not in self._jobs}
        self._jobs |= fresh
        return {name: panels for (_, name, _), panels in fresh.items()}

    def record(self, panel: Panel, result: Result) -> None:
        if panel.dropped:
            return
        panel.version = self._tick()
        panel.record(result)
        if result.status == "skipped":
            self._latest_skip = max(self._latest_skip, (result.step, result.reason))
        if self._verdicts.get(result.step) != "lost":
            self._verdicts[result.step] = (
                result.status if result.status in ("skipped", "lost") else "accepted"
            )
        if len(self._verdicts) > STRIP_STEPS:
            del self._verdicts[min(self._verdicts)]

    def snapshot(self, since: int) -> Snapshot:
        panels = list(chain(*self._jobs.values()))
        episodes = [episode for panel in panels for episode in panel.episodes]
        episodes.sort(key=lambda episode: (episode.firing, episode.last_step), reverse=True)
        skipped_step, skip_reason = self._latest_skip
        return Snapshot(
            self._version,
            self.silent,
            self.status,
            list(self._departed),
            sorted(self._verdicts.items()),
            skip_reason if skipped_step in self._verdicts else "",
            plots.series(self._stalls, []),
            episodes[: max(EPISODES, sum(panel.firing for panel in panels))],
            [panel.view(since) for panel in panels],
        )

    def _panels(self, job: JobStatus) -> list[Panel]:
        return [Panel(job.name, analysis.name, self._tick()) for analysis in job.analyses]

    def _tick(self) -> int:
        self._version += 1
        return self._version
