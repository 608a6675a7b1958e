"""A rank sums a C array times a Fortran array, of 168 MB together, for a lower job. It steps every 20 ms.

Expected: an alert of a higher priority skips no step. In the control both arrays are in C order.
"""

import time

from common import CONTROL, read, run, until
from extra import Cluster, np, tailrace

SHAPE, STEPS = (160, 256, 256), 120


def case(folder):
    cluster = Cluster(folder, memory="4GB")
    client = cluster.client()
    fields = {"c": np.ones(SHAPE), "f": np.ones(SHAPE, order="C" if CONTROL else "F"), "small": np.ones(8)}
    arrays = {
        name: tailrace.Block(own.shape, (0,) * own.ndim, own.shape, "f8") for name, own in fields.items()
    }
    alert = client.submit(lambda arrays: {"hot": tailrace.alert(arrays["small"], above=9)}, priority=1)
    client.submit(lambda arrays: {"sum": (arrays["c"] * arrays["f"]).sum(axis=(1, 2, 3))})
    with tailrace.Bridge(cluster.address, rank=0, size=1, arrays=arrays) as bridge:
        assert bridge.wait_for_analysis(60)
        assert until(lambda: [job.state for job in client.status().jobs] == ["running"] * 2)
        for _ in range(STEPS):
            bridge.put(fields)
            time.sleep(0.02)
    statuses = [result.status for result in read(alert.latest(), "hot").values()]
    assert "ok" in statuses
    return "skipped" not in statuses, "no skip", f"{statuses.count('skipped')} of {STEPS}"


run(case)
