"""Which executors may run together, given the peaks of their temporary values."""

from types import SimpleNamespace

import pytest

from tailrace.worker.execution.scratch import Request, Scratch

ROOM_BYTES, ALLOWED_BYTES = 100, 60


def executor(own_bytes=0, stuck_s=0):
    return SimpleNamespace(own_bytes=lambda: own_bytes, stuck_s=lambda: stuck_s)


@pytest.fixture
def executors():
    return {link: executor() for link in range(3)}


@pytest.fixture
def scratch(executors):
    return Scratch(executors)


def lend(scratch):
    scratch.watch()
    return scratch.lend(lambda: ROOM_BYTES, ALLOWED_BYTES)


def ask(scratch, link, size_bytes, priority=0):
    scratch.end_loan(link)
    scratch.ask(link, Request(priority, size_bytes))
    return lend(scratch)


def test_peaks_that_do_not_fit_together_take_turns(scratch):
    assert [ask(scratch, link, 40) for link in range(3)] == [[0], [1], []]
    assert ask(scratch, 0, 40) == [2]


def test_none_waits_for_a_lower_priority_or_for_room_that_it_alone_lacks(scratch):
    assert [ask(scratch, link, 200, priority=link) for link in range(2)] == [[0], [1]]


@pytest.mark.parametrize(("taken_bytes", "granted"), [(10, [1]), (50, [])])
def test_a_long_first_step_counts_for_what_it_has_taken(scratch, executors, taken_bytes, granted):
    assert [ask(scratch, link, None) for link in range(2)] == [[0], []]
    executors[0] = executor(taken_bytes, stuck_s=0.5)
    assert lend(scratch) == granted


@pytest.mark.parametrize("dies", [False, True])
def test_a_loan_ends_if_its_executor_hangs_or_dies(scratch, executors, dies):
    assert [ask(scratch, link, 80) for link in range(2)] == [[0], []]
    if dies:
        del executors[0]
    else:
        executors[0] = executor(stuck_s=20)
    assert lend(scratch) == [1]
