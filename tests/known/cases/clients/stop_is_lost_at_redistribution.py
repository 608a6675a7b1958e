"""A check of every 100th step says "stop" a second after its step, and the ranks have redistributed
meanwhile.

R1 and X3: rank 0 reads the latest value that `steer` has published, and steering goes on through
`redistribute`. So the solver must stop within its next 80 steps (8 s). The control does not redistribute.
"""

import time

from common import CONTROL, local_cluster, read, run
from extra import simulation

import tailrace

SOURCE = """
import sys, time, numpy as np, tailrace
arrays = {"u": tailrace.Block((8,), (0,), (8,), "f8")}
with tailrace.Bridge(sys.argv[1], rank=0, size=1, arrays=arrays) as bridge:
    for step in range(80):
        if step == 1 and sys.argv[2] == "1":
            bridge.redistribute(arrays)
        assert bridge.wait_for_analysis(60)
        bridge.put({"u": np.full(8, 1e9)})
        if bridge.steering().get("stop"):
            break
        time.sleep(0.1)
    print(f"{bridge.steering()} at step {step}")
"""


def blew_up(u):
    time.sleep(1)
    return u.max() > 1


def case(folder):
    cluster, client = local_cluster()
    solver = simulation(cluster, SOURCE, int(not CONTROL))
    flag = client.array("u", timeout=60)[::100].apply(blew_up, shape=(), dtype=bool)
    job = client.submit({"stop": tailrace.steer("stop", flag)})
    seen = solver.communicate(timeout=90)[0].strip()
    published = read(job, "stop")[0]
    assert published.status == "ok" and published.value
    return "True" in seen, "rank 0 to read the published stop=True", seen


run(case)
