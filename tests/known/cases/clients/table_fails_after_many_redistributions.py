"""An analyst calls `results(...).to_xarray()` on a dict's job as the run begins. It redistributes 39 times.

X3: results go on through redistributions. This reader keeps up, so it must get a table of all 80 steps.
The control redistributes 9 times.
"""

from common import CONTROL, local_cluster, run
from extra import Rank

import tailrace


def case(folder):
    cluster, client = local_cluster()
    rank = Rank(cluster)
    job = client.submit({"sum": client.array("u", timeout=60).sum(axis=1)})
    rank.begin(f"put(80, 0.01, leg={8 if CONTROL else 2}); bridge.close()")
    try:
        got = job.results("sum", timeout=60).to_xarray().sizes["step"]
    except tailrace.ClusterError as error:
        got = repr(error)
    rank.finish()
    return got == 80, "80 rows", got


run(case)
