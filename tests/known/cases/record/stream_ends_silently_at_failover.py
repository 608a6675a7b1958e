"""The ranks redistribute, and the scheduler's machine freezes just as the streams pass to the new leg.

A stream gives each step until the run ends, even if the scheduler is lost (T1), and resumes after a
redistribution (X4). So no reader's loop may end while the run goes on. There are several readers and
tries, so that one of them meets the moment. The control freezes nothing.
"""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
from common import CONTROL, bridge_of, cleanup, local_cluster, run, stepping, until

import tailrace

READERS = 14


def attempt(delay_s):
    cluster, client = local_cluster(1, "4GB")
    for machine in "ab":
        cluster.add_worker(machine=machine)
    assert until(lambda: len(client.status().workers) == 3 and client.status().state == "healthy")
    bridge = bridge_of(cluster.address)
    clients = [cleanup.enter_context(tailrace.Client(cluster.address)) for _ in range(READERS)]
    streams = [each.stream({"u": each.array("u", timeout=60)}, timeout=40) for each in clients]
    assert bridge.wait_for_analysis(60)
    for _ in range(12):
        bridge.put({"u": np.zeros(8, "int64")})
        time.sleep(0.3)
    for stream in streams:
        assert any(result.step == 11 for result in stream)
    bridge.redistribute({"u": tailrace.Block((8,), (0,), (8,), "int64")})
    time.sleep(2)
    pids = [] if CONTROL else cluster.scheduler.pids + cluster.workers[0].pids

    def has_ended(number):
        time.sleep(0.003 * number)
        return next(streams[number], None) is None

    with stepping(bridge, 0.3, lambda step: np.zeros(8, "int64")), ThreadPoolExecutor(READERS) as pool:
        answers = pool.map(has_ended, range(READERS))
        time.sleep(delay_s)
        for pid in pids:
            os.kill(pid, signal.SIGSTOP)
            cleanup.callback(os.kill, pid, signal.SIGCONT)
        ended = sum(answers)
        assert until(lambda: client.status().run).state == "running"
    cleanup.close()
    return ended


def case(folder):
    ended = next(filter(None, map(attempt, [0.035] if CONTROL else [0.035, 0.02, 0.06, 0.035])), 0)
    return (
        not ended,
        "every stream to go on",
        f"{ended} of {READERS} that ended with no error, in a running run",
    )


run(case)
