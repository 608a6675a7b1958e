"""A few stories of the long check `planned_limit`."""

import pytest

from tests.promises.planned_limit import story


@pytest.mark.slow
@pytest.mark.parametrize("seed", [5, 7, 104])
def test_random_jobs_keep_to_their_planned_limit_and_use_every_accepted_step(tmp_path, seed):
    assert story(seed, tmp_path) == []
