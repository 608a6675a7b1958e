"""Which of the waiting ranks belong together, and whether they make a run."""

from collections import defaultdict
from collections.abc import Collection, Iterable
from functools import cached_property
from itertools import filterfalse, islice, starmap
from operator import attrgetter
from typing import NamedTuple, TypeAlias

from tailrace.protocol.arrays.assembly import assemble_packed
from tailrace.protocol.arrays.declaration import faults_of, name_ranks
from tailrace.protocol.control.endings import UNSURE_FILE
from tailrace.protocol.state.legs import NO_LEG, Leg
from tailrace.protocol.state_machine import Link
from tailrace.protocol.wire.documents import Run
from tailrace.protocol.wire.messages import LAUNCH_VARIABLE, SIMULATION_VARIABLE, Join, Wait

_MUST_AGREE = {
    "size": "their number",
    "first_step": "first_step",
    "leg_end": "the step before which they call redistribute",
}
"""Attributes of a `Join`, each with the words for it."""
Listings: TypeAlias = dict[tuple[str, str, int | None], Join]
"""By simulation, launch id and first process: a join that lists the processes of that communicator."""
SEPARATE_PROCESSES = Wait(
    "the other ranks to join from the same process, since no known launcher has started them all and they "
    f"have no name: if they are separate processes, run `export {LAUNCH_VARIABLE}=$(uuidgen)` before each "
    "start of the simulation, or give all its ranks the same `launch=`"
)


class CohortKey(NamedTuple):
    """What the ranks of one cohort have in common."""

    run: Leg
    """The run that they come from, if any."""
    simulation: str
    launch_id: str
    first_process: int | None


class Roll(NamedTuple):
    """What some ranks say, as sets. Those merge far more quickly than their joins can be read again."""

    ranks: set[int]
    questions: set[tuple[int, str, int, int | None]]
    """What a verdict depends on: each rank's number and instance, its redistributions and its leg's end."""
    opinions: set[tuple[int | None, ...]]
    """The values of the attributes that they must agree on."""

    @staticmethod
    def of(joins: Collection[Join]) -> "Roll":
        return Roll(
            {join.rank for join in joins},
            {(join.rank, join.instance, join.redistributions, join.leg_end) for join in joins},
            set(map(attrgetter(*_MUST_AGREE), joins)),
        )

    @staticmethod
    def merged(rolls: Iterable["Roll"]) -> "Roll":
        return Roll(*starmap(set.union, zip(*rolls, strict=True)))


def listings_of(joins: Iterable[Join]) -> Listings:
    return {(join.simulation, join.launch_id, join.place.first): join for join in joins if join.place.strides}


class Communicators:
    """The communicators that some ranks have given. A rank that gave none goes with the one that lists it."""

    def __init__(self, listings: Listings) -> None:
        self._listings = listings
        self.outline = {key: (join.place.strides, join.size) for key, join in listings.items()}
        """Communicators with the same outline sort any ranks in the same way."""

    @cached_property
    def _firsts(self) -> dict[tuple[str, str, int, int | None], int | None]:
        return {
            (simulation, launch_id, rank, process): first
            for (simulation, launch_id, first), join in self._listings.items()
            for rank, process in enumerate(islice(join.place.processes(), join.size))
        }

    def by_origin(self, joins: dict[Link, Join]) -> dict[CohortKey, dict[Link, Join]]:
        claimed = set(map(attrgetter("cohort", "simulation", "launch_id", "place.first"), joins.values()))
        if len(claimed) == 1 and not (self._listings and any(first is None for *_, first in claimed)):
            return {CohortKey(*claimed.pop()): joins}  # This usual case is several times as quick.
        found: dict[CohortKey, dict[Link, Join]] = defaultdict(dict)
        for link, join in joins.items():
            names = join.simulation, join.launch_id
            first = self._firsts.get((*names, join.rank, join.place.process), join.place.first)
            found[CohortKey(join.cohort, *names, first)][link] = join
        return found


