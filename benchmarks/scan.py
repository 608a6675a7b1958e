"""A scan through one pool: many one-rank members, of which so many run at once. Every result is checked.

Each member is a new Python process, which waits for the analysis once and then never again.

first_step_s  from a member's launch to its first step's `accepted`. A member is launched only once the pool
              has a free place, so this has no time in the queue. `first_wave` is for the members that are
              all launched at once at the start. Members differ in pace, so the later ones come singly.
idle          what a member's cluster takes while its simulation is in a run and puts nothing
leaving_s     from the end of a member's simulation until its place is free
cpu_s         what one member costs from its launch to its end, in the pool and in its own process
pool_mb       the pool's own processes, before the first member and after the last
files         in the pool's folder at the end, other than each member's description and report

Progress goes to standard error.
"""

import argparse
import json
import os
import subprocess
import sys
import tempfile
import time
from concurrent.futures import Future, ThreadPoolExecutor, wait
from typing import Any

import numpy as np
import psutil

import tailrace
from benchmarks import rig, usage
from tailrace.pool.folder import PoolFolder

IDLE_S = PROGRESS_S = 10.0
MEMBER = """
import json, logging, sys, time
import numpy as np
import tailrace

logging.disable(logging.WARNING)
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


def finish(folder: PoolFolder, member: subprocess.Popen, number: int) -> float:
    """Returns once the member's place is free, with the seconds since its simulation ended."""
    member.communicate()
    began = time.monotonic()
    while f"m{number}" in folder.plan().seats:
        time.sleep(0.1)
    return time.monotonic() - began


def show_progress(folder: PoolFolder, plays: list[Future]) -> None:
    began = time.monotonic()
    while running := wait(plays, PROGRESS_S).not_done:
        ended = [play.result() for play in plays if play not in running][-50:]
        first_step_s, leaving_s = np.median(ended or [(np.nan, np.nan)], axis=0)
        plan = folder.plan()
        print(
            f"{time.monotonic() - began:.0f} s: {len(plays) - len(running)} ended, {len(plan.seats)} seated, "
            f"{len(plan.queue)} queued; first step {first_step_s:.1f} s, leaving {leaving_s:.1f} s, "
            f"CPU {psutil.cpu_percent():.0f}%",
            file=sys.stderr,
            flush=True,
        )


def spread(seconds: Any) -> dict[str, float]:
    return dict(zip(("median", "p99", "worst"), np.percentile(seconds, [50, 99, 100]).round(2), strict=True))


def measure(options: argparse.Namespace, local: tailrace.LocalPool, keep: str) -> dict[str, Any]:
    folder, pool, roles = (
        PoolFolder(local.address),
        tailrace.Pool(local.address),
        {"pool": local.agent.pids[:1]},
    )

    def megabytes() -> float:
        return usage.memory(roles)["pool"].pss_bytes / 1e6

    def cpu_s() -> np.ndarray:
        own = os.times()
        agent_s = sum(psutil.Process(local.agent.pids[0]).cpu_times()[:2])
        return np.array([usage.cpu_seconds(roles)["pool"], agent_s, own.children_user + own.children_system])

    def play(number: int) -> tuple[float, float]:
        period_s = options.period * np.random.default_rng(number).uniform(0.5, 1.5)
        member, first_step_s = launch(local.address, number, options.steps, period_s)
        return first_step_s, finish(folder, member, number)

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
    print(f"an idle member: {idle}", file=sys.stderr, flush=True)
    began, earlier_cpu_s = time.monotonic(), cpu_s()
    with ThreadPoolExecutor(options.at_once) as threads:
        plays = [threads.submit(play, number) for number in range(options.idle, options.members)]
        show_progress(folder, plays)
    delays_s, leavings_s = zip(*(play.result() for play in plays), strict=True)
    pool_s, agent_s, own_s = ((cpu_s() - earlier_cpu_s) / len(plays)).round(2)
    elapsed_s, after_mb, began = time.monotonic() - began, megabytes(), time.monotonic()
    table = pool.table("scan", "mean")
    table_s = time.monotonic() - began
    is_right = np.isclose(table.value, table.drive + table.step / 2, rtol=1e-12)
    skipped = int((table.status == "skipped").sum())
    return {
        "setup": {"members": options.members, "at_once": options.at_once, "steps": options.steps},
        "first_step_s": {
            "alone": round(float(np.median([delay_s for _, delay_s in resting])), 2),
            "first_wave": round(float(np.median(delays_s[: options.at_once])), 2),
            **spread(delays_s[options.at_once :] or delays_s),
        },
        "leaving_s": spread(leavings_s),
        "cpu_s": {"pool": pool_s, "of_that_agent": agent_s, "simulation": own_s},
        "idle": idle,
        "pool_mb": {"before": round(before_mb), "after": round(after_mb)},
        "files": sum(
            name not in ("member.json", "report.json") for *_, names in os.walk(folder.path) for name in names
        ),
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
    add("--period", type=float, default=0.5, help="the mean seconds a step")
    options = parser.parse_args()
    if options.idle > options.at_once:
        parser.error("--idle cannot be more than --at-once")
    with tempfile.TemporaryDirectory() as keep, tailrace.LocalPool(options.at_once) as local:
        figures = measure(options, local, keep)
    rig.report(figures, options.json)


if __name__ == "__main__":
    main()
