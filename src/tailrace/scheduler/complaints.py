"""When ranks are believed that their primary is out of reach.

One rank's word is not enough at first. On a full link a single TCP flow can back off for seconds while its
neighbours carry on, and an eviction would only send more through that link.
"""

from collections import defaultdict

from tailrace.protocol.messages import Join

FRESH_TICKS = 6
"""A rank repeats its complaint more often than this."""
CREDIT = 2
"""A rank that can reach none of its primaries is itself the one that is cut off."""


class Complaints:
    def __init__(self) -> None:
        self._latest: dict[str, dict[int, int]] = defaultdict(dict)
        """By worker: the tick at which each rank last complained of it."""
        self._upheld: dict[int, set[str]] = defaultdict(set)
        """By rank: the workers that were charged on its word since all ranks were last present."""

    def uphold(self, join: Join, worker: str, its_ranks: int, ticks: int) -> bool:
        """True if most of the worker's ranks now complain, or this one has for too long."""
        if len(self._upheld[join.rank]) >= CREDIT:
            return False
        self._latest[worker][join.rank] = ticks
        ranks = [rank for rank, at in self._latest[worker].items() if ticks - at <= FRESH_TICKS]
        if not join.stalled and 2 * len(ranks) <= its_ranks:
            return False
        del self._latest[worker]
        for rank in ranks:
            self._upheld[rank].add(worker)
        return True

    def forgive(self) -> None:
        self._upheld.clear()
