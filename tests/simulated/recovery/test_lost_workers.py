"""What a worker that is gone for good may cost the others."""

import pytest

from tests.simulated.recovery.test_leaving import assert_results_kept, end_the_run, retire
from tests.simulated.scenario import LONG_S
from tests.simulated.story import Story
from tests.simulated.world import both_ways


@pytest.mark.xfail(strict=True, reason="bug 1043")
def test_workers_stop_after_the_run_although_another_is_silent_for_good():
    story = Story(workers=3)
    *leaving, lost = story.cluster.workers
    story.world.kill(lost, silently=True)
    end_the_run(story)
    assert story.world.run(LONG_S, retire(story, leaving))


@pytest.mark.parametrize(
    "goes_on", [False, pytest.param(True, marks=pytest.mark.xfail(strict=True, reason="bug 1682"))]
)
def test_the_last_placement_of_a_machine_that_is_cut_off_and_dies_forfeits_nothing(goes_on):
    """If it goes on to a new placement, only a leaving worker outside it hears of that."""
    story = Story(workers=4, machines=2)
    world, cluster = story.world, story.cluster
    leaving, dying = cluster.workers[0], [cluster.scheduler, *cluster.workers[1::2]]
    outside = set(world.nodes.values()).difference(dying)
    world.cuts |= both_ways(dying, outside) - both_ways([leaving], [cluster.scheduler])
    cluster.retire(leaving)
    world.run(0.3)
    if goes_on:
        assert world.run(20, lambda: story.scheduler.placement.benched)
        world.run(0.1)
    for node in dying:
        world.kill(node)
    world.heal(set(world.cuts))
    cluster.restart_scheduler()
    world.run(30)
    assert story.finish() == []
    assert_results_kept(story)
