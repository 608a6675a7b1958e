"""A rank's links flip a bit in every 500 kB, so every try of its piece of 2 MB is damaged. It needs root.

Such links must count as cut. Expected: results, or a status that names the rank or the damage as the cause.
In the control no bit is flipped.
"""

import asyncio
import re
import subprocess
import sys
import time
from pathlib import Path

from common import CONTROL, run, start, until
from extra import Cluster, Network, Rank, block, np

from tests.promises.harness import flipping

SHAPE, STEPS, GAP_BYTES = (256, 1024), 60, 500_000


class ByteCountingFlipper:
    passed_bytes = 0

    def __call__(self, data):
        changed, before = bytearray(data), self.passed_bytes
        self.passed_bytes += len(data)
        if self.passed_bytes // GAP_BYTES > before // GAP_BYTES and not CONTROL:
            changed[len(data) // 2] ^= 1
        return changed


def case(folder):
    cluster = Cluster(folder, 3, network=network)
    client = cluster.client()
    job = client.submit(lambda arrays: {"median": np.sort(arrays["u"], axis=2)[:, :, 500].mean(axis=1)})
    start(*network.on("ranks"), sys.executable, *sys.argv, "proxy", folder / "ready")
    assert until((folder / "ready").exists)
    rank = Rank(cluster.address, {"u": block(SHAPE)}, on=network.on("ranks"))
    assert rank.wait_for_analysis(60)
    for _ in range(STEPS):
        rank.put({"u": np.ones(SHAPE)}, settle=0)
        time.sleep(0.5)
    used = [result.step for result in job.results("median").so_far() if result.status == "ok"]
    assert CONTROL or any(worker.damaged_frames for worker in client.status().workers)
    command = sys.executable, "-m", "tailrace", "status", cluster.address
    lines = subprocess.run(command, capture_output=True, text=True).stdout.splitlines()
    sentences = " ".join(line for line in lines if "  " not in line.strip())  # Tables are left out.
    assert sentences
    is_named = re.search(r"damag|cut off|silent|ranks? \d", sentences)
    got = f"{len(used)} results, and the status {sentences!r}"
    return is_named or max(used, default=0) >= STEPS - 10, "results, or the cause", got


if "proxy" in sys.argv:
    flipping.Flipper = ByteCountingFlipper
    asyncio.run(flipping.serve(Path(sys.argv[-1])))
network = Network()
run(case)
