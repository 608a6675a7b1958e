"""A worker's links stay within the open files that docs/operations.md asks for."""

import random

import pytest

from tests.simulated import users
from tests.simulated.scenario import Cluster
from tests.simulated.world import World


@pytest.mark.parametrize(("workers", "ranks", "priorities"), [(2, 40, 1), (2, 40, 3), (12, 12, 1)])
def test_a_worker_has_no_more_links_than_the_manual_allows_for(workers, ranks, priorities):
    """Only 8 of the manual's 256 further files are allowed, since more would hide any growth at this size."""
    world = World(random.Random(0))
    cluster, simulation = Cluster(world, workers), users.Simulation(world, ranks, 0.2)
    submitters = [cluster.submit(100 * (n + 1), ranks, ("total",), priority=n) for n in range(priorities)]
    assert world.run(20, lambda: all(submitter.done for submitter in submitters))
    simulation.start()
    assert world.run(20, lambda: simulation.position > 5 and cluster.is_repaired())
    most = 8 + 4 * workers + (2 + priorities) * ranks // workers
    assert max(len(node.ends) for node in cluster.workers) <= most
