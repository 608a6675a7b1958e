"""Two analyses of particles hang, at steps 3 and 4. Two other jobs have their priority.

One sums the particles, and the other is an alert on a field. In the control only one hangs.
"""

import time

import numpy as np
from common import CONTROL, run
from extra import Cluster, Rank, block, particles

import tailrace


def case(folder):
    cluster = Cluster(folder, memory="600MB")
    client = cluster.client()
    rank = Rank(cluster.address, {"u": block(), "e": particles(x="f8")})
    u, e = client.array("u", timeout=60), client.array("e")
    for step in (3,) if CONTROL else (3, 4):
        fit = e["x"].max().apply(lambda x, at=step: time.sleep(3600 * (x == at)) or x, shape=(), dtype=float)
        client.submit({"fit": fit}, f"hung{step}")
    client.submit({"sum": e["x"].sum()}, "beam")
    client.submit({"hot": tailrace.alert(u, above=50)}, "alert")
    assert rank.wait_for_analysis(60)
    time.sleep(3)
    for step in range(45):
        data = {"u": np.full(8, float(step)), "e": {"x": np.full(5_000_000, float(step))}}
        rank.put(data, float(step), settle=0)
        time.sleep(1)
    print({each.name: each.analyses[0].suspended for each in client.status().jobs})
    seen = [step for step, status in rank.statuses().items() if status == "accepted"]
    got = f"{len(seen)} of 45 steps accepted, up to step {seen[-1]}"
    return seen[-1] >= 40, "steps to be accepted again", got


run(case)
