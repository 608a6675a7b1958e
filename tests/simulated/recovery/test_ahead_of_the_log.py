"""Runs and legs go on while the leadership log is stalled or full, and a successor misses nothing of them."""

import pytest

from tailrace.scheduler.leadership import log
from tests.simulated.campaign import Edition
from tests.simulated.folder import LOG_FAULTS, set_log_fault
from tests.simulated.recovery.test_joining import are_connected, launch, settled
from tests.simulated.redistribution import MovingRun, Redistributions
from tests.simulated.story import Story
from tests.simulated.world import both_ways


def begun(seed):
    story = Redistributions(seed)
    story.propose(Edition())
    story._put(run := MovingRun(story.world, "run", 0, 0.1), 3, waits=True)
    return story, run


def take_legs(story, run, legs):
    for _ in range(legs):
        run.redistribute()
        story._put(run, 2, waits=True)


def close_and_check(story, run):
    last_step = run.position - 1
    run.end(killed=False)
    assert story.world.run(60, lambda: story._run_state.has_ended and not story._unfinished())
    assert not story._run_state.schedule.aborted
    story.check(run, last_step)


@pytest.mark.parametrize("fault", LOG_FAULTS)
def test_a_run_redistributes_and_closes_and_the_next_begins(fault):
    story, run = begun(0)
    set_log_fault(story.world, fault, True)
    take_legs(story, run, 3)
    close_and_check(story, run)
    assert story.world.run(30, MovingRun(story.world, "next", run.position, 0.1).is_admitted)


@pytest.mark.parametrize("fault", LOG_FAULTS)
@pytest.mark.parametrize("change", [1, -1])
def test_a_worker_that_waits_to_join_or_retire_holds_up_no_leg(fault, change):
    story, run = begun(0)
    world, cluster, workers = story.world, story.cluster, len(story.cluster.workers)
    set_log_fault(world, fault, True)
    cluster.add_worker() if change > 0 else cluster.retire(cluster.workers[0])
    world.run(3)
    take_legs(story, run, 2)
    set_log_fault(world, fault, False)
    assert world.run(10, lambda: len(story.placement.members) == workers + change)
    close_and_check(story, run)


def test_a_joiner_that_lowers_the_default_limits_on_its_machine_holds_up_no_leg():
    story, run = begun(0)
    story.cluster.add_worker(None, "shared")
    story.world.run(10)
    story.world.folder.is_full = True
    story.cluster.add_worker(None, "shared")
    story.world.run(3)
    take_legs(story, run, 2)
    close_and_check(story, run)


@pytest.mark.parametrize("fault", LOG_FAULTS)
def test_a_retiring_worker_waits_for_the_log_between_runs_unless_all_others_retire_too(fault):
    world, cluster = settled(workers=3)
    set_log_fault(world, fault, True)
    cluster.retire(cluster.workers[2])
    for name in "first", "second":
        world.run(30)
        ranks = launch(cluster, name=name)
        assert world.run(10, are_connected(ranks))
        for node in ranks:
            world.kill(node)
    for node in cluster.workers[:2]:
        cluster.retire(node)
    assert world.run(30, lambda: not cluster.live_workers())


@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize("failure", ["", "it diverged"])
def test_ranks_that_leave_while_their_next_leg_waits_for_the_log_have_not_vanished(seed, failure):
    """A worker dies as the leg opens, so that cannot go ahead."""
    story, run = begun(seed)
    world, scheduler = story.world, story.cluster.scheduler.machine
    world.files.paused = True
    run.redistribute()
    while not scheduler.registry.run.earlier_legs:
        world.run(0.0001)
    world.kill(story.cluster.workers[-1])
    for node in run.nodes:
        node.machine.close(failure)
    assert world.run(60, lambda: all(node.machine.is_closed(firm=False) for node in run.nodes))
    for node in run.nodes:
        node.machine.leave_now()
        world.flush(node)
        world.after(0.5, world.kill, node)
    world.run(30)
    world.files.paused = False
    assert world.run(60, lambda: story._run_state.vacated and not story._unfinished())
    assert bool(story._run_state.schedule.aborted) == bool(failure)


@pytest.mark.parametrize("is_killed", [False, True])
def test_a_successor_builds_on_the_legs_that_the_log_never_got(is_killed):
    story, run = begun(0)
    world, cluster = story.world, story.cluster
    world.cuts |= both_ways([cluster.scheduler], [world.files])
    take_legs(story, run, 3)
    used_epoch = story.placement.epoch
    if is_killed:
        world.kill(cluster.scheduler)
    cluster.restart_scheduler()
    assert cluster.scheduler.machine.log.latest.epoch > used_epoch + 1
    take_legs(story, run, 2)
    close_and_check(story, run)


def test_a_stand_in_takes_over_from_a_scheduler_that_is_ahead_of_the_log():
    story = Story(workers=3, has_stand_ins=True)
    story.world.cuts |= both_ways([story.cluster.scheduler], [story.world.files])
    story.scheduler.seal()
    assert story.world.run(5, lambda: story.scheduler.placement.ahead_of and story.cluster.is_repaired())
    story.world.kill(story.cluster.scheduler)
    assert story.finish() == []


def test_nothing_is_published_ahead_of_the_log_until_every_worker_has_the_epoch():
    story = Story(workers=6, analysis="corner")
    world, scheduler = story.world, story.scheduler
    placement = scheduler.placement
    needed = {*placement.pipelines()[100].coordinators, *placement.holders(0)}
    spare = next(member for place, member in enumerate(placement.members) if place not in needed)
    world.files.paused = True
    scheduler.seal()
    assert world.run(1, lambda: scheduler.log.pending)
    world.nodes[spare.address].paused = True
    assert world.run(2, lambda: scheduler.placement.ahead_of)
    published = len(story.results)
    assert not world.run(1, lambda: len(story.results) > published)
    world.resume(world.nodes[spare.address])
    world.files.paused = False
    assert story.finish() == []


def test_a_scheduler_stops_at_the_last_epoch_that_a_claim_would_pass(monkeypatch):
    monkeypatch.setattr(log, "EPOCHS_AHEAD", 2)
    story = Story()
    logged = story.scheduler.log.latest.epoch
    story.world.folder.is_full = True
    for _ in range(4):
        story.scheduler.seal()
        story.world.run(1)
    assert {node.machine._sealed for node in story.cluster.workers} == {logged + 2}
    story.world.folder.is_full = False
    assert story.finish() == []
