"""Jobs that compete, under seeded draws. Replay a seed with `python -m tests.simulated SEED`."""

import pytest

from tests.simulated import crowds


@pytest.mark.parametrize("number", [*range(6), 41, 67, 300_316, 500_000, 500_001])
def test_the_promises_hold(number):
    assert crowds.run(crowds.FIRST_SEED + number) == []


@pytest.mark.parametrize("seed", [2_007_044, 2_007_050, 2_030_237])
def test_a_step_that_no_job_gets_has_each_jobs_own_reason(seed):
    assert crowds.run(seed) == []


@pytest.mark.parametrize("seed", [2_000_951, 2_040_377, 2_040_388, 2_640_050])
def test_a_step_between_two_suspended_ones_may_have_been_decided_before_or_after_the_suspension(seed):
    assert crowds.run(seed) == []
