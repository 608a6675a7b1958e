"""`job.save` leaves out a resumed state, if its directory was moved before the analysis' next step.

The run has begun, so the workers have read that state. The save returns, and the next restart starts afresh.
The control moves nothing.
"""

from common import CONTROL, run
from extra import Cluster, put, rank, whole_run

import tailrace


def thin(arrays):
    return {"sum": tailrace.scan(lambda total, now: (total + now,) * 2, 0.0, arrays["u"][::15, 0], version=1)}


def case(folder):
    saved = folder / "edge.state"
    with Cluster(folder) as cluster, tailrace.Client(cluster.address) as client:
        job = client.submit(thin, name="edge")
        whole_run(cluster, job, 0, 20)
        job.save(saved)
    with Cluster(folder) as cluster, tailrace.Client(cluster.address) as client:
        job = client.submit(thin, name="edge", resume=saved)
        with rank(cluster.address, 20) as bridge:
            put(bridge, range(20, 30), pause=0.2)
            if not CONTROL:
                saved.rename(folder / "edge.state.old")
            try:
                job.save(saved)
            except (OSError, tailrace.ClusterError) as error:
                return True, "a whole save, or an error", repr(error)
    with Cluster(folder) as cluster, tailrace.Client(cluster.address) as client:
        first = whole_run(cluster, client.submit(thin, name="edge", resume=saved), 30, 31)[0]
    return first.value == 45, "45 since step 0", f"{first.value} since step {first.since} ({first.reason})"


run(case)
