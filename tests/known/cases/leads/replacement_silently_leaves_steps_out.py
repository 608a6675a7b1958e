"""Bug 3162 on real processes, with no fault. A replacement widens the slice of a sum, and falls back on the
state of the run before.

G7, K4: if steps are left out, the first value says so. Expected: a count of all steps from `since` on, or
a `reason`.

By default run 1 blows up at step 10, so that its steps fail up to 99, past two more checkpoints. Run 2
goes back to 10. In the control run 1 ends after step 9.

With `forecast`, run 1 ends there too. The sum takes every 100th step, and the replacement needs a package
that takes 10 s to import. The old job gets step 100 meanwhile. In that control the package loads at once.
"""

import threading
import time

from common import CONTROL, run
from extra import Cluster, Rank, block, install, new_signs, np, total, up_to, variant

IS_FORECAST = variant("rollback", "forecast") == "forecast"
STRIDE, LAST = (100, 200) if IS_FORECAST else (1, 90)
HEAVY = "import os, time\ntime.sleep(float(os.environ.get('IMPORT_S', 0)))\ndef same(x):\n    return x\n"


def narrow(arrays, width=2):
    checked = arrays["u"][::STRIDE].map_blocks(np.asarray_chkfinite, dtype=float)
    return {"count": total(checked)[:, :width].mean(axis=1)}


def case(folder):
    cluster = Cluster(
        folder, PYTHONPATH=install(folder, "heavy", HEAVY), IMPORT_S=str(10 * (IS_FORECAST and not CONTROL))
    )
    import heavy

    def wide(arrays):
        return {"count": narrow(arrays, 7)["count"].apply(heavy.same, shape=(), dtype=float)}

    job, rank = (client := cluster.client()).submit(narrow, name="edge"), Rank(cluster.address)
    steps = range(10 if CONTROL or IS_FORECAST else 100)
    rank.play(steps, lambda step: {"u": np.full(8, 1.0 if step < 10 else np.nan)}, marks=[9, 49, 99])
    rank.close(), up_to(job, "count", steps[::STRIDE][-1])
    rank = Rank(cluster.address, {"u": [block((8,), (0,), (4,)), block((8,), (4,), (4,))]}, first_step=10)
    edit = threading.Thread(target=lambda: client.submit(wide, name="edge", replace=True))
    for step in range(10, LAST + 1):
        step == 15 and edit.start()
        rank.play([step], lambda step: {"u": [np.ones(4)] * 2}), time.sleep(0.15)
    rank.close(), edit.join()
    results = up_to(client.job("edge"), "count", LAST)
    last, reasons = results[LAST], [each.reason for each in results.values() if each.reason]
    wanted = len(range(last.since, LAST + 1, STRIDE))
    got = f"{last.status} {last.value}, from a replacement that began at step {min(results)} with the reasons {reasons}"  # noqa: E501
    return (
        last.value == wanted or bool(reasons or new_signs(last)),
        f"{wanted} steps since {last.since}, or a reason",
        got,
    )


run(case)
