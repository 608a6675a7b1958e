"""The buffers that particles are copied into.

A step's size is known only at its `put`, so no vote can reserve them. Instead the background thread keeps one
ready that is a little larger than the recent steps. Only a step that outgrows it pays for fresh pages.
"""

from collections import deque

from tailrace.net.system import pages
from tailrace.net.system.pool import Pool

RECENT_STEPS = 16
HEADROOM, LEAST_HEADROOM, MOST_HEADROOM = 1.25, 1.1, 2.5
"""New buffers are this many times the largest recent step, and stay while that ratio is within bounds."""


class ParticleMemory:
    def __init__(self, budget_bytes: int | None) -> None:
        self.pool = Pool(0, pages.touched)
        self._budget_bytes = budget_bytes
        self._recent_bytes: deque[int] = deque(maxlen=RECENT_STEPS)

    def take(self, size_bytes: int) -> memoryview:
        self._recent_bytes.append(size_bytes)
        # The size is checked afterwards, since the background thread may resize the pool meanwhile.
        if self.pool.idle and len(room := self.pool.take(size_bytes)) == size_bytes:
            return room
        return pages.allocate_in_a_hurry(size_bytes).data

    def follow_steps(self) -> None:
        """Gives the buffers the size that the recent steps call for."""
        most_bytes = max(self._recent_bytes, default=0)
        if not LEAST_HEADROOM * most_bytes <= self.pool.size_bytes <= MOST_HEADROOM * most_bytes:
            size_bytes = int(HEADROOM * most_bytes)
            size_bytes = size_bytes if self._budget_bytes is None else min(size_bytes, self._budget_bytes)
            if size_bytes != self.pool.size_bytes:
                self.pool.resize(size_bytes)

    def forget_steps(self) -> None:
        self._recent_bytes.clear()

    def needs_buffer(self, slots: int) -> bool:
        return self.pool.size_bytes > 0 and not self.pool.idle and len(self.pool) < slots

    def add_buffer(self) -> None:
        """Faults a buffer in. That is slow, so it runs as a deferred task."""
        if not self.pool.idle:  # A buffer may have come back meanwhile.
            self.pool.add(pages.touched(self.pool.size_bytes))
