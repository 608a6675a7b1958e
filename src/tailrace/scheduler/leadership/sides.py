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
