"""The solver holds the GIL between puts, and the ranks are cut off from one of two machines. It needs root.

Expected: no result is 12 s late. In the control the solver releases the GIL.
"""

import ctypes
import sys
import time

from common import CONTROL, run, start
from extra import Cluster, Network, np, tailrace

RANKS, LENGTH, PERIOD_S, STEPS, LAST_BEFORE_CUT, MOST_S = 4, 500_000, 2, 14, 4, 12


def simulate(address, rank):
    arrays = {"u": tailrace.Block((RANKS * LENGTH,), (rank * LENGTH,), (LENGTH,), "f8")}
    solver = (ctypes.CDLL if CONTROL else ctypes.PyDLL)(None).usleep
    with tailrace.Bridge(address, rank=rank, size=RANKS, arrays=arrays, launch="one") as bridge:
        assert bridge.wait_for_analysis(60)
        time.sleep(2)
        for _ in range(STEPS):
            solver(round(1e6 * (PERIOD_S - time.time() % PERIOD_S)))
            bridge.put({"u": np.ones(LENGTH)}, time=time.time(), wait=False)


def recipe(arrays):
    return {"pairs": (arrays["u"][:, 1:] * arrays["u"][:, :-1]).max(axis=1)}


def case(folder):
    cluster = Cluster(folder, 2, network=network)
    job = cluster.client().submit(recipe)
    for rank in range(RANKS):
        start(*network.on("ranks"), sys.executable, *sys.argv, "rank", cluster.address, rank)
    delays_s = []
    for result in job.results("pairs"):
        delays_s.append(round(time.time() - result.time, 1))
        if result.step == LAST_BEFORE_CUT:
            network.cut("m1", "ranks")
        elif result.step == LAST_BEFORE_CUT + 3:
            break
    return max(delays_s) < MOST_S, f"no result over {MOST_S} s late", f"{delays_s} s"


if "rank" in sys.argv:
    simulate(sys.argv[-2], int(sys.argv[-1]))
else:
    network = Network()
    run(case)
