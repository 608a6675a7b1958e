"""With a full disk, a `redistribute` stops every analysis, alerts included, until there is room again.

The contact file lies in the job's folder, as in the Slurm script, and that file system fills up. No
process fails. operations.md says that failovers and new runs then wait, but a redistribution is neither:
"The run goes on, with its jobs". The control fills the disk too, and does not redistribute. Needs root,
for a tmpfs in its own namespace.
"""

import contextlib
import time

import numpy as np
from common import CONTROL, cleanup, run
from extra import Cluster, own_namespaces, put, rank, shell

import tailrace

ALERT = 'import tailrace\ndef analyses(arrays):\n    return {"hot": tailrace.alert(arrays["u"], above=100)}\n'


def case(folder):
    shell("ip link set lo up && mkdir small && mount -t tmpfs -o size=1m none small", folder)
    cleanup.callback(shell, "umount -l small", folder)
    (folder / "alert.py").write_text(ALERT)
    with Cluster(folder, contact_folder=folder / "small") as cluster:
        assert cluster.command("submit", "alert.py", "--priority", "1").wait(60) == 0
        bridge = rank(cluster.address)
        put(bridge, range(10), pause=0.5)
        with contextlib.suppress(OSError):
            (folder / "small/output").write_bytes(bytes(2 << 20))
        if not CONTROL:
            bridge.redistribute({"u": tailrace.Block((8,), (0,), (8,), "float64")})
        began = time.monotonic()
        bridge.wait_for_analysis(30)
        waited = time.monotonic() - began
        statuses = [time.sleep(0.5) or bridge.put({"u": np.full(8, 1e9)}).wait(5) for _ in range(20)]
        waits = cleanup.enter_context(tailrace.Client(cluster.address)).status().waiting_for
    got = f"{statuses.count('accepted')}, after a wait of {waited:.0f} s; the cluster waits for {waits!r}"
    return "accepted" in statuses, "the alert to get the 20 further steps", got


own_namespaces()
run(case)
