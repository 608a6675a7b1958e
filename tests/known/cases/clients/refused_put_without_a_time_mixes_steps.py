"""Rank 1 goes on after its first put was refused, and the simulation always gives the time 0.

In the control the time rises.
"""

import contextlib
from concurrent.futures import ThreadPoolExecutor

import numpy as np
from common import CONTROL, bridge_of, local_cluster, read, run


def simulate(address, rank):
    with bridge_of(address, 1, rank, 2) as bridge:
        for step in range(5):
            bridge.wait_for_analysis(5 if step else 30)
            length = 2 if (rank, step) == (1, 0) else 1
            with contextlib.suppress(ValueError):
                bridge.put({"u": np.full(length, step)}, step if CONTROL else 0)


def case(folder):
    cluster, client = local_cluster(1)
    job = client.submit(lambda arrays: {"u": arrays["u"] + 0})
    with ThreadPoolExecutor() as pool:
        ranks = [pool.submit(simulate, cluster.address, rank) for rank in range(2)]
    results = read(job, "u", 5)
    got = {step: result.value.tolist() for step, result in results.items() if result.status == "ok"}
    is_right = all(values == [step, step] for step, values in got.items()) and (got or not CONTROL)
    return (
        bool(is_right),
        "each `ok` step to have its own values",
        f"{got} (rank 0 raised {ranks[0].exception()!r})",
    )


run(case)
