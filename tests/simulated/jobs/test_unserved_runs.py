"""Runs that come and go before a recipe has a job for them."""

import pytest

from tailrace.campaign import files
from tailrace.client.feed import listings
from tailrace.protocol.wire.messages import GiveUp
from tests.simulated.campaign import Campaign, Run, expected
from tests.simulated.jobs.test_campaigns import chunked_values, put_and_end
from tests.simulated.users import Operator


@pytest.mark.parametrize("has_short_run", [False, True])
def test_the_steps_of_a_hung_analysis_enter_its_state_after_a_run_without_a_job(has_short_run):
    campaign = Campaign(0)
    world, campaign.world.task_s = campaign.world, 0.001
    campaign.propose()
    first = Run(world, "first", 0, 1.0)
    assert world.run(20, first.is_admitted)
    first.stop = 8
    first.put()
    world.run(3.9)
    world.hung.add(campaign.placement.jobs[0].by_name()["chunked"].id)
    world.run(4)
    first.end(killed=False)
    if has_short_run:
        short = Run(world, "short", 8, 1.0)
        world.run(2)
        short.put()
        world.run(3.5)
        short.end(killed=False)
    last = Run(world, "last", 12, 1.0)
    assert world.run(40, last.is_admitted)
    last.put()
    world.run(2.5)
    world.hung.clear()
    world.run(10)
    last.end(killed=False)
    assert world.run(60, lambda: all(job.is_over for job in campaign.placement.jobs))
    values, (edition,) = chunked_values(campaign), campaign.editions.values()
    weights = first.weights | last.weights
    assert {*range(8), last.position - 1} <= values.keys()
    assert values[max(values)] == expected("chunked", [weights[step] for step in sorted(values)], edition)


@pytest.mark.parametrize("restart", [None, range(4, 4), range(4, 12), range(12)])
def test_ranks_that_were_given_up_go_on_only_if_the_simulation_was_not_restarted(tmp_path, restart):
    campaign = Campaign(0)
    world, campaign.path, campaign.world.task_s = campaign.world, tmp_path, 0.001
    campaign.propose()
    first = Run(world, "the-ranks-that-sleep", 0, 0.2)
    assert world.run(20, first.is_admitted)
    first.stop = 6
    first.put()
    world.run(5)
    for node in first.nodes:
        node.paused = True
    world.run(5)
    world.start("operator", Operator(world, GiveUp(None)))
    assert world.run(60, lambda: all(job.is_over for job in campaign.placement.jobs))
    weights = [] if restart is None else put_and_end(campaign, "second", restart, 0)
    before = campaign.placement.run
    for node in first.nodes:
        node.paused = False
    world.heal(())
    assert world.run(60, lambda: listings.recipes(campaign.placement)[0].latest_run != before)
    campaign.save()
    span, runs = campaign.placement.job_versions()[0].spans[-1], files.read_history(tmp_path).segments
    assert ("has been restarted" in span.refusal, runs[-1].run != span.run) == (bool(restart),) * 2
    first.end(killed=False)
    if restart:
        weights += put_and_end(campaign, "last", range(12, 14), 0, follows="0-second")
        weights = [*first.weights.values()][: restart.start] + weights
        assert chunked_values(campaign)[13] == expected("chunked", weights, campaign.editions.popitem()[1])
