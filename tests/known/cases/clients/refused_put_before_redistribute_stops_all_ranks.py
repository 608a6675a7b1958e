"""Rank 1 goes on after a refused put, and all ranks redistribute before the next step.

In the control they do so one step later.
"""

import contextlib
from concurrent.futures import ThreadPoolExecutor

import numpy as np
from common import CONTROL, bridge_of, local_cluster, read, run

import tailrace


def simulate(address, rank):
    with bridge_of(address, 1, rank, 2) as bridge:
        for step in range(5):
            if step == (3 if CONTROL else 2):
                bridge.redistribute({"u": tailrace.Block((2,), (1 - rank,), (1,), "int64")})
            bridge.wait_for_analysis(5 if step else 30)
            length = 2 if (rank, step) == (1, 1) else 1
            with contextlib.suppress(ValueError):
                bridge.put({"u": np.full(length, step)}, step)


def case(folder):
    cluster, client = local_cluster(1)
    job = client.submit(lambda arrays: {"u": arrays["u"] + 0})
    with ThreadPoolExecutor() as pool:
        ranks = [pool.submit(simulate, cluster.address, rank) for rank in range(2)]
    expected = {step: [step, step] for step in (0, 2, 3, 4)}
    results = read(job, "u", 5)
    got = {step: result.value.tolist() for step, result in results.items() if result.status == "ok"}
    return got == expected, expected, f"{got} (rank 0 raised {ranks[0].exception()!r})"


run(case)
