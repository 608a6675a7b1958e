"""Moving a recording to a new directory in mid-run erases its states, if the ranks have just redistributed.

`submit --keep NEW --replace` carries the states on in mid-run. But between a `redistribute` and the next
put, the run is taken for one that has not begun. In the control the ranks only pause there.
"""

import subprocess
import time

import numpy as np
from common import CONTROL, TAILRACE, bridge_of, local_cluster, read, run, start, until

import tailrace

RECIPE = """import tailrace
def analyses(arrays):
    return {"count": tailrace.scan(lambda total, now: (total + now,) * 2, 0, arrays["u"][:, 0])}
"""


def case(folder):
    cluster, client = local_cluster()
    (folder / "count.py").write_text(RECIPE)
    submit = [*TAILRACE, "submit", cluster.address, folder / "count.py", "--name", "count", "--keep"]
    start(*submit, folder / "small", stdout=subprocess.DEVNULL)
    assert until(client.jobs)
    old, bridge = client.job("count"), bridge_of(cluster.address)

    def put(steps):
        assert bridge.wait_for_analysis(30)
        for _ in range(steps):
            bridge.put({"u": np.ones(8, "int64")})
            time.sleep(0.1)

    put(20)
    if not CONTROL:
        bridge.redistribute({"u": tailrace.Block((8,), (0,), (8,), "int64")})
    start(*submit, folder / "large", "--replace", stdout=subprocess.DEVNULL)  # The solver computes meanwhile.
    assert until(lambda: client.job("count").id != old.id)
    time.sleep(2)
    put(80)
    bridge.close()
    results = read(client.job("count"), "count", timeout=3)
    last, reasons = results[99], {result.reason for result in results.values()}
    return last.since == 0, "a count since step 0", f"{last.value} since step {last.since}, with {reasons=}"


run(case)
