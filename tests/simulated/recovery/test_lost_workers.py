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


def await_placement(story):
    assert story.world.run(20, lambda: story.scheduler.placement.benched)
    story.world.run(0.1)


def take_over_from(story, dying):
    for node in dying:
        story.world.kill(node)
    story.world.heal(set(story.world.cuts))
    story.cluster.restart_scheduler()
    story.world.run(30)


@pytest.mark.parametrize("goes_on_s", [None, 0, 5])
def test_the_last_placement_of_a_machine_that_is_cut_off_and_dies_forfeits_nothing(goes_on_s):
    """Given time, that machine has both copies of everything, and might let the leaving worker go."""
    story = Story(workers=4, machines=2)
    dying = cut_off_amid_a_leave(story, story.cluster.workers[0])
    if goes_on_s is not None:
        await_placement(story)
        story.world.run(goes_on_s)
    take_over_from(story, dying)
    assert story.finish() == []
    assert_results_kept(story)


def test_a_paused_rank_is_awaited_to_show_that_it_never_came_to_such_a_placement():
    story = Story(workers=4, machines=2)
    dying = cut_off_amid_a_leave(story, story.cluster.workers[0])
    await_placement(story)
    rank = story.simulation.nodes[1]
    rank.paused = True
    story.world.after(25, story.world.resume, rank)
    take_over_from(story, dying)
    assert story.finish() == []
    assert_results_kept(story)


def test_nothing_is_built_on_such_a_placement_if_a_rank_came_to_it():
    story = Story(workers=4, machines=2)
    dying = cut_off_amid_a_leave(story, story.cluster.workers[0])
    await_placement(story)
    story.world.heal(both_ways(dying, story.simulation.nodes[:1]))
    assert story.world.run(20, lambda: not story.scheduler.registry.admission.run_state.is_in_doubt)
    take_over_from(story, dying)
    assert story.cluster.scheduler.machine.placement.pipelines()[100].forfeited


@pytest.mark.xfail(strict=True, reason="bug 1682")
def test_such_a_placement_forfeits_nothing_although_a_rank_has_died():
    story = Story(workers=4, machines=2)
    dying = cut_off_amid_a_leave(story, story.cluster.workers[0])
    await_placement(story)
    take_over_from(story, [*dying, story.simulation.nodes[1]])
    assert not story.cluster.scheduler.machine.placement.pipelines()[100].forfeited
