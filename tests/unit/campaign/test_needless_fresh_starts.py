"""States that hold all that an analysis needs, and from which it should go on."""

import pytest

from tests.unit.campaign.test_identity import restart, submitted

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
