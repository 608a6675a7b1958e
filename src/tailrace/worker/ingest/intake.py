"""Taking large pieces in a few at a time, so that tasks start on the first while the rest still come.

Read all at once, they would all be complete at the last moment, with the executors idle until then. More are
let in whenever those few do not fill the link. The highest priority goes first, and then the
earliest step.

Their senders, ranks and workers alike, may have only as much under way as keeps the link busy. Any more would
lie in the network's queues, in front of summaries, partial results and heartbeats.
"""

from asyncio import Future
from collections import deque
from collections.abc import Callable, Iterable, Mapping
from math import inf
from time import monotonic
from typing import NamedTuple

from tailrace.net.connection import Connection
from tailrace.protocol.state_machine import Link
from tailrace.protocol.wire.messages import Key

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
    priority: int

    @property
    def read_bytes(self) -> int:
        return min(self.size_bytes, self.connection.traffic.bytes_in - self.read_before_bytes)


class Intake:
    def __init__(
        self, connections: Mapping[Link, Connection], clock: Callable[[], float] = monotonic
    ) -> None:
        self.slowest_s = 0.0
        """How long a large piece may take to come. Every heartbeat to a rank says so."""
        self._slowest = (0.0, 0)
        """The longest that a piece has taken lately, and its rank."""
        self._connections, self._clock = connections, clock
        self._arrivals: dict[Link, _Arrival] = {}
        self._held: set[Link] = set()
        self._unready: dict[Link, Future[None]] = {}
        self._at_once = AT_ONCE
        self._bytes_per_s = BEST_BYTES_PER_S
        """The rate at which pieces have come lately. It only halves in a tick, so a pause costs little."""
        self._took_s: deque[float] = deque(maxlen=1)
        self._ended_bytes = 0
        self._ended_s = self._busy_since = 0.0
        self._completed = False
        """Whether a large piece has been completed since the last tick."""
        self._at_last_tick = self.totals()

    def totals(self) -> tuple[int, float]:
        """The bytes of pieces that have been read so far, and for how long any has been on its way."""
        size_bytes = self._ended_bytes + sum(arrival.read_bytes for arrival in self._arrivals.values())
        return size_bytes, self._ended_s + (self._clock() - self._busy_since if self._arrivals else 0.0)

    def take_slowest_rank(self) -> int:
        """The rank whose piece has taken the longest, since the last call if any has come since."""
        self._slowest = (0.0, self._slowest[1])
        return self._slowest[1]

    def expect(self, sizes: list[int]) -> None:
        """Resets the transfer times for a new placement's pieces. Two steps' worth of times are kept."""
        self._took_s = deque(maxlen=2 * len(sizes))
        self.slowest_s = sum(size for size in sizes if size >= LARGE_BYTES) / BEST_BYTES_PER_S

    def begin(self, link: Link, key: Key, size_bytes: int, priority: int = 0) -> None:
        connection, now = self._connections[link], self._clock()
        if not self._arrivals:
            self._busy_since, self._completed = now, True
        self._arrivals[link] = _Arrival(
            key, size_bytes, connection, now, connection.traffic.bytes_in, priority
        )
        if size_bytes >= LARGE_BYTES:
            self._throttle()
            self._limit_windows({link} - self._held)  # Holding a link has limited its window already.

    def hold_until(self, link: Link, ready: Future[None]) -> None:
        """Reads nothing from the link, whatever it is bringing, until its buffer is ready."""
        self._unready[link] = ready
        ready.add_done_callback(lambda _: self._throttle())
        self._throttle()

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
            self._throttle()

    def tick(self, link_bytes_per_s: float) -> None:
        """Adjusts how many large pieces are read at once, so that they fill the link.

        A link of unknown capacity counts as filled while pieces are being completed.
        """
        for link in self._arrivals.keys() - self._connections.keys():
            self._forget(link, self._arrivals[link].read_bytes)
        before, self._at_last_tick = self._at_last_tick, self.totals()
        size_bytes, busy_s = self._at_last_tick[0] - before[0], self._at_last_tick[1] - before[1]
        if link_bytes_per_s == inf:
            filled = self._completed
        else:
            filled = size_bytes >= FILLED_SHARE * link_bytes_per_s * busy_s
        if filled and busy_s:
            self._at_once = max(AT_ONCE, self._at_once - 1)
        elif self._held and not self._unready:
            self._at_once *= 2
        for link in (
            self._held & self._connections.keys()
        ):  # They are silent only because this worker is not reading.
            self._connections[link].heard = True
        self._completed = False
        self._throttle()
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
        """Divides the rate among the links that are being read. A held one gets the least window."""
        share = self._bytes_per_s / max(1, len(self._arrivals.keys() - self._held))
        for link in links:
            self._connections[link].limit_window(0 if link in self._held else share)

    def _forget(self, link: Link, read_bytes: int) -> None:
        del self._arrivals[link]
        self._ended_bytes += read_bytes
        if not self._arrivals:
            self._ended_s += self._clock() - self._busy_since

    def _throttle(self) -> None:
        turns = {
            link: (-arrival.priority, arrival.key.step)
            for link, arrival in self._arrivals.items()
            if arrival.size_bytes >= LARGE_BYTES
        }
        held = set(sorted(turns, key=turns.__getitem__)[self._at_once :])
        self._unready = {link: ready for link, ready in self._unready.items() if not ready.done()}
        held.update(self._unready)
        changed, self._held = (held ^ self._held) & self._connections.keys(), held
        self._limit_windows(changed & self._arrivals.keys())
        for link in changed:
            self._connections[link].hold(link in held)
