"""What a worker that is gone for good may cost the others."""

import pytest

from tests.simulated.recovery.test_leaving import end_the_run, retire
from tests.simulated.scenario import LONG_S
from tests.simulated.story import Story


@pytest.mark.xfail(strict=True, reason="bug 1043")
def test_workers_stop_after_the_run_although_another_is_silent_for_good():
    story = Story(workers=3)
    *leaving, lost = story.cluster.workers
    story.world.kill(lost, silently=True)
    end_the_run(story)
    assert story.world.run(LONG_S, retire(story, leaving))
