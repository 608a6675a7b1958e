"""One machine whose network card damages bytes stops the results for as long as it does so.

Three machines have four workers each, and a time average reads twelve pieces of 2 MB. One machine then
gets a wrong byte in a fifth of its large packets, which TCP's checksum misses. So no piece reaches it
whole, but most small messages do. Needs root, ip, nft and unshare. Expected (G8, F1, F3): "a link that
damages every try is treated as cut", so the results go on after about 7.5 s. In the control that machine
is cut off.
"""

import time

import numpy as np
from common import CONTROL, bridge_of, run, until
from extra import Cluster, Network, Simulation

import tailrace

network = Network()


def case(folder):
    cluster = Cluster(folder, network=network)
    [cluster.worker(f"node{n}", "--count", 4) for n in range(3)]
    cluster.wait_until_serving(12)
    bridges = [bridge_of(cluster.address, 500_000, rank, 12, "float32") for rank in range(12)]
    cluster.client.submit({"mean": tailrace.time_average(cluster.client.array("u")).mean(axis=1)})
    simulation = Simulation(bridges, 1, lambda step: np.full(500_000, step, "float32"))
    assert until(lambda: len(simulation.accepted()) > 5)
    damage = "ip length gt 1200 numgen random mod 5 0 @th,1600,8 set 0x55"
    network.filter("node2", f"meta l4proto tcp {'drop' if CONTROL else damage}")
    before = count = len(simulation.accepted())
    gap = longest = 0
    for _ in range(90):
        time.sleep(1)
        gap, count = gap + 1 if len(simulation.accepted()) == count else 0, len(simulation.accepted())
        longest = max(longest, gap)
    got = f"{count - before} of 90 steps analysed, and none for {longest} s"
    return count - before >= 45 and longest < 30, "most of the next 90 steps to be analysed", got


run(case)
