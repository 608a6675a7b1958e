"""A simulation redistributes twice, 10 steps apart, and waits only the second time, as it may (X2).

An alert runs at a higher priority than a recipe that takes 2 s to compile. Steps may be skipped meanwhile,
but each must be reported (B4, G2). A recipe's lag reaches across skips (L3), and goes on with its state
through a redistribution (G7, K4), so the state must take in every accepted step (B1). The control leaves
out the alert.
"""

import time

import numpy as np
from common import CONTROL, bridge_of, local_cluster, run

import tailrace


def analyses(arrays):
    time.sleep(2)
    total = arrays["u"].sum(axis=1)
    return {"count": tailrace.scan(lambda n, rise: (n + 1 + 0 * rise,) * 2, 0, total - total.lag(5))}


def case(folder):
    cluster, client = local_cluster()
    job = client.submit(analyses, name="growth")
    if not CONTROL:
        client.submit(
            lambda arrays: {"hot": tailrace.alert(arrays["u"], above=99)}, name="safety", priority=1
        )
    bridge, receipts = bridge_of(cluster.address), []
    assert bridge.wait_for_analysis(60)
    job.contract  # This waits until the recipe is compiled.  # noqa: B018
    time.sleep(3)

    def put(count):
        for _ in range(count):
            receipts.append(bridge.put({"u": np.full(8, len(receipts))}))
            time.sleep(0.1)

    put(20)
    blocks = {"u": tailrace.Block((8,), (0,), (8,), "int64")}
    bridge.redistribute(blocks)
    put(10)
    bridge.redistribute(blocks)
    assert bridge.wait_for_analysis(60)
    put(20)
    bridge.close()
    results, errors, reader = {}, [], job.results("count", timeout=30)
    for _ in range(60):
        try:
            result = next(reader)
        except tailrace.ResultsMissed as missed:
            errors.append(missed)
            continue
        results[result.step] = result
        if result.step == 49:
            break
    given = [step for step, result in results.items() if result.status != "skipped"]
    assert all(receipts[step].status == "accepted" for step in given) and given[-1] == 49
    silent = [step for step in range(min(results), 50) if step not in results]
    warming = [step for step in given[5:] if results[step].status == "warmup"]
    return (
        not silent and results[49].value == len(given) - 5,
        f"a result for every step, and a state of {len(given) - 5} steps",
        f"none for {silent} ({len(errors)} ResultsMissed), and a state of {results[49].value} steps, "
        f"without the accepted steps {warming}",
    )


run(case)
