"""What a change of workers costs, on real workers and real bridges that are all on this machine.

The workers count as machines of eight, and the ranks have small uneven pieces. A worker crashes at the moment
at which a step is put, so that step waits for the whole epoch. Calm steps come in between, and further
crashes come while no step is under way. Every result is compared with NumPy's.

alert_ms, last_ms  from the step's last put to its alert, and to its last result
phases             for the crashes between steps: when half of the processes had finished each phase, when 90%
                   had, and when the last had, in ms after the crash. Each is the median of the crashes.
cpu_s              what each role has used for such a crash, beyond what it uses in as long a time at rest
"""

import argparse
import os
import signal
import subprocess
import sys
import tempfile
import threading
import time
from collections import defaultdict
from collections.abc import Callable
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import Any

import numpy as np
import psutil

import tailrace
from benchmarks import rig
from benchmarks.scale import traced
from benchmarks.scale.bridges import submit_recipe
from benchmarks.scale.workload import RANKS_PER_WORKER, WORKERS_PER_MACHINE
from benchmarks.simulation import LEAD_S, PATIENCE_S, Pace, Ranks, Simulation
from benchmarks.workload import Field, ten_jobs
from tailrace.net import loops
from tailrace.preload import ONE_THREAD

RANKS_PER_PROCESS = 32


class QuietRanks(Ranks):
    """They only look at their receipts, since waiting for one has the workers make second copies."""

    def __init__(self, *arguments: Any) -> None:
        os.setsid()  # Linux may divide the cores by session, and each worker has one of its own.
        super().__init__(*arguments)

    def _verdicts(self, receipts: list[Any], steps: int, patience_s: float) -> np.ndarray:
        deadline = time.monotonic() + patience_s
        while any(receipt.status == "pending" for receipt in receipts) and time.monotonic() < deadline:
            time.sleep(0.1)
        return super()._verdicts(receipts, steps, 0)


