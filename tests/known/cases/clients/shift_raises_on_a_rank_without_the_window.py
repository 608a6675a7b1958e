"""Rank 1 holds no block of the moving field, only its part of a radial profile. All ranks pass the same
shift.

api.md: "A rank that holds none of an array leaves it out", and simulations.md: "tell each put how far the
window has come ... Rank 0's shift counts" (X5). So both ranks must put and close. In the control rank 1's
profile has no axis name, and the same call works.
"""

from common import CONTROL, local_cluster, read, run
from extra import simulation

SOURCE = """
import sys, numpy as np, tailrace
rank = int(sys.argv[2])
arrays = {"profile": tailrace.Block((16,), (8 * rank,), (8,), "f8", dims=("r",) if sys.argv[3] == "1" else None)}
if rank == 0:
    arrays["laser"] = tailrace.Block((8,), (0,), (8,), "f8", dims=("z",), coords={"z": np.arange(8.0)}, moving="z")
with tailrace.Bridge(sys.argv[1], rank=rank, size=2, arrays=arrays) as bridge:
    assert bridge.wait_for_analysis(60)
    bridge.put({name: np.ones(8) for name in arrays}, shift={"z": 0.5})
"""  # noqa: E501


def case(folder):
    cluster, client = local_cluster()
    ranks = [simulation(cluster, SOURCE, rank, int(not CONTROL)) for rank in range(2)]
    job = client.submit({"peak": client.array("laser", timeout=60).max("z")})
    statuses = [each.wait(90) for each in ranks]
    read(job, "peak")
    return statuses == [0, 0], "both ranks to close", f"the statuses {statuses}, {job.ending}: {job.aborted}"


run(case)
