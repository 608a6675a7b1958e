"""A recipe that is compiled later than an alert of a higher priority misses no step unnoticed."""

import time
from functools import partial

import numpy as np
import pytest

import tailrace
from tests.system import eventually

LENGTH = 2_000_000


def alarm(arrays):
    return {"alarm": tailrace.alert(arrays["probe"], above=5)}


def counter(gate, arrays):
    while not gate.exists():
        time.sleep(0.01)
    return {"count": tailrace.scan(lambda n, x: (n + x,) * 2, 0.0, arrays["u"].mean(axis=1))}


def await_the_alerts_first_step(bridge):
    eventually(lambda: bridge.wait_for_analysis(0.1))


def give_the_recipe_up(bridge):
    assert bridge.wait_for_analysis(60)


@pytest.fixture(
    params=[await_the_alerts_first_step, pytest.param(give_the_recipe_up, marks=pytest.mark.slow)]
)
def restart(request, tmp_path_factory):
    """The first step of a second run, and the recipe's results in it."""
    gate, field = tmp_path_factory.mktemp("late") / "gate", np.ones(LENGTH)
    blocks = {name: tailrace.Block((n,), (0,), (n,), "f8") for name, n in {"u": LENGTH, "probe": 8}.items()}
    with tailrace.LocalCluster(2, memory_limit="2GB") as cluster, tailrace.Client(cluster.address) as client:
        client.submit(alarm, name="alarm", priority=1)
        job = client.submit(partial(counter, gate), name="edge")
        step = 0
        for run in 1, 2:
            with tailrace.Bridge(cluster.address, rank=0, size=1, arrays=blocks, first_step=step) as bridge:
                request.param(bridge)
                gate.touch()
                eventually(lambda run=run: len(job.runs()) == run)
                # A job is `starting` until the rank has said from which step it cuts for it.
                eventually(lambda: {each.state for each in client.status().jobs} == {"running"})
                first = step
                for _ in range(12):
                    assert bridge.wait_for_analysis(60)
                    step = bridge.put({"u": field, "probe": field[:8]}).step + 1
            results = list(job.runs()[-1].results("count", timeout=60))
            gate.unlink()
    return first, results


def test_a_late_recipe_has_a_row_for_each_step(restart):
    first, results = restart
    assert [each.step for each in results] == [*range(first, first + 12)]
    assert results[0].status == "ok"
