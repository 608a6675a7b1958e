"""A scheduler that was replaced while it was cut off publishes nothing, whatever it hears later."""

import pytest

from tests.simulated.recovery.test_evidence import cut_off
from tests.simulated.recovery.test_takeover import flows, serving
from tests.simulated.scenario import LONG_S
from tests.simulated.story import Story
from tests.simulated.world import both_ways

BUG = pytest.mark.xfail(strict=True, reason="bug 1342")


@pytest.mark.parametrize("is_reached", [False, pytest.param(True, marks=BUG)])
def test_the_death_of_a_rank_that_had_stayed_with_the_successor_changes_no_result(is_reached):
    story = Story(analysis="salted", waits=True)
    world, cluster, rank = story.world, story.cluster, story.simulation.nodes[0]
    world.task_s = 0.5
    world.run(2)
    alone = [cluster.scheduler, cluster.workers[0]]
    cut_off(world, alone)
    assert world.run(LONG_S, lambda: serving(cluster) == {"worker0"})
    (local,) = cluster.read(100, ("salted",), "local")
    world.run(1)
    cluster.restart_scheduler()
    world.cuts |= both_ways([*alone, world.nodes["reader100local"]], [cluster.scheduler, cluster.workers[1]])
    world.task_s = 0.002
    assert flows(story, 2 * LONG_S)
    world.kill(rank)
    for end in alone[1].ends.values():
        if end.other.node is rank:  # Its machine has rebooted, so what it had yet to send is gone.
            world.reset(end)
    if is_reached:
        world.heal(both_ways(alone, [rank]))
    world.run(LONG_S)
    values = [got.value for got in local.reading.results]
    assert values == [got.value for got in story.results[: len(values)]]
