"""One worker crashes during the first step after a redistribution. The solver holds the GIL, and a step takes
15 s. A second simulation waits for its turn.

G1, G8, S11 and X3: the run and its jobs go on through any one worker's crash, and S5 lets a solver hold
the GIL. All ranks live and close, so the job must have the last step and end as `closed`. The control has
the same crash and the same long step, but does not redistribute.
"""

import time

import psutil
from common import CONTROL, local_cluster, read, run, running_sum
from extra import Rank


def links(rank):
    return {
        (each.laddr.port, each.raddr.port) for each in psutil.Process(rank.process.pid).net_connections("tcp")
    }


def case(folder):
    cluster, client = local_cluster(workers=3)
    late, early = ranks = [Rank(cluster, rank, 2) for rank in range(2)]
    job = client.submit({"total": running_sum(client.array("u", timeout=60))})
    late.begin("put(3)")
    early.do("put(3); receipts[-1].wait(30)")
    late.finish()
    before = set() if CONTROL else links(early)
    step = f"{CONTROL} or bridge.redistribute(arrays); put(1, 0.3, wait=False); import ctypes; ctypes.PyDLL(None).sleep(15)"  # noqa: E501
    early.begin(step)
    time.sleep(1)
    _, port = min(links(early) - before)  # That of the worker through which it has asked for the next leg.
    late.begin(step)
    time.sleep(2)
    Rank(cluster).do("time.sleep(1)")
    next(worker for worker in cluster.workers if worker.address.endswith(f":{port}")).kill()
    for rank in ranks:
        rank.finish()
        rank.begin("bridge.wait_for_analysis(10); put(30, wait=False); bridge.close()")
    for rank in ranks:
        rank.finish()
    last = max(read(job, "total"))
    return (
        (last, job.ending) == (33, "closed"),
        "results up to step 33, closed",
        f"up to {last}, {job.ending}: {job.aborted}",
    )


run(case)
