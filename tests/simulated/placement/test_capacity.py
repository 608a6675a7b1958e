"""Ranks follow the workers' capacity. A model of each worker's link and cores stands in for its gauge."""

from collections import Counter
from math import inf
from unittest import mock

import pytest

from tailrace.protocol.control.step_timings import (
    HUNG_S,
    LINK,
    NAMED_WORKERS,
    StageSummary,
    Timing,
)
from tailrace.scheduler import rebalance, trials
from tests.checker.judge import USED
from tests.simulated import scenario, story, users
from tests.simulated.gauges import keep_measuring
from tests.simulated.jobs.test_neighbours import data_room
from tests.simulated.seeds import mostly_slow
from tests.simulated.world import Executor

WORKERS, RANKS = 4, 16
PIECE_BYTES, PERIOD_S = 100, 5.0
ORDINARY = 200.0
"""Bytes a second, so that an ordinary worker takes 2 s over its four ranks."""


class Measured(story.Story):
    def __init__(self, workers=WORKERS, machines=None):
        super().__init__(workers, machines=machines)
        self.links, self.cores, self.senders = {}, {}, {}
        """Bytes a second, where they are not ordinary. Senders are by rank."""
        self.costs = {}
        """By rank: the extra seconds that its tasks take."""
        self.hangs = set()
        """The workers whose tasks are reported to have hung for 10 s."""
        self.blocked = set()
        """The workers and the ranks on which a task really does not end. See `block`."""
        self.starts = []
        """The worker of each such task, in the order in which they began."""
        self.start_s = 0
        """How long a worker takes to begin such a task, as on a busy machine."""
        self._began_at = {}
        self.untimed = set()
        """The workers that have yet to time their tasks, as is usual for some steps after a move."""
        self.is_timed = True
        """Whether steps come by which to time anything."""
        self.first_epoch = self.scheduler.epochs
        keep_measuring(self.world, self.cluster.live_workers, self._measure)

    def _measure(self, node, view):
        if not self.is_timed:
            return {LINK: None}
        size_bytes, speed = (
            (PIECE_BYTES * len(view.ranks), view.speed) if view.ranks else (4 * PIECE_BYTES, 1)
        )
        link_s = size_bytes / self.links.get(node.name, ORDINARY)
        slowest = min(view.ranks, key=lambda rank: self.senders.get(rank, inf), default=0)
        transfer_s = max(link_s, PIECE_BYTES / self.senders.get(slowest, inf)) if view.ranks else 0
        link = Timing(
            view.me, size_bytes, PERIOD_S, transfer_s, link_s, transfer_s, speed, slowest_rank=slowest
        )
        if not view.ranks:
            return {LINK: link}
        if node.name in self.untimed:
            return {LINK: link, 100: None}
        if node.name in self._began_at:
            hung_s = max(0, self.world.now - self._began_at[node.name]) // HUNG_S * HUNG_S
            hang = Timing(view.me, size_bytes, PERIOD_S, hung_s, hung_s, is_hung=True)
            return {LINK: link, 100: hang if hung_s else None}
        if node.name in self.hangs:
            return {LINK: link, 100: Timing(view.me, size_bytes, PERIOD_S, 10, 10, is_hung=True)}
        tasks_s = size_bytes / self.cores.get(node.name, 2 * ORDINARY)
        tasks_s += sum(self.costs.get(rank, 0) for rank in view.ranks)
        return {LINK: link, 100: Timing(view.me, size_bytes, PERIOD_S, tasks_s, tasks_s, tasks_s, speed)}

    def block(self, *workers_and_ranks):
        """The analysis gets no result while any of these has work, and each task is timed from its start."""
        self.blocked.update(workers_and_ranks)
        self._follow_blocked_tasks()

    def _follow_blocked_tasks(self):
        primaries = {rank: self.primary(rank).name for rank in range(RANKS)}
        workers = sorted({name for rank, name in primaries.items() if self.blocked & {rank, name}})
        self.starts += [name for name in workers if name not in self._began_at]
        self._began_at = {name: self._began_at.get(name, self.world.now + self.start_s) for name in workers}
        self.world.hung = {100} if workers else set()
        self.world.after(0.1, self._follow_blocked_tasks)

    def has_result_within(self, seconds):
        seen = len(self.results)
        return self.world.run(seconds, lambda: any(got.status in USED for got in self.results[seen:]))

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


