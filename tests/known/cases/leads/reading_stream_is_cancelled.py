"""For 40 s a stream's reader cannot reach the scheduler. It goes on reading each step from the workers, on
time.

T1, G8: one partition ends no stream. T4 cancels only for a reader that "is silent for 30 s", and this one
confirms every step to the workers. In the control the cut lasts 20 s. It needs root.
"""

import threading
import time

from common import CONTROL, run
from extra import Cluster, Network, Rank, np, tailrace


def case(folder):
    cluster = Cluster(folder, 0, network=network)
    for name in "a", "b":
        cluster.workers.append(
            cluster.start("worker", cluster.address, "--memory-limit", "1GB", "--machine", name, machine=name)
        )
    client, rank = cluster.client(), Rank(cluster.address, on=network.on("solver"))
    stream, seen = client.stream({"u": client.array("u", 60)}, timeout=60), []

    def simulate():
        rank.wait_for_analysis(60)
        for step in range(110):
            step == 10 and network.cut("m0", "here")
            step == (50 if CONTROL else 90) and network.heal("m0")
            rank.put({"u": np.ones(8)}, settle=0), time.sleep(0.5)
        rank.close()

    threading.Thread(target=simulate, daemon=True).start()
    try:
        seen.extend(each.status for each in stream)
    except (tailrace.ClusterError, TimeoutError) as error:
        return False, "110 steps", f"{seen.count('ok')} ok, and then {error!r}"
    return len(seen) == 110, "110 steps", f"{len(seen)}, with {seen.count('ok')} ok"


network = Network()
run(case)
