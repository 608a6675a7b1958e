"""Which losses a cluster of real processes is covered for."""

import re

import numpy as np
import pytest

import tailrace
from tests.system import PATIENCE_S, eventually

RANKS, CELLS, WORKERS = 12, 500_000, 5


def connect(cluster, first_step=0):
    blocks = [tailrace.Block((RANKS * CELLS,), (rank * CELLS,), (CELLS,), "int64") for rank in range(RANKS)]
    return [
        tailrace.Bridge(cluster.address, rank=rank, size=RANKS, arrays={"x": block}, first_step=first_step)
        for rank, block in enumerate(blocks)
    ]


def put(bridges, step):
    assert all(bridge.wait_for_analysis(PATIENCE_S) for bridge in bridges)
    receipts = [bridge.put({"x": np.full(CELLS, step)}, wait=False) for bridge in bridges]
    assert {receipt.wait(PATIENCE_S) for receipt in receipts} == {"accepted"}


def test_a_recipe_goes_on_after_a_loss_and_into_its_next_run_and_the_status_says_that_cover_is_gone():
    def analyses(arrays):
        x = arrays["x"]
        return {"rise": (x - x.lag(3)).sum(axis=1)}

    with tailrace.LocalCluster(WORKERS, "200MB") as cluster, tailrace.Client(cluster.address) as client:
        bridges = connect(cluster)
        with pytest.raises(tailrace.JobRefused, match="would need a memory limit") as refusal:
            client.submit(analyses({"x": client.array("x")}))
        for bridge in bridges:
            bridge.close()
    needed_mb = float(re.search(r"memory limit of ([\d.]+) MB", str(refusal.value))[1])
    assert needed_mb < 405, "the plan has grown"

    with (
        tailrace.LocalCluster(WORKERS, f"{needed_mb + 1:.0f}MB") as cluster,
        tailrace.Client(cluster.address) as client,
    ):
        job = client.submit(analyses)
        for first_step in (0, 5):
            bridges = connect(cluster, first_step)
            for step in range(first_step, first_step + 5):
                put(bridges, step)
                if step == 1:
                    assert client.status().degradation == ""
                    cluster.workers[-1].kill()
            eventually(lambda: client.status().state == "degraded", "the status to say that cover is gone")
            assert "cover for a lost worker is gone" in client.status().degradation
            for bridge in bridges:
                bridge.close()
        results = job.results("rise", timeout=PATIENCE_S)
        last = next(result for result in results if result.step == 9)
        assert (last.status, last.value) == ("ok", 3 * RANKS * CELLS)


def test_the_lags_outlive_the_scheduler_and_every_worker_of_a_rack():
    with tailrace.LocalCluster(1, "1GB") as cluster, tailrace.Client(cluster.address) as client:
        rack = [cluster.add_worker(f"node{number}", rack="a") for number in range(3)]
        cluster.add_worker(rack="b")
        assert sorted(worker.rack for worker in client.status().workers) == ["", "a", "a", "a", "b"]
        bridges, x = connect(cluster), client.array("x")
        job = client.submit({"rise": (x - x.lag(3)).sum(axis=1)})
        for step in range(6):
            put(bridges, step)
            for process in [cluster.scheduler, *rack] if step == 2 else ():
                process.kill()
        for bridge in bridges:
            bridge.close()
        values = [result.value for result in job.results("rise", timeout=PATIENCE_S)]
        assert values[3:] == [3 * RANKS * CELLS] * 3