@pytest.mark.parametrize(("part", "rate", "left"), [("links", 60, 1), ("cores", 100, 1), ("links", 5, 0)])
def test_a_slow_worker_is_relieved_once_and_gets_its_ranks_back(run, part, rate, left):
    getattr(run, part)["worker1"] = rate
    run.world.run(18)
    assert (run.ranks_of("worker1"), run.moves) == (left, 1)
    getattr(run, part).clear()
    run.world.run(20)
    assert (run.ranks_of("worker1"), run.moves) == (4, 2)
    assert run.scheduler.membership.evictions == 0
    assert {got.status for got in run.results} <= set(USED)
    assert not run.finish()


@pytest.mark.parametrize("room_steps", [20, 11])
def test_relieving_a_slow_worker_keeps_the_cover_for_a_loss(room_steps):
    rows = 1000
    room_bytes = room_steps * 8 * rows * RANKS / WORKERS
    with mock.patch.object(story, "SIZE", RANKS), users.rows_by_rank(rows), data_room(room_bytes):
        run = Measured()
        run.simulation.period_s = 1.0
        run.world.run(2)
        assert run.scheduler.registry.admission.run_state.is_covered
        run.cores["worker1"] = 5
        run.world.run(25)
        assert run.scheduler.registry.admission.run_state.is_covered, "the move gave up the cover"


@pytest.mark.parametrize("rate", [5, 60])
def test_a_worker_with_a_slow_link_gives_up_its_second_copies_too(run, rate):
    def standbys():
        placement = run.scheduler.placement
        return {placement.members[worker].id for worker in placement.standbys}

    run.links["worker1"] = rate
    assert run.world.run(18, lambda: "worker1" not in standbys())
    run.links.clear()
    assert run.world.run(40, lambda: "worker1" in standbys())
    assert not run.finish()


def test_nothing_moves_for_small_differences_or_for_ranks_that_send_slowly(run):
    run.links |= {"worker0": 0.85 * ORDINARY, "worker2": 1.2 * ORDINARY}
    run.senders[5] = PIECE_BYTES / (2 * PERIOD_S)
    run.world.run(20)
    assert run.moves == 0
    machine = run.scheduler.registry.run.machines[5]
    assert run.scheduler.registry.admission.reasons.bottlenecks == {
        LINK: f"the ranks on {machine} send too slowly"
    }


def test_a_worker_that_is_slow_only_under_load_is_tried_ever_more_rarely(run, monkeypatch):
    monkeypatch.setattr(rebalance, "FIRST_PROBATION_TICKS", 50)
    for _ in range(40):
        run.links["worker1"] = ORDINARY / 4 if run.ranks_of("worker1") > 2 else ORDINARY
        run.world.run(1)
    assert run.moves == 5  # It rests for 5 s, then for 15 s, and then for longer than the test.


def test_a_worker_that_stays_slow_is_not_tried_again(run):
    run.links["worker1"] = ORDINARY / 4
    run.world.run(45)
    assert (run.ranks_of("worker1"), run.moves) == (1, 1)


def test_a_slow_worker_gets_no_ranks_back_while_a_closed_run_has_steps_left(run, monkeypatch):
    monkeypatch.setattr(rebalance, "FIRST_PROBATION_TICKS", 50)
    run.links["worker1"] = ORDINARY / 4
    assert run.world.run(18, lambda: run.moves)
    run.is_timed = False
    run.world.hung.add(100)
    run.simulation.last_step = run.simulation.position + 1
    run.world.run(8)
    assert (run.scheduler.registry.open_run, run.moves) == (None, 1)
    run.world.hung.clear()
    assert run.world.run(10, lambda: run.scheduler.placement.speeds == [1] * WORKERS)


