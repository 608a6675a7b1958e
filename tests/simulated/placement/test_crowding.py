"""No rule that only moves work may crowd the jobs onto workers that lack the memory for them."""

from itertools import product

import pytest

from tests.simulated.jobs.test_jobs import statuses
from tests.simulated.jobs.test_memory import JOB, tight_story
from tests.simulated.recovery.test_leaving import retire
from tests.simulated.story import Story
from tests.simulated.world import both_ways

WORKERS = 9
"""Two of so many lack the room for a job that fills them all."""


def budget(story):
    return story.scheduler.registry.admission.budget


def test_retiring_workers_serve_until_enough_new_ones_have_come():
    with tight_story(JOB, WORKERS) as story:
        old = list(story.cluster.workers)
        have_left = retire(story, old)
        story.cluster.add_worker()
        assert not story.world.run(10, lambda: not budget(story).fits)
        assert all(node.alive for node in old)
        for _ in old[1:]:
            story.cluster.add_worker()
        assert story.world.run(10, have_left)
        assert story.finish() == []
        assert statuses(story.reader) == {"ok"}


def test_retiring_workers_leave_once_a_cancel_has_made_room():
    with tight_story(2 * JOB, WORKERS) as story:
        story.submit(200, "total")
        have_left = retire(story, story.cluster.workers[2:])
        assert not story.world.run(10, have_left)
        story.cancel(200)
        assert story.world.run(10, have_left)
        assert story.finish() == []


@pytest.fixture
def backlogged():
    """A story whose analysis hangs, with more steps than two workers could hold."""
    with tight_story(2 * JOB, WORKERS, buffers=40, spare=0.5) as story:
        story.world.hung.add(100)
        assert story.world.run(20, lambda: len(story.cursors[100].leased) >= 2 * JOB - 1)
        yield story


def test_retiring_workers_wait_for_a_backlog_which_is_lent_no_more(backlogged):
    world, have_left = backlogged.world, retire(backlogged, backlogged.cluster.workers[2:])
    assert not world.run(10, have_left)
    world.hung.clear()
    world.pipeline_task_s[100] = 1.0
    assert world.run(100, have_left)


def test_detours_give_way_if_the_workers_in_reach_lack_the_memory(backlogged):
    scheduler, last = backlogged.scheduler, WORKERS - 1
    for machine, worker in product(("sim0", "sim1"), range(last)):
        scheduler.membership.detours.add(scheduler.placement, machine, worker, last, scheduler.ticks)
    assert not backlogged.world.run(5, lambda: set(scheduler.placement.primaries) == {last})
    backlogged.world.hung.clear()
    assert backlogged.finish() == []


@pytest.mark.parametrize("cut_s", [3, 5, 10, 20])
def test_complaints_from_a_cut_of_the_whole_simulation_move_no_rank_after_it(cut_s):
    story = Story(workers=5)
    world, epochs = story.world, story.scheduler.epochs
    cuts = both_ways(story.simulation.nodes, [story.cluster.scheduler, *story.cluster.workers])
    world.cuts |= cuts
    world.run(cut_s)
    world.heal(cuts)
    world.run(15)
    assert story.scheduler.epochs == epochs
    assert story.finish() == []
