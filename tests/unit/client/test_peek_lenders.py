"""Which analyses of one job may lend a peek their state."""

import pytest
from msgspec.structs import replace

from tailrace import JobRefused
from tailrace.client.peeks import OriginUnknownError, _require_same_steps
from tailrace.protocol.control.jobs import Steps
from tailrace.protocol.control.placement import Pipeline, Watermark
from tailrace.protocol.control.run_state import Cursor, RunState, Schedule
from tailrace.protocol.state.snapshots import RestoreSource, Signature

LENDERS = [Pipeline(1, "old", Steps(), 1), Pipeline(2, "new", Steps(), 1)]
OLD = {1: Cursor(0, Watermark(70, since=0))}


@pytest.mark.parametrize("new", [{2: Cursor(68, Watermark(68))}, {}], ids=["started", "starting"])
def test_a_state_that_begins_in_mid_run_is_younger_even_before_its_first_commit(new):
    with pytest.raises(JobRefused, match="have not taken in the same steps"):
        _require_same_steps(LENDERS, RunState(Schedule(reached=70), cursors=OLD | new))


def test_two_states_from_the_same_step_are_alike_although_only_one_has_committed():
    _require_same_steps(LENDERS, RunState(Schedule(reached=70), cursors=OLD | {2: Cursor(0, Watermark(0))}))


def test_nothing_is_decided_while_one_awaits_the_state_of_its_predecessor():
    lenders = [replace(LENDERS[0], past=RestoreSource(Signature("", "", ""), 1, 0, "", awaits=7)), LENDERS[1]]
    cursors = {number: Cursor(68, Watermark(68)) for number in (1, 2)}
    with pytest.raises(OriginUnknownError, match="'old' is waiting"):
        _require_same_steps(lenders, RunState(Schedule(reached=70), cursors=cursors))
