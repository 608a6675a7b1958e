"""An alert above jobs that fill both buffers of ranks that hold the GIL."""

import pytest

from tests.simulated import priorities


# Any change of the messages may shift the seed's timing, so the mark is not strict.
@pytest.mark.xfail(strict=False, raises=AssertionError, reason="bug 2042")
def test_it_gets_the_step_at_which_a_further_lower_job_comes():
    assert priorities.run(3_000_326) == []
