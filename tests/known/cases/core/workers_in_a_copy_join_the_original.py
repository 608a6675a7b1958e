"""Workers that are started in a copy of a living cluster's folder, before its scheduler, serve the original.

The folder is copied. In the copy two workers are started, and then a scheduler. Expected (C1, operations.md):
commands start in any order, and the copy has a cluster of its own. The control starts the scheduler first.
"""

import time

from common import CONTROL, cleanup, run, until
from extra import Cluster, shell

import tailrace


def case(folder):
    (own := folder / "production").mkdir()
    cluster = Cluster(own)
    for number in range(2):
        cluster.worker(f"node{number}")
    cluster.wait_until_serving(2)
    shell(f"cp -a {own} {(copy := folder / 'trial')}")
    if CONTROL:
        trial = Cluster(copy)
        assert until(lambda: str(copy) in trial.address.read_text())
    for name in ("trial0", "trial1"):
        cluster.command(name, "worker", copy / "contact.json", "--machine", name, "--memory-limit", "1GB")
    if not CONTROL:
        until(lambda: cluster.log().count("worker: listening") == 4, 15)
        trial = Cluster(copy)
    time.sleep(15)
    clients = [cleanup.enter_context(tailrace.Client(each.address)) for each in (cluster, trial)]
    got = [sorted(worker.machine for worker in client.status().workers) for client in clients]
    return got == [["node0", "node1"], ["trial0", "trial1"]], "two workers in each cluster", got


run(case)
