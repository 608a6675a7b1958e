"""Faults that leave every process alive: a full disk, a one-way cut, and a hang under a deadline."""

import random

import pytest

from tailrace.protocol.control import steering
from tailrace.protocol.wire import messages as m
from tailrace.scheduler.state_machine import Scheduler
from tests.simulated.jobs.test_reacting import Asker
from tests.simulated.recovery.test_joining import are_connected, launch
from tests.simulated.scenario import Cluster
from tests.simulated.story import Story
from tests.simulated.world import World, both_ways


@pytest.mark.parametrize("change", ["join", "retirement"])
@pytest.mark.parametrize("fault", ["is_full", "is_over_quota"])
def test_a_change_of_workers_waits_for_room_in_the_log_and_results_go_on(change, fault):
    story = Story(workers=3)
    setattr(story.world.folder, fault, True)
    if change == "join":
        story.cluster.add_worker()
    else:
        story.cluster.retire(story.cluster.workers[1])
    before = len(story.results)
    story.world.run(20)
    assert [result.status for result in story.results[before:]].count("ok") > 90
    setattr(story.world.folder, fault, False)
    assert story.world.run(10, lambda: len(story.scheduler.placement.members) != 3)
    assert story.finish() == []


def test_a_cluster_in_which_nothing_changes_writes_nothing():
    story = Story(workers=3, has_stand_ins=True)
    before = story.world.folder.writes
    story.world.run(20)
    assert story.world.folder.writes == before


def test_stand_ins_count_only_while_they_can_write_the_log():
    story = Story(workers=3, has_stand_ins=True)
    able = story.scheduler.membership.able_stand_ins
    assert story.world.run(10, lambda: able)
    story.world.folder.is_full = True
    assert story.world.run(10, lambda: not able)
    story.world.folder.is_full = False
    assert story.world.run(10, lambda: able)


def test_stand_ins_that_read_only_a_copy_of_the_log_do_not_count(monkeypatch):
    story = Story(workers=3, has_stand_ins=True)
    able = story.scheduler.membership.able_stand_ins
    assert story.world.run(10, lambda: able)
    monkeypatch.setattr(story.world.folder, "catch_up", lambda known: known)
    story.cluster.add_worker()
    assert story.world.run(10, lambda: not able)


def test_a_steering_value_is_not_confirmed_while_only_the_root_has_it():
    story = Story(workers=3)
    world, placement, workers = story.world, story.scheduler.placement, story.cluster.workers
    root = world.nodes[placement.members[placement.root].address]
    world.cuts |= {(root, worker) for worker in workers if worker is not root}
    world.start("analyst", asker := Asker(world, lambda run: m.Steer(run, "dt", steering.encode(0.25))))
    assert world.run(30, lambda: asker.done) and not asker.refusal
    assert sum("dt" in worker.machine.view.run_state.schedule.steering for worker in workers) >= 2


class StartedSchedulers:
    """Stands in for `World.closed_ports`: the scheduler that the operator started, whenever it leads."""

    def __contains__(self, node):
        return isinstance(node.machine, Scheduler) and not node.machine.leader.is_stand_in


def test_a_scheduler_that_no_worker_can_reach_is_replaced_for_good():
    story = Story(workers=3, period_s=1.0, has_stand_ins=True)
    world, cluster = story.world, story.cluster
    world.closed_ports = StartedSchedulers()
    for link, end in cluster.scheduler.ends.items():
        if link > 0:
            world.silence(end)
    assert world.run(15, lambda: cluster.scheduler.machine.leader.is_stand_in and cluster.is_repaired())
    world.run(25)  # It tries once to take the lead back.
    leader = cluster.scheduler
    assert not world.run(40, lambda: cluster.scheduler is not leader)
    assert cluster.is_repaired() and story.finish() == []


def test_the_worker_whose_stand_in_leads_retires_only_once_another_could_lead():
    story = Story(workers=1, has_stand_ins=True)
    world, cluster, (old,) = story.world, story.cluster, story.cluster.workers
    world.kill(cluster.scheduler)
    assert world.run(10, lambda: cluster.scheduler.alive and cluster.is_repaired())
    assert story.finish() == []
    cluster.add_worker()
    assert world.run(1, lambda: len(cluster.scheduler.machine.membership.workers) == 2)
    cluster.retire(old)
    assert world.run(5, lambda: not old.alive)
    assert world.run(10, lambda: cluster.scheduler.alive and cluster.scheduler.machine.epochs)


def test_a_job_that_makes_a_move_worthwhile_starts_without_it_on_a_full_disk(monkeypatch):
    story = Story(workers=3)
    story.world.folder.is_full = True
    story.world.run(3)
    monkeypatch.setattr(story.scheduler.registry, "_budget_in_place", lambda _: None)
    reader, epochs = story.submit(200, "total"), story.scheduler.epochs
    assert story.world.run(10, lambda: reader.reading.results)
    story.world.folder.is_full = False
    assert story.world.run(5, lambda: story.scheduler.epochs > epochs)
    assert story.finish() == []


def test_ranks_find_each_other_after_a_run_of_which_only_some_have_heard():
    world = World(random.Random(0))
    cluster = Cluster(world, 3, has_stand_ins=True)
    world.run(5)
    ranks, first = launch(cluster), cluster.scheduler
    cuts, install = both_ways([first, cluster.workers[0]], cluster.workers[1:]), first.machine._install

    def install_behind_a_cut(phase):
        world.cuts |= cuts
        install(phase)

    first.machine._install = install_behind_a_cut
    assert world.run(20, lambda: cluster.scheduler is not first and cluster.scheduler.machine.epochs)
    assert len({rank.machine.join.cohort for rank in ranks}) == 2
    for node in (first, cluster.workers[0]):
        world.kill(node)
    assert world.run(30, lambda: cluster.scheduler.machine.placement.run)
    assert world.run(5, are_connected(ranks))
