"""One run from end to end: a local cluster, a simulation, a job, and a check of every result."""

import argparse
import json
import os
import queue
import resource
import secrets
import sys
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import ExitStack, contextmanager, nullcontext
from dataclasses import dataclass
from importlib import import_module
from typing import Any, NamedTuple
from unittest import mock

import numpy as np
from threadpoolctl import threadpool_limits

import tailrace
from benchmarks import usage
from benchmarks.simulation import PATIENCE_S, Pace, Played, Simulation
from benchmarks.workload import Checker, main_job
from tailrace.protocol.wire import pushdown

ON_WORKERS_HELP = "the ranks send plain elements, and neither summarise nor narrow them"


class Cores(NamedTuple):
    workers: Sequence[Sequence[int]]
    scheduler: Sequence[int]
    client: Sequence[int]
    ranks: Sequence[int]

    @classmethod
    def plan(cls, workers: int, pinned: bool) -> "Cores":
        allowed = sorted(os.sched_getaffinity(0))
        if not pinned:
            return cls([allowed] * workers, allowed, allowed, allowed)
        if workers > 4 or not set(range(24)) <= set(allowed):
            sys.exit("pinning needs cores 0 to 23, and has room for 4 workers: run without --pin")
        return cls([(2 * n, 2 * n + 1) for n in range(workers)], (8, 9), (10,), range(11, 24))


@dataclass(frozen=True)
class Phase:
    """Some steps, as the ranks and the analyst saw them."""

    played: Played
    accepted: np.ndarray
    arrived: dict[str, np.ndarray]
    """By analysis and step: when the result reached the analyst. NaN where there was no value."""
    reasons: list[str]
    """Of the skipped steps."""

    def delays_s(self, *analyses: str, since: np.ndarray | None = None) -> np.ndarray:
        """From the last put's return to the last of these results, on steps that have them all."""
        last = np.max([self.arrived[name] for name in analyses], axis=0)
        delays = last - (self.played.slowest("put") if since is None else since)
        return delays[~np.isnan(delays)]


class Analyst:
    """Reads the jobs' results as they come, and checks them against what the simulation has put."""

    def __init__(self, simulation: Simulation, client: Any, checker: Any = None) -> None:
        self.simulation, self.client = simulation, client
        self.checker = checker or Checker(simulation.field, simulation.reference)
        self._inboxes: dict[str, queue.SimpleQueue] = {}

    def follow(self, job: Any) -> None:
        if not job.analyses:
            sys.exit(f"the job {job.name} has not started, perhaps because the workers lack the memory")
        for name in job.analyses:
            self._inboxes[name] = queue.SimpleQueue()
            threading.Thread(target=self._read, args=(job, name), daemon=True).start()

    def _read(self, job: Any, analysis: str) -> None:
        try:
            for result in job.results(analysis, start=0):
                self._inboxes[analysis].put((result, time.monotonic()))
        except Exception as error:
            self._inboxes[analysis].put(error)

    def play(self, pace: Pace) -> Phase:
        return self.collect(self.simulation.play(pace))

    def collect(self, played: Played) -> Phase:
        """Waits for all the steps' results, and only then spends time on checking them."""
        results: dict[int, dict[str, Any]] = {step: {} for step in played.steps}
        arrived = {name: np.full(len(played.steps), np.nan) for name in self._inboxes}
        for name in self._inboxes:
            stride = 10 if name == "tenth" else 1
            for step in played.steps[-played.steps.start % stride :: stride]:
                results[step][name], moment = self._next(name, step)
                if results[step][name].status == "ok":
                    arrived[name][step - played.steps.start] = moment
        ranks, reasons = self.simulation.field.ranks, []
        for step, accepted, skipped in zip(played.steps, played.accepted, played.skipped, strict=True):
            if ranks not in (accepted, skipped):
                self.checker.errors.append(f"step {step}: {accepted} ranks accepted, {skipped} skipped")
            self.checker.check(step, accepted > 0, results[step])
            if skipped:
                reasons.append(next(iter(results[step].values())).reason)
        return Phase(played, played.accepted == ranks, arrived, reasons)

    def _next(self, analysis: str, step: int) -> tuple[Any, float]:
        try:
            letter = self._inboxes[analysis].get(timeout=PATIENCE_S)
        except queue.Empty:
            raise TimeoutError(f"{analysis} has no result for step {step}: {self.client.status()}") from None
        if isinstance(letter, Exception):
            raise letter
        if letter[0].step != step:
            raise RuntimeError(f"{analysis} published step {letter[0].step} where {step} was due")
        return letter

    def answers(self) -> dict[str, Any]:
        checker = self.checker
        return {
            "checked": checker.checked,
            "wrong": len(checker.errors),
            "worst_error": float(f"{checker.worst_error:.2g}"),
            "first_wrong": [error[:150] for error in checker.errors[:2]],
        }


