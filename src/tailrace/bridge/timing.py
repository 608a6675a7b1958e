"""When `put` should wait, for a verdict or for the background thread, judging by the steps before."""

from collections import deque
from math import inf
from time import perf_counter

from tailrace.bridge.receipt import Receipt
from tailrace.protocol.state_machine import TICK_S

LONG_STEP_S = 4.0
"""With steps this long, a starved rank should wait: otherwise it resends a piece only in its next put."""
TRIES, RETRY_STEPS = 3, 16
"""A rank tries until this many steps in a row were late, and then once in this many steps."""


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

    def is_trial(self, step: int) -> bool:
        """Whether to find out if this step can be accepted in time, which takes second copies.

        All ranks try again in the same step, so that the others are not held up by one of them in each.
        """
        return self._late_streak < TRIES or step % RETRY_STEPS == 0

    def time(self, receipt: Receipt, deadline: float) -> None:
        (last_step, last_deadline), self._last_timed = self._last_timed, (receipt.step, deadline)
        self._step_s = (deadline - last_deadline) / max(1, receipt.step - last_step)
        self._timed.append((receipt, deadline))

    def review(self) -> None:
        while self._timed:
            receipt, deadline = self._timed[0]
            if perf_counter() > deadline:
                self._streak, self._late_streak = 0, self._late_streak + 1
            elif receipt.status != "pending":
                self._streak, self._late_streak = self._streak + 1, 0
            else:
                return
            self._timed.popleft()


class StarvationDetector:
    """Whether the solver has kept the background thread from running.

    A solver that holds the GIL makes the thread late for its timers. `put` must then wait for it to catch up.
    """

    def __init__(self) -> None:
        self._late_s = 0.0
        """How long the thread has been overdue since the last put, up to its latest waking."""
        self._woke_at = 0.0
        self._last_put_at: float | None = None

    def late_s(self, now: float, due: float) -> float:
        return self._late_s + max(0.0, now - max(due, self._woke_at))

    def woke(self, now: float, due: float) -> None:
        self._late_s, self._woke_at = self.late_s(now, due), now

    def was_starved(self, now: float, due: float) -> bool:
        """Whether the thread was overdue for most of the step that ends now, or there was no such step."""
        late_s, began = self._late_s if now < due else self.late_s(now, due), self._last_put_at
        self._late_s = 0.0
        self._last_put_at = self._woke_at = now
        return began is None or (late_s > TICK_S and 2 * late_s > now - began)
