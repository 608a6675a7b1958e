"""One worker's slow link holds a time average to a tenth of its steps for good, although that worker is
"relieved".

Four machines have a worker each, and a time average reads 16 MB a second. One machine's link drops to 1
MB/s. Needs root, ip, tc and unshare. Expected (O8, G8): that worker loses its work, and the other three
keep up, as they do if it dies instead. The control kills that worker.
"""

import time

import numpy as np
from common import CONTROL, bridge_of, kill, run, until
from extra import Cluster, Network, Simulation, shell

import tailrace

network = Network()


def case(folder):
    cluster = Cluster(folder, network=network)
    workers = [cluster.worker(f"node{n}") for n in range(4)]
    cluster.wait_until_serving(4)
    bridges = [bridge_of(cluster.address, 500_000, rank, 8, "float32") for rank in range(8)]
    cluster.client.submit({"mean": tailrace.time_average(cluster.client.array("u")).mean(axis=1)})
    simulation = Simulation(bridges, 1, lambda step: np.full(500_000, step, "float32"))
    assert until(lambda: len(simulation.accepted()) > 12)
    if CONTROL:
        kill(workers[2])
    else:
        shell("tc qdisc replace dev vnode2 root tbf rate 8mbit burst 128k latency 50ms")
    time.sleep(40)
    before = len(simulation.accepted())
    time.sleep(40)
    count, relieved = len(simulation.accepted()) - before, cluster.log().count("is slow or hangs")
    got = f"{count} accepted, with {relieved} workers relieved"
    return count >= 20, "most of the 40 steps from 40 s after the fault to be accepted", got


run(case)
