"""Silence may move work. It never gives up data or ends a run: that takes evidence, or an operator."""

import random

import pytest

from tailrace.protocol.wire import messages as m
from tailrace.protocol.wire.messages import Probe
from tests.simulated.scenario import LONG_S, Cluster
from tests.simulated.story import RANK_TIMEOUT_S, SIZE, Story
from tests.simulated.users import Operator, Simulation
from tests.simulated.world import World, both_ways


@pytest.mark.parametrize("fault", ["pause", "kill", "power loss"])
def test_ranks_that_run_only_inside_long_steps_outlive_a_workers_fault(fault):
    story = Story(workers=3, period_s=35, holds_gil=True)
    victim = story.primary(1)
    if fault == "pause":
        victim.paused = True
    else:
        story.world.kill(victim, silently=fault == "power loss")
    story.world.run(200)
    story.world.resume(victim)
    assert story.finish() == []
    assert not story.aborted
    assert [got.status for got in story.results].count("ok") >= len(story.results) - 1


@pytest.mark.parametrize("rank", range(SIZE))
def test_results_resume_with_the_next_put_of_ranks_that_run_only_inside_it(rank):
    story = Story(workers=3, period_s=25, holds_gil=True, spread=0)
    world, simulation, victim = story.world, story.simulation, story.primary(rank)
    step = simulation.position
    world.cuts |= both_ways([victim], simulation.nodes)
    world.run(25, lambda: simulation.position > step)
    world.run(1)
    world.kill(victim)
    assert world.run(25 + 5, lambda: story.results[-1].step > step)
    assert {got.status for got in story.results} == {"ok"}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 128")
def test_results_resume_with_the_next_put_though_it_ends_before_the_holders_answer(monkeypatch):
    monkeypatch.setattr("tests.simulated.users.TURN_ROUNDS", 0)
    for seed in range(4):  # About one seed in eight is lucky.
        monkeypatch.setattr("tests.simulated.story.World", lambda _, seed=seed: World(random.Random(seed)))
        test_results_resume_with_the_next_put_of_ranks_that_run_only_inside_it(0)


@pytest.mark.parametrize("beside", range(4))
def test_a_scheduler_on_the_small_side_of_a_long_cut_gives_nothing_up(beside):
    story = Story(workers=4, analysis="chunked")
    small = {story.cluster.scheduler, story.cluster.workers[beside]}
    story.world.cuts |= (cuts := both_ways(small, set(story.world.nodes.values()) - small))
    story.world.run(2 * LONG_S)
    assert "may hold the only copies" in story.scheduler.waiting_for
    story.world.heal(cuts)
    assert story.world.run(60, story.cluster.is_repaired)
    assert story.finish() == []


def test_the_wait_for_two_silent_holders_ends_on_an_operators_word():
    story = Story(workers=4, analysis="chunked")
    placement = story.scheduler.placement
    pair = [placement.members[worker] for worker in placement.holders(1)]
    for member in pair:
        story.world.kill(story.world.nodes[member.address], silently=True)
    story.world.run(2 * LONG_S)
    seen = len(story.results)
    assert {silence.name for silence in story.scheduler.absences.silences()} == {
        member.name for member in pair
    }
    assert "lost" not in {got.status for got in story.results}
    for member in pair:
        story.world.start(f"operator for {member.id}", Operator(story.world, m.GiveUp(member.name)))
    assert story.world.run(10, lambda: story.results[-1].status == "ok" and len(story.results) > seen)


def test_ranks_whose_machines_lost_power_hold_their_run_open_until_an_operator_gives_them_up():
    story = Story()
    for node in story.simulation.nodes:
        story.world.kill(node, silently=True)
    story.world.run(20 * LONG_S)
    assert not story.aborted
    silent = {rank for node in story.cluster.workers for rank in node.machine._stats(Probe()).silent_ranks}
    assert silent == set(range(SIZE))
    story.world.start("operator", Operator(story.world, m.GiveUp(None)))
    assert story.world.run(3, lambda: story.reader.done)
    assert "vanished" in story.aborted


def test_a_run_with_a_dead_rank_ends_within_a_minute_although_the_machine_of_another_is_silent():
    story = Story()
    silent, *others = story.simulation.nodes
    story.world.lose_power(silent)
    for node in others:
        story.world.kill(node)
    assert story.world.run(60, lambda: story.reader.done)
    assert "vanished" in story.aborted


