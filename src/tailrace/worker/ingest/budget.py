"""How many granted bytes may be on their way to a worker. This module does no I/O.

It takes a round trip's worth of the rate to keep a path full, and whatever is granted beyond that lies in a
queue. The **round trip** is from a grant to its first byte. It includes busy ranks and other programs'
queues, so it changes. But it must not include the queue that workers cause, or each would make that longer
for the others without end. So it is measured only in a **lull**, for which all workers cut their budgets at
the same moments. They agree on those by a clock of their own. It begins at the scheduler's time of day,
which each hears before it gets any work. Their heartbeats carry it, in case it drifts.
"""

from collections.abc import Callable
from math import inf

from tailrace.protocol.state_machine import TICK_S

LEAST_GRANT_BYTES = 16 << 10
"""A body of up to this size shows no progress until it is whole."""
LEAST_ROUND_TRIP_S, LONGEST_ROUND_TRIP_S = 0.02, 0.4
"""The least covers the time between two looks at the links. The longest leaves time between two lulls."""
HEADROOM = 1.25
"""A budget holds this many round trips, since a lull measures only the quickest."""
SLOW_BYTES_PER_S, SLOW_QUEUE_BYTES = 1e6, 64 << 10
"""Up to this rate, a worker adds so many bytes to the queue."""
QUEUE_EXPONENT = 0.8
"""Its part of the queue grows more slowly than its rate, which evens out the workers that share a hop."""
LULL_EVERY_S, LULL_S = 2.0, 0.2
"""A lull lasts longer by the time that it takes to drain the round trips that it cuts."""
LULL_SHARE = 0.7
"""A lull's budget holds this much of a round trip. So one that was taken too long is soon corrected."""


class PathBudget:
    def __init__(self, clock: Callable[[], float]) -> None:
        self.bytes_per_s = 8 * LEAST_GRANT_BYTES / LEAST_ROUND_TRIP_S
        self._clock, self._began_at = clock, clock()
        self._measured_s, self._measured_lull = 0.0, -inf
        """The round trip, and the number of the latest lull that has measured one."""
        self._sample_bytes, self._sample_s = 0, 0.0
        self._was_idle = True
        self._is_new = True
        """Whether the rate has doubled with every sample. Until it stops, there is no queue, and no lull."""

    @property
    def shared_s(self) -> float:
        """The time by the clock of the lulls."""
        return self._clock() - self._began_at

    def hear_clock(self, shared_s: float) -> None:
        """Follows the worker whose clock is furthest ahead. So a heartbeat that was delayed does no harm."""
        self._began_at = min(self._began_at, self._clock() - shared_s)

    @property
    def round_trip_s(self) -> float:
        return min(max(LEAST_ROUND_TRIP_S, self._measured_s), LONGEST_ROUND_TRIP_S)

    @property
    def patience_s(self) -> float:
        """An answer that takes longer than this is late."""
        return TICK_S + 2 * self.round_trip_s

    @property
    def size_bytes(self) -> int:
        """The most that may be on its way now."""
        path_bytes = self.round_trip_s * self.bytes_per_s
        if self._is_lull():
            return max(LEAST_GRANT_BYTES, int(LULL_SHARE * path_bytes))
        if self._was_idle:  # The rate may be from a time when other workers had left the hop to this one.
            return max(LEAST_GRANT_BYTES, int(path_bytes))
        queue_bytes = SLOW_QUEUE_BYTES * max(1.0, self.bytes_per_s / SLOW_BYTES_PER_S) ** QUEUE_EXPONENT
        return int(HEADROOM * path_bytes + queue_bytes)

    def note_idle(self) -> None:
        self._was_idle = True

    def note_answer(self, delay_s: float) -> None:
        """The first byte of a grant has come, this long after it. Outside a lull it can only shorten.

        A lull in which the rank or this worker lacked a core is so corrected by the next quick answer.
        """
        lull, since_s = divmod(self.shared_s - delay_s, LULL_EVERY_S)
        if since_s < LULL_S and lull != self._measured_lull:
            self._measured_s, self._measured_lull = delay_s, lull
        self._measured_s = min(self._measured_s, delay_s)

    def note_bytes(self, size_bytes: int, seconds: float, longest_s: float) -> None:
        """Takes the rate over a whole budget. It at most doubles each time, or falls to a quarter."""
        if self._is_lull(self.round_trip_s):
            return
        self._sample_bytes += size_bytes
        self._sample_s += seconds
        if self._sample_s and (self._sample_bytes >= self.size_bytes or self._sample_s >= longest_s):
            before, latest = self.bytes_per_s, self._sample_bytes / self._sample_s
            self.bytes_per_s = min(2 * before, max(before / 4, latest, 1.0))
            self._sample_bytes, self._sample_s, self._was_idle = 0, 0.0, False
            self._is_new &= latest >= 2 * before

    def _is_lull(self, later_s: float = 0.0) -> bool:
        lull_s = LULL_S + (HEADROOM - LULL_SHARE) * self.round_trip_s
        return not self._is_new and self.shared_s % LULL_EVERY_S < lull_s + later_s
