"""States that hold all that an analysis needs, and from which it should go on."""

import numpy as np
import pytest
from msgspec.structs import replace

import tailrace
from tailrace.campaign.rechunk import check_elements
from tests.unit.campaign.test_blanks_after_an_edit import spec
from tests.unit.campaign.test_identity import restart, submitted


def shows(bug, *values, raises=AssertionError):
    return pytest.param(*values, marks=pytest.mark.xfail(strict=True, raises=raises, reason=f"bug {bug}"))


@pytest.mark.parametrize("has_twins", [False, shows(1861, True, raises=LookupError)])
def test_a_state_of_0_5_0_with_a_halo_goes_on_on_larger_blocks(has_twins):
    def analysis(x, _):
        smooth = tailrace.time_average(x).map(lambda step: step.map_overlap(np.abs, depth=1, boundary="none"))
        return smooth[:, 1] + tailrace.time_average(x if has_twins else 2 * x)[:, 30]

    old = spec(analysis, 0).states
    check_elements(old, spec(analysis, 0, (2, 1)).states, replace(old.signature, reach="", wiring=""))


@pytest.mark.parametrize("has_twins", [False, shows(1862, True)])
def test_a_factor_after_a_sliced_state_can_change_on_other_ranks(has_twins):
    def analysis(x, edit):
        mean = tailrace.time_average(x)
        square = mean * (tailrace.time_average(x) if has_twins else mean)
        return (tailrace.time_average(x * x) - square)[:, 1] * (1 + edit)

    assert restart(spec(analysis, 0), spec(analysis, 1, (2, 1))).origin


@pytest.mark.parametrize("adds_another", [False, shows(1862, True)])
def test_another_call_with_a_version_does_not_reset_a_sliced_state(adds_another):
    def analysis(x, edit):
        if edit and adds_another:
            tailrace.time_average(2 * x, version=1)
        return tailrace.time_average(x, version=1)[:, 1] * (1 + edit)

    assert restart(spec(analysis, 0), spec(analysis, 1, (2, 1))).origin


TIMED = """import time
LAST_CALL = {"ns": 0}
def f(x):
    LAST_CALL["ns"] = time.monotonic_ns()
    return x.sum()
"""


@pytest.mark.parametrize("trial", ["", "f(np.ones(4))"])
def test_a_trial_call_of_a_helper_beside_the_recipe_resets_no_state(tmp_path, trial):
    old, new = (submitted(tmp_path / name, f"from beside import f\n{trial}", TIMED) for name in "ab")
    assert restart(old, new).origin
