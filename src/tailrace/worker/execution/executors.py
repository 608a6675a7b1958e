"""Starting, watching and ending executor processes. Each is forked from one that has Dask loaded."""

import asyncio
import os
import select
import signal
import socket
from collections.abc import Callable
from concurrent.futures import Future
from contextlib import suppress
from importlib import import_module
from multiprocessing.connection import Connection

import psutil

from tailrace.errors import ClusterError
from tailrace.net.activity import IDLE, LOADING, SPOILED_STATUS, Activity, Work
from tailrace.net.system import _cores
from tailrace.net.threads import ThreadPool
from tailrace.protocol.control.memory import EXECUTOR_BASE_BYTES
from tailrace.protocol.state_machine import TICK_S
from tailrace.protocol.wire.messages import Died
from tailrace.worker.execution import descendants, starting
from tailrace.worker.execution.translator import translator

CHECK_TICKS = 5
"""The interval at which a long task is checked for being stopped or stuck."""
STUCK_ENGINE_TICKS = 20
"""An engine whose task has run or slept for this long is ended, and its pipelines go on apart."""
EXIT_TICKS = 3
"""How long an executor's exit status is waited for, once its socket has closed."""
LOAD_DEADLINE_S = 120.0
"""The least that a job with a deadline is given to load."""
KEEP_FREED_MEMORY = {
    "MALLOC_MMAP_THRESHOLD_": str(32 << 20),
    "MALLOC_TRIM_THRESHOLD_": str(64 << 20),
    "MALLOC_ARENA_MAX": "1",
}
"""Settings that make glibc keep freed memory.

Without them it returns each task's temporaries to the system, and faulting them in again takes most of the
task's time.
"""
SIGNALS = {known.value: known.name for known in signal.Signals}
MODULE = "tailrace.executor.process"
"""The executor's module. It is given by name, because importing it would load Dask into the store."""
HELPER_MODULE = "tailrace.campaign.process"
PRELOADED = ["tailrace.analyses.alerts", "tailrace.analyses.derivatives", "tailrace.analyses.pca.api"]

_starter = ThreadPool(1, "tailrace-starter")
"""The fork server starts one process at a time, so more threads would only take the GIL from the store."""
_counter = ThreadPool(1, "tailrace-counter")
"""It counts the memory of the executors' children, which would take the store's own thread too long."""


def prepare(*modules: str) -> None:
    """Returns once executors can be forked without delay, and with these further modules imported."""
    os.environ.update(KEEP_FREED_MEMORY)
    starting.preload([MODULE, HELPER_MODULE, *PRELOADED, __name__, *modules])
    first = starting.context.Process(target=int)
    try:
        starting.start(first)
    except OSError as error:
        raise ClusterError(f"executors cannot start: {error}") from None
    first.join()
    _starter.started()
    _counter.started()
    translator()


def _main(
    module: str, requests: socket.socket, store: socket.socket, arena: Connection, activity: Connection
) -> None:
    import_module(module).main(store, requests, arena.fileno(), activity.fileno())


def not_started(error: Exception) -> Died:
    return Died(None, f"could not start a process: {error}", False)


