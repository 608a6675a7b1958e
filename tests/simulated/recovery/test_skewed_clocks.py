"""A successor whose clock is behind still outranks the scheduler that it replaces."""

from tests.simulated.recovery.test_takeover import flows
from tests.simulated.scenario import LONG_S
from tests.simulated.story import Story
from tests.simulated.world import both_ways


def replace_behind_a_cut():
    """The old scheduler goes through several epochs with its own worker, which returns in the end."""
    story = Story()
    world, cluster, old = story.world, story.cluster, story.cluster.scheduler
    lost = [old, cluster.workers[0]]
    cluster.draw_skew_s = lambda: -120
    cluster.restart_scheduler()
    world.cuts |= both_ways(lost, {old, *world.nodes.values()}.difference(lost))
    assert flows(story, 2 * LONG_S)
    for _ in range(10):
        old.machine.seal()
        world.run(1)
    world.kill(old)
    world.heal(set(world.cuts))
    assert world.run(LONG_S, cluster.is_repaired)
    return story.finish()


def test_no_accepted_step_is_lost_and_no_result_changes():
    assert replace_behind_a_cut() == []
