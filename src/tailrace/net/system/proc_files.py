"""Files of `/proc` that are used on every step. They stay open, since opening one costs more than its use."""

import os
import weakref
from contextlib import suppress


class ProcFile:
    def __init__(self, path: str, flags: int = os.O_RDONLY) -> None:
        """If the file cannot be opened, each use raises OSError."""
        self._fd = -1
        with suppress(OSError):
            self._fd = os.open(path, flags)
            weakref.finalize(self, os.close, self._fd)

    def numbers(self) -> list[int]:
        return [*map(int, os.pread(self._fd, 256, 0).split())]

    def write(self, contents: bytes) -> None:
        os.write(self._fd, contents)
