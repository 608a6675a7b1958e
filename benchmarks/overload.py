"""Floods a local cluster in four ways, and checks every answer against NumPy in float64.

throttle   The PCA sleeps on each piece, so that it runs at 30%, 70% or 95% of the simulation's speed,
           less its own work. An alert, a derivative and a maximum of every tenth step run beside it.
           Until the first skip a backlog builds up, so the steady share and the evenness count from
           there. Evenness is the least and the greatest share accepted in any 50 steps, and the
           longest run of skips. Memory is the peak PSS in each quarter of the run.
pace       One run changes between steps of 2 ms, steps of 5 s and bursts, with no rest between.
           "recovers_after" counts a stretch's steps before the first accepted one.
flood      32 ranks put 1 MiB each to two workers of one core. After a warm-up, the rate grows by a quarter
           until the workers fall behind. Then 1.25, 3 and 12 times the best rate of those rungs are offered
           in turn, for several rounds, since a machine's speed drifts. The capacity is the most that was
           analysed at one of them, on average. The first third of each stretch is not counted.
endure     100,000 tiny steps, with a subscriber that reads one result and then no more. Memory,
           descriptors and the alert's median delay are given for each tenth of the run.
"""

import os
import time
from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from itertools import groupby
from typing import Any

import numpy as np

import tailrace
from benchmarks import rig, usage
from benchmarks.rig import Cores, Run, milliseconds
from benchmarks.simulation import PATIENCE_S, Pace, Simulation
from benchmarks.workload import Field, main_job

WINDOW = 50
WARM_UP_FACTOR = 3
"""A flood begins with an overload, so that no rate is measured while the workers fault in fresh memory."""
FLOOD_FACTORS = (1.25, 3, 12)
"""The ranks never make up lost time, so they aim at twelve times the capacity to reach ten."""
TINY = (4, 4, 16)
STRETCHES = {
    "2 ms": [0.002] * 1000,
    "5 s": [5.0] * 4,
    "2 ms again": [0.002] * 1000,
    "bursts of 20": ([0.0] * 19 + [1.0]) * 5,
    "100 ms": [0.1] * 30,
}


@contextmanager
def small_run(field: Field, workers: int = 2, **options: Any) -> Iterator[Run]:
    cores = Cores.plan(workers, pinned=False)
    with Simulation(field, [cores.ranks] * workers) as ranks, rig.running(ranks, cores, **options) as run:
        yield run


def throttled_job(piece_s: float) -> Callable[[Any], dict[str, Any]]:
    def dawdle(piece: np.ndarray) -> np.ndarray:
        time.sleep(piece_s)
        return piece

    def analyses(x: Any) -> dict[str, Any]:
        slow = main_job(x.map_blocks(dawdle))["modes"]
        return main_job(x) | {"modes": slow, "tenth": x[::10].max(axis=(1, 2, 3))}

    return analyses


def throttle(speed: float, steps: int, period_s: float, seed: int) -> dict[str, Any]:
    field, workers = Field(8, (32, 32, 64), seed), 4
    job = throttled_job(period_s / speed / (field.ranks / workers))
    with small_run(field, workers, analyses=job) as run:
        with usage.Sampler(run.roles, Cores.plan(workers, pinned=False).client) as sampler:
            phase = run.play(Pace([period_s] * steps))
        answers = run.answers()
    accepted = phase.accepted
    steady = accepted[accepted.argmin() :]
    windows = np.lib.stride_tricks.sliding_window_view(steady, min(WINDOW, len(steady))).mean(axis=1)
    quarters = np.array_split(sampler.samples, min(4, len(sampler.samples)))
    return {
        "accepted": round(accepted.mean(), 3),
        "steady": {"from_step": len(accepted) - len(steady), "accepted": round(steady.mean(), 3)},
        "of_every_tenth": round(accepted[::10].mean(), 3),
        "in_50_steps": [round(windows.min().item(), 2), round(windows.max().item(), 2)],
        "longest_skip": _longest_skip(accepted),
        "reasons": dict(Counter(phase.reasons).most_common(3)),
        "alert_ms": milliseconds(phase.delays_s("alert")),
        "pca_ms": milliseconds(phase.delays_s("modes")),
        "memory_mb": {
            role: [round(max(sample[role].pss_bytes for sample in part) / 1e6) for part in quarters]
            for role in run.roles
        },
        "answers": answers,
    }


def pace(stretches: dict[str, list[float]], seed: int) -> dict[str, Any]:
    with small_run(Field(4, TINY, seed)) as run:
        phase = run.play(Pace([period for periods in stretches.values() for period in periods]))
        answers = run.answers()
    parts = np.split(phase.accepted, np.cumsum([len(periods) for periods in stretches.values()])[:-1])
    figures = {
        name: {
            "accepted": f"{accepted.sum()}/{len(accepted)}",
            "recovers_after": int(accepted.argmax()) if accepted.any() else None,
            "longest_skip": _longest_skip(accepted),
        }
        for name, accepted in zip(stretches, parts, strict=True)
    }
    return figures | {"reasons": dict(Counter(phase.reasons).most_common(3)), "answers": answers}


