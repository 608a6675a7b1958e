"""After a stand-in has taken over, replacing the workers as the manual says leaves no scheduler, for good.

The scheduler crashes, a stand-in leads, and the status is `healthy` again. The operator then signals the
old workers and starts new ones (operations.md: "you may signal all old workers before the new ones
start"). Expected (G8, O1, O4): a new worker's stand-in takes over as the old ones leave, and steps go on
being analysed. The control leaves the scheduler alive.
"""

import time

import numpy as np
from common import CONTROL, bridge_of, kill, run, running_sum, until
from extra import Cluster, Simulation


def case(folder):
    cluster = Cluster(folder)
    workers = cluster.worker("node0", "--count", 2)
    cluster.wait_until_serving(2)
    bridge = bridge_of(cluster.address)
    cluster.client.submit({"total": running_sum(cluster.client.array("u"))})
    simulation = Simulation([bridge], 0.2, lambda step: np.full(8, step))
    time.sleep(3)
    if not CONTROL:
        kill(cluster.scheduler)
    for turn in range(1, 6):
        time.sleep(3)
        cluster.wait_until_serving(2)
        old = workers
        old.terminate()
        time.sleep(1)
        workers = cluster.worker(f"node{turn}", "--count", 2)
        assert old.wait(60) == 0
        later = len(simulation.receipts) + 40  # Beyond the steps that were admitted already.
        if not until(lambda: max(simulation.accepted()) > later, 45):  # noqa: B023
            scheduler = "a scheduler" if cluster.status() else "no scheduler"
            got = (
                f"{scheduler} and no new step 45 s after replacement {turn}, whose old workers exited with 0"
            )
            return False, "steps to go on after each replacement of the workers", got
    return True, "steps to go on after each replacement of the workers", "that, 5 times"


run(case)
