"""A rank puts 8 MiB four times a second, to two workers whose links carry 50 Mbit/s. It needs root.

One job has a window of four steps. Expected: it fills again after the first skip. In the control the links
have no cap.
"""

import time

import numpy as np
from common import CONTROL, cleanup, read, run

import tailrace
from tests.promises.harness.network import Network
from tests.promises.harness.unattended import UnattendedSite

SHAPE, STEPS = (64, 32768), 140


def case(folder):
    network = cleanup.enter_context(Network())
    network.move_to("analyst")
    limits = {"mbit_s": None if CONTROL else 50, "memory_limit_bytes": 2 * 10**9}
    site = cleanup.enter_context(UnattendedSite(folder, "ab", network, **limits))
    client = cleanup.enter_context(tailrace.Client(site.address))
    block, field = tailrace.Block(SHAPE, (0, 0), SHAPE, "f4"), np.ones(SHAPE, "f4")
    with tailrace.Bridge(site.address, rank=0, size=1, arrays={"phi": block}) as bridge:
        phi = client.array("phi", timeout=60)
        of_elements = phi.map_blocks(lambda own: own).sum(axis=2)
        watched = of_elements.window(4).sum(axis=1)
        job = client.submit({"watched": watched}, priority=1)
        assert bridge.wait_for_analysis(60)
        for _ in range(STEPS):
            bridge.put({"phi": field})
            time.sleep(0.25)
    late = [result.status for step, result in read(job, "watched").items() if step >= 20]
    got = f"{late.count('ok')} values and {late.count('skipped')} skips from step 20 on"
    return "ok" in late, "a value", got


run(case)
