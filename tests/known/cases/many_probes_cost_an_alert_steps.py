"""A job of 8,000 probes starts beside an alert of a higher priority, with a step every 4 ms.

The control has 8 probes.
"""

import sys
import time

import numpy as np
from common import CONTROL, read, run, start
from extra import Cluster

import tailrace

RANK = """
import os, sys, time, numpy as np, tailrace
shape = (512, 512)
data = {"u": np.zeros(shape, "f4")}
arrays = {"u": tailrace.Block(shape, (0, 0), shape, "f4")}
with tailrace.Bridge(sys.argv[1], rank=0, size=1, arrays=arrays) as bridge:
    assert bridge.wait_for_analysis(60)
    while not os.path.exists(sys.argv[2]):
        bridge.put(data, time=time.monotonic())
        time.sleep(0.004)
"""


def case(folder):
    cluster = Cluster(folder, memory="2GB")
    client = cluster.client()
    rank = start(sys.executable, "-c", RANK, cluster.address, folder / "stop")
    u = client.array("u", timeout=60)
    places = np.random.default_rng(0).integers(0, 512, (8 if CONTROL else 8000, 2)).tolist()
    probes = np.stack([u[:, row, column] for row, column in places], axis=1)
    alert = client.submit({"hot": tailrace.alert(u, above=50)}, "alert", priority=1)
    time.sleep(5)
    began = time.monotonic()
    next(client.submit({"probes": probes}, "probes").results("probes", timeout=60))
    time.sleep(max(2, began + 20 - time.monotonic()))
    ended = time.monotonic()
    (folder / "stop").touch()
    assert rank.wait(90) == 0
    results = read(alert, "hot")
    steps = [
        step for step, result in results.items() if result.status == "ok" and began < result.time < ended
    ]
    skipped = [
        results[step].reason for step in range(steps[0], steps[-1]) if results[step].status == "skipped"
    ]
    return not skipped, "the alert to skip no step", f"{len(skipped)} skipped: {sorted(set(skipped))}"


run(case)
