"""A stream runs on four workers. One crashes, and the ranks later redistribute, to the very same blocks.

A stream goes on even if a worker crashes (T1), and resumes after a redistribution (X4), as a recipe keeps
its reservation. The control has the crash, and does not redistribute.
"""

import threading
import time

import numpy as np
from common import CONTROL, bridge_of, local_cluster, run

import tailrace

N, RANKS = 250_000, 12


def case(folder):
    cluster, client = local_cluster(4, "265MB")
    bridges = [bridge_of(cluster.address, N, rank, RANKS) for rank in range(RANKS)]
    stream = client.stream({"u": client.array("u", timeout=60)}, timeout=60)

    def simulate():
        for step in range(24):
            if step == 3:
                cluster.workers[0].kill()
            for rank, bridge in enumerate(bridges if step == 12 and not CONTROL else []):
                bridge.redistribute({"u": tailrace.Block((N * RANKS,), (N * rank,), (N,), "int64")})
            if step in (0, 12):
                bridges[0].wait_for_analysis(10)
            time.sleep(0.5)
            for bridge in bridges:
                bridge.put({"u": np.full(N, step)})
        for bridge in bridges:
            bridge.close()

    threading.Thread(target=simulate, daemon=True).start()
    steps, error = [], ""
    try:
        for result in stream:
            steps += [result.step] * (result.status == "ok")
    except tailrace.JobRefused as refusal:
        error = f", then JobRefused: {refusal}"
    assert max(steps) >= 10
    return max(steps) >= 20, "steps up to 23", f"steps up to {max(steps)}{error}"


run(case)
