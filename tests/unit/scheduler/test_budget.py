"""How many steps are let in, and which jobs are refused."""

import re
from bisect import bisect_left

import numpy as np
import pytest
from msgspec.structs import replace

from tailrace.client.status.survey import degradation_of
from tailrace.protocol.arrays.declaration import Layout
from tailrace.protocol.arrays.decomposition import Decomposition
from tailrace.protocol.control import memory
from tailrace.protocol.control.by_partition import NO_AMOUNTS, Amounts
from tailrace.protocol.control.jobs import COORDINATOR, AnalysisSpec, Program, Read, Reads, Steps
from tailrace.protocol.control.placement import Member, Placement
from tailrace.protocol.control.run_state import RunState
from tailrace.protocol.state.legs import Leg
from tailrace.protocol.wire.documents import Run
from tailrace.scheduler.placement import assignment, memory_plan, weights
from tailrace.scheduler.placement.demand import RESERVED_STEPS, Claim, Demand
from tailrace.scheduler.placement.loads import AFTER_LOSS

MB = 1_000_000
RANKS = 24
BY_PARTITION = "state_bytes", "scratch_bytes", "renewed_bytes"


def reading(piece_bytes=2 * MB, ranks=RANKS, **changes):
    reads = {rank: [Read("x", ((rank, rank + 1, 1), (0, piece_bytes, 1)))] for rank in range(ranks)}
    reads, partitions = Reads.of(changes.pop("reads", reads)), Amounts.of({COORDINATOR: 1})
    changes |= {name: Amounts.of(sizes) for name, sizes in changes.items() if name in BY_PARTITION}
    spec = AnalysisSpec("light", Steps(), 0, reads, partitions, NO_AMOUNTS, NO_AMOUNTS, Program({}, {}, {}))
    return replace(spec, **changes)


def backlog_bytes(limit):
    """What is left for data while the executors have their whole share."""
    shares = memory.divide(limit)
    return shares.common_bytes - shares.task_bytes


def rows(ranks, length):
    blocks = {rank: ((rank, rank + 1, 1), (0, length, 1)) for rank in range(ranks)}
    return {"x": Layout("x", (ranks, length), "uint8", Decomposition.of(blocks.items()))}


def placed(analyses=None, limits=(1000 * MB,) * 4, buffer_bytes=None, machines=None):
    run = Run(Leg("run"), rows(RANKS, 10**9), [""] * RANKS, [buffer_bytes] * RANKS, 0.2)
    demand = Demand(run, [Claim(pipeline, 0, spec) for pipeline, spec in enumerate(analyses or [reading()])])
    members = [
        Member(str(n), "", machines[n] if machines else "", 0, limit) for n, limit in enumerate(limits)
    ]
    return assignment.arrange(Placement(), members, demand, {}), demand


def steps_at_once(placement, demand):
    return memory_plan.Reservations(placement, demand).at_once


def plan(*arguments, **options):
    return memory_plan.plan(*placed(*arguments, **options))


@pytest.mark.parametrize("workers", [2, 4, 7])
def test_admitted_steps_fit_with_their_second_copies_after_a_worker_is_lost(workers):
    credits = plan(limits=[1000 * MB] * workers).credits
    survivors, _ = placed(limits=[1000 * MB] * (workers - 1))
    most = max(sum(worker in survivors.holders(rank) for rank in range(RANKS)) for worker in range(workers))
    room_bytes = backlog_bytes(1000 * MB)
    assert 0.7 * room_bytes < credits * most * 2 * MB <= room_bytes


@pytest.mark.parametrize("machines", ["aabbbb", "aaabbb", "aabbcc", "aaabbbc", "aaaabbbbc"])
def test_admitted_steps_fit_with_their_second_copies_after_a_machine_is_lost(machines):
    before, demand = placed(limits=[1000 * MB] * len(machines), machines=machines)
    credits = memory_plan.plan(before, demand).credits
    for lost in set(machines):
        left = [member for member in before.members if member.machine != lost]
        survivors = assignment.arrange_for_backlog(
            before, left, demand, {}, [credits * demand.whole]
        ).placement
        most = max(sum(w in survivors.holders(rank) for rank in range(RANKS)) for w in range(len(left)))
        if exposure := assignment.exposure(survivors):  # One worker cannot stand by for a whole machine.
            assert (exposure, machines.count("c")) == (1, 1)
            assert degradation_of(survivors, RunState()).endswith("have too little memory")
        assert 0 < credits * most * 2 * MB <= backlog_bytes(1000 * MB)


