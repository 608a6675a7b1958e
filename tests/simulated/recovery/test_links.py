"""Links that back off, close or are cut: who is evicted, how soon, and that nothing is lost."""

from itertools import product
from unittest import mock

import pytest
from msgspec.structs import replace

from tailrace.protocol.timeouts import TIMEOUTS
from tailrace.protocol.wire.messages import Kind
from tailrace.worker.cluster.reachability import Reachability
from tailrace.worker.state_machine import Store
from tailrace.worker.storage.replicas import Replicas
from tests.simulated.story import RANK_TIMEOUT_S, SIZE, Story
from tests.simulated.users import Simulation
from tests.simulated.world import World, both_ways


def has_longer_timeouts(story):
    scheduler, names = story.cluster.scheduler.machine, [node.name for node in story.cluster.workers]
    is_slow = scheduler.membership.is_network_slow(scheduler.placement)
    return is_slow or scheduler.membership.allowance_ticks(names, scheduler.ticks) > 0


def with_round_trips(ticks):
    """Every worker measures round trips of this length."""
    note = Reachability.note_echo
    return mock.patch.object(Reachability, "note_echo", lambda self, peer, at: note(self, peer, at - ticks))


@pytest.mark.parametrize(("ways", "stall_s"), [((1,), 20), ((1, -1), 5)])
def test_one_flow_that_backs_off_evicts_nobody(ways, stall_s):
    story = Story()
    cuts = {(story.simulation.nodes[2], worker)[::way] for worker in story.cluster.workers for way in ways}
    story.world.cuts |= cuts
    story.world.run(stall_s)
    story.world.heal(cuts)
    story.world.run(5)
    assert story.scheduler.membership.evictions == 0
    assert story.finish() == []


@pytest.mark.parametrize("ways", [(1,), (-1,), (1, -1)])
def test_one_rank_that_stays_cut_off_from_its_primary_gets_another(ways):
    story = Story()
    pair = story.simulation.nodes[2], story.primary(2)
    story.world.cuts |= {pair[::way] for way in ways}
    story.world.run(1)
    seen = story.simulation.position
    assert story.world.run(45, lambda: any(got.status == "ok" and got.step > seen for got in story.results))


def test_a_slow_dial_in_a_new_epoch_evicts_nobody():
    story, dial, slowed = Story(), World._dial, []

    def lose_two_tries(world, node, link, address, use):
        dial(world, node, link, address, use)
        if (end := node.ends[link]).other.node in story.cluster.workers and node in story.cluster.workers:
            end.due = end.other.due = world.now + 2.2
            slowed.append(end)

    with mock.patch.object(World, "_dial", lose_two_tries):
        story.cluster.add_worker()
        story.world.run(4)
    assert slowed
    assert story.scheduler.membership.evictions == 0
    assert story.finish() == []


def test_ranks_that_are_cut_off_from_a_machine_leave_all_of_its_workers_at_once():
    story = Story(workers=4, machines=2)
    cut_off = [node for node in story.cluster.workers if node.machine.member.machine == "machine0"]
    story.world.cuts |= {pair[::way] for pair in product(cut_off, story.simulation.nodes) for way in (1, -1)}
    assert story.world.run(3, lambda: {story.primary(rank) for rank in range(SIZE)}.isdisjoint(cut_off))
    assert story.scheduler.membership.evictions == 0


def test_ranks_leave_a_worker_that_they_cannot_reach_after_it_has_taken_a_lost_ones_place():
    story = Story(workers=4)
    lost, cut_off = (story.world.nodes[story.scheduler.placement.members[place].address] for place in (1, 3))
    story.cluster.retire(lost)
    assert story.world.run(10, lambda: story.scheduler.placement.members[1].id == cut_off.name)
    story.world.run(2)
    assert cut_off in map(story.primary, range(SIZE))
    story.world.cuts |= set(product(story.simulation.nodes, [cut_off]))
    seen = story.simulation.position
    assert story.world.run(10, lambda: any(got.status == "ok" and got.step > seen for got in story.results))


@pytest.mark.parametrize("epoch_s", [0.3, 0.7, 2])
@pytest.mark.parametrize("cut_from", ["workers", "ranks"])
def test_frequent_epochs_do_not_hide_a_cut(cut_from, epoch_s):
    story = Story(workers=3)
    world, (victim, *others) = story.world, story.cluster.workers
    others = others if cut_from == "workers" else story.simulation.nodes
    world.cuts |= {(victim, other)[::way] for other in others for way in (1, -1)}
    began = world.now

    def avoided():
        return victim not in map(story.primary, range(SIZE))

    while not avoided():
        assert world.now - began < 4
        story.scheduler.seal()
        world.run(epoch_s, avoided)
    benched = [member.id for member in story.scheduler.placement.benched]
    assert benched == ([victim.name] if cut_from == "workers" else [])


