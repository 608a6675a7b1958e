"""A state of 0.6.0 goes on unnoticed although the upgrade gives its function a module that it used to lack.

0.6.0 did not copy the module of `import_module("model")`, so it took its fallback. It is copied now.
The sum must keep one meaning, or say why not. In the control the workers could always import the module.
Needs PYTHON_060.
"""

import os
from pathlib import Path

from common import CONTROL, run, start
from extra import Cluster, batch_job, rows

RECIPE = """
from importlib import import_module
import tailrace

def mass(u):
    try:
        return import_module("model").mass(u)
    except ImportError:
        return u[0]

def analyses(arrays):
    now = arrays["u"].apply(mass, shape=(), dtype=float)
    return {"sum": tailrace.scan(lambda total, now: (total + now,) * 2, 0.0, now)}
"""
OLD_RANK = "import sys, extra\nwith extra.rank(sys.argv[1]) as bridge:\n    extra.put(bridge, range(10))"


def case(folder):
    if CONTROL:
        os.environ["PYTHONPATH"] = str(folder)
    (folder / "model.py").write_text("def mass(u):\n    return 100 * u[0]\n")
    (folder / "edge.py").write_text(RECIPE)
    with Cluster(folder, python=os.environ["PYTHON_060"]) as cluster:
        recorder = cluster.keep()
        rank = start(cluster.python, "-B", "-c", OLD_RANK, cluster.address, cwd=Path(__file__).parent)
        assert (rank.wait(100), recorder.wait(60)) == (0, 0)
    batch_job(folder, 10, 11)
    found = rows(folder / "kept", "sum")
    _, value, _, reason = found[10]
    return value in (55, 5500) or bool(reason), "55 or 5500, or a reason", found[10]


run(case)