def flood(rate: float, seconds: float, rounds: int, seed: int) -> dict[str, Any]:
    allowed = sorted(os.sched_getaffinity(0))
    cores = Cores([allowed[:1], allowed[1:2]], *[allowed[2:]] * 3)
    field = Field(32, (64, 64, 64), seed)
    with Simulation(field, [cores.ranks] * 16) as ranks, rig.running(ranks, cores) as run:

        def offer(steps_per_s: float) -> dict[str, float]:
            phase = run.play(Pace([1 / steps_per_s] * int(seconds * steps_per_s), wait=False))
            puts, done = phase.played.slowest("put"), np.max(list(phase.arrived.values()), axis=0)
            start, stop = puts[len(puts) // 3], puts[-1]
            analysed = np.count_nonzero((start < done) & (done <= stop))
            return {
                "offered": round(len(puts) / phase.played.elapsed_s, 1),
                "analysed": round(float(analysed / (stop - start)), 1),
            }

        offer(WARM_UP_FACTOR * rate)
        rungs = [offer(rate)]
        while rungs[-1]["analysed"] > 0.9 * rate:
            rungs.append(offer(rate := 1.25 * rate))
        best = max(rung["analysed"] for rung in rungs)
        played = [[offer(factor * best) for factor in FLOOD_FACTORS] for _ in range(rounds)]
        by_factor = list(zip(*played, strict=True))
        capacity = max(
            float(np.mean([stretch["analysed"] for stretch in stretches])) for stretches in by_factor
        )
        figures = {
            f"times_{factor}": {
                "offered": round(np.mean([stretch["offered"] for stretch in stretches])),
                "analysed": (analysed := [stretch["analysed"] for stretch in stretches]),
                "of_capacity": round(float(np.mean(analysed)) / capacity, 2),
            }
            for factor, stretches in zip(FLOOD_FACTORS, by_factor, strict=True)
        }
        return {
            "rungs": [rung["analysed"] for rung in rungs],
            "capacity": round(capacity, 1),
            **figures,
            "ranks_by_worker": [worker.ranks for worker in run.client.status().workers],
            "answers": run.answers(),
        }


def endure(steps: int, period_s: float, seed: int) -> dict[str, Any]:
    with small_run(Field(4, TINY, seed)) as run, tailrace.Client(run.cluster.address) as idler:
        neglected = idler.job("main").results("modes", start=0, timeout=PATIENCE_S)
        run.play(Pace([period_s]))
        next(neglected)
        accepted, delays, uses = [], [], []
        for _ in range(10):
            phase = run.play(Pace([period_s] * (steps // 10)))
            accepted.append(round(phase.accepted.mean().item(), 3))
            delays.append((milliseconds(phase.delays_s("alert")) or {}).get("median"))
            uses.append(usage.memory(run.roles))
        return {
            "accepted": accepted,
            "alert_ms": delays,
            "memory_mb": {role: [round(use[role].pss_bytes / 1e6) for use in uses] for role in run.roles},
            "descriptors": {role: [use[role].descriptors for use in uses] for role in run.roles},
            "answers": run.answers(),
        }


def _longest_skip(accepted: np.ndarray) -> int:
    return max((len(list(steps)) for taken, steps in groupby(accepted) if not taken), default=0)


def main() -> None:
    parser = rig.parser(__doc__)
    add = parser.add_argument
    add("scenario", choices=["throttle", "pace", "flood", "endure"])
    add("--speeds", type=float, nargs="+", default=[0.3, 0.7, 0.95], help="throttle: the PCA's")
    add("--steps", type=int, help="throttle: 1,000; endure: 100,000")
    add("--period", type=float, help="seconds a step; throttle: 0.1; endure: 0.002")
    add("--rate", type=float, default=30, help="flood: the steps a second to begin with")
    add("--seconds", type=float, default=2.5, help="flood: of each stretch")
    add("--rounds", type=int, default=3, help="flood: of the three rates")
    options = parser.parse_args()
    if options.steps is not None and options.steps < 10:
        parser.error("--steps must be 10 or more")
    if options.scenario == "pace":
        rig.report(pace(STRETCHES, options.seed), options.json)
    elif options.scenario == "flood":
        rig.report(flood(options.rate, options.seconds, options.rounds, options.seed), options.json)
    elif options.scenario == "endure":
        rig.report(endure(options.steps or 100_000, options.period or 0.002, options.seed), options.json)
    else:
        for speed in options.speeds:
            figures = throttle(speed, options.steps or 1000, options.period or 0.1, options.seed)
            rig.report({"speed": speed} | figures, options.json)


if __name__ == "__main__":
    main()
