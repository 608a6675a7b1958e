"""Follows every analysis of the current run, once, however many viewers there are."""

import logging
import threading
from typing import Self

from tailrace.client import Client, Job
from tailrace.dashboard.board import Board, Panel, Snapshot
from tailrace.errors import ClusterError, ResultsMissed
from tailrace.protocol.status import Status

POLL_S = 0.25
PROBES_PER_S = 256
"""A status asks every worker, so a large cluster is polled less often."""
BACKLOG_STEPS = 200
"""How far back a monitor that starts in mid-run reads."""
TROUBLE = (ClusterError, OSError, LookupError, ValueError)

log = logging.getLogger("tailrace")


class Monitor:
    """One thread polls the status, and one for each analysis reads its results. All ask only workers."""

    def __init__(self, client: Client) -> None:
        self._client = client
        self._board = Board()
        self._lock = threading.Lock()
        self._closed = threading.Event()

    def __enter__(self) -> Self:
        threading.Thread(target=self._poll, name="tailrace-monitor", daemon=True).start()
        return self

    def __exit__(self, *_: object) -> None:
        self._closed.set()

    def snapshot(self, since: int = 0) -> Snapshot:
        with self._lock:
            return self._board.snapshot(since)

    @property
    def current_status(self) -> Status | None:
        with self._lock:
            return None if self._board.silent else self._board.status

    @property
    def finished(self) -> bool:
        with self._lock:
            return self._board.finished or self._board.silent

    def _poll(self) -> None:
        while not self._closed.is_set():
            try:
                self._refresh()
            except TROUBLE as error:
                log.debug("No status: %s", error)
                with self._lock:
                    self._board.note_silence()
            workers = len(self._board.status.workers) if self._board.status else 0
            self._closed.wait(max(POLL_S, workers / PROBES_PER_S))

    def _refresh(self) -> None:
        status = self._client.status()
        with self._lock:
            fresh = self._board.update(status)
        for name, panels in fresh.items():
            threading.Thread(target=self._attach, args=(name, panels), daemon=True).start()

    def _attach(self, name: str, panels: list[Panel]) -> None:
        """Finding a job is the one request to the scheduler, whose absence must not hold up the status."""
        while self._wanted(panels[0]):
            try:
                job = self._client.job(name)
            except TROUBLE as error:
                log.debug("Cannot open job %r: %s", name, error)
                self._closed.wait(1)
            else:
                for panel in panels:
                    threading.Thread(target=self._follow, args=(job, panel), daemon=True).start()
                return

    def _follow(self, job: Job, panel: Panel) -> None:
        results = job.results(panel.analysis, start=-BACKLOG_STEPS, timeout=1)
        while self._wanted(panel):
            try:
                result = next(results)
                with self._lock:
                    self._board.record(panel, result)
            except StopIteration:
                panel.ended = True
                return
            except (TimeoutError, ResultsMissed):
                continue
            except Exception as error:  # Unpickling runs the analyst's code, which can raise anything.
                with self._lock:
                    panel.complain(f"Cannot read a result: {type(error).__name__}: {error}")
                self._closed.wait(POLL_S)

    def _wanted(self, panel: Panel) -> bool:
        return not (self._closed.is_set() or panel.dropped)
