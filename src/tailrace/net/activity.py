"""Shared words between a store and an executor: what it is working on, what that costs, and what it may take.

An ordinary user may make a thread nicer, but never less nice again. On Linux niceness belongs to a thread,
so an executor runs its tasks in a thread that it can replace: a new one starts as nice as the main thread.
"""

import mmap
import os
import threading
import time
import weakref
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from typing import NamedTuple

from tailrace.net.system.memfd import memfd
from tailrace.protocol.state_machine import TICK_S
from tailrace.protocol.wire.tasks import MOST_SEATS, ONLY_SEAT

IDLE = -1
LOADING = -2
SPOILED_STATUS = os.EX_TEMPFAIL
"""An executor exits with this to be replaced, since a task has run out of something that may have leaked."""
NICEST = 19
MOST_DEMOTION = 24
"""Beyond the highest niceness lies SCHED_IDLE, which weighs about as much as a niceness of 26 would."""

# The executor writes the first eight words, and the store the next five. An account for each seat follows.
_BEGAN_AT, _STEP, _SEAT, _BATCHES, _THREAD, _BASE_NICENESS, _IS_APPLYING, _AWAITS_CODE = range(8)
_DEMOTION, _PROMOTIONS, _TICKS, _LIMIT_BYTES, _OWN_BYTES, _ACCOUNTS = range(8, 14)
_FINISHED, _TOOK_NS, _OWN_NS, _COST_NS, _STEP_NS, _CORE_WAIT_NS, _LAST_STEP_NS, _ACCOUNT_WORDS = range(8)
_SIZE_BYTES = (_ACCOUNTS + MOST_SEATS * _ACCOUNT_WORDS) * 8
_MOST_BYTES = 1 << 62


class Work(NamedTuple):
    """What an executor has done for one pipeline so far."""

    steps: int
    took_s: float
    """The wall time of those steps' tasks."""
    own_s: float
    """The same without the calls of `apply`, which work on all workers' bytes."""
    busy_with: int | None
    """The step whose tasks are running, unless it is in such a call."""


class StepTimes:
    """The times of one pipeline's steps. The executor writes them, and the store reads them."""

    def __init__(self, words: memoryview) -> None:
        self._words = words

    def add_step(self, took_ns: int, own_ns: int) -> None:
        self._words[_OWN_NS] += own_ns
        self._words[_TOOK_NS] += took_ns
        self._words[_FINISHED] += 1

    def set_costs(self, *costs_ns: int) -> None:
        """A recent step's mean CPU time, whole time and wait for a core, and the last step's whole time."""
        for word, cost_ns in enumerate(costs_ns, _COST_NS):
            self._words[word] = cost_ns

    def cost_s(self) -> float:
        """The CPU time for a step, or 0 until a few have finished."""
        return self._words[_COST_NS] / 1e9

    def step_times(self) -> list[float]:
        """The mean seconds of a recent step and of its wait for a core, and the seconds of the last step."""
        return [self._words[word] / 1e9 for word in (_STEP_NS, _CORE_WAIT_NS, _LAST_STEP_NS)]

    def work(self, busy_with: int | None) -> Work:
        words = self._words
        return Work(words[_FINISHED], words[_TOOK_NS] / 1e9, words[_OWN_NS] / 1e9, busy_with)


