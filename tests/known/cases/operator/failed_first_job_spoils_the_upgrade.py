"""If the first batch job after the upgrade fails before its first step, the second loses a state of 0.6.0.

The recipe uses a helper on PYTHONPATH, and looks a number up in it, which fills the helper's memo. The
changelog keeps such a recipe's state, as the control shows. Here one batch job comes between, whose
simulation never starts, as when it has yet to be compiled again. Needs PYTHON_060.
"""

import os
from pathlib import Path

from common import CONTROL, run, start
from extra import Cluster, batch_job, rows

HELPER = """
_MEMO = {}

def factor(n):
    if n not in _MEMO:
        _MEMO[n] = n / 8
    return _MEMO[n]

def scaled(u):
    return u[0] * factor(len(u))
"""
RECIPE = """
import lab, tailrace

LEVEL = 1000 * lab.factor(8)

def analyses(arrays):
    now = arrays["u"].apply(lab.scaled, shape=(), dtype=float)
    return {"sum": tailrace.scan(lambda total, x: (total + x,) * 2, 0.0, now), "hot": tailrace.alert(now, LEVEL)}
"""  # noqa: E501
OLD_RANK = "import sys, extra\nwith extra.rank(sys.argv[1]) as bridge:\n    extra.put(bridge, range(10))"


def case(folder):
    (folder / "library").mkdir(), (folder / "library/lab.py").write_text(HELPER)
    os.environ["PYTHONPATH"] = str(folder / "library")
    (folder / "edge.py").write_text(RECIPE)
    with Cluster(folder, python=os.environ["PYTHON_060"]) as cluster:
        recorder = cluster.keep()
        assert (
            start(cluster.python, "-B", "-c", OLD_RANK, cluster.address, cwd=Path(__file__).parent).wait(100)
            == 0
        )
        assert recorder.wait(60) == 0
    if not CONTROL:
        with Cluster(folder) as cluster:
            recorder = cluster.keep()
            recorder.terminate(), recorder.wait(30)
    batch_job(folder, 10, 11)
    found = rows(folder / "kept", "sum")[10]
    return found[1:3] == (55, 0), "55 since step 0", found


run(case)
