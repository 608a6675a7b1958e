"""While a replacement has yet to compile, a `redistribute` ends the job that it is to replace.

The new recipe hangs as it compiles, as on a dead mount. The old alert rightly goes on, until the ranks
redistribute. From then on it has no result, though they wait for the analysis. The control has one leg.
"""

import contextlib
import threading
import time

import numpy as np
from common import CONTROL, bridge_of, local_cluster, read, run

import tailrace


def alert(arrays):
    return {"hot": tailrace.alert(arrays["u"], above=60)}


def hanging(arrays):
    time.sleep(600)
    return alert(arrays)


def case(folder):
    cluster, client = local_cluster()
    old = client.submit(alert, name="safety", priority=1)
    client.submit(lambda arrays: {"mean": arrays["u"].mean(axis=1)}, name="mean")
    bridge, receipts, waited = bridge_of(cluster.address), [], 0
    assert bridge.wait_for_analysis(30)

    def replace():
        with contextlib.suppress(Exception):
            client.submit(hanging, name="safety", priority=1, replace=True)

    for step in range(100):
        if step == 10:
            threading.Thread(target=replace, daemon=True).start()
        if step == 50 and not CONTROL:
            bridge.redistribute({"u": tailrace.Block((8,), (0,), (8,), "int64")})
            began = time.monotonic()
            assert bridge.wait_for_analysis(45)
            waited = round(time.monotonic() - began)
        receipts.append(bridge.put({"u": np.full(8, step)}))
        time.sleep(0.05)
    bridge.close()
    results = read(old, "hot", timeout=3)
    absent = [each.step for each in receipts if each.status == "accepted" and each.step not in results]
    got = f"none for {len(absent)} accepted steps {absent[:1] + absent[-1:]}, after a wait of {waited} s"
    return not absent, "the old alert's result for every step", got


run(case)
