"""The factor by which timeouts are lengthened after several evictions in a row.

On a congested network every eviction moves data, which silences the next worker, and each new epoch breaks
off the transfers of the last. Nothing but longer timeouts ends that.
"""

from tailrace.protocol.timeouts import TIMEOUTS

STORM_EVICTIONS = 3
"""Timeouts double after this many evictions in a row with no result between them.

After a real fault, results resume and the count starts again.
"""
MAX_FACTOR = 8


class TimeoutFactor:
    def __init__(self) -> None:
        self._factor = 1
        self._in_a_row = self._evicted_at = self._raised_at = 0

    def factor(self, ticks: int) -> int:
        return self._factor if ticks - self._raised_at < TIMEOUTS.calm else 1

    def progressed(self) -> None:
        self._in_a_row = 0

    def evicted(self, ticks: int) -> None:
        """Counts the eviction of a worker that is alive, but could not reach other workers."""
        factor = self.factor(ticks)
        stormy = ticks - self._evicted_at < factor * TIMEOUTS.storm
        self._in_a_row, self._evicted_at = 1 + (self._in_a_row if stormy else 0), ticks
        if self._in_a_row >= STORM_EVICTIONS:
            self._factor, self._raised_at = min(MAX_FACTOR, 2 * factor), ticks