def test_a_small_difference_moves_ranks_only_if_the_worker_would_fall_behind(run):
    run.links["worker0"] = 0.65 * ORDINARY
    run.world.run(10)
    assert run.moves == 0
    run.links = {f"worker{number}": 0.55 * ORDINARY for number in range(WORKERS)}
    run.links["worker0"] *= 0.65
    assert run.world.run(5, lambda: run.ranks_of("worker0") < 4)


def test_a_worker_that_hangs_gives_up_its_ranks_and_its_pipelines_for_a_probation(run):
    def coordinator():
        placement = run.scheduler.placement
        return placement.members[placement.pipelines()[100].coordinators[0]].id

    for _ in range(2):  # The second fault must not be taken for the first one following the work.
        run.hangs = {sick := coordinator()}
        run.world.run(10)
        assert run.ranks_of(sick) == 0 and coordinator() != sick
        assert not run.scheduler.placement.benched and not run.scheduler.registry.admission.hung
    run.hangs.clear()
    assert run.world.run(40, lambda: run.scheduler.placement.speeds == [1] * WORKERS)
    assert not run.finish()


def test_a_hung_machine_is_relieved_although_it_has_most_of_the_workers():
    with mock.patch.object(story, "SIZE", RANKS), users.rows_by_rank(1):
        run = Measured(workers=5, machines=2)
        run.block("worker0", "worker2", "worker4")
        run.world.run(2)
        assert run.has_result_within(20)


def test_workers_that_hang_together_all_give_up_their_ranks(run):
    run.hangs = {"worker0", "worker1"}
    run.world.run(10)
    assert (run.ranks_of("worker0"), run.ranks_of("worker1"), run.moves) == (0, 0, 1)
    assert not run.scheduler.registry.admission.hung
    assert not run.finish()


@pytest.fixture
def slow_run(run):
    """It has few steps, so that minutes of it are quick to simulate."""
    run.simulation.period_s = PERIOD_S
    return run


def test_a_hang_that_goes_with_the_work_is_put_down_to_the_analysis(slow_run, monkeypatch):
    monkeypatch.setattr(trials, "LONGEST_HOLD_TICKS", 400)
    slow_run.block(0)
    slow_run.world.run(28)
    assert (slow_run.moves, slow_run.scheduler.registry.admission.tried_elsewhere) == (1, {100})
    slow_run.world.run(40)
    assert (slow_run.moves, slow_run.scheduler.placement.speeds) == (2, [1] * WORKERS)


@pytest.mark.parametrize(
    ("start_s", "second_start_s"),
    [
        (0, 0),
        (0, 6),
        (4, 4),
    ],
)
def test_a_hung_analysis_costs_an_equal_no_step_after_25_seconds(run, start_s, second_start_s, monkeypatch):
    def time_only_the_blocked_task(executor, _, stuck, work=Executor._work):
        work(executor, run._began_at.get(executor.node.host.name, run.world.now), stuck)

    monkeypatch.setattr(Executor, "_work", time_only_the_blocked_task)
    equal = run.submit(200, "corner")
    run.world.run(2)
    run.start_s = start_s
    run.block(0)
    run.start_s = second_start_s
    run.world.run(25)
    since = run.simulation.position
    run.world.run(10)
    assert {got.status for got in equal.reading.results if got.step >= since} == {"ok"}


def test_a_long_task_starts_only_twice_and_its_first_worker_returns_afterwards(slow_run):
    slow_run.block(0)
    slow_run.world.run(75)
    assert (slow_run.moves, len(slow_run.starts)) == (1, 2)
    slow_run.blocked.clear()
    assert slow_run.world.run(10, lambda: slow_run.scheduler.placement.speeds == [1] * WORKERS)
    slow_run.block(0)  # By now the analysis is known to take that long.
    slow_run.world.run(30)
    assert slow_run.moves == 2


