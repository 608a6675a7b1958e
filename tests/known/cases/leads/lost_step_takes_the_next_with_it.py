"""One rank gives up step 3. `x - x.lag(1)` has all of its input again at step 5.

See reference.md#lags-and-windows. In the control the step fails in a function instead.
"""

import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import numpy as np
from common import CONTROL, bridge_of, local_cluster, read, run

import tailrace


def last(u):
    assert u[-1] != 3
    return u[-1]


def case(folder):
    cluster, client = local_cluster()
    bridges = [bridge_of(cluster.address, rank=rank, size=2) for rank in range(2)]
    u = client.array("u", timeout=60)
    x = u.apply(last, shape=(), dtype="int64") if CONTROL else u[:, -1]
    job = client.submit({"rise": x - x.lag(1)})
    assert all(bridge.wait_for_analysis(60) for bridge in bridges)
    for step in range(7):
        for rank, bridge in enumerate(bridges):
            dtype = float if (rank, step) == (1, 3) and not CONTROL else "int64"
            with suppress(TypeError):
                bridge.put({"u": np.full(8, step, dtype)}, time=float(step))
        time.sleep(0.5)
    list(ThreadPoolExecutor().map(tailrace.Bridge.close, bridges))
    got = [result.status for result in read(job, "rise").values()]
    return got[5:] == ["ok", "ok"], "steps 5 and 6 to be ok", got


run(case)
