"""Keeps each rank's primary off the rank's own machine, where workers and ranks share several machines.

A piece's second copy is the rank's buffer, so one fault would otherwise take both.
"""

from collections.abc import Sequence

import numpy as np
from numpy.typing import ArrayLike

from tailrace.protocol.control.placement import NO_SPEED, Placement

SIZE_TOLERANCE = 0.05
"""Two ranks trade primaries only if their loads differ by no more than this share."""


def apart(placement: Placement, loads: ArrayLike, rank_machines: Sequence[str]) -> list[int]:
    """Returns the primaries. Ranks of like loads trade theirs, which keeps the balance, and the rest move."""
    hosts = [_host(member.machine) for member in placement.members]
    numbers = {host: number for number, host in enumerate(hosts)}
    by_name = {name: numbers.get(_host(name), -1) for name in set(rank_machines)}
    if len(set(by_name.values()) - {-1}) < 2:
        return placement.primaries
    order = np.argsort(loads, kind="stable")
    sizes, owners = 1.0 + np.array(loads)[order], np.array(placement.primaries)[order]
    homes = np.array([by_name[name] for name in rank_machines])[order]
    places, weights = np.array([numbers[host] for host in hosts]), np.array(placement.weights)
    for machine in np.unique(homes[homes == places[owners]]).tolist():
        is_own, is_held = homes == machine, places[owners] == machine
        others = np.flatnonzero(~(is_own | is_held))
        own = np.flatnonzero(is_own & is_held)[: len(others)]
        # Each takes the first of the others that is large enough, and that no earlier one has taken.
        turns = np.arange(len(own))
        first = np.searchsorted(sizes[others], (1 - SIZE_TOLERANCE) * sizes[own])
        taken = np.minimum(np.maximum.accumulate(first - turns), len(others) - len(own)) + turns
        fits = abs(sizes[others[taken]] - sizes[own]) <= SIZE_TOLERANCE * sizes[own]
        own, partners = own[fits], others[taken][fits]
        owners[own], owners[partners] = owners[partners], owners[own]
    is_left = homes == places[owners]
    held = np.bincount(owners, sizes * ~is_left, len(hosts))
    for rank in np.flatnonzero(is_left)[::-1].tolist():
        if len(able := np.flatnonzero((places != homes[rank]) & (weights > NO_SPEED))):
            owners[rank] = able[((held[able] + sizes[rank]) / weights[able]).argmin()]
        held[owners[rank]] += sizes[rank]
    return [*owners[np.argsort(order)].tolist()]


def _host(name: str) -> str:
    """Slurm names a machine without its domain."""
    return name.partition(".")[0]
