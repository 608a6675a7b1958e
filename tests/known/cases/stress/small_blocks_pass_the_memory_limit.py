"""A job that `submit` takes on must keep the workers within their `--memory-limit` (O6, B4, X1).

Each of two ranks holds 4,096 blocks of 8 x 8, as a block-structured code does. The job compares the field
with that of 100 steps before. A refusal would be right too. The control has the same cells in one block a
rank. Only anonymous and shared memory is counted, and stand-ins are left out.
"""

import time

import numpy as np
from common import CONTROL, run
from extra import Cluster, worker_mb

import tailrace

LIMIT_MB, SIDE = 400, 512 if CONTROL else 8


def blocks_of(rank):
    starts = [(512 * rank + i, j) for i in range(0, 512, SIDE) for j in range(0, 512, SIDE)]
    return [tailrace.Block((1024, 512), start, (SIDE, SIDE), "f4") for start in starts]


def case(folder):
    cluster = Cluster(folder, 2, f"{LIMIT_MB}MB")
    bridges = [tailrace.Bridge(cluster.address, rank=n, size=2, arrays={"u": blocks_of(n)}) for n in range(2)]
    u = cluster.client.array("u")
    try:
        job = cluster.client.submit({"change": abs(u - u.lag(100)).max(axis=(1, 2))})
    except tailrace.JobRefused as refusal:
        return True, "a refusal, or workers within their limit", refusal
    assert all(each.wait_for_analysis() for each in bridges)
    data, end = list(np.ones(((512 // SIDE) ** 2, SIDE, SIDE), "f4")), time.monotonic() + 100
    while bridges[0].statistics().accepted < 115:
        assert time.monotonic() < end, "the machine is too slow"
        [each.put({"u": data}) for each in bridges]
        time.sleep(0.15)
    time.sleep(2)
    held = max(map(worker_mb, cluster.workers))
    failed = sum(each.status == "failed" for each in job.results("change").so_far())
    got = f"{held:.0f} MB, {failed} failed steps, status {cluster.client.status().state}"
    return held <= LIMIT_MB and not failed, f"at most {LIMIT_MB} MB", got


run(case)