class Run(Analyst):
    """Make one with `running`. Its steps count from 0."""

    def __init__(self, simulation: Simulation, cluster: Any, client: Any, analyses: Callable) -> None:
        super().__init__(simulation, client)
        self.cluster, self.roles = cluster, roles_of(simulation, cluster)
        import_module("tailrace.graph")  # Loading Dask is no part of the ranks' joining.
        began = time.monotonic()
        simulation.join(str(cluster.address))
        self.array = client.array("x", timeout=PATIENCE_S)
        joined = time.monotonic()
        self.job = client.submit(analyses(simulation.field.select(self.array)), name="main")
        simulation.wait_for_analysis()
        self.join_s, self.submit_s = joined - began, time.monotonic() - joined
        self.follow(self.job)


def roles_of(simulation: Simulation, cluster: Any) -> usage.Roles:
    return {
        "ranks": simulation.pids,
        "workers": [worker.pids[0] for worker in cluster.workers],
        "scheduler": cluster.scheduler.pids[:1],
    }


@contextmanager
def reducing_on_workers(is_wanted: bool) -> Iterator[None]:
    """Jobs that are compiled meanwhile ask the ranks for no reduction, if that is wanted."""
    compiler = import_module("tailrace.graph.compile.compiler")
    compile_pipeline = compiler._compile
    patch = mock.patch.object(
        compiler, "_compile", lambda *given: pushdown.unreduced(compile_pipeline(*given))
    )
    with patch if is_wanted else nullcontext():
        yield


@contextmanager
def running(
    simulation: Simulation, cores: Cores, analyses: Callable = main_job, memory_limit: int | None = None
) -> Iterator[Run]:
    """The job needs an analysis named "alert". One named "tenth" reads every tenth step."""
    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    with ExitStack() as stack:
        cluster = stack.enter_context(tailrace.LocalCluster(len(cores.workers), memory_limit=memory_limit))
        for process, share in zip(cluster.workers, cores.workers, strict=True):
            usage.pin(process.pids, share)
        usage.pin(cluster.scheduler.pids, cores.scheduler)
        stack.callback(usage.pin, [os.getpid()], os.sched_getaffinity(0))
        usage.pin([os.getpid()], cores.client)
        stack.enter_context(threadpool_limits(1))
        yield Run(simulation, cluster, stack.enter_context(tailrace.Client(cluster.address)), analyses)
        simulation.leave()


def total(answers: list[dict[str, Any]]) -> dict[str, Any]:
    """The answers of the worst of several runs, with the counts of them all."""
    worst = max(answers, key=lambda run: (run["wrong"], run["worst_error"]))
    return worst | {count: sum(run[count] for run in answers) for count in ("checked", "wrong")}


def milliseconds(seconds: np.ndarray) -> dict[str, float] | None:
    if not len(seconds):
        return None
    figures = 1e3 * np.percentile(seconds, [50, 99, 100])
    return dict(zip(("median", "p99", "worst"), figures.round(2).tolist(), strict=True))


def parser(method: str) -> argparse.ArgumentParser:
    options = argparse.ArgumentParser(description=method, formatter_class=argparse.RawTextHelpFormatter)
    options.add_argument("--seed", type=int, default=secrets.randbits(32), help="default: new data")
    options.add_argument("--json", action="store_true", help="print the figures as one line of JSON")
    return options


def report(figures: dict[str, Any], as_json: bool) -> None:
    """Prints the figures, and fails the command if an answer was wrong."""
    lines = (f"{name}: {_words(value)}" for name, value in figures.items())
    print(
        json.dumps(figures, separators=(",", ":"), default=np.generic.item) if as_json else "\n".join(lines),
        flush=True,
    )
    if figures["answers"]["wrong"]:
        sys.exit(1)


def _words(value: Any) -> str:
    if isinstance(value, dict):
        return ", ".join(f"{name} {part}" for name, part in value.items())
    return str(value)
