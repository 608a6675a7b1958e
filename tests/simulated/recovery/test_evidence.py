"""What counts as evidence about a rank, a worker or a link, and what is only silence."""

import random

import pytest

from tailrace.protocol.state_machine import Use
from tailrace.protocol.wire import messages as m
from tests.simulated.recovery.test_takeover import flows, serving
from tests.simulated.scenario import LONG_S, Cluster
from tests.simulated.story import SIZE, Story
from tests.simulated.users import Operator, Simulation
from tests.simulated.world import World, both_ways


def cut_off(world, nodes):
    cuts = both_ways(nodes, set(world.nodes.values()).difference(nodes))
    world.cuts |= cuts
    return cuts


@pytest.mark.parametrize("beside_a_worker", [False, True])
def test_a_firewall_that_resets_every_link_of_the_schedulers_machine_costs_no_state(beside_a_worker):
    story = Story(workers=3)
    world, cluster = story.world, story.cluster
    Simulation(world, 1, 0.2, name="waiting")
    world.run(1)
    coordinators = story.scheduler.placement.pipelines()[100].coordinators
    (other,) = (member for n, member in enumerate(story.scheduler.placement.members) if n not in coordinators)
    walled = [cluster.scheduler, *[world.nodes[other.address]] * beside_a_worker]
    world.wall_off(walled)
    world.run(3 * LONG_S)
    world.heal(set(world.cuts))
    assert flows(story, LONG_S)
    assert not story.scheduler.placement.pipelines()[100].forfeited
    assert story.finish() == []


def test_a_firewall_that_resets_every_link_of_one_of_two_machines_with_the_scheduler_ends_no_run():
    story = Story()
    story.world.wall_off([story.cluster.scheduler, story.cluster.workers[0]])
    story.world.run(LONG_S)
    story.world.heal(set(story.world.cuts))
    assert flows(story, LONG_S)
    assert story.finish() == []
    assert not story.aborted


