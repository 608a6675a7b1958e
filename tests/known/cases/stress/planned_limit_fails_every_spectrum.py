"""The limit that `tailrace plan` names, or any larger one, will do (C4), and accepted steps are analysed
(B1).

Two ranks with the brief's 48 MB each, and a plain power spectrum, which has no function of the analyst's
own. The workers get a quarter more than the plan asks for. A refusal at `submit` would be right too. The
control gives them four times the plan's limit.
"""

import time

import numpy as np
from common import CONTROL, read, run
from extra import Cluster, planned_limit, ranks_of

RECIPE = """
import numpy as np
def analyses(arrays):
    return {"spectrum": (abs(np.fft.fft2(arrays["u"])) ** 2).mean(axis=1)}
"""


def case(folder):
    (folder / "r.py").write_text(RECIPE)
    limit = planned_limit(folder / "r.py", "--array", "u=float32:366x256x256", "--ranks", 2, "--workers", 2)
    cluster = Cluster(folder, 2, str(int(limit * (4 if CONTROL else 1.25))))
    bridges = ranks_of(cluster.address, 2, (183, 256, 256))
    cluster.client.array("u")
    if cluster.launch("submit", "submit", cluster.address, "r.py").wait(90):
        return "refused" in cluster.logs("submit"), "a refusal or results", cluster.logs("submit").strip()
    assert all(each.wait_for_analysis() for each in bridges)
    data, receipts = np.ones((183, 256, 256), "f4"), []
    for _ in range(4):
        receipts.append(next(each.put({"u": data}) for each in bridges))
        time.sleep(2)
    [each.close() for each in bridges]
    results = read(cluster.client.job("r").runs()[-1], "spectrum")
    accepted = [results[each.step] for each in receipts if each.status == "accepted"]
    assert accepted
    got = f"{[str(each.status) for each in accepted]} {accepted[-1].reason[:120]}"
    return (
        all(each.status == "ok" for each in accepted),
        f"ok steps above the planned {limit / 1e6:.0f} MB",
        got,
    )


run(case)
