"""All that the dashboard knows, and the snapshots that the page asks for. Time is an input."""

import math
import time
from collections import defaultdict
from collections.abc import Iterator, Mapping
from dataclasses import dataclass, field

from msgspec.structs import replace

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
from tailrace.protocol.state import legs
from tailrace.protocol.state.shown import NO_RESULT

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
    """What the page shows under one name. A replacement takes over the panels of the job that it replaces."""

    statuses: list[JobStatus] = field(default_factory=list)
    """Of the jobs that have had the name. The last is the one that counts."""
    panels: dict[str, Panel] = field(default_factory=dict)

    @property
    def status(self) -> JobStatus:
        return self.statuses[-1]

    @property
    def may_hide_alerts(self) -> bool:
        """Whether it may have alerts that no panel shows, because it is refused or is not yet compiled."""
        is_compiling = self.status.state == "starting" and not (self.status.analyses or self.panels)
        return is_compiling or self.status.state == "refused"

    def status_for(self, analysis: str) -> JobStatus:
        """The status of the latest job that has the analysis, or that may turn out to have it."""
        having = (job for job in self.statuses[::-1] if any(own.name == analysis for own in job.analyses))
        latest = next(having, self.status)
        return self.status if latest.state == "cancelled" and self.status.state == "starting" else latest


