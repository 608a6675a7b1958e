"""A dict's job weights a field by its coordinates, as language.md does, and the ranks redistribute.

`x.coords["r"]` and maths on it lie along the axis r (L4), and a dict's job goes on through `redistribute`
(X3, X4). The field is the same on every step, so the results must be too. The control does not
redistribute.
"""

import numpy as np
from common import CONTROL, local_cluster, read, run
from extra import simulation

SOURCE = """
import sys, numpy as np, tailrace
rank, r = int(sys.argv[2]), np.arange(8.0)
def declare(cut):
    global rows
    rows = [range(cut), range(cut, 8)][rank]
    labels = {"dims": ("r", "z"), "coords": {"r": r, "z": r / 10}}
    return {"n": tailrace.Block((8, 8), (rows[0], 0), (len(rows), 8), "f8", **labels)}
with tailrace.Bridge(sys.argv[1], rank=rank, size=2, arrays=declare(4)) as bridge:
    for step in range(6):
        if step == 3 and sys.argv[3] == "1":
            bridge.redistribute(declare(3))
        assert bridge.wait_for_analysis(60)
        bridge.put({"n": np.outer(r[rows], np.ones(8))})
"""


def case(folder):
    cluster, client = local_cluster()
    ranks = [simulation(cluster, SOURCE, rank, int(not CONTROL)) for rank in range(2)]
    n = client.array("n", timeout=60)
    job = client.submit(
        {"mass": (n * n.coords["r"]).sum(("r", "z")), "outer": n.mean(("r", "z"), where=n.coords["r"] > 5)}
    )
    got = {
        name: [f"{each.status} {each.value}" for each in read(job, name).values()] for name in job.analyses
    }
    assert [each.wait(60) for each in ranks] == [0, 0]
    expected = {"mass": [f"ok {8 * (np.arange(8.0) ** 2).sum()}"] * 6, "outer": ["ok 6.5"] * 6}
    return got == expected, expected, got


run(case)
