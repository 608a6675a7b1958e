"""Handing small pieces to the less urgent executors in batches.

Waking an executor costs about as much as its work on a small piece, and takes a core from the store and from
the urgent analyses, which get each piece at once.
"""

import asyncio

from tailrace.net.connection import Connection

BATCH_BYTES = 16 << 20
PAUSE_S = 0.002
"""A batch ends once no piece has joined it for this long."""


class Batches:
    def __init__(self) -> None:
        self._sizes: dict[Connection, int] = {}
        """The bytes in each open batch, by the executor's connection."""

    def is_open(self, executor: Connection) -> bool:
        """Whether what is queued for the executor should wait for more."""
        return executor in self._sizes

    def add(self, executor: Connection, size_bytes: int) -> None:
        """Notes a piece that has been queued for the executor."""
        is_first = not self.is_open(executor)
        self._sizes[executor] = self._sizes.get(executor, 0) + size_bytes
        if self._sizes[executor] >= BATCH_BYTES:
            self.end(executor)
        elif is_first:
            self._watch(executor, -1)

    def end(self, executor: Connection) -> None:
        self._sizes.pop(executor, None)

    def _watch(self, executor: Connection, seen_bytes: int) -> None:
        size_bytes = self._sizes.get(executor)
        if size_bytes == seen_bytes:
            self.end(executor)
            executor.drain()
        elif size_bytes is not None:
            asyncio.get_running_loop().call_later(PAUSE_S, self._watch, executor, size_bytes)
