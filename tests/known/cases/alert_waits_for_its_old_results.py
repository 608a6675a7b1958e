"""Two of three machines pause for good: the two that hold the results of an alert, which has no state.

G8: after more than one fault, "only the analyses whose data is missing wait". Each new step is all that an
alert needs. There are three like alerts here, so that one has those holders. Expected: each fires within
45 s of a spike that comes 5 s into the pause. In the control one machine pauses.
"""

import os
import signal
import threading
import time

from common import CONTROL, run
from extra import Cluster, Rank, np, tailrace


def case(folder):
    client, rank = (cluster := Cluster(folder, 3, "500MB")).client(), Rank(cluster.address)
    jobs, heard = (
        [client.submit({"alert": tailrace.alert(client.array("u", 60), above=n + 1)}) for n in range(3)],
        {},
    )

    def listen(n):
        next(each for each in jobs[n].results("alert") if each.status == "ok" and each.value.fired)
        heard[n] = round(time.monotonic() - spike)

    [threading.Thread(target=listen, args=(n,), daemon=True).start() for n in range(3)]
    rank.play(range(20), lambda step: {"u": np.zeros(8)})
    for worker in cluster.workers[2 if CONTROL else 1 :]:
        os.killpg(worker.pid, signal.SIGSTOP)
    for step in range(100):
        spike = time.monotonic() if step <= 10 else spike  # noqa: F821
        rank.put({"u": np.full(8, 100.0 * (step >= 10))}, settle=0), time.sleep(0.5)
    return len(heard) == 3, "three alerts within 45 s", f"{len(heard)}, after {list(heard.values())} s"


run(case)
