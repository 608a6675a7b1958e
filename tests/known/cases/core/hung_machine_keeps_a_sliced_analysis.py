"""An analysis of a part of the domain never leaves a machine whose tasks hang, if most of its ranks lie
there.

Three machines have three workers each, and there are nine ranks. The analysis reads the middle three
ranks. The tasks of one machine then hang, as on a dead mount. That is three workers of nine. Expected (O8,
G8): those workers lose their work after 10 s, and the results go on. In the control the analysis reads all
ranks, with the same fault.
"""

import os
import time
from collections import Counter

import numpy as np
from common import CONTROL, bridge_of, run, until
from extra import Cluster, Simulation


def case(folder):
    cluster = Cluster(folder)
    for number in range(3):
        os.environ["NODE"] = f"node{number}"
        cluster.worker(f"node{number}", "--count", 3)
        cluster.wait_until_serving(3 * number + 3)
    marks = str(folder)

    def through_the_mount(block):
        node = os.environ["NODE"]
        if block.size == 8 and block.max() > 0:
            open(f"{marks}/ran.{node}.{os.getpid()}", "w").close()
        for _ in range(3000):
            if not os.path.exists(f"{marks}/dead.{node}"):
                break
            time.sleep(0.1)
        return block

    bridges = [bridge_of(cluster.address, 8, rank, 9) for rank in range(9)]
    u = cluster.client.array("u")
    part = u if CONTROL else u[:, 24:48]
    job = cluster.client.submit({"sum": part.map_blocks(through_the_mount, dtype="int64").sum(axis=1)})
    simulation = Simulation(bridges, 0.5, lambda step: np.full(8, step + 1))
    assert until(lambda: len(simulation.accepted()) > 20)
    sick = Counter(path.name.split(".")[1] for path in folder.glob("ran.*")).most_common()
    print(sick)
    (folder / f"dead.{sick[0][0]}").touch()
    first, began = len(simulation.receipts) + 1, time.monotonic()
    try:
        next(job.results("sum", start=first, timeout=75))
    except TimeoutError:
        relieved = cluster.log().count("is slow or hangs")
        return (
            False,
            "results to go on after about 12 s",
            f"none within 75 s, and {relieved} workers relieved",
        )
    return True, "results to go on after about 12 s", f"the next after {time.monotonic() - began:.0f} s"


run(case)
