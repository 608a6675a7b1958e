"""How much memory an executor's steps take for a moment, beyond what it holds between them."""

import mmap
import resource
from collections import deque
from contextlib import suppress

RECENT_STEPS = 32


class Peaks:
    def __init__(self) -> None:
        self._recent: deque[int] = deque(maxlen=RECENT_STEPS)
        _, self._own_bytes = _resident_and_own_bytes()

    @property
    def highest_bytes(self) -> int | None:
        """That of the recent steps, or None before the first has ended."""
        return max(self._recent, default=None)

    def note_step(self) -> None:
        """The store's shared memory is left out, since it is resident after the step as at its peak."""
        with suppress(OSError):  # The analysis may have left it no file to open.
            before_bytes = self._own_bytes
            resident_bytes, self._own_bytes = _resident_and_own_bytes()
            freed_bytes = 1024 * resource.getrusage(resource.RUSAGE_SELF).ru_maxrss - resident_bytes
            self._recent.append(max(0, freed_bytes + self._own_bytes - before_bytes))
            with open("/proc/self/clear_refs", "wb", buffering=0) as control:
                control.write(b"5")  # This resets the kernel's record of the peak.


def _resident_and_own_bytes() -> tuple[int, int]:
    """It runs after every step, where psutil would cost more than a small step's tasks."""
    with open("/proc/self/statm", "rb", buffering=0) as counts:
        resident, shared = (mmap.PAGESIZE * int(pages) for pages in counts.read(128).split()[1:3])
    return resident, resident - shared
