"""A worker that is told to stop stays while another could take its data, and no longer."""

from unittest import mock

import pytest

from tailrace.protocol.state_machine import TICK_S
from tailrace.protocol.timeouts import TIMEOUTS
from tailrace.protocol.wire import messages as m
from tests.simulated.scenario import LONG_S
from tests.simulated.story import Story
from tests.simulated.world import both_ways

QUICK_S = TIMEOUTS.failover * TICK_S + 1.5


def retire(story, workers):
    """Returns a test of whether they have all left."""
    for node in workers:
        story.cluster.retire(node)
    return lambda: not any(node.alive for node in workers)


def coordinators(story):
    placement = story.scheduler.placement
    return [story.world.nodes[placement.members[w].address] for w in placement.pipelines()[100].coordinators]


def end_the_run(story):
    assert story.finish() == []
    assert story.world.run(5, lambda: not story.scheduler.registry.unfinished())


def assert_results_kept(story):
    (late,) = story.cluster.read(100, ("total",), "late")
    assert story.world.run(20, lambda: late.done)
    assert [got.value for got in late.reading.results] == [got.value for got in story.results]


def test_it_waits_for_the_next_scheduler_beside_peers_that_stay():
    story = Story(workers=4)
    leaving = coordinators(story)
    story.world.kill(story.cluster.scheduler)
    have_left = retire(story, leaving)
    story.world.run(LONG_S)
    assert all(node.alive for node in leaving)
    story.cluster.restart_scheduler()
    assert story.world.run(10, have_left)
    assert story.finish() == []


def test_it_waits_for_a_taker_that_is_paused_between_runs():
    story = Story(workers=3)
    end_the_run(story)
    leaving = coordinators(story)
    (taker,) = set(story.cluster.workers).difference(leaving)
    taker.paused = True
    have_left = retire(story, leaving)
    story.world.run(LONG_S)
    story.world.resume(taker)
    assert story.world.run(10, have_left)
    assert_results_kept(story)


def test_it_waits_for_a_taker_that_is_paused_while_the_scheduler_restarts():
    story = Story(workers=3)
    end_the_run(story)
    leaving = coordinators(story)
    (taker,) = set(story.cluster.workers).difference(leaving)
    story.world.kill(story.cluster.scheduler)
    taker.paused = True
    have_left = retire(story, leaving)
    story.world.run(LONG_S)
    assert any(node.alive for node in leaving)
    story.world.resume(taker)
    story.cluster.restart_scheduler()
    assert story.world.run(10, have_left)
    assert_results_kept(story)


def test_the_next_scheduler_does_not_let_all_go_before_a_new_worker_has_found_it():
    story = Story(workers=2)
    end_the_run(story)
    story.world.kill(story.cluster.scheduler)
    story.cluster.add_worker()
    story.world.run(5)
    *leaving, taker = story.cluster.workers
    have_left = retire(story, leaving)
    for node in leaving:
        node.machine.departure.hear_of([taker.machine.member])
    assert not story.world.run(LONG_S, have_left)
    taker.paused = True  # It reads the contact file a little later than the others.
    story.cluster.restart_scheduler()
    for _ in range(2000):  # The workers' clocks have not ticked yet when the placement has just come.
        story.world.run(0.001)
        assert not any(node.machine.may_leave for node in leaving)
    story.world.resume(taker)
    assert story.world.run(10, have_left)
    assert_results_kept(story)


@pytest.mark.xfail(strict=True, reason="bug 1045")
def test_it_waits_for_a_new_worker_that_has_started_while_the_scheduler_is_away():
    """The worker leaves no note, like one that was given `tcp://`."""
    story = Story(workers=2)
    end_the_run(story)
    leaving = list(story.cluster.workers)
    story.world.kill(story.cluster.scheduler)
    story.cluster.add_worker()
    assert not story.world.run(LONG_S, retire(story, leaving))


def test_it_waits_for_a_taker_that_is_cut_off_with_the_scheduler():
    story = Story(workers=3)
    end_the_run(story)
    leaving = coordinators(story)
    cuts = both_ways(leaving, {story.cluster.scheduler, *story.cluster.workers}.difference(leaving))
    story.world.cuts |= cuts
    have_left = retire(story, leaving)
    story.world.run(2 * LONG_S)
    story.world.heal(cuts)
    assert story.world.run(30, have_left)
    assert_results_kept(story)


def test_the_last_worker_waits_for_a_new_one_that_the_scheduler_is_still_checking():
    story = Story(workers=1)
    end_the_run(story)
    story.cluster.add_worker()
    leaving, taker = story.cluster.workers
    while not story.scheduler._applicants:
        story.world.run(0.0001)
    taker.paused = True
    have_left = retire(story, [leaving])
    story.world.run(2)
    story.world.resume(taker)
    assert story.world.run(10, have_left)
    assert_results_kept(story)


def test_it_leaves_once_the_silent_taker_is_known_to_be_dead():
    story = Story(workers=3)
    *leaving, taker = story.cluster.workers
    story.world.kill(taker, silently=True)
    have_left = retire(story, leaving)
    assert not story.world.run(10, have_left)
    assert story.scheduler.waiting_for.endswith("to take the leaving workers' data, or be given up")
    story.world.reboot(taker)
    assert story.world.run(10, have_left)


def test_one_that_reaches_no_peer_leaves_once_they_have_everything_and_does_not_disturb_them():
    story = Story(workers=3)
    leaving, *others = story.cluster.workers
    story.world.cuts |= both_ways([leaving], others)
    epochs = story.scheduler.epochs
    assert story.world.run(10, retire(story, [leaving]))
    assert story.scheduler.epochs <= epochs + 2
    assert story.finish() == []


@pytest.mark.parametrize("scheduler", ["stays", "stops"])
def test_a_whole_cluster_stops_quickly(scheduler):
    story = Story(workers=5)
    if scheduler == "stops":
        story.world.kill(story.cluster.scheduler)
    assert story.world.run(QUICK_S, retire(story, story.cluster.workers))


@pytest.mark.parametrize("has_run_ended", [False, True])
def test_it_stops_without_a_machine_that_was_lost(has_run_ended):
    story = Story(workers=3)
    if has_run_ended:
        end_the_run(story)
    lost, *others = story.cluster.workers
    story.world.lose_power(lost)
    story.world.run(5)
    story.world.kill(story.cluster.scheduler)
    assert story.world.run(TIMEOUTS.rejoin * TICK_S + 1, retire(story, others))


def test_its_silent_standby_is_not_waited_for_though_its_handover_ends_during_a_seal():
    story = Story(workers=5)
    world, placement = story.world, story.scheduler.placement
    leaving, standby = (world.nodes[placement.members[w].address] for w in placement.pair(0))
    tell = leaving.machine._scheduler_link.tell

    def seal_first(message, payload=b""):
        if isinstance(message, m.Drained):
            story.scheduler.seal()
            world.flush_soon(story.cluster.scheduler)
        tell(message, payload)

    assert not {leaving, standby} >= {*coordinators(story)}
    standby.paused = True
    with mock.patch.object(leaving.machine._scheduler_link, "tell", seal_first):
        assert world.run(20, retire(story, [leaving]))
    world.run(5)
    assert story.scheduler.waiting_for == ""
    assert story.finish() == []