class Board:
    def __init__(self, now: float) -> None:
        self.status: Status | None = None
        self.workers_heard_at = self.scheduler_heard_at = now
        # Starting from the clock keeps versions and keys apart when the server restarts under an open page.
        self._version = time.time_ns() // 1000
        self._jobs: dict[str, _Job] = {}
        self._pace: RunPace | None = None
        self._strips: defaultdict[str, Strip] = defaultdict(Strip)
        """By run, since a run's first results can come before the status that names it."""
        self._stalls = Series()
        self._runs_with_results: dict[str, str] = {}
        """By job's name: the whole run of its latest result."""

    def finished(self, now: float) -> bool:
        """The run is over and all its results are on the board, or the workers have fallen silent."""
        run = self.status and self.status.run
        over = bool(run and run.state != "running" and all(panel.ended for panel in self._panels()))
        return over or not self._workers_answer(now)

    def update(self, status: Status, now: float) -> list[Panel]:
        """Takes a new status, and returns the panels that it shows for the first time."""
        earlier, self.status = self.status, status
        are_silent = {worker.state for worker in status.workers} == {"unreachable"}
        self.workers_heard_at = -math.inf if are_silent else now
        before, run = earlier and earlier.run, status.run
        if run and before and self._pace and self._pace.run == legs.whole_run(run.id):
            self._pace.note(run, now)
            if run.step > before.step:
                self._stalls.forget_from(run.step - 1)
                self._stalls.append(run.step - 1, None, run.stall_s * 1000)
        elif run:
            self._pace = RunPace(run, now, watched_from_start=earlier is not None)
            self._stalls = Series()
            self._strips = defaultdict(Strip, {self._pace.run: self._strips[self._pace.run]})
        return self._update_jobs(status)

    def record(self, panel: Panel, result: Result, drawing: plots.Drawing | None, now: float) -> None:
        if panel.dropped:
            return
        run = legs.whole_run(result.run)
        if result.status not in NO_RESULT and run != self._runs_with_results.get(panel.job):
            self._runs_with_results[panel.job] = run
            for other in (other for other in self._panels() if other.job == panel.job):
                self._show_history(other, run)
        self._show_history(panel, run)
        panel.record(result, drawing)
        panel.version = self._tick()
        self._strips[legs.whole_run(result.run)].record(result.step, result.status, result.reason)
        if drawing and self._pace and self._pace.run == legs.whole_run(result.run):
            # Steps that were admitted ahead still flow while the status stands still for want of a scheduler.
            self._pace.note_reached(result.step + 1, now)
            panel.delay_s = self._pace.waited_s(result.step, now)
        if panel.alerts and panel.alerts.firing:  # Pictures of this step now have a place to mark.
            for other in self._panels():
                if other.step == result.step:
                    other.version = self._tick()
        self._make_room(panel)

    def recall(self, panel: Panel, result: Result, drawing: plots.Drawing | None) -> None:
        """Takes a recorded result of a run that the cluster has not seen, but may have gone on from."""
        panel.record(result, drawing)
        panel.past.stops = {**panel.past.stops, legs.whole_run(result.run): result.step + 1}
        panel.version = self._tick()
        self._make_room(panel)

    def miss(self, panel: Panel, run: str, steps: range) -> None:
        self._show_history(panel, legs.whole_run(run))
        panel.miss(run, steps)

    def expect_history(self, panel: Panel, run: str, stops: Mapping[str, int]) -> None:
        """As in a recording, a run hides earlier steps once any of the job's analyses has a result in it."""
        panel.coming_history = legs.whole_run(run), stops
        self._show_history(panel, self._runs_with_results.get(panel.job, ""))

    def _show_history(self, panel: Panel, run: str) -> None:
        if panel.coming_history and panel.coming_history[0] == run:
            self.go_on_with(panel, panel.coming_history[1])
            panel.coming_history = None

    def go_on_with(self, panel: Panel, stops: Mapping[str, int]) -> None:
        if stops != panel.past.stops:
            panel.go_on_with(stops)
            panel.version = self._tick()

    def snapshot(self, now: float) -> BoardSnapshot:
        status, pace, workers_answer = self.status, self._pace, self._workers_answer(now)
        scheduler_answers = now - self.scheduler_heard_at <= SCHEDULER_SILENT_S
        cluster = conditions.of_cluster(status, workers_answer, scheduler_answers)
        run = conditions.of_run(status, pace, workers_answer and scheduler_answers, now)
        jobs, views, watches = [], [], []
        for job in sorted(self._jobs.values(), key=lambda job: -job.status.priority):
            waits_s = [self._waited_s(panel, job, now) for panel in job.panels.values()]
            jobs.append(_job_view(job, waits_s))
            jobs += [JobView(other, None, None) for other in job.statuses[:-1] if other.state == "refused"][
                -1:
            ]
            for panel, waited_s in zip(job.panels.values(), waits_s, strict=True):
                own = job.status_for(panel.analysis)
                condition = conditions.of_analysis(panel, own, run, waited_s, pace)
                is_replaced = own is not job.status and bool(job.status.analyses) and panel.ended
                views.append(PanelView.of(panel, condition, is_replaced))
                if not is_replaced and (panel.is_alert if panel.latest else panel.may_be_alert):
                    watches.append(WatchedAlert(panel, condition))
        views.sort(key=lambda view: view.is_replaced or view.condition.state == "cancelled")
        frames = [panel.reel.frames for panel in self._panels() if panel.latest]
        put = status.run if status else None
        strip = self._strips[legs.whole_run(put.id)] if put else Strip()
        unseen = [job.status for job in self._jobs.values() if job.may_hide_alerts]
        return BoardSnapshot(
            up=bool(status) and workers_answer and scheduler_answers,
            cluster=cluster,
            run=run,
            banner=conditions.banner(watches, unseen, cluster, put),
            status=status,
            overload=status.overload if status and workers_answer else [],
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

    def _update_jobs(self, status: Status) -> list[Panel]:
        """A job that has stopped stays on the board until the next run begins. A peek is no job to watch."""
        earlier, before, self._jobs = self._jobs, set(self._panels()), {}
        known = {job.id: job for shown in earlier.values() for job in shown.statuses}
        status = replace(
            status, jobs=[_across_legs(job, known.get(job.id), status.run) for job in status.jobs]
        )
        latest = latest_jobs(status)
        self._runs_with_results = {
            name: run for name, run in self._runs_with_results.items() if name in latest
        }
        for job in status.jobs:
            has_stopped = job.state in ("finished", "cancelled") or (
                job.state == "refused" and job is not latest[job.name]
            )
            if job.priority != PEEK_PRIORITY and not (
                has_stopped and status.run and legs.whole_run(job.run) != legs.whole_run(status.run.id)
            ):
                self._jobs.setdefault(job.name, _Job()).statuses.append(job)
        for name, shown in self._jobs.items():
            job_ids = [job.id for job in status.jobs if job.name == name and job.first_step is not None]
            self._update_panels(shown, earlier.get(name, _Job()).panels, job_ids)
        for panel in before.difference(self._panels()):
            panel.dropped = True
        return [panel for panel in self._panels() if panel not in before]

    def _update_panels(self, shown: _Job, earlier: dict[str, Panel], job_ids: list[int]) -> None:
        """A recipe may give other analyses for each run. Until it has begun, those of the last run stay."""
        if shown.status.first_step is None:
            shown.panels = dict(earlier)
        begun = [job for job in shown.statuses if job.first_step is not None]
        latest = {analysis.name: (job, analysis) for job in begun for analysis in job.analyses}
        for job, analysis in latest.values():
            panel = earlier.get(analysis.name) or Panel(str(self._tick()), job.name, analysis.name)
            panel.expect(job.run, job_ids, analysis.steps, range(job.first_step or 0, analysis.committed))
            shown.panels[analysis.name] = panel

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
        due = panel.next_step(job.status_for(panel.analysis).first_step or 0)
        return self._pace.waited_s(due, now) if self._pace and due is not None else 0.0

    def _workers_answer(self, now: float) -> bool:
        return now - self.workers_heard_at <= WORKERS_SILENT_S

    def _panels(self) -> Iterator[Panel]:
        return (panel for job in self._jobs.values() for panel in job.panels.values())

    def _tick(self) -> int:
        self._version += 1
        return self._version


def _across_legs(job: JobStatus, before: JobStatus | None, run: RunStatus | None) -> JobStatus:
    """A job does not start again because its program for the next leg does. A refusal stands until then."""
    if not (
        before and run and job.state == "starting" and legs.whole_run(run.id) == legs.whole_run(before.run)
    ):
        return job
    return (
        before if before.state == "refused" or (before.state == "running" and run.id != before.run) else job
    )


def _counts(run: RunStatus | None) -> StepCounts:
    return StepCounts(run.step - 1, run.accepted, run.skipped) if run and run.steps_put > 0 else StepCounts()


def _job_view(job: _Job, waits_s: list[float]) -> JobView:
    shares = [
        sum(status not in ("skipped", "lost") for status in panel.statuses) / len(panel.statuses)
        for panel in job.panels.values()
        if panel.statuses
    ]
    if not shares:
        return JobView(job.status, None, None)
    delay_s = max(*waits_s, *(panel.delay_s for panel in job.panels.values()))
    return JobView(job.status, min(shares), delay_s if job.status.state == "running" else None)
