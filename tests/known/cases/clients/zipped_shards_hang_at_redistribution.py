"""The example in streams.md#several-readers, which zips two shards, in a run that redistributes once.

T1, T2 and X4: the stream resumes, and goes on until the run ends. So the loop must reach step 107. The
control does not redistribute.
"""

from common import CONTROL, local_cluster, run
from extra import Rank


def case(folder):
    cluster, client = local_cluster()
    rank = Rank(cluster)
    u = client.array("u", timeout=60)
    upper, lower = (client.stream({"u": u}, "halves", shard=(i, 2)) for i in range(2))
    rank.begin(f"put(8); {CONTROL} or bridge.redistribute(arrays); put(100, wait=False); bridge.close()")
    steps = [first.step for first, second in zip(upper, lower, strict=True)]
    return steps[-1] == 107, "the steps up to 107", f"those up to {steps[-1]}, and no error"


run(case)
