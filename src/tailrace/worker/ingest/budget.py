"""How many granted bytes may be on their way to a worker. This module does no I/O.

It takes a round trip's worth of the rate to keep a path full, and whatever is granted beyond that lies in a
queue. The **round trip** is from a grant to its first byte. It includes busy ranks and other programs'
queues, so it changes. But it must not include the queue that workers cause, or each would make that longer
for the others without end. So it is measured only in a **lull**, for which all workers cut their budgets at
the same moments of the wall clock.
"""

from collections.abc import Callable
from math import inf

from tailrace.net.sockets import QUEUE_S

LEAST_GRANT_BYTES = 16 << 10
"""A body of up to this size shows no progress until it is whole."""
HEADROOM = 1.25
"""A budget holds this many round trips, since a lull measures only the quickest."""
SLOW_BYTES_PER_S, SLOW_QUEUE_BYTES = 1e6, 64 << 10
"""Up to this rate, a worker adds so many bytes to the queue."""
QUEUE_EXPONENT = 0.8
"""Its part of the queue grows more slowly than its rate, which evens out the workers that share a hop."""
LULL_EVERY_S, LULL_S = 2.0, 0.2
LULL_SHARE = 0.7
"""A lull's budget holds this much of a round trip. So one that was taken too long is soon corrected."""
LONGEST_ADDED_S, MOST_ADDED_BYTES = 0.1, 512 << 10
"""The most that a lull may add to TCP's round trip. It bounds the queue if the workers' clocks disagree.

A slow worker may add the time of those bytes, or another program's deep queue would crowd it out.
"""


class PathBudget:
    def __init__(self, wall_clock: Callable[[], float]) -> None:
        self.bytes_per_s = 8 * LEAST_GRANT_BYTES / QUEUE_S
        self.least_round_trip_s = 0.0
        """What TCP has measured on the nearest link."""
        self._wall_clock = wall_clock
        self._measured_s, self._measured_lull = 0.0, -inf
        """The round trip, and the number of the latest lull that has measured one."""
        self._sample_bytes, self._sample_s = 0, 0.0
        self._was_idle = True
        self._is_new = True
        """Whether the rate has doubled with every sample. Until it stops, there is no queue, and no lull."""

    @property
    def round_trip_s(self) -> float:
        """It halves for each lull in which the worker was idle."""
        missed = max(0.0, self._wall_clock() // LULL_EVERY_S - self._measured_lull - 1)
        added_s = max(LONGEST_ADDED_S, MOST_ADDED_BYTES / max(self.bytes_per_s, SLOW_BYTES_PER_S))
        measured_s = min(self._measured_s, self.least_round_trip_s + added_s)
        return max(QUEUE_S, self.least_round_trip_s, measured_s * float(0.5**missed))

    @property
    def full_bytes(self) -> int:
        queue_bytes = SLOW_QUEUE_BYTES * max(1.0, self.bytes_per_s / SLOW_BYTES_PER_S) ** QUEUE_EXPONENT
        return int(HEADROOM * self.round_trip_s * self.bytes_per_s + queue_bytes)

    @property
    def size_bytes(self) -> int:
        """The most that may be on its way now."""
        if self._is_lull():
            return max(LEAST_GRANT_BYTES, int(LULL_SHARE * self.round_trip_s * self.bytes_per_s))
        if self._was_idle:  # The rate may be from a time when other workers had left the hop to this one.
            return max(LEAST_GRANT_BYTES, int(self.round_trip_s * self.bytes_per_s))
        return self.full_bytes

    def note_idle(self) -> None:
        self._was_idle = True

    def note_answer(self, delay_s: float) -> None:
        """The first byte of a grant has come, this long after it. Outside a lull it can only shorten.

        A lull in which the rank or this worker lacked a core is so corrected by the next quick answer.
        """
        lull, since_s = divmod(self._wall_clock() - delay_s, LULL_EVERY_S)
        if delay_s < self._measured_s if lull == self._measured_lull else since_s < LULL_S:
            self._measured_s, self._measured_lull = delay_s, lull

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
        return not self._is_new and self._wall_clock() % LULL_EVERY_S < LULL_S + later_s
