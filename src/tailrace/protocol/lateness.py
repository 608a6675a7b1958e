"""Which excuses count: those of a worker that is not much later than the others.

On full cores every worker falls behind, and evicting one only gives the others more to do. A worker that is
late alone holds up others which have the time for its work, so its silences count as anybody's do.
The exception is a worker that may hold the only copy of something, since the others cannot go on without it.
"""

from collections import Counter, deque
from collections.abc import Iterable, Mapping, Sequence, Set
from statistics import median_low

from tailrace.protocol.control.jobs import FOREVER
from tailrace.protocol.control.placement import Member
from tailrace.protocol.timeouts import TIMEOUTS

MUCH_LATER = 2
"""An excused worker has lost at most this many times the usual number of ticks, and one timeout's more."""


def sole_holders(pairs: Iterable[tuple[str, str]], present: Set[str]) -> set[str]:
    """The workers that are left alone of these pairs of holders."""
    return {name for pair in pairs if len(left := present & set(pair)) == 1 for name in left}


class Lateness:
    def __init__(self) -> None:
        self.much_later: Set[str] = frozenset()
        """The ids of the workers that have lately lost far more ticks than the others."""
        self._recent: deque[Mapping[str, int]] = deque([{}] * TIMEOUTS.stall)
        """The excuses of each recent tick."""
        self._lost_ticks = Counter[str]()
        """Their sum, by the worker's id."""

    def sift(
        self, excuses: Mapping[str, int], serving: Sequence[Member], needed: Set[str]
    ) -> Mapping[str, int]:
        """Takes each tick's excuses, and returns those that count. Those of the `needed` workers all do."""
        self._recent.append(excuses)
        if (oldest := self._recent.popleft()) or excuses:
            self._lost_ticks += Counter(excuses)
            self._lost_ticks -= Counter(oldest)
            usual_ticks = median_low([self._lost_ticks[member.id] for member in serving] or [FOREVER])
            most_ticks = MUCH_LATER * usual_ticks + TIMEOUTS.suspect
            self.much_later = {name for name, ticks in self._lost_ticks.items() if ticks > most_ticks}
        return {
            name: ticks for name, ticks in excuses.items() if name in needed or name not in self.much_later
        }
