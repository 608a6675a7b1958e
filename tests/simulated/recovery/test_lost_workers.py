"""What a worker that is gone for good may cost the others."""

import pytest

from tests.simulated.recovery.test_leaving import assert_results_kept, end_the_run, retire
from tests.simulated.scenario import LONG_S
from tests.simulated.story import Story
from tests.simulated.world import both_ways


def test_workers_stop_after_the_run_although_another_is_silent_for_good():
    story = Story(workers=3)
    *leaving, lost = story.cluster.workers
    story.world.kill(lost, silently=True)
    end_the_run(story)
    assert story.world.run(LONG_S, retire(story, leaving))


def cut_off_amid_a_leave(story, leaving):
    """Cuts off the scheduler and the second machine. Only the leaving worker still hears that scheduler."""
    world, cluster = story.world, story.cluster
    inside = [cluster.scheduler, *cluster.workers[1::2]]
    outside = set(world.nodes.values()).difference(inside)
    world.cuts |= both_ways(inside, outside) - both_ways([leaving], [cluster.scheduler])
    cluster.retire(leaving)
    world.run(0.3)
    return inside


def take_over_from(story, dying):
    for node in dying:
        story.world.kill(node)
    story.world.heal(set(story.world.cuts))
    story.cluster.restart_scheduler()
    story.world.run(30)


@pytest.mark.parametrize("goes_on_s", [0, 5, LONG_S])
def test_a_machine_that_is_cut_off_amid_a_leave_and_dies_forfeits_nothing(goes_on_s):
    """If that machine went on, it would take both copies of everything, and let the leaving worker go."""
    story = Story(workers=4, machines=2)
    dying = cut_off_amid_a_leave(story, story.cluster.workers[0])
    story.world.run(goes_on_s)
    take_over_from(story, dying)
    assert story.finish() == []
    assert_results_kept(story)


def test_nor_does_it_while_a_rank_is_paused():
    story = Story(workers=4, machines=2)
    dying = cut_off_amid_a_leave(story, story.cluster.workers[0])
    story.world.run(3)
    rank = story.simulation.nodes[1]
    rank.paused = True
    story.world.after(25, story.world.resume, rank)
    take_over_from(story, dying)
    assert story.finish() == []
    assert_results_kept(story)


def test_the_state_is_forfeited_if_that_machine_reached_a_rank_and_went_on():
    story = Story(workers=4, machines=2)
    dying = cut_off_amid_a_leave(story, story.cluster.workers[0])
    story.world.run(3)
    story.world.heal(both_ways(dying, [story.simulation.nodes[0], story.world.files]))
    assert story.world.run(20, lambda: story.scheduler.placement.benched)
    story.world.run(1)
    take_over_from(story, dying)
    assert story.cluster.scheduler.machine.placement.pipelines()[100].forfeited


def test_such_a_machine_forfeits_nothing_although_a_rank_has_died():
    story = Story(workers=4, machines=2)
    dying = cut_off_amid_a_leave(story, story.cluster.workers[0])
    story.world.run(3)
    take_over_from(story, [*dying, story.simulation.nodes[1]])
    assert not story.cluster.scheduler.machine.placement.pipelines()[100].forfeited
