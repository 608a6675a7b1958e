"""With a `deadline`, one hung worker is never relieved, and every accepted step fails for as long as it
hangs.

Three machines have a worker each. The job has deadline=5. The tasks of one machine then hang, as on a dead
mount. Expected (O8, G8): that worker, "slow for two steps and 8 s, or hung for 10 s", loses its work. At
most a few steps fail, and then the results are `ok` again. The control has the same fault, and no
deadline.
"""

import contextlib
import os
import time

import numpy as np
from common import CONTROL, bridge_of, run, running_sum, until
from extra import Cluster, Simulation


def case(folder):
    cluster = Cluster(folder)
    for number in range(3):
        os.environ["NODE"] = f"node{number}"
        cluster.worker(f"node{number}")
    os.environ["NODE"] = "login"
    cluster.wait_until_serving(3)
    marks = str(folder)

    def through_the_mount(block):
        for _ in range(3000):
            if not os.path.exists(f"{marks}/dead.{os.environ['NODE']}"):
                break
            time.sleep(0.1)
        return block

    bridges = [bridge_of(cluster.address, 8, rank, 6) for rank in range(6)]
    u = cluster.client.array("u").map_blocks(through_the_mount, dtype="int64")
    job = cluster.client.submit({"total": running_sum(u)}, deadline=None if CONTROL else 5)
    simulation = Simulation(bridges, 1, lambda step: np.full(8, step))
    assert until(lambda: len(simulation.accepted()) > 12)
    (folder / "dead.node1").touch()
    began, failed, expected = time.monotonic(), 0, "the hung worker to be relieved, and `ok` results again"
    with contextlib.suppress(TimeoutError):
        for result in job.results("total", start=len(simulation.receipts) + 1, timeout=60):
            if result.status == "ok":
                return (
                    True,
                    expected,
                    f"that after {time.monotonic() - began:.0f} s, with {failed} failed steps",
                )
            failed += result.status == "failed"
            if time.monotonic() - began > 75:
                break
    relieved = cluster.log().count("is slow or hangs")
    return (
        False,
        expected,
        f"no `ok` result in 75 s, {failed} accepted steps failed, and {relieved} workers relieved",
    )


run(case)
