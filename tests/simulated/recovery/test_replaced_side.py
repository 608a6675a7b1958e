"""A scheduler that was replaced while it was cut off publishes nothing, whatever it hears later."""

import pytest

from tests.simulated.recovery.test_evidence import cut_off
from tests.simulated.recovery.test_takeover import flows, serving
from tests.simulated.scenario import LONG_S
from tests.simulated.story import Story
from tests.simulated.world import both_ways


@pytest.mark.parametrize("is_reached", [False, True])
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


def test_a_death_ends_the_doubt_only_once_the_contact_file_has_been_read_since():
    """A successor may have written the file meanwhile, and every rank may have stayed with it."""
    story = Story(waits=True)
    world, scheduler = story.world, story.scheduler
    world.task_s = 0.5
    world.run(2)
    scheduler.led_at = world.now
    world.lose_power(story.cluster.workers[1])
    for rank in story.simulation.nodes:
        world.kill(rank)
    world.run(LONG_S)
    scheduler.seal()
    world.run(5)
    assert scheduler.registry.admission.run_state.is_in_doubt
    scheduler.led_at = world.now
    assert world.run(1, lambda: not scheduler.registry.admission.run_state.is_in_doubt)
