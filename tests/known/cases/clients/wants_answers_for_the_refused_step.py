"""Rank 1 goes on after a refused put of a step that nobody reads, and asks `wants` for the next.

In the control it does not ask.
"""

import contextlib
from concurrent.futures import ThreadPoolExecutor

import numpy as np
from common import CONTROL, bridge_of, local_cluster, read, run


def simulate(address, rank):
    with bridge_of(address, 1, rank, 2) as bridge:
        for step in range(5):
            bridge.wait_for_analysis(5 if step else 30)
            arrays = {"u": np.full(1, step)} if CONTROL or bridge.wants("u") else {}
            with contextlib.suppress(ValueError):
                bridge.put(arrays | ({"misspelt": 0} if (rank, step) == (1, 1) else {}), step)


def case(folder):
    cluster, client = local_cluster(1)
    job = client.submit(lambda arrays: {"u": arrays["u"][::2] + 0})
    with ThreadPoolExecutor() as pool:
        ranks = [pool.submit(simulate, cluster.address, rank) for rank in range(2)]
    expected = {step: [step, step] for step in (0, 2, 4)}
    results = read(job, "u", 5)
    got = {step: result.value.tolist() for step, result in results.items() if result.status == "ok"}
    return got == expected, expected, f"{got} (rank 0 raised {ranks[0].exception()!r})"


run(case)
