"""The limit that `tailrace plan` names will do for `apply(concurrent=4)` of a function that allocates nothing
(C4, L6).

Eight ranks put 31 MB a step to four workers. Every accepted step should be `ok`, with the workers within a
tenth of their limit. The control's workers have four times the planned limit.
"""

import time

import numpy as np
from common import CONTROL, read, run
from extra import Cluster, Peaks, planned_limit, ranks_of

RECIPE = """
import time
def slow_peak(step):
    time.sleep(2)
    return step.max()
def analyses(arrays):
    return {"peak": arrays["u"].apply(slow_peak, shape=(), dtype="f4", concurrent=4)}
"""


def case(folder):
    (folder / "r.py").write_text(RECIPE)
    limit = planned_limit(folder / "r.py", "--array", "u=float32:480x128x128", "--ranks", 8, "--workers", 4)
    limit *= 4 if CONTROL else 1
    cluster = Cluster(folder, 4, str(limit))
    peaks, bridges = Peaks(cluster.workers), ranks_of(cluster.address, 8, (60, 128, 128))
    cluster.client.array("u")
    assert not cluster.launch("submit", "submit", cluster.address, "r.py").wait(90), cluster.logs("submit")
    assert all(each.wait_for_analysis() for each in bridges)
    data, receipts = np.ones((60, 128, 128), "f4"), []
    for _ in range(15):
        receipts.append(next(each.put({"u": data}) for each in bridges))
        time.sleep(1)
    [each.close() for each in bridges]
    results = read(cluster.client.job("r").runs()[-1], "peak")
    accepted = [results[each.step] for each in receipts if each.status == "accepted"]
    failed = [each.reason for each in accepted if each.status != "ok"]
    got = f"{len(failed)} of {len(accepted)} failed {failed[:1]}, a worker at {peaks.most} MB"
    return not failed and peaks.most < 1.1e-6 * limit, f"ok steps within {limit / 1e6:.0f} MB", got


run(case)
