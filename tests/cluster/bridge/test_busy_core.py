"""The bound on `put` for a rank that gets little of its core."""

import subprocess
import sys

import pytest

from tests.system import PATIENCE_S

CROWDED_RANK = """
import os, subprocess, sys, time, numpy as np, tailrace
field = np.ones(19_000_000)
block = tailrace.Block(field.shape, (0,), field.shape, float)
with tailrace.Bridge(sys.argv[1], rank=0, size=1, arrays={"x": block}) as bridge:
    assert bridge.wait_for_analysis()
    os.sched_setaffinity(0, {max(os.sched_getaffinity(0))})
    spin = ["sh", "-c", "read _; while kill -0 $PPID; do :; done"]
    busy = [subprocess.Popen(spin, stdin=subprocess.PIPE) for _ in range(60)]
    for process in busy:
        process.stdin.close()
    for _ in range(3):
        began = time.perf_counter()
        bridge.put({"x": field})
        print(time.perf_counter() - began)
    for process in busy:
        process.kill()
"""


@pytest.mark.xfail(strict=False, reason="bug 512")
def test_put_keeps_its_bound_on_a_core_with_60_busy_processes(cluster, client):
    """A fast copy can fit into one turn on the core. The rank's own session spares the other tests."""
    client.submit(lambda arrays: {"sum": arrays["x"].sum(axis=1)})
    command = [sys.executable, "-c", CROWDED_RANK, cluster.address]
    stalls_s = subprocess.check_output(command, start_new_session=True, timeout=PATIENCE_S).split()
    assert max(map(float, stalls_s)) <= 0.2
