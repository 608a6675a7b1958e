"""All that the dashboard knows, and the snapshots that the page asks for. Time is an input."""

import math
import time
from collections import defaultdict
from collections.abc import Iterator, Mapping
from dataclasses import dataclass

from tailrace.client import Result
from tailrace.dashboard.model import conditions
from tailrace.dashboard.model.conditions import WatchedAlert
from tailrace.dashboard.model.history import MOST_FRAMES, Series
from tailrace.dashboard.model.pace import RunPace
from tailrace.dashboard.model.panel import Panel
from tailrace.dashboard.views import plots
from tailrace.dashboard.views.figures import latest_jobs
from tailrace.dashboard.views.sheets import Sheet, Viewpoint, compose
from tailrace.dashboard.views.snapshots import (
    BoardSnapshot,
    JobView,
    PanelView,
    StepCounts,
    Strip,
    listed_stretches,
)
from tailrace.protocol.control.placement import PEEK_PRIORITY
from tailrace.protocol.control.status import JobStatus, RunStatus, Status

WORKERS_SILENT_S = 8.0
SCHEDULER_SILENT_S = 5.0
FRAME_BYTES = 512 << 20
"""For the earlier pictures and curves of all analyses together."""
SET_ASIDE_WEIGHT = 16
"""The frames of a history that is not shown count so many times their size, and so are thinned first."""
STALLS = "stalls"
"""The key of the one series that belongs to no analysis."""


@dataclass
class _Job:
    status: JobStatus
    panels: list[Panel]


