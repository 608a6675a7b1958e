"""Ranks follow the workers' capacity. A model of each worker's link and cores stands in for its gauge."""

from collections import Counter
from math import inf
from unittest import mock

import pytest

from tailrace.protocol.control.step_timings import NAMED_WORKERS, StepTiming, TimingSummary
from tailrace.scheduler import rebalance
from tests.checker.judge import USED
from tests.simulated import scenario, story, users

WORKERS, RANKS = 4, 16
PIECE_BYTES, PERIOD_S, WINDOW_S = 100, 5.0, 2.0
ORDINARY = 200.0
"""Bytes a second, so that an ordinary worker takes 2 s over its four ranks."""


def keep_measuring(world, nodes, measure):
    for node in nodes():
        store = node.machine
        if store.running and store.view.serving:
            store.timing = measure(node.name, store.view)
    world.after(WINDOW_S, keep_measuring, world, nodes, measure)


class Measured(story.Story):
    def __init__(self):
        super().__init__(WORKERS)
        self.links, self.cores, self.senders = {}, {}, {}
        """Bytes a second, where they are not ordinary. Senders are by rank."""
        self.costs = {}
        """By rank: the extra seconds that its tasks take."""
        self.first_epoch = self.scheduler.epochs
        keep_measuring(self.world, self.cluster.live_workers, self._measure)

    def _measure(self, name, view):
        size_bytes, link = PIECE_BYTES * len(view.ranks), self.links.get(name, ORDINARY)
        slowest = min(view.ranks, key=lambda rank: self.senders.get(rank, inf), default=0)
        transfer_s = max(size_bytes / link, PIECE_BYTES / self.senders.get(slowest, inf))
        tasks_s = size_bytes / self.cores.get(name, 2 * ORDINARY) + sum(
            self.costs.get(r, 0) for r in view.ranks
        )
        speed = view.placement.speeds[view.me]
        return StepTiming(view.me, speed, size_bytes, PERIOD_S, transfer_s, link, tasks_s, slowest)

    @property
    def moves(self):
        return self.scheduler.epochs - self.first_epoch

    def ranks_of(self, name):
        return Counter(self.primary(rank).name for rank in range(RANKS))[name]


@pytest.fixture
def run():
    """Its ranks all have pieces of one size."""
    with mock.patch.object(story, "SIZE", RANKS), users.rows_by_rank(1):
        yield Measured()


@pytest.mark.parametrize(("part", "rate", "left"), [("links", 60, 1), ("cores", 100, 2), ("links", 5, 0)])
def test_a_slow_worker_is_relieved_once_and_gets_its_ranks_back(run, part, rate, left):
    getattr(run, part)["worker1"] = rate
    run.world.run(18)
    assert (run.ranks_of("worker1"), run.moves) == (left, 1)
    getattr(run, part).clear()
    run.world.run(10)
    assert (run.ranks_of("worker1"), run.moves) == (4, 2)
    assert run.scheduler.membership.evictions == 0
    assert {got.status for got in run.results} <= set(USED)
    assert not run.finish()


def test_nothing_moves_for_small_differences_or_for_ranks_that_send_slowly(run):
    run.links |= {"worker0": 0.85 * ORDINARY, "worker2": 1.2 * ORDINARY}
    run.senders[5] = PIECE_BYTES / (2 * PERIOD_S)
    run.world.run(20)
    assert run.moves == 0
    machine = run.scheduler.registry.run.machines[5]
    assert run.scheduler.registry.admission.reasons.bottleneck == f"the ranks on {machine} send too slowly"


def test_a_worker_that_is_slow_only_under_load_is_tried_ever_more_rarely(run, monkeypatch):
    monkeypatch.setattr(rebalance, "FIRST_REST_TICKS", 50)
    for _ in range(40):
        run.links["worker1"] = ORDINARY / 4 if run.ranks_of("worker1") > 2 else ORDINARY
        run.world.run(1)
    assert run.moves == 5  # It rests for 5 s, then for 15 s, and then for longer than the test.


def test_moves_that_only_bring_results_forward_soon_become_rare(run, monkeypatch):
    monkeypatch.setattr(rebalance, "FIRST_REST_TICKS", 10)
    for turn in range(6):
        run.links = {f"worker{turn % WORKERS}": 0.65 * ORDINARY}
        run.world.run(5)
    assert run.moves == 3
    run.links = {"worker0": ORDINARY / 10}
    assert run.world.run(5, lambda: run.moves == 4)


def test_a_costly_rank_is_not_passed_round_the_workers(run):
    run.costs[0] = PERIOD_S
    run.world.run(40)
    assert run.moves <= 3
    assert run.scheduler.placement.speeds == [1] * WORKERS


def test_a_skip_names_the_links_if_all_are_too_slow(run):
    run.links = dict.fromkeys((node.name for node in run.cluster.workers), ORDINARY / 4)
    run.world.run(3)
    run.world.task_s = 1.0
    assert run.world.run(120, lambda: run.scheduler.registry.admission.run_state.latest_skip)
    reason = run.scheduler.registry.admission.run_state.latest_skip.reason
    assert reason.endswith("is behind, because the workers' links are too slow")
    assert run.moves == 0


def test_overloaded_workers_that_differ_a_little_keep_their_ranks(run):
    run.cores = {f"worker{number}": ORDINARY / 8 for number in range(WORKERS)} | {"worker1": ORDINARY / 12}
    run.world.run(20)
    assert run.moves == 0
    run.cores["worker1"] = ORDINARY / 32
    assert run.world.run(10, lambda: run.ranks_of("worker1") < 4)


def test_a_worker_joins_between_two_steps():
    run = story.Story()
    run.simulation.period_s, run.world.task_s = 3.0, 0.3
    run.world.run(10)

    def in_progress():
        schedule = run.scheduler.registry.admission.run_state.schedule
        return any(step < schedule.reached for step in schedule.uncommitted)

    assert run.world.run(10, lambda: not in_progress()) and run.world.run(10, in_progress)
    run.world.hung.add(100)
    run.cluster.add_worker()
    run.world.run(1.5)
    assert len(run.scheduler.placement.members) == 2
    run.world.hung.clear()
    assert run.world.run(10, lambda: len(run.scheduler.placement.members) == 3)


def test_a_summary_names_only_the_slowest_few():
    summary = TimingSummary()
    for worker in range(256):
        summary = summary.merge(
            TimingSummary.of(StepTiming(worker, 0.5, 100, 5.0, 1.0, 100.0, 1.0 + worker, 0))
        )
    assert [each.worker for each in summary.slowest] == list(range(255, 255 - NAMED_WORKERS, -1))
    assert [each.worker for each in summary.relieved] == list(range(NAMED_WORKERS))


def _restless(cluster, world, *arguments, begin=scenario.Cluster.__init__):
    def measure(_, view):
        link = world.rng.choice([10.0, 100.0, 100.0])
        return StepTiming(view.me, view.placement.speeds[view.me], 100, 5.0, 100 / link, link, 0.1, 0)

    begin(cluster, world, *arguments)
    keep_measuring(world, cluster.live_workers, measure)


def violations(seeds):
    """The seeded faults again, while ranks move every few seconds."""
    with (
        mock.patch.object(scenario.Cluster, "__init__", _restless),
        mock.patch.multiple(rebalance, FIRST_REST_TICKS=20, LONGEST_REST_TICKS=100),
    ):
        return {seed: found for seed in seeds if (found := scenario.run(seed))}


def test_the_promises_hold_while_ranks_move():
    assert violations(range(15)) == {}
