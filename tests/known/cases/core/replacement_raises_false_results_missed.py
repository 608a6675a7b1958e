"""A recipe that replaces another just before a `redistribute` raises `ResultsMissed` for steps that are kept.

The ranks wait for the analysis, and every step is `ok` in one of the two jobs. The new job takes 2 s to
load, as with a large model, and its leg ends meanwhile. In the control the leg ends once it has started.
"""

import threading
import time

import numpy as np
from common import CONTROL, bridge_of, local_cluster, read, run, until

import tailrace


def recipe_that_loads_in(seconds):
    def recipe(arrays):
        class Model:
            def __init__(self):
                self.gain = 1

            def __setstate__(self, state):
                time.sleep(seconds)
                vars(self).update(state)

            def __call__(self, block):
                return block * self.gain

        u = arrays["u"].map_blocks(Model(), dtype="int64")
        return {"first": u[:, 0]}

    return recipe


def case(folder):
    cluster, client = local_cluster()
    old = client.submit(recipe_that_loads_in(0), name="probe")
    bridge, receipts, is_due = bridge_of(cluster.address), [], threading.Event()
    assert bridge.wait_for_analysis(30)

    def put():
        receipts.append(bridge.put({"u": np.ones(8, "int64")}))
        time.sleep(0.1)

    def simulate():
        while not is_due.is_set():
            put()
        bridge.redistribute({"u": tailrace.Block((8,), (0,), (8,), "int64")})
        assert bridge.wait_for_analysis(40)
        for _ in range(10):
            put()
        bridge.close()

    def replace():
        client.submit(recipe_that_loads_in(2), name="probe", replace=True)

    simulation, analyst = (threading.Thread(target=role, daemon=True) for role in (simulate, replace))
    simulation.start()
    assert until(lambda: len(receipts) >= 20)
    analyst.start()
    assert until(lambda: (job := client.job("probe")).id != old.id and job.runs())
    if CONTROL:
        time.sleep(6)
    is_due.set()
    simulation.join()
    analyst.join()
    new = client.job("probe")
    results = read(old, "first", timeout=2) | read(new, "first", timeout=2)
    assert [result.status for result in results.values()] == ["ok"] * len(receipts)
    expected = "the new job's results"
    try:
        return True, expected, f"{len(list(new.results('first', timeout=5).so_far()))} of them"
    except tailrace.ResultsMissed as error:
        return False, expected, f"ResultsMissed: {error}"


run(case)
