"""A job of lower priority must not cost a running one its accepted steps (G6, O7, B1).

reference.md: analyses have up to 30% of the limit, and if memory is short "the steps of the lowest
priority fail". On workers of 1 GB, a check of priority 1 takes 240 MB of workspace on every 20th step, and
runs well. Then a job of priority -1 is taken on, whose lag fills the room for data. Refusing that job
would be right too. The control leaves it out.
"""

import contextlib
import time

import numpy as np
from common import CONTROL, read, run
from extra import Cluster, ranks_of

import tailrace


def check(row):
    workspace = np.ones(30_000_000)
    time.sleep(1.5)
    return row.max() * workspace[0]


def case(folder):
    cluster = Cluster(folder, 2, "1GB")
    bridges, receipts = ranks_of(cluster.address, 2, (1000, 1000)), []
    u = cluster.client.array("u")
    top = cluster.client.submit({"check": u[::20, 0].apply(check, shape=(), dtype="f8")}, priority=1)
    assert all(each.wait_for_analysis() for each in bridges)
    for step in range(300):
        if step == 50 and not CONTROL:
            with contextlib.suppress(tailrace.JobRefused):
                cluster.client.submit({"change": abs(u - u.lag(84)).max(axis=(1, 2))}, priority=-1)
        receipts.append(next(each.put({"u": np.ones((1000, 1000), "f4")}) for each in bridges))
        time.sleep(0.12)
    [each.close() for each in bridges]
    results = read(top, "check")
    assert results[20].status == "ok", results[20]
    failed = [
        step
        for step, each in results.items()
        if each.status == "failed" and receipts[step].status == "accepted"
    ]
    return (
        not failed,
        "no failed step at priority 1",
        f"{failed} {results[failed[0]].reason if failed else ''}",
    )


run(case)
