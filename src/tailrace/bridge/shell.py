"""A rank's shell: when it sends, and what the simulation's thread waits on."""

import os
import threading
from collections.abc import Callable
from contextlib import suppress
from time import perf_counter

from tailrace.bridge import _copy
from tailrace.bridge.machine import Rank
from tailrace.bridge.receipt import Receipt
from tailrace.net.shell import Shell
from tailrace.net.waiting import Waiting
from tailrace.protocol.machine import TICK_S

PROMPT_TO_WAIT_AGAIN = 2


class RankShell(Shell[Rank]):
    def __init__(self, machine: Rank, scheduler: str, lock: threading.Lock) -> None:
        super().__init__(machine, scheduler=scheduler, lock=lock)
        self._changed = threading.Condition(lock)
        self._expected: list[tuple[Receipt, float]] = []
        self._prompt = PROMPT_TO_WAIT_AGAIN
        self._last_put = (perf_counter(), 0)
        self._alarm = _copy.timer()
        self._quiet_until = 0.0
        self._waiting = Waiting("Tailrace's bridge")

    @property
    def waiting_for(self) -> str:
        """What keeps the next step from being admitted. Empty if it is."""
        if self.machine.admitted:
            return ""
        return f"the scheduler: {self.trouble}" if self.trouble else self.machine.waiting.awaited

    def start(self) -> None:
        super().start()
        self._loop.add_reader(self._alarm, self._ring)

    def hand_on(self, now: float, delay_s: float) -> None:
        """Has the background thread send a step, once the delay or that of an earlier step is over."""
        if not (self._quiet_until and delay_s):
            self._quiet_until = now + delay_s
            _copy.arm(self._alarm, delay_s)

    def wait(self, until: Callable[[], bool], timeout: float | None) -> None:
        with self._changed:
            self._changed.wait_for(until, timeout)

    def was_starved(self, now: float) -> bool:
        """Whether the background thread has missed most of its ticks since the last put."""
        (then, ticks), self._last_put = self._last_put, (now, self.machine.ticks)
        return 2 * (self.machine.ticks - ticks) + 2 < (now - then) / TICK_S

    def expect(self, receipt: Receipt, deadline: float, starved: bool) -> bool:
        """Times the delivery. Returns whether recent ones were prompt enough to wait for this one.

        Those of the primary's other ranks count too: if they cannot all be taken in time, the lucky ones
        would only hold the step up. Late deliveries say nothing if this side had no chance to send.
        """
        self._expected.append((receipt, deadline))
        prompt = self._prompt >= PROMPT_TO_WAIT_AGAIN and perf_counter() + self.machine.intake_s < deadline
        return (starved or prompt) and self.machine.connected

    def flush(self) -> None:
        if perf_counter() < self._quiet_until:
            return
        super().flush()
        with self._changed:
            self._review()
            self._changed.notify_all()

    def tick(self) -> None:
        super().tick()
        if self.machine.join.rank == 0:  # One line speaks for thousands of ranks.
            self._waiting.note(self.waiting_for)

    def stop(self) -> None:
        super().stop()
        self._loop.remove_reader(self._alarm)
        os.close(self._alarm)
        self.machine.buffers.reserved.clear()
        self.machine.buffers.pool.idle.clear()

    def _ring(self) -> None:
        with suppress(BlockingIOError):  # It has been set again meanwhile.
            os.read(self._alarm, 8)
            self._quiet_until = 0.0
            self.flush()

    def _review(self) -> None:
        while self._expected:
            receipt, deadline = self._expected[0]
            if perf_counter() > deadline:
                self._prompt = 0
            elif receipt.status != "pending":
                self._prompt += 1
            else:
                break
            del self._expected[0]
