"""One of two machines pauses, three times. Each has two workers. It needs root.

A machine whose pulses have stopped is to be replaced after 0.4 s. Expected: in the best of the pauses, no
alert is over 1.3 s late. In the control there is a third machine.
"""

import threading
import time

from common import CONTROL, processes_of, run, until
from extra import Cluster, Network, np, tailrace

from tests.promises.harness.processes import paused

RANKS, MOST_S = 4, 1.3


def case(folder):
    cluster = Cluster(folder, 0, network=network)
    for machine in ["m0", "m1", "m2"][: 3 if CONTROL else 2]:
        cluster.add_worker(machine), cluster.add_worker(machine)
    client = cluster.client()
    job = client.submit(lambda arrays: {"alert": tailrace.alert(arrays["u"], above=1e9)})
    blocks = [tailrace.Block((8 * RANKS,), (8 * rank,), (8,), "f8") for rank in range(RANKS)]
    bridges = [
        tailrace.Bridge(cluster.address, rank=rank, size=RANKS, arrays={"u": block}, launch="one")
        for rank, block in enumerate(blocks)
    ]
    assert all(bridge.wait_for_analysis(60) for bridge in bridges)
    heard = []

    def listen():
        for result in job.results("alert"):
            heard.append(result.time and time.monotonic() - result.time)

    def play(steps):
        for _ in range(steps):
            now = time.monotonic()
            for bridge in bridges:
                bridge.put({"u": np.zeros(8)}, time=now, wait=False)
            time.sleep(0.1)

    threading.Thread(target=listen, daemon=True).start()
    delays_s = []
    for _ in range(3):
        assert until(lambda: all(worker.state == "serving" for worker in client.status().workers))
        play(40)
        first = len(heard)
        with paused(processes_of(cluster.workers[2:4])):
            play(40)
        assert until(lambda first=first: any(heard[first + 10 :]))
        delays_s.append(round(max(filter(None, heard[first:])), 2))
    return min(delays_s) <= MOST_S, f"no alert later than {MOST_S} s", f"{delays_s} s"


network = Network()
run(case)
