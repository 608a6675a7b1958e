"""The processor time that one rank's particles cost an executor, beside NumPy and a bare pass over them.

python -m benchmarks.particles.kernels [ROWS]
"""

import sys
import time
import timeit

import numpy as np

import tailrace
from tailrace.executor.runner import Runner
from tailrace.protocol.control.jobs import Timestamp
from tailrace.protocol.wire import tasks
from tests.unit.harness import STATIC_STEP, Simulation

LIMITS = (-4, 4)
FORMULAS = {
    "phase space, 256 x 256": lambda e: np.histogram2d(e["x"], e["u"], 256, [LIMITS] * 2, weights=e["w"])[0],
    "spectrum, even bins": lambda e: np.histogram(np.sqrt(1 + e["u"] ** 2), 200, (1, 4), weights=e["w"])[0],
    "spectrum, uneven bins": lambda e: np.histogram(e["w"], np.geomspace(1e-3, 1, 200))[0],
    "weighted covariance": lambda e: np.cov(e["x"], e["u"], aweights=e["w"], bias=True),
    "three percentiles": lambda e: np.percentile(e["u"], [5, 50, 95]),
    "sum of a selection": lambda e: e["w"][abs(e["u"]) > 1].sum(),
}
IDS = np.arange(0, 100_000, 100)
PAIRS = {name: (formula, formula) for name, formula in FORMULAS.items()} | {
    "top 100": (
        lambda e: e[["id"]].top(100, by="u"),
        lambda e: e["id"][np.argpartition(e["u"], -100)[-100:]],
    ),
    "track 1,000": (lambda e: e[["x"]].track(IDS), lambda e: e["x"][np.isin(e["id"], IDS)]),
    "alert": (lambda e: tailrace.alert(e["u"], above=4), lambda e: ((e["u"] > 4).sum(), e["u"].max())),
}


def least_s(call):
    return min(timeit.repeat(call, number=1, repeat=5, timer=time.thread_time))


def executor_s(sim, spec):
    parts, payload = sim.piece(spec.reads[0], 0)
    runner, steps = Runner(), iter(range(100))
    runner.receive(tasks.Load(0, 0, [0, 0], STATIC_STEP), spec.program.pack())

    def run_step():
        step = next(steps)
        runner.receive(tasks.Begin(step, []))
        runner.receive(Timestamp(step, step))
        runner.receive(tasks.Arrived(step, 0, parts, 0, 1), payload)
        emitted = []
        while runner.next_step() is not None:
            emitted += runner.work()
        assert [message.status for message, _ in emitted if isinstance(message, tasks.Outcome)] == ["ok"]

    return least_s(run_step)


def report(name, sim, table):
    analysis, by_numpy = PAIRS[name]
    spec = sim.compile(analysis(sim["e"]))
    read = [table[read.column.name] for read in spec.reads[0]]
    times_s = executor_s(sim, spec), least_s(lambda: by_numpy(table)), least_s(lambda: [*map(np.max, read)])
    print(f"| {name} | {' | '.join(f'{1e9 * spent / len(read[0]):.1f}' for spent in times_s)} |")


def main(rows):
    random = np.random.default_rng(0)
    table = {"x": random.normal(size=rows), "u": random.normal(size=rows), "w": random.uniform(size=rows)}
    table["id"] = random.permutation(rows)
    print("| Nanoseconds a row | Executor | NumPy | One pass over its columns |\n|---|---|---|---|")
    for name in PAIRS:
        report(name, Simulation({"e": [table]}, (1,)), table)


if __name__ == "__main__":
    main(int(sys.argv[1]) if sys.argv[1:] else 8_000_000)
