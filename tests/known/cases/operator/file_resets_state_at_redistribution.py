"""A file that changes during a run resets a state if the ranks then redistribute.

The simulation rewrites `weights.txt` whenever it rebalances, and a step's function reads it. campaigns.md:
"A file that changes *during* a run is data, like the simulation's arrays ... no later change of that file
resets the state." simulations.md: at a redistribution "the run goes on, with its jobs, their states and
results". The control changes the file at the same steps, and does not redistribute.
"""

import time

from common import CONTROL, run
from extra import Cluster, put, rank, rows

import tailrace

RECIPE = """
import numpy as np, tailrace

def weighted(u):
    return u[0] * float(np.loadtxt("weights.txt"))

def analyses(arrays):
    now = arrays["u"].apply(weighted, shape=(), dtype=float)
    return {"sum": tailrace.scan(lambda total, now: (total + now,) * 2, 0.0, now)}
"""


def case(folder):
    (folder / "edge.py").write_text(RECIPE)
    (folder / "weights.txt").write_text("1")
    with Cluster(folder) as cluster:
        recorder = cluster.keep()
        with rank(cluster.address) as bridge:
            for leg in range(4):
                if leg:
                    time.sleep(1)
                    (folder / "weights.txt").write_text(str(leg + 1))
                if leg and not CONTROL:
                    bridge.redistribute({"u": tailrace.Block((8,), (0,), (8,), "float64")})
                    assert bridge.wait_for_analysis()
                put(bridge, range(5 * leg, 5 * leg + 5), every=0)
        assert recorder.wait(60) == 0
    found, total = rows(folder / "kept", "sum"), sum(step * (step // 5 + 1) for step in range(20))
    reasons = {step: row[3] for step, row in found.items() if row[3]}
    return (
        found[19][1:3] == (total, 0),
        f"{total} since step 0",
        f"{found[19][1]} since step {found[19][2]}, {reasons}",
    )


run(case)
