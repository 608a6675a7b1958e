"""When `put` should wait, for a verdict or for the background thread, and when its elements should leave."""

import os
import sys
from collections import deque
from contextlib import suppress
from math import inf
from time import perf_counter
from typing import NamedTuple

from tailrace.bridge import _copy
from tailrace.bridge.receipt import Receipt
from tailrace.protocol.state_machine import TICK_S
from tailrace.protocol.wire.documents import COPY_BYTES_PER_S, PUT_TIMEOUT_S

LONG_STEP_S = 4.0
"""With steps this long, a starved rank should wait: otherwise it resends a piece only in its next put."""
TRIES, RETRY_STEPS = 3, 16
"""A rank tries until this many steps in a row were late, and then once in this many steps."""
LEAST_GIL_WAIT_S = 0.02
"""A late thread that has slept for less than this was short of a core, and not of the GIL."""
MIN_QUIET_S = 0.003
MAX_QUIET_S = 0.05
"""Bounds on the pause between a put's copy and the sending of its elements."""
SUMMARY_QUIET_S = 0.012
SUMMARY_QUIET_COPIES = 4
"""A step with summaries pauses for this long at least, and for this many times as long as the longest copy.

The workers must deal with all the summaries before any elements take up their cores, and a rank may copy for
three times as long as its like.
"""
QUIET_SHARE = 1 / 16
"""Beyond the time of its own copy, a rank pauses for only this share of a step, or the rate would fall."""
WORD_SHARE = 1 / 4
"""A rank that will be told to proceed waits for that for this share of a step at most."""


def wait_for_word(step_s: float) -> float:
    """How long the elements wait if no `Proceed` comes, as after a fault or beside a rank that is late."""
    return min(WORD_SHARE * step_s, PUT_TIMEOUT_S)


def longest_copy_s(copy_s: float, own_bytes: float, most_bytes: float) -> float:
    """For how long the rank with the largest block copies.

    The sizes are those of `Assignment.block_bytes`. A tiny copy's time says little about that of a large one.
    """
    return max(copy_s, min(copy_s * most_bytes / max(1, own_bytes), most_bytes / COPY_BYTES_PER_S))


def pause_before_summaries(copy_s: float, own_bytes: float, most_bytes: float, *, is_alone: bool) -> float:
    """How long a resting rank's summaries wait. The native thread sends them, so they slow others little.

    That holds for a rank that `is_alone` in its process. Others put one after another, and share the GIL.
    """
    return min(MIN_QUIET_S, longest_copy_s(copy_s, own_bytes, most_bytes)) if is_alone else MIN_QUIET_S


def pause_after(
    copy_s: float, step_s: float, own_bytes: float, most_bytes: float, *, has_summaries: bool
) -> float:
    """How long a step's elements wait, since sending them would slow the ranks that are still copying."""
    longest_s = longest_copy_s(copy_s, own_bytes, most_bytes)
    if has_summaries:
        longest_s = max(SUMMARY_QUIET_COPIES * longest_s, SUMMARY_QUIET_S)
    return min(MAX_QUIET_S, max(MIN_QUIET_S, copy_s, min(longest_s, QUIET_SHARE * step_s)))


class AcceptancePredictor:
    """Whether recent steps were accepted soon enough that `put` should wait for the next."""

    def __init__(self, needed: int) -> None:
        """After a late step, `put` waits again only once `needed` steps in a row were accepted in time."""
        self._needed = self._streak = needed
        self._late_streak = 0
        self._step_s, self._last_timed = 0.0, (0, inf)
        self._timed: deque[tuple[Receipt, float]] = deque()

    @property
    def is_prompt(self) -> bool:
        return self._streak >= self._needed

    def is_worth_trying(self, step: int) -> bool:
        """Whether a starved thread should wait after a late step, since it sees a verdict only by waiting."""
        return self._step_s >= LONG_STEP_S and self.is_trial(step)

    def is_trial(self, step: int, backlog: int = 0) -> bool:
        """Whether to find out if this step can be accepted in time, which takes second copies.

        All ranks try again in the same step, so that the others are not held up by one of them in each.
        The `backlog` of earlier pending steps is copied too, so a longer one makes the trials rarer.
        """
        return self._late_streak < TRIES or step % (RETRY_STEPS * 2 ** backlog.bit_length()) == 0

    def time(self, receipt: Receipt, deadline: float) -> None:
        (last_step, last_deadline), self._last_timed = self._last_timed, (receipt.step, deadline)
        self._step_s = (deadline - last_deadline) / max(1, receipt.step - last_step)
        self._timed.append((receipt, deadline))

    def review(self) -> None:
        while self._timed:
            receipt, deadline = self._timed[0]
            if perf_counter() > deadline:
                self._streak, self._late_streak = 0, self._late_streak + 1
            elif receipt.verdict != "pending":
                self._streak, self._late_streak = self._streak + 1, 0
            else:
                return
            self._timed.popleft()


