"""Jobs that compete, under seeded draws. Replay a seed with `python -m tests.simulated crowds SEED`."""

import pytest

from tests.simulated import crowds


@pytest.mark.parametrize("seed", [*range(2_000_000, 2_000_006), 2_000_041, 2_000_067, 2_300_316])
def test_the_promises_hold(seed):
    assert crowds.run(seed) == []


@pytest.mark.parametrize("seed", [2_500_000, 2_500_001])
def test_the_promises_hold_on_two_machines(seed):
    assert crowds.run(seed, machines=2) == []


@pytest.mark.parametrize("seed", [2_007_044, 2_007_050, 2_030_237])
def test_a_step_that_no_job_gets_has_each_jobs_own_reason(seed):
    assert crowds.run(seed) == []


@pytest.mark.parametrize(
    ("seed", "machines"), [(2_000_951, None), (2_040_377, None), (2_040_388, None), (2_640_050, 2)]
)
def test_a_step_between_two_suspended_ones_may_have_been_decided_before_or_after_the_suspension(
    seed, machines
):
    assert crowds.run(seed, machines=machines) == []
