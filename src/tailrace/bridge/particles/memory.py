"""The buffers that particles are copied into.

A step's size is known only at its `put`, so no vote can reserve them. Instead the background thread keeps one
ready that is a little larger than the recent steps. Only a step that outgrows it pays for fresh pages.

All priorities' columns of a step share one buffer. So a lower priority gets only as much as leaves room
for `LEAST_SLOTS` steps of the higher ones, and the rank can promise those whatever the lower one reads.
"""

import weakref
from collections import deque
from itertools import count

from tailrace.net.system import pages
from tailrace.net.system.pool import BufferPool
from tailrace.protocol.wire.documents import LEAST_SLOTS

RECENT_STEPS = 16
HEADROOM, LEAST_HEADROOM, MOST_HEADROOM = 1.25, 1.1, 2.5
"""New buffers are this many times the largest recent step, and stay while that ratio is within bounds."""

TOUCHED_BYTES = 4 << 20
"""A spare buffer is faulted in by this much at a time, so that it can give way to a `put`."""


class ParticleMemory:
    def __init__(self, budget_bytes: int | None, beside: BufferPool | None = None) -> None:
        """The buffers of the pool `beside` it come out of the same budget."""
        self.pool = BufferPool(0, pages.touched)
        self.taken_bytes = 0
        """The whole size of the latest buffer that was taken, with its unused part."""
        self.burst_bytes = 0
        """The largest step that was refused only because other steps had the room."""
        self.higher_bytes = 0
        """What the priorities above the lowest have read of the latest step that all were asked for."""
        self._beside = BufferPool(0, pages.touched) if beside is None else beside
        self._budget_bytes = budget_bytes
        self._recent_bytes: deque[int] = deque(maxlen=RECENT_STEPS)
        self._hurried_bytes: dict[int, int] = {}
        """The size of each living buffer that `put` has allocated for itself, by one of the `_numbers`."""
        self._numbers = count()

    @property
    def kept_bytes(self) -> int:
        """The part of the budget that is kept for further steps of the higher priorities."""
        return 0 if self._budget_bytes is None else (LEAST_SLOTS - 1) * self.higher_bytes

    def take(self, size_bytes: int) -> memoryview:
        self._recent_bytes.append(size_bytes)
        self.taken_bytes, pooled_bytes = size_bytes, self.pool.size_bytes
        if self.pool.idle and size_bytes:
            # The size is checked afterwards, since the background thread may resize the pool meanwhile.
            if len(room := self.pool.take(size_bytes)) == size_bytes:
                self.taken_bytes = max(size_bytes, pooled_bytes)
                return room
            del room
        if not self._has_room(size_bytes + len(self.pool.idle) * self.pool.size_bytes):
            self.pool.idle.clear()
            if not self._has_room(size_bytes):
                self._beside.idle.clear()
        self._hurried_bytes[number := next(self._numbers)] = size_bytes
        try:
            buffer = pages.allocate_in_a_hurry(size_bytes)
        except BaseException:
            del self._hurried_bytes[number]
            raise
        weakref.finalize(buffer, self._hurried_bytes.pop, number)
        return buffer.data

    def expect(self, size_bytes: int) -> None:
        """Notes a step that has found no room. If it could, the rank then holds and promises fewer others."""
        other_bytes = self._beside.size_bytes + self.kept_bytes
        if self._budget_bytes is not None and size_bytes + other_bytes <= self._budget_bytes:
            self._recent_bytes.append(size_bytes)
            self.burst_bytes = max(self.burst_bytes, size_bytes)

    def follow_steps(self) -> None:
        """Gives the buffers the size that the recent steps call for."""
        most_bytes = max(self._recent_bytes, default=0)
        if not LEAST_HEADROOM * most_bytes <= self.pool.size_bytes <= MOST_HEADROOM * most_bytes:
            size_bytes = int(HEADROOM * most_bytes)
            if self._budget_bytes is not None:
                size_bytes = min(
                    size_bytes, max(most_bytes, self._budget_bytes - self.kept_bytes), self._budget_bytes
                )
            if size_bytes != self.pool.size_bytes:
                self.pool.resize(size_bytes)

    def forget_steps(self) -> None:
        self._recent_bytes.clear()
        self.burst_bytes = 0

    def needs_buffer(self, slots: int) -> bool:
        return (
            self.pool.size_bytes > 0
            and not self.pool.idle
            and len(self.pool) < slots
            and self._has_room(self.pool.size_bytes + self.kept_bytes * bool(len(self.pool)))
        )

    def add_buffer(self) -> None:
        """Faults a buffer in. That is slow, so it runs as a deferred task."""
        buffer = pages.allocate(size_bytes := self.pool.size_bytes)
        for start in range(0, size_bytes, TOUCHED_BYTES):
            if self.pool.idle or not self._has_room(size_bytes):  # One has come back, or `put` has made one.
                return
            buffer[start : start + TOUCHED_BYTES].fill(0)
        pages.pass_to_children(buffer, False)
        self.pool.add(buffer)

    def _has_room(self, size_bytes: int) -> bool:
        taken_bytes = self.pool.lent_bytes + sum(list(self._hurried_bytes.values()))
        taken_bytes += self._beside.lent_bytes + len(self._beside.idle) * self._beside.size_bytes
        return self._budget_bytes is None or taken_bytes + size_bytes <= self._budget_bytes
