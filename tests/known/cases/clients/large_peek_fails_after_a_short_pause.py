"""An analyst's process is paused for 8 s (as by Ctrl-Z, or a stalled tunnel) while it downloads a large peek.

R4 and P1: a peek returns the value, and a call gives up only after 60 s without the cluster. A small peek
is submitted again after such a pause. The control does not pause.
"""

import signal
import time

import psutil
from common import CONTROL, local_cluster, run
from extra import simulation

SOLVER = """
import sys, time, numpy as np, tailrace
u = np.ones(12_000_000)
with tailrace.Bridge(sys.argv[1], rank=0, size=1, arrays={"u": tailrace.Block(u.shape, (0,), u.shape, "f8")}) as bridge:
    for step in range(200):
        bridge.put({"u": u})
        time.sleep(0.5)
"""  # noqa: E501
ANALYST = """
import sys, tailrace
client = tailrace.Client(sys.argv[1])
u = client.array("u", timeout=60)
client.peek(u[:, :8], timeout=60)
print(flush=True)
input()
try:
    print(client.peek(u, timeout=60).sum())
except tailrace.ClusterError as error:
    print(repr(error))
"""


def case(folder):
    cluster, _ = local_cluster(memory_limit="3GB")
    simulation(cluster, SOLVER)
    analyst = simulation(cluster, ANALYST)
    analyst.stdout.readline()
    memory, end = psutil.Process(analyst.pid).memory_info, time.monotonic() + 30
    before = memory().rss
    print(file=analyst.stdin, flush=True)
    while not CONTROL and memory().rss < before + 15e6:  # Until the download has begun.
        assert time.monotonic() < end
        time.sleep(0.001)
    for number in () if CONTROL else (signal.SIGSTOP, signal.SIGCONT):
        analyst.send_signal(number)
        time.sleep(8 * (number == signal.SIGSTOP))
    got = analyst.communicate(timeout=70)[0].strip()
    return got == "12000000.0", "the array", got


run(case)
