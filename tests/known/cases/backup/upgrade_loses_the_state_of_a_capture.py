"""A capture of `u - time_average(u)` loses the average that 0.4.0 has saved.

The reason is "its state was made from , and the run has float64[8]". In the control the average is in the
trigger. Needs PYTHON_040.
"""

import os
from pathlib import Path

from common import CONTROL, run, start
from extra import Cluster, batch_job, rows

RECIPE = """
import tailrace

def analyses(arrays):
    u = arrays["u"]
    fluctuation = u - tailrace.time_average(u)
    return {"event": tailrace.capture(%s, when=%s[:, 0] > 100)}
"""
OLD_RANK = "import sys, extra\nwith extra.rank(sys.argv[1]) as bridge:\n    extra.put(bridge, range(10))"


def case(folder):
    (folder / "edge.py").write_text(RECIPE % (("u", "fluctuation") if CONTROL else ("fluctuation", "u")))
    with Cluster(folder, python=os.environ["PYTHON_040"]) as cluster:
        recorder = cluster.keep()
        rank = start(cluster.python, "-B", "-c", OLD_RANK, cluster.address, cwd=Path(__file__).parent)
        assert (rank.wait(100), recorder.wait(60)) == (0, 0)
    batch_job(folder, 10, 11)
    _, _, since, reason = rows(folder / "kept", "event")[10]
    return since == 0, "a state since step 0", f"since step {since}: {reason}"


run(case)
