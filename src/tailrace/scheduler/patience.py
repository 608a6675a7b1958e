"""How much longer than usual a silence is borne.

On a congested network every eviction moves data, which silences the next worker, and each new epoch breaks
off the transfers of the last. Nothing but longer timeouts ends that.
"""

STORM_TICKS = 40
"""Shorter than a first bench and a suspicion together, so that one bad worker never makes a storm."""
STORM_EVICTIONS = 3
CALM_TICKS = 600
MAX_FACTOR = 16


class Patience:
    def __init__(self) -> None:
        self._in_a_row = self._evicted_at = 0

    def factor(self, ticks: int) -> int:
        if ticks - self._evicted_at > CALM_TICKS:
            return 1
        return min(MAX_FACTOR, 1 << max(0, self._in_a_row + 1 - STORM_EVICTIONS))

    def evicted(self, ticks: int) -> None:
        """For a worker that is alive, and was only at odds with others."""
        stormy = ticks - self._evicted_at <= STORM_TICKS or self.factor(ticks) > 1
        self._in_a_row, self._evicted_at = 1 + (self._in_a_row if stormy else 0), ticks
