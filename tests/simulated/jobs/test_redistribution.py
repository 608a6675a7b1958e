"""Ranks that redistribute their blocks, amid faults and mistakes."""

import pytest

from tests.simulated.campaign import LENGTH, Edition
from tests.simulated.redistribution import MovingRun, Redistributions


@pytest.mark.parametrize("seed", [0, 1])
def test_every_accepted_step_counts_once_amid_faults(seed):
    Redistributions(seed).play()


@pytest.fixture
def story():
    """A recipe, and two ranks that have put three steps."""
    story = Redistributions(0)
    story.propose(Edition())
    story.run = MovingRun(story.world, "run", 0, 0.1, edges=[0, 6, LENGTH])
    for _ in range(3):
        story.run.step(waits=True)
    return story


def test_a_rank_that_dies_before_it_has_redistributed_aborts_the_run_and_loses_no_step(story):
    run, world = story.run, story.world
    run.redistribute([0, 3, LENGTH], ranks=[0])
    world.run(2)
    assert "rank 1 to call redistribute" in run.nodes[0].machine.waiting.reason
    world.kill(run.nodes[1])
    assert world.run(30, lambda: all(job.is_over for job in story.placement.jobs))
    assert [job.aborted for job in story.placement.jobs] == ["rank 1 vanished"]
    story.check(run, last_step=2)


def test_ranks_that_redistribute_before_different_steps_are_both_told(story):
    run = story.run
    run.redistribute([0, 6, LENGTH], ranks=[0])
    run.step(waits=False)
    run.redistribute([0, 6, LENGTH], ranks=[1])
    assert story.world.run(3, lambda: all(node.machine.waiting.fatal for node in run.nodes))
    assert "4 on rank 1" in run.nodes[1].machine.waiting.reason


def test_ranks_that_close_just_as_the_next_leg_forms_end_the_run_cleanly(story):
    registry = story.cluster.scheduler.machine.registry
    story.run.redistribute()
    assert story.world.run(30, lambda: registry.run.earlier_legs)
    story.run.end(killed=False)
    assert story.world.run(30, lambda: registry.ended)
    assert not registry.admission.run_state.schedule.aborted


def test_blocks_that_clash_can_be_mended_by_another_call(story):
    run = story.run
    run.redistribute([0, 8, LENGTH], ranks=[0])
    run.redistribute([0, 4, LENGTH], ranks=[1])
    assert story.world.run(3, lambda: all(node.machine.waiting.fatal for node in run.nodes))
    run.redistribute([0, 4, LENGTH], apart_s=0.5)
    run.step(waits=True)
    run.end(killed=False)
    assert story.world.run(30, lambda: all(job.is_over for job in story.placement.jobs))
    story.check(run, last_step=3)
