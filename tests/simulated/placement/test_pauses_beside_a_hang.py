"""A hung analysis keeps no machine on the bench that the second copies need."""

import pytest

from tests.simulated.story import Story


@pytest.mark.parametrize(
    "hangs", [False, pytest.param(True, marks=pytest.mark.xfail(strict=True, reason="bug 1205"))]
)
def test_the_second_machine_returns_soon_after_each_short_pause(hangs):
    story = Story(workers=2, machines=2)
    world, node = story.world, story.cluster.workers[1]
    story.submit(200, "corner", priority=-1)
    if hangs:
        world.hung.add(200)
    for _ in range(3):
        assert world.run(60, lambda: len(story.scheduler.placement.members) == 2)
        world.run(10)
        node.paused = True
        world.run(2.5)
        world.resume(node)
        world.run(1)
    world.run(9)
    assert story.scheduler.placement.benched == []