@pytest.mark.parametrize("phase_s", [0, 0.1, 0.2, 0.3])
def test_ranks_may_dial_again_before_their_primary_has_seen_a_link_close(phase_s):
    story = Story()
    story.world.run(phase_s)
    for end in [end for rank in story.simulation.nodes for end in rank.ends.values()]:
        story.sever(end)
    story.world.run(3)
    assert story.finish() == []


@pytest.mark.parametrize("both_ends", [False, True])
@pytest.mark.parametrize("barred_s", [4, 30])
def test_a_rank_that_cannot_dial_its_primary_again_is_moved_before_its_run_ends(both_ends, barred_s):
    story = Story()
    rank, worker = story.simulation.nodes[2], story.primary(2)
    story.world.cuts |= (cuts := {(rank, worker), (worker, rank)})
    for end in [end for end in worker.ends.values() if end.other.node is rank]:
        for side in (end, end.other)[: 1 + both_ends]:
            story.sever(side)
    story.world.run(barred_s)
    story.world.heal(cuts)
    story.world.run(15)
    assert not story.aborted
    assert story.finish() == []


def test_a_rank_that_closes_behind_a_cut_still_ends_the_run():
    story = Story()
    simulation, worker = story.simulation, story.primary(2)
    simulation.halted = set(range(SIZE))
    story.world.run(2)
    story.world.cuts |= {(simulation.nodes[2], worker), (worker, simulation.nodes[2])}
    simulation.last_step = 0
    simulation.go_on()
    assert story.world.run(15, lambda: story.reader.done)
    assert not story.aborted


def test_a_piece_that_the_run_gave_up_on_is_not_called_accepted():
    story = Story()
    rank = story.simulation.nodes[2]
    for end in list(rank.ends.values()):
        story.sever(end)
        story.sever(end.other)
    story.world.cuts |= (
        cuts := {(rank, node)[::way] for node in story.world.nodes.values() for way in (1, -1)}
    )
    story.world.run(RANK_TIMEOUT_S + 1)
    story.world.heal(cuts)
    story.world.run(10)
    lost = {got.step for got in story.results if got.status == "lost"}
    assert {receipt.status for receipt, _ in story.simulation.receipts[2] if receipt.step in lost} == {
        "pending"
    }
    assert lost <= set(rank.machine.outbox.undelivered())


@pytest.mark.parametrize("analysis", ["change", "rare"])  # One keeps lagged steps, and one a static array.
def test_close_needs_no_handover_of_what_has_been_analysed(analysis):
    story, supply = Story(analysis=analysis), Replicas.supply

    def too_full_for_pieces(replicas, link, keys):
        supply(replicas, link, [key for key in keys if key.kind is not Kind.PIECE])

    with mock.patch.object(Replicas, "supply", too_full_for_pieces):
        assert story.finish() == []
    assert max(closed.took_s for closed in story.simulation.closed) < 2


def test_the_next_run_waits_for_a_closing_rank_that_has_yet_to_hear_of_its_last_step():
    story = Story(analysis="corner")
    world, simulation, worker = story.world, story.simulation, story.primary(0)
    following = Simulation(world, SIZE, 0.2)
    for node in following.nodes:
        node.machine.join = replace(node.machine.join, instance=f"{node.name} again")
    simulation.last_step = simulation.position + 2
    world.cuts |= (cuts := {(worker, simulation.nodes[0])})
    assert world.run(2, lambda: story.reader.done)
    simulation.nodes[0].paused = True
    world.run(1)
    assert not any(node.machine.session for node in following.nodes)
    world.heal(cuts)
    world.resume(simulation.nodes[0])
    assert world.run(
        2, lambda: all(simulation.closed) and all(node.machine.session for node in following.nodes)
    )
    assert [closed.undelivered for closed in simulation.closed] == [[]] * SIZE


def test_two_workers_that_reach_no_peer_do_not_free_each_other_from_the_bench():
    story = Story(workers=6)
    world, workers = story.world, story.cluster.workers
    cuts = {pair[::way] for pair in product(workers[:2], workers) for way in (1, -1)}
    world.cuts |= cuts
    assert not world.run(20, lambda: has_longer_timeouts(story))
    before = story.simulation.position
    world.run(60)
    used = [got for got in story.results if got.status == "ok" and got.step >= before]
    assert len(used) > 0.7 * (story.simulation.position - before)
    world.heal(cuts)
    assert story.finish() == []


