"""An analyst replaces a dict's job, and the ranks redistribute before the new job has taken over.

S9 and api.md: `ending` is `aborted` only if a rank failed, and "a job that was over before its run counts
as `closed`". Nothing fails here. The control does not redistribute.
"""

from common import CONTROL, local_cluster, read, run
from extra import Rank


def case(folder):
    cluster, client = local_cluster()
    rank = Rank(cluster)
    u = client.array("u", timeout=60)
    old = client.submit({"peak": u.max(axis=1)}, "watch")
    rank.do("put(12)")
    client.submit({"peak": abs(u).max(axis=1)}, "watch", replace=True)
    rank.do(f"put(2); {CONTROL} or bridge.redistribute(arrays); put(10); bridge.close()")
    read(old, "peak")
    return old.ending == "closed", "closed", f"{old.ending} {old.aborted}"


run(case)
