"""Two unnamed simulations are started by hand. Rank 0 of one and rank 1 of the other come first.

In the control each simulation has a name.
"""

import os

import numpy as np
from common import CONTROL, bridge_of, local_cluster, read, run


def case(folder):
    cluster, client = local_cluster(1)
    job, bridges = client.submit(lambda arrays: {"u": arrays["u"] + 0}), []
    for member in range(2):
        os.environ.update({"TAILRACE_SIMULATION": f"member{member}"} if CONTROL else {})
        bridges.append(bridge_of(cluster.address, 1, member, 2))
    for member, bridge in enumerate(bridges):
        bridge.wait_for_analysis(3 if CONTROL else 60)
        bridge.put({"u": np.full(1, member)})
    mixed = [result.value.tolist() for result in read(job, "u", 5).values() if result.status == "ok"]
    return not mixed, "no result with data of both", mixed


run(case)
