"""Who serves when a cut between workers lasts."""

import pytest

from tailrace.client.status.survey import _tells_all
from tailrace.protocol.wire.messages import Probe
from tailrace.worker.cluster.reachability import Reachability
from tests.simulated.story import SIZE, Story
from tests.simulated.world import World, both_ways


def serving(story):
    return {member.id for member in story.scheduler.placement.members}


def test_the_tries_of_a_benched_worker_grow_so_rare_that_a_step_of_any_length_can_end():
    story = Story(workers=3, period_s=1.0)
    story.world.hung.add(100)
    story.world.cuts |= both_ways(story.cluster.workers[1:2], story.cluster.workers[2:])
    story.world.run(220)
    epochs = story.scheduler.epochs
    story.world.run(100)
    assert story.scheduler.epochs == epochs
    story.world.hung.clear()
    story.world.heal(set(story.world.cuts))
    assert story.world.run(200, story.cluster.is_repaired)
    assert story.finish() == []


@pytest.mark.parametrize("workers", [2, 4])
def test_a_lasting_cut_never_benches_the_machine_with_the_only_copies(workers):
    story = Story(workers=workers, machines=2)
    world, cluster = story.world, story.cluster
    world.cuts |= both_ways(cluster.workers[::2], cluster.workers[1::2])
    world.run(8)
    holders = [world.nodes[name] for name in sorted(serving(story))]
    for member in story.scheduler.placement.benched:
        world.kill(world.nodes[member.address])
        cluster.add_worker(machine=member.machine)
        world.cuts |= both_ways(holders, cluster.workers[-1:])
    for _ in range(8):
        position = story.simulation.position
        world.run(15)
        assert any(got.status == "ok" and got.step > position for got in story.results)
    assert story.finish() == []


def test_the_status_asks_the_scheduler_what_an_incomplete_epoch_waits_for():
    story = Story(waits=True)
    story.world.hung.add(100)
    story.world.run(1)
    story.world.copy_s = 5.0
    story.cluster.add_worker()
    story.world.run(2)
    placement = story.scheduler.placement
    stats = [story.world.nodes[member.address].machine._stats(Probe()) for member in placement.members]
    assert not (placement.absent or stats[0].run_state.complete)
    assert not _tells_all(placement, stats)


@pytest.mark.parametrize("broken", [2, 3])
def test_results_go_on_beside_workers_that_reach_no_peer(broken):
    story = Story(workers=6)
    workers = story.cluster.workers
    for node in workers[:broken]:
        story.world.cuts |= both_ways([node], [other for other in workers if other is not node])
    for _ in range(7):
        before = len(story.results)
        story.world.run(10)
        assert len(story.results) > before


def cut_from_peers(story, nodes):
    story.world.cuts |= both_ways(nodes, set(story.cluster.workers).difference(nodes))


def beside_a_small_machine():
    """The last two workers have a machine each. Without them, both copies lie on the first machine."""
    story = Story(workers=2, machines=1)
    story.cluster.add_worker(130 << 20, "small")
    for machine in "cd":
        story.cluster.add_worker(machine=machine)
    assert story.world.run(5, lambda: len(serving(story)) == 5)
    story.cluster.submit(200, SIZE, ("chunked", "change", "rare", "corner", "recent", "peaks"))
    story.world.run(3)
    return story


def test_no_healthy_worker_is_benched_for_two_that_are_cut_off_together():
    story = Story(workers=5, machines=4)
    for node in story.cluster.workers[3:]:
        cut_from_peers(story, [node])
    assert not story.world.run(20, lambda: not serving(story) >= {"worker0", "worker1", "worker2"})
    story.world.heal(set(story.world.cuts))
    assert story.finish() == []


def test_two_workers_that_are_cut_off_in_turn_are_not_tried_until_their_cuts_heal():
    story = beside_a_small_machine()
    for node in story.cluster.workers[3:]:
        cut_from_peers(story, [node])
        story.world.run(8)
    assert not story.world.run(20, lambda: serving(story) != {"worker0", "worker1", "worker2"})
    story.world.heal(set(story.world.cuts))
    assert story.world.run(3, story.cluster.is_repaired)
    assert story.finish() == []


