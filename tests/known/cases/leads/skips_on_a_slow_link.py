"""A rank puts 8 MiB four times a second, to two workers whose links carry 50 Mbit/s. It needs root.

With `sums`, a job reads only a sum that the rank makes, and a lower one that reads the elements joins at step
10. Expected: the higher job skips nothing. In the control the lower job stays away.
With `window`, one job has a window of four steps. Expected: it fills again after the first skip. In the
control the links have no cap.
"""

import os
import sys
import time

import numpy as np
from common import CONTROL, cleanup, read, run

import tailrace

sys.path.insert(0, os.environ["TAILRACE_REPO"])
from tests.promises.harness.network import Network
from tests.promises.harness.unattended import UnattendedSite

SHAPE, STEPS = (64, 32768), 140
HAS_SUMS = "sums" in sys.argv


def case(folder):
    network = cleanup.enter_context(Network())
    network.move_to("analyst")
    limits = {"mbit_s": None if CONTROL and not HAS_SUMS else 50, "memory_limit_bytes": 2 * 10**9}
    site = cleanup.enter_context(UnattendedSite(folder, "ab", network, **limits))
    client = cleanup.enter_context(tailrace.Client(site.address))
    block, field = tailrace.Block(SHAPE, (0, 0), SHAPE, "f4"), np.ones(SHAPE, "f4")
    with tailrace.Bridge(site.address, rank=0, size=1, arrays={"phi": block}) as bridge:
        phi = client.array("phi", timeout=60)
        of_elements = phi.map_blocks(lambda own: own).sum(axis=2)
        watched = phi.sum(axis=2) if HAS_SUMS else of_elements.window(4).sum(axis=1)
        job = client.submit({"watched": watched}, priority=1)
        assert bridge.wait_for_analysis(60)
        for step in range(STEPS):
            if step == 10 and HAS_SUMS and not CONTROL:
                client.submit({"lower": of_elements})
            bridge.put({"phi": field})
            time.sleep(0.25)
    late = [result.status for step, result in read(job, "watched").items() if step >= 20]
    got = f"{late.count('ok')} values and {late.count('skipped')} skips from step 20 on"
    return ("skipped" not in late, "no skip", got) if HAS_SUMS else ("ok" in late, "a value", got)


run(case)
