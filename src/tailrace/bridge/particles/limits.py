"""How many bytes of particles one `put` has the time and the memory for."""

from collections.abc import Callable
from dataclasses import dataclass, field
from math import ceil
from time import perf_counter, thread_time
from typing import TypeAlias

from tailrace.bridge.outbox import Outbox
from tailrace.protocol.wire.documents import COPY_BYTES_PER_S, LEAST_SLOTS

WORKING_SHARE = 0.9
"""`put` gives up on particles that are not copied within this share of `put_timeout`."""
AwaitRoom: TypeAlias = Callable[[Callable[[], bool], float], None]
"""Waits until the condition holds, or until `put` has only the given seconds left for its copy.

The condition is called with the bridge's lock.
"""


@dataclass(slots=True)
class PutLimits:
    rank: int
    put_timeout_s: float
    buffer_bytes: int | None
    outbox: Outbox
    held_bytes: Callable[[], int]
    await_room: AwaitRoom
    began_cpu_s: float = field(default_factory=thread_time)
    _waited_s: float = 0.0

    def why_out_of_time(self, reserved_bytes: int = 0) -> str:
        """Empty while there is time left to copy `reserved_bytes`. Time without a core does not count."""
        spent_s = thread_time() - self.began_cpu_s + self._waited_s
        if spent_s + reserved_bytes / COPY_BYTES_PER_S <= WORKING_SHARE * self.put_timeout_s:
            return ""
        return (
            f"rank {self.rank} could not pick and copy its particles within its put_timeout of "
            f"{self.put_timeout_s:g} s. Raise that, or read less."
        )

    def why_too_slow(self, size_bytes: int) -> str:
        if (needed_s := size_bytes / COPY_BYTES_PER_S) <= self.put_timeout_s:
            return ""
        return (
            f"{self._has(size_bytes)}, which may not fit in its put_timeout of "
            f"{self.put_timeout_s:g} s. Make that {ceil(needed_s * 1e3) / 1e3:g} s, or read less."
        )

    def why_too_large(self, size_bytes: int, priority: int, kept_bytes: int = 0) -> str:
        """If only earlier steps are in the way, it first waits for the workers to take those over.

        `kept_bytes` must stay free for the higher priorities.
        """
        budget_bytes = self.buffer_bytes
        if budget_bytes is None:
            budget_bytes = int(LEAST_SLOTS * COPY_BYTES_PER_S * self.put_timeout_s)

        def fits() -> bool:
            return self.held_bytes() + size_bytes + kept_bytes <= budget_bytes

        if not size_bytes or fits():
            return ""
        advice = f"its buffer_bytes is {budget_bytes:,}. Raise that, or read less."

        def make_room() -> bool:
            for step in reversed(self.outbox.waiting_below(priority)):
                if not fits():
                    self.outbox.give_up(
                        step, f"rank {self.rank} needed the room for a higher priority, and {advice}"
                    )
            return fits()

        if size_bytes + kept_bytes <= budget_bytes:
            began = perf_counter()
            self.await_room(make_room, size_bytes / COPY_BYTES_PER_S)
            self._waited_s += perf_counter() - began
            if fits():
                return ""
        kept = f" and keeps {kept_bytes:,} for a higher priority" if kept_bytes else ""
        return f"{self._has(size_bytes)}, and holds {self.held_bytes():,} other bytes{kept}, but {advice}"

    def _has(self, size_bytes: int) -> str:
        return f"rank {self.rank} has {size_bytes:,} bytes of particles to read on this step"
