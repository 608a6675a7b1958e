"""Placements and documents reach most workers through their peers."""

import random
from unittest import mock

import pytest

from tailrace.scheduler import broadcast
from tests.simulated import scenario, users
from tests.simulated.scenario import Cluster
from tests.simulated.world import World

NAMES = ("total",)


class Running:
    """A cluster with a simulation and one job. Its scheduler sends large messages to two workers only."""

    def __init__(self, workers, ranks_a_worker=8):
        self.world = world = World(random.Random(workers), delay_s=0.0005)
        self.size = ranks_a_worker * workers
        self.cluster = Cluster(world, workers)
        self.simulation = users.Simulation(world, self.size, period_s=1.0)
        self.submit(100)

    def submit(self, job):
        submitter = self.cluster.submit(job, self.size, NAMES)
        assert self.world.run(20, lambda: submitter.done and self.simulation.nodes[-1].machine.admitted)

    def lose_worker(self):
        self.world.kill(self.cluster.workers[-1])
        assert self.world.run(20, self.cluster.is_repaired)

    def restart_scheduler(self):
        self.world.kill(self.cluster.scheduler)
        self.cluster.restart_scheduler()
        assert self.world.run(20, self.cluster.is_repaired)

    def bytes_for(self, event, *arguments):
        self.cluster.scheduler.bytes = 0
        event(*arguments)
        return self.cluster.scheduler.bytes


@pytest.fixture(autouse=True)
def narrow_tree(monkeypatch):
    monkeypatch.setattr(broadcast, "FAN_OUT", 2)


def test_the_scheduler_s_bytes_for_an_event_grow_no_faster_than_the_cluster():
    def costs(workers):
        run = Running(workers)
        events = [(run.submit, 200), (run.lose_worker,), (run.restart_scheduler,)]
        return [run.bytes_for(*event) for event in events]

    growth = [large / small for small, large in zip(costs(8), costs(32), strict=True)]
    assert max(growth) <= 5, growth


def test_a_worker_whose_source_is_cut_off_asks_the_scheduler():
    run = Running(7, ranks_a_worker=1)
    scheduler, nodes = run.cluster.scheduler.machine, {node.name: node for node in run.cluster.workers}
    worker, source = list(broadcast.sources(scheduler.placement).items())[-1]
    run.world.cuts |= {(nodes[worker], nodes[source])}
    run.cluster.submit(200, run.size, NAMES)
    epoch, store = scheduler.placement.epoch, nodes[worker].machine
    assert run.world.run(1.3, lambda: 200 in store.view.analyses)
    assert store.view.epoch == epoch


def violations(seeds):
    """The seeded faults again, with the workers in a chain."""
    with mock.patch.object(broadcast, "FAN_OUT", 1):
        return {seed: found for seed in seeds if (found := scenario.run(seed))}


def test_the_promises_hold_in_the_deepest_tree():
    assert violations(range(30)) == {}