def line_up(joins: list[Join], roll: Roll) -> list[Join] | Wait:
    """Returns one join for each rank, in their order, or why these are not a whole simulation.

    While the ranks are arriving and nothing is wrong, their roll alone gives the answer.
    """
    instances: dict[int, str] = {}
    has_repeats = len(roll.ranks) < len(roll.questions)
    for join in joins if has_repeats else ():
        if instances.setdefault(join.rank, join.instance) != join.instance:
            return Wait(
                f"two processes claim to be rank {join.rank}: if they belong to different simulations, "
                f"give each its own {SIMULATION_VARIABLE} or {LAUNCH_VARIABLE}",
                fatal=True,
            )
    for attribute, words in _MUST_AGREE.items() if len(roll.opinions) > 1 else ():
        if sides := _disagreement(joins, attribute):
            return Wait(f"the ranks disagree on {words}: {sides}", fatal=True)
    size = joins[0].size
    if max(roll.ranks) >= size:
        return Wait(f"rank {max(roll.ranks)} is not one of {size} ranks", fatal=True)
    if len(roll.ranks) < size and joins[0].place.is_lone_process and not joins[0].cohort:
        return SEPARATE_PROCESSES
    if len(roll.ranks) < size:
        action = (
            "join" if joins[0].leg_end is None else "call redistribute, and hand over the steps before it"
        )
        return Wait(f"{name_ranks(filterfalse(roll.ranks.__contains__, range(size)))} to {action}")
    by_rank = {join.rank: join for join in sorted(joins, key=attrgetter("redistributions"))}
    ordered = [by_rank[rank] for rank in range(size)]
    is_listed = any(join.place.strides for join in ordered)
    if size > 1 and not is_listed and any(join.place.is_ambiguous for join in ordered):
        return Wait(
            f"these {size} ranks are only part of their launch, and may belong to several simulations: "
            f"give each simulation a name of its own in {SIMULATION_VARIABLE}",
            fatal=True,
        )
    if sides := _disagreement(ordered, "redistributions"):  # The slower ranks may yet catch up.
        return Wait(f"all ranks to call redistribute equally often; the count is {sides}")
    if _disagreement(ordered, "unsure_files"):
        return Wait(UNSURE_FILE, fatal=True)
    return ordered


def _disagreement(joins: list[Join], attribute: str) -> str:
    """Lists the attribute's values with their ranks, if there are several. None is no opinion."""
    if len(set(map(attrgetter(attribute), joins)) - {None}) <= 1:
        return ""
    opinions: dict[int, list[int]] = defaultdict(list)
    for join in joins:
        if (value := getattr(join, attribute)) is not None:
            opinions[value].append(join.rank)
    return "; ".join(f"{value} on {name_ranks(ranks)}" for value, ranks in opinions.items())


def make_run(ordered: list[Join]) -> Run | Wait:
    """Returns the run of a whole simulation, still without an id, or the mistake in its declarations."""
    faults = None
    if ordered[0].faults is not None:
        faults = {name: fault for join in ordered[::-1] for name, fault in (join.faults or {}).items()}
    try:
        layouts = assemble_packed(
            [join.declared for join in ordered], faults, [join.left_over for join in ordered]
        )
    except (ValueError, IndexError) as error:  # The latter comes only from numbers that no bridge has packed.
        return Wait(str(error), fatal=True)
    return Run(
        NO_LEG,
        layouts,
        [join.instance for join in ordered],
        [join.buffer_bytes for join in ordered],
        min(join.put_timeout_s for join in ordered),
        [join.machine for join in ordered],
        ordered[0].first_step,
        is_sequel=bool(ordered[0].cohort),
        simulation=ordered[0].simulation,
        redistributions=ordered[0].redistributions,
        may_repeat=ordered[0].may_repeat and not ordered[0].cohort,
        first_time=ordered[0].first_time,
        launch_id=ordered[0].launch_id,
        follows=ordered[0].follows,
        faults=None if faults is None else faults | faults_of(layouts),
        steering=ordered[0].steering,
        listener=ordered[0].listener,
        accepted_before=max(join.accepted for join in ordered),  # Some ranks hear a verdict late.
        is_paced=ordered[0].is_paced,
    )
