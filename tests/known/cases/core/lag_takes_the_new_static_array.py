"""After `redistribute` (or, with `restart`, a restart), a lag of `density * volume` is silently wrong.

A mesh code renumbers its cells as it rebalances, and puts the static `volume` again, as the manual says.
The total mass never changes, so its rate of change is 0. In the control the cells keep their numbers.
Refusing the changed array, or a `warmup` on that step, counts as a cure too.
"""

import sys
import time

import numpy as np
from common import CONTROL, local_cluster, read, run

import tailrace


def recipe(arrays):
    mass = arrays["density"] * arrays["volume"]
    rate = tailrace.derivative(mass).sum(axis=1)
    return {
        "mass": mass.sum(axis=1),
        "before": mass.lag(1).max(axis=1),
        "rate": rate,
        "drift": tailrace.scan(lambda total, now: (total + now,) * 2, 0.0, rate),
    }


def case(folder):
    cluster, client = local_cluster()
    job = client.submit(recipe, name="mass")
    blocks = {
        "density": tailrace.Block((8,), (0,), (8,), "float64"),
        "volume": tailrace.Block((8,), (0,), (8,), "float64", static=True),
    }
    bridge = tailrace.Bridge(cluster.address, rank=0, size=1, arrays=blocks)
    cells = np.arange(1.0, 9.0)
    for step in range(6):
        if step == 3:
            cells = cells if CONTROL else cells[::-1]
            if "restart" in sys.argv:
                bridge.close()
                bridge = tailrace.Bridge(cluster.address, rank=0, size=1, arrays=blocks, first_step=3)
            else:
                bridge.redistribute(blocks)
        assert bridge.wait_for_analysis(30)
        bridge.put({"density": cells} | ({} if step % 3 else {"volume": cells}), time=float(step))
        time.sleep(0.1)
    bridge.close()
    wrong = []
    for name, true in {"mass": 204, "before": 64, "rate": 0, "drift": 0}.items():
        results = read(job, name, timeout=2)
        assert len(results) == 6, results
        wrong += [
            f"{name} is {result.value} for {true} at step {step} (reason {result.reason!r})"
            for step, result in results.items()
            if result.status == "ok" and result.value != true
        ]
    return not wrong, "a constant mass to have the rate 0", "; ".join(wrong) or "that"


run(case)
