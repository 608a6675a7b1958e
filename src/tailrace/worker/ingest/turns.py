"""Reading only a few small pieces in each turn of the event loop.

A step's pieces all come at once, and each lies whole in its socket. Left alone, the loop would read every one
of them before it passed the first to an executor, or looked at an urgent result on another link.

Short turns cost about a quarter of the highest rate. So a piece takes turns only if every earlier step has
been committed.
"""

import asyncio
from collections import deque

from tailrace.net import filling
from tailrace.net.connection import Connection
from tailrace.net.stream.parsing import READ_BYTES

TURN_BYTES = 1 << 20
"""A turn begins no further piece once it has read this much."""


class Turns:
    def __init__(self) -> None:
        self._read_bytes = 0
        """The size of the pieces that the present turn reads."""
        self._waiting: deque[tuple[Connection, int]] = deque()

    def begin(self, connection: Connection, size_bytes: int) -> None:
        """A piece's message has come. Its bytes wait for a later turn if this one is full."""
        if not READ_BYTES < size_bytes < filling.LEAST_BYTES:
            return  # It has come with its message, or a thread will read it.
        if not self._read_bytes:
            asyncio.get_running_loop().call_soon(self._next_turn)
        if self._read_bytes < TURN_BYTES:
            self._read_bytes += size_bytes
        else:
            connection.hold(True)
            self._waiting.append((connection, size_bytes))

    def _next_turn(self) -> None:
        self._read_bytes = 0
        while self._waiting and self._read_bytes < TURN_BYTES:
            connection, size_bytes = self._waiting.popleft()
            connection.hold(False)
            self.begin(connection, size_bytes)
