"""The scheduler's load as the cluster grows, with the production state machines."""

import pytest

from tests.checker.judge import judge_loads
from tests.simulated.scale import measure, measure_ten_jobs


@pytest.mark.slow
def test_the_scheduler_load_is_flat():
    loads = [measure(workers) for workers in (2, 20, 40)]
    assert judge_loads(loads) == []
    assert max(load.messages for load in loads) <= 16


def test_ten_jobs_on_three_levels_keep_the_scheduler_quiet():
    assert measure_ten_jobs(3).messages <= 16
