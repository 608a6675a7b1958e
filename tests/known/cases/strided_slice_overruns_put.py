"""A job reads 192 MB of a plain array of 3 x 3 tensors, as `f[..., ::2, ::2]`, under the default put_timeout.

In the control it reads as many bytes in one run. The times are the CPU time of the thread that puts.
"""

import time

import numpy as np
from common import CONTROL, cleanup, run

import tailrace

SHAPE = (24_000_000, 3, 3)


def case(folder):
    cluster = cleanup.enter_context(tailrace.LocalCluster(2, "4GB"))
    client = cleanup.enter_context(tailrace.Client(cluster.address))
    arrays = {"f": tailrace.Block(SHAPE, (0, 0, 0), SHAPE, "i2")}
    bridge = cleanup.enter_context(tailrace.Bridge(cluster.address, rank=0, size=1, arrays=arrays))
    f = client.array("f", timeout=60)
    part = f[:, :10_666_666] if CONTROL else f[..., ::2, ::2]
    expected = "a refusal, or puts within 0.2 s"
    try:
        client.submit({"peak": part.max(axis=(1, 2, 3))})
    except tailrace.JobRefused as refusal:
        return "put_timeout" in str(refusal), expected, refusal
    field, times_s = np.ones(SHAPE, "i2"), []
    for _ in range(4):
        assert bridge.wait_for_analysis(60)
        began = time.thread_time()
        bridge.put({"f": field}, wait=False)
        times_s.append(round(time.thread_time() - began, 3))
    return min(times_s) <= 0.2, expected, times_s


run(case)
