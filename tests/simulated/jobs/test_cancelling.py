"""A step that was promised for a cancelled job alone is not accepted, unless a rank had already put it."""

import random

import pytest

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
    admission = story.scheduler.registry.admission
    assert story.world.run(19, lambda: story.simulation.position in admission.run_state.schedule.withheld)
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


@pytest.mark.parametrize("waits", [False, True])
def test_no_step_is_accepted_for_its_sake_once_cancel_has_returned(waits):
    story = behind_an_alert(waits=waits, period_s=0.1)
    story.cancel(200)
    position = story.simulation.position
    used = finish(story)
    accepted = {step for step, told in enumerate(verdicts(story)) if told == {"accepted"}}
    assert {step for step in accepted if step >= position} == {step for step in used if step >= position}
    assert max(used) > position


def test_a_step_that_one_rank_has_put_unseen_stays_accepted_on_all():
    story = behind_an_alert(period_s=0.1)
    simulation, ahead = story.simulation, story.simulation.nodes[3]
    assert story.world.run(5, lambda: {*map(len, simulation.receipts)} == {simulation.position})
    simulation.halted, ahead.paused, step = {0, 1, 2}, True, simulation.position
    assert story.world.run(1, lambda: simulation.position > step)
    simulation.halted.add(3)
    story.cancel(200)
    story.world.resume(ahead)
    story.world.run(0.1)
    simulation.go_on()
    finish(story)
    assert verdicts(story)[step : step + 2] == [{"accepted"}, {"skipped"}]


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


def test_a_simulation_that_waits_at_a_recalled_step_gets_it_admitted_for_a_new_job():
    story = Story(buffer_bytes=300)
    story.world.hung.add(100)
    story.submit(200, "corner", priority=1)
    story.world.run(15)
    story.simulation.halted = set(range(SIZE))
    story.world.run(1)
    story.cancel(200)
    ranks = [node.machine for node in story.simulation.nodes]
    assert story.world.run(1, lambda: not any(rank.admitted for rank in ranks))
    story.submit(300, "corner", priority=1)
    assert story.world.run(3, lambda: all(rank.admitted for rank in ranks))


@pytest.mark.parametrize("analysis", ["total", "change"])
@pytest.mark.parametrize("has_new_job", [False, True])
def test_a_recalled_step_is_offered_again_though_a_later_one_has_begun(analysis, has_new_job):
    story = behind_an_alert(analysis=analysis)
    simulation = story.simulation
    story.world.hung.clear()
    assert story.world.run(19, lambda: max(story.cursors[100].leased, default=0) > simulation.position + 2)
    simulation.halted = set(range(SIZE))
    story.world.run(1)
    step = simulation.position
    assert step not in story.cursors[100].leased
    story.cancel(200)
    reader = story.submit(300, "corner", priority=1) if has_new_job else story.reader
    assert story.world.run(3, lambda: all(node.machine.admitted for node in simulation.nodes))
    simulation.go_on()
    # The checker has not read job 200, for which alone some earlier steps were accepted.
    assert [each for each in story.finish() if each.step >= step] == []
    assert {got.status for got in reader.reading.results if got.step >= step} == {"ok"}


def test_no_step_is_accepted_for_its_sake_after_cancel_if_the_solver_holds_the_gil():
    story = behind_an_alert(period_s=0.1, holds_gil=True)
    story.simulation.halted = set(range(SIZE))
    story.world.run(0.3)
    story.cancel(200)
    position = story.simulation.position
    story.simulation.go_on()
    used = finish(story)
    accepted = {step for step, told in enumerate(verdicts(story)) if told == {"accepted"}}
    assert {step for step in accepted if step >= position} <= used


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
    monkeypatch.setattr(Pipelines, "commit", lambda _: None)
    world.resume(story.cluster.scheduler)
    assert world.run(20, lambda: canceller.done and story.reader.done)
    (late,) = story.cluster.read(100, ("total",), "late")
    assert world.run(20, lambda: late.done)
    assert [got.step for got in late.reading.results] == [got.step for got in story.results]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 116")
def test_no_step_is_accepted_for_its_sake_by_a_rank_that_is_cut_off_during_the_cancel():
    story = behind_an_alert(period_s=0.1)
    world, simulation = story.world, story.simulation
    simulation.halted = set(range(SIZE))
    world.run(0.3)
    world.cuts |= (cuts := both_ways(simulation.nodes[3:4], story.cluster.workers))
    story.cluster.cancel(200)
    world.run(0.2)
    position = simulation.position
    simulation.go_on()
    world.run(0.2)
    world.heal(cuts)
    used = finish(story)
    accepted = {step for step, told in enumerate(verdicts(story)) if told == {"accepted"}}
    assert {step for step in accepted if step >= position} <= used
