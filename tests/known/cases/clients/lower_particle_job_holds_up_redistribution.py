"""A top-priority alert runs above a slow job on particles. The ranks redistribute once, and do not wait.

G6 and O7: no job is held back by a lower priority. X2 lets the alert skip while it is compiled again,
which takes about 3 steps here, but not until the lower job has worked off its backlog. In the control the
lower job is just as slow, but reads a field.
"""

import time

from common import CONTROL, local_cluster, read, run
from extra import simulation

import tailrace

SOURCE = """
import sys, time, numpy as np, tailrace
x = np.ones(1_000_000)
arrays = {"u": tailrace.Block(x.shape, (0,), x.shape, "f8"), "e": tailrace.Particles({"x": "f8"})}
bridge = tailrace.Bridge(sys.argv[1], rank=0, size=1, arrays=arrays)
input()
assert bridge.wait_for_analysis(60)
for step in range(200):
    if step == 30:
        bridge.redistribute(arrays)
    bridge.put({"u": x, "e": {"x": x}})
    time.sleep(0.2)
bridge.close()
"""


def slowly(mean):
    time.sleep(8)
    return mean


def case(folder):
    cluster, client = local_cluster()
    solver = simulation(cluster, SOURCE)
    u, e = client.array("u", timeout=60), client.array("e")
    top = client.submit({"alert": tailrace.alert(u, above=2)}, priority=1)
    mean = u.mean(axis=1) if CONTROL else e["x"].mean()
    low = client.submit({"fit": mean.apply(slowly, shape=(), dtype=float)})
    print(file=solver.stdin, flush=True)
    seen = next(top.results("alert", start=195, timeout=90))
    low.cancel()
    skipped = [step for step, each in read(top, "alert").items() if each.status != "ok"]
    assert seen.step == 195
    return (
        len(skipped) <= 25,
        "the alert to skip a few steps",
        f"{len(skipped)} of 200 skipped, at 0.2 s each",
    )


run(case)
