"""Workers stay within the limit that `tailrace plan` names (C4, O6, B4), in steady running with no fault.

One recipe has 60 means of single rows, and another compares the field with that of 150 steps before. Only
anonymous and shared memory is counted, and stand-ins are left out. The control has no means, and its own
plan.
"""

import time

import numpy as np
from common import CONTROL, run
from extra import Cluster, planned_limit, ranks_of, worker_mb

RECIPES = {
    "change": "def analyses(a): return {'change': abs(a['u'] - a['u'].lag(150)).max(axis=(1, 2))}",
    "rows": "def analyses(a): return {f'row{n}': a['u'][:, :, n].mean(axis=1) for n in range(60)}",
}


def case(folder):
    files = [folder / f"{name}.py" for name in RECIPES][: 1 if CONTROL else 2]
    for path in files:
        path.write_text(RECIPES[path.stem])
    limit = planned_limit(*files, "--array", "u=float32:1280x1024", "--ranks", 2, "--workers", 2)
    cluster = Cluster(folder, 2, str(limit))
    bridges = ranks_of(cluster.address, 2, (640, 1024))
    cluster.client.array("u")
    for path in files:
        assert not cluster.launch("submit", "submit", cluster.address, path).wait(90), cluster.logs("submit")
    assert all(each.wait_for_analysis() for each in bridges)
    data, end = np.ones((640, 1024), "f4"), time.monotonic() + 150
    while bridges[0].statistics().accepted < 170:
        assert time.monotonic() < end, "the machine is too slow"
        [each.put({"u": data}) for each in bridges]
        time.sleep(0.2)
    held = min(max(map(worker_mb, cluster.workers)) for _ in range(3))
    said = max(each.memory_bytes for each in cluster.client.status().workers)
    got = f"{held:.0f} MB, where the status says {said / 1e6:.0f}, {cluster.logs().count('out of memory')} executors killed"  # noqa: E501
    return held <= limit / 1e6, f"at most {limit / 1e6:.0f} MB", got


run(case)
