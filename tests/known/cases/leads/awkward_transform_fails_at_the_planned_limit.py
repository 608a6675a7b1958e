"""The transform of a long line of awkward length fails every step at its planned limit.

Two ranks put a field of (2, 4_000_037) float32 to two workers, at the limit that `tailrace plan` names.
The control has a length of 4,000,000.
"""

import json
import subprocess

import numpy as np
from common import CONTROL, TAILRACE, read, run
from extra import Cluster

import tailrace

SHAPE, DTYPE, STEPS = (2, 4_000_000 if CONTROL else 4_000_037), "float32", 2
RECIPE = """
import numpy as np, tailrace
def analyses(arrays):
    u = arrays["u"]
    return {"a": abs(np.fft.rfft(u)).max(axis=(1, 2))}
"""


def planned_limit(recipe):
    whole = "x".join(map(str, SHAPE))
    options = f"--array u={DTYPE}:{whole} --ranks 2 --workers 2 --machines 2"
    words = [*TAILRACE, "plan", "--json", str(recipe), *options.split(), "--put-timeout", "5"]
    return json.loads(subprocess.check_output(words))["needs"]["memory_limit_bytes"]


def case(folder):
    (folder / "recipe.py").write_text(RECIPE)
    limit = planned_limit(folder / "recipe.py")
    cluster = Cluster(folder, 2, str(limit))
    exec(RECIPE, space := {"__name__": "__main__"})
    job = cluster.client().submit(space["analyses"], name="job")
    size, bridges = (SHAPE[0] // 2, *SHAPE[1:]), []
    for rank in range(2):
        box = SHAPE, (rank * size[0], 0), size
        arrays = {"u": tailrace.Block(*box, DTYPE)}
        bridges.append(tailrace.Bridge(cluster.address, rank=rank, size=2, arrays=arrays, put_timeout=5))
    data = {"u": np.random.default_rng(0).random(size, DTYPE)}
    for step in range(STEPS):
        assert all(bridge.wait_for_analysis(60) for bridge in bridges), "no job"
        receipts = [bridge.put(data, time=float(step)) for bridge in bridges]
        [receipt.wait(60) for receipt in receipts]
        assert all(receipt.status == "accepted" for receipt in receipts)
    [bridge.close() for bridge in bridges]
    results = read(job.runs()[0], "a", 60)
    assert len(results) == STEPS, results
    failed = {step: each.reason for step, each in results.items() if each.status not in ("ok", "warmup")}
    return not failed, f"no accepted step to fail at {limit / 1e6:.0f} MB", failed or "none"


run(case)
