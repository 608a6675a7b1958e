"""How many steps are let in, and which jobs are refused."""

import pytest
from msgspec.structs import replace

from tailrace.protocol import memory
from tailrace.protocol.documents import Run
from tailrace.protocol.jobs import KEEPER, AnalysisSpec, Steps
from tailrace.protocol.placement import Member, Placement
from tailrace.scheduler import budget, placing

MB = 1_000_000
RANKS = 24
LIGHT = AnalysisSpec("light", Steps(), 0, {}, [KEEPER], {}, {}, b"")


def placed(limits):
    return Placement(
        members=[Member("", "", "", 0, limit) for limit in limits],
        primaries=placing.primaries([None] * RANKS, [1] * RANKS, len(limits)),
        standbys=placing.standbys([None] * len(limits), [""] * len(limits)),
    )


def plan(analyses=(LIGHT,), piece_bytes=2 * MB, limits=(1000 * MB,) * 4, buffer_bytes=None):
    run = Run("", {}, [""] * RANKS, [buffer_bytes] * RANKS, 0.2)
    return budget.plan(placed(limits), run, [piece_bytes] * RANKS, analyses)


@pytest.mark.parametrize("workers", [2, 4, 7])
def test_admitted_steps_fit_with_their_second_copies_after_a_worker_is_lost(workers):
    credits = plan(limits=[1000 * MB] * workers).credits
    survivors = placed([1000 * MB] * (workers - 1))
    most = max(sum(worker in survivors.holders(rank) for rank in range(RANKS)) for worker in range(workers))
    room_bytes = memory.divide(1000 * MB).data_bytes
    assert 0.7 * room_bytes < credits * most * 2 * MB <= room_bytes


def test_the_smallest_worker_sets_the_budget():
    assert plan(limits=[500 * MB, *[9000 * MB] * 3]) == plan(limits=[500 * MB] * 4)


def test_lagged_steps_are_reserved_once_for_analyses_of_the_same_steps():
    assert plan([replace(LIGHT, depth=3), replace(LIGHT, depth=5)]).credits == plan().credits - 5


def test_carried_state_is_reserved_before_steps():
    assert 0 < plan([replace(LIGHT, state_bytes={KEEPER: 100 * MB})]).credits < plan().credits


def test_offers_leave_a_rank_buffers_for_the_steps_in_flight():
    found = plan(buffer_bytes=8 * MB)
    assert (found.ahead, found.room, found.shortfall) == (2, 4, "")


@pytest.mark.parametrize(
    ("options", "words"),
    [
        ({"piece_bytes": 50 * MB}, "would need a memory limit of 1,489.5 MB and has 1,000.0 MB"),
        ({"analyses": [replace(LIGHT, scratch_bytes={KEEPER: 300 * MB})]}, "executors would need 306.3 MB"),
        ({"analyses": [LIGHT] * 100}, "100 executors would need"),
        ({"analyses": [replace(LIGHT, depth=2000)], "piece_bytes": 40}, "lags by 2000 steps"),
        ({"buffer_bytes": MB}, "would send 2.0 MB a step, and its buffer_bytes is 1000000"),
        ({"piece_bytes": 300 * MB, "limits": [10**12]}, "put_timeout of 0.2 s. Make that 0.3 s"),
    ],
)
def test_what_cannot_fit_is_refused_with_the_figures(options, words):
    assert words in plan(**options).shortfall


def test_only_as_many_steps_run_at_once_as_their_values_have_room_for():
    placement, gathering = placed([1000 * MB] * 4), replace(LIGHT, scratch_bytes={KEEPER: 20 * MB})
    assert budget.steps_at_once(placement, LIGHT, 1) == budget.MAX_CREDITS
    assert [budget.steps_at_once(placement, gathering, analyses) for analyses in (1, 2, 20)] == [4, 2, 1]


def test_a_large_state_runs_one_step_at_a_time_and_is_reserved_twice():
    placement, limits = placed([1000 * MB] * 7), [1000 * MB] * 7
    small, large = (replace(LIGHT, state_bytes=dict.fromkeys(range(RANKS), size)) for size in (100, 25 * MB))
    assert [budget.steps_at_once(placement, each, 1) for each in (small, large)] == [budget.MAX_CREDITS, 1]
    # After a loss a worker has 4 homes and may have a fifth, and as many second copies.
    room_bytes = memory.divide(1000 * MB).data_bytes - 2 * 10 * 25 * MB
    assert plan([large], limits=limits).credits == room_bytes // (10 * 2 * MB)
