"""After the simulation's link has been down for 10 s, all ranks move to one machine, far beyond its memory.

Eight workers on eight machines run a time average, and none of them has any trouble. The link between the
simulation and the cluster is cut twice for 10 s, the second time once all is `healthy` again. Needs root,
ip, nft and unshare. Expected (G1, B4, O6): every accepted step is in the average, and no worker goes
beyond its limit. The control has no cut.
"""

import time

import numpy as np
from common import CONTROL, bridge_of, read, run, until
from extra import Cluster, Network, Simulation, shell

import tailrace

RANKS, CELLS, WORKERS, LIMIT_MB = 40, 750_000, 8, 700
network = Network()


def case(folder):
    cluster = Cluster(folder, network=network)
    [cluster.worker(f"node{n}", memory=f"{LIMIT_MB}MB") for n in range(WORKERS)]
    cluster.wait_until_serving(WORKERS)
    bridges = [bridge_of(cluster.address, CELLS, rank, RANKS, "float32") for rank in range(RANKS)]
    job = cluster.client.submit({"mean": tailrace.time_average(cluster.client.array("u")).mean(axis=1)})
    simulation = Simulation(bridges, 1, lambda step: np.full(CELLS, step, "float32"))
    assert until(lambda: len(simulation.accepted()) > 5)
    peak_mb = most = 0
    for _ in range(2):
        cluster.wait_until_serving(WORKERS)
        for hook in () if CONTROL else ("input", "output"):  # The ranks are in this process.
            shell(
                f"nft 'add table ip f; add chain ip f {hook} {{ type filter hook {hook} priority 0; policy drop; }}'"  # noqa: E501
            )
        time.sleep(10)
        shell("nft flush ruleset")
        end = time.monotonic() + 12
        while time.monotonic() < end:
            for worker in status.workers if (status := cluster.status()) else ():
                peak_mb, most = max(peak_mb, worker.memory_bytes // 10**6), max(most, worker.ranks)
            time.sleep(0.2)
    simulation.close()
    results = read(job, "mean")
    bad = [step for step in simulation.accepted() if step not in results or results[step].status != "ok"]
    why = f" ({results[bad[0]].status}: {results[bad[0]].reason[:90]})" if bad and bad[0] in results else ""
    got = f"accepted steps without a value: {bad}{why}, and a worker with {most} of {RANKS} ranks and {peak_mb} MB"  # noqa: E501
    return (
        not bad and peak_mb <= LIMIT_MB,
        f"a value for every accepted step, within {LIMIT_MB} MB a worker",
        got,
    )


run(case)