class TracedCluster:
    """A scheduler and its workers on loopback, each of which notes the phases of every epoch."""

    def __init__(self, stack: ExitStack, workers: int) -> None:
        folder, self._started = Path(stack.enter_context(tempfile.TemporaryDirectory())), []
        stack.callback(self._end)
        self.address, self._notes = str(folder / "contact.json"), folder / "notes"
        self.scheduler = self._start("scheduler", "--contact-file", self.address)
        options = "--count", str(WORKERS_PER_MACHINE), "--memory-limit", "3GB"
        machines = [
            self._start("worker", self.address, *options, "--machine", f"machine{number}")
            for number in range(workers // WORKERS_PER_MACHINE)
        ]
        self.client = stack.enter_context(tailrace.Client(self.address, timeout=PATIENCE_S))
        while sum(worker.state == "serving" for worker in self.client.status().workers) < workers:
            time.sleep(0.5)
        self.stores = sorted(_children_of({machine.pid for machine in machines}))

    def _start(self, *arguments: str) -> subprocess.Popen:
        command = sys.executable, "-m", traced.__name__, self._notes, *arguments, "--host", "127.0.0.1"
        self._started.append(
            subprocess.Popen(
                command, env=os.environ | ONE_THREAD, stderr=subprocess.DEVNULL, start_new_session=True
            )
        )
        return self._started[-1]

    def _end(self) -> None:
        """Each store leads a process group."""
        for store in _children_of({process.pid for process in self._started}):
            with suppress(ProcessLookupError):
                os.killpg(store, signal.SIGKILL)
        for process in self._started:
            process.kill()
            process.wait()

    def crash_a_worker(self, victim: int) -> float:
        """Returns the moment of the crash."""
        store, began = self.stores.pop(victim), time.monotonic()
        os.killpg(store, signal.SIGKILL)
        return began

    def await_repair(self, began: float) -> None:
        while traced.PHASES[-1] not in self.phases_since(began):
            if time.monotonic() > began + PATIENCE_S:
                raise TimeoutError(f"the cluster is not whole again: {self.client.status()}")
            time.sleep(0.2)

    def phases_since(self, began: float) -> dict[str, np.ndarray]:
        moments = defaultdict(list)
        for moment, phase in (line.split(" ", 1) for line in self._notes.read_text().splitlines()):
            if float(moment) >= began:
                moments[phase].append(float(moment) - began)
        return {phase: np.percentile(delays, [50, 90, 100]) for phase, delays in moments.items()}


def _children_of(parents: set[int]) -> set[int]:
    return {process.pid for process in psutil.process_iter(["ppid"]) if process.info["ppid"] in parents}


def cpu_meter(cluster: TracedCluster, simulation: Simulation) -> Callable[[], dict[int, tuple[str, float]]]:
    """Returns a quick way to read each process' role and CPU seconds, to the nanosecond."""
    roles = dict.fromkeys(_children_of(_children_of(set(cluster.stores))), "executors")
    roles |= dict.fromkeys(cluster.stores, "stores") | dict.fromkeys(simulation.pids, "ranks")
    roles[cluster.scheduler.pid] = "scheduler"

    def read() -> dict[int, tuple[str, float]]:
        used = {}
        for pid, role in roles.items():
            with suppress(OSError):
                used[pid] = role, time.clock_gettime(~pid << 3 | 2)  # As `clock_getcpuclockid` does.
        return used

    return read


def cpu_while(read: Callable[[], dict[int, tuple[str, float]]], seconds: float, event: Callable) -> dict:
    before, used = read(), defaultdict[str, float](float)
    event()
    time.sleep(seconds)
    for pid, (role, cpu_s) in read().items():
        used[role] += cpu_s - before[pid][1]
    return used


def progress(news: object) -> None:
    print(f"{time.time() - psutil.Process().create_time():.0f} s: {news}", file=sys.stderr, flush=True)


def measure(options: argparse.Namespace, stack: ExitStack) -> dict[str, Any]:
    field = Field(options.ranks or options.workers * RANKS_PER_WORKER, (4, 2, 16), options.seed, uneven=True)
    cores = sorted(os.sched_getaffinity(0))
    simulation = stack.enter_context(
        Simulation(field, [cores] * max(1, field.ranks // RANKS_PER_PROCESS), QuietRanks)
    )
    cluster = TracedCluster(stack, options.workers)
    jobs = [submit_recipe(cluster.client, name) for name in list(ten_jobs())[: options.jobs]]
    progress("the workers serve")
    simulation.join(cluster.address)
    simulation.wait_for_analysis()
    progress("the jobs run")
    analyst, rng = rig.Analyst(simulation, cluster.client), np.random.default_rng(options.seed)
    for job in jobs:
        analyst.follow(job)
    analyst.play(Pace([options.rest] * 3, wait=False))  # The kernels are compiled now.
    progress("the first steps are analysed")
    read, epochs = cpu_meter(cluster, simulation), cluster.client.scheduler_statistics().epochs
    delays_ms, phases, cpu_s, crashes = defaultdict(list), [], [], []

    def crash() -> None:
        crashes.append(cluster.crash_a_worker(rng.integers(len(cluster.stores))))

    def step(title: str) -> None:
        phase = analyst.play(Pace([0], wait=False))
        for name, analyses in ("alert_ms", ["alert"]), ("last_ms", phase.arrived):
            delays_s = phase.delays_s(*analyses)
            delays_ms[f"{title} {name}"].append(round(1e3 * delays_s[0]) if len(delays_s) else None)

    time.sleep(options.rest / 2)
    at_rest = cpu_while(read, options.rest, lambda: None)
    for _ in range(options.crashes):
        used = cpu_while(read, options.rest, crash)
        cluster.await_repair(crashes[-1])
        cpu_s.append({role: used[role] - at_rest[role] for role in at_rest})
        phases.append(cluster.phases_since(crashes[-1]))
        step("calm")
        time.sleep(options.rest / 2)
        (timer := threading.Timer(LEAD_S, crash)).start()
        step("crash")
        timer.join()
        cluster.await_repair(crashes[-1])
        progress("two workers have crashed")
        time.sleep(options.rest / 2)

    def median_ms(phase: str) -> list[int]:
        moments = [found[phase] for found in phases if phase in found]
        return (1e3 * np.median(moments, axis=0)).round().astype(int).tolist() if moments else []

    return {
        "phases": {phase: median_ms(phase) for phase in traced.PHASES},
        "cpu_s": {role: round(np.median([used[role] for used in cpu_s]), 3) for role in sorted(at_rest)},
        "cores_at_rest": round(sum(at_rest.values()) / options.rest, 1),
        **delays_ms,
        "epochs": f"{cluster.client.scheduler_statistics().epochs - epochs} for {len(crashes)} crashes",
        "answers": analyst.answers(),
    }


def main() -> None:
    parser = rig.parser(__doc__)
    parser.add_argument("--workers", type=int, default=256, help="a multiple of 8")
    parser.add_argument("--ranks", type=int, help="default: 16 for each worker")
    parser.add_argument("--jobs", type=int, default=10, help="the first is the alert")
    parser.add_argument("--crashes", type=int, default=3, help="of each kind")
    parser.add_argument("--rest", type=float, default=2, help="seconds in which an epoch is sure to settle")
    options = parser.parse_args()
    loops.raise_file_limit()
    with ExitStack() as stack:
        figures = measure(options, stack)
    rig.report(figures, options.json)


if __name__ == "__main__":
    main()
