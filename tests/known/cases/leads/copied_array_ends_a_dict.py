"""A dict's alert is on `copy.copy` of a virtual array. It must go on after a redistribution (X4).

The control takes `.copy()`.
"""

import copy

import numpy as np
from common import CONTROL, bridge_of, local_cluster, read, run

import tailrace


def case(folder):
    cluster, client = local_cluster()
    bridge = bridge_of(cluster.address)
    u = client.array("u", timeout=60)
    job = client.submit({"hot": tailrace.alert(u.copy() if CONTROL else copy.copy(u), above=10)})
    for step in range(3):
        if step == 2:
            bridge.redistribute({"u": tailrace.Block((8,), (0,), (8,), "int64")})
        assert bridge.wait_for_analysis(20) or step == 2
        bridge.put({"u": np.ones(8, "int64")}).wait(20)
    bridge.close()
    steps = [step for step, result in read(job, "hot").items() if result.status == "ok"]
    return steps == [0, 1, 2], "steps 0 to 2", f"{steps} {job.aborted}"


run(case)
