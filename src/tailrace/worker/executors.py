"""Starting, watching and ending executor processes. Each is forked from one that has Dask loaded."""

import asyncio
import multiprocessing
import os
import signal
import socket
from collections.abc import Collection
from contextlib import suppress
from importlib import import_module
from multiprocessing.connection import Connection

import psutil

from tailrace.errors import ClusterError
from tailrace.net.progress import IDLE, LOADING, Progress
from tailrace.protocol.machine import TICK_S
from tailrace.protocol.memory import EXECUTOR_BASE_BYTES
from tailrace.protocol.messages import Died

STOPPED_CHECK_TICKS = 5
LOAD_DEADLINE_S = 120.0
KEEP_FREED_MEMORY = {"MALLOC_MMAP_THRESHOLD_": str(32 << 20), "MALLOC_TRIM_THRESHOLD_": str(64 << 20)}
"""Otherwise glibc gives each task's temporaries back, and faulting them in again takes most of the time."""
SIGNALS = {each.value: each.name for each in signal.Signals}
COSTLY_FACTOR = 1.25
COSTLY_NICENESS = 12
MODULE = "tailrace.executor.process"
"""Named, and not imported, because the store itself never loads Dask."""

_context = multiprocessing.get_context("forkserver")


def prepare() -> None:
    """Returns once executors can be forked without delay."""
    os.environ.update(KEEP_FREED_MEMORY)
    _context.set_forkserver_preload([MODULE, __name__])
    first = _context.Process(target=int)
    try:
        first.start()
    except OSError as error:  # The fork server listens on a socket there, whose path has 107 bytes at most.
        raise ClusterError(
            f"executors cannot start: {error}. If TMPDIR is long, set it to a short path such as /tmp"
        ) from None
    first.join()


def prefer_cheapest(executors: Collection["Executor"]) -> None:
    """Lets the cheapest analyses run first, so that an alert does not share its core with a PCA."""
    costs = {executor: cost for executor in executors if (cost := executor.cost_s())}
    for executor, cost in costs.items():
        if cost > COSTLY_FACTOR * min(costs.values()):
            executor.yield_to_others()


def _wake_helpers() -> None:
    """No executor starts while the process that it is forked from is stopped."""
    for helper in psutil.Process().children():
        with suppress(psutil.Error):
            helper.resume()


def _main(store: socket.socket, arena: Connection, progress: Connection, limit_bytes: int) -> None:
    import_module(MODULE).main(store, arena.fileno(), progress.fileno(), limit_bytes)


class Executor:
    def __init__(self, arena_fd: int, limit_bytes: int, deadline_s: float) -> None:
        self.socket, theirs = socket.socketpair()
        self._progress = Progress()
        self._deadline_s = deadline_s
        # Wrapped like this, plain descriptors are passed on to the child.
        self._passed = (theirs, Connection(os.dup(arena_fd)), Connection(os.dup(self._progress.fd)))
        self._process = _context.Process(target=_main, args=(*self._passed, limit_bytes))
        self._gauge: psutil.Process | None = None
        self._seen, self._ticks = self._progress.read(), 0
        self._inherited_bytes = 0
        self._death: Died | None = None

    async def start(self) -> None:
        """In a thread, because it takes a second if the process to fork from has to be started again."""
        with suppress(OSError, EOFError, psutil.Error):  # Its socket closes, which reports the death.
            await asyncio.to_thread(self._process.start)
            self._gauge = psutil.Process(self._process.pid)
            self._inherited_bytes = self._anonymous_bytes()
        for passed in self._passed:
            passed.close()
        if self._death:
            self.kill()

    @property
    def is_dead(self) -> bool:
        """Its socket does not show this while a child of the analysis has it open."""
        return self._gauge is not None and self._process.exitcode is not None

    def own_bytes(self) -> int:
        """Memory that it shares neither with the store nor with the process it was forked from."""
        return EXECUTOR_BASE_BYTES + max(0, self._anonymous_bytes() - self._inherited_bytes)

    def cost_s(self) -> float:
        """Its CPU time for a step, or 0 until it has finished a few."""
        return self._progress.cost_s()

    def cpu_s(self) -> float:
        with suppress(psutil.Error):
            return sum(self._gauge.cpu_times()[:2]) if self._gauge else 0.0
        return 0.0

    def yield_to_others(self) -> None:
        """A batch process does not take the core from the store that wakes it."""
        with suppress(psutil.Error, OSError):
            if self._gauge and self._gauge.nice() < COSTLY_NICENESS:
                self._gauge.nice(COSTLY_NICENESS)
                os.sched_setscheduler(self._gauge.pid, os.SCHED_BATCH, os.sched_param(0))

    def watch(self) -> None:
        mark = self._progress.read()
        self._ticks = self._ticks + 1 if mark == self._seen else 0
        self._seen, step = mark, mark[1]
        deadline_s = LOAD_DEADLINE_S if step == LOADING else self._deadline_s
        if self._gauge and self._ticks % STOPPED_CHECK_TICKS == STOPPED_CHECK_TICKS - 1:
            with suppress(psutil.Error):
                if self._gauge.status() == psutil.STATUS_STOPPED:
                    self.kill("was stopped by a signal")
        elif self._ticks % STOPPED_CHECK_TICKS == STOPPED_CHECK_TICKS - 1:
            _wake_helpers()
        if step != IDLE and self._ticks * TICK_S > deadline_s:
            self.kill(f"overran its deadline of {deadline_s:g} s", final=True)

    def kill(self, cause: str = "", *, final: bool = False) -> Died:
        step = self._progress.read()[1]
        self._death = self._death or Died(None if step in (IDLE, LOADING) else step, cause, final)
        if self._gauge:
            with suppress(psutil.Error):
                # Itself first: it would take a child's death for the child's answer, and finish the step.
                for process in (self._gauge, *(self._gauge.children(recursive=True) if cause else ())):
                    with suppress(psutil.NoSuchProcess):
                        process.kill()
        return self._death

    def death(self) -> Died:
        """Why its socket closed."""
        code = None
        if self._gauge and not self._death:
            self._process.join(0.1)
            code = self._process.exitcode
        if code and code < 0:
            return self.kill(f"was killed by {SIGNALS.get(-code, 'a signal')} ({signal.strsignal(-code)})")
        return self.kill("ended its process" if code is None else f"exited with status {code}")

    def _anonymous_bytes(self) -> int:
        with suppress(psutil.Error):
            if self._gauge:
                memory = self._gauge.memory_info()
                return memory.rss - memory.shared
        return 0