def test_a_network_that_is_slower_than_the_timeouts_ends_in_longer_timeouts_and_later_in_prompt_failovers():
    story = Story(workers=4)
    world, workers, membership = story.world, story.cluster.workers, story.scheduler.membership
    post = World._post

    def in_bursts(world, end, item):
        if end.node in workers and end.other.node in workers:
            end.due = max(end.due, 4 * (world.now // 4 + 1))
        post(world, end, item)

    with mock.patch.object(World, "_post", in_bursts):
        world.run(25)
        evictions, seen = membership.evictions, len(story.results)
        world.run(35)
    assert membership.evictions == evictions
    assert any(got.status == "ok" for got in story.results[seen:])
    assert world.run(120, lambda: not has_longer_timeouts(story) and story.cluster.is_repaired())
    workers[0].paused = True
    assert world.run(3, lambda: len(story.scheduler.placement.members) == 3)
    assert story.finish() == []


@pytest.mark.parametrize(("workers", "machines"), [(4, 2), (9, 3)])
def test_results_go_on_while_a_machine_with_several_workers_reaches_no_other_worker(workers, machines):
    story = Story(workers=workers, machines=machines)
    cut_off = [node for node in story.cluster.workers if node.machine.member.machine == "machine1"]
    story.world.cuts |= both_ways(cut_off, set(story.cluster.workers) - set(cut_off))
    before = story.simulation.position
    story.world.run(30)
    used = [got for got in story.results if got.status == "ok" and got.step >= before]
    assert len(used) > 0.9 * (story.simulation.position - before)


@pytest.mark.parametrize("round_trip_ticks", [0, 10, TIMEOUTS.round_trip])
def test_a_patient_primary_that_is_cut_off_does_not_give_up_on_its_rank(round_trip_ticks):
    with with_round_trips(round_trip_ticks):
        story = Story(workers=4)
        world, rank, worker = story.world, story.simulation.nodes[2], story.primary(2)
        for end in [end for end in worker.ends.values() if end.other.node is rank]:
            story.sever(end)
            story.sever(end.other)
        world.cuts |= (cuts := both_ways([worker], world.nodes.values()))
        world.run(RANK_TIMEOUT_S + 1)
        world.heal(cuts)
        world.run(10)
        assert not story.reader.done
        assert story.finish() == []


def test_ranks_that_close_on_a_paused_primary_end_their_run_at_the_longest_round_trips():
    with with_round_trips(TIMEOUTS.round_trip):
        story = Story(workers=4)
        story.simulation.halted = set(range(SIZE))
        story.world.run(2)
        story.primary(2).paused = True
        story.simulation.last_step = 0
        story.simulation.go_on()
        assert story.world.run(15, lambda: story.reader.done)
    assert not story.aborted


@pytest.mark.parametrize(("round_trip", "evictions"), [(0, 1), (20, 0)])
def test_a_patient_scheduler_bears_a_root_that_neither_it_nor_the_ranks_hear_for_a_while(
    round_trip, evictions
):
    with with_round_trips(round_trip):
        story = Story(workers=4)
        story.world.run(1)
        (root := story.primary(0)).paused = True
        story.world.run(4)
        story.world.resume(root)
        assert story.finish() == []
    assert story.scheduler.membership.evictions == evictions


@pytest.mark.parametrize("slow_workers", [1, 2, 4])
@pytest.mark.parametrize("install_s", [1.2, 3, 5])
def test_a_failover_ends_although_its_placement_takes_seconds_to_install(
    install_s, slow_workers, monkeypatch
):
    story, install = Story(workers=5, period_s=1.0), Store._install
    world, slow = story.world, story.cluster.workers[:slow_workers]

    def slowly(store, message):
        install(store, message)
        if (node := world.nodes[store.member.address]) in slow:
            node.paused = True
            world.after(install_s, world.resume, node)

    monkeypatch.setattr(Store, "_install", slowly)
    epochs = story.scheduler.epochs
    world.kill(story.cluster.workers[-1])
    world.run(25)
    assert story.cluster.is_repaired()
    assert story.scheduler.epochs <= epochs + 4
    epochs = story.scheduler.epochs  # The time is known by now, so the next change takes a single epoch.
    story.cluster.add_worker()
    world.run(15)
    assert story.scheduler.epochs == epochs + 1
    assert story.finish() == []


def test_a_worker_that_has_missed_an_epoch_dials_anew_in_place_of_links_that_may_have_backed_off():
    story = Story(workers=3)
    world, away = story.world, story.cluster.workers[0]
    story.scheduler.seal()
    world.flush(story.cluster.scheduler)

    def cut_once_sealed(node):
        if node is away and away.machine.view.is_sealed and not world.cuts:
            world.cuts |= both_ways([away], set(world.nodes.values()) - {away, *away.executors})

    world.check = cut_once_sealed
    world.run(18)
    world.check = lambda _: None
    old_links = [end for end in away.ends.values() if end.other.node in story.cluster.workers]
    assert old_links
    for end in old_links:
        world.silence(end)
    world.heal(both_ways([away], story.cluster.workers))  # So it reports no cut, and serves at once.
    world.run(5)
    world.heal(set(world.cuts))
    assert world.run(20, lambda: len(story.scheduler.placement.members) == 3)
    world.run(10)
    assert story.scheduler.membership.evictions == 1
    assert story.finish() == []
