"""Weighing the two sides of a cut by their machines."""

from collections import Counter
from collections.abc import Sequence, Set
from fractions import Fraction

from tailrace.protocol.control.placement import Member


def is_majority(members: Sequence[Member], workers: Set[str]) -> bool:
    """Whether these workers are more than half of the members.

    Each machine counts as one, split evenly among its workers, so the loss of one machine is never a majority
    unless it is the only one.
    """
    sizes = Counter(member.machine for member in members)
    here = Counter(member.machine for member in members if member.id in workers)
    return 2 * sum(Fraction(count, sizes[machine]) for machine, count in here.items()) > len(sizes)


def lacks_half(side: Sequence[Member], others: Sequence[Member]) -> bool:
    """Whether the others are on as many further machines as this side has."""
    here = {member.machine for member in side}
    return len({member.machine for member in others} - here) >= len(here)
