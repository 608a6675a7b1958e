"""While the contact file's disk is full, submitting a job on a slice stops every analysis. It needs root.

An alert of priority 1 runs. The disk fills, and 6 s later a job of priority 0 is submitted, which reads
two of eight ranks. Expected (G6, operations.md): the alert goes on, as nothing fails and no run begins.
The control submits the same job, and leaves room on the disk.
"""

import contextlib
import threading
import time

import numpy as np
from common import CONTROL, bridge_of, cleanup, run, until
from extra import Cluster, Network, Simulation, shell

import tailrace

Network()
CELLS = 1 << 20


def case(folder):
    shell(f"mount -t tmpfs -o size=1m none {folder}")
    cleanup.callback(shell, f"umount -l {folder}")
    cluster = Cluster(folder)
    for number in range(2):
        cluster.worker(f"node{number}", memory="2GB")
    cluster.wait_until_serving(2)
    bridges = [bridge_of(cluster.address, CELLS, rank, 8) for rank in range(8)]
    u = cluster.client.array("u")
    cluster.client.submit({"alert": tailrace.alert(u[:, ::CELLS], above=1e9)}, name="safety", priority=1)
    simulation = Simulation(bridges, 0.5, lambda step: np.full(CELLS, step))
    assert until(lambda: len(simulation.accepted()) > 5)
    with contextlib.suppress(OSError):
        (folder / "filler").write_bytes(bytes(0 if CONTROL else 2 << 20))
    time.sleep(6)
    parts = [u[:, rank * CELLS : (rank + 1) * CELLS] for rank in (0, 2)]  # One worker has both.
    analyses = {"edge": sum(part.map_blocks(np.sort, dtype="int64").sum(axis=1) for part in parts)}
    threading.Thread(target=cluster.client.submit, args=(analyses,), daemon=True).start()
    time.sleep(5)
    before = len(simulation.accepted())
    time.sleep(15)
    count = len(simulation.accepted()) - before
    return count > 15, "about 30 steps in 15 s", f"{count}, waiting for {cluster.status().waiting_for!r}"


run(case)
