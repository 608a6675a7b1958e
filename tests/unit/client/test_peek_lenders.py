"""Which analyses of one job may lend a peek their state."""

import pytest

from tailrace import JobRefused
from tailrace.client.peeks import OriginUnknownError, _require_same_steps
from tailrace.protocol.control.jobs import Steps
from tailrace.protocol.control.placement import Pipeline, Watermark
from tailrace.protocol.control.run_state import Cursor, RunState, Schedule
from tailrace.protocol.state.coverage import Coverage

LENDERS = [Pipeline(1, "old", Steps(), 1), Pipeline(2, "new", Steps(), 1)]
OLD = {1: Cursor(0, Watermark(70, since=0))}


def judge(cursors):
    _require_same_steps(LENDERS, RunState(Schedule(reached=70), cursors=cursors))


@pytest.mark.parametrize(
    "cursors",
    [OLD, OLD | {2: Cursor(68, Watermark(68))}, dict.fromkeys([1, 2], Cursor(68, Watermark(68)))],
    ids=["one is starting", "one has started", "both have started"],
)
def test_nothing_is_decided_before_each_has_committed(cursors):
    with pytest.raises(OriginUnknownError, match="has yet to take a step in"):
        judge(cursors)


def test_states_must_have_begun_with_the_same_step():
    judge(OLD | {2: Cursor(68, Watermark(69, since=0))})
    with pytest.raises(JobRefused, match="have not taken in the same steps"):
        judge(OLD | {2: Cursor(68, Watermark(69, since=68))})


def test_a_state_that_is_behind_must_hold_the_steps_that_the_other_has_taken_in():
    def cursor(taken, held=()):
        return Cursor(0, Watermark(taken[-1] + 1, since=0, coverage=Coverage().with_taken(taken)), [*held])

    ahead = {1: cursor([0, 1, 3, 4], [5])}
    judge(ahead | {2: cursor([0, 1], [1, 3, 4, 5])})
    for suspended in cursor([0, 1], [3]), cursor([0, 1, 4]):
        with pytest.raises(JobRefused, match="have not taken in the same steps"):
            judge(ahead | {2: suspended})
