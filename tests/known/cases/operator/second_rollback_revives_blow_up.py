"""A second rollback brings the abandoned, blown-up run back, with no `reason`.

The time step follows a schedule: 1 up to step 22, and 0.5 from there. Run A blows up at step 15, and is
stopped at 34. Run B goes back to step 10, and reaches 50. The simulation is then restarted from B's
checkpoint at 30. campaigns.md: "the abandoned run stays superseded". B's own time step leads exactly to
the restart's first time, so nothing speaks against it. In the control the time step is always 1.
"""

import time

import numpy as np
from common import CONTROL, run
from extra import SUM, Cluster, rank, rows


def batch_job(folder, first, stop, blows_up_at=np.inf):
    with Cluster(folder) as cluster:
        recorder = cluster.keep()
        with rank(cluster.address, first) as bridge:
            for step in range(first, stop):
                now = float(step) if CONTROL or step <= 22 else 22 + (step - 22) / 2
                u = np.full(8, 1e9 if step >= blows_up_at else float(step))
                assert bridge.put({"u": u}, now, checkpoint=step % 10 == 9).wait(20) == "accepted"
                time.sleep(1 if step % 10 == 9 else 0.02)
        assert recorder.wait(60) == 0


def case(folder):
    (folder / "edge.py").write_text(SUM)
    batch_job(folder, 0, 35, blows_up_at=15)
    batch_job(folder, 10, 50)
    batch_job(folder, 30, 32)
    found = rows(folder / "kept", "sum")
    return (
        found[30][1] == sum(range(31)),
        f"{sum(range(31))} at step 30",
        f"{found[30]}, and at step 20 {found[20]}",
    )


run(case)
