"""A lag takes an older step for one of a leg in which its analysis could not be built, and so has `failed`.

language.md#time: "A step that failed or was lost counts, and a lag that lacks its value is `warmup`."
The control leaves the file of the `map` as it is.
"""

import numpy as np
from common import CONTROL, bridge_of, local_cluster, run

import tailrace


def case(folder):
    (path := folder / "gain.txt").write_text("1")

    def analyses(arrays):
        x = arrays["u"].map(lambda step: int(path.read_text()) * step[0])
        return {"rise": x - x.lag(1)}

    cluster, client = local_cluster()
    jobs = {"recipe": client.submit(analyses, name="recipe")}
    bridge = bridge_of(cluster.address)
    jobs["dict"] = client.submit(analyses(client.arrays()), name="dict")
    for step in range(6):
        if step in (2, 4):
            path.write_text("100" if step == 2 and not CONTROL else "1")
            bridge.redistribute({"u": tailrace.Block((8,), (0,), (8,), "int64")})
        assert bridge.wait_for_analysis(20)
        bridge.put({"u": np.full(8, step, "int64")}).wait(20)
    bridge.close()
    got = {}
    for name, job in jobs.items():
        table = job.results("rise", timeout=30).to_pandas()
        got[name] = [row.value if row.status == "ok" else row.status for row in table.itertuples()]
    return all(row[4] in (1, "warmup") for row in got.values()), "1 or warmup at step 4", got


run(case)
