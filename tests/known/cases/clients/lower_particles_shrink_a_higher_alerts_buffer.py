"""With `buffer_bytes`, an alert reads 4 MB of particles, and a lower job 24 MB more.

On every other step, rank 1 is a step behind. The control has no lower job.
"""

import time

from common import CONTROL, local_cluster, read, run
from extra import simulation

import tailrace

RANK = """
import sys, numpy as np, tailrace
arrays = {"e": tailrace.Particles(dict.fromkeys("abcdefg", "f8"))}
rank = int(sys.argv[2])
with tailrace.Bridge(sys.argv[1], rank=rank, size=2, arrays=arrays, buffer_bytes=30_000_000) as bridge:
    table = dict.fromkeys("abcdefg", np.ones(500_000))
    print(bridge.wait_for_analysis(), flush=True)
    for _ in sys.stdin:
        print(bridge.put({"e": table}).step, flush=True)
"""


def case(folder):
    cluster, client = local_cluster(2, "4GB")
    ranks = [simulation(cluster, RANK, rank) for rank in range(2)]
    e = client.array("e", timeout=30)
    job = client.submit({"alert": tailrace.alert(e["a"], above=5)}, priority=1)
    if not CONTROL:
        client.submit({"sum": sum(e[column].sum() for column in "bcdefg")})
    assert all(rank.stdout.readline() == "True\n" for rank in ranks)
    time.sleep(2)
    for step in range(30):
        for rank in ranks[:1] + ranks[1:] * (step % 2 * 2):
            print(file=rank.stdin, flush=True)
            rank.stdout.readline()
            time.sleep(0.05)
        time.sleep(0.3)
    for rank in ranks:
        rank.stdin.close()
    results = read(job, "alert")
    assert len(results) == 30
    missed = [result.reason for result in results.values() if result.status != "ok"]
    return not missed, "the alert on every step", f"{len(missed)} skipped: {set(missed)}"


run(case)
