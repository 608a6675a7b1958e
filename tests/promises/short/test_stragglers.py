"""Work leaves a worker that is slow or hangs, and stays where the work itself is slow."""

import os
import time

import numpy as np
import psutil
import pytest

import tailrace
from tests.promises.harness.company import Company, gated
from tests.promises.harness.site import Site
from tests.system import PATIENCE_S, eventually

PERIOD_S = 0.5


@pytest.fixture
def site(stack, tmp_path):
    return stack.enter_context(Site(tmp_path, ["a", "b", "c"]))


@pytest.fixture
def company(stack, site, tmp_path):
    company = stack.enter_context(Company(site.address, tmp_path / "run"))
    eventually(lambda: len(company.client.status().workers) == 3, "the workers to join")
    return company


def ranks_by_machine(company):
    return {worker.machine: worker.ranks for worker in company.client.status().workers}


@pytest.mark.parametrize("delay_s", [1, pytest.param(3600, marks=pytest.mark.slow)], ids=["slow", "hung"])
def test_a_lower_priority_leaves_the_worker_on_which_it_is_slow(site, company, tmp_path, delay_s):
    flag, sick = tmp_path / "sick", site.workers[0].pids[0]

    def work(block):
        if flag.exists() and sick in [parent.pid for parent in psutil.Process().parents()]:
            time.sleep(delay_s)
        return block

    company.submit_total("above", priority=1)
    company.submit_total("total", company.phi.map_blocks(work, dtype="float32"))
    company.step("above", "total")
    assert ranks_by_machine(company)["a"]
    flag.touch()
    eventually(lambda: company.play(1, PERIOD_S) or ranks_by_machine(company)["a"] == 0, "its ranks to move")
    company.step("above", "total")
    assert {worker.state for worker in company.client.status().workers} == {"serving"}
    assert company.statuses("total")[-1] == "ok"
    company.finish()


@pytest.mark.slow
def test_an_analysis_that_hangs_anywhere_is_suspended_after_one_move(company, tmp_path):
    def is_suspended():
        company.play(5, 0.1)
        return any(analysis.suspended for job in company.client.status().jobs for analysis in job.analyses)

    (gate := tmp_path / "gate").touch()
    company.submit_total("total")
    company.submit("hung", gated(company.phi[:, :1, :1], gate).sum(axis=(1, 2)))
    eventually(is_suspended, "its suspension")
    assert [*ranks_by_machine(company).values()].count(0) == 1
    gate.unlink()
    company.finish(suspended=frozenset({"hung"}))


@pytest.mark.slow
def test_a_slow_apply_stays_where_it_is_and_its_skips_name_it(company):
    def slow(step):
        time.sleep(0.3)
        return os.getpid()

    def reasons():
        return {got.reason.rpartition("because ")[2] for got in company.readings["slow"].results}

    company.submit("slow", company.phi.apply(slow, shape=(), dtype=float))
    company.step("slow")
    company.play(150, 0.1)  # That is four of the workers' windows.
    eventually(lambda: company.play(1, 0.1) or "its calls of apply take too long" in reasons(), "a skip")
    assert len({got.value for got in company.readings["slow"].results if got.status == "ok"}) == 1


@pytest.mark.slow
def test_ranks_that_become_hot_are_spread_over_the_workers(stack, site):
    size, hot_rows = 12, 20_000
    client = stack.enter_context(tailrace.Client(site.address))
    eventually(lambda: len(client.status().workers) == 3, "the workers to join")
    arrays = {"e": tailrace.Particles({"x": "f8"})}
    bridges = [tailrace.Bridge(site.address, rank=rank, size=size, arrays=arrays) for rank in range(size)]
    for bridge in bridges:
        stack.callback(bridge.close, 0)

    def where(x):
        time.sleep(0.4 * PERIOD_S * x.size / hot_rows)
        return np.full_like(x, os.getpid())

    x = client.array("e")["x"]
    executors = x.map(where, elementwise=True)
    job = client.submit(
        {"places": np.stack([(executors * (x == rank)).max() for rank in range(size)], axis=1)}
    )
    results = job.results("places")

    def places_after_a_step(hot):
        assert all(bridge.wait_for_analysis(PATIENCE_S) for bridge in bridges)
        for rank, bridge in enumerate(bridges):
            bridge.put({"e": {"x": np.full(hot_rows if rank in hot else 10, float(rank))}})
        return next(results).value

    places = places_after_a_step([])
    for _ in range(2):  # The second time, the particles have moved on to other ranks.
        hot = np.flatnonzero(places == max(places, key=list(places).count))[:3]
        eventually(lambda hot=hot: len(set(places_after_a_step(hot)[hot])) == 3, "the hot ranks to be spread")
        places = places_after_a_step(hot)
