"""The seeded faults again, with an analysis whose calls several workers make."""

import pytest

from tests.simulated import scenario, users


@pytest.mark.parametrize("seed", range(6))
def test_the_promises_hold_with_concurrent_calls(seed):
    with users.with_concurrent_calls():
        assert not scenario.run(seed)
