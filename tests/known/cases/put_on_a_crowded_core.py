"""A rank puts 150 MB on a core that it shares with 60 busy processes.

Expected: no put takes over its bound of 0.2 s. In the control the rank has that core to itself.
"""

import os
import time

from common import CONTROL, run, start
from extra import Cluster, np, tailrace

LENGTH, BOUND_S = 150_000_000 // 8, 0.2


def case(folder):
    cluster = Cluster(folder, memory="4GB")
    cluster.client().submit(lambda arrays: {"top": arrays["u"].map_blocks(lambda own: own).max(axis=1)})
    arrays = {"u": tailrace.Block((LENGTH,), (0,), (LENGTH,), "f8")}
    bridge = tailrace.Bridge(cluster.address, rank=0, size=1, arrays=arrays)
    field, times_s = np.ones(LENGTH), []
    assert bridge.wait_for_analysis(60)
    os.sched_setaffinity(0, [max(os.sched_getaffinity(0))])
    for _ in range(0 if CONTROL else 60):
        start("sh", "-c", "while :; do :; done")
    for _ in range(3):
        assert bridge.wait_for_analysis(60)
        began = time.monotonic()
        bridge.put({"u": field})
        times_s.append(round(time.monotonic() - began, 2))
    return max(times_s) <= BOUND_S, f"no put of over {BOUND_S} s", f"{times_s} s"


run(case)
