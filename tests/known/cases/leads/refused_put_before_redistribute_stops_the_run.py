"""One rank's put raises on the step before a redistribution, and the simulation goes on to its next time.

That rank must give the step up and keep up with the other (api.md#bridge, X2, X3). In the control its put
raises one step earlier.
"""

import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import numpy as np
from common import CONTROL, bridge_of, local_cluster, read, run

import tailrace

BAD_STEP = 2 if CONTROL else 3


def case(folder):
    cluster, client = local_cluster()
    bridges = [bridge_of(cluster.address, rank=rank, size=2) for rank in range(2)]
    job = client.submit({"hot": tailrace.alert(client.array("u", timeout=60), above=10)})
    assert all(bridge.wait_for_analysis(60) for bridge in bridges)
    for step in range(60):
        for rank, bridge in enumerate(bridges):
            if step in (4, 30):
                bridge.redistribute({"u": tailrace.Block((16,), (8 * rank,), (8,), "int64")})
            dtype = float if (rank, step) == (1, BAD_STEP) else "int64"
            with suppress(TypeError):
                bridge.put({"u": np.full(8, step, dtype)}, time=float(step))
        time.sleep(0.3)
    waiting = bridges[0].statistics().waiting_for
    list(ThreadPoolExecutor().map(tailrace.Bridge.close, bridges))
    last = max(step for step, result in read(job, "hot").items() if result.status == "ok")
    return last == 59, "the alert to go on until step 59", f"its last value at step {last} ({waiting})"


run(case)
