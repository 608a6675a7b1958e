"""The jobs of `benchmarks.target` for a long time, with a random fault every minute. It needs root.

Each machine is a network namespace, and the scheduler is on the first. A fault lasts for a while, and then
whatever was killed starts again. Nobody else helps. Choose --chunk so that `busy` is near its peak, where the
lower jobs begin to skip steps. Every result is compared with NumPy's, so an accepted step that is lost or
counts twice fails the command.

within_a_second   the share of all steps whose alert came that soon after the last put. A skip is a miss.
worst_s           by fault, the latest alert while it lasts, and from its end until the next fault.
steps             by job, how many it analysed.
busy              the share of its cores' time that the whole benchmark took.
"""

import argparse
import os
import random
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from functools import partial
from pathlib import Path
from typing import Any

import numpy as np
import psutil
from threadpoolctl import threadpool_limits

import tailrace
from benchmarks import rig, target
from benchmarks.scale import bridges
from benchmarks.simulation import Pace, Simulation
from benchmarks.workload import Field, ten_jobs
from tailrace.net import loops
from tests.promises.harness import faults
from tests.promises.harness.network import Network
from tests.promises.harness.processes import paused
from tests.promises.harness.site import Site
from tests.system import eventually

FAULTS = {
    "worker-killed": faults.kill,
    "worker-paused": faults.pause,
    "machine-killed": faults.kill_machine,
    "machine-paused": lambda site, victim: paused(
        [pid for number in site.neighbours(victim) for pid in site.workers[number].pids]
    ),
    "machine-cut": lambda site, victim: faults.split(site, {site.machines[victim]}),
    "scheduler-killed": faults.restart_scheduler,
    "scheduler-paused": faults.FAULTS["scheduler-paused"],
    "scheduler-machine-paused": lambda site, _: paused(
        [
            pid
            for process in (site.scheduler, *(site.workers[n] for n in site.neighbours(0)))
            for pid in process.pids
        ]
    ),
    "scheduler-machine-cut": lambda site, _: faults.split(site, {site.scheduler_host}),
}


def parse() -> argparse.Namespace:
    parser = rig.parser(__doc__)
    add = parser.add_argument
    add("--minutes", type=float, default=60)
    add("--every", type=float, default=60, help="seconds from one fault to the next")
    add("--lasting", type=float, default=10, help="seconds from a fault to its end")
    add(
        "--faults", nargs="*", choices=FAULTS, default=list(FAULTS), help="each comes once before any repeats"
    )
    add("--machines", type=int, default=4)
    add("--workers-each", type=int, default=2)
    add("--memory-gb", type=float, default=40, help="of each worker; the jobs reserve far more than they use")
    add("--ranks", type=int, default=512)
    add("--processes", type=int, default=32, help="that play the ranks")
    add("--chunk", type=int, nargs=3, default=(150, 125, 64), metavar="N", help="a rank's float32 block")
    add("--period", type=float, default=1.0, help="seconds a step")
    add("--jobs", nargs="+", choices=ten_jobs(), default=list(ten_jobs()), help="one must be the alert")
    return parser.parse_args()


def strike(site: Site, options: argparse.Namespace) -> list[tuple[float, str]]:
    """Brings on the faults, each at a random moment of a step. Returns when each began and ended."""
    chance, began, deck = random.Random(options.seed), time.monotonic(), list[str]()
    events = [(began, "calm")]
    for number in range(int(60 * options.minutes / options.every) if options.faults else 0):
        deck = deck or chance.sample(options.faults, len(options.faults))
        name, victim = deck.pop(), chance.randrange(len(site.workers))
        due = began + (number + 0.25) * options.every + chance.uniform(0, options.period)
        time.sleep(max(0.0, due - time.monotonic()))
        print(f"{time.time():.3f} {name}, drawn with worker {victim}", file=sys.stderr, flush=True)
        events.append((time.monotonic(), name))
        with FAULTS[name](site, victim):
            time.sleep(options.lasting)
            events.append((time.monotonic(), f"after-{name}"))
    return events


def core_times_s() -> np.ndarray:
    """The idle time of this process' cores so far, and all of their time."""
    cores = psutil.cpu_times(percpu=True)
    return np.sum([(cores[core].idle, sum(cores[core])) for core in os.sched_getaffinity(0)], axis=0)


def alert_figures(phase: rig.Phase, events: list[tuple[float, str]]) -> dict[str, Any]:
    put_at = phase.played.slowest("put")
    delays_s = np.nan_to_num(phase.arrived["alert"] - put_at, nan=np.inf)
    latest_event = np.searchsorted([at for at, _ in events], np.fmax(put_at, phase.arrived["alert"])) - 1
    causes = np.array([name for _, name in events])[np.maximum(0, latest_event)]
    return {
        "within_a_second": f"{np.mean(delays_s <= 1):.2%}, with {np.sum(delays_s > 1)} misses",
        "alert_ms": rig.milliseconds(phase.delays_s("alert")),
        "worst_s": {
            cause: round(delays_s[causes == cause].max(), 2) for cause in sorted(set(causes.tolist()))
        },
    }


def measure(options: argparse.Namespace, stack: ExitStack) -> dict[str, Any]:
    directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
    network = stack.enter_context(Network())
    network.move_to("users")  # The ranks and the analyst inherit this.
    field = Field(options.ranks, tuple(options.chunk), options.seed)
    cores = [sorted(os.sched_getaffinity(0))] * min(options.processes, options.ranks)
    simulation = stack.enter_context(Simulation(field, cores))
    machines = [f"m{number}" for number in range(options.machines)] * options.workers_each
    site = Site(directory, machines, network, memory_limit_bytes=round(1e9 * options.memory_gb))
    site.scheduler_host = machines[0]
    stack.enter_context(site)
    stack.enter_context(threadpool_limits(1))
    client = stack.enter_context(tailrace.Client(site.address))
    eventually(lambda: len(client.status().workers) == len(machines), "the workers")

    analyst = rig.Analyst(simulation, client, target.CheckerByJob(simulation))
    jobs = list(map(partial(bridges.submit_recipe, client), options.jobs))
    simulation.join(site.address)
    simulation.wait_for_analysis()
    for job in jobs:
        analyst.follow(job)
    for _ in range(5):
        analyst.play(Pace([options.period], wait=False))

    steps, before_s = round(60 * options.minutes / options.period), core_times_s()
    with ThreadPoolExecutor(1) as pool:
        playing = pool.submit(simulation.play, Pace([options.period] * steps, wait=False))
        events = strike(site, options)
    idle_s, total_s = core_times_s() - before_s
    phase = analyst.collect(playing.result())
    return {
        "setup": {"step_mb": round(field.step_bytes / 1e6), "steps": steps, "seed": options.seed},
        "faults": len(events) // 2,
        "busy": round(1 - idle_s / total_s, 2),
        "steps": {name: int(np.isfinite(moments).sum()) for name, moments in phase.arrived.items()},
        "stall_ms": rig.milliseconds(phase.played.slowest("stall")),
        **alert_figures(phase, events),
        "answers": analyst.answers(),
    }


def main() -> None:
    options = parse()
    loops.raise_file_limit()
    with ExitStack() as stack:
        figures = measure(options, stack)
    rig.report(figures, options.json)


if __name__ == "__main__":
    main()
