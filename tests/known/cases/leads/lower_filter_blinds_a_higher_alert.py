"""A lower job's selections use up the time that `put` needs for a higher alert's column.

The rank has 7 million structs of 128 bytes, and the alert reads one number of every thousandth. The lower job
picks a box. Together they compare 196 MB of the 200 MB allowed. In the control there is no lower job.
"""

import time

import numpy as np
from common import CONTROL, read, run
from extra import Cluster

import tailrace

COLUMNS = {f"c{number}": "f4" for number in range(32)}
STEPS = 13


def case(folder):
    cluster = Cluster(folder, memory="8GB")
    client, rows = cluster.client(), np.ones(7_000_000, list(COLUMNS.items()))
    bridge = tailrace.Bridge(cluster.address, rank=0, size=1, arrays={"e": tailrace.Particles(COLUMNS)})
    e = client.array("e", timeout=60)
    rows["c0"][::1000] = 3
    fast = e[e["c0"] > 2]
    job = client.submit({"hot": tailrace.alert(fast["c0"], above=5)}, "alert", priority=1)
    for step in range(STEPS):
        if step == 3 and not CONTROL:
            x, y, z = e["c1"], e["c2"], e["c3"]
            box = e[(x > 2) & (x < 3) & (y > 2) & (y < 3) & (z > 2) & (z < 3)]
            client.submit({"charge": box["c4"].sum()}, "box")
            time.sleep(2)
        assert bridge.wait_for_analysis(60)
        began = time.perf_counter()
        receipt = bridge.put({"e": rows})
        took = time.perf_counter() - began
        receipt.wait(30)
        print(f"step {step}: {receipt.status} in {took:.3f} s")
        time.sleep(0.5)
    bridge.close()
    results = read(job, "hot", 10)
    assert results[2].status == "ok", "this machine is too slow for the alert alone"
    missed = [step for step in range(3, STEPS) if results[step].status != "ok"]
    return not missed, "the alert to miss no step", f"{missed} {missed and results[missed[-1]].reason}"


run(case)
