"""A scheduler that no worker can reach is never replaced, as long as its own heartbeats still get out.

The scheduler has a machine of its own, and three others have a worker and a stand-in each. A firewall on
the scheduler's machine then drops what comes for its port, and goes on allowing the connections that it
dials. Needs root, ip, nft and unshare. Expected (G8, O1): a stand-in takes over, and steps go on. In the
control the machine is cut off altogether.
"""

import time

import numpy as np
from common import CONTROL, bridge_of, run, running_sum, until
from extra import Cluster, Network, Simulation

network = Network()


def case(folder):
    cluster = Cluster(folder, "--port", 7100, network=network)
    for number in range(3):
        cluster.worker(f"node{number}")
    cluster.wait_until_serving(3)
    bridge = bridge_of(cluster.address)
    cluster.client.submit({"total": running_sum(cluster.client.array("u"))})
    simulation = Simulation([bridge], 0.2, lambda step: np.full(8, step))
    time.sleep(8)
    match = "meta l4proto tcp" if CONTROL else "tcp dport 7100"
    network.filter("head", f"{match} drop")
    later = len(simulation.receipts) + 50  # Beyond the steps that were admitted already.
    expected = "a stand-in to take over, and steps to go on"
    if until(lambda: max(simulation.accepted()) > later, 80):
        return True, expected, "that"
    skipped = len(simulation.receipts) - 1 - max(simulation.accepted())
    takeovers = cluster.log().count("taking over")
    return False, expected, f"{takeovers} takeovers in 80 s, and none of the last {skipped} steps accepted"


run(case)
