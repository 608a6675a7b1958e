"""Shared words in which an executor shows, without messages, what it is working on and what that costs."""

import mmap
import os
import weakref
from collections import deque
from statistics import median_low

from tailrace.net.memfd import memfd

IDLE = -1
LOADING = -2
SETTLED_STEPS = 3


class Progress:
    def __init__(self, fd: int | None = None) -> None:
        """Without `fd`, makes the words."""
        self.fd = memfd("tailrace-progress") if fd is None else fd
        weakref.finalize(self, os.close, self.fd)
        os.ftruncate(self.fd, 24)
        self._words = memoryview(mmap.mmap(self.fd, 24)).cast("q")
        self._recent: deque[int] = deque(maxlen=2 * SETTLED_STEPS)
        if fd is None:
            self.mark(LOADING)

    def mark(self, step: int) -> None:
        if step != self._words[1]:
            self._words[0] += 1
            self._words[1] = step

    def charge(self, cpu_ns: int) -> None:
        """Takes note of a finished step's CPU time."""
        self._recent.append(cpu_ns)
        if len(self._recent) >= SETTLED_STEPS:
            self._words[2] = median_low(self._recent)

    def cost_s(self) -> float:
        return self._words[2] / 1e9

    def read(self) -> tuple[int, int]:
        """How often the step has changed, and the step."""
        return self._words[0], self._words[1]
