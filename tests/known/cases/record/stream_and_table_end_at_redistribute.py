"""A second simulation waits for its turn (S11) while the first redistributes every 5 steps.

A stream goes on until its run ends (T1, X4), and `to_pandas()` reads to the end of the run (X3). So both
must reach step 59. The control starts no second simulation.
"""

import os
import sys
import threading

from common import CONTROL, local_cluster, run, start

SOLVER = """
import sys, time, numpy as np, tailrace
blocks = {"u": tailrace.Block((8,), (0,), (8,), "int64")}
with tailrace.Bridge(sys.argv[1], rank=0, size=1, arrays=blocks) as bridge:
    for step in range(60):
        if step % 5 == 0:
            if step:
                bridge.redistribute(blocks)
            bridge.wait_for_analysis(100)
        bridge.put({"u": np.full(8, step)})
        time.sleep(0.2)
"""


def case(folder):
    cluster, client = local_cluster()

    def simulate(name):
        environment = {**os.environ, "TAILRACE_SIMULATION": name}
        return start(sys.executable, "-c", SOLVER, cluster.address, env=environment)

    first = simulate("first")
    stream = client.stream({"u": client.array("u", timeout=60)}, timeout=60)
    job = client.submit(lambda arrays: {"sum": arrays["u"].sum(axis=1)}, name="sums")
    if not CONTROL:
        simulate("second")
    tables = []
    analyst = threading.Thread(target=lambda: tables.append(job.results("sum", timeout=60).to_pandas()))
    analyst.start()
    steps = [result.step for result in stream]
    assert first.wait(90) == 0
    analyst.join(60)
    last = int(tables[0].reset_index()["step"].max())
    return (
        steps[-1] == last == 59,
        "the stream and the table to end at step 59",
        f"a stream that ended at step {steps[-1]} and a table that ended at step {last}, with no error",
    )


run(case)
