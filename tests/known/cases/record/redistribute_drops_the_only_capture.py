"""A job has made one capture, on workers with a quarter more memory than `tailrace plan` asks for.

The ranks then redistribute, to the very same blocks. A running analysis drops a capture only for a later
one, and says so in `dropped` (R3). Jobs go on through a redistribution (X3). So the capture must still be
there. The control does not redistribute.
"""

import json
import runpy
import subprocess

import numpy as np
from common import CONTROL, TAILRACE, bridge_of, local_cluster, run

import tailrace

N = 1 << 20
RECIPE = """
import tailrace
def analyses(arrays):
    u = arrays["u"]
    return {"event": tailrace.capture(u, when=u[:, 0] == 2, after=30)}
"""


def case(folder):
    (recipe := folder / "watch.py").write_text(RECIPE)
    plan = [
        *TAILRACE,
        "plan",
        recipe,
        "--array",
        f"u=float64:{N}",
        "--ranks",
        "1",
        "--workers",
        "2",
        "--json",
    ]
    limit = json.loads(subprocess.check_output(plan))["needs"]["memory_limit_bytes"] * 5 // 4
    cluster, client = local_cluster(2, limit)
    job = client.submit(runpy.run_path(str(recipe))["analyses"], name="watch")
    bridge = bridge_of(cluster.address, N, dtype="float64")
    for step in range(45):
        if step == 40 and not CONTROL:
            bridge.redistribute({"u": tailrace.Block((N,), (0,), (N,), "float64")})
        assert bridge.wait_for_analysis(60)
        receipt = bridge.put({"u": np.full(N, float(step))})
        receipt.wait(30)
        assert receipt.status == "accepted"
    bridge.close()
    results = job.results("event", timeout=30)
    (capture,) = [value for _ in range(45) if (value := next(results).value)]
    try:
        got = capture.read(30)[:, 0].tolist()
    except tailrace.CaptureLost as error:
        got = repr(error)
    return got == list(range(2, 33)), f"the capture's steps 2 to 32, with {limit // 10**6} MB a worker", got


run(case)