def test_each_job_is_charged_for_its_own_copy_of_a_static_array():
    def shortfall(jobs):
        claims = [Claim(pipeline, 0, reading(10 * MB), job) for pipeline, job in enumerate(jobs)]
        return memory_plan.plan(placement, Demand(run, claims)).shortfall

    placement, demand = placed()
    run = replace(demand.run, layouts={"x": replace(demand.run.layouts["x"], static=True)})
    assert not shortfall([1] * 6) and not shortfall([1, 2])
    assert "static arrays" in shortfall([1, 2, 3, 4, 5, 6])


def test_large_results_are_charged_to_the_workers_that_may_come_to_hold_them():
    analyses = [reading(1, result_bytes=50 * MB)] * 6
    assert "results" in plan(analyses, limits=[500 * MB] * 2).shortfall
    assert not plan(analyses[:2], limits=[500 * MB] * 2).shortfall
    assert not plan(analyses, limits=[500 * MB] * 16).shortfall


@pytest.mark.parametrize("joiners", [1, 3])
@pytest.mark.parametrize("changes", [{"result_bytes": 32 * MB}, {"index_lists": {"cells": bytes(32 * MB)}}])
def test_small_workers_do_not_stop_a_job_with_a_large_result_or_document(changes, joiners):
    analyses = [reading(1000, **changes), reading(1000)]
    for limit in range(110 * MB, 300 * MB, 5 * MB):
        budget = plan(analyses, limits=[2000 * MB] * 2 + [limit] * joiners)
        assert budget.fits, limit


def test_a_small_worker_does_not_stop_results_that_only_just_fit_on_the_others():
    analyses = [reading(1000, result_bytes=50 * MB)] * 3
    assert plan(analyses, limits=[500 * MB] * 2).fits
    assert plan(analyses, limits=[500 * MB, 500 * MB, 200 * MB]).fits


@pytest.mark.parametrize("machines", ["aaaa", "abcd"])
def test_a_job_whose_results_fit_on_only_one_worker_is_refused_or_keeps_second_copies(machines):
    analyses = [reading(1000), *[reading(1000, result_bytes=56 * MB)] * 6]
    placement, demand = placed(analyses, limits=[3000 * MB] + [400 * MB] * 3, machines=machines)
    has_second_copies = all(worker != standby for worker, standby in enumerate(placement.standbys))
    assert memory_plan.plan(placement, demand).shortfall or has_second_copies


def test_no_more_steps_are_under_way_than_their_declared_results_have_room_for():
    (at_once,) = steps_at_once(*placed([reading(result_bytes=10 * MB)])).values()
    assert 1 < at_once <= memory.divide(1000 * MB).task_bytes / (3 * 10 * MB)


def test_a_small_worker_does_not_stop_a_job_with_a_large_static_array():
    placement, demand = placed(limits=[2000 * MB, 2000 * MB, 200 * MB])
    run = replace(demand.run, layouts={"x": replace(demand.run.layouts["x"], static=True)})
    demand = Demand(run, [Claim(0, 0, reading(10 * MB))])
    assert memory_plan.plan(assignment.arrange(placement, placement.members, demand, {}), demand).fits


def test_a_recipe_has_room_for_a_restored_state_beside_the_whole_of_its_next():
    def room(**changes):
        state = {"state_bytes": dict.fromkeys(range(RANKS), 5 * MB), "snapshots": 1}
        return plan([reading(**state, **changes)]).reservations.reserved.max()

    assert room(renewed_bytes=dict.fromkeys(range(RANKS), 1)) == room(
        renewed_bytes=dict.fromkeys(range(RANKS), MB)
    )


