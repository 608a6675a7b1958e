"""The pairs of machines between which a link has damaged every try. All their workers count as cut apart.

A faulty card or cable serves every worker of its machine. It passes most small messages, so heartbeats and
probes show neither the fault nor its end. The cut therefore lasts for a time, which doubles at each relapse.
"""

from collections import defaultdict
from collections.abc import Iterable
from itertools import product

from tailrace.protocol.control.placement import Member
from tailrace.protocol.timeouts import TIMEOUTS
from tailrace.scheduler.membership.outages import Outage
from tailrace.scheduler.membership.serving import Pair


class DamagedPaths:
    def __init__(self) -> None:
        self._outages: dict[frozenset[str], Outage] = {}
        """By the two machines."""

    def add(self, one: Member, other: Member, ticks: int) -> bool:
        """Returns whether this begins a cut between the two workers' machines."""
        self._outages = {path: outage for path, outage in self._outages.items() if outage.is_recent(ticks)}
        before = self._outages.get(path := frozenset((one.machine, other.machine)), Outage())
        if len(path) == 1 or before.holds(ticks):
            return False
        self._outages[path] = Outage(ticks, max(TIMEOUTS.damaged_path, 2 * before.hold_ticks))
        return True

    def cuts(self, members: Iterable[Member], ticks: int) -> set[Pair]:
        if not (paths := [sorted(path) for path, outage in self._outages.items() if outage.holds(ticks)]):
            return set()
        ids: dict[str, list[str]] = defaultdict(list)
        for member in members:
            ids[member.machine].append(member.id)
        return {pair for one, other in paths for pair in product(ids[one], ids[other])}
