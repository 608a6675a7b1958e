"""How many bytes of particles one `put` has the time and the memory for."""

from collections.abc import Callable
from dataclasses import dataclass
from math import ceil
from typing import TypeAlias

from tailrace.bridge.outbox import Outbox
from tailrace.protocol.wire.documents import COPY_BYTES_PER_S, LEAST_SLOTS
from tailrace.protocol.wire.messages import Join

AwaitRoom: TypeAlias = Callable[[Callable[[], bool], float], None]
"""Waits until the condition holds, or until `put` has only the given seconds left for its copy."""


@dataclass(slots=True)
class PutLimits:
    join: Join
    outbox: Outbox
    await_room: AwaitRoom

    def why_too_slow(self, size_bytes: int) -> str:
        if (needed_s := size_bytes / COPY_BYTES_PER_S) <= self.join.put_timeout_s:
            return ""
        return (
            f"{self._has(size_bytes)}, which may not fit in its put_timeout of "
            f"{self.join.put_timeout_s:g} s. Make that {ceil(needed_s * 1e3) / 1e3:g} s, or read less."
        )

    def why_too_large(self, size_bytes: int) -> str:
        """If only earlier steps are in the way, it first waits for the workers to take those over."""
        budget_bytes = self.join.buffer_bytes
        if budget_bytes is None:
            budget_bytes = int(LEAST_SLOTS * COPY_BYTES_PER_S * self.join.put_timeout_s)

        def fits() -> bool:
            return self.outbox.held_bytes() + size_bytes <= budget_bytes

        if not size_bytes or fits():
            return ""
        if size_bytes <= budget_bytes:
            self.await_room(fits, size_bytes / COPY_BYTES_PER_S)
            if fits():
                return ""
        return (
            f"{self._has(size_bytes)}, and holds {self.outbox.held_bytes():,} other bytes, but its "
            f"buffer_bytes is {budget_bytes:,}. Raise that, or read less."
        )

    def _has(self, size_bytes: int) -> str:
        return f"rank {self.join.rank} has {size_bytes:,} bytes of particles to read on this step"
