"""Placements and documents reach most workers through their peers."""

import random
from unittest import mock

import pytest

from tailrace.protocol.wire import differences
from tailrace.protocol.wire import messages as m
from tailrace.scheduler import broadcast
from tests.simulated import scenario, users
from tests.simulated.scenario import Cluster
from tests.simulated.seeds import mostly_slow
from tests.simulated.world import World

NAMES = ("total",)
DIRECT_BYTES = broadcast.DIRECT_BYTES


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
        self.world.kill(self.cluster.workers[1])
        assert self.world.run(20, self.cluster.is_repaired)

    def restart_scheduler(self):
        self.world.kill(self.cluster.scheduler)
        self.cluster.restart_scheduler()
        assert self.world.run(20, self.cluster.is_repaired)

    def add_worker(self):
        """That moves ranks."""
        self.cluster.add_worker()
        assert self.world.run(20, self.cluster.is_repaired)

    def traffic_of(self, event, *arguments):
        """The scheduler's messages and bytes."""
        self.cluster.scheduler.messages = self.cluster.scheduler.bytes = 0
        event(*arguments)
        return self.cluster.scheduler.messages, self.cluster.scheduler.bytes

    def traffic_of_events(self):
        events = [(self.submit, 200), (self.lose_worker,), (self.add_worker,), (self.restart_scheduler,)]
        return [self.traffic_of(*event) for event in events]

    def placements_during(self, event):
        """By the name of each worker: the size of the last placement that it gets."""
        sizes = {}

        def note(now, end, item):
            if type(item) is tuple and isinstance(item[0], m.Difference):
                sizes[end.node.name] = len(item[1])

        self.world.trace = note
        event()
        placement = self.cluster.scheduler.machine.placement
        assert all(node.machine.view.placement == placement for node in self.cluster.live_workers())
        return sizes


@pytest.fixture(autouse=True)
def narrow_tree(monkeypatch):
    monkeypatch.setattr(broadcast, "FAN_OUT", 2)
    monkeypatch.setattr(broadcast, "DIRECT_BYTES", 0)


def test_the_scheduler_s_bytes_for_an_event_grow_no_faster_than_the_cluster():
    pairs = zip(Running(8).traffic_of_events(), Running(32).traffic_of_events(), strict=True)
    growth = [large / small for (_, small), (_, large) in pairs]
    assert max(growth) <= 5, growth


def test_the_scheduler_s_messages_for_an_event_do_not_grow_with_the_ranks():
    pairs = zip(Running(6, 2).traffic_of_events(), Running(6, 32).traffic_of_events(), strict=True)
    growth = [many / few for (few, _), (many, _) in pairs]
    assert max(growth) <= 1.5, growth


def test_workers_get_only_what_has_changed_and_a_newcomer_gets_all():
    run = Running(48, ranks_a_worker=2)
    for event in (run.lose_worker, run.restart_scheduler, run.add_worker):
        sizes = run.placements_during(event)
        placement = run.cluster.scheduler.machine.placement
        whole_bytes = len(differences.between(b"", differences.encode(m.Amend(placement))))
        assert sizes.pop("worker48", whole_bytes) >= whole_bytes
        assert len(sizes) == 47 and max(sizes.values()) < whole_bytes / 2


@pytest.mark.parametrize("direct_bytes", [0, DIRECT_BYTES])
def test_a_small_change_comes_straight_from_the_scheduler(monkeypatch, direct_bytes):
    monkeypatch.setattr(broadcast, "DIRECT_BYTES", direct_bytes)
    run, kinds = Running(8), set()
    run.world.trace = lambda now, end, item: kinds.add(type(item[0]) if type(item) is tuple else None)
    run.lose_worker()
    assert (m.Pull in kinds) == (direct_bytes == 0)


def test_a_worker_whose_source_is_cut_off_asks_the_scheduler():
    run = Running(7, ranks_a_worker=1)
    scheduler, nodes = run.cluster.scheduler.machine, {node.name: node for node in run.cluster.workers}
    worker, source = list(scheduler._broadcast._sources.items())[-1]
    run.world.cuts |= {(nodes[worker], nodes[source])}
    run.cluster.submit(200, run.size, NAMES)
    epoch, store = scheduler.placement.epoch, nodes[worker].machine
    assert run.world.run(1.3, lambda: 200 in store.view.analyses)
    assert store.view.epoch == epoch


@pytest.mark.parametrize("seed", mostly_slow(range(30)))
def test_the_promises_hold_in_the_deepest_tree(seed):
    """The seeded faults again, with the workers in a chain."""
    with mock.patch.object(broadcast, "FAN_OUT", 1):
        assert scenario.BASIC.run(seed) == []
