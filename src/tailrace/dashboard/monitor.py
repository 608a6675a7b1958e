"""Follows every analysis of a cluster, once, however many viewers there are."""

import logging
import math
import threading
import time
from collections.abc import Callable
from typing import Self

from tailrace.client import Client, Job
from tailrace.dashboard import plots
from tailrace.dashboard.axes import Legend
from tailrace.dashboard.board import Board
from tailrace.dashboard.panel import Panel
from tailrace.dashboard.sheets import Sheet, Viewpoint
from tailrace.dashboard.snapshots import BoardSnapshot
from tailrace.errors import ClusterError, ResultsMissed
from tailrace.protocol.jobs import AnalysisSpec
from tailrace.protocol.status import ArrayStatus

POLL_S = 0.25
PROBES_PER_S = 256
"""A status asks every worker, so a large cluster is polled less often."""
SCHEDULER_POLL_S = 2.0
TROUBLE = (ClusterError, OSError, LookupError, ValueError)

log = logging.getLogger("tailrace")


class Monitor:
    """One thread polls the status, one checks on the scheduler, and one for each analysis reads results."""

    def __init__(self, client: Client) -> None:
        self._client = client
        self._board = Board(time.monotonic())
        self._lock = threading.Lock()
        self._closed = threading.Event()

    def __enter__(self) -> Self:
        _start(self._poll_workers)
        _start(self._poll_scheduler)
        return self

    def __exit__(self, *_: object) -> None:
        self._closed.set()

    def snapshot(self) -> BoardSnapshot:
        with self._lock:
            return self._board.snapshot(time.monotonic())

    def sheet(self, key: str, view: Viewpoint) -> Sheet:
        with self._lock:
            return self._board.sheet(key, view)

    @property
    def finished(self) -> bool:
        with self._lock:
            return self._board.finished(time.monotonic())

    def _poll_workers(self) -> None:
        while not self._closed.is_set():
            try:
                self._refresh()
            except TROUBLE as error:
                log.debug("No status: %s", error)
                self._board.workers_heard_at = -math.inf
            workers = len(self._board.status.workers) if self._board.status else 0
            self._closed.wait(max(POLL_S, workers / PROBES_PER_S))

    def _poll_scheduler(self) -> None:
        """A status comes from the workers alone, so it would not show that the scheduler has died.

        The question and its answer have the same small size on any cluster.
        """
        while not self._closed.is_set():
            try:
                self._client.scheduler_statistics()
                self._board.scheduler_heard_at = time.monotonic()
            except TROUBLE as error:
                log.debug("No scheduler: %s", error)
            self._closed.wait(SCHEDULER_POLL_S)

    def _refresh(self) -> None:
        status = self._client.status()
        with self._lock:
            fresh = self._board.update(status, time.monotonic())
        for job_id, panels in fresh.items():
            _start(self._attach, job_id, panels, status.run.arrays if status.run else [])

    def _attach(self, job_id: int, panels: list[Panel], arrays: list[ArrayStatus]) -> None:
        """Finding a job takes the scheduler, whose absence must not hold up the status."""
        while self._wanted(panels[0]):
            try:
                job = {job.id: job for job in self._client.jobs()}[job_id]
                for panel, spec in zip(panels, job.spec.by_name().values(), strict=True):
                    panel.legend = _legend(spec, arrays)
            except TROUBLE as error:
                log.debug("Cannot open job %r: %s", panels[0].job, error)
                self._closed.wait(1)
            else:
                for panel in panels:
                    _start(self._follow, job, panel)
                return

    def _follow(self, job: Job, panel: Panel) -> None:
        results = job.results(panel.analysis, timeout=1)
        while self._wanted(panel):
            try:
                result = next(results)
                drawing = plots.draw(result.value, panel.legend) if result.status == "ok" else None
                with self._lock:
                    self._board.record(panel, result, drawing, time.monotonic())
            except StopIteration:
                panel.ended = True
                return
            except TimeoutError:
                continue
            except ResultsMissed as missed:
                with self._lock:
                    panel.miss(missed.steps)
            except Exception as error:  # Unpickling runs the analyst's code, which can raise anything.
                with self._lock:
                    panel.complain(f"Cannot read a result: {type(error).__name__}: {error}")
                self._closed.wait(POLL_S)

    def _wanted(self, panel: Panel) -> bool:
        return not (self._closed.is_set() or panel.dropped)


def _legend(spec: AnalysisSpec, arrays: list[ArrayStatus]) -> Legend:
    read = {each.array for reads in spec.reads.values() for each in reads}
    return Legend(spec.labels, spec.origin, frozenset(array.shape for array in arrays if array.name in read))


def _start(work: Callable[..., None], *arguments: object) -> None:
    threading.Thread(target=work, args=arguments, name="tailrace-monitor", daemon=True).start()
