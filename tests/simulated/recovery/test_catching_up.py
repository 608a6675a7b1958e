"""Ranks offer a new cluster the steps that they have copied for the one that it has replaced."""

from itertools import accumulate

import pytest

from tests.simulated import users
from tests.simulated.scenario import LONG_S
from tests.simulated.story import SIZE, Story


def replace_cluster(story):
    world, cluster = story.world, story.cluster
    for node in [cluster.scheduler, *cluster.workers[-2:]]:
        world.lose_power(node)
    cluster.restart_scheduler(lost_timeout_ticks=160)
    cluster.add_worker()
    cluster.add_worker()
    assert world.run(LONG_S, lambda: cluster.scheduler.machine.placement.run)


def in_a_new_cluster(analysis="total"):
    """Returns the story once its ranks have formed a new run, and the steps that are pending then."""
    story = Story(analysis=analysis)
    story.world.run(5)
    replace_cluster(story)
    pending = by_rank(story, "pending")
    story.half_told = set.union(*pending) - set.intersection(*pending)
    assert story.half_told <= {got.step for got in story.results if got.status == "ok"}
    return story, steps_with(story, "pending")


def by_rank(story, status):
    return [{n.step for n, _ in own if n.status == status} for own in story.simulation.receipts]


def steps_with(story, status):
    """Every rank must have the same steps, but for those whose verdict had reached only some at the loss."""
    (steps,) = {tuple(sorted(own - story.half_told)) for own in by_rank(story, status)}
    return steps


def values_until_live(story, analysis):
    results, position = story.submit(200, analysis).reading.results, story.simulation.position
    assert story.world.run(LONG_S, lambda: any(got.status == "ok" and got.step > position for got in results))
    story.simulation.last_step = story.simulation.position + 3
    assert story.world.run(LONG_S, lambda: all(story.simulation.closed))
    return {got.step: got.value for got in results if got.status == "ok"}


def test_the_steps_that_were_put_after_the_loss_are_analysed_and_none_is_published_twice():
    story, pending = in_a_new_cluster()
    values = values_until_live(story, "total")
    late = [step for step in pending if step in values]
    assert late == list(range(late[0], pending[-1] + 1))
    assert len(late) > len(pending) / 2
    assert min(values) > max(got.step for got in story.results)
    assert [*values.values()] == [*accumulate(users.total(SIZE, step) for step in values)]
    assert set(late) <= set(steps_with(story, "accepted"))
    assert steps_with(story, "pending") == pending[: -len(late)]


def amid_the_hand_in():
    """Returns the story once the first held step has a result, the last held step, and the results."""
    story, pending = in_a_new_cluster()
    results = story.submit(150, "total").reading.results
    assert story.world.run(LONG_S, lambda: results)
    assert results[-1].step < pending[-1]
    return story, pending[-1], results


@pytest.mark.parametrize("victim", ["scheduler", "worker"])
def test_a_crash_while_the_ranks_hand_their_steps_in_costs_none_of_them(victim):
    story, last, results = amid_the_hand_in()
    story.world.kill(story.cluster.scheduler if victim == "scheduler" else story.cluster.workers[-1])
    if victim == "scheduler":
        story.cluster.restart_scheduler()
    assert story.world.run(LONG_S, lambda: results[-1].step >= last)
    held = range(results[0].step, last + 1)
    totals = accumulate(users.total(SIZE, step) for step in held)
    assert [(got.step, got.value) for got in results[: len(held)]] == [*zip(held, totals, strict=True)]


def test_no_step_is_published_twice_if_the_new_cluster_is_lost_too_while_they_do():
    story, _, results = amid_the_hand_in()
    replace_cluster(story)
    values = values_until_live(story, "total")
    assert min(values) > max(got.step for got in results)
    assert [*values.values()] == [*accumulate(users.total(SIZE, step) for step in values)]


def test_a_job_that_reads_other_elements_gets_none_of_them_and_goes_on_with_the_live_steps():
    story, pending = in_a_new_cluster("corner")
    assert min(values_until_live(story, "total")) > pending[-1]
    assert not set(pending) & set(steps_with(story, "accepted"))


def test_a_job_that_comes_late_begins_with_the_live_steps():
    story, pending = in_a_new_cluster()
    story.world.run(LONG_S)
    assert min(values_until_live(story, "total")) > pending[-1]
    assert steps_with(story, "pending") == pending


def test_ranks_that_close_meanwhile_do_not_wait():
    story, pending = in_a_new_cluster()
    story.simulation.last_step = story.simulation.position + 3
    assert story.world.run(5, lambda: all(story.simulation.closed))
    assert steps_with(story, "pending") == pending


def test_ranks_hand_their_steps_in_although_they_declare_particles_that_nobody_reads():
    with users.with_particles():
        story, pending = in_a_new_cluster("chunked")
        assert pending[-1] in values_until_live(story, "chunked")


def test_ranks_hand_their_particles_in():
    with users.with_particles():
        story, pending = in_a_new_cluster()
        values = values_until_live(story, "total")
    late = [step for step in pending if step in values]
    assert late == list(range(late[0], pending[-1] + 1))
    assert [*values.values()] == [*accumulate(users.total(SIZE, step) for step in values)]
    assert set(late) <= set(steps_with(story, "accepted"))


def test_a_job_that_reads_other_columns_gets_none_of_those_particles():
    with users.with_particles():
        story, pending = in_a_new_cluster()
        assert min(values_until_live(story, "fast")) > pending[-1]
    assert not set(pending) & set(steps_with(story, "accepted"))


def test_the_new_cluster_counts_the_steps_that_only_some_ranks_know_to_be_accepted():
    story = Story()
    world, cluster = story.world, story.cluster

    def is_first_rank_behind():
        first, *others = map(len, by_rank(story, "accepted"))
        return first < max(others)

    assert world.run(LONG_S, is_first_rank_behind)
    for node in [cluster.scheduler, *cluster.workers]:
        world.lose_power(node)
    cluster.restart_scheduler(lost_timeout_ticks=160)
    cluster.add_worker()
    assert world.run(LONG_S, lambda: cluster.scheduler.machine.placement.run)
    assert is_first_rank_behind()
    accepted = set.union(*by_rank(story, "accepted"))
    assert cluster.scheduler.machine.registry.run.counts_before.accepted == len(accepted)
