"""One cut between two runs parts four machines into halves. The next simulation reaches only the half without
the scheduler.

G8: "After any single fault the cluster goes on by itself." Expected: the recipe's alert gets steps of that
run within 45 s. In the control the simulation reaches the scheduler's half. With `most`, the scheduler's
machine and two more fall silent during a run, and the last must go on, since an alert lacks no data. In
that control only the first does. It needs root.
"""

import time

from common import CONTROL, run
from extra import Cluster, Network, Rank, np, tailrace, up_to, variant


def case(folder):
    cluster = Cluster(folder, 4, "500MB", network=network)
    job = cluster.client().submit(
        lambda arrays: {f"alert{n}": tailrace.alert(arrays["u"], above=n) for n in range(4)}
    )
    (rank := Rank(cluster.address)).play(range(10))
    if variant("halves", "most") == "halves":
        rank.close(), up_to(job, "alert0", 9)
        for name in "m0", "m1":
            network.cut(name, "m2", "m3")
        for name in ("m2", "m3") if CONTROL else ("m0", "m1"):
            network.cut(name, "here")
        time.sleep(20)
        rank = Rank(cluster.address, first_step=10)
    else:
        for name in ["m0"] if CONTROL else ["m0", "m1", "m2"]:
            network.cut(name, *network.hosts.keys() - {name})
    for _ in range(90):
        rank.put({"u": np.ones(8)}, settle=0), time.sleep(0.5)
    late = sum(status == "accepted" for step, status in rank.statuses().items() if step >= 80)
    return late > 0, "steps to be accepted after 35 s", f"{late} of the last 20"


network = Network()
run(case)
