"""Which executors may run together, given the peaks of their temporary values."""

from types import SimpleNamespace

import pytest

from tailrace.protocol.timeouts import TIMEOUTS
from tailrace.worker.execution.scratch import Scratch, ScratchRequest, StepTurn

ROOM_BYTES, ALLOWED_BYTES = 100, 60


def executor(own_bytes=0, stuck_s=0):
    return SimpleNamespace(own_bytes=lambda: own_bytes, stuck_s=lambda: stuck_s)


@pytest.fixture
def executors():
    return {link: executor() for link in range(3)}


@pytest.fixture
def scratch(executors):
    return Scratch(executors)


def lend(scratch, turns=None, unreserved_bytes=ROOM_BYTES):
    scratch.watch()
    return scratch.lend(lambda: ROOM_BYTES, ALLOWED_BYTES, lambda: turns or {}, unreserved_bytes)


def ask(scratch, link, size_bytes, priority=0, step=0):
    if step:
        scratch.end_loan(link)
    scratch.ask(link, ScratchRequest(StepTurn(step, link, priority), size_bytes))
    return lend(scratch)


def test_peaks_that_do_not_fit_together_take_turns(scratch):
    assert [ask(scratch, link, 40) for link in range(3)] == [[0], [1], []]
    assert ask(scratch, 0, 40, step=1) == [2]


def test_none_waits_for_a_lower_priority_or_for_room_that_it_alone_lacks(scratch):
    assert [ask(scratch, link, 200, priority=link) for link in range(2)] == [[0], [1]]


@pytest.mark.parametrize(("taken_bytes", "granted"), [(10, [1]), (50, [])])
def test_a_long_first_step_counts_for_what_it_has_taken(scratch, executors, taken_bytes, granted):
    assert [ask(scratch, link, None) for link in range(2)] == [[0], []]
    executors[0] = executor(taken_bytes, stuck_s=0.5)
    assert lend(scratch) == granted


def test_a_first_step_that_has_hardly_had_a_core_keeps_its_whole_loan(scratch, executors):
    assert [ask(scratch, link, None) for link in range(2)] == [[0], []]
    executors[0] = executor(10, stuck_s=0.1)
    assert lend(scratch) == []


def test_a_loan_grows_with_its_task(scratch, executors):
    assert ask(scratch, 0, None) == [0]
    for taken_bytes in 10, 50:
        executors[0] = executor(taken_bytes, stuck_s=1)
        scratch.watch()
    assert ask(scratch, 1, None) == []


def behind_a_claim(scratch):
    """The first executor is between two batches of a large step, as the second asks for as much."""
    scratch.end_loan(0, 40)
    scratch.ask(1, ScratchRequest(StepTurn(5, 1, 0), 40))


@pytest.mark.parametrize(
    ("claimant", "granted"),
    [
        (StepTurn(5, 0, 0), []),
        (StepTurn(4, 2, 1), []),
        (StepTurn(6, 0, 0), [1]),
        (StepTurn(5, 2, 0), [1]),
        (StepTurn(4, 0, -1), [1]),
    ],
)
def test_a_step_waits_only_for_earlier_claims_of_no_lower_priority(scratch, claimant, granted):
    behind_a_claim(scratch)
    assert lend(scratch, {0: claimant, 1: StepTurn(5, 1, 0)}) == granted


@pytest.mark.parametrize(("unreserved_bytes", "granted"), [(40, [1]), (39, [])])
def test_claims_must_fit_on_the_tightest_worker_too(scratch, unreserved_bytes, granted):
    scratch.end_loan(0, 10)
    scratch.ask(1, ScratchRequest(StepTurn(5, 1, 0), 10))
    assert lend(scratch, {0: StepTurn(5, 0, 0), 1: StepTurn(5, 1, 0)}, unreserved_bytes) == granted


def test_a_first_step_keeps_a_claim_between_its_batches(scratch):
    turns = {0: StepTurn(0, 0, 0), 1: StepTurn(0, 1, 0)}
    for link, turn in turns.items():
        scratch.ask(link, ScratchRequest(turn, None, waiting_bytes=40 << 20))
    assert lend(scratch, turns) == [0]
    scratch.end_loan(0, None)
    assert lend(scratch, turns) == []
    scratch.end_loan(0, 0)
    assert lend(scratch, turns) == [1]


def test_a_small_first_step_that_hangs_holds_up_no_other(scratch, executors):
    turns = {0: StepTurn(0, 0, 0), 1: StepTurn(0, 1, 0)}
    assert ask(scratch, 0, None) == [0]
    scratch.end_loan(0, None)
    assert [ask(scratch, link, None) for link in range(2)] == [[0], []]
    executors[0] = executor(stuck_s=0.5)
    assert lend(scratch, turns) == [1]


def test_what_executors_take_without_asking_leaves_room_for_the_largest_peak(scratch):
    assert scratch.allowance_bytes(90 << 20) == 30 << 20
    scratch.end_loan(0, 60 << 20)
    assert scratch.allowance_bytes(90 << 20) == 10 << 20


def test_a_claim_lapses_if_its_step_hangs_on_another_worker(scratch):
    behind_a_claim(scratch)
    granted = [lend(scratch, {0: StepTurn(5, 0, 0), 1: StepTurn(5, 1, 0)}) for _ in range(TIMEOUTS.stuck + 1)]
    assert granted == [[]] * TIMEOUTS.stuck + [[1]]


@pytest.mark.parametrize("dies", [False, True])
def test_a_loan_ends_if_its_executor_hangs_or_dies(scratch, executors, dies):
    assert [ask(scratch, link, 80) for link in range(2)] == [[0], []]
    if dies:
        del executors[0]
    else:
        executors[0] = executor(stuck_s=20)
    assert lend(scratch) == [1]
