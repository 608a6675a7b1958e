"""An analyst submits a dict while one rank has called `redistribute` and a slower one has yet to.

P2, X3 and X4: a job that `submit` has returned begins, and goes on through a redistribution. So it must
have the result of the run's last step (or `submit` must raise). In the control the ranks pause alike, but
do not redistribute.
"""

from common import CONTROL, local_cluster, read, run
from extra import Rank

import tailrace


def case(folder):
    cluster, client = local_cluster()
    quick, slow = ranks = [Rank(cluster, rank, 2) for rank in range(2)]
    u = client.array("u", timeout=60)
    client.submit({"sum": u.sum(axis=1)}, "first")
    slow.begin("put(12)")
    quick.do("put(12)")
    slow.finish()
    quick.do(f"{CONTROL} or bridge.redistribute(arrays)")
    slow.begin(f"time.sleep(6); {CONTROL} or bridge.redistribute(arrays)")
    try:
        job = client.submit({"alert": tailrace.alert(u, above=20)}, "second")
    except tailrace.ClusterError as error:
        return not CONTROL, "a job or a refusal", repr(error)
    slow.finish()
    for rank in ranks:
        rank.begin("put(90); bridge.close()")
    for rank in ranks:
        rank.finish()
    results = read(job, "alert")
    got = f"{len(results)} results, and the cluster lists {[each.name for each in client.jobs()]}"
    return 101 in results, "the job 'second' to reach step 101", got


run(case)
