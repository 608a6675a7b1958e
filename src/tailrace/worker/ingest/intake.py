"""The pieces that are on their way to a worker: how fast they come, and when `grants.py` looks at them."""

import asyncio
from collections import deque
from collections.abc import Callable, Mapping
from math import inf
from time import monotonic
from typing import NamedTuple

from tailrace.net.connection import Connection
from tailrace.net.stream.parsing import READ_BYTES
from tailrace.protocol.state_machine import Link
from tailrace.protocol.wire.messages import Key
from tailrace.worker.ingest.floods import Floods
from tailrace.worker.ingest.grants import POLL_S, Grants

LARGE_BYTES = 4 << 20
BEST_BYTES_PER_S = 4e9
"""About the most that a store takes in while its executors work."""


class _Arrival(NamedTuple):
    key: Key
    size_bytes: int
    connection: Connection
    began_at: float
    read_before_bytes: int

    @property
    def read_bytes(self) -> int:
        return min(self.size_bytes, self.connection.traffic.bytes_in - self.read_before_bytes)


class Intake:
    def __init__(
        self,
        connections: Mapping[Link, Connection],
        clock: Callable[[], float] = monotonic,
        working_s: Callable[[], float] = float,
    ) -> None:
        """`working_s` is as in `Pump`."""
        self.grants = Grants(clock, working_s)
        self._floods = Floods(self.grants, clock)
        self.slowest_s = 0.0
        """How long a large piece may take to come. Every heartbeat to a rank says so."""
        self._slowest = (0.0, 0)
        """The longest that a piece has taken lately, and its rank."""
        self._connections, self._clock, self._working_s = connections, clock, working_s
        self._arrivals: dict[Link, _Arrival] = {}
        self._unready: set[Link] = set()
        self._is_granting = False
        self._took_s: deque[float] = deque(maxlen=1)
        self._ended_bytes = self._small_bytes = 0
        self._ended_s = self._busy_since = 0.0
        self._at_last_tick = (0, 0.0, working_s())

    @property
    def is_busy(self) -> bool:
        return bool(self._arrivals or self._unready) or self.grants.is_busy

    def totals(self) -> tuple[int, float]:
        """The bytes of pieces that have been read so far, and for how long any has been on its way."""
        size_bytes = self._ended_bytes + self._small_bytes
        size_bytes += sum(arrival.read_bytes for arrival in self._arrivals.values())
        return size_bytes, self._ended_s + (self._clock() - self._busy_since if self._arrivals else 0.0)

    def take_slowest_rank(self) -> int:
        """The rank whose piece has taken the longest, since the last call if any has come since."""
        self._slowest = (0.0, self._slowest[1])
        return self._slowest[1]

    def expect(self, sizes: list[int]) -> None:
        """Resets the transfer times for a new placement's pieces. Two steps' worth of times are kept."""
        self._took_s = deque(maxlen=2 * len(sizes))
        self.slowest_s = sum(size for size in sizes if size >= LARGE_BYTES) / BEST_BYTES_PER_S
        self.grants.expect(sum(sizes))

    def attach(self, link: Link) -> None:
        """The link has turned out to be a rank's bulk link."""
        self._connections[link].asks = self.hear_request
        self.grants.add_rank(self._connections[link])
        self._grant_soon()

    def hear_request(self, connection: Connection) -> None:
        self.grants.ask(connection)
        self._grant_soon()

    def begin(self, link: Link, key: Key, size_bytes: int) -> None:
        connection = self._connections[link]
        if size_bytes <= READ_BYTES or connection.has_payload:
            self._small_bytes += size_bytes
            return
        now = self._clock()
        if not self._arrivals:
            self._busy_since = now
        self._arrivals[link] = _Arrival(key, size_bytes, connection, now, connection.traffic.bytes_in)

    def hold_until(self, link: Link, ready: asyncio.Future[None]) -> None:
        """Reads nothing from the link, whatever it is bringing, until its buffer is ready."""
        connection = self._connections[link]

        def go_on(_: object) -> None:
            self._unready.discard(link)
            connection.hold(False)

        self._unready.add(link)
        connection.hold(True)
        ready.add_done_callback(go_on)

    def end(self, link: Link) -> None:
        if (arrival := self._arrivals.get(link)) is None:
            return
        self._forget(link, arrival.size_bytes)
        took_s = self._clock() - arrival.began_at
        self._slowest = max(self._slowest, (took_s, arrival.key.partition))
        if arrival.size_bytes >= LARGE_BYTES:
            self._took_s.append(took_s)
            self.slowest_s = max(self._took_s, default=self.slowest_s)

    def tick(self) -> None:
        for link in self._arrivals.keys() - self._connections.keys():
            self._forget(link, self._arrivals[link].read_bytes)
        self.grants.keep(self._connections.values())
        total_bytes, total_s = self.totals()
        before, self._at_last_tick = (
            self._at_last_tick,
            (total_bytes - self._small_bytes, total_s, self._working_s()),
        )
        size_bytes, busy_s, working_s = (
            now - then for now, then in zip(self._at_last_tick, before, strict=True)
        )
        self._floods.tick(
            self._connections.values(), self._busy_since if self._arrivals else None, total_bytes
        )
        self.grants.watch_free(size_bytes, busy_s - working_s)
        self._grant_soon()
        # These are silent only because of this worker.
        unready = filter(None, map(self._connections.get, self._unready))
        for connection in (*self.grants.waiting(ranks=True), *unready):
            connection.heard = not connection.is_hopeless

    def limit_windows(self, link_bytes_per_s: float) -> None:
        """Divides the link's capacity, once that is known, among the results and states that are coming.

        They have no grants, since results of no declared size would pass the memory limit while they wait.
        """
        if link_bytes_per_s < inf:
            # Only a link's first message says whether it has grants.
            ungranted = (
                own for own in self._connections.values() if own.traffic.messages_in and not own.asks
            )
            coming = [own for own in ungranted if own.is_in_transfer]
            for connection in coming:
                connection.limit_window(link_bytes_per_s / len(coming))

    def waiting_workers(self) -> set[Link]:
        """The links on which other workers lack a grant. They have not stalled, but show no life either."""
        waiting = self.grants.waiting(ranks=False)
        return {link for link, own in self._connections.items() if own in waiting} if waiting else set()

    def _forget(self, link: Link, read_bytes: int) -> None:
        del self._arrivals[link]
        self._ended_bytes += read_bytes
        if not self._arrivals:
            self._ended_s += self._clock() - self._busy_since

    def _grant_soon(self, delay_s: float = 0.0) -> None:
        if self.grants.is_busy and not self._is_granting:
            self._is_granting = True
            asyncio.get_running_loop().call_later(delay_s, self._grant)

    def _grant(self) -> None:
        self._is_granting = False
        self.grants.advance()
        self._grant_soon(POLL_S)
