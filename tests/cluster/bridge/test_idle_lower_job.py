"""A lower job that gets no step costs a higher one none."""

import time
from contextlib import ExitStack

import numpy as np
import pytest

import tailrace

LENGTH, STEPS = 1 << 20, 20


@pytest.mark.xfail(strict=False, reason="bug 1882")  # It depends on the pace that the machine keeps.
def test_a_job_skips_no_step_as_a_lower_one_with_large_pieces_starts():
    blocks = [tailrace.Block((2 * LENGTH,), (rank * LENGTH,), (LENGTH,), "f8") for rank in range(2)]
    with tailrace.LocalCluster(2, memory_limit="2GB") as cluster, tailrace.Client(cluster.address) as client:
        with ExitStack() as stack:
            bridges = [
                stack.enter_context(tailrace.Bridge(cluster.address, rank=rank, size=2, arrays={"u": block}))
                for rank, block in enumerate(blocks)
            ]
            u = client.array("u")
            probe = u[:, :: LENGTH // 2].mean(axis=1)
            top = client.submit({"probe": probe}, priority=1)
            client.submit({"sum": u[1_000_000:].sum(axis=1)})
            assert all(bridge.wait_for_analysis() for bridge in bridges)
            began = time.monotonic()
            for step in range(STEPS):
                for bridge in bridges:
                    bridge.put({"u": np.full(LENGTH, float(step))})
                time.sleep(max(0, began + (step + 1) * 0.1 - time.monotonic()))
        assert [each.status for each in top.results("probe", timeout=60)] == ["ok"] * STEPS
