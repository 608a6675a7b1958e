"""Counts the instructions of single puts with callgrind, for the main job's alert and elements."""

import operator
import re
import subprocess
import sys
import time
from collections import OrderedDict
from pathlib import Path
from statistics import median
from tempfile import TemporaryDirectory

import numpy as np

import tailrace

CASES = [(kind, ghosts) for kind in (dict, OrderedDict) for ghosts in (0, 2)]
"""Only a plain dict takes the put in C."""
PUTS = 5


def rank(address, side):
    from tailrace.bridge.timing import StarvationDetector

    StarvationDetector._read_times = lambda _: None
    was_starved = StarvationDetector.was_starved  # Valgrind makes every thread seem starved.
    StarvationDetector.was_starved = lambda *given: was_starved(*given) and False
    StarvationDetector.has_lacked_gil = False
    block = tailrace.Block((side,) * 3, (0, 0, 0), (side,) * 3, "float32")
    with tailrace.Bridge(address, rank=0, size=1, arrays={"x": block}) as bridge:
        for kind, ghosts in CASES:
            x = np.random.default_rng(0).random((side + 2 * ghosts,) * 3, "float32")[
                (slice(ghosts, side + ghosts),) * 3
            ]
            for number in range(-3, PUTS):
                bridge.wait_for_analysis(60)
                time.sleep(0.35)
                if number < 0:
                    bridge.put(kind(x=x), None, False)
                else:
                    operator.call(bridge.put, kind(x=x), None, False)


def main(side):
    with (
        tailrace.LocalCluster(workers=2) as cluster,
        tailrace.Client(cluster.address) as client,
        TemporaryDirectory() as folder,
    ):
        counting = (
            "--tool=callgrind -q --fair-sched=yes --toggle-collect=_operator_call --dump-after=_operator_call"
        )
        command = ["valgrind", *counting.split(), "--callgrind-out-file=put", sys.executable, __file__]
        process = subprocess.Popen([*command, side, cluster.address], cwd=folder)
        x = client.array("x", timeout=120)
        client.submit(
            {"alert": tailrace.alert(x, above=3), "all": tailrace.derivative(x).max(axis=(1, 2, 3))}
        )
        process.wait()
        dumps = sorted(Path(folder).glob("put.*"), key=lambda path: int(path.suffix[1:]))
        counts = [int(re.findall(r"^totals: (\d+)", path.read_text(), re.M)[0]) for path in dumps]
    for number, (kind, ghosts) in enumerate(CASES):
        print(f"{kind.__name__:12} {ghosts} ghosts: {median(counts[number * PUTS :][:PUTS]):10,}")


if __name__ == "__main__":
    rank(sys.argv[2], int(sys.argv[1])) if sys.argv[2:] else main(sys.argv[1])
