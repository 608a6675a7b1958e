"""A job that needs more processes than the site allows must be refused, or fail by itself (F4, G6, G8, B1).

The cluster runs under `ulimit -u 256`. A running sum is under way, and a job of 40 plain means is
submitted at a lower priority. The scheduler and the workers must live on, and the sum must keep every
accepted step. The control has no limit. That limit does not bind root, so this needs root and `setpriv`,
to run the cluster under an unused user id that has no other processes.
"""

import contextlib
import os
import time

import numpy as np
from common import CONTROL, bridge_of, read, run, running_sum, wrong_sums
from extra import Cluster

import tailrace


def case(folder):
    user = 3_000_000 + os.getpid()
    os.chown(folder, user, user)
    before = ["setpriv", f"--reuid={user}", "--inh-caps=+dac_read_search", "--ambient-caps=+dac_read_search"]
    cluster = Cluster(folder, 3, "2GB", before=([] if CONTROL else ["prlimit", "--nproc=256"]) + before)
    bridges = [bridge_of(cluster.address, rank=n, size=3) for n in range(3)]
    u = cluster.client.array("u")
    job = cluster.client.submit({"sum": running_sum(u)}, name="sum", priority=1)
    assert all(each.wait_for_analysis() for each in bridges)
    receipts = []
    for step in range(100):
        if step == 10:
            with contextlib.suppress(tailrace.JobRefused):
                cluster.client.submit({f"mean{n}": (u + n).mean(axis=1) for n in range(40)}, name="many")
        receipts.append(next(each.put({"u": np.full(8, step)}) for each in bridges))
        time.sleep(0.3)
    codes = [each.poll() for each in (cluster.scheduler, *cluster.workers)]
    accepted = [each.step for each in receipts if each.status == "accepted"]
    got = f"exit codes {codes}, {len(accepted)} of 100 steps accepted"
    if codes != [None] * 4:
        print(cluster.logs()[-1500:])
        return (
            False,
            "the scheduler and 3 workers to live",
            f"{got}, {cluster.logs().count('start new thread')} x RuntimeError",
        )
    [each.close() for each in bridges]
    wrong = wrong_sums(read(job, "sum"), accepted, lambda step: 24 * step)
    return not wrong, "the scheduler and 3 workers to live, and whole sums", f"{got}, wrong sums at {wrong}"


run(case)
