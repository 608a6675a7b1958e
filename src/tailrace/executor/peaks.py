"""How much memory an executor's steps take for a moment, beyond what it holds between them."""

import mmap
import os
import resource
from collections import deque
from contextlib import suppress

from tailrace.net.system.proc_files import ProcFile

RECENT_STEPS = 32


class Peaks:
    def __init__(self) -> None:
        self._recent: deque[int] = deque(maxlen=RECENT_STEPS)
        self._page_counts = ProcFile("/proc/self/statm")
        self._control = ProcFile("/proc/self/clear_refs", os.O_WRONLY)
        _, self._own_bytes = self._resident_and_own_bytes()

    @property
    def highest_bytes(self) -> int | None:
        """That of the recent steps, or None before the first has ended."""
        return max(self._recent, default=None)

    def held_bytes(self) -> int:
        """What the present step has taken and still holds."""
        return self._resident_and_own_bytes()[1] - self._own_bytes

    def note_step(self) -> None:
        """The store's shared memory is left out, since it is resident after the step as at its peak."""
        before_bytes = self._own_bytes
        resident_bytes, self._own_bytes = self._resident_and_own_bytes()
        freed_bytes = 1024 * resource.getrusage(resource.RUSAGE_SELF).ru_maxrss - resident_bytes
        self._recent.append(max(0, freed_bytes + self._own_bytes - before_bytes))
        with suppress(OSError):  # Some sandboxes lack the file.
            self._control.write(b"5")  # This resets the kernel's record of the peak.

    def _resident_and_own_bytes(self) -> tuple[int, int]:
        _, resident, shared, *_ = self._page_counts.numbers()
        return mmap.PAGESIZE * resident, mmap.PAGESIZE * (resident - shared)
