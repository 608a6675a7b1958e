"""Follows every analysis of a cluster, once, however many viewers there are."""

import logging
import math
import threading
import time
from typing import Self

from tailrace.client import Client
from tailrace.client.status.survey import Survey
from tailrace.dashboard.model.board import WORKERS_SILENT_S, Board
from tailrace.dashboard.readers import POLL_S, TROUBLE, PanelReader, RecordedRows, start
from tailrace.dashboard.views.sheets import Sheet, Viewpoint
from tailrace.dashboard.views.snapshots import BoardSnapshot
from tailrace.net import loops

PROBES_PER_S = 256
"""A status costs every worker a little, so a large cluster is polled less often."""
LONGEST_PAUSE_S = WORKERS_SILENT_S / 4
SCHEDULER_POLL_S = 2.0

log = logging.getLogger("tailrace")


class Monitor:
    """One thread polls the status, one checks on the scheduler, and one for each analysis reads results."""

    def __init__(self, client: Client, recorded: RecordedRows = lambda job, analysis: ()) -> None:
        self._client, self._survey, self._recorded = client, Survey(client.directory), recorded
        self._board = Board(time.monotonic())
        self._lock = threading.Lock()
        self._closed = threading.Event()

    def __enter__(self) -> Self:
        start(self._poll_workers)
        start(self._poll_scheduler)
        return self

    def __exit__(self, *_: object) -> None:
        self._closed.set()

    def snapshot(self) -> BoardSnapshot:
        with self._lock:
            return self._board.snapshot(time.monotonic())

    def sheet(self, key: str, view: Viewpoint) -> Sheet:
        with self._lock:
            return self._board.sheet(key, view)

    def token(self) -> str:
        """The token of the cluster that is followed now. A new contact file may bring another."""
        return self._client.directory.caller.token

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
            self._closed.wait(min(max(POLL_S, workers / PROBES_PER_S), LONGEST_PAUSE_S))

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
        status = loops.call(self._survey.status_now())
        with self._lock:
            fresh = self._board.update(status, time.monotonic())
        for panel in fresh:
            start(
                PanelReader(self._client, panel, self._board, self._lock, self._closed, self._recorded).follow
            )
