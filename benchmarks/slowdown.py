"""How much longer a compute-bound simulation's whole step takes with a bridge than with none.

Each rank has one core, which its bridge's background thread shares. A step is a default put, a fixed
number of matrix products, and a barrier, so the sending overlaps the work. The same processes run
stretches with no bridge and no cluster, and stretches with the main job, in the order ABBA.

  slowdown    of the median step, in each round: the mean, its standard error, and the range
  taken       the time that a rank's thread spent in put or off its core, over the step's length, for
              the worst rank of the median step. It misses the harm to caches, but also the noise
              in the processor's speed. "extra" is the bridged stretches' less the plain ones'.
              "summed" is the stall and the background threads' CPU time over the step's length, for the
              worst rank of the median step. It also counts what those threads do while the rank is idle.
  thread      the CPU time of a bridge's background threads in one step
  fill        with --buffer: the copy into bridge.buffer, which stands for the solver's own last write of
              its field, and is in neither the step nor the time taken
"""

import argparse
import time
from dataclasses import replace
from typing import Any

import numpy as np
from threadpoolctl import threadpool_limits

from benchmarks import rig
from benchmarks.rig import Cores, milliseconds
from benchmarks.simulation import Pace, Played, Simulation, compute
from benchmarks.workload import Field


def parse(arguments: list[str] | None = None) -> argparse.Namespace:
    parser = rig.parser(__doc__)
    add = parser.add_argument
    add("--ranks", type=int, default=12, help="default: 12")
    add("--workers", type=int, default=2, help="default: 2")
    add("--chunk", type=int, nargs=3, default=(500, 375, 64), metavar="N", help="default: 48 MB")
    add("--seconds", type=float, default=5.0, help="of work in a step; default: 5")
    add("--steps", type=int, default=3, help="timed in each stretch; default: 3")
    add("--warm", type=int, default=2, help="untimed before a bridged stretch; default: 2")
    add("--rounds", type=int, default=4, help="pairs of stretches; default: 4")
    add("--buffer", action="store_true", help="the ranks fill bridge.buffer, and put that")
    add("--wide", action="store_true", help="float64, twice as large, and the job casts to float32")
    add("--on-workers", action="store_true", help=rig.ON_WORKERS_HELP)
    add("--pin", action="store_true", help="cores: 2 a worker in 0-7, scheduler 8-9, analyst 10, ranks 11-23")
    return parser.parse_args(arguments)


def measure(options: argparse.Namespace) -> dict[str, Any]:
    cores = Cores.plan(options.workers, options.pin)
    if options.ranks > len(cores.ranks):
        raise SystemExit(f"each rank needs a core of its own: use --ranks {len(cores.ranks)} or fewer")
    work = _products_in(options.seconds)
    pace = Pace([0.0] * options.steps, work=work, buffer=options.buffer)
    plain, bridged, answers = [], [], []
    field = Field(options.ranks, tuple(options.chunk), options.seed, wide=options.wide)
    with Simulation(field, [[core] for core in cores.ranks[-options.ranks :]]) as simulation:
        for stretch in range(2 * options.rounds):
            if stretch % 4 in (0, 3):
                plain.append(simulation.play(pace))
                continue
            with rig.reducing_on_workers(options.on_workers), rig.running(simulation, cores) as run:
                run.play(replace(pace, periods_s=[0.0] * options.warm))
                bridged.append(run.play(pace).played)
                answers.append(run.answers())
    step_s = np.array([[np.median(_step_s(played)) for played in side] for side in (plain, bridged)])
    slowdown = 100 * (step_s[1] / step_s[0] - 1)
    taken = [100 * np.median([_taken(played) for played in side]) for side in (plain, bridged)]
    return {
        "setup": {name: value for name, value in vars(options).items() if name != "json"},
        "step_s": {"plain": step_s[0].round(3).tolist(), "bridged": step_s[1].round(3).tolist()},
        "slowdown_percent": {
            "mean": round(slowdown.mean(), 2),
            "standard_error": round(slowdown.std() / np.sqrt(len(slowdown) - 1), 2) if answers[1:] else None,
            "least": round(slowdown.min(), 2),
            "most": round(slowdown.max(), 2),
        },
        "taken_percent": {
            "plain": round(taken[0], 2),
            "extra": round(taken[1] - taken[0], 2),
            "summed": round(100 * np.median([_summed(played) for played in bridged]), 2),
        },
        "stall_ms": milliseconds(np.concatenate([played.slowest("stall") for played in bridged])),
        "fill_ms": milliseconds(np.concatenate([played.slowest("fill") for played in bridged])),
        "thread_cpu_ms": milliseconds(np.ravel([played.timings["aside"] for played in bridged])),
        "skipped": sum(int(np.count_nonzero(played.skipped)) for played in bridged),
        "answers": rig.total(answers),
    }


def _products_in(seconds: float) -> int:
    trial = 100
    with threadpool_limits(1):
        began = time.thread_time()
        compute(trial)
        return max(1, round(trial * seconds / (time.thread_time() - began)))


def _step_s(played: Played) -> np.ndarray:
    return played.slowest("left") - played.timings["began"].min(axis=0)


def _taken(played: Played) -> np.ndarray:
    timings = played.timings
    return (timings["stall"] + timings["work"] - timings["busy"]).max(axis=0) / _step_s(played)


def _summed(played: Played) -> np.ndarray:
    return (played.timings["stall"] + played.timings["aside"]).max(axis=0) / _step_s(played)


if __name__ == "__main__":
    chosen = parse()
    rig.report(measure(chosen), chosen.json)
