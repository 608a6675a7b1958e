"""Ranks redistribute, put three more steps, which are skipped, and close before the next leg has formed.

G2 and B4: each step has a result, and a refused one is reported as `skipped`. Otherwise a `closed` run
looks as if it had been analysed to its end. The control does not redistribute.
"""

from common import CONTROL, local_cluster, read, run
from extra import Rank


def case(folder):
    cluster, client = local_cluster()
    rank = Rank(cluster)
    job = client.submit({"sum": client.array("u", timeout=60).sum(axis=1)})
    rank.do(f"put(4); {CONTROL} or bridge.redistribute(arrays); put(3, 0, wait=False); bridge.close()")
    statuses = [each.status for each in read(job, "sum").values()]
    return len(statuses) == 7, "7 results", f"{statuses}, and the ending {job.ending}"


run(case)