class Activity:
    def __init__(self, fd: int | None = None) -> None:
        """Maps the shared words of `fd`. Without one, it creates them, as the store does."""
        self.fd = memfd("tailrace-progress") if fd is None else fd
        weakref.finalize(self, os.close, self.fd)
        os.ftruncate(self.fd, _SIZE_BYTES)
        self._words = memoryview(mmap.mmap(self.fd, _SIZE_BYTES)).cast("q")
        self._promotions = 0
        self.applying_ns = 0
        """The wall time of the calls of `apply`, until the executor takes it from here."""
        self._ticks_before = self._ticks_by_clock = 0.0
        """When the marked step's work would have begun, had it been done in one stretch."""
        if fd is None:
            self.mark(LOADING)

    def account(self, seat: int) -> StepTimes:
        return StepTimes(self._words[_ACCOUNTS + seat * _ACCOUNT_WORDS :])

    # The executor's side.

    def mark(self, step: int, seat: int = ONLY_SEAT) -> None:
        """Notes the step whose tasks run next, or LOADING or IDLE. Call it before each batch of tasks."""
        self._words[_BATCHES] += 1
        if step != self._words[_STEP] or seat != self._words[_SEAT]:
            self.count_from(0)
            self._words[_STEP], self._words[_SEAT] = step, seat

    @contextmanager
    def applying(self) -> Iterator[None]:
        """Times a call of `apply` apart from the rest of its step."""
        began_ns, self._words[_IS_APPLYING] = time.monotonic_ns(), True
        try:
            yield
        finally:
            self.applying_ns += time.monotonic_ns() - began_ns
            self._words[_IS_APPLYING] = False

    def await_code(self, awaits: bool) -> None:
        """Notes whether the translator owes it a kernel."""
        self._words[_AWAITS_CODE] = awaits

    def count_from(self, spent_ticks: float) -> None:
        """Notes for how many of the stores' ticks the marked step has been worked on already."""
        self._words[_BEGAN_AT] = self._words[_TICKS] - int(spent_ticks)
        self._ticks_by_clock, self._ticks_before = time.monotonic() / TICK_S - spent_ticks, spent_ticks

    def exact_ticks(self) -> float:
        """As `spent_ticks`, with fractions. The store's count bounds it, since a pause is no work."""
        return min(time.monotonic() / TICK_S - self._ticks_by_clock, self.spent_ticks() + 2)

    def lap_ticks(self) -> float:
        """The part of `exact_ticks` that has passed since `count_from`."""
        return max(0, self.exact_ticks() - self._ticks_before)

    def spent_ticks(self) -> int:
        """For how many ticks the marked step has been worked on by now. The store asks this too."""
        return self._words[_TICKS] - self._words[_BEGAN_AT]

    def limit_bytes(self) -> int:
        return self._words[_LIMIT_BYTES]

    def must_borrow(self, peak_bytes: int | None) -> bool:
        """Whether tasks with this peak, or an unknown one, have to ask the store for room."""
        return peak_bytes is None or peak_bytes > self._words[_OWN_BYTES]

    def take_over(self) -> None:
        """Makes the calling thread, which must be new, the one that runs the tasks."""
        self._promotions = self._words[_PROMOTIONS]
        self._words[_BASE_NICENESS] = os.getpriority(os.PRIO_PROCESS, 0)
        self._words[_THREAD] = threading.get_native_id()
        self._apply_demotion()

    def is_promoted(self) -> bool:
        """Whether the thread may be nicer than it should be, so that a new one must take over."""
        return self._promotions != self._words[_PROMOTIONS]

    def step_down(self) -> None:
        """The thread is about to end, and its number may soon be another's."""
        self._words[_THREAD] = 0

    # The store's side.

    def step(self) -> int:
        return self._words[_STEP]

    def tick(self) -> None:
        """Time is counted by the store, so a pause of the whole machine counts against no deadline."""
        self._words[_TICKS] += 1

    def allow(self, limit_bytes: int, own_bytes: int) -> None:
        self._words[_OWN_BYTES] = min(own_bytes, _MOST_BYTES)
        self._words[_LIMIT_BYTES] = min(limit_bytes, _MOST_BYTES)

    def batches(self) -> int:
        """How often `mark` has been called. The count stands still for as long as a task runs."""
        return self._words[_BATCHES]

    def seat(self) -> int:
        return self._words[_SEAT]

    def is_applying(self) -> bool:
        return bool(self._words[_IS_APPLYING])

    def awaits_code(self) -> bool:
        return bool(self._words[_AWAITS_CODE])

    def thread(self) -> int:
        """The kernel's number for the thread that runs the tasks, or 0."""
        return self._words[_THREAD]

    def demotion(self) -> int:
        return self._words[_DEMOTION]

    def demote(self, demotion: int) -> None:
        """Sets the demotion. A greater one holds at once, and a smaller one from the next batch of tasks."""
        before, self._words[_DEMOTION] = self._words[_DEMOTION], demotion
        if demotion < before:
            self._words[_PROMOTIONS] += 1
        elif demotion > before:
            self._apply_demotion()

    def _apply_demotion(self) -> None:
        thread, demotion = self.thread(), self._words[_DEMOTION]
        if thread and demotion:
            niceness = self._words[_BASE_NICENESS] + demotion
            # A batch thread does not take the core from the store that wakes it.
            policy = os.SCHED_IDLE if niceness > NICEST + 2 else os.SCHED_BATCH
            with suppress(OSError):  # The thread has ended, or is nicer still and about to be replaced.
                os.setpriority(os.PRIO_PROCESS, thread, min(NICEST, niceness))
                os.sched_setscheduler(thread, policy, os.sched_param(0))
