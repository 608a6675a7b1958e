"""Workers stay within their `--memory-limit` after a stand-in has taken over (O6, O2, G6).

A slow job on a thin slice shares the pieces of a job on the whole field, falls behind, and hangs with its
backlog. The whole-field job is cancelled, and the scheduler crashes. A new job then asks for nearly all
the memory. It must be refused, or wait, or fit. In the control the scheduler lives.
"""

import os
import time

import numpy as np
from common import CONTROL, kill, run
from extra import Cluster, ranks_of, worker_mb

import tailrace


def case(folder):
    cluster, flag = Cluster(folder, 2, "1GB", machines=True), str(folder / "hang")
    bridges, client = ranks_of(cluster.address, 2, (1000, 1000), buffer_bytes=250_000_000), cluster.client

    def put(steps):
        for _ in range(steps):
            [each.put({"u": np.ones((1000, 1000), "f4")}, wait=True) for each in bridges]
            time.sleep(0.05)

    def slow(value):
        time.sleep(600 if os.path.exists(flag) else 0.16)
        return value

    u = client.array("u")
    whole = client.submit({"mean": u.mean(axis=(1, 2))})
    client.submit({"edge": u[:, :, :30].sum(axis=(1, 2)).apply(slow, shape=(), dtype="f8")}, name="slow")
    assert all(each.wait_for_analysis() for each in bridges)
    put(200)
    open(flag, "w").close()
    whole.cancel()
    put(10)
    assert max(map(worker_mb, cluster.workers)) > 380, "no backlog has formed"
    if not CONTROL:
        kill(cluster.scheduler)
    time.sleep(4)
    try:
        client.submit({"change": abs(u - u.lag(80)).max(axis=(1, 2))}, priority=1)
    except tailrace.JobRefused as refusal:
        return True, "a refusal, or at most 1000 MB", str(refusal)[:200]
    put(150)
    held = max(map(worker_mb, cluster.workers))
    return held <= 1000, "a refusal, or at most 1000 MB", f"{held:.0f} MB, without the stand-in"


run(case)
