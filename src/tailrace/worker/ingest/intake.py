"""The pieces that are on their way to a worker: how fast they come, and which come first.

Large ones come a few at a time, so that tasks start on the first while the rest still come. More are let in
whenever those few do not fill the link. The highest priority goes first, and then the earliest step.

Their senders, ranks and workers alike, may have only as much under way as keeps the link busy. Any more would
lie in the network's queues, in front of summaries, partial results and heartbeats. TCP's windows see to that
on a calm link, and grants on a full one (`grants.py`).
"""

import asyncio
from collections import deque
from collections.abc import Callable, Iterable, Mapping
from heapq import nsmallest
from math import inf
from time import monotonic
from typing import NamedTuple

from tailrace.net.connection import Connection
from tailrace.net.sockets import QUEUE_S
from tailrace.net.stream.parsing import READ_BYTES
from tailrace.protocol.state_machine import Link
from tailrace.protocol.wire.messages import Key
from tailrace.worker.ingest.grants import POLL_S, Grants

LARGE_BYTES = 4 << 20
AT_ONCE = 3
FILLED_SHARE = 0.75
"""The link counts as filled while it carries this share of its capacity."""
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
        self.slowest_s = 0.0
        """How long a large piece may take to come. Every heartbeat to a rank says so."""
        self._slowest = (0.0, 0)
        """The longest that a piece has taken lately, and its rank."""
        self._connections, self._clock, self._working_s = connections, clock, working_s
        self._arrivals: dict[Link, _Arrival] = {}
        self._in_line: dict[Link, tuple[int, int]] = {}
        """The large pieces, each with its place in the order."""
        self._first: set[Link] = set()
        """Those of them whose turn it is. The others get the least window."""
        self._unready: set[Link] = set()
        self._is_granting = False
        self._at_once = AT_ONCE
        self._bytes_per_s = BEST_BYTES_PER_S
        """The rate at which pieces have come lately. It only halves in a tick, so a pause costs little."""
        self._took_s: deque[float] = deque(maxlen=1)
        self._ended_bytes = self._small_bytes = 0
        self._ended_s = self._busy_since = 0.0
        self._completed = False
        """Whether a large piece has been completed since the last tick."""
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
        self._connections[link].asks = self._hear_request
        self.grants.add(self._connections[link])

    def begin(self, link: Link, key: Key, size_bytes: int) -> None:
        """The link's `turn` must be that of the piece."""
        connection = self._connections[link]
        if size_bytes <= READ_BYTES or connection.has_payload:
            self._small_bytes += size_bytes
            return
        now = self._clock()
        if not self._arrivals:
            self._busy_since, self._completed = now, True
        self._arrivals[link] = _Arrival(key, size_bytes, connection, now, connection.traffic.bytes_in)
        if size_bytes >= LARGE_BYTES:
            self._in_line[link] = (-connection.turn.priority, key.step)
            self._limit_windows(self._take_turns() | {link})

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
            self._completed = True
            self._limit_windows(self._take_turns())

    def tick(self, link_bytes_per_s: float) -> None:
        """Adjusts how many large pieces are read at once, so that they fill the link.

        A link of unknown capacity counts as filled while pieces are being completed.
        """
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
        self.grants.watch_calm(size_bytes, busy_s - working_s)
        self._grant_soon()
        if link_bytes_per_s == inf:
            filled = self._completed
        else:
            filled = size_bytes >= FILLED_SHARE * link_bytes_per_s * busy_s
        if filled and busy_s:
            self._at_once = max(AT_ONCE, self._at_once - 1)
        elif self._at_once < len(self._arrivals) and not self._unready:
            self._at_once *= 2
        # These are silent only because of this worker.
        for connection in (*self.grants.waiting(), *filter(None, map(self._connections.get, self._unready))):
            connection.heard = not connection.is_hopeless
        self._completed = False
        self._take_turns()
        if busy_s:
            self._bytes_per_s = max(size_bytes / busy_s, self._bytes_per_s / 2)
        self._limit_windows(self._arrivals)
        if link_bytes_per_s < inf:
            self._limit_other_windows(link_bytes_per_s)

    def _limit_other_windows(self, link_bytes_per_s: float) -> None:
        """Divides the link's capacity among states and the like, which may come far faster than pieces."""
        others = [
            connection
            for link, connection in self._connections.items()
            if connection.is_in_transfer and link not in self._arrivals
        ]
        for connection in others:
            connection.limit_window(link_bytes_per_s / len(others))

    def _limit_windows(self, links: Iterable[Link]) -> None:
        """Divides the rate among the pieces that do not wait for their turn.

        A link that obeys grants may get the whole budget, so its window must hold that.
        """
        share = self._bytes_per_s / max(1, len(self._arrivals) - len(self._in_line) + len(self._first))
        whole = max(self._bytes_per_s, self.grants.budget.full_bytes / QUEUE_S)
        for link in links:
            connection = self._arrivals[link].connection
            if not self.grants.is_calm and connection.asks:
                connection.limit_window(whole)
            else:
                connection.limit_window(0 if link in self._in_line and link not in self._first else share)

    def _forget(self, link: Link, read_bytes: int) -> None:
        del self._arrivals[link]
        self._in_line.pop(link, None)
        self._first.discard(link)
        self._ended_bytes += read_bytes
        if not self._arrivals:
            self._ended_s += self._clock() - self._busy_since

    def _take_turns(self) -> set[Link]:
        """Returns the links whose turns have begun or ended."""
        before, self._first = (
            self._first,
            set(nsmallest(self._at_once, self._in_line, self._in_line.__getitem__)),
        )
        return before ^ self._first

    def _hear_request(self, connection: Connection) -> None:
        self.grants.ask(connection)
        self._grant_soon()

    def _grant_soon(self, delay_s: float = 0.0) -> None:
        if self.grants.is_busy and not self._is_granting:
            self._is_granting = True
            asyncio.get_running_loop().call_later(delay_s, self._grant)

    def _grant(self) -> None:
        self._is_granting = False
        self.grants.advance(self._at_once)
        self._grant_soon(POLL_S)
