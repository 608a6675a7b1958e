"""Ranks form a run only with those of their launch id and name, and never with ranks of another run."""

import random

import pytest
from msgspec.structs import replace

from tailrace.protocol.wire.places import ProcessPlace
from tests.simulated.scenario import Cluster
from tests.simulated.users import Simulation
from tests.simulated.world import World, both_ways


class ByHand:
    """Two simulations of two ranks, each of which is held back until it `joins`."""

    def __init__(self):
        self.world = World(random.Random(0))
        self.cluster = Cluster(self.world, 2)
        self.first, self.second = (Simulation(self.world, 2, 0.2, name=name) for name in ("first", "second"))
        self.nodes = self.first.nodes + self.second.nodes
        for node in self.nodes:
            node.paused = True
        self.world.run(5)

    @property
    def run(self):
        return self.cluster.scheduler.machine.registry.open_run

    def join(self, *nodes, **stated):
        for node in nodes:
            node.machine.join = replace(node.machine.join, **stated)
            self.world.resume(node)
        self.world.run(5)


@pytest.mark.parametrize("differing", ["launch_id", "simulation"])
def test_halves_of_two_simulations_form_no_run_and_each_is_served_once_it_is_whole(differing):
    story = ByHand()
    first, second = ({"launch_id": "same", "simulation": "same", differing: value} for value in "12")
    story.join(story.first.nodes[0], **first)
    story.join(story.second.nodes[1], **second)
    assert story.run is None
    assert "give all the same TAILRACE_LAUNCH" in story.first.nodes[0].machine.waiting.reason
    story.join(story.second.nodes[0], **second)
    story.join(story.first.nodes[1], **first)
    assert story.run.instances == ["second0", "second1"]
    story.second.last_step = 1
    story.second.start()
    assert story.world.run(20, lambda: story.run and story.run.instances == ["first0", "first1"])


def test_separate_processes_without_an_id_form_no_run_and_are_told_what_to_write():
    story = ByHand()
    for node in story.first.nodes:
        story.join(node, launch_id=node.name, place=ProcessPlace(is_lone_process=True))
        assert "export TAILRACE_LAUNCH=" in node.machine.waiting.reason
    assert not story.world.run(60, lambda: story.run)
    assert "export TAILRACE_LAUNCH=" in story.cluster.scheduler.machine.waiting_for
    assert all("export TAILRACE_LAUNCH=" in node.machine.waiting.reason for node in story.first.nodes)


def test_the_ranks_of_one_process_may_come_long_apart():
    story = ByHand()
    for node in story.first.nodes:
        story.world.run(30)
        story.join(node, launch_id="one process", place=ProcessPlace(is_lone_process=True))
    assert story.run.instances == ["first0", "first1"]


@pytest.mark.parametrize("is_given_up", [False, True])
def test_a_rank_that_outlives_a_run_without_a_job_joins_no_rank_of_the_restart(is_given_up):
    story = ByHand()
    story.join(*story.first.nodes)
    survivor, doomed = story.first.nodes
    story.first.start()
    story.world.run(3)
    story.world.cuts |= (cuts := both_ways([survivor] * is_given_up, story.cluster.workers))
    story.world.kill(doomed)
    story.world.run(60)
    story.world.heal(cuts)
    story.world.run(20)
    story.join(story.second.nodes[1])
    assert story.run is None
    story.join(story.second.nodes[0])
    assert story.run.instances == ["second0", "second1"]


def test_a_simulation_that_starts_after_the_first_step_of_another_waits_for_its_turn():
    story = ByHand()
    story.join(*story.first.nodes)
    story.first.start()
    story.world.run(3)
    story.join(*story.second.nodes)
    assert story.run.instances == ["first0", "first1"]
    story.first.last_step = story.first.position + 1
    assert story.world.run(20, lambda: story.run and story.run.instances == ["second0", "second1"])


@pytest.mark.parametrize("death", ["kill", "lose_power"])
def test_a_simulation_that_dies_before_its_first_step_can_be_started_again(death):
    story = ByHand()
    story.join(*story.first.nodes)
    for node in story.first.nodes:
        getattr(story.world, death)(node)
    story.join(*story.second.nodes)
    story.world.run(60)
    assert story.run.instances == ["second0", "second1"]
