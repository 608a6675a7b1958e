"""Reads one analysis' results and captures from the cluster, run after run."""

import logging
import sys
import threading
import time
from collections.abc import Callable, Iterator
from typing import NamedTuple

from tailrace.client import Client, Job, Result
from tailrace.client.recipes.job import RecipeJob
from tailrace.dashboard.model.board import Board
from tailrace.dashboard.model.panel import HeldCapture, Panel
from tailrace.dashboard.views import plots
from tailrace.dashboard.views.axes import Legend
from tailrace.errors import CaptureLost, ClusterError, ResultsMissed
from tailrace.protocol.state import lineage, snapshots

POLL_S = 0.25
RETRY_S = 1.0
CAPTURES_POLL_S = 2.0
TROUBLE = (ClusterError, OSError, LookupError, ValueError)

log = logging.getLogger("tailrace")


class _Source(NamedTuple):
    submitted: Job
    job: Job
    """The same, or for a recipe its job of one run."""


class PanelReader:
    """Fills one panel. `lock` guards the board and its panels, and `closed` stops the reader."""

    def __init__(
        self, client: Client, panel: Panel, board: Board, lock: threading.Lock, closed: threading.Event
    ) -> None:
        self._client, self._panel = client, panel
        self._board, self._lock, self._closed = board, lock, closed
        self._submitted: dict[int, Job] = {}
        """Those of the panel's `job_ids`, in their order."""
        self._sources: list[_Source] = []
        self._lists_captures = False
        self._listing = threading.Lock()
        """Two threads list the captures, and an older list must not replace a newer one."""

    def follow(self) -> None:
        """Between jobs it waits for the status to name a new one, and so asks the scheduler nothing."""
        panel, read = self._panel, set[int]()
        while self._is_wanted():
            try:
                if panel.ended:
                    self._show_history_of(None)
                    self._closed.wait(POLL_S)
                    continue
                run, job_ids = panel.latest_run, panel.job_ids
                self._sources = self._find_sources(run, job_ids)
                read &= {job.id for _, job in self._sources}
                for job in (job for _, job in self._sources if job.id not in read):
                    self._read(job)
                    read.add(job.id)
                if self._lists_captures:  # The panel must be complete once it has ended.
                    self._list_captures()
                with self._lock:
                    panel.finished_run = run if panel.job_ids == job_ids else None
            except TROUBLE as error:
                log.debug("Cannot open job %r: %s", panel.job, error)
                self._closed.wait(RETRY_S)

    def _find_sources(self, run: str, job_ids: list[int]) -> list[_Source]:
        """The jobs with this analysis, oldest first: those of this run and the campaign's earlier ones."""
        known = self._submitted
        if not known.keys() >= set(job_ids):
            known = {job.id: job for job in self._client.jobs()} | known
        self._submitted = {job_id: known[job_id] for job_id in job_ids}
        line, runs = _line_of(known[job_ids[-1]]), [segment.run for segment in self._segments()]
        sources = [
            _Source(submitted, job)
            for submitted in self._submitted.values()
            for job in submitted.runs()
            if self._panel.analysis in job.analyses and (job.run == run or _line_of(submitted) == line)
        ]
        places = {name: place for place, name in enumerate([*runs, run])}
        return sorted(sources, key=lambda source: places.get(source.job.run, -1))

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
        if run or (segments and segments[-1].unserved):
            stops = snapshots.surviving_in(segments, run or "") or {run or "": sys.maxsize}
            with self._lock:
                self._board.go_on_with(self._panel, stops)

    def _read(self, job: Job) -> None:
        panel = self._panel
        self._show_history_of(job.run)
        panel.has_new_job = panel.step is not None
        panel.legend = Legend.of(job.schema(panel.analysis))
        if panel.legend.captures and not self._lists_captures:
            self._lists_captures = True
            start(self._poll_captures)
        results = job.results(panel.analysis, timeout=1)
        while self._is_wanted():
            try:
                result = next(results)
                drawing = plots.draw(result.value, panel.legend) if result.status == "ok" else None
                with self._lock:
                    self._board.record(panel, result, drawing, time.monotonic())
            except StopIteration:
                return
            except TimeoutError:
                if self._is_overtaken(job):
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

    def _is_overtaken(self, job: Job) -> bool:
        """Whether a job that has taken this one's name has results. One that hangs must not hide those."""
        panel = self._panel
        submitted = next(source.submitted for source in self._sources if source.job is job)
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
                    held for source in self._sources for held in self._captures_of(*source)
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
