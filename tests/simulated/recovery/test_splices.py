"""Two simulations that are started by hand at the same time never go on in one run."""

import random

import pytest
from msgspec.structs import replace

from tailrace.protocol.control.endings import CONTESTED
from tailrace.protocol.wire.places import Claimant, Place
from tests.simulated.scenario import UNIX_TIME, Cluster
from tests.simulated.users import Simulation
from tests.simulated.world import World, both_ways


class ByHand:
    """Two simulations of two ranks, each of which is held back until it `joins`."""

    def __init__(self):
        self.world = World(random.Random(0))
        self.cluster = Cluster(self.world, 2)
        self.world.check = self._set_clock
        self.first, self.second = (Simulation(self.world, 2, 0.2, name=name) for name in ("first", "second"))
        self.nodes = self.first.nodes + self.second.nodes
        for node in self.nodes:
            node.paused, node.skew_s = True, UNIX_TIME
        self.world.run(5)

    @property
    def run(self):
        return self.cluster.scheduler.machine.registry.open_run

    def join(self, *nodes, age_s=1.0):
        for node in nodes:
            claimant = Claimant(node.name, node.skew_s + self.world.now - age_s)
            node.machine.join = replace(node.machine.join, place=Place(claimant=claimant))
            self.world.resume(node)
        self.world.run(5)

    def are_refused(self, nodes):
        self.world.run(60)
        return self.run is None and all(node.machine.waiting.reason == CONTESTED for node in nodes)

    def _set_clock(self, _):
        scheduler = self.cluster.scheduler
        scheduler.machine.unix_time = UNIX_TIME + self.world.now + scheduler.skew_s


@pytest.mark.parametrize("has_formed_a_run", [False, True])
@pytest.mark.parametrize("loses_scheduler", [False, True])
def test_ranks_stay_refused_when_one_of_each_number_is_left(has_formed_a_run, loses_scheduler):
    story = ByHand()
    early, late = story.nodes[1:3], story.nodes[::3]
    story.join(*(early if has_formed_a_run else story.nodes))
    assert bool(story.run) == has_formed_a_run
    story.join(*late)
    assert story.are_refused(story.nodes)
    for node in early:
        story.world.kill(node)
    if loses_scheduler:
        story.world.kill(story.cluster.scheduler)
        story.cluster.restart_scheduler()
    assert story.are_refused(late)


def test_rivals_form_no_run_while_the_ranks_of_the_contested_one_are_busy():
    story = ByHand()
    story.join(*(early := story.nodes[1:3]))
    for node in early:
        node.paused = True
    story.join(*story.nodes[::3])
    assert not story.world.run(60, lambda: story.run)
    story.join(*early)
    assert story.are_refused(story.nodes)


def test_a_late_rank_whose_process_is_older_than_the_first_step_aborts_the_run():
    story = ByHand()
    story.join(*story.first.nodes)
    story.first.start()
    story.world.run(20)
    story.join(story.second.nodes[0], age_s=22)
    assert story.are_refused(story.nodes[:3])
    assert story.cluster.scheduler.machine.registry.admission.run_state.schedule.aborted == CONTESTED


def test_a_rank_that_is_slow_to_reach_the_cluster_does_not_pass_for_a_later_one():
    story = ByHand()
    story.world.cuts |= (cuts := both_ways(story.second.nodes, story.cluster.workers))
    story.join(*story.nodes)
    story.first.start()
    story.world.run(20)
    story.world.heal(cuts)
    assert story.are_refused(story.nodes)


@pytest.mark.parametrize("skew_s", [-1000, 1000])
@pytest.mark.parametrize("is_older", [False, True])
@pytest.mark.parametrize("loses_scheduler", [False, True])
def test_a_rival_is_told_from_a_later_simulation_whatever_the_clocks_say(skew_s, is_older, loses_scheduler):
    story = ByHand()
    story.join(*story.first.nodes)
    story.first.start()
    story.world.run(10)
    if loses_scheduler:
        story.world.kill(story.cluster.scheduler)
        story.cluster.restart_scheduler()
        story.cluster.scheduler.skew_s = -skew_s
    story.world.run(10)
    for node in story.second.nodes:
        node.skew_s += skew_s
    story.join(*story.second.nodes, age_s=27 if is_older else 17)
    if is_older:
        assert story.are_refused(story.nodes)
    else:
        assert not story.world.run(20, lambda: story.run is None)
        assert story.run.instances == ["first0", "first1"]


def test_a_new_scheduler_knows_a_rival_that_began_between_the_forming_and_the_first_step():
    story = ByHand()
    story.join(*story.first.nodes)
    story.world.run(20)
    story.first.start()
    story.world.run(10)
    story.world.kill(story.cluster.scheduler)
    story.cluster.restart_scheduler()
    story.world.run(10)
    story.join(*story.second.nodes, age_s=30)
    assert story.are_refused(story.nodes)


@pytest.mark.parametrize("paused", ["rank", "scheduler"])
def test_a_rank_whose_question_is_held_up_on_its_way_does_not_pass_for_a_later_one(paused):
    story = ByHand()
    world, late = story.world, story.second.nodes[0]
    story.join(*story.first.nodes)
    late.machine.join = replace(
        late.machine.join, place=Place(claimant=Claimant("late", late.skew_s + world.now - 0.5))
    )
    story.first.start()
    world.run(10)
    late.machine.lookup.learn([worker.name for worker in story.cluster.workers])
    world.give_turn(late)
    (held := late if paused == "rank" else story.cluster.scheduler).paused = True
    world.run(1.5)
    assert story.run
    world.resume(held)
    assert story.are_refused(story.nodes[:3])


def test_a_refusal_does_not_spread_to_a_simulation_of_another_size():
    story = ByHand()
    story.join(*(doubled := story.nodes[::2]))
    story.join(*Simulation(story.world, 3, 0.2, name="third").nodes)
    for node in doubled:
        story.world.kill(node)
    assert story.world.run(10, lambda: story.run)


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
