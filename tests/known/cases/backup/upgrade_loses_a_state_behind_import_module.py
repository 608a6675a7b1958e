"""A state of b4ebbfcf starts afresh after the upgrade, if its function calls `import_module("model")`.

Nothing has changed, and the module is on the PYTHONPATH. The control has an import statement.
Needs PYTHON_070, which is the Python of b4ebbfcf.
"""

import os
from pathlib import Path

from common import CONTROL, run, start
from extra import Cluster, batch_job, rows

RECIPE = """
from importlib import import_module
import tailrace

def mass(u):
    %s
    return model.mass(u)

def analyses(arrays):
    now = arrays["u"].apply(mass, shape=(), dtype=float)
    return {"sum": tailrace.scan(lambda total, now: (total + now,) * 2, 0.0, now)}
"""
OLD_RANK = "import sys, extra\nwith extra.rank(sys.argv[1]) as bridge:\n    extra.put(bridge, range(10))"


def case(folder):
    os.environ["PYTHONPATH"] = str(folder)
    (folder / "model.py").write_text("def mass(u):\n    return u[0]\n")
    (folder / "edge.py").write_text(
        RECIPE % ("import model" if CONTROL else "model = import_module('model')")
    )
    with Cluster(folder, python=os.environ["PYTHON_070"]) as cluster:
        recorder = cluster.keep()
        rank = start(cluster.python, "-B", "-c", OLD_RANK, cluster.address, cwd=Path(__file__).parent)
        assert (rank.wait(100), recorder.wait(60)) == (0, 0)
    batch_job(folder, 10, 11)
    found = rows(folder / "kept", "sum")
    assert found[9][1] == 45, found[9]
    return found[10][1:3] == (55, 0), "55 since step 0", found[10]


run(case)