@pytest.mark.parametrize(("limit", "ranks"), [(110 * MB, range(1)), (250 * MB, range(1, 6))])
def test_a_small_worker_takes_what_it_can_hold_and_no_second_copies(limit, ranks):
    placement, demand = placed(limits=[limit, *[2000 * MB] * 3])
    assert placement.primaries.count(0) in ranks
    assert 0 not in placement.standbys
    assert memory_plan.plan(placement, demand).credits >= weights.AMPLE_CREDITS


def test_a_worker_with_ample_memory_gets_an_equal_share_beside_larger_ones():
    placement, _ = placed(limits=[1000 * MB, *[90_000 * MB] * 3])
    assert placement.primaries.count(0) == RANKS // 4


def test_workers_whose_memory_differs_a_little_all_hold_second_copies():
    placement, _ = placed(limits=[300 * MB - 4096 * worker for worker in range(4)])
    assert (sorted(placement.standbys), placement.weights) == ([0, 1, 2, 3], [1.0] * 4)


@pytest.mark.parametrize("machines", ["aabb", "aaab", "aab", "ab", "aaabc"])
@pytest.mark.parametrize("less", [540 * MB, 400 * MB, 290 * MB])
def test_second_copies_lie_on_another_machine_though_it_has_less_memory(machines, less):
    limits = [600 * MB if machine == "a" else less for machine in machines]
    placement, _ = placed(limits=limits, machines=machines)
    assert all(machines[worker] != machines[other] for worker, other in enumerate(placement.standbys))


def test_they_stay_there_though_a_backlog_then_leaves_no_room_for_a_step():
    placement, demand = placed(limits=[600 * MB, 600 * MB, 400 * MB], machines="aab")
    backlog = [np.full(RANKS, 9 * MB)]
    chosen = assignment.arrange_for_backlog(placement, placement.members, demand, {}, backlog)
    assert chosen.placement.standbys[:2] == [
        2,
        2,
    ]


