"""The limit that `tailrace plan` names will do for the built-in PCA, also after a redistribution (C4, X3, O6,
B1).

48 ranks feed a full POD on two workers, one step at a time and with no fault, and go from slabs to 6 x 8
pencils after 10 steps. The workers have the larger of the two plans' limits. Every accepted step should be
`ok`, with the workers within that limit. The control does not redistribute.
"""

import numpy as np
from common import CONTROL, run
from extra import Cluster, Peaks, planned_limit, ranks_of

import tailrace

RECIPE = """
import tailrace
def analyses(arrays):
    return {"modes": tailrace.incremental_pca(arrays["u"], 4, thin=8, spare=60)}
"""


def case(folder):
    (folder / "r.py").write_text(RECIPE)
    options = (folder / "r.py", "--array", "u=float32:192x192x48", "--workers", 2)
    limit = max(planned_limit(*options, "--ranks", grid) for grid in ("48x1", "6x8"))
    cluster, shape = Cluster(folder, 2, str(limit)), (4, 192, 48)
    peaks, bridges = Peaks(cluster.workers), ranks_of(cluster.address, 48, shape)
    cluster.client.array("u")
    assert not cluster.launch("submit", "submit", cluster.address, "r.py").wait(90), cluster.logs("submit")
    rng, results, seen = np.random.default_rng(0), cluster.client.job("r").results("modes", timeout=60), []
    for step in range(14):
        if step == 10 and not CONTROL:
            shape = (32, 24, 48)
            for n, each in enumerate(bridges):
                each.redistribute(
                    {"u": tailrace.Block((192, 192, 48), (n // 8 * 32, n % 8 * 24, 0), shape, "f4")}
                )
        assert all(each.wait_for_analysis() for each in bridges)
        [each.put({"u": rng.random(shape, "f4")}) for each in bridges]
        seen.append(next(results))
    failed = [(each.step, each.reason[:90]) for each in seen if each.status == "failed"]
    got = f"{len(failed)} of {len(seen)} failed {failed[:1]}, a worker at {peaks.most} MB"
    return not failed and peaks.most <= limit / 1e6, f"ok steps within {limit / 1e6:.0f} MB", got


run(case)
