"""All features at once, under seeded draws. `python -m tests.simulated.generator SEED` replays a seed."""

import pytest

from tests.simulated.generator.story import play
from tests.simulated.seeds import mostly_slow


@pytest.mark.parametrize("seed", mostly_slow(range(4)))
def test_the_promises_hold(seed):
    assert play(seed) == []
