"""`(u.lag(1) * w).sum(axis=1)` takes the static `w` of the run before, although `w` is not lagged.

`u` is 1 throughout. The static `w` is 1 in the steps 0 to 4, and 2 from the restart at 5 on. The sum must be
the sum of the field that the same job publishes. In the control the restart puts the same `w` again.
"""

import numpy as np
from common import CONTROL, run
from extra import Cluster

import tailrace

RECIPE = """
import tailrace

def add(total, now):
    return total + now, total + now

def analyses(arrays):
    u, w = arrays["u"], arrays["w"]
    change = (u * w).sum(axis=1) - (u.lag(1) * w).sum(axis=1)
    return {"field": u.lag(1) * w, "sum": (u.lag(1) * w).sum(axis=1),
            "drift": tailrace.scan(add, 0.0, change)}
"""
ARRAYS = {name: tailrace.Block((8,), (0,), (8,), "float64", static=name == "w") for name in "uw"}


def case(folder):
    (folder / "edge.py").write_text(RECIPE)
    for first, weight in (0, 1.0), (5, 1.0 if CONTROL else 2.0):
        with Cluster(folder) as cluster:
            recorder = cluster.keep()
            with tailrace.Bridge(cluster.address, rank=0, size=1, arrays=ARRAYS, first_step=first) as bridge:
                assert bridge.wait_for_analysis(60)
                for step in range(first, first + 5):
                    static = {"w": np.full(8, weight)} if step == first else {}
                    bridge.put({"u": np.ones(8)} | static, checkpoint=step % 5 == 4).wait(20)
            assert recorder.wait(60) == 0
    results = tailrace.open_results(folder / "kept")
    assert all(results[name].status.sel(step=5) == "ok" for name in ("field", "sum", "drift"))
    field, total = (float(results[name].value.sel(step=5).sum()) for name in ("field", "sum"))
    drift = float(results["drift"].value.sel(step=9))
    return (
        (total, drift) == (field, 0),
        f"the sum {field} at step 5, and no drift",
        f"{total}, and {drift} at step 9",
    )


run(case)
