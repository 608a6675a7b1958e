"""At the first restart after the upgrade, a lag still takes the new static array, and nothing says so.

0.6.0 runs the steps 0 to 4. The restart numbers its cells the other way round, so the mass is the same. The
sum of its changes must stay 0, or the value must have a reason. The control keeps the order. Needs
PYTHON_060.
"""

import os
import sys

from common import CONTROL, run, start
from extra import Cluster, rows

RECIPE = """
import tailrace

def add(total, now):
    return total + now, total + now

def analyses(arrays):
    return {"drift": tailrace.scan(add, 0.0, tailrace.derivative(arrays["u"] * arrays["w"]).sum(axis=1))}
"""
RANK = """
import sys, numpy as np, tailrace
first, cells = int(sys.argv[2]), np.arange(8.0)[:: int(sys.argv[3])].copy()
arrays = {name: tailrace.Block((8,), (0,), (8,), "float64", static=name == "w") for name in "uw"}
with tailrace.Bridge(sys.argv[1], rank=0, size=1, arrays=arrays, first_step=first) as bridge:
    assert bridge.wait_for_analysis(60)
    for step in range(first, first + 5):
        data = dict.fromkeys("uw" if step == first else "u", cells)
        bridge.put(data, time=float(step), checkpoint=step % 5 == 4).wait(20)
"""


def case(folder):
    (folder / "edge.py").write_text(RECIPE)
    for python, first, order in (os.environ["PYTHON_060"], 0, 1), (sys.executable, 5, 1 if CONTROL else -1):
        with Cluster(folder, python=python) as cluster:
            recorder = cluster.keep()
            assert start(python, "-c", RANK, cluster.address, first, order).wait(90) == 0
            assert recorder.wait(60) == 0
    found = rows(folder / "kept", "drift")
    return (
        found[9][1] == 0 or "static" in found[5][3],
        "0, or a reason",
        f"{found[5]}, and {found[9]} at step 9",
    )


run(case)
