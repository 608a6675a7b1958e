"""After a redistribution the recorder calls a checkpoint saved that the analysis has yet to reach.

A sum takes 2 s a step, and is some steps behind. An alert has a job of its own with a higher priority, as
operations.md advises. Step 9 is a checkpoint, and the ranks then redistribute. The cluster is stopped once
the recorder says "Saved the states after step 9", so a restart at 10 must go on from all ten accepted
steps. The control does not redistribute.
"""

import time

import numpy as np
from common import CONTROL, kill, run
from extra import Cluster, batch_job, put, rank, rows, said

import tailrace

RECIPE = """
import time, tailrace

def fit(u):
    time.sleep(2)
    return u[0]

def analyses(arrays):
    now = arrays["u"].apply(fit, shape=(), dtype=float)
    return {"sum": tailrace.scan(lambda total, now: (total + now,) * 2, 0.0, now)}
"""
ALERT = 'import tailrace\ndef analyses(arrays):\n    return {"hot": tailrace.alert(arrays["u"], above=1e6)}\n'


def case(folder):
    (folder / "edge.py").write_text(RECIPE), (folder / "alert.py").write_text(ALERT)
    with Cluster(folder) as cluster:
        assert cluster.command("submit", "alert.py", "--priority", "1").wait(60) == 0
        recorder = cluster.keep()
        bridge = rank(cluster.address)
        time.sleep(3)
        put(bridge, range(10), pause=0.5)
        if not CONTROL:
            bridge.redistribute({"u": tailrace.Block((8,), (0,), (8,), "float64")})
        for step in range(10, 130):
            if "Saved the states after step 9" in said(folder):
                break
            bridge.put({"u": np.zeros(8)}, time=float(step)), time.sleep(0.5)
        cluster.command("stop").wait(), kill(recorder), bridge.close(0)
    batch_job(folder, 10, 11)
    found = rows(folder / "kept", "sum")
    missed = [step for step, row in found.items() if row[0] == "missed"]
    return (
        found[10][1] == 55 and not missed,
        "55 at step 10",
        f"{found[10][1]}, {found[10][3]!r}, rows {missed} missed",
    )


run(case)
