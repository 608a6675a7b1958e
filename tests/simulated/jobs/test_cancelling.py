"""A cancel takes no offer back. It ends the job's further offers, and costs the other jobs nothing."""

import random

import pytest

from tailrace.scheduler.flow.rate import AHEAD_S
from tailrace.worker.pipelines import Pipelines
from tests.checker.judge import USED
from tests.simulated.story import SIZE, Story
from tests.simulated.world import both_ways


def behind_an_alert(seed=0, **options):
    """Job 100 is too slow to get any further step, and job 200 gets all."""
    story = Story(workers=3, **options)
    story.world.rng.seed(seed)
    story.submit(200, "corner", priority=1)
    story.world.hung.add(100)
    assert story.world.run(19, lambda: story.simulation.position > max(story.cursors[100].leased))
    return story


def verdicts(story):
    """By step: what the ranks were told."""
    rows = zip(*story.simulation.receipts, strict=True)
    return [{receipt.status for receipt, _ in row} for row in rows]


def finish(story):
    story.world.run(3)
    story.world.hung.clear()
    story.simulation.last_step = story.simulation.position + 10
    assert story.world.run(90, lambda: story.reader.done and all(story.simulation.closed))
    assert all(told in ({"accepted"}, {"skipped"}) for told in verdicts(story))
    return {got.step for got in story.results if got.status in USED}


@pytest.mark.parametrize("rank", ["is quick", "waits", "holds the GIL", "is cut off"])
def test_no_step_is_accepted_for_its_sake_after_the_one_that_cancel_names(rank):
    story = behind_an_alert(period_s=0.1, waits=rank == "waits", holds_gil=rank == "holds the GIL")
    world, simulation = story.world, story.simulation
    if rank == "is cut off":
        world.cuts |= (cuts := both_ways(simulation.nodes[3:4], story.cluster.workers))
        world.after(0.4, world.heal, cuts)
    position, last_step = simulation.position, story.cancel(200).last_step
    used = finish(story)
    accepted = {step for step, told in enumerate(verdicts(story)) if told == {"accepted"}}
    assert {step for step in accepted if step > last_step} == {step for step in used if step > last_step}
    assert last_step < min(max(used), position + AHEAD_S / 0.1)


@pytest.mark.parametrize("seed", range(12))
def test_all_ranks_get_one_verdict_though_the_schedulers_machine_is_lost_meanwhile(seed):
    rng = random.Random(seed)
    story = behind_an_alert(seed, period_s=0.1, holds_gil=seed % 3 == 0, waits=seed % 2 == 0)
    story.cluster.cancel(200)
    story.world.run(rng.uniform(0, 0.03))
    for node in (story.cluster.scheduler, story.primary(rng.randrange(SIZE))):
        story.world.kill(node)
    story.cluster.restart_scheduler()
    story.world.run(10)
    finish(story)


@pytest.mark.parametrize("analysis", ["total", "change"])
@pytest.mark.parametrize("has_new_job", [False, True])
def test_the_steps_that_it_was_promised_still_go_to_a_job_that_finds_room(analysis, has_new_job):
    story = behind_an_alert(analysis=analysis)
    story.simulation.halted = set(range(SIZE))
    story.world.run(1)
    step = story.simulation.position
    assert step not in story.cursors[100].leased
    story.cancel(200)
    reader = story.submit(300, "corner", priority=1) if has_new_job else story.reader
    story.world.hung.clear()
    assert story.world.run(3, lambda: step in story.cursors[100].leased)
    story.simulation.go_on()
    # The checker has not read job 200, for which alone some earlier steps were accepted.
    assert [violation for violation in story.finish() if violation.step >= step] == []
    assert {got.status for got in reader.reading.results if got.step >= step} == {"ok"}


def test_a_step_that_is_offered_again_after_a_cancel_is_not_lost():
    story = behind_an_alert(period_s=0.1)
    world, simulation = story.world, story.simulation
    early, late = simulation.nodes[0], simulation.nodes[1]
    simulation.halted, late.paused = {1}, True
    world.run(0.5)
    simulation.halted, early.paused = {0, 1, 2, 3}, True
    story.cancel(200)
    world.resume(late)
    world.hung.clear()
    world.run(2)
    world.resume(early)
    world.run(0.1)
    simulation.go_on()
    finish(story)
    assert [got.step for got in story.results if got.status == "lost"] == []


@pytest.mark.parametrize("seed", range(4))
def test_no_step_is_lost_while_alerts_come_and_go_above_a_slow_job(seed):
    rng = random.Random(seed)
    story = behind_an_alert(seed, period_s=0.1, holds_gil=seed % 2 == 0)
    world, simulation = story.world, story.simulation
    for alert in range(200, 1000, 100):
        (rank := rng.choice(simulation.nodes)).paused = True
        world.run(rng.uniform(0, 0.2))
        world.hung.clear()
        world.run(rng.uniform(0, 0.05))
        story.cluster.cancel(alert)
        world.run(rng.uniform(0, 0.3))
        world.resume(rank)
        world.hung.add(100)
        story.submit(alert + 100, "corner", priority=1)
        world.run(rng.uniform(0.5, 3))
    story.cancel(1000)
    finish(story)
    assert [got.step for got in story.results if got.status == "lost"] == []


def test_a_cancel_during_a_failover_keeps_the_results_that_the_scheduler_had_yet_to_hear_of(monkeypatch):
    """The coordinator commits nothing in the new epoch, as while the cluster is in doubt."""
    story = Story(workers=3)
    world, placement = story.world, story.scheduler.placement
    coordinators = placement.pipelines()[100].coordinators
    story.cluster.scheduler.paused = True
    world.run(0.5)
    world.kill(world.nodes[placement.members[coordinators[1]].address])
    story.scheduler.seal()
    canceller = story.cluster.cancel(100)
    monkeypatch.setattr(Pipelines, "commit", lambda *_: False)
    world.resume(story.cluster.scheduler)
    assert world.run(20, lambda: canceller.done and story.reader.done)
    (late,) = story.cluster.read(100, ("total",), "late")
    assert world.run(20, lambda: late.done)
    assert [got.step for got in late.reading.results] == [got.step for got in story.results]


def test_a_rank_that_is_cut_off_during_the_cancel_accepts_only_the_steps_offered_before():
    story = behind_an_alert(period_s=0.1)
    world, simulation = story.world, story.simulation
    simulation.halted = set(range(SIZE))
    world.run(0.3)
    world.cuts |= (cuts := both_ways(simulation.nodes[3:4], story.cluster.workers))
    run_state = story.scheduler.registry.admission.run_state
    position = max(run_state.steps_of(200)) + 1
    story.cluster.cancel(200)
    world.run(0.2)
    simulation.go_on()
    world.run(0.2)
    world.heal(cuts)
    used = finish(story)
    accepted = {step for step, told in enumerate(verdicts(story)) if told == {"accepted"}}
    assert {step for step in accepted if step >= position} <= used


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 116")
def test_every_step_that_is_accepted_after_a_cancel_is_used_by_somebody():
    story = behind_an_alert(period_s=0.1)
    story.cancel(200)
    first = story.simulation.position
    used = finish(story)
    accepted = {step for step, told in enumerate(verdicts(story)) if told == {"accepted"} and step >= first}
    assert accepted <= used
