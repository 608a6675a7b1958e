"""Runs the main job on a local cluster, and checks every answer against NumPy in float64.

The job is abs(derivative(x)).max(), an incremental PCA of the last axis, and an alert above 3.
A barrier couples the ranks' steps, lost time is never made up, and warm-up steps are not timed.

  stall       the slowest rank's time in put, on each accepted step
  first stall the same on the run's first step
  overruns    steps on which some rank's put took longer than the default put_timeout, 0.2 s
  fill        with --buffer: the slowest rank's time to get its buffer and copy its chunk into it
  threads     the CPU time of a rank process's background threads in a step, which includes sending
  bare copy   the same for np.copyto into a reused buffer, by all ranks at once, 3/4 into each step
  alert       from the last put's return to the alert in the analyst's hands
  results     the same, to the last of the three results
  gap         the longest time between two steps' last results
  GB/s        contracted bytes over the CPU seconds of all the workers' processes, idle ones included
  CPU         of each role's processes; the ranks' includes the barrier's polling and the bare copies
  memory      the peak of the summed PSS; the ranks' is over what they held before they had bridges
  scheduler   what it counts at its sockets, in and out, heartbeats included
  join        from the first Bridge() until the analyst has the array
  submit      from submit() until every rank knows that step 0 is admitted
  ladder      doubles the rate until it fails, then bisects. A rate holds if, for 6 s, no step is
              skipped, 95% of the rate is reached, and the results' delay grows by under 0.15 s and
              stays under 2 s. Each rung starts from rest.
"""

import argparse
import threading
import time
from typing import Any

import numpy as np

from benchmarks import rig, usage
from benchmarks.rig import Cores, Phase, Run, milliseconds
from benchmarks.simulation import Pace, Simulation
from benchmarks.workload import COMPONENTS, Field, alert_job, main_job, main_job_with_pod

SHAPES = {
    "S": {"ranks": 64, "chunk": (64, 64, 64), "period": 1.0, "steps": 15, "warm": 3},
    "L": {"ranks": 32, "chunk": (500, 375, 64), "period": 5.0, "steps": 8, "warm": 2},
}
RANKS_PER_WORKER = 16
MOST_PROCESSES = 64
BARE_COPY_PERIOD_S = 0.25
"""In shorter steps the bare copies would disturb the analysis, so none are made."""
PUT_TIMEOUT_S = 0.2
RUNG_S, MOST_RUNGS = 6, 8


