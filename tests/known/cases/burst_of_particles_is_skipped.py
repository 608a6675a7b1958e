"""A rank puts a field of 8 MiB on every step, to an idle cluster. Every 20th step has a burst of particles.

Those take 24 MiB, and its buffer_bytes is 64 MiB. In the control it sets none.
"""

import time

import numpy as np
from common import CONTROL, read, run
from extra import Cluster

import tailrace

N = 1 << 20


def case(folder):
    cluster = Cluster(folder, memory="4GB")
    client = cluster.client()
    arrays = {"u": tailrace.Block((N,), (0,), (N,), "f8"), "e": tailrace.Particles({"x": "f8"})}
    budget = None if CONTROL else 64 << 20
    bridge = tailrace.Bridge(cluster.address, rank=0, size=1, arrays=arrays, buffer_bytes=budget)
    u, e = client.array("u", timeout=60), client.array("e")
    job = client.submit({"field": np.sin(u - u.lag(1)).sum(axis=1), "beam": e["x"].sum()})
    assert bridge.wait_for_analysis(60)
    time.sleep(1)
    field, x = np.ones(N), np.ones(3 * N)
    for step in range(81):
        bridge.put({"u": field, "e": {"x": x[:1000] if step % 20 != 19 else x}})
        time.sleep(0.15)
    bridge.close()
    results = read(job, "beam", 10)
    missed = [step for step, each in results.items() if each.status != "ok"]
    return not missed, "no skipped step", f"{missed} skipped {missed and results[missed[-1]].reason}"


run(case)
