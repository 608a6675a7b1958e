"""One job hangs on every step, and another of the same priority is healthy. The ranks redistribute every 10
steps.

A hung analysis is suspended after about 20 s (O7), and then costs the others no step (G6). So the healthy
job must get the last 30 steps, which come after more than 35 s. The control does not redistribute.
"""

import time

import numpy as np
from common import CONTROL, bridge_of, local_cluster, run

import tailrace

N, STEPS = 1_000_000, 120


def stuck(u):
    time.sleep(600)


def case(folder):
    cluster, client = local_cluster(2, "600MB")
    job = client.submit(lambda arrays: {"energy": (arrays["u"] ** 2).sum(axis=1)}, name="healthy")
    client.submit(lambda arrays: {"hung": arrays["u"].apply(stuck, shape=(), dtype=float)}, name="hung")
    bridge = bridge_of(cluster.address, N, dtype="float64")
    for step in range(STEPS):
        if step % 10 == 0:
            if step and not CONTROL:
                bridge.redistribute({"u": tailrace.Block((N,), (0,), (N,), "float64")})
            bridge.wait_for_analysis(3 if step else 60)
        bridge.put({"u": np.ones(N)})
        time.sleep(0.4)
    bridge.close()
    time.sleep(5)
    results = list(job.results("energy", timeout=30).so_far())
    given = [result.step for result in results if result.status == "ok"]
    return (
        len(set(given) & set(range(STEPS - 30, STEPS))) >= 25,
        f"the healthy job to get steps {STEPS - 30} to {STEPS - 1}",
        f"{len(given)} values in all, the last at step {given[-1]}, and no result after step {results[-1].step}",  # noqa: E501
    )


run(case)
