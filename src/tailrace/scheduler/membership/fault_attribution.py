"""Who is to blame when workers that answer the scheduler cannot reach each other.

Workers that still hear each other form a side, and the largest side goes on. Counting disputes alone would
blame the root of the relay tree, which has a link to every worker that is cut off.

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
        contacts: Iterable[tuple[str, str]] = (),
        fed: Set[str] = frozenset(),
    ) -> None:
        """`history` has the recent disputes, these among them. `machines` has every worker that answered.

        `pairs` has the two holders of any data, and `contacts` each worker with a peer that it hears.
        `fed` has the workers that hear ranks.
        """
        self._disputes, self._machines = disputes, machines
        self._opponents: dict[str, set[str]] = defaultdict(set)
        for accuser, suspect in history:
            for one, other in ((accuser, suspect), (suspect, accuser)):
                apart = machines.get(other) != machines.get(one)
                self._opponents[one].add(machines.get(other, other) if apart else other)
        accused = {suspect for _, suspect in disputes}
        holders = [present for pair in pairs if (present := machines.keys() & pair)]
        self._sides = _sides_of(machines.keys(), contacts, disputes)

        def guilt(name: str) -> tuple[int, ...]:
            """Returns a sort key by which the smallest side's worker with the most opponents comes last.

            Nothing goes on without the only copies, so their holder, its machine and its side come first.
            Of two sides with as many machines, one that hears ranks comes first, whatever its workers.
            Ties go to the one whose machine is in dispute with the most, then to one with a benched
            neighbour, and then to a newcomer, which holds the least data.
            """
            beside, side = self._beside(name), self._sides[name]
            shared = set().union(*(self._opponents[other] for other in beside))
            tainted = not beside - {name} <= serving
            dispensable = [not any(each <= some for each in holders) for some in ({name}, beside, side)]
            weakness = -len({machines[other] for other in side}), fed.isdisjoint(side), -len(side)
            ties = len(shared), tainted, name in newcomers, name in accused
            return *dispensable, *weakness, len(self._opponents[name]), *ties

        self._parties = sorted(
            sorted({party for pair in disputes for party in pair}), key=guilt, reverse=True
        )
        self.culprit = self._parties[0]
        self.against = self._in_dispute_with({self.culprit}) - {self.culprit}
        self._neighbours = self._beside(self.culprit)
        self._outside = machines.keys() - self._neighbours

    def accomplices(self) -> set[str]:
        """The culprit's neighbours that are on its side, and have the same trouble with other machines."""
        if self.against.isdisjoint(self._outside):
            return set()
        others = self._neighbours & self._sides[self.culprit] - {self.culprit}
        return self._in_dispute_with(self._outside) & others

    def outsiders(self) -> set[str]:
        """The workers of every side that is in dispute with a side that goes on.

        There are none if nobody hears anybody, since the network may then merely be slow.
        """
        if all(len(side) == 1 for side in self._sides.values()):
            return set()
        staying: set[str] = set()
        outsiders: set[str] = set()
        for side in (self._sides[name] for name in reversed(self._parties)):
            if side.isdisjoint(staying | outsiders):
                (staying if staying.isdisjoint(self._in_dispute_with(side)) else outsiders).update(side)
        return outsiders

    def clears(self, name: str) -> bool:
        """Whether this worker may have been benched in the culprit's place."""
        if name in self._neighbours and self._outside:
            return False
        return len(self._opponents[name] - {self.culprit, self._machines[self.culprit]}) < 2

    def _beside(self, name: str) -> set[str]:
        return {other for other, machine in self._machines.items() if machine == self._machines[name]}

    def _in_dispute_with(self, some: Set[str]) -> set[str]:
        return {party for pair in self._disputes if not some.isdisjoint(pair) for party in pair}


def _sides_of(
    names: Set[str], contacts: Iterable[tuple[str, str]], disputes: Iterable[Dispute]
) -> dict[str, set[str]]:
    """Returns, for each worker, those that it is joined to by a chain of undisputed contacts."""
    sides, disputed = {name: {name} for name in names}, set(map(frozenset, disputes))
    for one, other in contacts:
        if {one, other} <= names and {one, other} not in disputed and other not in sides[one]:
            side = sides[one] | sides[other]
            sides |= dict.fromkeys(side, side)
    return sides
