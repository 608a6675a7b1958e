"""A recipe with a mistake is to replace an alert that was submitted as a dict. The ranks redistribute
meanwhile.

`submit` raises JobRefused, so the old job must go on (P1, X3, campaigns.md#changing-a-recipe). The control
does not redistribute.
"""

import threading
import time

import numpy as np
from common import CONTROL, bridge_of, local_cluster, read, run

import tailrace


def edited(arrays):
    time.sleep(3)  # It loads a table.
    return {"hot": tailrace.alert(arrays["typo"], above=5)}


def case(folder):
    cluster, client = local_cluster()
    bridge, refusals = bridge_of(cluster.address), []
    old = client.submit({"hot": tailrace.alert(client.array("u", timeout=60), above=10)}, name="safety")
    assert bridge.wait_for_analysis(60)

    def put(count):
        for _ in range(count):
            time.sleep(0.2)
            bridge.put({"u": np.zeros(8, "int64")})

    def replace():
        try:
            client.submit(edited, name="safety", replace=True)
        except tailrace.JobRefused as error:
            refusals.append(error)

    put(10)
    analyst = threading.Thread(target=replace)
    analyst.start()
    put(10)
    if not CONTROL:
        bridge.redistribute({"u": tailrace.Block((8,), (0,), (8,), "int64")})
    analyst.join(60)
    assert refusals
    bridge.wait_for_analysis(15)
    put(10)
    bridge.close()
    steps = [step for step, result in read(old, "hot").items() if result.status == "ok"]
    return steps == list(range(30)), "the old alert to get steps 0 to 29", f"0 to {steps[-1]}. {old.aborted}"


run(case)
