"""One Numba function that calls `np.empty` makes another analysis lose its state on other ranks.

`edge` publishes a slice of its mean. campaigns.md: if its blocks "do not fill the next run's, the analysis
keeps its old decomposition", so it goes on from 4 ranks to 1. That takes a second run of the recipe in the
same process. With the argument `adopt` the ranks stay, and `--adopt` needs that second run. The control
has `np.zeros`.
"""

import sys
import time

import numpy as np
from common import CONTROL, bridge_of, run, until
from extra import Cluster, rows, said

RECIPE = """
import numba, numpy as np, tailrace

@numba.njit
def doubled(u):
    out = np.%s(len(u))
    for i in range(len(u)):
        out[i] = 2 * u[i]
    return out

def analyses(arrays):
    u = arrays["u"]
    return {"edge": tailrace.time_average(u)[:, :2], "other": u.map_blocks(doubled)}
"""


def batch_job(folder, first, size, *arguments):
    with Cluster(folder, memory="2GB") as cluster:
        recorder = cluster.keep(*arguments)
        ranks = [
            bridge_of(cluster.address, 8 // size, n, size, "float64", first_step=first) for n in range(size)
        ]
        assert until(
            lambda: recorder.poll() is not None or all(each.wait_for_analysis(1) for each in ranks), 100
        )
        for step in range(first, first + 5):
            receipts = [
                each.put({"u": np.full(8 // size, float(step))}, checkpoint=step == 4) for each in ranks
            ]
            [each.wait(20) for each in receipts], time.sleep(0.3)
        [each.close() for each in ranks]
        return recorder.wait(60)


def case(folder):
    (folder / "edge.py").write_text(RECIPE % ("zeros" if CONTROL else "empty"))
    assert batch_job(folder, 0, 4) == 0, said(folder)
    state = next((folder / "kept/states").glob("step-4-*")).name
    if batch_job(folder, 5, *((4, "--adopt", f"edge={state}") if "adopt" in sys.argv else (1,))):
        return False, "the recipe to be taken again", said(folder).splitlines()[-1][:420]
    found = rows(folder / "kept", "edge")
    return (
        found[9][2] == 0,
        "a mean of 4.5 since step 0",
        f"{found[9][1]} since {found[9][2]}: {found[5][3]!r}",
    )


run(case)
