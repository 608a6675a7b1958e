"""The leadership log lets one scheduler go on, whatever becomes of the others and of the file system."""

import pytest

from tests.simulated.recovery.test_evidence import cut_off
from tests.simulated.recovery.test_takeover import flows, serving
from tests.simulated.scenario import LONG_S
from tests.simulated.story import Story
from tests.simulated.world import both_ways


@pytest.mark.parametrize("is_reached", [False, True])
def test_the_death_of_a_rank_that_had_stayed_with_the_successor_changes_no_result(is_reached):
    story = Story(analysis="salted", waits=True)
    world, cluster, rank = story.world, story.cluster, story.simulation.nodes[0]
    world.task_s = 0.5
    world.run(2)
    alone = [cluster.scheduler, cluster.workers[0]]
    cut_off(world, alone)
    world.run(LONG_S)
    (local,) = cluster.read(100, ("salted",), "local")
    world.run(1)
    cluster.restart_scheduler()
    world.cuts |= both_ways([*alone, world.nodes["reader100local"]], [cluster.scheduler, cluster.workers[1]])
    world.task_s = 0.002
    assert flows(story, 2 * LONG_S)
    world.kill(rank)
    for end in alone[1].ends.values():
        if end.other.node is rank:  # Its machine has rebooted, so what it had yet to send is gone.
            world.reset(end)
    if is_reached:
        world.heal(both_ways(alone, [rank]))
    world.run(LONG_S)
    values = [got.value for got in local.reading.results]
    assert values == [got.value for got in story.results[: len(values)]]


@pytest.mark.parametrize("is_appended", [False, True])
def test_an_epoch_that_a_dying_machine_never_installed_forfeits_nothing(is_appended):
    story = Story(workers=4, machines=2)
    world, cluster, entries = story.world, story.cluster, len(story.world.folder.files)
    cluster.add_worker()
    while not story.scheduler.log.pending or (is_appended and len(world.folder.files) == entries):
        world.run(0.0001)
    for node in (cluster.scheduler, *cluster.workers[1::2]):
        world.lose_power(node)
    cluster.restart_scheduler()
    assert flows(story, LONG_S)
    assert story.finish() == []


def test_a_stalled_file_system_delays_a_failover_and_a_new_worker_but_no_step():
    story = Story(workers=3)
    world, cluster = story.world, story.cluster
    world.files.paused = True
    world.run(5)
    cluster.add_worker()
    world.run(LONG_S)
    assert {got.status for got in story.results[3:]} == {"ok"}
    world.kill(cluster.workers[0])
    world.run(LONG_S)
    assert "file system" in story.scheduler.waiting_for
    assert "worker0" in serving(cluster)
    world.files.paused = False
    assert world.run(5, cluster.is_repaired)
    assert story.finish() == []


def test_a_successor_does_not_wait_for_a_straggler():
    story = Story(workers=3)
    story.world.lose_power(story.cluster.scheduler)
    story.cluster.workers[0].paused = True
    story.cluster.restart_scheduler()
    assert story.world.run(1, lambda: len(serving(story.cluster)) == 2)
    assert story.finish() == []


def test_a_successor_with_an_old_copy_of_the_log_catches_up_with_the_workers():
    story = Story(workers=3)
    world, files = story.world, story.world.folder.files
    world.kill(story.cluster.scheduler)
    for number in sorted(files)[1:]:
        del files[number]
    story.cluster.restart_scheduler()
    assert flows(story, 5)
    assert story.finish() == []


def replace_behind_a_cut():
    """The old scheduler goes through several epochs with its own worker, which returns in the end."""
    story = Story()
    world, cluster, old = story.world, story.cluster, story.cluster.scheduler
    lost = [old, cluster.workers[0]]
    cluster.draw_skew_s = lambda: -120
    cluster.restart_scheduler()
    world.cuts |= both_ways(lost, {old, *world.nodes.values()}.difference(lost))
    assert flows(story, 2 * LONG_S)
    for _ in range(10):
        old.machine.seal()
        world.run(1)
    world.kill(old)
    world.heal(set(world.cuts))
    assert world.run(LONG_S, cluster.is_repaired)
    return story.finish()


def test_a_successor_whose_clock_is_behind_loses_no_step_and_changes_no_result():
    assert replace_behind_a_cut() == []
