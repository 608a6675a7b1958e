"""A module of `import_on_workers` reads its gain as it is imported. That file is edited for the next batch
job.

A redistribution must leave the running jobs and their states as they are (G7, X3). The control edits the file
too, but does not redistribute.
"""

import importlib
import sys

import numpy as np
from common import CONTROL, bridge_of, local_cluster, run, running_sum

import tailrace

MODEL = """
from pathlib import Path
GAIN = int(Path(__file__).with_name("gain.txt").read_text())

def heat(u):
    return GAIN * u
"""


def case(folder):
    (path := folder / "gain.txt").write_text("1")
    (folder / "model.py").write_text(MODEL)
    sys.path.insert(0, str(folder))
    tailrace.import_on_workers(model := importlib.import_module("model"))

    def analyses(arrays):
        return {"sum": running_sum(arrays["u"].apply(model.heat, shape=(8,), dtype="int64"))}

    cluster, client = local_cluster()
    jobs = {"recipe": client.submit(analyses, name="recipe")}
    bridge = bridge_of(cluster.address)
    jobs["dict"] = client.submit(analyses(client.arrays()), name="dict")
    for step in range(6):
        if step == 2:
            for job in jobs.values():
                next(job.results("sum", timeout=30))
            path.write_text("100")
        if step == 4 and not CONTROL:
            bridge.redistribute({"u": tailrace.Block((8,), (0,), (8,), "int64")})
        assert bridge.wait_for_analysis(20)
        bridge.put({"u": np.ones(8, "int64")}).wait(20)
    bridge.close()
    tables = {name: job.results("sum", timeout=30).to_pandas() for name, job in jobs.items()}
    got = {name: table["value"].tolist() for name, table in tables.items()}
    reasons = {name: [*filter(None, table["reason"])] for name, table in tables.items()}
    expected = [8, 16, 24, 32, 40, 48]
    passed = all(
        status == "failed" or value == right
        for table in tables.values()
        for status, value, right in zip(table["status"], table["value"], expected, strict=True)
    )
    return passed, f"{expected} or failed steps", f"{got}, with the reasons {reasons}"


run(case)
