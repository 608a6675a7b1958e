"""Whether the solver has kept the background thread from running.

A solver that holds the GIL makes the thread late for its timers. `put` must then give it a turn.
"""

from tailrace.protocol.state_machine import TICK_S


class StarvationDetector:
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
