"""Replacing a recipe just after a `redistribute` leaves accepted steps with no result in either job.

An alert runs at a higher priority. The old recipe compiles in 1 s, and the new one in 6 s. Expected (P1,
G2): the old job goes on until the new one takes over, and each step has a result in one. In the control
the replacement comes 4 s later. With `typo` the new recipe raises, and so is refused.
"""

import contextlib
import sys
import threading
import time

import numpy as np
from common import CONTROL, bridge_of, local_cluster, read, run

import tailrace

STEPS = 150


def recipe_that_takes(seconds, raises=False):
    def recipe(arrays):
        time.sleep(seconds)
        if raises:
            raise KeyError("a typo")
        return {"count": tailrace.scan(lambda total, now: (total + now,) * 2, 0, arrays["u"][:, 0])}

    return recipe


def case(folder):
    cluster, client = local_cluster()
    client.submit(lambda arrays: {"hot": tailrace.alert(arrays["u"], above=9)}, name="alert", priority=1)
    jobs = [client.submit(recipe_that_takes(0.5), name="count")]  # A recipe is called twice.
    bridge, receipts, redistributed = bridge_of(cluster.address), [], threading.Event()
    time.sleep(5)
    assert bridge.wait_for_analysis(30)

    def simulate():
        for step in range(STEPS):
            if step == 10:
                bridge.redistribute({"u": tailrace.Block((8,), (0,), (8,), "int64")})
                redistributed.set()
            receipts.append(bridge.put({"u": np.ones(8, "int64")}))
            time.sleep(0.1)
        bridge.close()

    simulation = threading.Thread(target=simulate, daemon=True)
    simulation.start()
    assert redistributed.wait(30)
    time.sleep(4.3 if CONTROL else 0.3)
    with contextlib.suppress(tailrace.JobRefused):
        jobs.append(client.submit(recipe_that_takes(3, "typo" in sys.argv), name="count", replace=True))
    simulation.join()
    results = {}
    for job in jobs:
        with contextlib.suppress(tailrace.JobRefused):
            results |= read(job, "count", timeout=3)
    assert len(receipts) == STEPS and STEPS - 1 in results
    absent = [each.step for each in receipts if each.status == "accepted" and each.step not in results]
    got = f"no result for {len(absent)} accepted steps {absent[:1] + absent[-1:]}"
    return (
        not absent,
        "a result for each step",
        f"{got}, and a count of {results[STEPS - 1].value} of {STEPS}",
    )


run(case)
