"""A coordinator hears of its pipeline's states and failures through a tree."""

import random
from collections import Counter, defaultdict

import pytest

from tailrace.protocol.wire import messages as m
from tailrace.worker.results import commit_tree
from tests.checker.judge import judge
from tests.checker.records import Record
from tests.simulated import scenario, users
from tests.simulated.scenario import Cluster
from tests.simulated.world import World

SIZE, STEPS = 54, 4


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


def run_on_27_workers(monkeypatch, name):
    """Returns the record, and for each kind of message how many went from whom to whom."""
    monkeypatch.setattr(commit_tree, "BASE", 3)
    world, sent = World(random.Random(0), delay_s=0.0005), defaultdict(Counter)

    def count(now, end, item):
        if type(item) is tuple:
            sent[type(item[0])][end.other.node.name, end.node.name] += 1

    world.trace = count
    cluster, simulation = Cluster(world, 27), users.Simulation(world, SIZE, period_s=0.2)
    submitter = cluster.submit(100, SIZE, (name,))
    assert world.run(20, lambda: submitter.done and simulation.nodes[-1].machine.admitted)
    (reader,) = cluster.read(100, (name,))
    simulation.last_step = STEPS
    simulation.start()
    assert world.run(20, lambda: reader.done and all(simulation.closed))
    return Record(simulation.logs(), [reader.reading]), sent


def most_senders(pairs):
    return max(Counter(receiver for _, receiver in pairs).values())


def test_a_coordinator_hears_of_the_states_once_a_step_from_each_of_its_children(monkeypatch):
    record, sent = run_on_27_workers(monkeypatch, "chunked")
    assert judge(record, users.models(SIZE, [*range(STEPS)])) == []
    assert (list(sent[m.Saved].values()), most_senders(sent[m.Saved])) == ([STEPS] * 26, 6)
    assert {pair[::-1] for pair in sent[m.NextState]} == sent[m.Saved].keys()


def test_a_result_that_has_a_part_from_every_worker_comes_up_the_tree(monkeypatch):
    record, sent = run_on_27_workers(monkeypatch, "gathered")
    assert judge(record, users.models(SIZE, [*range(STEPS)])) == []
    assert most_senders(sent[m.Routed]) == 6


@pytest.mark.parametrize("number", range(6))
@pytest.mark.parametrize(
    ("kind", "first_seed"), [(scenario.BASIC, 0), (scenario.EXTENDED, 1_000_000)], ids=["basic", "extended"]
)
def test_the_promises_hold_in_the_deepest_tree(monkeypatch, kind, first_seed, number):
    monkeypatch.setattr(commit_tree, "BASE", 2)
    assert kind.run(first_seed + number) == []
