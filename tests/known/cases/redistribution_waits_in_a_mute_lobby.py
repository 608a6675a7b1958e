"""Two of four workers pause three times, and so are held down for 12 s. Then the ranks redistribute.

Expected: that takes under 2 s, since all workers are back. In the control nobody pauses.
"""

import time

from common import CONTROL, processes_of, run
from extra import Cluster, np, tailrace

from tests.promises.harness.processes import paused

RANKS, PERIOD_S, MOST_S = 12, 0.1, 2


def blocks(rank, turn):
    return {"u": tailrace.Block((RANKS,), ((rank + turn) % RANKS,), (1,), "f8")}


def case(folder):
    cluster = Cluster(folder, 3)
    cluster.add_worker("m2")
    client = cluster.client()
    client.submit(lambda arrays: {"sum": arrays["u"].sum(axis=1)})
    bridges = [
        tailrace.Bridge(cluster.address, rank=n, size=RANKS, arrays=blocks(n, 0)) for n in range(RANKS)
    ]
    assert all(bridge.wait_for_analysis(60) for bridge in bridges)

    def put_for(seconds):
        for _ in range(round(seconds / PERIOD_S)):
            for bridge in bridges:
                bridge.put({"u": np.ones(1)})
            time.sleep(PERIOD_S)

    for _ in range(0 if CONTROL else 3):
        while sum(worker.state == "serving" for worker in client.status().workers) < len(cluster.workers):
            put_for(0.3)
        put_for(1)
        with paused(processes_of(cluster.workers[2:])):
            put_for(2)
        put_for(0.5)
    put_for(1)
    began = time.monotonic()
    for rank, bridge in enumerate(bridges):
        bridge.redistribute(blocks(rank, 1))
    assert all(bridge.wait_for_analysis(30) for bridge in bridges)
    took_s = time.monotonic() - began
    return took_s < MOST_S, f"under {MOST_S} s", f"{took_s:.1f} s"


run(case)
