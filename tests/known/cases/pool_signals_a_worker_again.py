"""All processes of a pool's only machine get one SIGTERM, and another machine joins 5 s later.

Expected: the member moves there with its state. In the control only the agent gets the signal.
"""

import ctypes
import signal
import sys
import time

import psutil
from common import CONTROL, cleanup, processes_of, run, start, until
from extra import Rank, np, tailrace, total

from tests.promises.harness.processes import send

PR_SET_CHILD_SUBREAPER = 36


def running_sum(arrays):
    return {"sum": total(arrays["u"][:, 0])}


def case(folder):
    def agent(name):
        options = "--places", 2, "--memory-limit", "1GB", "--machine", name
        return start(sys.executable, "-m", "tailrace", "pool", pool.address, *options)

    def put():
        return member.put({"u": np.ones(8)}, settle=0.5)

    # A pool's clusters outlive its commands. As this process' children, they still end with the case.
    ctypes.CDLL(None).prctl(PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0)
    cleanup.callback(lambda: send(signal.SIGKILL, processes_of([psutil.Process()])[1:]))
    pool = cleanup.enter_context(tailrace.Pool(folder / "scan"))
    pool.submit(running_sum, "flux")
    first, member = agent("m1"), Rank(pool.address, simulation="a")
    member.play(range(10), lambda _: {"u": np.ones(8)})
    send(signal.SIGTERM, [first.pid] if CONTROL else processes_of([first]))
    time.sleep(5)
    agent("m2")
    first.wait(60)
    assert until(lambda: put() == "accepted")
    member.close()
    accepted = [step for step, status in member.statuses().items() if status == "accepted"]
    last = next(pool.client("a").job("flux").results("sum", start=accepted[-1], timeout=30))
    return last.value == len(accepted), f"a sum of {len(accepted)} steps", f"{last.value} ({last.reason})"


run(case)
