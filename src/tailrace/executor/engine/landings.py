"""Begins the passes over a large tile while its bytes land, and so are still in the cache.

Those bytes have not been checked yet. So nothing comes of such a head start unless the tile's `Arrived` names
its landing. Its tasks then become ready in the ordinary way, and the scan goes on where the head start ended.
"""

import time
import weakref
from collections import Counter
from collections.abc import Callable, Iterable
from typing import Any, TypeAlias

from tailrace.executor.copies.tables import address_of
from tailrace.executor.engine import _scan
from tailrace.executor.engine.scan import OUTPUT_BYTES, HeadStart, Passes
from tailrace.protocol.state_machine import Payload

LEAST_BYTES = 1 << 20
"""Less than this is not worth a call."""
LOOK_MS, LONGEST_LOOK_MS = 1, 64
"""The time between two looks at the progress. It doubles while no tile moves."""

Starts: TypeAlias = list[tuple[Passes[Any], HeadStart]]
Charge: TypeAlias = Callable[[dict[Passes[Any], int], int], None]
"""It gets the CPU nanoseconds that some steps' kernels have taken, and the wall time of them all."""


class _Landing:
    def __init__(self, progress: memoryview, payload: Payload, starts: Starts) -> None:
        self.progress, self.scanned_bytes = progress, 0
        self.starts = [(weakref.ref(passes), start) for passes, start in starts]
        """A step's passes are gone once it is settled or void."""
        self._origin, self._size_bytes = address_of(payload), len(payload)

    def advance(self, landed_bytes: int, charge: Charge) -> None:
        self.scanned_bytes, piece = landed_bytes, []
        for _, start in self.starts:
            piece.append(start.until(min(self._ends(start, landed_bytes), default=start.reached)))
        began_ns, spent_ns = time.thread_time_ns(), Counter[Passes[Any]]()
        kernels_ns = [kernel_ns for _, kernel_ns in _scan.run([piece], 1)]
        cpu_ns, wall_ns = time.thread_time_ns() - began_ns, sum(kernels_ns) or 1
        for (passes, _), kernel_ns in zip(self.starts, kernels_ns, strict=True):
            if living := passes():
                spent_ns[living] += cpu_ns * kernel_ns // wall_ns
        charge(spent_ns, wall_ns)

    def _ends(self, start: HeadStart, landed_bytes: int) -> Iterable[int]:
        """How far each operand in the tile lets the kernel go."""
        for operand, address in start.addresses.items():
            if 0 <= (offset := address - self._origin) < self._size_bytes:
                yield max(start.reached, start.binding.scan.bound.ready(operand, landed_bytes - offset))


class Landings:
    def __init__(self) -> None:
        self._by_number: dict[int, _Landing] = {}
        self._look_ms = LOOK_MS

    @property
    def look_ms(self) -> int | None:
        """For how long an idle executor may sleep."""
        return self._look_ms if self._by_number else None

    def begin(self, number: int, progress: memoryview, payload: Payload, starts: Starts) -> None:
        if starts := [pair for pair in starts if pair[1].binding.output_bytes <= OUTPUT_BYTES]:
            self._by_number[number], self._look_ms = _Landing(progress, payload, starts), LOOK_MS

    def confirm(self, number: int) -> None:
        for passes, start in landing.starts if (landing := self._by_number.pop(number, None)) else ():
            if living := passes():
                living.head_starts[start.task] = start

    def advance(self, charge: Charge) -> None:
        """Follows the first tile that has moved, and forgets those that are void."""
        self._look_ms = min(2 * self._look_ms, LONGEST_LOOK_MS)
        for number, landing in list(self._by_number.items()):
            landed_bytes = landing.progress[0]
            if landed_bytes < 0 or not any(passes() for passes, _ in landing.starts):
                del self._by_number[number]
            elif landed_bytes >= landing.scanned_bytes + LEAST_BYTES:
                landing.advance(landed_bytes, charge)
                self._look_ms = 0
                return
        self._look_ms = max(self._look_ms, LOOK_MS)
