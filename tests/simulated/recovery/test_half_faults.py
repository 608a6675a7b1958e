"""Faults that leave every process alive: a full disk, a one-way cut, and a hang under a deadline."""

import pytest

from tailrace.protocol.control import steering
from tailrace.protocol.wire import messages as m
from tests.simulated.jobs.test_reacting import Asker
from tests.simulated.story import Story


@pytest.mark.parametrize("change", ["join", "retirement"])
def test_a_change_of_workers_waits_for_room_in_the_log_and_results_go_on(change):
    story = Story(workers=3)
    story.world.folder.is_over_quota = True
    if change == "join":
        story.cluster.add_worker()
    else:
        story.cluster.retire(story.cluster.workers[1])
    before = len(story.results)
    story.world.run(20)
    assert [result.status for result in story.results[before:]].count("ok") > 90
    story.world.folder.is_over_quota = False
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
