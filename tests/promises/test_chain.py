"""The judge of campaigns accepts right values, and notices a step that is left out, doubled or superseded."""

import numpy as np
import pytest

import tailrace
from tests.checker.field import time_of
from tests.promises import chain
from tests.promises.restarting import field

STEPS = [(0, step) for step in range(6)]


@pytest.fixture(scope="module")
def results():
    history = np.stack([field(*each) for each in STEPS])
    return tailrace.evaluate(chain.make_recipe(), {"phi": history}, time=[time_of(step) for _, step in STEPS])


@pytest.mark.parametrize("analysis", chain.STATEFUL)
def test_a_state_fits_its_own_history_alone(results, analysis):
    value = results[analysis][-1].value
    assert chain.is_right(analysis, value, STEPS)
    for in_place_of_step_2 in ([], [(1, 2), (0, 2)], [(1, 2)]):
        assert not chain.is_right(analysis, value, [*STEPS[:2], *in_place_of_step_2, *STEPS[3:]])
