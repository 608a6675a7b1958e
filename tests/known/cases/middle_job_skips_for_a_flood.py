"""Two jobs each read a sixteenth of a field, and a lower one floods the workers' links. It needs root.

Expected: the second of the two skips no step. The control has no flood.
"""

import threading
import time

from common import CONTROL, run
from extra import Cluster, Network, np, shell, tailrace

MACHINES, RANKS, CELLS, PERIOD_S, STEPS = ["m0", "m1", "m2", "m3"], 4, 1_100_000, 0.3, 120


def case(folder):
    def submit(name, priority, cells):
        part = client.array("u")[:, :, cells]
        value = abs(part - part.max(axis=-1, keepdims=True) / 2).sum(axis=-1)
        return client.submit({"v": value}, name, priority=priority)

    def bridge_of(rank):
        arrays = {"u": tailrace.Block((RANKS, CELLS), (rank, 0), (1, CELLS), "f8")}
        return tailrace.Bridge(cluster.address, rank=rank, size=RANKS, arrays=arrays, launch="one")

    cluster = Cluster(folder, 0, memory="2GB", network=network)
    for machine in MACHINES:
        cluster.add_worker(machine)
    client, bridges = cluster.client(), [*map(bridge_of, range(RANKS))]
    submit("top", 3, slice(CELLS // 16))
    middle = submit("middle", 2, slice(-(CELLS // 16), None))
    assert all(bridge.wait_for_analysis(60) for bridge in bridges)
    field = np.random.default_rng(0).random((1, CELLS))
    for step in range(STEPS):
        due = time.monotonic() + PERIOD_S
        if step == 15:
            for machine in MACHINES:
                shell(f"tc qdisc add dev v{machine} root tbf rate 150mbit burst 128k latency 100ms")
            if not CONTROL:
                threading.Thread(target=submit, args=["flood", 1, slice(None)], daemon=True).start()
        for bridge in bridges:
            bridge.put({"u": field}, wait=False)
        time.sleep(max(0, due - time.monotonic()))
    results = zip(range(STEPS), middle.results("v", timeout=30), strict=False)
    skips = [(result.step, result.reason) for _, result in results if result.status == "skipped"]
    return not skips, "no skip", skips


network = Network()
run(case)
