"""Sixteen analyses each return 18 MB of no declared size, on workers of 500 MB.

The reader takes 0.3 s for each result, and the next step is put only after that. Expected: it gets them all.
In the control the workers have 4 GB.
"""

import time

import dask
from common import CONTROL, run
from extra import Cluster, Rank, block, np, tailrace

COUNT, STEPS, LENGTH = 16, 5, 1500


def outer_products(arrays):
    return {f"a{n}": arrays["u"].map(dask.delayed(lambda x, n=n: np.outer(x, x + n))) for n in range(COUNT)}


def answer(reader):
    time.sleep(0.3)
    try:
        return next(reader).status
    except tailrace.ResultsMissed:
        return "missed"


def case(folder):
    cluster = Cluster(folder, memory="4GB" if CONTROL else "500MB")
    job = cluster.client().submit(outer_products)
    rank = Rank(cluster.address, {"u": block((LENGTH,))})
    assert rank.wait_for_analysis(60)
    readers, answers = [job.results(f"a{n}", start=0, timeout=60) for n in range(COUNT)], []
    for step in range(STEPS):
        rank.play([step], lambda step: {"u": np.full(LENGTH, float(step))})
        answers += map(answer, readers)
        if "missed" in answers:
            break
    return set(answers) == {"ok"}, "every result", f"{answers.count('ok')} of {len(answers)}"


run(case)