def test_a_lone_worker_on_a_second_machine_leaves_a_long_lag_its_room():
    lagging = [reading(16 * MB // RANKS, depth=13)]
    before, after = (
        plan(lagging, [400 * MB] * len(machines), machines=machines) for machines in ("aaaa", "aaaab")
    )
    assert after.credits >= before.credits >= RESERVED_STEPS


def test_a_machine_without_room_for_the_captures_does_not_stop_the_job():
    placement, demand = placed(limits=[6000 * MB, 6000 * MB, 400 * MB], machines="aab")
    capturing = demand.keeping([(0, np.full(RANKS, 10 * MB))])
    placement = assignment.arrange(placement, placement.members, capturing, {})
    assert (placement.standbys[:2], memory_plan.plan(placement, capturing).shortfall) == ([1, 0], "")


def test_a_machine_without_room_for_a_single_step_does_not_stop_the_job():
    placement, demand = placed(limits=[600 * MB, 600 * MB, 120 * MB], machines="aab")
    assert (placement.standbys[:2], memory_plan.plan(placement, demand).shortfall) == ([1, 0], "")
    assert degradation_of(placement, RunState()).endswith("have too little memory")


@pytest.mark.parametrize("workers", [2, 3, 4, 7])
@pytest.mark.parametrize("changes", [{}, {"depth": 3}, {"state_bytes": dict.fromkeys(range(RANKS), 5 * MB)}])
def test_a_job_that_only_just_fits_goes_on_without_cover_after_a_loss(workers, changes):
    analyses = [reading(10 * MB, **changes)]
    limits = range(110 * MB, 4000 * MB, MB)
    least = limits[bisect_left(limits, True, key=lambda n: not plan(analyses, [n] * workers).shortfall)]
    before, after = plan(analyses, [least] * workers), plan(analyses, [least] * (workers - 1))
    assert (before.is_covered, after.fits) == (True, True)
    # Each of the last two workers holds everything, but its executors have only half of the state.
    assert after.is_covered == (workers <= 3 - ("state_bytes" in changes))


def test_a_job_reserves_what_its_other_analyses_need_beside_the_largest_if_that_hangs():
    reservations = plan([reading(depth=3), reading(depth=5), reading(depth=1)]).reservations
    assert (reservations.reserved == ((3 + 5) + (2 + 3)) * reservations.price([0])).all()


def test_a_lag_of_a_few_elements_is_charged_for_those_alone():
    found = plan([reading(), reading(8, depth=512)])
    assert (found.credits, found.shortfall) == (plan().credits, "")
    assert found.reservations.price([1]).max() <= 8 * RANKS


def test_carried_state_is_reserved_before_steps():
    assert 0 < plan([reading(state_bytes={COORDINATOR: 100 * MB})]).credits < plan().credits


def test_a_ranks_slots_are_the_pieces_that_its_buffers_hold():
    found = plan(buffer_bytes=8 * MB)
    assert (found.slots, found.shortfall) == (4, "")


@pytest.mark.parametrize(
    ("options", "words"),
    [
        ({"analyses": [reading(100 * MB)]}, "would need a memory limit of 6,854.9 MB and has 1,000.0 MB"),
        ({"analyses": [reading(scratch_bytes={COORDINATOR: 300 * MB})]}, "executors would need 306.3 MB"),
        ({"analyses": [reading()] * 100}, "100 executors would need"),
        ({"analyses": [reading(40, depth=2000)]}, "lags by 2000 steps"),
        ({"buffer_bytes": MB}, "would copy 2.0 MB a step, and its buffer_bytes is 1000000"),
        ({"analyses": [reading(300 * MB)], "limits": [10**12]}, "put_timeout of 0.2 s. Make that 0.3 s"),
    ],
)
def test_what_cannot_fit_is_refused_with_the_figures(options, words):
    assert words in plan(**options).shortfall


@pytest.mark.parametrize(
    "analyses",
    [
        *([reading(piece_bytes)] for piece_bytes in range(9 * MB, 9 * MB + 1500, 500)),
        [reading(50 * MB, state_bytes={COORDINATOR: MB})],
        [reading(50 * MB, result_bytes=40 * MB)],
        [reading(50 * MB, scratch_bytes={COORDINATOR: 300 * MB})],
        [reading()] * 100,
    ],
)
def test_a_job_is_accepted_at_the_limit_that_its_refusal_names(analyses):
    refusal = plan(analyses, limits=[200 * MB] * 4).shortfall
    named = re.search(r"would need a memory limit of ([\d,.]+ MB)", refusal)[1]
    limit_bytes = memory.parse_limit(named.replace(",", ""))
    assert not plan(analyses, limits=[limit_bytes] * 4).shortfall
    assert plan(analyses, limits=[int(0.95 * limit_bytes)] * 4).shortfall


def of_first_rank(*boxes, lists=()):
    return reading(reads={0: [Read("x", ((0, 1, 1), span), lists=lists) for span in boxes]})


def probes(count, first=0):
    return of_first_rank(*((n, n + 1, 1) for n in range(first, first + 2 * count, 2)))


def test_the_boxes_of_all_jobs_together_must_fit_in_the_put_timeout():
    jobs = [probes(10_000, first) for first in range(0, 5 * MB, MB)]
    assert not plan(jobs[:3]).shortfall
    assert "cut out 50,000 boxes" in (refusal := plan(jobs).shortfall) and "Make that 0.25 s" in refusal


def test_an_element_that_a_list_picks_counts_for_more_than_its_bytes():
    assert not plan([of_first_rank((0, 9 * MB, 1))]).shortfall
    assert "pick 9,000,000 elements" in plan([of_first_rank((0, 9 * MB, 1), lists=("", "list"))]).shortfall


@pytest.mark.parametrize(("arrays", "is_refused"), [(1, False), (3, True)])
def test_declared_blocks_count_against_put_timeout_together_with_the_boxes(arrays, is_refused):
    blocks = Decomposition.of((0, ((n, n + 1, 1),)) for n in range(8192))
    layouts = {name: Layout(name, (8192,), "uint8", blocks) for name in "xyz"[:arrays]}
    spec = reading(reads={0: [Read(name, ((0, 8192, 1),)) for name in layouts]})
    demand = Demand(Run(Leg("run"), layouts, [""], [None], 0.2), [Claim(0, 0, spec)])
    placement = assignment.arrange(Placement(), [Member("0", "", "", 0, 1000 * MB)], demand, {})
    assert (
        "check 24,573 further blocks" in (refusal := memory_plan.plan(placement, demand).shortfall)
    ) == is_refused
    assert ("put_timeout" in refusal) == is_refused


def test_the_plan_counts_a_copy_that_is_sent_because_sharing_would_make_many_boxes():
    slices = of_first_rank(*((n, n + 500, 1) for n in range(0, MB, 1000)))
    _, demand = placed([slices, of_first_rank((0, MB, 1))])
    assert (demand.piece[0], demand.whole[0]) == (MB, 1.5 * MB)


def test_only_as_many_steps_run_at_once_as_their_values_have_room_for():
    gathering = reading(scratch_bytes={COORDINATOR: 20 * MB})
    assert steps_at_once(*placed()) == {0: memory_plan.MAX_CREDITS}
    assert [steps_at_once(*placed([gathering] * count))[0] for count in (1, 2, 20)] == [4, 2, 1]


def test_a_large_state_runs_one_step_at_a_time_and_is_reserved_twice():
    limits = [1000 * MB] * 7
    small, large = (reading(state_bytes=dict.fromkeys(range(RANKS), size)) for size in (100, 25 * MB))
    assert [steps_at_once(*placed([job], limits))[0] for job in (small, large)] == [64, 1]
    # After a loss a worker has 4 partitions and may have a fifth, and as many second copies.
    room_bytes = backlog_bytes(1000 * MB) - 2 * 10 * 25 * MB
    assert plan([large], limits).credits == room_bytes // (10 * 2 * MB)


@pytest.mark.parametrize("limit", range(2000 * MB, 5000 * MB, 500 * MB))
def test_a_backlog_takes_none_of_the_executors_share_beyond_its_reservation(limit):
    found = plan([reading(20 * MB)], [limit] * 4)
    assert found.credits == max(RESERVED_STEPS, backlog_bytes(limit) // (18 * 20 * MB))


@pytest.mark.parametrize("workers", [2, 4])
@pytest.mark.parametrize("depth", [0, 1, 2, 30])
def test_the_limit_that_a_refusal_names_is_the_least_that_will_do(workers, depth):
    analyses = [reading(10 * MB, depth=depth)] * 2
    words = plan(analyses, [150 * MB] * workers).shortfall
    limit = int((float(words.split()[8].replace(",", "")) + 1) * MB)
    assert plan(analyses, [limit - 2 * MB] * workers).shortfall
    assert not plan(analyses, [limit] * workers).shortfall


@pytest.mark.parametrize(
    ("analysis", "do_workers_help"),
    [
        (reading(20 * MB), True),
        (reading(400 * MB), False),
        (reading(scratch_bytes={COORDINATOR: 900 * MB}), False),
    ],
)
def test_more_workers_are_advised_only_if_enough_of_them_would_make_room(analysis, do_workers_help):
    shortfall = plan([analysis]).shortfall
    assert shortfall and ("Add workers" in shortfall) == do_workers_help
    assert (not plan([analysis], limits=[1000 * MB] * 200).shortfall) == do_workers_help


def test_the_least_limit_has_room_for_the_exchanged_values_of_all_steps_that_run_at_once():
    exchanged = Amounts.of(dict.fromkeys(range(RANKS), 4 * MB))
    analyses = [
        replace(reading(20 * MB), scratch_bytes=exchanged, sent_bytes=exchanged, received_bytes=exchanged)
    ]
    limits = range(110 * MB, 4000 * MB, MB)
    least = limits[bisect_left(limits, True, key=lambda limit: not plan(analyses, [limit] * 4).shortfall)]
    budget = plan(analyses, [least] * 4)
    steps = min(budget.credits, budget.reservations.at_once[0])
    # Three workers are left after a loss. Both the store and the executor hold what comes and what goes.
    step_bytes = RANKS // 3 * 2 * 2 * exchanged.largest
    assert memory.BASE_BYTES + budget.reservations.reserved[AFTER_LOSS].max() + steps * step_bytes <= least