class Executor:
    def __init__(
        self, arena_fd: int, limit_bytes: int, deadline_s: float | None, module: str = MODULE
    ) -> None:
        """`module` has the process' `main`. Raises OSError if the store has no room for another process."""
        starting.check_files()
        self.socket, theirs = socket.socketpair()
        self._activity = Activity()
        self.allow(limit_bytes, 0)
        self._deadline_s = deadline_s
        # Wrapped like this, plain descriptors are passed on to the child.
        self._passed = (theirs, Connection(os.dup(arena_fd)), Connection(os.dup(self._activity.fd)))
        self._process = starting.context.Process(
            target=_main, args=(module, translator().requests, *self._passed)
        )
        self._handle: psutil.Process | None = None
        self._exit = select.poll()
        """It tells whether an exit status has come, at a tenth of the cost of asking for that."""
        self._batch, self._batch_ticks = 0, 0
        """The batch of tasks that was last seen running, and for how many ticks it has been."""
        self._stuck_s = 0.0
        self._last_cpu_s: float | None = None
        self._disconnected_ticks: int | None = None
        self._inherited_bytes = self._children_bytes = 0
        self._counting: Future[int] | None = None
        self._death: Died | None = None

    async def start(self) -> None:
        """Starts the process from a thread, since that takes a second if the fork server must restart."""
        try:
            await asyncio.wrap_future(_starter.submit(starting.start, self._process))
            self._exit.register(self._process.sentinel, select.POLLIN)
            self._handle = psutil.Process(self._process.pid)
            self._inherited_bytes = self._anonymous_bytes()
        except (OSError, EOFError, psutil.Error) as error:  # Its socket closes, which reports the death.
            self._death = self._death or not_started(error)
        for passed in self._passed:
            passed.close()
        if self._death:
            self.kill()

    @property
    def is_starting(self) -> bool:
        return self._handle is None

    @property
    def is_idle(self) -> bool:
        return self._disconnected_ticks is None and not self.is_starting and self._activity.step() == IDLE

    @property
    def is_dead(self) -> bool:
        """Whether the process has ended.

        The socket alone cannot tell, because a child of the analysis may keep it open.
        """
        if (self._disconnected_ticks or 0) >= EXIT_TICKS:
            return True
        return self._handle is not None and bool(self._exit.poll(0)) and self._process.exitcode is not None

    @property
    def is_gone(self) -> bool:
        """Whether it has been killed, and none of its threads can run any more."""
        return self._death is not None and not self._may_be_running()

    def own_bytes(self) -> int:
        """Memory that it shares neither with the store nor with the fork server, and that of its children."""
        grown_bytes = max(0, self._anonymous_bytes() - self._inherited_bytes)
        return EXECUTOR_BASE_BYTES + grown_bytes + self._children_bytes

    def allow(self, limit_bytes: int, own_bytes: int) -> None:
        """Sets how much memory it may take from its next batch of tasks on, and how much without asking."""
        self._activity.allow(limit_bytes, own_bytes)

    def seat(self, number: int) -> "SeatedPipeline":
        return SeatedPipeline(self, self._activity, number)

    def cpu_s(self) -> float:
        with suppress(psutil.Error, OSError):
            return sum(self._handle.cpu_times()[:2]) if self._handle else 0.0
        return 0.0

    def stuck_s(self) -> float:
        """For how long its present task has had a core, slept or been stopped, to the nearest second.

        Waiting for a core or for the translator does not count, nor time in which the store did not run.
        """
        return self._stuck_s if self._activity.batches() == self._batch else 0.0

    @property
    def is_demoted(self) -> bool:
        return self._activity.demotion() > 0

    def demote(self, demotion: int) -> None:
        """Sets by how many steps of niceness it stands behind the worker's most urgent executors."""
        self._activity.demote(demotion)

    def wake_elsewhere(self, write: Callable[[], None]) -> None:
        """Has the write wake it on another core than the store's. See `net/system/cores.h`.

        It is only for engines, since a thread that an analyst's code starts just then would lack that core.
        """
        _cores.wake_elsewhere(self._handle.pid if self._handle else 0, self._activity.thread(), write)

    def disconnect(self) -> None:
        """Its socket has closed. It counts as dead once its exit status has come, or is overdue."""
        self._disconnected_ticks = 0

    def watch(self) -> None:
        """Watches for a stuck task, and kills the process if it overruns its deadline. Runs on each tick."""
        if self._disconnected_ticks is not None:
            self._disconnected_ticks += 1
            return
        if (batch := self._activity.batches()) != self._batch:
            self._batch, self._batch_ticks, self._stuck_s, self._last_cpu_s = batch, 0, 0.0, None
        self._batch_ticks += 1
        if self._batch_ticks % CHECK_TICKS == 0:
            with suppress(psutil.Error, OSError):
                self._check()
            with suppress(OSError):
                self._count_children()
        self._activity.tick()
        if self._deadline_s is not None and (step := self._activity.step()) != IDLE:
            deadline_s = max(self._deadline_s, LOAD_DEADLINE_S) if step == LOADING else self._deadline_s
            if self._activity.spent_ticks() * TICK_S > deadline_s:
                self.kill(f"overran its deadline of {deadline_s:g} s", has_overrun=True)

    def kill(self, cause: str = "", *, has_overrun: bool = False) -> Died:
        step = self._activity.step()
        self._death = self._death or Died(None if step in (IDLE, LOADING) else step, cause, has_overrun)
        if self._handle:
            # Itself first: it would take a child's death for the child's answer, and finish the step.
            children = descendants.of(self._handle.pid) if self._may_be_running() else ()
            for process in (self._handle, *children):
                with suppress(psutil.Error, OSError):
                    process.kill()
            with suppress(OSError):  # Its process group has the children that have lost their parents.
                os.killpg(self._handle.pid, signal.SIGKILL)
        return self._death

    def death(self) -> Died:
        """Returns the cause of death, and kills whatever is left of the process."""
        code = self._process.exitcode if self._handle else None
        if code == SPOILED_STATUS and self._activity.step() == IDLE:
            return self.kill("ran out of memory, threads or files")
        if code and code < 0:
            return self.kill(f"was killed by {SIGNALS.get(-code, 'a signal')} ({signal.strsignal(-code)})")
        return self.kill("ended its process" if code is None else f"exited with status {code}")

    def _may_be_running(self) -> bool:
        with suppress(OSError):  # Looking takes a file.
            return self._handle is not None and self._handle.is_running()
        return True

    def _count_children(self) -> None:
        if (counting := self._counting) and counting.done():
            self._counting = None  # This comes first, or one failed count would be the last.
            self._children_bytes = counting.result()
        if self._handle and not self._counting:
            self._counting = _counter.submit(descendants.private_bytes, self._handle.pid)

    def _check(self) -> None:
        """Looks at an executor that has not moved on since the last check."""
        if not self._handle:
            return
        status = psutil.Process(self._activity.thread() or self._handle.pid).status()
        is_excused = self._activity.awaits_code() and not translator().is_asleep()
        if status == psutil.STATUS_STOPPED:
            self._handle.resume()  # A debugger's stop has another status, and is left alone.
        elif self._activity.step() == IDLE and status != psutil.STATUS_TRACING_STOP:
            self._stuck_s = 0.0
        elif not is_excused:
            cpu_s, period_s = self.cpu_s(), CHECK_TICKS * TICK_S
            ran_s = 0.0 if self._last_cpu_s is None else min(period_s, cpu_s - self._last_cpu_s)
            self._stuck_s += ran_s if status == psutil.STATUS_RUNNING else period_s
            self._last_cpu_s = cpu_s

    def _anonymous_bytes(self) -> int:
        with suppress(psutil.Error, OSError):
            if self._handle:
                memory = self._handle.memory_info()
                return memory.rss - memory.shared
        return 0


class SeatedPipeline:
    """What an executor does for one of its pipelines."""

    def __init__(self, executor: Executor, activity: Activity, number: int) -> None:
        self._executor, self._activity, self._number = executor, activity, number
        self.account = activity.account(number)

    def work(self) -> Work:
        return self.account.work(None if self._activity.is_applying() else self._step())

    def unfinished_s(self) -> float:
        """For how many whole seconds it has worked on its present step, with its waits for a core."""
        return 0.0 if self._step() is None else self._activity.spent_ticks() * TICK_S // 1

    def stuck_s(self) -> float:
        return self._executor.stuck_s() if self._activity.seat() == self._number else 0.0

    def _step(self) -> int | None:
        step = self._activity.step()
        return None if step in (IDLE, LOADING) or self._activity.seat() != self._number else step
