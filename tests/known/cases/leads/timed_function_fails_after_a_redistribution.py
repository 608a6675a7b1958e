"""A dict's map times its own work and that of its blocks with one class, which adds up the seconds.

It must go on after a redistribution (B1, X4, U1). In the control only the blocks are timed.
"""

import contextlib
import time

from common import CONTROL, local_cluster, run
from extra import Rank, block, up_to


class Timer:
    seconds = 0.0

    def __enter__(self):
        self.began = time.perf_counter()

    def __exit__(self, *exception):
        Timer.seconds += time.perf_counter() - self.began


def heat(own):
    with Timer():
        return 2 * own


def total_heat(u):
    with contextlib.nullcontext() if CONTROL else Timer():
        return u.map_blocks(heat).sum()


def case(folder):
    cluster, client = local_cluster()
    rank = Rank(cluster.address)
    job = client.submit({"heat": client.array("u").map(total_heat)})
    rank.play([0, 1])
    rank.redistribute({"u": block()})
    rank.play([2, 3])
    rank.close()
    got = [int(x.value) if x.status == "ok" else x.status for x in up_to(job, "heat", 3).values()]
    return got == [0, 16, 32, 48], [0, 16, 32, 48], got


run(case)
