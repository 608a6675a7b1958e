"""Reads one analysis' results and captures from the cluster, run after run."""

import logging
import sys
import threading
import time
from collections.abc import Callable, Iterator
from typing import NamedTuple

from tailrace.client import Client, Job, Result
from tailrace.client.recipes.job import RecipeJob
from tailrace.client.recipes.runs import ChainedJob
from tailrace.dashboard.model.board import Board
from tailrace.dashboard.model.panel import HeldCapture, Panel
from tailrace.dashboard.views import plots
from tailrace.dashboard.views.axes import Legend
from tailrace.errors import CaptureLost, ClusterError, ResultsMissed
from tailrace.protocol.control.jobs import Steps
from tailrace.protocol.control.placement import Span
from tailrace.protocol.state import legs, lineage, snapshots

POLL_S = 0.25
RETRY_S = 1.0
CAPTURES_POLL_S = 2.0
TROUBLE = (ClusterError, OSError, LookupError, ValueError)

log = logging.getLogger("tailrace")


class _Source(NamedTuple):
    """What a job owes in one leg."""

    submitted: ChainedJob
    span: Span
    job: Job | None
    """The program that gives its results, if there is one and the cluster retains it."""

    @property
    def key(self) -> tuple[int, int, int]:
        return self.submitted.id, self.span.number, self.span.job


