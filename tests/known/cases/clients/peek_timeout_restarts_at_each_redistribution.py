"""An analyst peeks, with `timeout=3`, at a step that is far off. The ranks redistribute about once a second.

reacting.md: only "without a `timeout`" does a peek wait until the run ends. So it must raise TimeoutError
after about 3 s. The control does not redistribute.
"""

import time

from common import CONTROL, local_cluster, run
from extra import Rank

import tailrace


def case(folder):
    cluster, client = local_cluster()
    rank = Rank(cluster)
    u = client.array("u", timeout=60)
    client.submit({"sum": u.sum(axis=1)})
    rank.do(f"put(6, leg={0 if CONTROL else 5})")
    rank.begin(f"put(150, leg={0 if CONTROL else 5}); bridge.close()")
    began = time.monotonic()
    try:
        outcome = client.peek(u[10_000:], timeout=3)
    except (TimeoutError, tailrace.ClusterError) as error:
        outcome = type(error).__name__
    took_s = time.monotonic() - began
    return took_s < 10, "TimeoutError after about 3 s", f"{outcome} after {took_s:.0f} s"


run(case)
