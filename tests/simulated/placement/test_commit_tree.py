"""A coordinator hears of its pipeline's states and failures through a tree."""

import random
from collections import Counter

import pytest

from tailrace.protocol.wire import messages as m
from tailrace.worker.results import commit_tree
from tests.checker.judge import judge
from tests.checker.records import Record
from tests.simulated import scenario, users
from tests.simulated.scenario import Cluster
from tests.simulated.world import World


@pytest.mark.parametrize("count", [1, 2, 16, 17, 100, 257, 4095])
def test_every_worker_reaches_any_root_in_three_hops_over_few_links(count):
    links = set()
    for root in {0, count - 1, *random.Random(count).choices(range(count), k=8)}:
        parents = {worker: commit_tree.parent_of(worker, root, count) for worker in range(count)}
        assert parents.pop(root) is None
        level = set(parents)
        for _ in range(3):
            level = {parents[worker] for worker in level} - {root}
        assert level == set()
        for worker in (root, count // 2, count - 1):
            below = [child for child, parent in parents.items() if parent == worker]
            assert sorted(commit_tree.children_of(worker, root, count)) == below
        links |= set(map(frozenset, parents.items()))
    assert all(found <= 45 for found in Counter(worker for link in links for worker in link).values())


def test_a_coordinator_hears_once_a_step_from_each_of_its_children(monkeypatch):
    monkeypatch.setattr(commit_tree, "BASE", 3)
    world, size, steps, heard = World(random.Random(0), delay_s=0.0005), 54, 4, Counter()

    def count_saved(now, end, item):
        heard[end.node.name] += type(item) is tuple and isinstance(item[0], m.Saved)

    world.trace = count_saved
    cluster, simulation = Cluster(world, 27), users.Simulation(world, size, period_s=0.2)
    submitter = cluster.submit(100, size, ("chunked",))
    assert world.run(20, lambda: submitter.done and simulation.nodes[-1].machine.admitted)
    (reader,) = cluster.read(100, ("chunked",))
    simulation.last_step = steps
    simulation.start()
    assert world.run(20, lambda: reader.done and all(simulation.closed))
    assert judge(Record(simulation.logs(), [reader.reading]), users.models(size, [*range(steps)])) == []
    assert (max(heard.values()), heard.total()) == (6 * steps, 26 * steps)


@pytest.mark.parametrize("seed", [*range(6), *range(scenario.EXTENDED, scenario.EXTENDED + 6)])
def test_the_promises_hold_in_the_deepest_tree(monkeypatch, seed):
    monkeypatch.setattr(commit_tree, "BASE", 2)
    assert scenario.run(seed) == []
