"""With steps over 10 s apart, the recorder calls a checkpoint saved before its rows are on disk.

campaigns.md: "Once it says that a checkpoint is saved, the states and the rows up to there are on disk."
Nothing hangs or falls behind here: a step comes every 15 s, and `fit` takes 4 s. The cluster is stopped as
soon as the recorder has said so.
"""

import time

from common import CONTROL, run, until
from extra import Cluster, put, rank, rows, said

RECIPE = """
import time, tailrace

def fit(u):
    time.sleep(4)
    return u[0]

def analyses(arrays):
    u = arrays["u"]
    return {"mean": tailrace.time_average(u), "fit": u.apply(fit, shape=(), dtype=float)}
"""


def case(folder):
    (folder / "edge.py").write_text(RECIPE)
    with Cluster(folder) as cluster:
        cluster.keep()
        bridge = rank(cluster.address)
        put(bridge, [0])
        time.sleep(5 if CONTROL else 15)
        put(bridge, [1], every=2)
        assert until(lambda: "Saved the states after step 1" in said(folder), 30)
        cluster.command("stop").wait()
        time.sleep(5)
    found = rows(folder / "kept", "fit")
    return (
        1 in found,
        "rows of 'fit' for steps 0 and 1 after 'Saved the states after step 1'",
        f"rows {list(found)}",
    )


run(case)
