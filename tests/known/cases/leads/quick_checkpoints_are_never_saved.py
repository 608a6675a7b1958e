"""A simulation marks a checkpoint every 0.1 s, under `--keep`, with three small sums. After 40 s all is
killed.

K1, G7: the simulation can restart from a checkpoint with all states. Expected: all three states of one
checkpoint are saved at least every 100 steps, as they are if checkpoints are rarer. Two of the analyses
lie some steps behind, but keep up, by `concurrent`. The disk takes 0.15 s for an fsync, which needs `cc`.
The control marks a checkpoint every 6 s.
"""

import collections
import re
import subprocess
import time

from common import CONTROL, run
from extra import Cluster, Rank, np, said

SLOW_DISK = """#include <sys/syscall.h>
#include <unistd.h>
int fsync(int file) { usleep(150000); return syscall(SYS_fsync, file); }
"""
RECIPE = """
import time, tailrace

def total(u, seconds):
    now = u.apply(lambda u: time.sleep(seconds) or u[0], shape=(), dtype=float, concurrent=8) if seconds else u[:, 0]
    return tailrace.scan(lambda total, now: (total + now,) * 2, 0.0, now)

def analyses(arrays):
    return {f"sum{n}": total(arrays["u"], 0.3 * n) for n in range(3)}
"""  # noqa: E501


def case(folder):
    (folder / "edge.py").write_text(RECIPE)
    subprocess.run(
        ["cc", "-shared", "-fPIC", "-xc", "-", "-o", folder / "slow.so"],
        input=SLOW_DISK,
        text=True,
        check=True,
    )
    with Cluster(folder, 8, "500MB", LD_PRELOAD=str(folder / "slow.so")) as cluster:
        cluster.client(), cluster.keep()
        assert (rank := Rank(cluster.address)).wait_for_analysis(60)  # noqa: RUF018
        for step in range(400):
            rank.put({"u": np.ones(8)}, checkpoint=not CONTROL or step % 60 == 59, settle=0, wait=False)
            time.sleep(0.1)
        verdicts = dict(collections.Counter(rank.statuses().values()))
    counts = collections.Counter(
        int(each.name.split("-")[1]) for each in (folder / "kept/states").glob("step-*")
    )
    whole = sorted(
        {step for step in counts if counts[step] == 3}
        | {*map(int, re.findall(r"Saved the states after step (\d+)", said(folder)))}
    )
    gap = np.diff([0, *whole, 400]).max()
    return (
        gap <= 100,
        "a whole checkpoint in every 100 steps",
        f"a gap of {gap}: only {whole}, with {counts.total()} states on disk, {verdicts}",
    )


run(case)
