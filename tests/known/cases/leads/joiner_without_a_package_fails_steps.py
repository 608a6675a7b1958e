"""A worker joins that lacks an installed package of a running job. There is no fault.

B1, G1: every accepted step is used, and two workers that can run them serve throughout. operations.md:
"During a run you can start another worker". With `recipe`, it joins between two runs, and the recipe must
serve the next (K10). In the control the new worker has the package.
"""

import time

from common import CONTROL, read, run, until
from extra import Cluster, Rank, block, install, np, total, up_to, variant


def ranks_of(cluster, first=0):
    return [
        Rank(cluster.address, {"u": block((3,), (n,), (1,))}, rank=n, size=3, first_step=first)
        for n in range(3)
    ]


def play(ranks, count):
    for _ in range(count):
        [rank.put({"u": np.ones(1)}, settle=0) for rank in ranks]
        time.sleep(0.4)


def case(folder):
    cluster = Cluster(folder, PYTHONPATH=install(folder, "lab", "def same(block):\n    return block\n"))
    import lab

    client, ranks, is_recipe = cluster.client(), ranks_of(cluster), variant("dict", "recipe") == "recipe"

    def recipe(arrays):
        return {"sum": total(arrays["u"].map_blocks(lab.same, dtype=float).sum(axis=1))}

    job = client.submit(recipe if is_recipe else recipe(client.arrays(60)), name="sum")
    assert all(rank.wait_for_analysis(60) for rank in ranks)
    play(ranks, 5)
    if is_recipe:
        [rank.close() for rank in ranks]
        up_to(job, "sum", 4)
    cluster.variables = cluster.variables if CONTROL else {}
    cluster.add_worker()
    until(lambda: len(client.status().workers) == 3)
    time.sleep(3)
    if is_recipe:
        ranks = ranks_of(cluster, 5)
        [rank.wait_for_analysis(10) for rank in ranks]
    play(ranks, 40)
    [rank.close() for rank in ranks]
    accepted = [step for step, status in ranks[0].statuses().items() if status == "accepted"]
    if is_recipe:
        return len(accepted) > 20, "the next run to be analysed", f"{len(accepted)} of its 40 steps accepted"
    results = read(job, "sum")
    bad = [step for step in accepted if results[step].status != "ok"]
    got = f"{len(bad)} of {len(accepted)} not ok" + (
        f": {results[bad[0]].status}, {results[bad[0]].reason[:90]}" if bad else ""
    )
    return not bad, "every accepted step in the sum", got


run(case)