@pytest.mark.parametrize(
    "resets",
    [
        False,
        pytest.param(True, marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 3529")),
    ],
)
def test_a_firewall_around_a_worker_and_some_ranks_ends_no_run(resets):
    story = Story(workers=3, has_stand_ins=True)
    world, walled = story.world, [story.cluster.workers[2], *story.simulation.nodes[:3]]
    cuts = world.wall_off(walled) if resets else cut_off(world, walled)
    world.run(70)
    world.heal(cuts)
    world.run(20)
    assert [str(job.aborted) for job in story.cluster.scheduler.machine.placement.jobs] == [""]


@pytest.mark.parametrize("witness", ["ranks", "a new worker", "the operator"])
def test_the_death_of_most_machines_is_believed_once_another_machine_reaches_the_scheduler(witness):
    story = Story(workers=3)
    world, cluster = story.world, story.cluster
    dying = cluster.workers[:2]
    if witness != "ranks":
        assert story.finish() == []
    for node in dying:
        world.kill(node)

    def goes_on():
        return serving(cluster).isdisjoint(node.name for node in dying)

    if witness != "ranks":
        assert not world.run(LONG_S, goes_on)
    if witness == "a new worker":
        cluster.add_worker()
    for node in dying if witness == "the operator" else ():
        world.start(f"operator of {node}", Operator(world, m.GiveUp(node.machine.member.name)))
    assert world.run(20, goes_on)


@pytest.mark.parametrize("hears_route", [False, True])
def test_ranks_that_have_yet_to_dial_a_new_worker_have_not_moved_on(hears_route):
    story = Story()
    world, cluster = story.world, story.cluster
    first, second = cluster.workers
    story.simulation.pause()
    world.run(1)
    if not hears_route:
        world.cuts |= both_ways([first], story.simulation.nodes)
    cluster.add_worker()
    cluster.retire(second)
    assert world.run(20, lambda: not second.alive)
    world.run(5)
    for node in (cluster.scheduler, first):
        world.kill(node, silently=True)
    if hears_route:
        for node in story.simulation.nodes:
            world.give_turn(node)  # It reads the route, but gets no further.
            node.paused = True
    for node in (cluster.scheduler, first):
        world.reboot(node)
    world.heal(set(world.cuts))
    cluster.restart_scheduler()
    world.run(LONG_S)
    story.simulation.go_on()
    assert flows(story, LONG_S)
    assert not cluster.scheduler.machine.placement.pipelines()[100].forfeited
    assert story.finish() == []


def test_a_rank_that_has_stayed_says_nothing_of_an_epoch_of_which_only_a_benched_worker_is_left():
    story = Story()
    world, cluster = story.world, story.cluster
    world.cuts |= both_ways(cluster.workers[:1], cluster.workers[1:])
    assert world.run(5, lambda: len(serving(cluster)) == 1)
    world.run(2)
    for node in (cluster.scheduler, world.nodes[min(serving(cluster))]):
        world.kill(node)
    cluster.restart_scheduler()
    assert flows(story, LONG_S)
    (late,) = cluster.read(100, ("total",), "late")
    world.run(5)
    accepted = {put.step for put in story.simulation.logs()[0].puts if put.final == "accepted"}
    assert accepted.isdisjoint(got.step for got in late.reading.results if got.status == "skipped")


@pytest.mark.parametrize("beside", [1, 2])
def test_a_waiting_simulation_that_is_out_of_reach_too_does_not_end_the_run(beside):
    story = Story()
    world, cluster = story.world, story.cluster
    Simulation(world, 1, 0.2, name="waiting")
    world.run(1)
    cuts = cut_off(world, [cluster.scheduler, *cluster.workers[:beside]])
    world.run(25)
    world.heal(cuts)
    assert flows(story, LONG_S)
    assert story.finish() == []


@pytest.mark.parametrize("workers", [1, 3])
def test_a_silent_bulk_link_is_replaced(workers):
    story = Story(workers=workers)
    (bulk,) = (end for end in story.simulation.nodes[1].ends.values() if end.use is Use.BULK)
    story.world.silence(bulk)
    story.world.run(1)
    assert flows(story, 20)
    assert story.finish() == []


def test_a_job_starts_although_one_worker_and_the_scheduler_do_not_hear_each_other():
    story = Story(workers=3)
    other = next(node for node in story.cluster.workers if node is not story.primary(0))
    story.world.cuts |= both_ways([story.cluster.scheduler], [other])
    reader = story.submit(200, "corner")
    assert story.world.run(5, lambda: reader.reading.results)
    assert story.finish() == []


def test_a_run_that_died_with_the_schedulers_machine_is_not_offered_in_place_of_the_next():
    story = Story(workers=3)
    world, cluster, dead_run = story.world, story.cluster, story.scheduler.placement.run
    for node in story.simulation.nodes:
        world.kill(node)
    for node in (cluster.scheduler, cluster.workers[0]):
        world.lose_power(node)
    cluster.restart_scheduler()
    following, scheduler = Simulation(world, SIZE, 0.2, name="next"), cluster.scheduler.machine
    world.run(0.1)
    assert world.run(2 * LONG_S, lambda: scheduler._overview(None).open_run)
    assert scheduler.placement.run != dead_run
    assert world.run(5, lambda: following.nodes[0].machine.connected)


def test_the_death_of_ranks_is_noticed_although_the_workers_that_saw_it_leave():
    story = Story()
    world, cluster, old = story.world, story.cluster, list(story.cluster.workers)
    for node in story.simulation.nodes:
        world.kill(node)
    for _ in old:
        cluster.add_worker()
    world.run(1)
    for node in old:
        cluster.retire(node)
    assert world.run(20, lambda: story.aborted)


def test_the_death_of_ranks_is_noticed_although_one_epoch_follows_another():
    story = Story()
    for node in story.simulation.nodes:
        story.world.kill(node)
    for _ in range(10):
        story.scheduler.seal()
        story.world.run(2)
    assert story.aborted


def test_a_new_worker_that_the_scheduler_cannot_call_back_at_first_applies_again():
    world = World(random.Random(0))
    cluster = Cluster(world, 1)
    (worker,), scheduler = cluster.workers, cluster.scheduler.machine
    receive = scheduler.receive

    def cut_once_it_applies(link, message, payload):
        scheduler.receive = receive
        world.after(5, world.heal, cut_off(world, [worker]))
        receive(link, message, payload)

    scheduler.receive = cut_once_it_applies
    assert world.run(LONG_S, lambda: worker.machine.view.serving)


@pytest.mark.parametrize("with_a_worker", [False, True])
def test_a_scheduler_that_was_away_for_long_hears_from_one_rank_for_each_worker(with_a_worker):
    world, joins = World(random.Random(0)), []
    cluster, simulation = Cluster(world, 2), Simulation(world, 24, 0.5)
    simulation.start()
    assert world.run(20, lambda: all(node.machine.connected for node in simulation.nodes))
    for node in [cluster.scheduler, *cluster.workers[:with_a_worker]]:
        world.kill(node)
    world.run(15)
    world.trace = lambda now, end, item: joins.extend(_joins_in(item))
    cluster.restart_scheduler()
    assert world.run(20, cluster.is_repaired)
    assert 0 < len({join.rank for join in joins}) <= 2


def _joins_in(item):
    return item[0].joins().values() if isinstance(item, tuple) and isinstance(item[0], m.LobbyReport) else ()


def test_all_ranks_leave_two_workers_that_were_given_up_but_still_answer_them():
    world = World(random.Random(0))
    cluster, simulation = Cluster(world, 5), Simulation(world, 20, 0.5)
    simulation.start()
    assert world.run(20, lambda: all(node.machine.connected for node in simulation.nodes))
    placement = cluster.scheduler.machine.placement
    pair = [world.nodes[placement.members[holder].address] for holder in placement.holders(19)]
    world.cuts |= both_ways(pair, [cluster.scheduler, *set(cluster.workers).difference(pair)])
    gone = {node.name for node in pair}
    assert world.run(
        25, lambda: all(gone.isdisjoint(node.machine.session.links.holders) for node in simulation.nodes)
    )


def test_a_waiting_rank_whose_machine_has_lost_power_does_not_clash_with_the_next_simulation():
    world = World(random.Random(0))
    Cluster(world, 2)
    ghost, never_started = Simulation(world, 2, 0.2, name="ghost").nodes
    world.kill(never_started)
    world.run(2)
    world.kill(ghost, silently=True)
    world.run(5)
    following = Simulation(world, 2, 0.2, name="next")
    assert world.run(5, lambda: all(node.machine.connected for node in following.nodes))


def test_a_machine_that_is_cut_off_from_the_ranks_too_neither_publishes_nor_confirms_anything():
    story = Story(analysis="salted", waits=True)
    world, cluster = story.world, story.cluster
    world.task_s = 0.5
    world.run(2)
    alone = [cluster.scheduler, cluster.workers[0]]
    cut_off(world, alone)
    world.run(5)
    (local,), canceller = cluster.read(100, ("salted",), "local"), cluster.cancel(100)
    world.run(20)
    assert not canceller.done
    assert "not themselves cut off" in story.scheduler.waiting_for
    world.kill(world.nodes["canceller100"])
    world.kill(world.nodes["reader100local"])
    cluster.restart_scheduler()
    world.cuts |= both_ways(alone, [cluster.scheduler])
    world.task_s = 0.002
    assert flows(story, 2 * LONG_S)
    assert [got.value for got in local.reading.results] == [
        got.value for got in story.results[: len(local.reading.results)]
    ]


def test_half_of_four_machines_confirm_nothing_while_they_are_cut_off_from_the_ranks():
    story = Story(workers=4)
    world, cluster = story.world, story.cluster
    cut_off(world, [cluster.scheduler, *cluster.workers[:2]])
    world.run(LONG_S)
    canceller = cluster.cancel(100)
    assert not world.run(10, lambda: canceller.done)


@pytest.mark.parametrize(
    ("lost_ranks", "killed_after_s"),
    [
        (1, 0),
        (1, 2),
        (1, None),
        (SIZE, 0),
    ],
)
def test_accepted_steps_are_published_after_one_of_two_machines_is_lost_with_a_rank(
    lost_ranks, killed_after_s
):
    """The launcher kills the other ranks at once, later, or never."""
    story = Story(waits=True)
    world, simulation = story.world, story.simulation
    world.task_s = 0.5
    world.run(2)
    told = ({put.step for put in log.puts if put.final == "accepted"} for log in simulation.logs())
    accepted = set.intersection(*told)  # A lost rank may never deliver a step that it has pending.
    for node in (story.cluster.workers[1], *simulation.nodes[-lost_ranks:]):
        world.lose_power(node)
    if killed_after_s is not None:
        world.run(killed_after_s)
        for node in simulation.nodes[:-lost_ranks]:
            world.kill(node)
    assert world.run(LONG_S, lambda: accepted <= {got.step for got in story.results})


def test_only_one_side_of_a_cut_goes_on_if_both_have_seen_a_rank_die():
    story = Story(waits=True)
    world, cluster = story.world, story.cluster
    world.kill(story.simulation.nodes[0])
    world.run(0.2)
    alone = [cluster.scheduler, cluster.workers[0]]
    cut_off(world, alone)
    cluster.restart_scheduler()
    world.cuts |= both_ways(alone, [cluster.scheduler])
    world.run(LONG_S)
    assert not alone[1].machine.running
    assert serving(cluster) == {"worker1"}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 127")
def test_the_death_of_ranks_is_noticed_although_they_held_the_gil_while_their_workers_left():
    story = Story(holds_gil=True, period_s=1.0)
    world, cluster, old = story.world, story.cluster, list(story.cluster.workers)
    story.simulation.halted = set(range(SIZE))
    world.run(2)
    for _ in old:
        cluster.add_worker()
    world.run(1)
    for node in old:
        cluster.retire(node)
    assert world.run(20, lambda: not any(node.alive for node in old))
    for node in story.simulation.nodes:
        world.kill(node)
    assert world.run(LONG_S, lambda: story.aborted)


def test_a_worker_tells_the_status_whose_pieces_come_damaged_on_every_try():
    store = Story().primary(1).machine
    store.hopeless_links = {link for link, attach in store._ranks._bulk.items() if attach.rank == 1}
    assert store._stats(m.Probe()).garbled_ranks == [1]
