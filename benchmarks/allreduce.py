"""What a memory-bound solver with an allreduce loses, at the target's load for a median rank.

Each rank has one core. A step is a default put of 4.8 MB for ten jobs, and then a second of sweeps over two
fields of 48 MB. Each sweep ends in an allreduce, so whatever delays one rank delays them all.

The machine's speed drifts by more than the loss, so each round has three steps, in a new order each time:

  own      The put and the bridge's threads run on the rank's core.
  away     They run on spare cores. This step loses only memory bandwidth, most of it to the workers,
           which would really be on other machines.
  bare     There is no put, and the threads run on spare cores.

The figures in percent are means over the rounds, with their standard errors.

  loss          own against away
  with_workers  own against bare
  taken         The slowest put, and for each sweep the longest that any rank was off its core, less the
                same for away. It misses the harm to caches, but also most of the noise.
  disturbed     The sweeps in which some rank was off its core, less the same for away.
"""

import argparse
import ctypes
import os
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from itertools import permutations
from pathlib import Path
from typing import Any

import numpy as np
from threadpoolctl import threadpool_limits

import tailrace
from benchmarks import rig, usage
from benchmarks.scale.bridges import submit_recipe
from benchmarks.simulation import PATIENCE_S, TIMINGS, Pace, Ranks, Simulation
from benchmarks.target import CheckerByJob
from benchmarks.workload import Field, ten_jobs, time_of

OWN, AWAY, BARE = KINDS = range(3)
ORDERS = list(permutations(KINDS))
POST_BYTES = 64
TRIAL_SWEEPS = 20
LEAST_DELAY_S = 50e-6
"""Any waking of a Python thread takes longer."""


