"""A simulation whose time goes back just before the analysis gets new executors."""

import math

import pytest

import tailrace
from tailrace.graph.ir import expressions
from tests.simulated.campaign import PLACES, Campaign, HeadReader, Run


def rates(edition, arrays):
    x = arrays["x"]
    return {
        "of a number": tailrace.derivative(x.mean(axis=1).apply(float, shape=(), dtype=float)),
        "of a field": tailrace.derivative(x).sum(axis=1),
    }


def averaged_rate(edition, arrays):
    return {"mean": tailrace.time_average(tailrace.derivative(arrays["x"].sum(axis=1)))}


def begin(campaign, first_step):
    run = Run(campaign.world, f"from{first_step}", first_step, 0.2)
    assert campaign.world.run(20, run.is_admitted)
    return run


def put(run, times):
    for time in times:
        run.clock, run.stop = time - run.position, run.position + 1
        run.put()
        run.world.run(1)


def results(campaign, run, name):
    run.end(killed=False)
    world, pipeline = campaign.world, campaign.placement.jobs[-1].by_name()[name]
    reader = world.start("reader", HeadReader(world, pipeline.id, name)).machine
    assert world.run(20, lambda: reader.done)
    return {got.step: got for got in reader.reading.results}


@pytest.fixture
def campaign(monkeypatch):
    monkeypatch.setattr("tests.simulated.campaign.recipe", rates)
    campaign = Campaign(0)
    campaign.world.task_s = 0.001
    campaign.propose()
    return campaign


@pytest.mark.parametrize("restarts", [False, True])
def test_no_carried_slope_is_taken_against_a_stray_time_that_fell_on_a_warmup(campaign, restarts):
    put(run := begin(campaign, 0), [1, 2, 3, 4, 4, 0])
    if restarts:
        run.end(killed=False)
        run = begin(campaign, 6)
    put(run, [7, 8, 9])
    got = results(campaign, run, "of a number")
    assert got[8].status == "ok"
    assert got[6].status != "ok"


def test_workers_that_join_after_a_stray_time_take_no_leased_slope_against_it(campaign, monkeypatch):
    monkeypatch.setattr(expressions, "SMALL_BYTES", 0)  # So no lag counts as small enough to be carried.
    monkeypatch.setattr(expressions, "CARRY_RATIO", math.inf)
    put(run := begin(campaign, 0), [0, 1, 2, 0])
    for node in campaign.cluster.live_workers():
        campaign.cluster.add_worker()
        campaign.world.run(8)
        campaign.world.kill(node)
        campaign.world.run(8)
    put(run, [4, 5])
    got = results(campaign, run, "of a field")
    assert "a derivative takes no " in got[4].reason
    assert (got[4].status, got[5].status) == ("failed", "ok")


def test_the_average_of_a_slope_begins_again_with_a_new_clocks_second_step(monkeypatch):
    """The slope fails where the time goes back, so its carried lag then has to fill up again."""
    monkeypatch.setattr("tests.simulated.campaign.recipe", averaged_rate)
    campaign = Campaign(0)
    campaign.world.task_s = 0.001
    campaign.propose()
    put(run := begin(campaign, 0), [1, 2, 3, 4, 0, 1, 2])
    got = results(campaign, run, "mean")
    assert [got[step].status for step in (4, 5, 6)] == ["failed", "warmup", "ok"]


def test_the_average_of_a_slope_begins_again_though_the_new_clock_has_passed_the_old_by_then(monkeypatch):
    monkeypatch.setattr("tests.simulated.campaign.recipe", averaged_rate)
    campaign = Campaign(0)
    campaign.world.task_s = 0.001
    campaign.propose()
    put(run := begin(campaign, 0), [1, 2, 3, 4, 0, 10, 20])
    last = results(campaign, run, "mean")[6]
    assert last.value == pytest.approx((run.weights[6] - run.weights[5]) * PLACES.sum() / 10)
    assert "time went back at step 4" in last.reason
