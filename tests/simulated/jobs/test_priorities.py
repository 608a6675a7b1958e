"""Random jobs below an alert. Replay a seed with `python -m tests.simulated SEED`."""

import pytest

from tests.simulated import priorities


@pytest.mark.parametrize("number", [*range(6), 10, 36, 73, 104, 114])
def test_the_top_alert_gets_every_step_and_no_job_loses_one(number):
    assert priorities.run(priorities.FIRST_SEED + number) == []