class SolvingRanks(Ranks):
    """One rank, whose every two puts make a round."""

    def prepare(self, folder: Path, field_bytes: int, step_s: float, spare_cores: list[int]) -> int:
        """Returns how many sweeps take `step_s`."""
        self._own_cores, self._spare_cores = os.sched_getaffinity(0), spare_cores
        self._library = ctypes.CDLL(str(folder / "solver.so"))
        self._library.allreduce.restype = ctypes.c_double
        self._posts = np.memmap(folder / "posts", np.uint8, "r+")
        self._fields = np.ones((2, field_bytes // 4), np.float32)
        self._helper = ThreadPoolExecutor(1)
        self._helper.submit(int).result()
        self._solve(TRIAL_SWEEPS)
        began = time.monotonic()
        self._solve(TRIAL_SWEEPS)
        sweep_s = self._allreduce(time.monotonic() - began) / self.field.ranks / TRIAL_SWEEPS
        self._sweeps = max(1, round(step_s / sweep_s))
        return self._sweeps

    def play(self, first: int, due: float, pace: Pace) -> tuple[np.ndarray, np.ndarray, int, float]:
        receipts: list[Any] = []
        self._rounds = []
        for number in range(len(pace.periods_s) // 2):
            by_kind = {kind: self._step(kind, first, receipts) for kind in ORDERS[number % len(ORDERS)]}
            self._rounds.append([by_kind[kind] for kind in KINDS])
        verdicts = self._verdicts(receipts, len(receipts), PATIENCE_S)
        return np.zeros(len(receipts), TIMINGS), verdicts, 0, time.monotonic() - due

    def rounds(self) -> np.ndarray:
        """By round and kind: the step's time, its stall, the threads' CPU, and each sweep's time off core."""
        return np.array(self._rounds)

    def _step(self, kind: int, first: int, receipts: list[Any]) -> list[float]:
        for thread in set(map(int, os.listdir("/proc/self/task"))) - {os.getpid()}:
            with suppress(ProcessLookupError):
                os.sched_setaffinity(thread, self._own_cores if kind == OWN else self._spare_cores)
        (bridge,), step = self.bridges, first + len(receipts)
        arguments = {"x": self._stamped(step)[0]}, time_of(step)
        if kind == AWAY:
            receipts.append(self._helper.submit(bridge.put, *arguments).result())
        self._allreduce(0.0)
        began, threads_s = time.monotonic(), time.process_time() - time.thread_time()
        if kind == OWN:
            receipts.append(bridge.put(*arguments))
        stall_s = time.monotonic() - began
        off_core_s = self._solve(self._sweeps)
        threads_s = time.process_time() - time.thread_time() - threads_s
        return [time.monotonic() - began, stall_s, threads_s, *off_core_s]

    def _allreduce(self, own: float) -> float:
        return self._library.allreduce(self._posts.ctypes, self.index, self.field.ranks, ctypes.c_double(own))

    def _solve(self, sweeps: int) -> np.ndarray:
        off_core_s, length = np.zeros(sweeps), ctypes.c_long(self._fields.shape[1])
        place = self._posts.ctypes, self.index, self.field.ranks
        self._library.solve(*place, self._fields.ctypes, length, sweeps, off_core_s.ctypes)
        return off_core_s


def parse() -> argparse.Namespace:
    parser = rig.parser(__doc__)
    add = parser.add_argument
    add("--ranks", type=int, default=12, help="each takes a core, and the other cores are spare")
    add("--workers", type=int, default=6, help="more than the load needs, since each disturbs all ranks")
    add(
        "--chunk", type=int, nargs=3, default=(150, 125, 64), metavar="N", help="the float32 that a rank puts"
    )
    add("--field-mb", type=float, default=48, help="of each of the solver's two fields")
    add("--seconds", type=float, default=1.0, help="of sweeps in a step")
    add("--rounds", type=int, default=60)
    add("--jobs", nargs="+", choices=ten_jobs(), default=list(ten_jobs()))
    options = parser.parse_args()
    if options.ranks >= len(os.sched_getaffinity(0)) or options.rounds < 2:
        parser.error("it takes two rounds or more, a core for each rank, and a spare core")
    return options


def measure(options: argparse.Namespace, stack: ExitStack) -> dict[str, Any]:
    folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
    source = Path(__file__).with_suffix(".c")
    subprocess.run(["cc", "-O3", "-shared", "-fPIC", source, "-o", folder / "solver.so"], check=True)
    (folder / "posts").write_bytes(bytes(POST_BYTES * options.ranks))
    cores = sorted(os.sched_getaffinity(0))
    spare_cores, own_cores = cores[: -options.ranks], cores[-options.ranks :]
    field = Field(options.ranks, tuple(options.chunk), options.seed)
    simulation = stack.enter_context(Simulation(field, [[core] for core in own_cores], SolvingRanks))
    usage.pin([os.getpid()], spare_cores)
    stack.enter_context(threadpool_limits(1))
    cluster = stack.enter_context(tailrace.LocalCluster(options.workers, "16GB"))
    client = stack.enter_context(tailrace.Client(cluster.address))
    analyst = rig.Analyst(simulation, client)
    analyst.checker = CheckerByJob(simulation)
    jobs = [submit_recipe(client, name) for name in options.jobs]
    simulation.join(cluster.address)
    simulation.wait_for_analysis()
    for job in jobs:
        analyst.follow(job)
    sweeps, *_ = simulation.call(
        "prepare", folder, round(1e6 * options.field_mb), options.seconds, spare_cores
    )
    analyst.play(Pace([0.0] * 4))
    phase = analyst.play(Pace([0.0] * 2 * options.rounds))
    return {
        "setup": {"ranks": options.ranks, "rounds": options.rounds, "sweeps": sweeps, "seed": options.seed},
        **_losses(np.array(simulation.call("rounds"))),
        "skipped": sum(int(np.isnan(moments).sum()) for moments in phase.arrived.values()),
        "answers": analyst.answers(),
    }


def _losses(measured: np.ndarray) -> dict[str, Any]:
    """Takes the `rounds` of every rank."""
    step_s, threads_s = measured[..., 0].mean(axis=0), measured[..., 2]
    delays_s = np.delete(measured, [0, 2], axis=-1).max(axis=0)
    taken_s, disturbed = delays_s.sum(axis=-1), (delays_s[..., 1:] > LEAST_DELAY_S).mean(axis=-1)
    return {
        "step_ms": rig.milliseconds(step_s[:, BARE]),
        "loss_percent": _percent(step_s[:, OWN] / step_s[:, AWAY] - 1),
        "with_workers_percent": _percent(step_s[:, OWN] / step_s[:, BARE] - 1),
        "taken_percent": _percent((taken_s[:, OWN] - taken_s[:, AWAY]) / step_s[:, AWAY]),
        "disturbed_percent": _percent(disturbed[:, OWN] - disturbed[:, AWAY]),
        "stall_ms": rig.milliseconds(delays_s[:, OWN, 0]),
        "threads_cpu_ms": rig.milliseconds(threads_s[..., OWN].ravel()),
        "idle_threads_cpu_ms": rig.milliseconds(threads_s[..., BARE].ravel()),
    }


def _percent(shares: np.ndarray) -> dict[str, float]:
    figures = 100 * np.array([shares.mean(), shares.std(ddof=1) / np.sqrt(len(shares)), np.median(shares)])
    return dict(zip(("mean", "error", "median"), figures.round(2).tolist(), strict=True))


def main() -> None:
    options = parse()
    with ExitStack() as stack:
        figures = measure(options, stack)
    rig.report(figures, options.json)


if __name__ == "__main__":
    main()
