"""The steps that a cancelled job was promised stay admitted, but `wait_for_analysis` is not true for them."""

import numpy as np
import pytest

import tailrace
from tests.system import eventually

SHAPE = 200, 128, 96


def test_it_is_true_only_for_steps_that_the_next_job_gets():
    """The second job needs large buffers, so it cannot take over all the promises of the first."""
    blocks = {"phi": tailrace.Block(SHAPE, (0, 0, 0), SHAPE, "f8")}
    with (
        tailrace.LocalCluster(workers=2, memory_limit="4GB") as cluster,
        tailrace.Client(cluster.address) as client,
        tailrace.Bridge(cluster.address, rank=0, size=1, arrays=blocks) as bridge,
    ):
        phi, field = client.array("phi"), {"phi": np.ones(SHAPE)}
        first = client.submit({"peak": phi.max(axis=(1, 2, 3))})
        for _ in range(12):
            assert bridge.wait_for_analysis()
            bridge.put(field)
        first.cancel()
        eventually(lambda: not bridge.wait_for_analysis(0))
        second = client.submit({"steepest": np.gradient(phi, axis=1).max(axis=(1, 2, 3))})
        step = 12
        while not bridge.wait_for_analysis():
            bridge.put(field)
            step += 1
        bridge.put(field)
        result = next(result for result in second.results("steepest", timeout=60) if result.step >= step)
        assert (result.step, result.status) == (step, "ok")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 8304")
def test_nor_is_such_a_step_accepted():
    blocks, field = {"u": tailrace.Block((4,), (0,), (4,), "f8")}, {"u": np.ones(4)}
    with (
        tailrace.LocalCluster(workers=1) as cluster,
        tailrace.Client(cluster.address) as client,
        tailrace.Bridge(cluster.address, rank=0, size=1, arrays=blocks) as bridge,
    ):
        job = client.submit({"u": client.array("u")})
        bridge.wait_for_analysis()
        job.cancel()
        eventually(lambda: not bridge.wait_for_analysis(0))
        assert bridge.put(field).status == "skipped"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 8304")
def test_it_is_false_between_the_steps_of_a_cancelled_job_with_a_stride():
    blocks, field = {"u": tailrace.Block((4,), (0,), (4,), "f8")}, {"u": np.ones(4)}
    with (
        tailrace.LocalCluster(workers=1) as cluster,
        tailrace.Client(cluster.address) as client,
        tailrace.Bridge(cluster.address, rank=0, size=1, arrays=blocks) as bridge,
    ):
        job = client.submit({"u": client.array("u")[::3]})
        for _ in range(12):
            bridge.wait_for_analysis()
            bridge.put(field)
        job.cancel()
        eventually(lambda: not bridge.wait_for_analysis(0))
        bridge.put(field)
        assert not bridge.wait_for_analysis(0)
