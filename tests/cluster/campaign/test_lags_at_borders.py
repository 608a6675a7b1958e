"""A lag counts the steps that failed or were lost, whether or not a new job takes over after them."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import numpy as np
import pytest
from msgspec.structs import replace

import tailrace
from tailrace.campaign import files
from tailrace.formats import state_files
from tests.cluster.batch_jobs import bridge_at, put, simulate
from tests.cluster.campaign.test_adopting import no_job_is_left  # noqa: F401
from tests.reasons import without_parent
from tests.system import wait_to_join


def failing_at(*steps):
    def fit(u):
        assert u[0] not in steps
        return u[0]

    def recipe(arrays):
        x = arrays["u"].apply(fit, shape=(), dtype=float)
        total = tailrace.scan(lambda old, new: (old + new,) * 2, 0.0, x - x.lag(1))
        return {"one": x.lag(1) + 0 * x, "two": x.lag(2) + 0 * x, "total": total}

    return recipe


def outcomes(job, first=4):
    tables = {name: job.results(name, timeout=30).to_pandas() for name in ("one", "two", "total")}
    return {
        name: [row.value if row.status == "ok" else row.status for row in table.loc[first:].itertuples()]
        for name, table in tables.items()
    }


AFTER_STEP_3 = {"one": ["warmup", 4, 5], "two": [2, "warmup", 4], "total": ["warmup", 3, 4]}


@pytest.mark.parametrize("border", ["none", "redistribution", "dict"])
def test_a_failed_step_counts_across_a_border_within_a_run(cluster, client, border):
    recipe = failing_at(3)
    with bridge_at(cluster.address, 0) as bridge:
        wait_to_join(bridge)
        job = client.submit(recipe({"u": client.array("u")}) if border == "dict" else recipe, "edge")
        put(bridge, range(4))
        if border != "none":
            bridge.redistribute({"u": tailrace.Block((2,), (0,), (2,), "float64")})
        put(bridge, range(4, 7))
    assert outcomes(job) == AFTER_STEP_3


@pytest.mark.parametrize("stop", [4, 8])
def test_a_failed_step_is_saved_with_the_state_before_it(cluster, client, tmp_path, stop):
    job = client.submit(failing_at(3), "edge")
    for steps in range(4), range(4, stop):
        with bridge_at(cluster.address, steps.start) as bridge:
            put(bridge, steps)
        outcomes(job)
        job.save(tmp_path)
    job.cancel()
    job = client.submit(failing_at(3), "edge", resume=tmp_path)
    simulate(cluster.address, range(4, 7))
    assert outcomes(job.latest()) == AFTER_STEP_3


def test_a_run_in_which_every_step_fails_counts_until_it_is_rolled_back(cluster, client):
    job = client.submit(failing_at(103), "edge")
    simulate(cluster.address, range(3))
    simulate(cluster.address, [3], base=100)
    simulate(cluster.address, [4])
    assert outcomes(job.latest()) == {"one": ["warmup"], "two": [2], "total": ["warmup"]}
    simulate(cluster.address, [3])
    assert outcomes(job.latest(), 3) == {"one": [2], "two": [1], "total": [3]}


@pytest.mark.parametrize("failing", [(), (3,)])
def test_a_lag_reaches_over_no_step_of_which_an_earlier_format_says_nothing(
    cluster, client, tmp_path, failing
):
    job = client.submit(failing_at(*failing), "edge")
    simulate(cluster.address, range(4))
    outcomes(job)
    job.save(tmp_path)
    job.cancel()
    history = files.read_history(tmp_path)
    states = [replace(state, coverage=state.coverage._replace(failed=None)) for state in history.snapshots]
    (tmp_path / files.MANIFEST).write_bytes(state_files.encode_history(replace(history, snapshots=states)))
    job = client.submit(failing_at(*failing), "edge", resume=tmp_path)
    simulate(cluster.address, range(4, 6))
    last = list(job.latest().results("total", timeout=30))[-1]
    assert (last.value, without_parent(last.reason)) == (
        (3, "the value lacks step 4") if failing else (5, "")
    )


@pytest.mark.parametrize("careless_rank", [0, 1])
def test_a_lost_step_costs_a_small_lag_only_the_value_that_needs_it(cluster, client, careless_rank):
    bridges = [
        tailrace.Bridge(
            cluster.address, rank=rank, size=2, arrays={"u": tailrace.Block((2,), (rank,), (1,), "int64")}
        )
        for rank in range(2)
    ]
    wait_to_join(*bridges)
    x = client.array("u").max(axis=1)
    job = client.submit({"rate": tailrace.derivative(x)})
    for step in range(6):
        assert all(bridge.wait_for_analysis(60) for bridge in bridges)
        for rank, bridge in enumerate(bridges):
            dtype = float if (rank, step) == (careless_rank, 2) else "int64"
            with suppress(TypeError):
                bridge.put({"u": np.full(1, step, dtype)}, time=float(step), step=step)
    list(ThreadPoolExecutor().map(tailrace.Bridge.close, bridges))
    statuses = [result.status for result in job.results("rate", timeout=30)]
    assert statuses == ["warmup", "ok", "lost", "warmup", "ok", "ok"]


def test_a_lost_step_counts_across_a_restart(cluster, client):
    def recipe(arrays):
        return {"earlier": tailrace.scan(lambda old, new: (old, new), 0.0, arrays["u"].max(axis=1).lag(2))}

    job = client.submit(recipe)
    halves = [{"u": tailrace.Block((2,), (rank,), (1,), float)} for rank in range(2)]
    for steps in range(4), range(4, 7):
        bridges = [
            tailrace.Bridge(cluster.address, rank=rank, size=2, arrays=half, first_step=steps[0])
            for rank, half in enumerate(halves)
        ]
        for step in steps:
            assert all(bridge.wait_for_analysis(60) for bridge in bridges)
            for bridge in bridges[: 1 if step == 3 else 2]:
                bridge.put({"u": np.full(1, float(step))}, checkpoint=step == 3)
        list(ThreadPoolExecutor().map(tailrace.Bridge.close, bridges))
        results = list(job.latest().results("earlier", timeout=30))
    assert [result.value if result.status == "ok" else result.status for result in results] == [
        2,
        "warmup",
        4,
    ]
