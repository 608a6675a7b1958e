"""Jobs that compete, under seeded draws. Replay a seed with `python -m tests.simulated SEED`."""

import pytest

from tests.simulated import crowds


@pytest.mark.parametrize("number", [*range(6), 41, 67, 300_316, 500_000, 500_001])
def test_the_promises_hold(number):
    assert crowds.run(crowds.FIRST_SEED + number) == []


@pytest.mark.parametrize("seed", [2_007_044, 2_007_050, 2_030_237])
def test_a_step_that_no_job_gets_has_each_jobs_own_reason(seed):
    assert crowds.run(seed) == []


@pytest.mark.parametrize("seed", [2_040_377, 2_040_388])
def test_an_analysis_that_has_woken_may_be_behind_at_a_step_before_its_last_suspended_one(seed):
    assert crowds.run(seed) == []
