"""Workers that join a cluster with a large recipe are evicted as "silent" while they download it, again and
again.

All links have 1 Gbit/s. A recipe holds a table of 150 MB, within the 5% that workers of 4 GB allow. A
machine with eight workers then joins, with no fault at all. Needs root, ip, tc and unshare. Expected (F3,
"full links evict nobody"): they get the recipe in about 10 s, and serve. In the control the table has 1
MB.
"""

import time

import numpy as np
from common import CONTROL, bridge_of, run, until
from extra import Cluster, Network, Simulation, shell

network = Network()


def case(folder):
    for name in ("head", "node0", "node1", "node2"):
        network.host(name)
        shell(f"tc -n {name} qdisc replace dev e0 root tbf rate 1gbit burst 1m latency 20ms")
    cluster = Cluster(folder, network=network)
    [cluster.worker(f"node{n}", memory="4GB") for n in range(2)]
    cluster.wait_until_serving(2)
    table = np.random.default_rng(0).random((1 if CONTROL else 150) * 125_000)
    cluster.client.submit(lambda arrays: {"sum": arrays["u"].sum(axis=1) * table.mean()}, name="sum")
    bridges = [bridge_of(cluster.address, 8, rank, 12) for rank in range(12)]
    simulation = Simulation(bridges, 0.5, lambda step: np.full(8, step))
    assert until(lambda: len(simulation.accepted()) > 10)
    cluster.worker("node2", "--count", 8, memory="4GB")
    time.sleep(70)
    evictions = cluster.log().count("no longer serves, because it is silent")
    serving = sum(worker.state == "serving" for worker in cluster.client.status().workers)
    skipped = sum(own[0].status == "skipped" for own in simulation.receipts)
    got = f"{evictions} evictions in 70 s, {serving} workers serving at the end, and {skipped} steps skipped"
    return not evictions and serving == 10, "no eviction, and 10 workers serving", got


run(case)
