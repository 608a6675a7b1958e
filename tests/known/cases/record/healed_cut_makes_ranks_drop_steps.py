"""One of two workers is cut off for 8 s, and the ranks redistribute meanwhile. This happens up to four times.

No rank dies, so every step must end as accepted or skipped (S4, F1), and every accepted step must be
analysed (B1, G1). The control has the same cut, and does not redistribute.
"""

import collections
import time

import numpy as np
from common import CONTROL, TAILRACE, bridge_of, cleanup, run, start, until
from extra import NEAR, cut, enter_own_network, far_machine, heal

import tailrace

RANKS = 4


def analyses(arrays):
    return {"rise": abs(arrays["u"] - arrays["u"].lag(1)).max(axis=1)}


def case(folder):
    there, address, n = far_machine(), str(folder / "contact.json"), 100_000
    start(*TAILRACE, "scheduler", "--host", NEAR, "--contact-file", address)
    start(*TAILRACE, "worker", address, "--machine", "near", "--memory-limit", "1GB")
    start(*there, *TAILRACE, "worker", address, "--machine", "far", "--memory-limit", "1GB")
    client = cleanup.enter_context(tailrace.Client(address))
    assert until(lambda: len(client.status().workers) == 2)
    job = client.submit(analyses, name="growth")
    bridges, receipts = [bridge_of(address, n, rank, RANKS) for rank in range(RANKS)], []

    def simulate(until_s):
        assert all(bridge.wait_for_analysis(60) for bridge in bridges)
        while time.monotonic() < until_s:
            receipts.append([bridge.put({"u": np.full(n, len(receipts))}) for bridge in bridges])
            time.sleep(0.3)

    for _ in range(4):
        assert until(lambda: client.status().state == "healthy")
        simulate(time.monotonic() + 4)
        cut(there)
        began = time.monotonic()
        simulate(began + 4)
        for rank, bridge in enumerate([] if CONTROL else bridges):
            bridge.redistribute({"u": tailrace.Block((RANKS * n,), (rank * n,), (n,), "int64")})
        simulate(began + 8)
        heal(there)
        simulate(began + 16)
        if any(receipt.status == "pending" for step in receipts[:-15] for receipt in step):
            break
    simulate(time.monotonic() + 7)
    undelivered = sorted({step for bridge in bridges for step in bridge.close().undelivered})
    reader = job.results("rise", timeout=30)
    results = [next(reader) for _ in receipts]
    lost = [result.step for result in results if result.status == "lost"]
    accepted = [step for step in lost if all(receipt.status == "accepted" for receipt in receipts[step])]
    print(collections.Counter((result.status, result.reason) for result in results))
    return (
        not (lost or undelivered),
        "no step lost or undelivered",
        f"lost: {lost}, of which every rank was told accepted: {accepted}. Pending for good: {undelivered}",
    )


enter_own_network()
run(case)
