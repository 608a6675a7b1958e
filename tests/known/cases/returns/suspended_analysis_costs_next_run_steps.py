"""One analysis of a recipe hangs, and the status shows it as suspended. The run closes, and the next one
starts on the same cluster.

Expected (G6): a suspended analysis costs the others no step, and does not delay the next run. So the
recipe's healthy analysis gets every step of the second run. Memory is ample, and there is no fault. In the
control nothing hangs.
"""

import sys
import time

import numpy as np
from common import CONTROL, bridge_of, local_cluster, read, run

PERIOD_S = next((float(each[7:]) for each in sys.argv if each.startswith("period=")), 0.02)


def case(folder):
    cluster, client = local_cluster(2, "1GB")
    seconds = 0 if CONTROL else 1000

    def recipe(arrays):
        slow = arrays["u"][:, 1].apply(lambda x: time.sleep(seconds * (x == 5)) or x, shape=(), dtype="int64")
        return {"slow": slow, "healthy": arrays["u"][:, 0]}

    job = client.submit(recipe)
    with bridge_of(cluster.address) as bridge:
        assert bridge.wait_for_analysis()
        for step in range(30 if CONTROL else 600):
            bridge.put({"u": np.full(8, step)})
            time.sleep(0.1)
            if suspended := [
                each.name for entry in client.status().jobs for each in entry.analyses if each.suspended
            ]:
                break
    assert suspended == ["slow"] * (not CONTROL)
    steps = range(step + 1, step + 41)
    with bridge_of(cluster.address, first_step=steps[0]) as bridge:
        assert bridge.wait_for_analysis()
        for step in steps:
            bridge.put({"u": np.full(8, step)}).wait(10)
            time.sleep(PERIOD_S)
    results = read(job.runs()[-1], "healthy", 10)
    lacking = {step: results[step].reason for step in steps if results[step].status != "ok"}
    return (
        not lacking,
        "all 40 steps of the second run for the healthy analysis",
        f"{40 - len(lacking)}: {list(lacking)} {set(lacking.values()) or ''}",
    )


run(case)