def test_two_workers_whose_trouble_no_probe_shows_do_not_recall_each_other_from_the_bench(monkeypatch):
    monkeypatch.setattr(Reachability, "_probe", lambda self, name: self._silent_ticks.pop(name))
    story = Story(workers=2, machines=1)
    for machine in "cd":
        story.cluster.add_worker(machine=machine)
    story.world.run(3)
    for node in story.cluster.workers[2:]:
        cut_from_peers(story, [node])
        story.world.run(8)
    story.world.run(40)
    assert story.world.run(30, lambda: serving(story) == {"worker0", "worker1"})
    evictions = story.scheduler.membership.evictions
    story.world.run(40)
    assert story.scheduler.membership.evictions <= evictions + 2


def test_new_workers_that_reach_no_peer_cost_one_failover_and_none_under_the_next_scheduler():
    story = Story(workers=4)
    healthy = serving(story)
    for _ in range(3):
        story.cluster.add_worker()
    for node in story.cluster.workers[4:]:
        cut_from_peers(story, [node])
    story.world.run(20)
    assert (serving(story), story.scheduler.membership.evictions) == (healthy, 3)
    story.world.kill(story.cluster.scheduler)
    story.cluster.restart_scheduler()
    story.scheduler = story.cluster.scheduler.machine
    story.world.run(10)
    assert (serving(story), story.scheduler.membership.evictions) == (healthy, 0)
    assert story.finish() == []


@pytest.mark.parametrize("workers", [2, 4])
def test_two_machines_go_on_without_a_larger_one_that_is_cut_off(workers):
    story = Story(workers=workers, machines=1)
    large = list(story.cluster.workers)
    for machine in "bc":
        story.cluster.add_worker(machine=machine)
    story.world.run(3)
    cut_from_peers(story, large)
    story.world.run(5)
    assert {member.machine for member in story.scheduler.placement.members} == {"b", "c"}
    assert story.finish() == []


@pytest.mark.parametrize("workers", [1, 2, 3])
@pytest.mark.parametrize("is_larger_cut_off", [True, False])
def test_the_side_of_a_cut_that_the_ranks_reach_goes_on(workers, is_larger_cut_off):
    story = Story(workers=workers, machines=1)
    story.cluster.add_worker(machine="b")
    story.world.run(3)
    cut_off = story.cluster.workers[:-1] if is_larger_cut_off else story.cluster.workers[-1:]
    cut_from_peers(story, cut_off)
    story.world.cuts |= both_ways(cut_off, story.simulation.nodes)
    story.world.run(5)
    position = story.simulation.position
    assert story.world.run(
        5, lambda: any(got.status == "ok" and got.step > position for got in story.results)
    )
    assert story.finish() == []


def test_a_benched_worker_returns_though_its_cut_heals_and_comes_back_before_the_next_epoch():
    story = Story(workers=4)
    world, flapping = story.world, story.cluster.workers[-1]
    cut_from_peers(story, [flapping])
    assert world.run(5, lambda: story.scheduler.placement.benched)
    world.heal(set(world.cuts))
    assert world.run(2, lambda: not flapping.machine._reachability.measured().silent)
    cut_from_peers(story, [flapping])
    story.scheduler.seal()
    world.run(5)
    assert story.scheduler.placement.benched
    world.heal(set(world.cuts))
    assert world.run(15, story.cluster.is_repaired)


@pytest.mark.parametrize("calm_s", [0, 0.1, 0.41, 0.5, 1])
def test_links_that_are_too_full_for_the_heartbeats_evict_nobody(monkeypatch, calm_s):
    story, post = Story(workers=4), World._post
    story.world.run(calm_s)

    def behind_a_queue(world, end, item):
        if {end.node, end.other.node} <= set(story.cluster.workers):
            end.due = max(end.due, world.now + 2.5)
        post(world, end, item)

    monkeypatch.setattr(World, "_post", behind_a_queue)
    assert not story.world.run(10, lambda: story.scheduler.membership.evictions)
