"""Reading only a few small pieces in each turn of the event loop.

A step's pieces all come at once, and each lies whole in its socket. Left alone, the loop would read every one
of them before it passed the first to an executor, or looked at an urgent result on another link.

Short turns cost about a quarter of the highest rate. So while an earlier step is uncommitted, a turn reads
one piece from every link. With no limit at all, the store would take fresh pages for some ranks' later steps
while the executors waited for the other ranks' earliest, and so would fall further behind.
"""

import asyncio
from collections import deque

from tailrace.net.connection import Connection
from tailrace.net.stream.parsing import READ_BYTES
from tailrace.worker.ingest.intake import LARGE_BYTES

TURN_BYTES = 1 << 20
"""A turn begins no further piece once it has read this much."""


class Turns:
    def __init__(self) -> None:
        self._served: set[Connection] = set()
        """The links from which the present turn reads a piece."""
        self._counted_bytes = 0
        self._waiting: deque[tuple[Connection, int]] = deque()

    def begin(self, connection: Connection, size_bytes: int, *, is_behind: bool = False) -> None:
        """A piece's message has come. Its bytes wait for a later turn if this one is full."""
        if not READ_BYTES < size_bytes < LARGE_BYTES:
            return  # It has come with its message, or `Intake` says when to read it.
        counted_bytes = 0 if is_behind else size_bytes
        if self._counted_bytes < TURN_BYTES and connection not in self._served:
            self._serve(connection, counted_bytes)
        else:
            connection.hold(True)
            self._waiting.append((connection, counted_bytes))

    def _serve(self, connection: Connection, counted_bytes: int) -> None:
        if not self._served:
            asyncio.get_running_loop().call_soon(self._next_turn)
        self._served.add(connection)
        self._counted_bytes += counted_bytes

    def _next_turn(self) -> None:
        self._served, self._counted_bytes = set(), 0
        while self._waiting and self._counted_bytes < TURN_BYTES:
            connection, counted_bytes = self._waiting.popleft()
            connection.hold(False)
            self._serve(connection, counted_bytes)
