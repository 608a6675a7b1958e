"""Reads one analysis' results and captures from the cluster, run after run."""

import logging
import threading
import time
from collections.abc import Callable

from tailrace.client import Job
from tailrace.client.recipe_job import RecipeJob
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


class PanelReader:
    """Fills one panel. `lock` guards the board and its panels, and `closed` stops the reader."""

    def __init__(
        self, job: Job, panel: Panel, board: Board, lock: threading.Lock, closed: threading.Event
    ) -> None:
        self._job, self._panel = job, panel
        self._board, self._lock, self._closed = board, lock, closed
        self._runs: list[Job] = []
        """The job of each retained run that has this analysis, oldest first."""
        self._lists_captures = False
        self._listing = threading.Lock()
        """Two threads list the captures, and an older list must not replace a newer one."""

    def follow(self) -> None:
        """Between runs it waits for the status to name a new one, and so asks the scheduler nothing."""
        panel, read = self._panel, set[str]()
        while self._is_wanted():
            try:
                if panel.ended:
                    self._show_history_of(None)
                    self._closed.wait(POLL_S)
                    continue
                latest = panel.latest_run
                runs = self._job.runs()
                self._runs = [job for job in runs if panel.analysis in job.analyses]
                read &= {job.run for job in runs}
                for job in (each for each in self._runs if each.run not in read):
                    self._read_run(job)
                    read.add(job.run)
                if self._lists_captures:  # The panel must be complete once it has ended.
                    self._list_captures()
                panel.finished_run = latest
            except TROUBLE as error:
                log.debug("Cannot open job %r: %s", panel.job, error)
                self._closed.wait(RETRY_S)

    def _show_history_of(self, run: str | None) -> None:
        """Has the panel show what a recording shows while that run is the latest.

        None stands for a last run that has no job, since it has superseded steps all the same.
        """
        if isinstance(self._job, RecipeJob):
            segments = lineage.without_strangers(self._job.known_campaign().history.segments)
            if segments and (run or segments[-1].unserved):
                with self._lock:
                    self._board.go_on_with(self._panel, snapshots.surviving_in(segments, run or ""))

    def _read_run(self, job: Job) -> None:
        panel = self._panel
        self._show_history_of(job.run)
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
                continue
            except ResultsMissed as missed:
                with self._lock:
                    panel.miss(job.run, missed.steps)
            except Exception as error:  # Unpickling runs the analyst's code, which can raise anything.
                with self._lock:
                    panel.complain(f"Cannot read a result: {type(error).__name__}: {error}")
                if isinstance(error, ClusterError) and job.run != panel.latest_run:
                    return  # An earlier run that cannot be read must not hide the present one.
                self._closed.wait(POLL_S)

    def _poll_captures(self) -> None:
        """No result says that a capture has grown, or has made room for another job, so it asks."""
        while self._is_wanted():
            self._list_captures()
            self._closed.wait(CAPTURES_POLL_S)

    def _list_captures(self) -> None:
        try:
            with self._listing:
                self._panel.captures = [held for job in self._runs for held in self._captures_of(job)]
        except TROUBLE as error:
            log.debug("Cannot list the captures of job %r: %s", self._panel.job, error)

    def _captures_of(self, job: Job) -> list[HeldCapture]:
        found = []
        try:
            for capture in job.captures().get(self._panel.analysis, []):
                steps = capture.steps
                found.append(
                    HeldCapture(str(self._job.id), job.run, capture.step, steps[0], steps[-1], capture.nbytes)
                )
        except CaptureLost:
            return []
        return found

    def _is_wanted(self) -> bool:
        return not (self._closed.is_set() or self._panel.dropped)


def start(work: Callable[..., None], *arguments: object) -> None:
    threading.Thread(target=work, args=arguments, name="tailrace-monitor", daemon=True).start()