class ThreadTimes(NamedTuple):
    """What the kernel has counted for a thread."""

    awake_s: float
    """Its time on a core, and its finished waits for one."""
    turns: int
    """How often it has been given a core."""


class StarvationDetector:
    """Whether the solver has kept the background thread from running.

    A solver that holds the GIL makes the thread late for its timers. `put` must then wait for it to catch up.
    A crowded core makes it late too, but waiting would then only make `put` as late. The difference is that a
    thread which lacks the GIL sleeps, and wakes after each of Python's switch intervals to ask again.
    """

    def __init__(self) -> None:
        self._late_s = 0.0
        """How long the thread has been overdue since the last put, up to its latest waking."""
        self._gil_wait_s = 0.0
        """The longest that it has slept through one such delay."""
        self._woke_at = 0.0
        self._last_put_at = -inf
        self._left_sums_at = inf
        """When the latest put of a rank that sums returned."""
        self._times_file = -1
        self._times_at_waking = ThreadTimes(0.0, 0)

    def watch_this_thread(self) -> None:
        with suppress(OSError):  # Some sandboxes lack the file. All lateness is then put down to the GIL.
            self._times_file = os.open("/proc/thread-self/schedstat", os.O_RDONLY)

    def close(self) -> None:
        times_file, self._times_file = self._times_file, -1
        with suppress(OSError):
            os.close(times_file)

    def late_s(self, now: float, due: float) -> float:
        return self._late_s + max(0.0, now - max(due, self._woke_at))

    @property
    def has_lacked_gil(self) -> bool:
        """Whether the next put may find the thread starved, even if that is not overdue then."""
        return self._late_s > TICK_S and self._gil_wait_s > LEAST_GIL_WAIT_S

    def note_put(self, began: float) -> None:
        """Only what follows the latest put counts."""
        if began > self._last_put_at:
            self._late_s = self._gil_wait_s = 0.0
            self._last_put_at = self._woke_at = began

    def note_sums(self, now: float) -> None:
        """Notes that a put returns, on a rank that sums."""
        self.note_put(now)
        self._left_sums_at = now

    def woke(self, now: float, due: float) -> None:
        asleep_s = overdue_s = max(0.0, now - max(due, self._woke_at))
        if times := self._read_times():
            before, self._times_at_waking = self._times_at_waking, times
            # A wait for a core that is still going on would pass for sleep, but it adds no turns.
            most_s = (times.turns - before.turns) * sys.getswitchinterval()
            asleep_s = min(overdue_s - (times.awake_s - before.awake_s), most_s)
        self._late_s += overdue_s
        self._gil_wait_s = max(self._gil_wait_s, asleep_s)
        self._woke_at = now

    def was_starved(self, now: float, due: float) -> bool:
        """Whether the GIL made the thread late for most of the step that ends now, or there was none.

        A short step does not count, since the native threads sum and send meanwhile. But a rank that sums can
        promise only a few steps, which run out if they are shorter than the thread's wait for each turn.
        """
        began = self._last_put_at
        outruns_votes = began == self._left_sums_at and now - began < sys.getswitchinterval()
        if now - due > (0 if outruns_votes else LEAST_GIL_WAIT_S):
            self.woke(now, due)
        was_starved = began == -inf or (self.has_lacked_gil and 2 * self._late_s > now - began)
        was_starved |= outruns_votes and 2 * self._gil_wait_s > now - began
        self.note_put(now)
        return was_starved

    def _read_times(self) -> ThreadTimes | None:
        try:
            on_core_ns, queued_ns, turns = map(int, _copy.reread(self._times_file).split())
        except OSError:
            return None
        return ThreadTimes((on_core_ns + queued_ns) / 1e9, turns) if turns else None
