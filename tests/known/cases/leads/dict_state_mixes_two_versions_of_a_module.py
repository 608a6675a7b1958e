"""A dict's running sum uses a module of `import_on_workers`, which the analyst edits during the run.

After a redistribution the sum must not hold steps of both versions without a word (G7). The control edits the
module too, but does not redistribute.
"""

import importlib
import sys
import time

import numpy as np
from common import CONTROL, bridge_of, local_cluster, read, run, running_sum

import tailrace


def case(folder):
    (source := folder / "model.py").write_text("def heat(u):\n    return u\n")
    sys.path.insert(0, str(folder))
    tailrace.import_on_workers(model := importlib.import_module("model"))
    cluster, client = local_cluster()
    bridge = bridge_of(cluster.address)
    heat = client.array("u", timeout=60).apply(model.heat, shape=8, dtype="int64")
    job = client.submit({"sum": running_sum(heat)})
    live = job.results("sum", timeout=60)
    for step in range(6):
        if step == 2:
            time.sleep(2)
            source.write_text("def heat(u):\n    return 1000 * u\n")
        if step == 4 and not CONTROL:
            bridge.redistribute({"u": tailrace.Block((8,), (0,), (8,), "int64")})
        assert bridge.wait_for_analysis(60)
        bridge.put({"u": np.ones(8, "int64")})
        next(live)
    bridge.close()
    results = read(job, "sum").values()
    got = [(result.status, result.value and int(result.value), result.since) for result in results]
    mixed = [r for r in results if r.status == "ok" and r.since == 0 and r.value != 8 * (r.step + 1)]
    return not mixed, "sums of 8 to 48, or else a fresh state or failed steps", got


run(case)
