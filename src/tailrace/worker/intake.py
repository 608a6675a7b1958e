"""Taking large pieces in a few at a time, so that tasks start on the first while the rest still come.

Read all at once, they would all be complete at the last moment, with the executors idle until then.
"""

from collections import deque
from time import monotonic

from tailrace.net.connection import Connection

LARGE_BYTES = 4 << 20
AT_ONCE = 3
BEST_BYTES_PER_S = 4e9
"""About the most that a store takes in while its executors work."""


class Intake:
    def __init__(self) -> None:
        self._queue: list[Connection] = []
        self._began: dict[Connection, float] = {}
        self._took_s: deque[float] = deque(maxlen=1)
        self._least_s = 0.0
        self._flowing = False

    @property
    def slowest_s(self) -> float:
        return max(self._took_s, default=self._least_s)

    def expect(self, sizes: list[int]) -> None:
        """A new placement brings other pieces. Times are kept for two steps' worth of them."""
        self._took_s = deque(maxlen=2 * len(sizes))
        self._least_s = sum(size for size in sizes if size >= LARGE_BYTES) / BEST_BYTES_PER_S
        self._began.clear()

    def begin(self, connection: Connection, size_bytes: int) -> None:
        if size_bytes >= LARGE_BYTES:
            self._flowing = self._flowing or not self._queue
            self._queue.append(connection)
            self._began[connection] = monotonic()
            connection.hold(len(self._queue) > AT_ONCE)

    def end(self, connection: Connection) -> None:
        if connection in self._began:
            self._took_s.append(monotonic() - self._began.pop(connection))
        if connection in self._queue:
            self._queue.remove(connection)
            self._flowing = True
            for waiting in self._queue[:AT_ONCE]:
                waiting.hold(False)

    def tick(self) -> None:
        """If nothing was completed, the senders are the limit, or gone, and all may send at once."""
        for connection in self._queue:
            connection.heard = connection.heard or self._flowing  # Its silence is this worker's doing.
            if not self._flowing:
                connection.hold(False)
        if not self._flowing:
            self._queue.clear()
        self._flowing = False
