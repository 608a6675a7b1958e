"""Bug 5546: a later simulation on a machine whose clock is behind gets the running one aborted and refused.

Both have two unnamed ranks. The second starts 5 s after the first's first step, and should just wait. Its
programs put `time.time` back by 30 s, which stands for their machine's clock. In the control they do not.
"""

import sys
import time

from common import CONTROL, run, start, until
from extra import Cluster

RANK = """
import sys, time
address, rank, behind, clock = sys.argv[1], int(sys.argv[2]), float(sys.argv[3]), time.time
time.time = lambda: clock() - behind
import numpy as np, tailrace
bridge = tailrace.Bridge(address, rank=rank, size=2, arrays={"u": tailrace.Block((2,), (rank,), (1,), "f8")})
bridge.wait_for_analysis(60)
while True:
    bridge.put({"u": np.ones(1)})
    time.sleep(0.25)
"""


def case(folder):
    (client := (cluster := Cluster(folder)).client()).submit(lambda arrays: {"u": arrays["u"]})
    command = sys.executable, "-B", "-c", RANK, cluster.address
    for rank in 0, 1:
        start(*command, rank, 0)
    assert until(lambda: (status := client.status().run) and status.step > 20)
    for rank in 0, 1:
        start(*command, rank, 0 if CONTROL else 30)
    time.sleep(15)
    status = client.status().run
    return status.state == "running", "the first simulation to go on", f"{status.state}: {status.reason}"


run(case)
