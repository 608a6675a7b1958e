"""An edit that needs other elements of a partial state must not go on from it."""

import dask.array as da
import pytest

import tailrace
from tests.unit.campaign.test_campaign_states import compiled
from tests.unit.campaign.test_identity import restart


def test_a_versioned_scan_whose_output_moves_does_not_go_on_from_a_partial_state():
    def rolled(shift):
        def add(total, now):
            return total + now, da.roll(total, shift, 0)

        return compiled(
            lambda x: tailrace.scan(add, lambda first: 0 * first, x, version=1)[:, 2], (2, 1)
        ).analyses[0]

    old, new = rolled(-1), rolled(-20)
    if not "" != old.states.coverage != new.states.coverage:
        pytest.fail("the two must keep different parts of the state")
    assert not restart(old, new).origin
