"""The legs that have ended make a redistribution no dearer."""

import pytest

from tests.simulated.jobs.test_borders import open_next_leg, put
from tests.simulated.jobs.test_records import started


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 6026")
def test_the_stores_decode_no_more_pipelines_in_a_later_leg_than_in_an_early_one():
    story, counts = started(), []
    for _ in range(6):
        open_next_leg(story)
        put(story, 1)
        counts.append(len(story.placement.pipelines()))
    assert counts[-1] <= counts[2]
