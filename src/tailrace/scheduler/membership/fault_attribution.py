"""Who is to blame when workers that answer the scheduler cannot reach each other.

The workers of one machine share its links. So they count as one opponent, and may be blamed together.
"""

from collections import defaultdict
from collections.abc import Collection, Iterable, Mapping, Set
from typing import TypeAlias

Dispute: TypeAlias = tuple[str, str]
"""An accuser and its suspect."""


class Blame:
    def __init__(
        self,
        disputes: Collection[Dispute],
        history: Iterable[Dispute],
        machines: Mapping[str, str],
        serving: Set[str],
        newcomers: Set[str],
        pairs: Iterable[tuple[str, str]] = (),
    ) -> None:
        """`history` has the recent disputes, these among them. `machines` has every worker that answered.

        `pairs` has the two holders of any data.
        """
        self._disputes, self._machines = disputes, machines
        self._opponents: dict[str, set[str]] = defaultdict(set)
        for accuser, suspect in history:
            for one, other in ((accuser, suspect), (suspect, accuser)):
                apart = machines.get(other) != machines.get(one)
                self._opponents[one].add(machines.get(other, other) if apart else other)
        accused = {suspect for _, suspect in disputes}
        holders = [present for pair in pairs if (present := machines.keys() & pair)]

        def guilt(name: str) -> tuple[int, ...]:
            """Returns a sort key by which the worker in dispute with the most others comes last.

            Nothing goes on without the only copies, so their holder and its machine come first in any case.
            Ties go to the one whose machine is in dispute with the most, then to one with a benched
            neighbour, and then to a newcomer, which holds the least data.
            """
            beside = self._beside(name)
            shared = set().union(*(self._opponents[other] for other in beside))
            tainted = not beside - {name} <= serving
            dispensable = {name} not in holders, not any(each <= beside for each in holders)
            ties = len(shared), tainted, name in newcomers, name in accused
            return *dispensable, len(self._opponents[name]), *ties

        self.culprit = max(sorted({party for pair in disputes for party in pair}), key=guilt)
        self.against = self._in_dispute_with({self.culprit}) - {self.culprit}
        self._neighbours = self._beside(self.culprit)
        self._outside = machines.keys() - self._neighbours

    def accomplices(self) -> set[str]:
        """The culprit's neighbours that have the same trouble with other machines."""
        if self.against.isdisjoint(self._outside):
            return set()
        return self._in_dispute_with(self._outside) & self._neighbours - {self.culprit}

    def clears(self, name: str) -> bool:
        """Whether this worker may have been benched in the culprit's place."""
        if name in self._neighbours and self._outside:
            return False
        return len(self._opponents[name] - {self.culprit, self._machines[self.culprit]}) < 2

    def _beside(self, name: str) -> set[str]:
        return {other for other, machine in self._machines.items() if machine == self._machines[name]}

    def _in_dispute_with(self, some: Set[str]) -> set[str]:
        return {party for pair in self._disputes if not some.isdisjoint(pair) for party in pair}
