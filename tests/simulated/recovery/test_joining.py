"""Ranks find their run through workers, whatever happens while it forms."""

import random

import pytest
from msgspec.structs import replace

from tailrace.bridge.run.worker_addresses import TURN_S
from tailrace.protocol.state_machine import Use
from tailrace.protocol.wire import messages as m
from tests.simulated.scenario import Cluster
from tests.simulated.users import Simulation
from tests.simulated.world import World, both_ways

SIZE = 12


def settled(seed=0, workers=4):
    world = World(random.Random(seed))
    cluster = Cluster(world, workers)
    assert world.run(10, lambda: len(cluster.scheduler.machine.placement.members) == workers)
    return world, cluster


def launch(cluster, size=SIZE, name="rank", lobbies=None):
    """The ranks know the workers' addresses, as they do from beside a contact file."""
    nodes = Simulation(cluster.world, size, 0.2, name=name).nodes
    for node in nodes:
        node.machine.lookup.learn([worker.name for worker in lobbies or cluster.workers])
    return nodes


def are_connected(ranks):
    return lambda: all(node.machine.connected for node in ranks)


def lobby_of(rank):
    (lobby,) = [end.other.node for end in rank.ends.values() if end.use is Use.LOOKUP]
    return lobby


def watch_questions(world):
    """Returns a list that gets the time of each rank's question to a scheduler."""
    times = []

    def trace(now, end, item):
        if isinstance(item, tuple) and isinstance(item[0], m.ListWorkers):
            times.append(now)

    world.trace = trace
    return times


def test_no_rank_dials_the_scheduler_to_join_or_after_losing_both_holders():
    world, cluster = settled(workers=6)
    questions, ranks = watch_questions(world), launch(cluster)
    assert world.run(1, are_connected(ranks))
    world.run(1)
    assert not any(end.use is Use.LOOKUP for node in world.nodes.values() for end in node.ends.values())
    links = ranks[0].machine.session.links
    for address in sorted(lost := set(links.holders)):
        world.kill(world.nodes[address])
    assert world.run(3, lambda: lost.isdisjoint(links.holders))
    assert world.run(3, are_connected(ranks))
    assert questions == []


def test_ranks_that_start_before_any_worker_take_turns_at_the_scheduler():
    world, size = World(random.Random(0)), 400
    cluster, questions = Cluster(world, 0), watch_questions(world)
    ranks = Simulation(world, size, 0.2).nodes
    world.run(2)
    assert {node.machine.waiting.reason for node in ranks} == {"a worker"}
    assert size <= len(questions) <= 2 / TURN_S
    cluster.add_worker()
    assert world.run(3, are_connected(ranks))


def crash_lobby(cluster, ranks):
    cluster.world.kill(cluster.workers[0])


def pause_lobby(cluster, ranks):
    cluster.workers[0].paused = True


def cut_lobby_from_scheduler(cluster, ranks):
    cluster.world.cuts |= both_ways(cluster.workers[:1], [cluster.scheduler])


def crash_scheduler(cluster, ranks):
    cluster.world.kill(cluster.scheduler)
    cluster.restart_scheduler()


@pytest.mark.parametrize("fault", [crash_lobby, pause_lobby, cut_lobby_from_scheduler, crash_scheduler])
def test_a_fault_at_any_moment_of_forming_leaves_one_whole_run(fault):
    for seed in range(20):
        world, cluster = settled(seed)
        ranks = launch(cluster)
        world.run(seed * 0.02)
        fault(cluster, ranks)
        assert world.run(8, are_connected(ranks)), seed
        assert world.run(8, lambda: cluster.scheduler.machine.waiting_for == "a job"), seed  # noqa: B023
        assert cluster.scheduler.machine.registry.run.instances == [node.name for node in ranks]


@pytest.mark.parametrize("is_whole", [False, True])
def test_a_paused_lobbys_dead_ranks_neither_complete_the_next_launch_nor_clash_with_it(is_whole):
    world, cluster = settled()
    dead, never_started = launch(cluster, 2, "old", cluster.workers[-1:])
    world.kill(never_started)
    world.run(1)
    cluster.workers[-1].paused = True
    world.kill(dead)
    ranks = launch(cluster, 2, "new", cluster.workers[:1])
    ranks[0].paused = not is_whole
    assert not world.run(1, lambda: any(node.machine.waiting.fatal for node in ranks))
    assert cluster.scheduler.machine.registry.run is None
    world.resume(ranks[0])
    assert world.run(8, are_connected(ranks))
    assert cluster.scheduler.machine.registry.run.instances == ["new0", "new1"]


def test_a_waiting_simulation_that_leaves_before_the_running_one_gets_no_run():
    for seed in range(40):
        world, cluster = settled(seed)
        (running,) = launch(cluster, 1, "running")
        world.run(2)
        (waiting,) = launch(cluster, 1, "waiting")
        world.run(2 + seed / 400)
        registry = cluster.scheduler.machine.registry
        # A lobby reports once in a tick, so this visitor makes it hold back the next news.
        (visitor,) = launch(cluster, 1, "visitor", [lobby_of(waiting)])
        visitor.machine.join = replace(visitor.machine.join, launch_id="another")
        world.run(1)
        world.kill(visitor)
        world.run(0.005)
        world.kill(waiting)
        world.run(0.005)
        running.machine.close()
        world.flush(running)
        for _ in range(30):
            world.run(0.1)
            assert registry.run is None or registry.run.instances == ["running0"], seed
        assert registry.may_make_way()


def test_a_rank_that_sleeps_while_its_lobby_crashes_is_not_taken_for_dead():
    world, cluster = settled()
    sleeper, late = ranks = launch(cluster, 2)
    late.paused = True
    world.run(1)
    sleeper.paused = True
    world.resume(late)
    assert world.run(2, are_connected([late]))
    run = cluster.scheduler.machine.placement.run
    world.kill(lobby_of(sleeper))
    world.run(60)
    world.resume(sleeper)
    assert world.run(8, are_connected(ranks))
    assert {node.machine.session.run for node in ranks} == {run}
    assert not late.machine.session.schedule.aborted
