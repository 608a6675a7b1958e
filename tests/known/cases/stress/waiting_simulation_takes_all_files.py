"""A second simulation that only waits for its turn must not keep the first one's alert from its readers (S11,
G8).

Two workers run with `ulimit -n 256`, which they accept. A small run feeds an alert. A simulation of 700
ranks then starts, and waits. After that `tailrace watch` should still print the alert. The control leaves
the second one out.
"""

import os
import sys
import time

import numpy as np
from common import CONTROL, bridge_of, run, start, stepping, until
from extra import Cluster

import tailrace

SECOND = """
import resource, sys, time, tailrace
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
blocks = [tailrace.Block((700,), (n,), (1,), "f8") for n in range(700)]
bridges = [tailrace.Bridge(sys.argv[1], rank=n, size=700, arrays={"v": blocks[n]}) for n in range(700)]
time.sleep(100)
"""


def case(folder):
    cluster = Cluster(folder, 2, "600MB", machines=True, before=["prlimit", "--nofile=256"])
    bridge = bridge_of(cluster.address, dtype="f8")
    cluster.client.submit(
        {"alert": tailrace.alert(cluster.client.array("u"), above=50)}, name="safety", priority=1
    )
    assert bridge.wait_for_analysis()
    with stepping(bridge, 0.2, lambda step: np.full(8, float(step))) as receipts:
        if not CONTROL:
            start(
                sys.executable,
                "-c",
                SECOND,
                cluster.address,
                env={**os.environ, "TAILRACE_SIMULATION": "second"},
            )
        time.sleep(15)
        for n in range(4):
            cluster.launch(f"watch{n}", "watch", cluster.address, "safety", "--json")

        def told():
            return sum('"fired": true' in cluster.logs(f"watch{n}") for n in range(4))

        until(lambda: told() == 4, 25)
        readers, accepted = told(), [each.status for each in receipts[-60:-10]].count("accepted")
    got = f"{readers}, with {accepted} of the last 50 steps accepted and {cluster.logs().count('Traceback')} tracebacks"  # noqa: E501
    return readers == 4, "4 readers to see the alert within 25 s", got


run(case)
