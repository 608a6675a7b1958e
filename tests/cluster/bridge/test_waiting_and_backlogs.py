"""What a rank does when a job comes or goes beside another one's backlog."""

import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import numpy as np
import pytest

import tailrace
from tailrace.protocol.control import memory
from tests.system import sums_on_workers


@sums_on_workers()
def submit_held_back(client, gate):
    """A job that finishes no step until the file `gate` exists."""

    def held_back(total):
        while not gate.exists():
            time.sleep(0.02)
        return total

    total = client.array("x", timeout=30).sum(axis=1)
    return client.submit({"sum": total.apply(held_back, shape=(), dtype=float)}, name="slow")


def test_a_rank_does_not_wait_for_a_step_that_another_has_skipped(cluster, client, tmp_path):
    length, patience_s, gate = 1 << 20, 6, tmp_path / "gate"
    arrays = {"x": np.ones(length)}
    with ExitStack() as stack:
        blocks = [{"x": tailrace.Block([2 * length], [n * length], [length], "float64")} for n in range(2)]
        first, second = bridges = [
            stack.enter_context(tailrace.Bridge(cluster.address, rank=rank, size=2, arrays=own))
            for rank, own in enumerate(blocks)
        ]
        stack.callback(gate.touch)
        submit_held_back(client, gate)
        alert = client.submit({"hot": tailrace.alert(client.array("x"), above=9)}, priority=1)
        for bridge in 80 * bridges:  # That is more steps than any window has.
            assert bridge.wait_for_analysis(30)
            bridge.put(arrays)
        for bridge in (alert.cancel() + 1 - 80) * bridges:  # The alert was promised these.
            bridge.put(arrays)
        assert not first.wait_for_analysis(0)
        first.put(arrays)
        began = time.monotonic()
        second.wait_for_analysis(patience_s)
        waited_s = time.monotonic() - began
        second.put(arrays)
    if waited_s >= patience_s:
        raise TimeoutError("the rank waited for a step that could no longer be admitted")


@pytest.mark.parametrize("is_summarised", [False, True])
def test_a_static_array_waits_for_the_room_that_a_backlog_of_its_own_run_takes(tmp_path, is_summarised):
    limit_bytes, gate = 401_000_000, tmp_path / "gate"  # The two jobs' reservations need 400 MB.
    arrays = {"x": np.ones(3_000_000), "mesh": np.ones(14_000_000)}
    blocks = {
        name: tailrace.Block(array.shape, [0], array.shape, "float64", static=name == "mesh")
        for name, array in arrays.items()
    }
    with (
        tailrace.LocalCluster(1, limit_bytes) as cluster,
        tailrace.Client(cluster.address) as client,
        tailrace.Bridge(cluster.address, rank=0, size=1, arrays=blocks, put_timeout=5) as bridge,
        ThreadPoolExecutor(1) as pool,
    ):
        submit_held_back(client, gate)
        for step in range(4):  # The last is a loan.
            assert bridge.wait_for_analysis(30)
            bridge.put({"x": arrays["x"]} if step else arrays)
        x, mesh = client.array("x"), client.array("mesh")
        scaled = (x.max(axis=1) if is_summarised else x[:, 0]) * mesh.mean()
        submitting = pool.submit(client.submit, {"scaled": scaled}, priority=int(is_summarised))
        room_bytes, until = memory.divide(limit_bytes).data_bytes, time.monotonic() + 3
        # No step has been committed, so the worker holds all that was sent.
        while (held_bytes := bridge.statistics().sent_bytes) <= room_bytes and time.monotonic() < until:
            time.sleep(0.05)
        gate.touch()
        assert held_bytes <= room_bytes
        job = submitting.result(30)
        for _ in range(8):  # Some were promised before the job came.
            assert bridge.wait_for_analysis(30)
            bridge.put({"x": arrays["x"]})
        bridge.close()
        assert {(result.status, result.value) for result in job.results("scaled")} == {("ok", 1.0)}
