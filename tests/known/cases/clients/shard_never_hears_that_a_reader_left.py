"""One of a stream's two readers closes it just after the ranks have redistributed.

T4: once a reader has left, the others get the ready steps and then ClusterError. They must neither wait
for it until the run ends, nor take that for a complete stream. The control does not redistribute.
"""

import time

from common import CONTROL, cleanup, local_cluster, run
from extra import Rank

import tailrace


def case(folder):
    cluster, client = local_cluster()
    rank, other = Rank(cluster), cleanup.enter_context(tailrace.Client(cluster.address))
    u = client.array("u", timeout=60)
    staying, leaving = (
        each.stream({"u": u}, "halves", shard=(i, 2)) for i, each in enumerate((client, other))
    )
    client.submit({"sum": u.sum(axis=1)})
    rank.do(f"put(12); {CONTROL} or bridge.redistribute(arrays); put(1)")
    leaving.close()
    rank.begin("put(400); bridge.close()")
    began, steps, ending = time.monotonic(), [], "a normal end"
    try:
        steps.extend(each.step for each in staying)
    except tailrace.ClusterError:
        ending = "ClusterError"
    got = f"{len(steps)} of 413 steps, and {ending} after {time.monotonic() - began:.0f} s"
    return ending == "ClusterError", "the ready steps, and ClusterError", got


run(case)
