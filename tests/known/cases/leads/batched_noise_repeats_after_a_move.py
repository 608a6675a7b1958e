"""A function draws its noise for four steps at a time, from a generator without a seed.

The rank redistributes after six steps, except in the control. With `seeded`, the generator has a seed.
"""

from itertools import islice

import numpy as np
from common import CONTROL, run
from extra import Cluster, Rank, block, variant

rng, batch = np.random.default_rng(1 if variant("unseeded", "seeded") == "seeded" else None), []


def noise(_):
    if not batch:
        batch.extend(rng.integers(10**9, size=4))
    return batch.pop(0)


def case(folder):
    cluster = Cluster(folder)
    job = cluster.client().submit(lambda arrays: {"noise": arrays["u"].apply(noise, shape=(), dtype=int)})
    rank = Rank(cluster.address)
    rank.play(range(6))
    if not CONTROL:
        rank.redistribute({"u": block()})
    rank.play(range(6, 12))
    results = list(islice(job.results("noise", timeout=30), 12))
    values = [int(each.value) for each in results if each.status == "ok"]
    return (
        len(set(values)) == len(values),
        "no number twice",
        f"{len(values) - len(set(values))} repeats in {values}",
    )


run(case)
