"""A rank's shell: when it wakes and sends, and what the simulation's thread waits on.

Each waking takes the solver's core, and finds the caches cold. So while nothing happens the shell rests: it
has no clock of its own, and runs its ticks together when the primary's beat wakes it anyway.
"""

import os
import threading
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from time import perf_counter

from tailrace.bridge import _copy
from tailrace.bridge.lending import Lender
from tailrace.bridge.machine import Rank
from tailrace.bridge.receipt import Receipt
from tailrace.net.shell import Shell
from tailrace.net.waiting import Waiting
from tailrace.protocol.jobs import Part
from tailrace.protocol.ledger import Notice
from tailrace.protocol.machine import BEAT_TICKS, TICK_S, Link, Message, Payload
from tailrace.protocol.messages import Beat

PROMPT_TO_WAIT_AGAIN = 2
REST_TICKS = BEAT_TICKS + 1
"""A rest ends if no beat has come for this long."""


class RankShell(Shell[Rank]):
    def __init__(self, machine: Rank, scheduler: str, lock: threading.Lock) -> None:
        super().__init__(machine, scheduler=scheduler, lock=lock)
        self.make_connection = partial(Lender, lambda piece: machine.buffers.pool.bar(piece))
        self._changed = threading.Condition(lock)
        self._expected: list[tuple[Receipt, float]] = []
        self._prompt = PROMPT_TO_WAIT_AGAIN
        self._last_put = (perf_counter(), 0)
        self._alarm = _copy.timer()
        self._quiet_until = 0.0
        self._copied: list[tuple[int, float, list[Part], Payload]] = []
        self._resting_since: float | None = None
        self._watchful_until = 0
        self._ticked_at = 0.0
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

    def finish(self, step: int, time: float, parts: list[Part], piece: Payload) -> None:
        """Leaves the machine's `finish` to the background thread, unless it may give a verdict at once."""
        if parts:
            self._copied.append((step, time, parts, piece))
        else:
            self.machine.finish(step, time, parts, piece)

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

    def received(self, link: Link, message: Message, payload: Payload) -> None:
        if type(message) is Beat and not message.doubt:
            if self.machine.ticks >= self._watchful_until and self.machine.connected:
                self._rest()
        elif type(message) is not Notice:
            self._rouse()
        super().received(link, message, payload)

    def lost(self, link: Link, reason: str) -> None:
        self._rouse()
        super().lost(link, reason)

    def flush(self) -> None:
        if perf_counter() < self._quiet_until:
            return
        with self._lock:
            while self._copied:
                self.machine.finish(*self._copied.pop(0))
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
        self._copied.clear()
        self.machine.buffers.reserved.clear()
        self.machine.buffers.pool.idle.clear()

    def _ring(self) -> None:
        with suppress(BlockingIOError):  # It has been set again meanwhile.
            os.read(self._alarm, 8)
            self._quiet_until = 0.0
            self._rouse()
            self.flush()

    def _tick(self) -> None:
        self._ticked_at = perf_counter()
        super()._tick()

    def _rest(self) -> None:
        for _ in range(BEAT_TICKS - self.machine.ticks % BEAT_TICKS):  # Up to the rank's own beat.
            self.tick()
        self._resting_since = perf_counter()
        self._set_timer(REST_TICKS, self._rouse)

    def _rouse(self) -> None:
        """Goes back to the clock for a while. After a put, that is how `was_starved` finds out."""
        if self._resting_since is not None:
            now = perf_counter()
            for _ in range(min(REST_TICKS, round((now - self._resting_since) / TICK_S))):
                self.tick()
            self._resting_since = None
            # In its old phase: if a put set it, all ranks might tick during the next one.
            self._set_timer(1 - (now - self._ticked_at) / TICK_S % 1, self._tick)
            self.flush_soon()
        self._watchful_until = self.machine.ticks + BEAT_TICKS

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
