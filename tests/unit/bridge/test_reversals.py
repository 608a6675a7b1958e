"""A timestamp has the reversal as of its own step, however late it is made."""

from tailrace.bridge.reversals import Reversals
from tailrace.protocol.control.jobs import Rise


def test_later_reversals_and_forgotten_ones_change_nothing_for_a_step():
    reversals = Reversals()
    for step in 2, 5, 6:
        reversals.add(Rise(step, 0.0))
    expected = [step and Rise(step, 0.0) for step in (None, None, 2, 2, 2, 5, 6, 6)]
    for first in range(8):
        reversals.keep_for(first)
        assert [reversals.up_to(step) for step in range(first, 8)] == expected[first:]
    assert reversals.up_to(5) is None
