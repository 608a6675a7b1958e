"""Buffers that are used again, because a fresh page costs several times more than filling it."""

import weakref
from collections import deque
from collections.abc import Callable
from typing import TypeAlias

import numpy as np
from numpy.typing import NDArray

from tailrace.net.system import pages

Buffer: TypeAlias = NDArray[np.uint8]


class BufferPool:
    """Buffers of one size. One comes back when its last view dies, so no queued write is overwritten."""

    def __init__(self, size_bytes: int, make: Callable[[int], Buffer]) -> None:
        self.size_bytes = size_bytes
        self.idle: deque[Buffer] = deque()
        self._make = make
        self._lent: dict[int, tuple[object, Buffer]] = {}

    def __len__(self) -> int:
        return len(self.idle) + len(self._lent)

    @property
    def current_bytes(self) -> int:
        """The bytes of the buffers that have the present size."""
        lent = list(self._lent.values())  # Another thread may give one back meanwhile.
        return self.size_bytes * (len(self.idle) + sum(len(buffer) == self.size_bytes for _, buffer in lent))

    @property
    def lent_bytes(self) -> int:
        """The bytes of the buffers that are in use, whatever their size."""
        return sum([buffer.size for _, buffer in list(self._lent.values())])

    @property
    def fill(self) -> float:
        """How many buffers it has, where an old one that is smaller counts as its share of a present one."""
        lent = list(self._lent.values())
        size_bytes = max(1, self.size_bytes)
        lacking_bytes = sum([size_bytes - buffer.size for _, buffer in lent if buffer.size < size_bytes])
        return len(self.idle) + len(lent) - lacking_bytes / size_bytes

    def resize(self, size_bytes: int) -> None:
        """Changes the size of new buffers. An old one counts until it comes back, and is then freed."""
        self.size_bytes = size_bytes
        self.idle.clear()

    def add(self, buffer: Buffer) -> None:
        self.idle.appendleft(buffer)

    def take(self, size_bytes: int) -> memoryview:
        try:
            buffer = self.idle.pop()
        except IndexError:  # A look beforehand would not do, since two threads may take buffers.
            buffer = self._make(self.size_bytes)
        if len(buffer) != self.size_bytes:  # Another thread gave it back during a `resize`.
            return self.take(size_bytes)
        lease = buffer[:size_bytes]
        watcher = weakref.ref(lease, self._give_back)
        self._lent[id(watcher)] = (watcher, buffer)
        return lease.data

    def _give_back(self, watcher: object) -> None:
        _, buffer = self._lent.pop(id(watcher))
        is_retired = (mapping := pages.behind(buffer)) and mapping.is_retired
        if len(buffer) == self.size_bytes and not is_retired:
            self.idle.append(buffer)