def test_a_long_task_keeps_no_worker_from_a_stage_that_needs_it(slow_run):
    slow_run.block(0)
    slow_run.world.run(40)
    slow_run.links = {f"worker{number}": 0.6 * ORDINARY for number in range(WORKERS)}
    assert slow_run.world.run(10, lambda: slow_run.scheduler.placement.speeds == [1] * WORKERS)


def test_work_that_has_moved_to_a_second_sick_worker_moves_again(slow_run):
    slow_run.block("worker0")
    assert slow_run.world.run(15, lambda: slow_run.moves)
    slow_run.blocked.add("worker1")
    assert slow_run.has_result_within(trials.PATIENCE * HUNG_S + 6)
    assert slow_run.starts == ["worker0", "worker1"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 11406")
def test_a_second_sick_worker_is_relieved_as_soon_as_the_first(slow_run):
    slow_run.block("worker0")
    slow_run.world.run(15, lambda: slow_run.moves)
    slow_run.blocked.add("worker1")
    assert slow_run.has_result_within(HUNG_S + 6)


def test_two_sick_workers_that_are_tried_again_in_turn_do_not_excuse_each_other(slow_run):
    slow_run.block("worker0")
    assert slow_run.has_result_within(15)
    slow_run.blocked.add("worker1")
    while len(slow_run.starts) < 4:
        assert slow_run.has_result_within(30)
    assert slow_run.has_result_within(30)


def test_a_hang_that_began_before_the_move_did_not_come_with_the_work(slow_run):
    slow_run.block("worker0")
    slow_run.world.run(5)
    slow_run.blocked.add("worker1")
    assert slow_run.has_result_within(16)


def test_a_second_worker_that_hangs_at_a_later_step_is_relieved_too(run):
    run.hangs, run.untimed = {"worker0"}, {"worker3"}
    run.world.run(10, lambda: run.ranks_of("worker0") == 0)
    run.world.run(2)
    run.hangs.add("worker1")
    assert run.world.run(8, lambda: run.ranks_of("worker1") == 0)


def test_a_worker_that_gets_no_work_serves_once_the_others_have_left(run):
    run.hangs = {"worker0"}
    assert run.world.run(10, lambda: run.ranks_of("worker0") == 0)
    for node in run.cluster.workers[1:]:
        run.cluster.retire(node)
    assert run.world.run(10, lambda: run.ranks_of("worker0") == RANKS)
    assert not run.finish()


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


@pytest.mark.parametrize(("rate", "lingers"), [(ORDINARY, True), (ORDINARY / 4, False)])
def test_the_steps_of_a_late_analysis_are_not_copied_over_full_links(slow_run, rate, lingers):
    slow_run.links = dict.fromkeys((node.name for node in slow_run.cluster.workers), rate)
    slow_run.world.hung.add(100)
    assert slow_run.world.run(16, lambda: slow_run.cursors[100].lingers) == lingers


@pytest.mark.parametrize("links", [ORDINARY, ORDINARY / 4], ids=["ample links", "full links"])
def test_a_slow_worker_is_relieved_only_once_it_causes_skips(slow_run, links):
    names = [node.name for node in slow_run.cluster.workers]
    slow_run.links = dict.fromkeys(names, links)
    slow_run.cores = dict.fromkeys(names, 10 * ORDINARY) | {"worker1": ORDINARY}
    assert not slow_run.world.run(15, lambda: slow_run.moves)
    slow_run.cores["worker1"] = ORDINARY / 4
    assert slow_run.world.run(15, lambda: slow_run.moves)


def wide(workers, machines):
    run = Measured(workers, machines)
    run.simulation.period_s = PERIOD_S
    run.world.run(5)
    return run


@pytest.fixture
def many_ranks():
    with mock.patch.object(story, "SIZE", 96), users.rows_by_rank(1):
        yield


def relieved(run):
    placement = run.scheduler.placement
    return {member.id for member, speed in zip(placement.members, placement.speeds, strict=True) if speed < 1}


@pytest.mark.parametrize(("part", "rate", "moves"), [("links", 10, 1), ("cores", 10, 2), ("cores", 25, 2)])
def test_more_slow_workers_than_a_summary_names_are_all_relieved(many_ranks, part, rate, moves):
    run, slow = wide(24, 24), {f"worker{number}" for number in range(NAMED_WORKERS + 2)}
    run.links |= dict.fromkeys((node.name for node in run.cluster.workers), 4 * ORDINARY)
    getattr(run, part).update(dict.fromkeys(slow, rate))
    run.world.run(20)
    assert (relieved(run), run.moves) == (slow, moves)


def test_more_relieved_links_than_that_stay_relieved_while_they_are_slow(many_ranks, monkeypatch):
    monkeypatch.setattr(rebalance, "FIRST_PROBATION_TICKS", 50)
    run, slow = wide(24, 24), {f"worker{number}" for number in range(NAMED_WORKERS + 2)}
    run.links = dict.fromkeys((node.name for node in run.cluster.workers), 4 * ORDINARY)
    run.links |= dict.fromkeys(slow, 10)
    run.world.run(25)
    assert (relieved(run), run.moves) == (slow, 1)


def test_a_machine_is_relieved_of_its_links_load_as_a_whole_and_returns_as_a_whole(many_ranks, monkeypatch):
    """A worker that tests the link while its neighbours do not finds all of it."""
    monkeypatch.setattr(rebalance, "FIRST_PROBATION_TICKS", 50)
    run, machine = wide(12, 3), {"worker1", "worker4", "worker7", "worker10"}
    run.links = dict.fromkeys((node.name for node in run.cluster.workers), 4 * ORDINARY)
    run.links |= {"worker1": 10, "worker4": 10}
    run.world.run(10)
    assert (relieved(run), run.moves) == (machine, 1)
    run.links["worker4"] = 4 * ORDINARY
    run.world.run(10)
    assert (relieved(run), run.moves) == (machine, 1)
    run.links["worker1"] = 4 * ORDINARY
    run.world.run(10)
    assert (relieved(run), run.moves) == (set(), 2)


def test_one_worker_that_takes_its_pieces_in_slowly_does_not_idle_its_machine(many_ranks):
    run = wide(12, 3)
    run.links = dict.fromkeys((node.name for node in run.cluster.workers), 4 * ORDINARY) | {"worker1": 10}
    run.world.run(10)
    assert relieved(run) == {"worker1"}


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
    summary = StageSummary()
    for worker in range(256):
        summary = summary.merge(StageSummary.of(Timing(worker, 100, 5.0, 1.0 + worker, 1.0 + worker)))
    assert [timing.worker for timing in summary.slowest] == list(range(255, 255 - NAMED_WORKERS, -1))


def _restless(cluster, world, *arguments, begin=scenario.Cluster.__init__):
    def measure(_, view):
        took_s = world.rng.choice([10.0, 1.0, 1.0])
        return {LINK: Timing(view.me, 100, 5.0, took_s, took_s, took_s, view.speed)}

    begin(cluster, world, *arguments)
    keep_measuring(world, cluster.live_workers, measure)


@pytest.mark.parametrize("seed", mostly_slow(range(15)))
def test_the_promises_hold_while_ranks_move(seed):
    """The seeded faults again, while ranks move every few seconds."""
    with (
        mock.patch.object(scenario.Cluster, "__init__", _restless),
        mock.patch.multiple(rebalance, FIRST_PROBATION_TICKS=20, LONGEST_PROBATION_TICKS=100),
    ):
        assert scenario.BASIC.run(seed) == []
