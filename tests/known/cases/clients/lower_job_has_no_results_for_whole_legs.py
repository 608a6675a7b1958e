"""A job with a slow state runs below an alert, and the ranks redistribute three times without waiting.

G2, B4 and X3: each analysis publishes once for each step, and a step that it does not get is reported as
`skipped`. So the lower job's reader must see all 45 steps. The control does not redistribute.
"""

import time

from common import CONTROL, local_cluster, read, run, running_sum
from extra import Rank

import tailrace


def slowly(u):
    time.sleep(1)
    return u


def case(folder):
    cluster, client = local_cluster()
    rank = Rank(cluster)
    u = client.array("u", timeout=60)
    client.submit({"alert": tailrace.alert(u, above=100)}, priority=1)
    job = client.submit({"total": running_sum(u.apply(slowly, shape=8, dtype=float)), "peak": u.max(axis=1)})
    rank.do("put(10)")
    for call in ("put(15, wait=False)", "put(15, wait=False)", "put(5); bridge.close()"):
        rank.do(f"{CONTROL} or bridge.redistribute(arrays); {call}")
    missing = sorted(set(range(45)) - {*read(job, "peak")})
    return not missing, "a result for each of 45 steps", f"none at all for {len(missing)}: {missing}"


run(case)
