"""A blown-up run's state comes back in silence if the time step changes in an unrecorded batch job.

The simulation always halves its time step at step 22. A run puts steps 0 to 39, and blows up at 15. The
rollback puts 10 to 19, and 20 to 29 have no cluster. The restart at 30 has the time that both runs had there,
yet it follows the abandoned one (G7, K6). The control keeps one time step.
"""

import time

import numpy as np
from common import CONTROL, run
from extra import SUM, Cluster, rank, rows


def batch_job(folder, first, stop, blows_up=False):
    with Cluster(folder, workers=1) as cluster:
        recorder = cluster.keep()
        with rank(cluster.address, first) as bridge:
            for step in range(first, stop):
                u = np.full(8, 1e6 if blows_up and step >= 15 else 1.0)
                now = float(step) if CONTROL or step < 22 else 22 + (step - 22) / 2
                bridge.put({"u": u}, time=now, checkpoint=step % 10 == 9).wait(20)
                time.sleep(0.7 if step % 10 == 9 else 0.02)
        assert recorder.wait(60) == 0


def case(folder):
    (folder / "edge.py").write_text(SUM)
    batch_job(folder, 0, 40, blows_up=True)
    batch_job(folder, 10, 20)
    batch_job(folder, 30, 32)
    row = rows(folder / "kept", "sum")[30]
    return row[1] < 1e6, "no step of the blown-up run in the sum", row


run(case)
