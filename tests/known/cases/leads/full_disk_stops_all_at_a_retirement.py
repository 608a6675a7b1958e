"""The file system of the contact file is full, as at a quota. One of three workers is then retired with
SIGTERM.

G8, O4, F1: results go on within a few seconds, as in 0.6.0. With `kill` that worker crashes. It needs
root, for a small file system of its own. In the control there is room.
"""

import contextlib
import time

from common import CONTROL, cleanup, kill, run
from extra import Cluster, Rank, block, np, own_namespaces, shell, tailrace, variant


def case(folder):
    (home := folder / "home").mkdir()
    shell(f"mount -t tmpfs -o size=1m none {home}"), cleanup.callback(shell, f"umount -l {home}")
    client = (cluster := Cluster(home, 3)).client()
    ranks = [Rank(cluster.address, {"u": block((3,), (n,), (1,))}, rank=n, size=3) for n in range(3)]
    client.submit({"alert": tailrace.alert(client.array("u", 60), above=1)})
    assert all(rank.wait_for_analysis(60) for rank in ranks)
    for step in range(90):
        if step == 10:
            with contextlib.suppress(OSError):
                (home / "output").write_bytes(bytes(0 if CONTROL else 2 << 20))
            cluster.workers[2].terminate() if variant("retire", "kill") == "retire" else kill(
                cluster.workers[2]
            )
        [rank.put({"u": np.ones(1)}, settle=0) for rank in ranks], time.sleep(0.5)
    verdicts = [rank.statuses() for rank in ranks]
    late = sum(all(each[step] == "accepted" for each in verdicts) for step in range(50, 85))
    return (
        late > 30,
        "steps to go on",
        f"{late} of the 35 from 20 s on accepted. The status waits for {client.status().waiting_for!r}",
    )


own_namespaces()
run(case)
