"""A rank whose solver holds the GIL completes a failover within a single put."""

import os
import signal
import subprocess
import sys

import tailrace
from tests.system import eventually

RANK = """
import ctypes, sys
import numpy as np
import tailrace
from tailrace.bridge import api
from tailrace.protocol.timeouts import TIMEOUTS

object.__setattr__(TIMEOUTS, "retry", 25)  # On a busy machine, one round trip may take this long.
api.CATCH_UP_S = api.FIRST_CATCH_UP_S = 5  # And the thread may wait this long for a core.
block = tailrace.Block((4,), (0,), (4,), "int64")
bridge = tailrace.Bridge(sys.argv[1], rank=0, size=1, arrays={"u": block}, put_timeout=10)
assert bridge.wait_for_analysis()
type(bridge._machine).is_connecting = False  # As on a slow link, the ordinary turn ends amid the handshake.
libc = ctypes.PyDLL(None)  # Its calls hold the GIL.
for step in range(100):
    libc.write(1, b"ready\\n", 6)
    libc.usleep(700_000)
    libc.getchar()
    bridge.put({"u": np.full(4, step)}, wait=False)
"""


def test_one_put_reaches_the_new_primary_and_sends_it_what_the_old_one_lost(stack):
    cluster = stack.enter_context(tailrace.LocalCluster(workers=3))
    client = stack.enter_context(tailrace.Client(cluster.address))
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    rank = stack.enter_context(subprocess.Popen([sys.executable, "-c", RANK, cluster.address], **pipes))
    stack.callback(rank.kill)
    results = client.submit({"sum": client.array("u").sum(axis=1)}).results("sum", timeout=30)
    rank.stdout.readline()

    def put():
        rank.stdin.write(b"x")
        rank.stdin.flush()
        rank.stdout.readline()

    for step in range(2):
        put()
        assert next(results).value == 4 * step
    (address,) = (worker.address for worker in client.status().workers if worker.ranks)
    primary = next(worker for worker in cluster.workers if worker.address == address)
    os.kill(primary.pids[0], signal.SIGSTOP)  # So the next step's piece dies with it.
    put()
    primary.kill()
    eventually(lambda: [worker.state for worker in client.status().workers] == ["serving"] * 2, "a failover")
    put()
    assert [next(results).value for _ in range(2)] == [8, 12]
