"""How much memory an executor's steps take for a moment, beyond what it holds between them."""

import resource
from collections import deque
from contextlib import suppress
from pathlib import Path

import psutil

RECENT_STEPS = 32


class Peaks:
    def __init__(self) -> None:
        self._process = psutil.Process()
        self._recent: deque[int] = deque(maxlen=RECENT_STEPS)
        usage = self._process.memory_info()
        self._own_bytes: int = usage.rss - usage.shared

    @property
    def highest_bytes(self) -> int | None:
        """That of the recent steps, or None before the first has ended."""
        return max(self._recent, default=None)

    def note_step(self) -> None:
        """The store's shared memory is left out, since it is resident after the step as at its peak."""
        with suppress(OSError):  # The analysis may have left it no file to open.
            usage, before_bytes = self._process.memory_info(), self._own_bytes
            self._own_bytes = usage.rss - usage.shared
            freed_bytes = 1024 * resource.getrusage(resource.RUSAGE_SELF).ru_maxrss - usage.rss
            self._recent.append(max(0, freed_bytes + self._own_bytes - before_bytes))
            Path("/proc/self/clear_refs").write_text("5")  # This resets the kernel's record of the peak.
