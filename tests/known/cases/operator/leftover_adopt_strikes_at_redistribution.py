"""An `--adopt` that stayed in the batch script swaps the state in mid-run, at a redistribution.

campaigns.md: "The option may stay in a batch script. It does nothing at a later checkpoint ... nor at an
earlier one." The first run blew up at step 15, and the script still adopts its `step-19-...`. The
simulation goes back to step 10, and redistributes before step 20. The control redistributes before step
21.
"""

from common import CONTROL, run
from extra import SUM, Cluster, put, rank, rows

import tailrace


def case(folder):
    (folder / "edge.py").write_text(SUM)
    with Cluster(folder) as cluster:
        recorder = cluster.keep()
        with rank(cluster.address) as bridge:
            put(bridge, range(15))
            put(bridge, range(15, 20), base=1e9)
        assert recorder.wait(60) == 0
    (state,) = (folder / "kept/states").glob("step-19-*")
    with Cluster(folder) as cluster:
        recorder = cluster.keep("--adopt", f"sum={state.name}")
        with rank(cluster.address, 10) as bridge:
            put(bridge, range(10, 20 + CONTROL))
            bridge.redistribute({"u": tailrace.Block((8,), (0,), (8,), "float64")})
            assert bridge.wait_for_analysis()
            put(bridge, range(20 + CONTROL, 23))
        assert recorder.wait(60) == 0
    found = rows(folder / "kept", "sum")
    got = (
        f"{found[19][1]} and {found[22][1]}, with the reasons {[row[3] for row in found.values() if row[3]]}"
    )
    return found[22][1] == sum(range(23)), "190 at step 19 and 253 at step 22", got


run(case)
