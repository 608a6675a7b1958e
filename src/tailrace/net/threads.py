"""Threads for blocking work, which a server must have even once analyses have used up `ulimit -u`.

So a server keeps the threads that it has started. If it can start no other, the work waits for one of those.
"""

import threading
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from queue import SimpleQueue
from typing import Self

FIRST_DAEMONS = 3
"""A worker's stand-in occupies one for good, and a stalled file system may hold another."""


class ThreadPool(ThreadPoolExecutor):
    """A pool that makes do with the threads that it can get."""

    def started(self) -> Self:
        """Starts its first thread now."""
        self.submit(int)
        return self

    def _adjust_thread_count(self) -> None:
        with suppress(RuntimeError):  # The work is in the queue already.
            super()._adjust_thread_count()


class _Daemons:
    """Unlike a pool's, these threads do not keep the process from exiting."""

    def __init__(self) -> None:
        self._are_kept = False
        self._queue = SimpleQueue[Callable[[], None]]()
        self._lock = threading.Lock()
        self._spare = 0
        """The idle threads, less the work in the queue."""

    def keep(self) -> None:
        """A server calls this. In a user's process, each thread ends with its work."""
        self._are_kept = True
        for _ in range(FIRST_DAEMONS):
            self._add_thread()

    def run(self, work: Callable[[], None]) -> None:
        if not self._are_kept:
            _start(work)
            return
        if self._count(-1) < 0:
            self._add_thread()
        self._queue.put(work)

    def _add_thread(self) -> None:
        with suppress(RuntimeError):
            _start(self._serve)
            self._count(1)

    def _serve(self) -> None:
        while True:
            self._queue.get()()
            self._count(1)

    def _count(self, change: int) -> int:
        with self._lock:
            self._spare += change
            return self._spare


def _start(work: Callable[[], None]) -> None:
    threading.Thread(target=work, name="tailrace-files", daemon=True).start()


daemons = _Daemons()
