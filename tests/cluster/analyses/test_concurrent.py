"""`apply(concurrent=N)` runs several steps at once, and gives what a plain `apply` would."""

import os
import time

import numpy as np
import psutil
import pytest
from numpy.testing import assert_array_equal

import tailrace
from tests.cluster.playing import published, run, values
from tests.system import eventually

PHI = np.arange(8.0)[:, None, None] + np.zeros((6, 4))
SPLIT = {"phi": (2, 1)}
WORKERS = 3


@pytest.fixture(scope="module")
def cluster():
    with tailrace.LocalCluster(workers=WORKERS) as cluster:
        yield cluster


@pytest.mark.parametrize("fault", ["", "caller", "executors", "worker"])
def test_steps_run_at_once_and_count_once_in_order(cluster, client, tmp_path, fault):
    gate = tmp_path / "gate"

    def total(step):
        (tmp_path / f"call-{os.getpid()}").touch()
        while not gate.exists():
            time.sleep(0.01)
        time.sleep(0.1 * (step[0, 0] % 2 == 0))  # Later steps overtake earlier ones.
        step += 1
        return step.sum()

    with run(cluster, {"phi": PHI}, SPLIT) as ranks:
        totals = client.array("phi").apply(total, shape=(), dtype=float, concurrent=8)
        job = client.submit({"sum": tailrace.scan(lambda state, x: (state + x, state + x), 0.0, totals)})
        ranks.put(5)
        eventually(lambda: len([*tmp_path.glob("call-*")]) == WORKERS, "a call on every worker")
        callers = [psutil.Process(int(file.name[5:])) for file in tmp_path.glob("call-*")]
        others = [other for caller in callers for other in caller.parent().children() if other != caller]
        for victim in {"": [], "caller": callers[:1], "executors": others, "worker": cluster.workers[:1]}[
            fault
        ]:
            victim.kill()
        gate.touch()
        ranks.put(3)
    assert_array_equal(values(published(job)["sum"]), (PHI + 1).sum(axis=(1, 2)).cumsum())
    if fault == "worker":
        cluster.add_worker()


def test_chained_shared_lagged_and_failing_calls_give_what_plain_ones_do(cluster, client):
    def analyses(concurrent):
        def applied(f, *arrays):
            return arrays[0].apply(f, *arrays[1:], shape=(6, 4), dtype=float, concurrent=concurrent)

        phi, table = client.array("phi"), np.arange(1e6)
        doubled = applied(lambda x: table[2] * x, phi)
        picky = applied(lambda x: x if x[0, 0] != 6 else 1 / 0, doubled)
        return {
            "shared": doubled.sum(axis=1),
            "picky": picky,
            "picky too": picky + 1,
            "alone": applied(lambda x: x if x[0, 0] != 2 else 1 / 0, phi),
            "side by side": applied(np.add, applied(np.sqrt, phi), applied(np.square, phi)),
            "lagged": applied(np.subtract, phi, applied(np.square, phi).lag(2)),
        }

    with run(cluster, {"phi": PHI}, SPLIT) as ranks:
        jobs = [client.submit(analyses(concurrent), name=str(concurrent)) for concurrent in (1, 2)]
        ranks.put(6)
    plain, concurrent = (
        {
            name: [(got.step, got.status, got.reason, np.ravel(got.value).tolist()) for got in results]
            for name, results in published(job).items()
        }
        for job in jobs
    )
    assert concurrent == plain
    assert [status for _, status, *_ in plain["picky"]] == ["ok", "ok", "ok", "failed", "ok", "ok"]


def test_a_call_that_overruns_the_deadline_fails_its_step_alone(cluster, client):
    with run(cluster, {"phi": PHI}, SPLIT) as ranks:
        phi = client.array("phi")
        for wrong in (0, 33, 2.0, True):
            with pytest.raises(ValueError, match="concurrent is a number of steps from 1 to 32"):
                phi.apply(np.sum, shape=(), dtype=float, concurrent=wrong)
        sleepy = phi.apply(lambda x: time.sleep(600 * (x[0, 0] == 1)) or 0, shape=(), dtype=int, concurrent=2)
        job = client.submit({"sleepy": sleepy}, deadline=2)
        ranks.put(5)
    assert [got.status for got in published(job)["sleepy"]] == ["ok", "failed", "ok", "ok", "ok"]
