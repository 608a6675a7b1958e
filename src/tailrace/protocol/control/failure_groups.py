"""Which workers may fail together.

A failure group is what one fault may take away: a rack, or a machine that lies in no named rack. The two
copies of anything lie in different groups, memory is reserved for the loss of one group, stand-in schedulers
are spread over groups, and the sides of a cut are weighed by their groups.

The groups depend on who else is there. Nothing survives the loss of the only rack, so in that case each of
its machines is a group.
"""

from collections.abc import Iterable, Sequence
from typing import Literal, NamedTuple

from tailrace.protocol.control.placement import Member


class FailureGroup(NamedTuple):
    kind: Literal["rack", "machine"]
    name: str


def failure_groups(members: Sequence[Member]) -> list[FailureGroup]:
    """The group of each worker, in a cluster of these workers."""
    machines = {name: FailureGroup("machine", name) for name in {member.machine for member in members}}
    if len(machines) == 1:  # Racks can divide a machine only if it is alone, as in a drill.
        return [
            FailureGroup("rack", member.rack) if member.rack else machines[member.machine]
            for member in members
        ]
    with_racks = machines | _racks_by_machine(members)
    by_machine = with_racks if len(set(with_racks.values())) > 1 else machines
    return [by_machine[member.machine] for member in members]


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


def _racks_by_machine(members: Iterable[Member]) -> dict[str, FailureGroup]:
    """A machine lies in the rack that any of its workers names. Racks that share a machine count as one."""
    racks: dict[str, str] = {}
    merged_into: dict[str, str] = {}

    def merged(rack: str) -> str:
        while rack in merged_into:
            rack = merged_into[rack]
        return rack

    for member in members:
        if member.rack and (known := racks.setdefault(member.machine, member.rack)) != member.rack:
            first, *others = sorted({merged(known), merged(member.rack)})
            merged_into |= dict.fromkeys(others, first)
    return {machine: FailureGroup("rack", merged(rack)) for machine, rack in racks.items()}