def is_in_run(story, simulation):
    return story.scheduler.registry.run.instances[0] == simulation.nodes[0].machine.join.instance


@pytest.mark.parametrize("fault", [None, "kill", "power loss"])
def test_a_waiting_simulation_does_not_end_ranks_that_run_only_inside_long_steps(fault):
    story = Story(workers=3, period_s=35, holds_gil=True)
    second = Simulation(story.world, SIZE, 0.2, name="second")
    story.world.run(20)
    if fault:
        story.world.kill(story.primary(1), silently=fault == "power loss")
    story.world.run(100)
    assert story.finish() == []
    assert not story.aborted
    assert story.world.run(10, lambda: is_in_run(story, second))


@pytest.mark.parametrize("others", ["lose power", "hang"])
def test_a_waiting_simulation_ends_a_run_once_a_ranks_machine_has_stopped_answering(others):
    story = Story(workers=3)
    story.simulation.pause()
    for node in story.simulation.nodes if others == "lose power" else story.simulation.nodes[:1]:
        story.world.lose_power(node)
    second = Simulation(story.world, SIZE, 0.2, name="second")
    assert story.world.run(LONG_S, lambda: is_in_run(story, second))
    assert story.world.run(3, lambda: story.reader.done)


def forming(moment):
    """A run has just formed, and the ranks have yet to reach a worker."""
    world = World(random.Random(0), delay_s=0.05)
    cluster, simulation = Cluster(world, 3), Simulation(world, SIZE, 0.2)
    registry, last = cluster.scheduler.machine.registry, simulation.nodes[-1].machine
    while not (registry.run if moment == "sealed" else last.session):
        world.run(0.001)
    assert not last.connected
    return world, registry, simulation


@pytest.mark.parametrize("dying", [1, SIZE])
@pytest.mark.parametrize("moment", ["sealed", "directed"])
def test_ranks_that_die_before_they_have_reached_a_worker_end_their_run(moment, dying):
    world, registry, simulation = forming(moment)
    for node in simulation.nodes[-dying:]:
        world.kill(node)
    assert world.run(2 * RANK_TIMEOUT_S, lambda: registry.may_make_way())
    assert "vanished" in registry.admission.run_state.schedule.aborted.text


@pytest.mark.parametrize("moment", ["sealed", "directed"])
def test_a_rank_that_stops_running_before_it_has_reached_a_worker_is_waited_for(moment):
    world, registry, simulation = forming(moment)
    run, last = registry.run, simulation.nodes[-1]
    last.paused = True
    Simulation(world, SIZE, 0.2, name="second")
    world.run(2 * LONG_S)
    world.resume(last)
    assert world.run(10, lambda: last.machine.connected)
    assert registry.open_run is run


def test_a_reset_of_one_control_link_does_not_end_a_rank_that_holds_the_gil():
    story = Story(workers=3, period_s=35, holds_gil=True)
    story.world.run(20)
    rank, primary = story.simulation.nodes[2], story.primary(2)
    for end in [end for end in primary.ends.values() if end.other.node is rank]:
        story.world.reset(end)
    story.world.run(100)
    assert not story.aborted
    assert story.finish() == []


def test_the_rank_that_died_first_is_named_though_the_others_are_killed_or_fail_at_once():
    story = Story()
    nodes = story.simulation.nodes
    story.world.kill(nodes[2])
    story.world.run(0.1)
    nodes[0].machine.close("MPIException: a peer is gone")
    story.world.kill(nodes[1])
    assert story.world.run(10, lambda: story.aborted)
    assert story.aborted == "rank 2 vanished"


@pytest.mark.parametrize("fault", ["pause", "kill"])
def test_a_failover_costs_the_scheduler_no_more_for_more_ranks(fault):
    def messages(size):
        world = World(random.Random(0), delay_s=0.0005)
        cluster, simulation = Cluster(world, 4), Simulation(world, size, period_s=2.5, spread=0.02)
        submitter = cluster.submit(100, size, ("total",))
        assert world.run(20, lambda: submitter.done)
        simulation.start()
        world.run(6)
        cluster.scheduler.messages, victim = 0, cluster.workers[1]
        setattr(victim, "paused", True) if fault == "pause" else world.kill(victim)
        world.run(5)
        assert len(cluster.scheduler.machine.placement.members) == 3
        return cluster.scheduler.messages

    assert messages(256) <= 1.25 * messages(16)
