"""The simulation puts two steps at time 2. Rank 1's first of them is refused, and it goes on.

In the control its second one is refused, and the run is aborted.
"""

import contextlib
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
from common import CONTROL, bridge_of, local_cluster, read, run


def simulate(address, rank):
    with bridge_of(address, 1, rank, 2) as bridge:
        for step, now in enumerate([0, 1, 2, 2, 3, 4, 5]):
            bridge.wait_for_analysis(2 if step else 30)
            length = 2 if (rank, step) == (1, 3 if CONTROL else 2) else 1
            with contextlib.suppress(ValueError):
                bridge.put({"u": np.full(length, step)}, now)
            time.sleep(0.2)


def case(folder):
    cluster, client = local_cluster(1)
    job = client.submit(lambda arrays: {"u": arrays["u"] + 0})
    with ThreadPoolExecutor() as pool:
        list(pool.map(simulate, [cluster.address] * 2, range(2)))
    got = {step: each.value.tolist() for step, each in read(job, "u", 5).items() if each.status == "ok"}
    assert 0 in got
    # At step 2 both ranks give the same time, so nothing could tell.
    mixed = [step for step, (first, second) in got.items() if first != second and step > 2]
    return not mixed, "no value from puts of different times", f"{got}, and the run {job.ending}"


run(case)
