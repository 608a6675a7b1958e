"""A stream's reader takes 0.3 s for a step, beside another job. The rank redistributes at step 20, and waits
for the analysis.

T1, G2: a stream "gives one result for each step, in order". Expected: a result for each of the 60 accepted
steps, if only a `skipped` one. The stream has the other job's priority, so G3 gives both one verdict. The
control does not redistribute.
"""

import threading

from common import CONTROL, run
from extra import Cluster, Rank, block, time


def case(folder):
    client, rank = (cluster := Cluster(folder)).client(), Rank(cluster.address)
    u, seen = client.array("u", 60), []
    stream = client.stream({"u": u}, priority=0, timeout=60)
    client.submit({"max": u.max(axis=1)})
    reader = threading.Thread(
        target=lambda: [(seen.append(each.step), time.sleep(0.3)) for each in stream], daemon=True
    )
    reader.start()
    rank.play(range(20))
    CONTROL or rank.redistribute({"u": block()})
    for step in range(20, 60):
        rank.play([step]), time.sleep(0.2)
    rank.close()
    reader.join(60)
    missing = sorted(set(range(60)) - set(seen))
    return (
        not missing,
        "a result for each of 60 accepted steps",
        f"{len(seen)} results, and none for {missing[:1]} to {missing[-1:]}",
    )


run(case)
