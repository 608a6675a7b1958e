"""Decides, as a job is compiled, which calls may have a generator's own numbers. See `generators`."""

import secrets
from collections.abc import Hashable, Iterable, Mapping
from dataclasses import dataclass, field
from weakref import WeakSet

from tailrace.executor.copies.noise.generators import Claim, Right
from tailrace.executor.copies.noise.kinds import Origin
from tailrace.executor.copies.taking import Copy

REPEATED = "repeated"
"""The place of a task that several partitions repeat. It is meant to give all of them the same value."""
_SUBMITTED: dict[Origin, WeakSet[Copy]] = {}
"""For each generator without a seed: the calls that got its own numbers in this process' first job."""


@dataclass
class _Use:
    """What all pipelines must agree on about one call."""

    salt: int = field(default_factory=lambda: secrets.randbits(63))
    pipelines: set[str] = field(default_factory=set)
    is_spread: bool = False


class Rights:
    """Those of one job. Its pipelines cannot hear of each other's draws, so one of them gets each right."""

    def __init__(self) -> None:
        self._holders: dict[Origin, set[Copy]] = {}
        self._uses: dict[Copy, _Use] = {}
        self.pipeline = ""
        """The name of the one that is being compiled."""
        self.has_changed = False
        """Whether a later pipeline has changed an earlier one's claims, so that it must be compiled again."""

    def claims_for(self, places: Mapping[Copy, set[Hashable]]) -> dict[Copy, list[Claim]]:
        """For each of one pipeline's copies: a claim for each generator, from where the copy runs."""
        for copy in places:
            use = self._uses.setdefault(copy, _Use())
            use.pipelines.add(self.pipeline)
            use.is_spread |= len(places[copy]) > 1
            self.has_changed |= len(use.pipelines) > 1
        confined = [copy for copy in places if len(places[copy]) == 1]
        shared = {}
        for origin in {origin for copy in confined for origin in copy.origins}:
            rivals = {copy for copy in confined if origin in copy.origins}
            where = set[Hashable]().union(*(places[copy] for copy in rivals))
            has_right = len(where) == 1 and self._grant(origin, rivals)
            may_reseed = origin.is_unseeded and REPEATED not in where
            is_spent = may_reseed and rivals.isdisjoint(_SUBMITTED.get(origin, rivals))
            shared[origin] = Right() if has_right and not is_spent else None

        def claim(copy: Copy, origin: Origin) -> Claim:
            use, is_rival = self._uses[copy], copy in confined and copy in self._holders.get(origin, ())
            return Claim(
                shared[origin] if is_rival else None,
                origin.is_unseeded and REPEATED not in places[copy],
                use.salt if origin.is_unseeded else 0,
                len(use.pipelines) > 1,
                use.is_spread,
            )

        return {copy: [claim(copy, origin) for origin in copy.origins] for copy in places}

    def note_submitted(self) -> None:
        for origin, holders in self._holders.items():
            note_spent([origin], holders)

    def _grant(self, origin: Origin, rivals: set[Copy]) -> bool:
        """The first pipeline gets it, unless a later one is likelier to draw. Either choice is safe."""
        holders = self._holders.setdefault(origin, rivals)
        if any(copy.names_a_draw for copy in rivals) and not any(copy.names_a_draw for copy in holders):
            self._holders[origin], self.has_changed = rivals, True
        return not rivals.isdisjoint(self._holders[origin])


def claims_of_recipe(recipe: Copy) -> list[Claim]:
    """Notes that a recipe is submitted. A claim is void if an earlier job has had the generator."""
    claims = [
        Claim(None if origin in _SUBMITTED else Right(), origin.is_unseeded) for origin in recipe.origins
    ]
    note_spent(recipe.origins)
    return claims


def note_spent(origins: Iterable[Origin], holders: Iterable[Copy] = ()) -> None:
    """Only these calls may still have those generators' own numbers. A seed serves any number of jobs."""
    for origin in origins:
        if origin.is_unseeded:
            _SUBMITTED.setdefault(origin, WeakSet(holders))
