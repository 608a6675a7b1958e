"""Old spans are merged, and must still carry a state only over the steps that it has sat out."""

from types import SimpleNamespace

import pytest

from tailrace.protocol.control.job_records import Span, over_gaps
from tailrace.protocol.state.legs import Leg
from tailrace.protocol.state.snapshots import Snapshot
from tailrace.scheduler.jobs.borders import spans

CHECKPOINT = Snapshot("x", None, 1, Leg("run"), 1, 1, 4, 5, is_checkpoint=True)
SERVED, LEFT_OUT, NO_PROGRAM = {"job": 1}, {"job": 2, "left_out": ("x",)}, {}


def merged(*legs):
    """Each leg has ten steps, and so many follow that these become one."""
    legs = [*legs, *[SERVED] * spans.EXACT_SPANS]
    exact = [
        Span(number, Leg("run"), 10 * number, 10 * number + 10, **leg) for number, leg in enumerate(legs)
    ]
    fewer = spans._merged(exact, SimpleNamespace(jobs={}))
    assert len(fewer) == spans.EXACT_SPANS + 1
    return fewer


@pytest.mark.parametrize("later", [[LEFT_OUT], [NO_PROGRAM, LEFT_OUT], [LEFT_OUT, NO_PROGRAM]])
def test_a_checkpoint_is_not_carried_over_steps_that_its_analysis_has_taken_in(later):
    assert over_gaps([CHECKPOINT], merged(SERVED, *later)) == [CHECKPOINT]


@pytest.mark.parametrize("legs", [(LEFT_OUT, LEFT_OUT), (NO_PROGRAM, LEFT_OUT), (LEFT_OUT, NO_PROGRAM)])
def test_it_is_carried_over_legs_that_it_has_all_sat_out(legs):
    assert [state.step for state in over_gaps([CHECKPOINT], merged(*legs))] == [5, 20]
