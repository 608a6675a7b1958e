"""Coordinates that cannot follow a moving window must fail each shifted step, also after a redistribution.

simulations.md#a-moving-window: without `moving`, "an analysis that may hold those numbers then fails on
each shifted step". This job, a dict, does fail step 1. Then the solver rebalances, and step 2, with a
shift of 20, is published as `ok` 3.5 and not 23.5. The control does not redistribute.
"""

import numpy as np
from common import CONTROL, cleanup, local_cluster, run

import tailrace


def blocks(cut):
    labels = {"dims": ("z",), "coords": {"z": np.arange(8.0)}}
    return {"n": [tailrace.Block((8,), (a,), (b - a,), "f8", **labels) for a, b in ((0, cut), (cut, 8))]}


def case(folder):
    cluster, client = local_cluster()
    bridge = cleanup.enter_context(tailrace.Bridge(cluster.address, rank=0, size=1, arrays=blocks(cut := 4)))
    n = client.array("n", timeout=60)
    job = client.submit({"centroid": (n * n.coords["z"]).sum("z") / n.sum("z")})
    results, got = job.results("centroid", timeout=60), []
    for step in range(3):
        if step == 2 and not CONTROL:
            bridge.redistribute(blocks(cut := 3))
        assert bridge.wait_for_analysis(60)
        bridge.put({"n": [np.ones(cut), np.ones(8 - cut)]}, shift={"z": 10.0 * step})
        got.append(next(results))
    assert got[2].status in ("ok", "failed"), got
    passed = got[2].status == "failed" or got[2].value == 23.5
    return passed, "step 2 to be 23.5 or failed", [f"{each.status} {each.value}" for each in got]


run(case)
