"""One machine whose mount hangs keeps a recipe, such as a safety alert, out of the whole next run.

Three machines have a worker each. The recipe reads its threshold from a file, and serves a first run. Then
the mount hangs on the one machine that had compiled it, and the simulation restarts. Expected (G8, O8,
K10): another worker compiles the recipe, and the alert watches the new run. In the control the mount hangs
on one of the other machines.
"""

import os

import numpy as np
from common import CONTROL, bridge_of, run, stepping, until
from extra import Cluster

import tailrace

NODES = ["node0", "node1", "node2"]


def case(folder):
    cluster = Cluster(folder)
    for node in NODES:  # Each machine has its own view of the shared file.
        (mount := folder / node).mkdir()
        (mount / "threshold").write_text("5")
        os.environ["MOUNT"] = str(mount)
        cluster.worker(node)
    (mount := folder / "login").mkdir()
    (mount / "threshold").write_text("5")
    os.environ["MOUNT"] = str(mount)
    cluster.wait_until_serving(3)

    def recipe(arrays):
        open(os.environ["MOUNT"] + "/compiled", "w").close()
        with open(os.environ["MOUNT"] + "/threshold") as file:
            return {"alert": tailrace.alert(arrays["u"], above=float(file.read()))}

    job = cluster.client.submit(recipe, name="safety", priority=1)
    with stepping(bridge_of(cluster.address), 0.2, lambda step: np.full(8, step)) as receipts:
        assert until(lambda: sum(each.status == "accepted" for each in receipts) > 5)
    sick = next(node for node in NODES if (folder / node / "compiled").exists() != CONTROL)
    (folder / sick / "threshold").unlink()
    os.mkfifo(folder / sick / "threshold")  # Opening it blocks, as on a dead mount.

    with stepping(
        bridge_of(cluster.address, first_step=len(receipts)), 0.2, lambda step: np.full(8, 9)
    ) as receipts:
        is_served = until(lambda: any(each.status == "accepted" for each in receipts), 90)
        status = cluster.status()
    expected = "the alert to watch the next run within 90 s"
    if is_served:
        return True, expected, "that"
    said = f"the status {status.state!r}, waiting for {status.waiting_for!r}, with job {job.name!r} {status.jobs[-1].state}"  # noqa: E501
    return False, expected, f"all {len(receipts)} steps skipped, and {said}"


run(case)