class Board:
    def __init__(self, now: float) -> None:
        self.status: Status | None = None
        self.workers_heard_at = self.scheduler_heard_at = now
        # Starting from the clock keeps versions and keys apart when the server restarts under an open page.
        self._version = time.time_ns() // 1000
        self._jobs: dict[int, _Job] = {}
        self._pace: RunPace | None = None
        self._strips: defaultdict[str, Strip] = defaultdict(Strip)
        """By run, since a run's first results can come before the status that names it."""
        self._stalls = Series()

    def finished(self, now: float) -> bool:
        """The run is over and all its results are on the board, or the workers have fallen silent."""
        run = self.status and self.status.run
        over = bool(run and run.state != "running" and all(panel.ended for panel in self._panels()))
        return over or not self._workers_answer(now)

    def update(self, status: Status, now: float) -> dict[int, list[Panel]]:
        """Takes a new status, and returns by job id the panels that it shows for the first time."""
        earlier, self.status = self.status, status
        are_silent = {worker.state for worker in status.workers} == {"unreachable"}
        self.workers_heard_at = -math.inf if are_silent else now
        before, run = earlier and earlier.run, status.run
        if run and before and self._pace and self._pace.run == run.id:
            self._pace.note(run, now)
            if run.step > before.step:
                self._stalls.forget_from(run.step - 1)
                self._stalls.append(run.step - 1, None, run.stall_s * 1000)
        elif run:
            self._pace = RunPace(run, now, watched_from_start=earlier is not None)
            self._stalls = Series()
            self._strips = defaultdict(Strip, {run.id: self._strips[run.id]})
        return self._update_jobs(status)

    def record(self, panel: Panel, result: Result, drawing: plots.Drawing | None, now: float) -> None:
        if panel.dropped:
            return
        panel.record(result, drawing)
        panel.version = self._tick()
        self._strips[result.run].record(result.step, result.status, result.reason)
        if drawing and self._pace and self._pace.run == result.run:
            # Steps that were admitted ahead still flow while the status stands still for want of a scheduler.
            self._pace.note_reached(result.step + 1, now)
            panel.delay_s = self._pace.waited_s(result.step, now)
        if panel.alerts and panel.alerts.firing:  # Pictures of this step now have a place to mark.
            for other in self._panels():
                if other.step == result.step:
                    other.version = self._tick()
        self._make_room(panel)

    def go_on_with(self, panel: Panel, stops: Mapping[str, int]) -> None:
        if stops != panel.past.stops:
            panel.go_on_with(stops)
            panel.version = self._tick()

    def snapshot(self, now: float) -> BoardSnapshot:
        status, pace, workers_answer = self.status, self._pace, self._workers_answer(now)
        scheduler_answers = now - self.scheduler_heard_at <= SCHEDULER_SILENT_S
        cluster = conditions.of_cluster(status, workers_answer, scheduler_answers)
        run = conditions.of_run(status, pace, workers_answer and scheduler_answers, now)
        serving = self._serving()
        jobs, views, watches = [], [], []
        for job in sorted(self._jobs.values(), key=lambda job: -job.status.priority):
            waits_s = [self._waited_s(panel, job, now) for panel in job.panels]
            jobs.append(_job_view(job, waits_s))
            for panel, waited_s in zip(job.panels, waits_s, strict=True):
                condition = conditions.of_analysis(panel, job.status, run, waited_s, pace)
                views.append(PanelView.of(panel, condition, is_replaced=panel not in serving))
                if panel in serving and (panel.alerts or not panel.latest):
                    watches.append(WatchedAlert(panel, condition))
        frames = [panel.reel.frames for panel in self._panels() if panel.latest]
        put = status.run if status else None
        strip = self._strips[put.id] if put else Strip()
        latest = list(latest_jobs(status).values()) if status else []
        return BoardSnapshot(
            up=bool(status) and workers_answer and scheduler_answers,
            cluster=cluster,
            run=run,
            banner=conditions.banner(watches, latest, cluster, put),
            status=status,
            counts=_counts(put),
            last_step_age_s=pace.age_s(now) if pace else None,
            verdicts=strip.verdicts,
            skip_reason=strip.skip_reason,
            held=(min(f[0].step for f in frames), max(f[-1].step for f in frames)) if frames else None,
            jobs=jobs,
            alerts=listed_stretches(self._panels()),
            panels=views,
        )

    def sheet(self, key: str, view: Viewpoint) -> Sheet:
        """Raises KeyError for a panel that is no longer shown."""
        if key == STALLS:
            return Sheet([self._stalls.plot("", view.span, view.whole)])
        panels = {panel.key: panel for panel in self._panels()}
        return compose(panels[key], view, [panel for panel in panels.values() if panel.alerts])

    def _serving(self) -> list[Panel]:
        """The panels that speak for their names, to the banner and the metrics.

        Of the jobs that share a name, the one that began last serves it. But an earlier job's analysis counts
        until its own last result, unless its namesake has a value before that.
        """
        run = self.status.run.id if self.status and self.status.run else ""
        begun = [job for job in self._jobs.values() if job.panels]
        begun.sort(key=lambda job: (job.status.run == run, job.status.first_step or 0))
        serving: list[Panel] = []
        for job in begun:
            successors = {panel.analysis: panel for panel in job.panels}
            for panel in [each for each in serving if each.job == job.status.name]:
                successor = successors.get(panel.analysis)
                if panel.ended or (successor and successor.latest):
                    serving.remove(panel)
            serving += job.panels
        return serving

    def _update_jobs(self, status: Status) -> dict[int, list[Panel]]:
        """A job that has stopped stays on the board until the next run begins. A peek is no job to watch."""
        listed = {
            job.id: job
            for job in status.jobs
            if job.priority != PEEK_PRIORITY
            and (job.state not in ("finished", "cancelled") or not status.run or job.run == status.run.id)
        }
        for gone in self._jobs.keys() - listed.keys():
            for panel in self._jobs.pop(gone).panels:
                panel.dropped = True
        fresh = {}
        for job in listed.values():
            shown = self._jobs.setdefault(job.id, _Job(job, []))
            shown.status = job
            if job.first_step is not None and job.analyses and (added := self._update_panels(shown)):
                fresh[job.id] = added
        return fresh

    def _update_panels(self, job: _Job) -> list[Panel]:
        """Returns the new panels. A recipe may give other analyses for each run."""
        status, earlier = job.status, {panel.analysis: panel for panel in job.panels}
        job.panels, added = [], []
        for analysis in status.analyses:
            if (panel := earlier.pop(analysis.name, None)) is None:
                panel = Panel(str(self._tick()), status.name, analysis.name)
                added.append(panel)
            if panel.latest_run != status.run:
                panel.expect_run(status.run, analysis.steps, analysis.committed)
            job.panels.append(panel)
        for panel in earlier.values():
            panel.dropped = True
        return added

    def _make_room(self, grown: Panel) -> None:
        """Thins the earlier frames of the panel that has too many, or else of the one that takes most memory.

        The steps that the table of alerts links to are kept.
        """
        reels = {panel.reel: 1 for panel in self._panels()}
        reels |= {past.reel: SET_ASIDE_WEIGHT for panel in self._panels() for past in panel.set_aside}
        if len(grown.reel.frames) > MOST_FRAMES:
            full = grown.reel
        elif sum(reel.size_bytes for reel in reels) > FRAME_BYTES:
            full = max(reels, key=lambda reel: reel.size_bytes * reels[reel])
        else:
            return
        full.thin({stretch.worst.step for stretch in listed_stretches(self._panels())})

    def _waited_s(self, panel: Panel, job: _Job, now: float) -> float:
        due = panel.next_step(job.status.first_step or 0)
        return self._pace.waited_s(due, now) if self._pace and due is not None else 0.0

    def _workers_answer(self, now: float) -> bool:
        return now - self.workers_heard_at <= WORKERS_SILENT_S

    def _panels(self) -> Iterator[Panel]:
        return (panel for job in self._jobs.values() for panel in job.panels)

    def _tick(self) -> int:
        self._version += 1
        return self._version


def _counts(run: RunStatus | None) -> StepCounts:
    return StepCounts(run.step - 1, run.accepted, run.skipped) if run and run.steps_put > 0 else StepCounts()


def _job_view(job: _Job, waits_s: list[float]) -> JobView:
    shares = [
        sum(status not in ("skipped", "lost") for status in panel.statuses) / len(panel.statuses)
        for panel in job.panels
        if panel.statuses
    ]
    if not shares:
        return JobView(job.status, None, None)
    delay_s = max(*waits_s, *(panel.delay_s for panel in job.panels))
    return JobView(job.status, min(shares), delay_s if job.status.state == "running" else None)
