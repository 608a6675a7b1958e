"""A recipe reads its gain from a file, which is edited during the run for the next batch job.

A redistribution must leave the running job and its state as they are (G7, X3, campaigns.md#changing-a-
recipe). The control edits the file too, but does not redistribute.
"""

import numpy as np
from common import CONTROL, bridge_of, local_cluster, run, running_sum

import tailrace


def case(folder):
    (path := folder / "gain.txt").write_text("1")

    def analyses(arrays):
        heat = int(path.read_text()) * arrays["u"]
        return {"sum": running_sum(heat), "now": heat.sum(axis=1)}

    cluster, client = local_cluster()
    job = client.submit(analyses, name="edge")
    bridge = bridge_of(cluster.address)
    for step in range(6):
        if step == 2:
            path.write_text("100")
        if step == 4 and not CONTROL:
            bridge.redistribute({"u": tailrace.Block((8,), (0,), (8,), "int64")})
        assert bridge.wait_for_analysis(20) or step >= 4
        bridge.put({"u": np.ones(8, "int64")}).wait(20)
    bridge.close()
    got = [job.results(name, timeout=30).to_pandas()["value"].tolist() for name in ("sum", "now")]
    expected = [[8, 16, 24, 32, 40, 48], [8] * 6]
    return got == expected, expected, got


run(case)