def parse(arguments: list[str] | None = None) -> argparse.Namespace:
    parser = rig.parser(__doc__)
    add = parser.add_argument
    add("--shape", choices=SHAPES, default="S", help="\n".join(f"{k}: {v}" for k, v in SHAPES.items()))
    add("--ranks", type=int)
    add("--workers", type=int, help=f"default: one for {RANKS_PER_WORKER} ranks")
    add("--chunk", type=int, nargs=3, metavar="N", help="a rank's float32 block; features come last")
    add("--processes", type=int, help=f"that play the ranks; default: one each, up to {MOST_PROCESSES}")
    add("--steps", type=int, help="timed steps")
    add("--warm", type=int, help="untimed steps before them")
    add("--period", type=float, help="seconds a step")
    add("--wait", action=argparse.BooleanOptionalAction, help="put(wait=True or False); default: as put's")
    add("--buffer", action="store_true", help="the ranks fill bridge.buffer, and put that")
    add("--pin", action="store_true", help="cores: 2 a worker in 0-7, scheduler 8-9, analyst 10, ranks 11-23")
    add("--uneven", action="store_true", help="the first row of the grid of ranks holds half of the array")
    add("--strided", action="store_true", help="the job reads x[..., ::2]")
    add("--fortran", action="store_true", help="the ranks' arrays are in Fortran order")
    add("--ghosts", action="store_true", help="they have two ghost cells on every side")
    add("--wide", action="store_true", help="they are float64, twice as large, and the job casts to float32")
    add("--alert-only", action="store_true", help="the job has only the alert")
    add("--on-workers", action="store_true", help=rig.ON_WORKERS_HELP)
    add("--pod", action="store_true", help="the job also has a POD of the whole field")
    add("--memory-limit", help="each worker's; by default a share of the machine")
    add("--kill-worker-at", type=int, metavar="STEP", help="SIGKILL the last worker during this timed step")
    add("--ladder", type=float, metavar="RATE", help="then seek the top rate, from RATE steps a second")
    parser.set_defaults(**SHAPES[parser.parse_args(arguments).shape])
    options = parser.parse_args(arguments)
    options.workers = options.workers or max(1, options.ranks // RANKS_PER_WORKER)
    options.processes = min(options.ranks, options.processes or MOST_PROCESSES)
    if min(options.ranks, options.steps, options.warm, options.period) <= 0:
        parser.error("--ranks, --steps, --warm and --period must be above 0")
    if min(options.chunk[:2]) < 2 or options.chunk[2] < COMPONENTS * (1 + options.strided):
        parser.error(f"--chunk needs 2 x 2 rows or more, and the job must read {COMPONENTS} features")
    if options.uneven and options.ranks < 2:
        parser.error("--uneven needs 2 ranks or more")
    if options.kill_worker_at not in (None, *range(options.steps if options.workers > 1 else 0)):
        parser.error("--kill-worker-at needs 2 workers or more, and a step from 0 to --steps minus 1")
    return options


def measure(options: argparse.Namespace) -> dict[str, Any]:
    variations = {name: getattr(options, name) for name in ("uneven", "strided", "fortran", "ghosts", "wide")}
    field = Field(options.ranks, tuple(options.chunk), options.seed, **variations)
    cores = Cores.plan(options.workers, options.pin)
    shown = "ranks", "workers", "processes", "chunk", "steps", "period", "seed", "kill_worker_at", "wait"
    setup = {name: value for name, value in vars(options).items() if name in shown and value is not None}
    flags = "buffer", "pin", "pod", "alert_only", "on_workers", *variations
    setup |= {name: True for name in flags if getattr(options, name)}
    with Simulation(field, [cores.ranks] * options.processes) as simulation:
        unbridged = usage.memory({"ranks": simulation.pids})["ranks"].pss_bytes
        job = main_job_with_pod if options.pod else alert_job if options.alert_only else main_job
        with (
            rig.reducing_on_workers(options.on_workers),
            rig.running(simulation, cores, job, options.memory_limit) as run,
        ):
            start_s = {"join": round(run.join_s, 2), "submit": round(run.submit_s, 2)}
            figures = {"setup": setup, "start_s": start_s}
            with usage.Sampler(run.roles, cores.scheduler) as sampler:
                warm_up = run.play(_pace(options, options.warm)).played
                figures["first_stall_ms"] = round(1e3 * warm_up.slowest("stall")[0], 2)
                figures |= _timed_steps(run, options)
            figures["memory_mb"] = {role: sampler.peak_mb(role) for role in run.roles}
            figures["memory_mb"]["ranks"] -= round(unbridged / 1e6)
            figures["memory_mb"]["largest_worker"] = sampler.peak_mb("workers", "largest_bytes")
            if options.ladder:
                figures |= _ladder(run, options)
            return figures | {"answers": run.answers()}


def _pace(options: argparse.Namespace, steps: int) -> Pace:
    return Pace(
        [options.period] * steps, options.wait, options.period >= BARE_COPY_PERIOD_S, buffer=options.buffer
    )


def _timed_steps(run: Run, options: argparse.Namespace) -> dict[str, Any]:
    pace, killing = _pace(options, options.steps), options.kill_worker_at is not None
    if killing:
        barrier = run.simulation.barriers_reached + options.kill_worker_at + 1
        threading.Thread(target=_kill_worker, args=(run, barrier), daemon=True).start()
    cpu_before = usage.cpu_seconds(run.roles)
    before = run.client.scheduler_statistics()
    played = run.simulation.play(pace)
    after = run.client.scheduler_statistics()
    phase = run.collect(played)
    cpu_s = {role: used - cpu_before[role] for role, used in usage.cpu_seconds(run.roles).items()}
    workers = run.client.status().workers

    def counted(*counters: str) -> int:
        return sum(getattr(after, counter) - getattr(before, counter) for counter in counters)

    figures = _delays(phase, pace) | {
        "scheduler": {
            "messages_a_step": round(counted("messages_in", "messages_out") / options.steps, 1),
            "bytes_a_step": round(counted("bytes_in", "bytes_out") / options.steps),
            "new_epochs": counted("epochs"),
            "evictions": counted("evictions"),
        },
        "workers": {"serving": sum(worker.state == "serving" for worker in workers)},
    }
    if not killing:  # A killed worker takes its counters with it.
        received = np.array([worker.received_bytes for worker in workers])
        gigabytes = run.simulation.field.step_bytes * phase.accepted.sum() / 1e9
        figures["cpu_ms_a_step"] = {role: round(1e3 * s / options.steps, 1) for role, s in cpu_s.items()}
        figures["workers"] |= {
            "gb_s_a_core": round(gigabytes / max(cpu_s["workers"], 0.01), 3),
            "busiest_over_mean_bytes": round(received.max() / max(received.mean(), 1), 2),
        }
    return figures


def _delays(phase: Phase, pace: Pace) -> dict[str, Any]:
    played = phase.played
    moments = phase.delays_s(*phase.arrived, since=np.zeros(len(played.steps)))
    return {
        "steps": {
            "accepted": int(phase.accepted.sum()),
            "skipped": len(phase.reasons),
            "pending_puts": played.pending,
            "a_second": round(len(played.steps) / played.elapsed_s, 2),
            "longest_gap_s": round(np.diff(moments).max(initial=0), 2),
            "overruns": int(np.count_nonzero(played.slowest("stall") > PUT_TIMEOUT_S)),
        },
        "stall_ms": milliseconds(played.slowest("stall")[phase.accepted]),
        "fill_ms": milliseconds(played.slowest("fill")) if pace.buffer else None,
        "threads_cpu_ms": milliseconds(played.timings["aside"].ravel()),
        "bare_copy_ms": milliseconds(played.slowest("bare")) if pace.bare_copies else None,
        "alert_ms": milliseconds(phase.delays_s("alert")),
        "results_ms": milliseconds(phase.delays_s(*phase.arrived)),
    }


def _kill_worker(run: Run, barrier: int) -> None:
    while run.simulation.barriers_reached < barrier:
        time.sleep(0.001)
    run.cluster.workers[-1].kill()


def _ladder(run: Run, options: argparse.Namespace) -> dict[str, Any]:
    rate, good, bad, rungs = options.ladder, 0.0, None, {}
    while len(rungs) < MOST_RUNGS and not (bad and good > 0.88 * bad):
        phase = run.play(Pace([1 / rate] * max(6, int(RUNG_S * rate)), options.wait, buffer=options.buffer))
        rungs[f"{rate:.4g}"] = failure = _shortfall(phase, rate)
        good, bad = (rate, bad) if failure == "holds" else (good, rate)
        rate = (good + bad) / 2 if bad else 2 * rate
    return {"rungs": rungs, "top_rate": round(good, 1)}


def _shortfall(phase: Phase, rate: float) -> str:
    if len(skips := np.flatnonzero(~phase.accepted)):
        return f"skips {len(skips)} in steps {skips[0]}-{skips[-1]}"
    if (reached := len(phase.accepted) / phase.played.elapsed_s) < 0.95 * rate:
        return f"reaches {reached:.4g}"
    delays = phase.delays_s(*phase.arrived, since=phase.played.timings["left"][0])
    third = max(1, len(delays) // 3)
    if np.median(delays[-third:]) - np.median(delays[:third]) >= 0.15 or delays.max() >= 2:
        return f"lags {delays.max():.2f} s"
    return "holds"


if __name__ == "__main__":
    chosen = parse()
    rig.report(measure(chosen), chosen.json)
