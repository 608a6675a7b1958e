"""Where ranks and workers share machines, no rank's primary is on its own."""

import numpy as np
import pytest

from tailrace.protocol.control.placement import Member, Placement
from tailrace.scheduler.placement.assignment import UNPLACED, primaries
from tailrace.scheduler.placement.neighbours import apart


def placed(before, loads, ranks, workers):
    members, weights = [Member("", "", machine, 0) for machine in workers], [1.0] * len(workers)
    return apart(
        Placement(1, members, primaries=primaries(before, loads, weights), weights=weights), loads, ranks
    )


@pytest.mark.parametrize("machines", [2, 3, 32])
@pytest.mark.parametrize("spread", [0, 0.3])
def test_no_primary_shares_its_ranks_machine_and_the_loads_are_even(machines, spread):
    ranks = [f"n{rank // 32}.example.org" for rank in range(32 * machines)]
    workers = [f"n{worker // 2}" for worker in range(2 * machines)]
    loads = 1000 * np.random.default_rng(0).lognormal(0, spread, len(ranks))
    loads[::32] *= 10 if spread else 1
    owners = placed([UNPLACED] * len(ranks), loads, ranks, workers)
    assert not any(rank.startswith(f"{workers[owner]}.") for rank, owner in zip(ranks, owners, strict=True))
    assert np.bincount(owners, loads).max() <= (1 + spread) * loads.sum() / len(workers)
    assert spread or placed(owners, loads, ranks, workers) == owners


def test_ranks_that_are_all_on_one_machine_use_its_workers_too():
    assert placed([0, 1], [1, 1], ["a", "a"], ["a", "b"]) == [0, 1]
