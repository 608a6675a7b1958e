"""Two shared words in which an executor shows what it is working on, at no cost in messages."""

import mmap
import os
import weakref

IDLE = -1
LOADING = -2


class Progress:
    def __init__(self, fd: int | None = None) -> None:
        """Without `fd`, makes the words."""
        self.fd = os.memfd_create("tailrace-progress") if fd is None else fd
        weakref.finalize(self, os.close, self.fd)
        os.ftruncate(self.fd, 16)
        self._words = memoryview(mmap.mmap(self.fd, 16)).cast("q")
        if fd is None:
            self.mark(LOADING)

    def mark(self, step: int) -> None:
        if step != self._words[1]:
            self._words[0] += 1
            self._words[1] = step

    def read(self) -> tuple[int, int]:
        """How often the step has changed, and the step."""
        return self._words[0], self._words[1]
