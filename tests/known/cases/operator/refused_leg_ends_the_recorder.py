"""If the job does not fit one leg's blocks, the recorder quits, and the rest of the run is never recorded or
saved.

For 15 s one rank holds more than its `put_timeout` allows, and the ranks then rebalance again.
known-issues.md admits no results "until the next" redistribution. The job does go on there, so its
accepted steps need their rows, and its checkpoint a state. `--timeout 5` stands for a leg of over 60 s. In
the control the second leg is less uneven.
"""

import time

import numpy as np
from common import CONTROL, run
from extra import Cluster, rows, said

import tailrace

N = 4_000_000
RECIPE = """
import tailrace

def analyses(arrays):
    return {"mean": tailrace.time_average((arrays["u"] ** 3).mean(axis=1))}
"""


def blocks(share):
    cut = int(N * share)
    return [
        {"u": tailrace.Block((N,), (start,), (size,), "f8")} for start, size in ((0, cut), (cut, N - cut))
    ]


def case(folder):
    (folder / "edge.py").write_text(RECIPE)
    with Cluster(folder, memory="2GB") as cluster:
        recorder, receipts = cluster.keep("--until", "stopped", "--timeout", "5"), []
        ranks = [
            tailrace.Bridge(cluster.address, rank=n, size=2, arrays=blocks(0.5)[n], put_timeout=0.02)
            for n in (0, 1)
        ]
        for leg, share in enumerate([0.5, 0.55 if CONTROL else 0.9, 0.5]):
            [each.redistribute(own) for each, own in zip(ranks, blocks(share), strict=False) if leg]
            [each.wait_for_analysis(3 if leg == 1 else 60) for each in ranks]
            for n in range(5):
                data = [{"u": np.ones(own["u"].shape)} for own in blocks(share)]
                receipts.append(
                    next(each.put(own, checkpoint=n == 4) for each, own in zip(ranks, data, strict=False))
                )
                time.sleep(3 if leg == 1 else 1)
        [each.close() for each in ranks]
        code = recorder.wait(60)
    found = rows(folder / "kept", "mean")
    lacking = [each.step for each in receipts[10:] if each.status == "accepted" and each.step not in found]
    got = f"none for {lacking}, exit code {code}: {said(folder).splitlines()[-1][:200]}"
    return not lacking, "rows for the accepted steps of the third leg", got


run(case)
