"""A stream of a particles' histogram, whose reader is busy elsewhere for 35 s. A step has 8 MB of particles.

T1, T3 and streams.md: "Computing for longer does no harm". Steps wait, further ones are `skipped`, and
each that was accepted for the stream arrives. 8 MB is far below Q5's limits, so no step may be `failed`.
In the control the reader does not pause.
"""

import time

import numpy as np
from common import CONTROL, local_cluster, run
from extra import simulation

SOURCE = """
import sys, time, numpy as np, tailrace
x = np.random.default_rng(0).random(1_000_000)
with tailrace.Bridge(sys.argv[1], rank=0, size=1, arrays={"e": tailrace.Particles({"x": "f8"})}) as bridge:
    assert bridge.wait_for_analysis(60)
    receipts = [(bridge.put({"e": {"x": x}}), time.sleep(1))[0] for _ in range(40)]
print(*[each.status for each in receipts])
"""


def case(folder):
    cluster, client = local_cluster()
    solver = simulation(cluster, SOURCE)
    x = client.array("e", timeout=60)["x"]
    picture = np.histogram2d(x, 1 - x, bins=1000, range=[(0, 1), (0, 1)])[0]
    stream = client.stream({"picture": picture}, timeout=60)
    time.sleep(0 if CONTROL else 35)
    failed = {each.step: each.reason for each in stream if each.status not in ("ok", "skipped")}
    receipts = solver.communicate(timeout=60)[0].split()
    got = f"{[(step, receipts[step]) for step in failed]} failed {list(failed.values())[:1]}"
    return not failed, "only ok and skipped steps", got


run(case)
