"""A dict's analysis cannot be built for one leg, since a file is away. Its steps in that leg are `failed`.

A failed step leaves a state unchanged, so the sum must go on in the next leg (G7, X3, language.md). In the
control the file stays.
"""

import numpy as np
from common import CONTROL, bridge_of, local_cluster, read, run, running_sum

import tailrace


def case(folder):
    (path := folder / "gain.txt").write_text("1")
    cluster, client = local_cluster()
    bridge = bridge_of(cluster.address)
    heat = client.array("u", timeout=60).map(lambda u: int(path.read_text()) * u)
    job = client.submit({"sum": running_sum(heat)})
    for step in range(7):
        if step == 4 and not CONTROL:
            path.unlink()
        if step == 5:
            path.write_text("1")
        if step in (4, 5):
            bridge.redistribute({"u": tailrace.Block((8,), (0,), (8,), "int64")})
        assert bridge.wait_for_analysis(60)
        assert bridge.put({"u": np.ones(8, "int64")}).wait(30) == "accepted"
    bridge.close()
    used = [result for result in read(job, "sum").values() if result.status == "ok"]
    last, total = used[-1], 8 * len(used)
    got = f"{last.value} at step {last.step}, since {last.since} {last.reason}"
    return (last.step, last.value) == (6, total), f"{total} at step 6, since 0", got


run(case)
