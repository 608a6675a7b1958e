"""Which workers may fail together.

A failure group is what one fault may take away: a rack, or a machine that lies in no named rack. The two
copies of anything lie in different groups, memory is reserved for the loss of one group, stand-in schedulers
are spread over groups, and the sides of a cut are weighed by their groups.

The groups depend on who else is there. Nothing survives the loss of the only rack, so in that case each of
its machines is a group.
"""

from collections.abc import Iterable, Sequence
from functools import lru_cache
from operator import attrgetter
from typing import Literal, NamedTuple

from tailrace.protocol.control.placement import Member


class FailureGroup(NamedTuple):
    kind: Literal["rack", "machine"]
    name: str


def failure_groups(members: Sequence[Member]) -> list[FailureGroup]:
    """The group of each worker, in a cluster of these workers."""
    return list(_groups(tuple(map(attrgetter("machine"), members)), tuple(map(attrgetter("rack"), members))))


@lru_cache(4)
def _groups(machine_names: tuple[str, ...], rack_names: tuple[str, ...]) -> list[FailureGroup]:
    """One failover asks a dozen times about the same workers."""
    places = list(zip(machine_names, rack_names, strict=True))
    machines = {name: FailureGroup("machine", name) for name in set(machine_names)}
    if len(machines) == 1:  # Racks can divide a machine only if it is alone, as in a drill.
        return [FailureGroup("rack", rack) if rack else machines[machine] for machine, rack in places]
    with_racks = machines | _racks_by_machine(places)
    by_machine = with_racks if len(set(with_racks.values())) > 1 else machines
    return [by_machine[machine] for machine in machine_names]


def groups_by_id(members: Sequence[Member]) -> dict[str, FailureGroup]:
    return dict(zip((member.id for member in members), failure_groups(members), strict=True))


def with_both_copies(groups: Sequence[FailureGroup], standbys: Iterable[int]) -> set[FailureGroup]:
    """The groups that hold both a worker and its standby."""
    return {groups[worker] for worker, standby in enumerate(standbys) if groups[worker] == groups[standby]}


def worst_loss(groups: Sequence[FailureGroup]) -> str:
    """In a word, the most that workers in these groups can lose to one fault and still go on."""
    if not 1 < len(set(groups)) < len(groups):
        return "worker"
    return "rack" if any(group.kind == "rack" for group in groups) else "machine"


def _racks_by_machine(places: Iterable[tuple[str, str]]) -> dict[str, FailureGroup]:
    """A machine lies in the rack that any of its workers names. Racks that share a machine count as one."""
    racks: dict[str, str] = {}
    merged_into: dict[str, str] = {}

    def merged(rack: str) -> str:
        while rack in merged_into:
            rack = merged_into[rack]
        return rack

    for machine, rack in places:
        if rack and (known := racks.setdefault(machine, rack)) != rack:
            first, *others = sorted({merged(known), merged(rack)})
            merged_into |= dict.fromkeys(others, first)
    return {machine: FailureGroup("rack", merged(rack)) for machine, rack in racks.items()}
