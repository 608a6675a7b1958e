"""Buffers that are used again, because a fresh page costs several times more than filling it."""

import weakref
from collections import deque
from collections.abc import Callable
from functools import partial
from typing import TypeAlias

import numpy as np
from numpy.typing import NDArray

Buffer: TypeAlias = NDArray[np.uint8]


class Pool:
    """Buffers of one size. One comes back when its last view dies, so no queued write is overwritten."""

    def __init__(self, size_bytes: int, make: Callable[[int], Buffer]) -> None:
        self.size_bytes = size_bytes
        self.idle: deque[Buffer] = deque()
        self._make = make
        self._lent: dict[int, tuple[object, Buffer]] = {}
        self._barred: set[int] = set()

    def __len__(self) -> int:
        return len(self.idle) + len(self._lent)

    def grow(self) -> None:
        self.idle.appendleft(self._make(self.size_bytes))

    def take(self, size_bytes: int) -> memoryview:
        buffer = self.idle.pop() if self.idle else self._make(self.size_bytes)
        lease = buffer[:size_bytes]
        watcher = weakref.ref(lease, self._give_back)
        self._lent[id(watcher)] = (watcher, buffer)
        return lease.data

    def bar(self, view: memoryview) -> Callable[[], None] | None:
        """The view's buffer will not come back, unless the result is called while the view lives.

        None if the buffer is barred already, or is not from here.
        """
        for key in map(id, weakref.getweakrefs(view.obj)):
            if key in self._lent and key not in self._barred:
                self._barred.add(key)
                return partial(self._barred.remove, key)
        return None

    def _give_back(self, watcher: object) -> None:
        _, buffer = self._lent.pop(id(watcher))
        if id(watcher) in self._barred:
            self._barred.remove(id(watcher))
        else:
            self.idle.append(buffer)
