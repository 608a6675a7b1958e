"""Taking large pieces in: in threads, because one core cannot keep up with 16 ranks, and a few at a time.

Read all at once, they would all be complete at the last moment, with the executors idle until then.
"""

from collections import deque
from collections.abc import Callable, Coroutine
from typing import Any

from tailrace.net.connection import Connection

LARGE_BYTES = 4 << 20
AT_ONCE = 2


class Intake:
    def __init__(self, spawn: Callable[[Coroutine[Any, Any, None]], None]) -> None:
        self._spawn = spawn
        self._waiting: deque[Connection] = deque()
        self._active = 0
        self._flowing = False

    def begin(self, connection: Connection, size_bytes: int) -> None:
        if size_bytes >= LARGE_BYTES:
            self._flowing = self._flowing or not self._active
            connection.hold()
            self._waiting.append(connection)
            self._admit(AT_ONCE - self._active)

    def tick(self) -> None:
        """If nothing was completed, the senders are the limit, or gone, and all may send at once."""
        for connection in self._waiting:
            connection.heard = True  # Its silence is this worker's doing.
        if not self._flowing:
            self._admit(len(self._waiting))
        self._flowing = False

    def _admit(self, count: int) -> None:
        for _ in range(min(count, len(self._waiting))):
            self._active += 1
            self._spawn(self._fill(self._waiting.popleft()))

    async def _fill(self, connection: Connection) -> None:
        await connection.fill()
        self._active -= 1
        self._flowing = True
        self._admit(AT_ONCE - self._active)