class PanelReader:
    """Fills one panel. `lock` guards the board and its panels, and `closed` stops the reader."""

    def __init__(
        self, client: Client, panel: Panel, board: Board, lock: threading.Lock, closed: threading.Event
    ) -> None:
        self._client, self._panel = client, panel
        self._board, self._lock, self._closed = board, lock, closed
        self._submitted: dict[int, ChainedJob] = {}
        """Those of the panel's `job_ids`, in their order."""
        self._sources: list[_Source] = []
        self._last_read = 0, "", Steps()
        """Of the last program that it has read: the job's id, and the analysis' definition and steps."""
        self._lists_captures = False
        self._listing = threading.Lock()
        """Two threads list the captures, and an older list must not replace a newer one."""

    def follow(self) -> None:
        """Between jobs it waits for the status to name a new one, and so asks the scheduler nothing."""
        panel, read = self._panel, set[tuple[int, int, int]]()
        while self._is_wanted():
            try:
                if panel.ended:
                    self._show_history_of(None)
                    self._closed.wait(POLL_S)
                    continue
                run, job_ids = panel.latest_run, panel.job_ids
                self._sources = self._find_sources(run, job_ids)
                read &= {source.key for source in self._sources}
                for source in (source for source in self._sources if source.key not in read):
                    if source.job:
                        self._read(source.submitted, source.job)
                    elif source.span.is_closed:
                        self._pass_over(source)
                    else:
                        continue
                    read.add(source.key)
                if any(self._goes_on(submitted, run, read) for submitted in self._submitted.values()):
                    self._closed.wait(POLL_S / 4)
                    continue
                if self._lists_captures:  # The panel must be complete once it has ended.
                    self._list_captures()
                with self._lock:
                    panel.finished_run = run if panel.job_ids == job_ids else None
            except TROUBLE as error:
                log.debug("Cannot open job %r: %s", panel.job, error)
                self._closed.wait(RETRY_S)

    def _find_sources(self, run: str, job_ids: list[int]) -> list[_Source]:
        """The spans with this analysis, oldest first: those of this run and the campaign's earlier ones."""
        known, analysis = self._submitted, self._panel.analysis
        if not known.keys() >= set(job_ids):
            known = {job.id: job for job in self._client.jobs() if isinstance(job, ChainedJob)} | known
        self._submitted = {job_id: known[job_id] for job_id in job_ids}
        line = _line_of(known[job_ids[-1]])
        sources = [
            _Source(submitted, span, program)
            for submitted in self._submitted.values()
            for span in submitted.chain().spans
            if legs.is_same_run(span.run, run) or _line_of(submitted) == line
            if submitted.program_with(analysis, span.run)
            if not (program := submitted.program(span.job)) or analysis in program.analyses
        ]
        runs = [*(segment.run for segment in self._segments()), run]
        places = {legs.whole_run(leg): place for place, leg in enumerate(runs)}
        return sorted(sources, key=lambda source: places.get(legs.whole_run(source.span.run), -1))

    def _goes_on(self, submitted: ChainedJob, run: str, read: set[tuple[int, int, int]]) -> bool:
        """Whether the end of the job's results was only that of a leg."""
        if not submitted.program_with(self._panel.analysis, run):
            return False
        last = (chain := submitted.chain()).spans[-1]
        is_unread = bool(last.job) and _Source(submitted, last, None).key not in read
        program = submitted.program(last.job)
        if program and self._panel.analysis not in program.analyses:
            return False
        return is_unread or (chain.goes_on_in(run) and (last.is_closed or last.is_awaited))

    def _segments(self) -> list[snapshots.Segment]:
        """The runs of the campaign, if the latest job is a recipe."""
        latest = next(reversed(self._submitted.values()), None)
        campaign = latest.directory.placement.campaign(latest.id) if latest else None
        return campaign.history.segments if campaign else []

    def _show_history_of(self, run: str | None) -> None:
        """Has the panel show what a recording shows while that run is the latest.

        None stands for a last run that has no job, since it has superseded steps all the same.
        """
        segments = lineage.without_strangers(self._segments())
        # The history forgets old legs, so the run's last leg speaks for them all.
        run = next((own.run for own in reversed(segments) if run and legs.is_same_run(own.run, run)), run)
        if run or (segments and segments[-1].unserved):
            by_leg = snapshots.surviving_in(segments, run or "") or {run or "": sys.maxsize}
            stops = {legs.whole_run(leg): stop for leg, stop in reversed(by_leg.items())}
            with self._lock:
                self._board.go_on_with(self._panel, stops)

    def _pass_over(self, source: _Source) -> None:
        """Takes note of a leg whose program is forgotten, or that had none."""
        panel, span = self._panel, source.span
        self._show_history_of(span.run)
        asked = source.submitted.steps_of(panel.analysis, span.run) or Steps()
        steps = asked.between(max(span.first, panel.first_unread(span.run)), span.end)
        with self._lock:
            if steps and not span.why_skipped:
                panel.miss(span.run, steps)
            for step in steps if span.why_skipped else ():
                skipped = Result(step, None, "skipped", reason=span.why_skipped, run=span.run)
                self._board.record(panel, skipped, None, time.monotonic())

    def _take_over(self, submitted: Job, job: Job, first: Result) -> None:
        """A replacement may define the analysis otherwise, or follow a job that lacked it."""
        panel, (old_id, old_definition, old_steps) = self._panel, self._last_read
        definition, steps = job.definition(panel.analysis), job.spec.by_name()[panel.analysis].steps
        self._last_read = submitted.id, definition, steps
        if old_id == submitted.id or not (start := panel.first_unread(first.run)):
            return
        with self._lock:
            if old_steps.between(start, first.step) and (between := steps.between(start, first.step)):
                panel.leave_unwatched(between)
            elif panel.alerts and not (definition and definition == old_definition):
                panel.alerts.close()

    def _read(self, submitted: Job, job: Job) -> None:
        panel, has_begun = self._panel, False
        self._show_history_of(job.run)
        panel.has_new_job = panel.step is not None
        panel.legend = Legend.of(job.schema(panel.analysis))
        panel.may_be_alert = job.spec.by_name()[panel.analysis].has_objects
        if panel.legend.captures and not self._lists_captures:
            self._lists_captures = True
            start(self._poll_captures)
        results = job.results(panel.analysis, timeout=1)
        while self._is_wanted():
            try:
                result = next(results)
                if not has_begun:
                    self._take_over(submitted, job, result)
                    has_begun = True
                drawing = plots.draw(result.value, panel.legend) if result.status == "ok" else None
                with self._lock:
                    self._board.record(panel, result, drawing, time.monotonic())
            except StopIteration:
                return
            except TimeoutError:
                if self._is_overtaken(submitted, job):
                    start(self._read_late, results)
                    return
            except ResultsMissed as missed:
                with self._lock:
                    panel.miss(job.run, missed.steps)
            except Exception as error:  # Unpickling runs the analyst's code, which can raise anything.
                with self._lock:
                    panel.complain(f"Cannot read a result: {type(error).__name__}: {error}")
                if isinstance(error, ClusterError) and job.run != panel.latest_run:
                    return  # An earlier run that cannot be read must not hide the present one.
                self._closed.wait(POLL_S)

    def _is_overtaken(self, submitted: Job, job: Job) -> bool:
        """Whether a job that has taken this one's name has results. One that hangs must not hide those."""
        panel = self._panel
        with self._lock:
            if submitted.id == panel.job_ids[-1] or not (published := panel.published):
                return False
            if panel.step is not None and (unread := range(panel.step + 1, published.start)):
                panel.miss(job.run, unread)
        return True

    def _read_late(self, results: Iterator[Result]) -> None:
        """The plots have gone on without these results, but a firing among them must still be listed."""
        while self._is_wanted():
            try:
                result = next(results)
                with self._lock:
                    self._panel.record_late(result)
            except (TimeoutError, ResultsMissed):
                continue
            except StopIteration:
                return
            except Exception as error:  # Unpickling runs the analyst's code, which can raise anything.
                log.debug("Cannot read the late results of job %r: %s", self._panel.job, error)
                return

    def _poll_captures(self) -> None:
        """No result says that a capture has grown, or has made room for another job, so it asks."""
        while self._is_wanted():
            self._list_captures()
            self._closed.wait(CAPTURES_POLL_S)

    def _list_captures(self) -> None:
        try:
            with self._listing:
                self._panel.captures = [
                    held
                    for submitted, _, job in self._sources
                    if job
                    for held in self._captures_of(submitted, job)
                ]
        except TROUBLE as error:
            log.debug("Cannot list the captures of job %r: %s", self._panel.job, error)

    def _captures_of(self, submitted: Job, job: Job) -> list[HeldCapture]:
        found = []
        try:
            for capture in job.captures().get(self._panel.analysis, []):
                steps = capture.steps
                found.append(
                    HeldCapture(str(submitted.id), job.run, capture.step, steps[0], steps[-1], capture.nbytes)
                )
        except CaptureLost:
            return []
        return found

    def _is_wanted(self) -> bool:
        return not (self._closed.is_set() or self._panel.dropped)


def _line_of(submitted: Job) -> int:
    """Recipes that have replaced one another within one campaign have this in common."""
    return submitted.known_campaign().cluster if isinstance(submitted, RecipeJob) else submitted.id


def start(work: Callable[..., None], *arguments: object) -> None:
    threading.Thread(target=work, args=arguments, name="tailrace-monitor", daemon=True).start()
