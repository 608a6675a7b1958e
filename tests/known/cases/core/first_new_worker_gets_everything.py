"""The old workers retire onto the first new worker alone, whatever its memory, and accepted steps fail.

Eight workers run a time average. The operator signals them all, and starts eight new ones with the same
limit (operations.md: "you may signal all old workers before the new ones start"). The first comes 8 s
before the rest. Expected (B1, O4, O6): every accepted step is in the average, and no worker goes beyond
its limit. The control starts all new workers before it signals the old ones.
"""

import time

import numpy as np
from common import CONTROL, bridge_of, read, run, until
from extra import Cluster, Simulation

import tailrace

RANKS, CELLS, WORKERS, LIMIT = 40, 750_000, 8, "700MB"


def case(folder):
    cluster = Cluster(folder)
    old = [cluster.worker(f"old{n}", memory=LIMIT) for n in range(WORKERS)]
    cluster.wait_until_serving(WORKERS)
    bridges = [bridge_of(cluster.address, CELLS, rank, RANKS, "float32") for rank in range(RANKS)]
    job = cluster.client.submit({"mean": tailrace.time_average(cluster.client.array("u")).mean(axis=1)})
    simulation = Simulation(bridges, 1, lambda step: np.full(CELLS, step, "float32"))
    assert until(lambda: len(simulation.accepted()) > 7)
    cluster.wait_until_serving(WORKERS)
    peak = 0

    def watch(seconds):
        nonlocal peak
        end = time.monotonic() + seconds
        while time.monotonic() < end:
            if status := cluster.status():
                peak = max([peak, *(worker.memory_bytes for worker in status.workers)])
            time.sleep(0.2)

    if not CONTROL:
        [worker.terminate() for worker in old]
    cluster.worker("new0", memory=LIMIT)
    watch(8)
    [cluster.worker(f"new{n}", memory=LIMIT) for n in range(1, WORKERS)]
    if CONTROL:
        cluster.wait_until_serving(2 * WORKERS)
        [worker.terminate() for worker in old]
    watch(12)
    simulation.close()
    results = read(job, "mean")
    bad = [step for step in simulation.accepted() if step not in results or results[step].status != "ok"]
    why = f" ({results[bad[0]].status}: {results[bad[0]].reason[:90]})" if bad and bad[0] in results else ""
    got = f"accepted steps without a value: {bad}{why}, and a worker at {peak / 1e6:.0f} MB"
    return not bad and peak <= 700e6, f"a value for every accepted step, within {LIMIT} a worker", got


run(case)
