"""When ranks are believed that their primary is out of reach.

On a full link a single TCP flow can back off for seconds while its neighbours carry on, and an eviction
would only send more through that link. So most of a worker's ranks have to agree, unless a link has
closed, or has been silent for longer than TCP can explain.
"""

from collections import defaultdict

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

    def uphold(self, rank: int, worker: str, needed: int, ticks: int) -> bool:
        """True once the needed number of ranks are complaining of the worker."""
        if len(self._upheld[rank]) >= CREDIT:
            return False
        self._latest[worker][rank] = ticks
        agreeing = [each for each, at in self._latest[worker].items() if ticks - at <= FRESH_TICKS]
        if len(agreeing) < needed:
            return False
        del self._latest[worker]
        for each in agreeing:
            self._upheld[each].add(worker)
        return True

    def forgive(self) -> None:
        self._upheld.clear()
