"""The analyst's own module has `rng = np.random.default_rng()`, with no seed, and adds noise to each rank's
block.

Expected (U1, L7): independent noise, as in 0.6.0, or a refusal. Instead the blocks of different workers
get the very same numbers, so the noise in a difference of two probes is exactly 0. The control makes the
generator in the function.
"""

import sys

from common import CONTROL, read, run
from extra import Cluster, Rank, block, np, tailrace

TOOLS = f"""
import numpy as np
rng = np.random.default_rng()

def noisy(block):
    return block + {"np.random.default_rng()" if CONTROL else "rng"}.normal(size=block.shape)
"""


def case(folder):
    (folder / "tools.py").write_text(TOOLS)
    sys.path.insert(0, str(folder))
    import tools

    client = (cluster := Cluster(folder, PYTHONPATH=str(folder))).client()
    ranks = [Rank(cluster.address, {"u": block((8,), (4 * n,), (4,))}, rank=n, size=2) for n in range(2)]
    u = client.array("u", 60)
    try:
        job = client.submit({"noisy": u.map_blocks(tools.noisy, dtype=float)})
    except (TypeError, ValueError, tailrace.JobRefused) as error:
        return not CONTROL, "independent noise or a refusal", repr(error)
    for _ in range(6):
        assert all(rank.wait_for_analysis(60) for rank in ranks)
        [rank.put({"u": np.zeros(4)}, settle=30 * n) for n, rank in enumerate(ranks)]
    [rank.close() for rank in ranks]
    values = [each.value for each in read(job, "noisy").values() if each.status == "ok"]
    same = sum((value[:4] == value[4:]).all() for value in values)
    return (
        not same,
        "independent noise or a refusal",
        f"the same noise on both ranks in {same} of {len(values)} steps",
    )


run(case)
