"""Where ranks, second copies and results go."""

import random
from collections import Counter

import pytest

from tailrace.protocol.control.placement import NO_SPEED, Member, Placement
from tailrace.scheduler.placement import assignment

RANKS = 512


def uneven(seed):
    """Most ranks send about the same, some send nothing, and a few send eight times as much."""
    rng = random.Random(seed)
    return [int(rng.choice([0, 1, 1, 1, 1, 8]) * rng.uniform(0.5e6, 1.5e6)) for _ in range(RANKS)]


def afresh(sizes, workers):
    return assignment.primaries([assignment.UNPLACED] * len(sizes), sizes, [1] * workers)


def heaviest(owners, sizes):
    """As a share of all the bytes."""
    loads = Counter()
    for owner, size in zip(owners, sizes, strict=True):
        loads[owner] += size
    return max(loads.values()) / sum(sizes)


@pytest.mark.parametrize("workers", [2, 5, 16])
def test_uneven_bytes_are_spread_evenly_and_then_stay(workers):
    sizes = uneven(workers)
    owners = afresh(sizes, workers)
    assert heaviest(owners, sizes) < 1.1 / workers
    assert assignment.primaries(owners, sizes, [1] * workers) == owners


def test_a_job_on_one_workers_ranks_is_spread_over_all():
    before = afresh([0] * 64, 4)
    sizes = [1_000_000 * (owner == 0) for owner in before]
    assert heaviest(assignment.primaries(before, sizes, [1] * 4), sizes) == 1 / 4


def test_neighbouring_ranks_share_a_worker():
    assert afresh([1000] * 12, 3) == [0] * 4 + [1] * 4 + [2] * 4


@pytest.mark.parametrize("sizes", [[1_000_000] * RANKS, uneven(0)], ids=["even", "uneven"])
@pytest.mark.parametrize("workers", [4, 8, 16])
def test_all_survivors_share_a_lost_workers_ranks_and_no_other_rank_moves(workers, sizes):
    before = afresh(sizes, workers)
    kept = [assignment.UNPLACED if owner == workers - 1 else owner for owner in before]
    after = assignment.primaries(kept, sizes, [1] * (workers - 1))
    assert [rank for rank, owner in enumerate(kept) if owner not in (assignment.UNPLACED, after[rank])] == []
    assert heaviest(after, sizes) / heaviest(before, sizes) == pytest.approx(1 + 1 / (workers - 1), abs=0.05)


@pytest.mark.parametrize("workers", [1, 4, 15])
def test_a_new_worker_takes_its_share_and_little_else_moves(workers):
    sizes = uneven(workers)
    before = afresh(sizes, workers)
    after = assignment.primaries(before, sizes, [1] * (workers + 1))
    moved = sum(size for size, old, new in zip(sizes, before, after, strict=True) if old != new)
    taken = sum(size for size, owner in zip(sizes, after, strict=True) if owner == workers)
    assert taken == pytest.approx(sum(sizes) / (workers + 1), rel=0.15)
    assert moved < 1.25 * taken


@pytest.mark.parametrize("machines", ["ab", "aabb", "abab", "aaab", "aabbcc", "abcde"])
def test_standbys_are_on_other_machines(machines):
    chosen = assignment.standbys([None] * len(machines), machines)
    assert all(machines[standby] != machine for standby, machine in zip(chosen, machines, strict=True))
    assert assignment.standbys(chosen, machines) == chosen


def test_on_one_machine_each_worker_stands_by_for_one_other():
    assert assignment.standbys([None] * 3, "aaa") == [1, 2, 0]
    assert assignment.standbys([None], "a") == [0]


def test_a_worker_that_joins_takes_its_share_of_the_second_copies():
    assert assignment.standbys([1, 0, None], "aaa") == [1, 2, 0]


def test_second_copies_move_to_a_second_machine_when_one_comes():
    assert assignment.standbys([1, 0, None], "aab")[:2] == [2, 2]


def test_results_stay_with_a_worker_that_has_them_and_new_ones_go_elsewhere():
    placement = Placement(weights=[1, 1, 1], standbys=[1, 2, 0])
    assert assignment.coordinators([[2, 0], [None, 1], []], [True] * 3, placement) == [2, 1, 0]


def test_new_pipelines_get_pairs_of_coordinators_with_no_worker_in_common_whatever_finished_jobs_have_left():
    placement, finished = Placement(weights=[1] * 4, standbys=[3, 0, 1, 2]), [[1], [2], [3]] * 4
    *_, one, other = assignment.coordinators([*finished, [], []], [False] * 12 + [True] * 2, placement)
    assert set(placement.pair(one)).isdisjoint(placement.pair(other))


def test_workers_without_a_limit_split_what_is_left_of_their_machine():
    members = [
        Member("", "", *fields) for fields in [("a", 1000, 200), ("a", 1000), ("a", 1000), ("b", 1000)]
    ]
    assert [member.memory_limit_bytes for member in assignment.with_limits(members)] == [200, 300, 300, 800]


def test_bytes_follow_the_weights():
    sizes, weights = uneven(1), [1, 1, 0.5, 0]
    owners = assignment.primaries(afresh(sizes, 4), sizes, weights)
    loads = [sum(size for size, owner in zip(sizes, owners, strict=True) if owner == w) for w in range(4)]
    assert loads == pytest.approx([weight * sum(sizes) / 2.5 for weight in weights], rel=0.1)


@pytest.mark.parametrize("speed", [NO_SPEED, 0.25])
def test_each_of_several_slow_workers_gives_up_its_only_rank(speed):
    owners = assignment.primaries(range(6), [1000] * 6, [speed] * 3 + [1] * 3)
    assert Counter(owners) == {3: 2, 4: 2, 5: 2}


def test_ranks_avoid_the_workers_that_they_cannot_reach_and_no_others_are_sent_there():
    sizes = [1000] * 16
    owners = assignment.primaries(afresh(sizes, 4), sizes, [1] * 4, {rank: {0, 1} for rank in range(8)})
    assert set(owners[:8]) == {2, 3}
    assert set(owners[8:]) == {2, 3}


def test_only_able_workers_hold_second_copies():
    assert assignment.standbys([1, 2, 0], "abc", able={0, 1}) == [1, 0, 0]


@pytest.mark.parametrize(
    ("ranks", "size_bytes", "weights"),
    [(32, 512, [1, NO_SPEED, 0.75000025, 0.75000025]), (63, 256, [1, 1, 0.75000025, 0.75000025])],
)
def test_no_rank_goes_to_and_fro_between_two_equally_slow_workers(monkeypatch, ranks, size_bytes, weights):
    """Two slow workers get these speeds if the others have no memory for all of their ranks."""
    moves, nearest = iter(range(ranks)), assignment._nearest_in_size
    monkeypatch.setattr(assignment, "_nearest_in_size", lambda *given: (next(moves), nearest(*given))[1])
    held = Counter(
        assignment.primaries([4 * n // ranks for n in range(ranks)], [size_bytes] * ranks, weights)
    )
    assert abs(held[2] - held[3]) == 1
