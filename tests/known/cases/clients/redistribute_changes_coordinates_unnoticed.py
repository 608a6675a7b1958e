"""A solver's grid has moved, and it passes the present coordinates to `redistribute` with its new blocks.

simulations.md: "Only the blocks may change". So this must be refused like another shape or type (X2), or
else the results must have the new coordinates. The pulse is at z = 103 from step 2 on. The control keeps
its coordinates.
"""

from common import CONTROL, local_cluster, run
from extra import simulation

SOURCE = """
import sys, numpy as np, tailrace
def declare(start):
    return {"u": tailrace.Block((8,), (0,), (8,), "f8", dims=("z",), coords={"z": start + np.arange(8.0)})}
with tailrace.Bridge(sys.argv[1], rank=0, size=1, arrays=declare(0)) as bridge:
    try:
        for step in range(4):
            if step == 2:
                bridge.redistribute(declare(int(sys.argv[2])))
            assert bridge.wait_for_analysis(60)
            bridge.put({"u": np.eye(8)[3]})
    except ValueError as error:
        print(error)
"""


def case(folder):
    cluster, client = local_cluster()
    solver = simulation(cluster, SOURCE, start := 0 if CONTROL else 100)
    job = client.submit({"u": client.array("u", timeout=60)})
    refusal, expected = (
        solver.communicate(timeout=90)[0].strip(),
        f"the pulse at z = {start + 3}, or a refusal",
    )
    if refusal:
        return not CONTROL, expected, refusal
    last = job.results("u", timeout=60).to_xarray().sel(step=3)
    (place,) = [float(each.idxmax()) for each in last.data_vars.values() if each.notnull().any()]
    return place == start + 3, expected, f"z = {place}"


run(case)
