"""A scan through one pool: many one-rank members, of which so many run at once. Every result is checked.

Each member is a new Python process, which waits for the analysis once and then never again.

first_step_s  from a member's launch to its first step's `accepted`. A member is launched only once the pool
              has a free place, so this has no time in the queue.
idle          what a member's cluster takes while its simulation is in a run and puts nothing
pool_mb       the pool's own processes, before the first member and after the last
"""

import argparse
import json
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import numpy as np

import tailrace
from benchmarks import rig, usage
from tailrace.pool.folder import PoolFolder

IDLE_S = 10.0
MEMBER = """
import json, sys, time
import numpy as np
import tailrace

address, number, steps, period_s = sys.argv[1], int(sys.argv[2]), int(sys.argv[3]), float(sys.argv[4])
block = tailrace.Block((64, 64), (0, 0), (64, 64), "float64")
with tailrace.Bridge(
    address, rank=0, size=1, arrays={"u": block}, simulation=f"m{number}", parameters={"drive": number}
) as bridge:
    bridge.wait_for_analysis(120)
    for step in range(steps):
        receipt = bridge.put({"u": np.full((64, 64), float(number + step))})
        if step == 0:
            receipt.wait(120)
            print(time.time(), flush=True)
        time.sleep(period_s)
    sys.stdin.read()
"""


def recipe(arrays: Any) -> dict[str, Any]:
    return {"mean": tailrace.time_average(arrays["u"].mean(axis=(1, 2)))}


def launch(address: str, number: int, steps: int, period_s: float) -> tuple[subprocess.Popen, float]:
    """Returns once the member's first step is accepted, with the seconds that this took."""
    began, arguments = time.time(), map(str, (address, number, steps, period_s))
    member = subprocess.Popen(
        [sys.executable, "-c", MEMBER, *arguments], stdin=subprocess.PIPE, stdout=subprocess.PIPE
    )
    return member, json.loads(member.stdout.readline()) - began


def finish(folder: PoolFolder, member: subprocess.Popen, number: int) -> None:
    member.communicate()
    while f"m{number}" in folder.plan().seats:
        time.sleep(0.1)


def measure(options: argparse.Namespace, local: tailrace.LocalPool, keep: str) -> dict[str, Any]:
    folder, pool, roles = (
        PoolFolder(local.address),
        tailrace.Pool(local.address),
        {"pool": local.agent.pids[:1]},
    )

    def megabytes() -> float:
        return usage.memory(roles)["pool"].pss_bytes / 1e6

    def play(number: int) -> float:
        member, first_step_s = launch(local.address, number, options.steps, options.period)
        finish(folder, member, number)
        return first_step_s

    pool.submit(recipe, "scan", keep=keep)
    before_mb = megabytes()
    resting = [launch(local.address, number, options.steps, options.period) for number in range(options.idle)]
    time.sleep(options.steps * options.period + 2)
    used_s = usage.cpu_seconds(roles)["pool"]
    time.sleep(IDLE_S)
    idle = {
        "cores": round((usage.cpu_seconds(roles)["pool"] - used_s) / IDLE_S / options.idle, 3),
        "mb": round((megabytes() - before_mb) / options.idle),
    }
    for number, (member, _) in enumerate(resting):
        finish(folder, member, number)
    began = time.monotonic()
    with ThreadPoolExecutor(options.at_once) as threads:
        delays_s = list(threads.map(play, range(options.idle, options.members)))
    elapsed_s, after_mb, began = time.monotonic() - began, megabytes(), time.monotonic()
    table = pool.table("scan", "mean")
    table_s = time.monotonic() - began
    is_right = np.isclose(table.value, table.drive + table.step / 2, rtol=1e-12)
    skipped = int((table.status == "skipped").sum())
    return {
        "setup": {"members": options.members, "at_once": options.at_once, "steps": options.steps},
        "first_step_s": {
            "alone": round(float(np.median([delay_s for _, delay_s in resting])), 2),
            **dict(
                zip(("median", "p99", "worst"), np.percentile(delays_s, [50, 99, 100]).round(2), strict=True)
            ),
        },
        "idle": idle,
        "pool_mb": {"before": round(before_mb), "after": round(after_mb)},
        "seconds": {"scan": round(elapsed_s), "table": round(table_s, 1)},
        "answers": {
            "checked": is_right.size,
            "skipped": skipped,
            "wrong": options.members * options.steps - int(is_right.sum()),
        },
    }


def main() -> None:
    parser = rig.parser(__doc__)
    add = parser.add_argument
    add("--members", type=int, default=1000)
    add("--at-once", type=int, default=64)
    add("--idle", type=int, default=8, help="so many of the members first start one by one, and rest")
    add("--steps", type=int, default=30)
    add("--period", type=float, default=0.5, help="seconds a step")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as keep, tailrace.LocalPool(options.at_once) as local:
        figures = measure(options, local, keep)
    rig.report(figures, options.json)


if __name__ == "__main__":
    main()
