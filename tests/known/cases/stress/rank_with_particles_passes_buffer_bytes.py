"""`buffer_bytes` is the memory for a rank's copies of steps, and the library takes up to 40 MiB more (S7,
Q5).

A rank with `buffer_bytes=200e6` feeds a slow analysis. Its particles stay at 40 MB for 20 steps, and then
grow by 7% a step up to 190 MB. Its memory is watched from step 20 on. The control's particles stay at 40
MB.
"""

import time

import numpy as np
import psutil
from common import CONTROL, run
from extra import Cluster, held_mb

import tailrace


def case(folder):
    cluster, x, rank = Cluster(folder, 2, "4GB"), np.ones(23_750_000), [psutil.Process()]
    arrays = {"e": tailrace.Particles({"x": "f8"})}
    bridge = tailrace.Bridge(
        cluster.address, rank=0, size=1, arrays=arrays, buffer_bytes=200_000_000, put_timeout=1
    )
    total = cluster.client.array("e")["x"].sum()
    cluster.client.submit({"slow": total.apply(lambda value: time.sleep(0.3) or value, shape=(), dtype="f8")})
    assert bridge.wait_for_analysis()
    before, held = held_mb(rank), []
    for step in range(60):
        rows = 5e6 * (1 if CONTROL else 1.07 ** max(0, step - 20))
        bridge.put({"e": {"x": x[: int(rows)]}})
        time.sleep(0.1)
        held.append(round(held_mb(rank) - before))
    print(held)
    return max(held[20:]) <= 242, "at most 200 MB of copies, and 42 MB more", f"{max(held[20:])} MB"


run(case)
