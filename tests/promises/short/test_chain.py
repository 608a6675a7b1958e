"""The judge of campaigns accepts right values, and notices a step that is left out, doubled or superseded."""

import numpy as np
import pytest

import tailrace
from tests.checker.field import time_of
from tests.promises.harness import chain
from tests.promises.harness.restarting import arrays_of, field

STEPS = [(0, step) for step in range(6)]


@pytest.fixture(scope="module")
def results():
    arrays, times = arrays_of(np.stack([field(*each) for each in STEPS])), [time_of(s) for _, s in STEPS]
    main, guard = (
        tailrace.evaluate(make(), arrays, time=times) for make in (chain.make_recipe, chain.make_guard)
    )
    return {**main, **guard}


@pytest.mark.parametrize("analysis", [*chain.STATEFUL, "window", "leased"])
def test_a_state_fits_its_own_history_alone(results, analysis):
    value = results[analysis][-1].value
    assert chain.is_right(analysis, value, STEPS)
    for in_place_of_step_2 in ([], [(1, 2), (0, 2)], [(1, 2)]):
        assert not chain.is_right(analysis, value, [*STEPS[:2], *in_place_of_step_2, *STEPS[3:]])
