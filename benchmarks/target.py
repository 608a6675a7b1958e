"""One machine of the target: 512 ranks of 4.8 MB a second, 8 workers on 16 cores, and ten varied jobs.

Four ranks have ten times the median, and the alert has a higher priority. Every result is compared with
NumPy's. The ranks, the scheduler and the analyst share the cores that the workers leave, if there are any.
A quarter of it, in which the workers take 12 GB, is --ranks 128 --workers 2 --heavy 1.

steps     by job, how many of the timed steps it analysed. The goal is all of them.
cpu_s     for each step that all jobs analysed. The goal for the workers is 8. The stores are their main
          processes, which receive the pieces and keep the second copies, with their native threads for
          receiving and sending. The executors are the rest, and follow by job.
"""

import argparse
import os
from collections import Counter
from collections.abc import Callable
from contextlib import ExitStack, suppress
from functools import partial
from typing import Any

import numpy as np
import psutil
from threadpoolctl import threadpool_limits

import tailrace
from benchmarks import rig, usage
from benchmarks.scale import bridges
from benchmarks.simulation import Pace, Simulation
from benchmarks.workload import Checker, Field, ten_jobs
from tailrace.net import loops

CORES_PER_WORKER = 2


class CheckerByJob(Checker):
    """Under overload the jobs skip different steps, so each has its own right answers."""

    def __init__(self, simulation: Simulation) -> None:
        field, reference = simulation.field, simulation.reference
        super().__init__(field, reference)
        self._checkers = {name: Checker(field, reference) for name in ten_jobs()}

    def check(self, step: int, accepted: bool, results: dict[str, Any]) -> None:
        if accepted and all(result.status == "skipped" for result in results.values()):
            self.errors.append(f"step {step} was accepted, and every job skipped it")
        for name, result in results.items():
            checker = self._checkers[name]
            checker.errors = self.errors
            checker.check(step, accepted and result.status != "skipped", {name: result})
            self.checked += 1
            self.worst_error = max(self.worst_error, checker.worst_error)


def add_options(parser: argparse.ArgumentParser, jobs: list[str]) -> None:
    add = parser.add_argument
    add("--ranks", type=int, default=512)
    add("--workers", type=int, default=8, help=f"with {CORES_PER_WORKER} cores each, which they share")
    add("--processes", type=int, default=32, help="that play the ranks")
    add("--jobs", nargs="+", choices=jobs, default=jobs)
    add("--steps", type=int, default=20, help="timed steps")
    add("--warm", type=int, default=5, help="untimed steps before them, one at a time")
    add("--period", type=float, default=1.0, help="seconds a step")
    add("--memory-limit", default="32GB", help="of each worker; the jobs reserve far more than they use")


def parse() -> argparse.Namespace:
    parser = rig.parser(__doc__)
    add_options(parser, list(ten_jobs()))
    add = parser.add_argument
    add("--heavy", type=int, default=4, help="ranks with ten times the median; a divisor of --ranks, or 0")
    add("--chunk", type=int, nargs=3, default=(150, 125, 64), metavar="N", help="a rank's float32 block")
    options = parser.parse_args()
    if options.ranks % (options.heavy or 1):
        parser.error("--heavy must divide --ranks")
    return options


def measure(
    options: argparse.Namespace,
    stack: ExitStack,
    simulate: Callable[[list[list[int]]], Simulation],
    checker_of: Callable[[Simulation], Any],
    recipe: Callable[[str, Any], dict[str, Any]],
) -> dict[str, Any]:
    """`simulate` takes the cores of each process, and `recipe` a job's name and the arrays."""
    cores, count = sorted(os.sched_getaffinity(0)), CORES_PER_WORKER * options.workers
    workers_cores, other_cores = cores[:count], cores[count:] or cores
    simulation = stack.enter_context(simulate([other_cores] * min(options.processes, options.ranks)))
    usage.pin([os.getpid()], workers_cores)  # The workers and all their children inherit this.
    cluster = stack.enter_context(tailrace.LocalCluster(options.workers, options.memory_limit))
    usage.pin([os.getpid(), *cluster.scheduler.pids], other_cores)
    stack.enter_context(threadpool_limits(1))
    client = stack.enter_context(tailrace.Client(cluster.address))
    analyst = rig.Analyst(simulation, client, checker_of(simulation))
    roles, step_mb = rig.roles_of(simulation, cluster), round(simulation.field.step_bytes / 1e6)

    jobs = [
        client.submit(partial(recipe, name), name=name, priority=int(name == "alert"))
        for name in options.jobs
    ]
    simulation.join(cluster.address)
    simulation.wait_for_analysis()
    for job in jobs:
        analyst.follow(job)
    for _ in range(options.warm):
        analyst.play(Pace([options.period], wait=False))

    before = _cpu_seconds(roles)
    phase = analyst.play(Pace([options.period] * options.steps, wait=False))
    used = {role: seconds - before[role] for role, seconds in _cpu_seconds(roles).items()}
    analysed = {name: int(np.isfinite(moments).sum()) for name, moments in phase.arrived.items()}
    return {
        "setup": {"step_mb": step_mb, "steps": options.steps, "seed": options.seed},
        "steps": analysed,
        "stall_ms": rig.milliseconds(phase.played.slowest("stall")),
        "alert_ms": rig.milliseconds(phase.delays_s("alert")) if "alert" in analysed else None,
        "results_ms": rig.milliseconds(phase.delays_s(*analysed)),
        "workers_mb": round(usage.memory({"workers": roles["workers"]})["workers"].pss_bytes / 1e6),
        "cpu_s": {role: round(seconds / max(1, min(analysed.values())), 3) for role, seconds in used.items()}
        | _step_cpu_seconds(client),
        "answers": analyst.answers(),
    }


def _cpu_seconds(roles: usage.Roles) -> dict[str, float]:
    used = usage.cpu_seconds(roles)
    stores, threads = sum(sum(psutil.Process(pid).cpu_times()[:2]) for pid in roles["workers"]), Counter()
    for pid in roles["workers"]:
        for thread in psutil.Process(pid).threads():
            with suppress(psutil.NoSuchProcess):
                threads[psutil.Process(thread.id).name()] += thread.user_time + thread.system_time
    native = {"receiving": threads["tailrace-pump"], "sending": threads["tailrace-send"]}
    return used | {"stores": stores} | native | {"executors": used["workers"] - stores}


def _step_cpu_seconds(client: tailrace.Client) -> dict[str, float]:
    """By job, as the workers count it: the mean of its latest steps."""
    by_job = {job.name: sum(own.step_cpu_s for own in job.analyses) for job in client.status().jobs}
    return {name: round(seconds, 3) for name, seconds in Counter(by_job).most_common()}


def main() -> None:
    options = parse()
    loops.raise_file_limit()
    field = Field(options.ranks, tuple(options.chunk), options.seed, heavy=options.heavy)
    with ExitStack() as stack:
        figures = measure(options, stack, partial(Simulation, field), CheckerByJob, bridges.recipe)
    rig.report(figures, options.json)


if __name__ == "__main__":
    main()
