"""Two analyses of one job use the same random sample, from a seeded generator. A worker is killed.

One analysis is slower than the other, so they are at different steps. In the control no worker is killed.
"""

import os
import time

import numpy as np
from common import CONTROL, kill, read, run
from extra import Cluster, Rank


def case(folder):
    cluster = Cluster(folder, 3)
    client, rank, rng = cluster.client(), Rank(cluster.address), np.random.default_rng(1)
    u = client.array("u", timeout=60)
    drawn = u.apply(lambda _: np.array([rng.integers(1000), os.getsid(0)]), shape=2, dtype=int)
    fitted = drawn.apply(lambda x: time.sleep(0.5) or x, shape=2, dtype=int)
    job = client.submit({"drawn": drawn, "fitted": fitted})
    rank.play(range(6))
    worker = next(each for each in job.results("drawn", timeout=60) if each.step == 5).value[1]
    if not CONTROL:
        kill(next(each for each in cluster.workers if each.pid == worker))
    rank.play(range(6, 16))
    rank.close()
    first, second = (
        [int(each.value[0]) for each in read(job, name).values()] for name in ("drawn", "fitted")
    )
    assert len(first) == len(second) == 16
    return first == second, "both analyses to have the same numbers", f"{first} and {second}"


run(case)
