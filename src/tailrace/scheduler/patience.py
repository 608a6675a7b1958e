"""How much longer than usual a silence is borne.

On a congested network every eviction moves data, which silences the next worker, and each new epoch breaks
off the transfers of the last. Nothing but longer timeouts ends that.
"""

STORM_TICKS = 30
"""No longer than a first bench, so that faults which each follow the last one's repair make no storm."""
STORM_EVICTIONS = 3
CALM_TICKS = 600
MAX_FACTOR = 8


class Patience:
    def __init__(self) -> None:
        self._factor = 1
        self._in_a_row = self._evicted_at = self._raised_at = 0

    def factor(self, ticks: int) -> int:
        return self._factor if ticks - self._raised_at < CALM_TICKS else 1

    def evicted(self, ticks: int) -> None:
        """For a worker that is alive, and was only at odds with others."""
        factor = self.factor(ticks)
        stormy = ticks - self._evicted_at < (2 * factor - 1) * STORM_TICKS  # Patience itself spaces them out.
        self._in_a_row, self._evicted_at = 1 + (self._in_a_row if stormy else 0), ticks
        if self._in_a_row >= STORM_EVICTIONS:
            self._factor, self._raised_at = min(MAX_FACTOR, 2 * factor), ticks
