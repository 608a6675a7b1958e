"""Takes one cluster through waiting puts, puts that do not wait, overload and a worker's death.

CPU is the kernel's own count for each thread. A rank's is that of its bridge's background thread.
Bytes are what the stores read from their sockets, so they include what their executors send them.
With --state the job is an alert and a running sum of the whole field in float64.
"""

import threading
from pathlib import Path
from typing import Any

import numpy as np
import psutil

import tailrace
from benchmarks import live, rig, usage
from benchmarks.simulation import Pace, Simulation
from benchmarks.workload import THRESHOLD, Checker, Field, main_job

FLOOD_S = 3


def state_job(x: Any) -> dict[str, Any]:
    def update(state: Any, step: Any) -> tuple[Any, Any]:
        state = state + step
        return state, state.sum()

    return {
        "sum": tailrace.scan(update, lambda step: 0 * step, x.astype("float64")),
        "alert": tailrace.alert(x, above=THRESHOLD),
    }


class SumChecker(Checker):
    def _advance(self, step: int) -> dict[str, Any]:
        return super()._advance(step) | {"sum": self._total.sums.sum()}


def _cpu_ms(pid: int, skip: int = 0) -> float:
    threads = (path for path in Path(f"/proc/{pid}/task").iterdir() if int(path.name) != skip)
    return sum(int((path / "schedstat").read_text().split()[0]) for path in threads) / 1e6


def _counters(run: rig.Run) -> dict[str, float]:
    stores = [psutil.Process(pid) for pid in run.roles["workers"]]
    return {
        "rank_cpu": sum(_cpu_ms(pid, skip=pid) for pid in run.roles["ranks"]),
        "store_cpu": sum(_cpu_ms(store.pid) for store in stores),
        "executor_cpu": sum(_cpu_ms(each.pid) for store in stores for each in store.children(recursive=True)),
        "read_mb": sum(store.io_counters().read_chars for store in stores) / 1e6,
    }


def _steady(run: rig.Run, pace: Pace) -> dict[str, Any]:
    before = _counters(run)
    phase = run.play(pace)
    steps = phase.accepted.sum()
    return live._delays(phase, pace) | {
        k: round((v - before[k]) / steps, 2) for k, v in _counters(run).items()
    }


def main() -> None:
    parser = rig.parser(__doc__)
    for name, default in (("ranks", 64), ("workers", 4), ("steps", 16), ("warm", 8), ("processes", 64)):
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument("--chunk", type=int, nargs=3, default=(64, 64, 64))
    parser.add_argument("--period", type=float, default=0.25)
    parser.add_argument("--flood", type=float, help="steps a second, more than the cluster can take")
    parser.add_argument("--kill-at", type=int, default=2)
    parser.add_argument("--state", action="store_true")
    options = parser.parse_args()
    field = Field(options.ranks, tuple(options.chunk), options.seed)
    cores, periods = rig.Cores.plan(options.workers, False), [options.period] * options.steps
    with Simulation(field, [cores.ranks] * min(options.ranks, options.processes)) as simulation:
        unbridged = usage.memory({"ranks": simulation.pids})["ranks"].pss_bytes
        with rig.running(simulation, cores, state_job if options.state else main_job) as run:
            run.checker = SumChecker(field, simulation.reference)
            run.play(Pace([options.period] * options.warm))
            figures = {"wait": _steady(run, Pace(periods)), "no_wait": _steady(run, Pace(periods, False))}
            memory = {role: use.pss_bytes for role, use in usage.memory(run.roles).items()}
            memory["ranks"] -= unbridged
            figures["memory_mb"] = {role: round(size / 1e6) for role, size in memory.items()}
            if options.flood:
                phase = run.play(Pace([1 / options.flood] * int(FLOOD_S * options.flood)))
                span_s = np.nanmax(list(phase.arrived.values())) - phase.played.timings["began"].min()
                figures["flood_steps_a_second"] = round(phase.accepted.sum() / span_s, 1)
                run.play(Pace([options.period] * 4))
            barrier = simulation.barriers_reached + options.kill_at + 1
            threading.Thread(target=live._kill_worker, args=(run, barrier), daemon=True).start()
            pace = Pace([options.period] * (options.kill_at + 4))
            figures["kill"] = live._delays(run.play(pace), pace)
            figures["answers"] = run.answers()
    rig.report(figures, options.json)


if __name__ == "__main__":
    main()
