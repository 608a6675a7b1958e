"""A time window beside an analysis that cannot keep up, on real processes."""

import time
from itertools import groupby

import numpy as np

import tailrace
from tests.cluster.playing import published
from tests.system import PATIENCE_S

PERIOD_S, LENGTH, STEPS = 0.03, 6, 200


def test_a_window_fills_again_and_again_beside_a_slow_analysis_of_its_job(cluster, client):
    def slow(block):
        time.sleep(2 * PERIOD_S * (block.size > 1))
        return block

    block = tailrace.Block((8,), (0,), (8,), "int64")
    with tailrace.Bridge(cluster.address, rank=0, size=1, arrays={"x": block}, buffer_bytes=256) as bridge:
        x = client.array("x")
        window, dawdler = x[:, 0].window(LENGTH), x.map_blocks(slow, dtype="int64").sum(axis=1)
        job = client.submit({"window": window, "slow": dawdler})
        assert bridge.wait_for_analysis(PATIENCE_S)
        for step in range(STEPS):
            bridge.put({"x": np.full(8, step)}, wait=False)
            time.sleep(PERIOD_S)
    results = published(job)["window"]
    for result in (each for each in results if each.status == "ok"):
        assert list(result.value) == list(range(result.step + 1 - LENGTH, result.step + 1))
    stretches = [status for status, _ in groupby(each.status for each in results)]
    assert stretches[stretches.index("skipped") :].count("ok") >= 3
