"""Weighing the two sides of a cut by their failure groups."""

from collections import Counter
from collections.abc import Sequence, Set
from fractions import Fraction

from tailrace.protocol.control.failure_groups import failure_groups
from tailrace.protocol.control.placement import Member


def is_majority(members: Sequence[Member], workers: Set[str]) -> bool:
    """Whether these workers are more than half of the members.

    Each failure group counts as one, split evenly among its workers, so the loss of one machine or rack is
    never a majority unless it is the only one.
    """
    groups = failure_groups(members)
    sizes = Counter(groups)
    here = Counter(group for member, group in zip(members, groups, strict=True) if member.id in workers)
    return 2 * sum(Fraction(count, sizes[group]) for group, count in here.items()) > len(sizes)


def lacks_half(side: Sequence[Member], others: Sequence[Member]) -> bool:
    """Whether the others are in as many further failure groups as this side has."""
    groups = failure_groups([*side, *others])
    here = set(groups[: len(side)])
    return len(set(groups) - here) >= len(here)


def may_be_cut_off(side: Sequence[Member], silent: Sequence[Member], able_stand_ins: Set[str]) -> bool:
    """Whether a single fault, a cut around the scheduler's own side, may be why the others stay silent.

    That side is then one failure group, and none of the others has a stand-in that would have taken over.
    """
    groups = failure_groups([*side, *silent])
    is_alone = len(set(groups[: len(side)])) == 1 and groups[0] not in groups[len(side) :]
    return is_alone and bool(silent) and able_stand_ins.isdisjoint(member.id for member in silent)
