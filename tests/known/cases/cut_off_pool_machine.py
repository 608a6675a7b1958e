"""One of a pool's two machines is cut off from the network, and still reaches the folder. It needs root.

A new member is to be served by the other, which has room. In the control that machine is killed.
"""

import ctypes
import signal
import sys

import psutil
from common import CONTROL, cleanup, processes_of, run, start, until
from extra import Network, Rank, tailrace, total

from tests.promises.harness.processes import send

MACHINES = ["m1", "m2"]
PR_SET_CHILD_SUBREAPER = 36


def running_sum(arrays):
    return {"sum": total(arrays["u"][:, 0])}


def case(folder):
    # A pool's clusters outlive its commands. As this process' children, they still end with the case.
    ctypes.CDLL(None).prctl(PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0)
    cleanup.callback(lambda: send(signal.SIGKILL, processes_of([psutil.Process()])[1:]))
    pool = cleanup.enter_context(tailrace.Pool(folder / "scan"))
    pool.submit(running_sum, "flux", keep=folder / "kept")
    words = sys.executable, "-m", "tailrace", "pool", pool.address, "--interface", "e0", "--places", 2
    agents = [
        start(*network.on(name), *words, "--memory-limit", "1GB", "--machine", name) for name in MACHINES
    ]
    assert until(lambda: len(pool.machines()) == len(MACHINES))
    network.cut("m1", "m2", "here")
    if CONTROL:
        send(signal.SIGKILL, processes_of(agents[:1]))
    is_served = Rank(pool.address, simulation="a").wait_for_analysis(45)
    return is_served, "an analysis within 45 s", is_served


network = Network()
run(case)
