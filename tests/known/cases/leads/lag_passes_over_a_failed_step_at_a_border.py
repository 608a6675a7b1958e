"""The last step before a redistribution fails. The next step's `x - x.lag(1)` must be `warmup`.

See language.md#time and G7. The control does not redistribute. With the argument `restart`, a restart takes
the redistribution's place.
"""

import sys

import numpy as np
from common import CONTROL, bridge_of, local_cluster, run

import tailrace


def fit(u):
    if u[0] == 3:
        raise RuntimeError("the fit does not converge")
    return u[0]


def analyses(arrays):
    x = arrays["u"].apply(fit, shape=(), dtype=float)
    return {"rise": x - x.lag(1)}


def case(folder):
    cluster, client = local_cluster()
    job = client.submit(analyses, name="edge")
    bridge = bridge_of(cluster.address)
    for step in range(6):
        if step == 4 and "restart" in sys.argv:
            bridge.close()
            bridge = bridge_of(cluster.address, first_step=4)
        elif step == 4 and not CONTROL:
            bridge.redistribute({"u": tailrace.Block((8,), (0,), (8,), "int64")})
        assert bridge.wait_for_analysis(60)
        assert bridge.put({"u": np.full(8, step, "int64")}).wait(30) == "accepted"
    bridge.close()
    table = job.results("rise", timeout=30).to_pandas()
    got = [row.value if row.status == "ok" else row.status for row in table.itertuples()]
    expected = ["warmup", 1, 1, "failed", "warmup", 1]
    return got == expected, expected, got


run(case)
