"""Thousands of real bridges with small uneven pieces, on real workers, all on this machine.

Ten recipes wait for the simulation, each a job of its own, and the alert has a higher priority. The run has
calm steps, a worker's crash and the scheduler's crash. The simulation then restarts where it has stopped, and
the states go on. Every result is compared with NumPy's. With --jobs 0 the run is only formed.

start_s    from the first rank's start to the last one's, since a process opens its bridges one by one
ready_s    from there until every rank has its first step admitted, or without jobs has reached its primary
answer_s   the longest that the scheduler took over a client's question meanwhile, which bounds its loop's
           longest block, but includes any wait for a core
files      the most file descriptors that the scheduler had meanwhile
step_s     the mean time of a step, which exceeds --period if the ranks cannot put that often
cpu_s      the CPU seconds of each role in that part
"""

import argparse
import sys
import threading
import time
from collections.abc import Callable, Iterator, Mapping
from contextlib import ExitStack, contextmanager, suppress
from functools import partial
from typing import Any

import psutil

import tailrace
from benchmarks import rig, usage
from benchmarks.simulation import Pace, Simulation
from benchmarks.workload import Field, ten_jobs
from tailrace.net import loops

SAMPLE_S = 0.02


def recipe(name: str, arrays: Mapping[str, Any]) -> dict[str, Any]:
    return {name: ten_jobs()[name](arrays["x"])}


def submit_recipe(client: tailrace.Client, name: str) -> Any:
    return client.submit(partial(recipe, name), name=name, priority=int(name == "alert"))


@contextmanager
def watching_scheduler(cluster: tailrace.LocalCluster, figures: dict[str, Any]) -> Iterator[None]:
    is_over, answers_s, files = threading.Event(), [0.0], [0]

    def watch() -> None:
        with tailrace.Client(cluster.address) as client:
            client.scheduler_statistics()
            while not is_over.wait(SAMPLE_S):
                began = time.monotonic()
                with suppress(tailrace.ClusterError):  # The time until then still counts.
                    client.scheduler_statistics()
                answers_s.append(time.monotonic() - began)
                files.extend(process.num_fds() for process in processes)

    processes = [psutil.Process(pid) for pid in cluster.scheduler.pids[:1]]
    (thread := threading.Thread(target=watch, daemon=True)).start()
    yield
    is_over.set()
    thread.join()
    figures |= {"answer_s": round(max(answers_s), 2), "files": max(files) or None}


def measure(options: argparse.Namespace, stack: ExitStack) -> dict[str, Any]:
    field = Field(options.ranks, (4, 2, 16), options.seed, uneven=True)
    cores = rig.Cores.plan(options.workers, pinned=False)
    simulation = stack.enter_context(Simulation(field, [cores.ranks] * options.processes))
    cluster = stack.enter_context(tailrace.LocalCluster(options.workers, options.memory_limit))
    client = stack.enter_context(tailrace.Client(cluster.address))
    roles, figures = rig.roles_of(simulation, cluster), dict[str, Any]()
    jobs = [submit_recipe(client, name) for name in list(ten_jobs())[: options.jobs]]
    analyst = rig.Analyst(simulation, client)

    @contextmanager
    def part(title: str) -> Iterator[dict[str, Any]]:
        before, epochs = usage.cpu_seconds(roles), client.scheduler_statistics().epochs
        yield figures.setdefault(title, {})
        cpu_s = {
            role: round(max(0, used - before[role]), 1) for role, used in usage.cpu_seconds(roles).items()
        }
        figures[title] |= {"cpu_s": cpu_s, "epochs": max(0, client.scheduler_statistics().epochs - epochs)}
        print(title, figures[title], file=sys.stderr, flush=True)

    def start(title: str, first_step: int) -> None:
        with part(title) as own, watching_scheduler(cluster, own):
            began = time.monotonic()
            simulation.join(cluster.address, first_step, options.arrays)
            started = time.monotonic()
            simulation.wait_for_analysis() if jobs else simulation.wait_for_primaries()
            own |= {"start_s": round(started - began, 2), "ready_s": round(time.monotonic() - started, 2)}

    def play(title: str, fault: Callable[[], None] = lambda: None) -> None:
        with part(title) as own:
            threading.Timer(options.period * 1.1, fault).start()  # The second step is then on its way.
            phase = analyst.play(Pace([options.period] * options.steps, wait=False))
            own |= {
                "step_s": round(phase.played.elapsed_s / options.steps, 2),
                "skipped": int((~phase.accepted).sum()),
                "alert_ms": rig.milliseconds(phase.delays_s("alert")),
            }
            own |= {"why": phase.reasons[0][:100]} if phase.reasons else {}

    start("start", 0)
    if jobs:
        for job in jobs:
            analyst.follow(job)
        play("calm")
        play("worker's crash", cluster.workers[-1].kill)
        play("scheduler's crash", cluster.scheduler.kill)
        simulation.leave()
        analyst.checker.restart()
        start("restart", 3 * options.steps)
        play("after it")
    return figures | {"answers": analyst.answers()}


def main() -> None:
    parser = rig.parser(__doc__)
    parser.add_argument("--ranks", type=int, default=16384)
    parser.add_argument("--workers", type=int, default=32)
    parser.add_argument("--processes", type=int, default=64, help="that play the ranks")
    parser.add_argument("--jobs", type=int, default=10)
    parser.add_argument("--arrays", type=int, default=1, help="that each rank declares; the jobs read one")
    parser.add_argument("--steps", type=int, default=3, help="in each of the four parts")
    parser.add_argument("--period", type=float, default=10, help="of a step, in seconds")
    parser.add_argument("--memory-limit", default="3GB", help="of each worker")
    options = parser.parse_args()
    loops.raise_file_limit()
    with ExitStack() as stack:
        figures = measure(options, stack)
    rig.report(figures, options.json)


if __name__ == "__main__":
    main()
