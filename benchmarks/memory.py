"""Runs the main job on the memory that the manual asks for, and measures what the workers take.

The limit is Halden's 13 GB, scaled by what a worker would hold of a step after the loss of another. Each
trouble gets a cluster of its own, and begins a third of the way through the run. Memory is the peak PSS of
the largest worker with its executors, sampled once a second. Every answer is checked against NumPy.

kill, pause   One worker is killed, or stopped for good.
hung-lower    A job of a lower priority reads the whole field, and hangs.
hung-equal    The same at the main job's priority. Steps are skipped until it is suspended.
backlog       The PCA runs at half of the simulation's speed, and the ranks close with their buffers full.
abort         The same, but the simulation is killed.
"""

import os
import signal
import threading
import time
from contextlib import suppress
from typing import Any

import numpy as np

from benchmarks import rig, usage
from benchmarks.overload import throttled_job
from benchmarks.rig import Cores, Run
from benchmarks.simulation import Pace, Simulation
from benchmarks.workload import Field, main_job
from tailrace.protocol.control.memory import BASE_BYTES

HALDEN_LIMIT_BYTES = 13e9
HALDEN_STEP_BYTES = (4096 / 255 + 1) * 48e6
TROUBLES = ("kill", "pause", "hung-lower", "hung-equal", "backlog", "abort")
SLOW = ("backlog", "abort")


def hang(piece: np.ndarray) -> np.ndarray:
    time.sleep(3600 * (piece.size > 1))
    return piece


def begin(trouble: str, run: Run) -> None:
    if trouble == "kill":
        run.cluster.workers[-1].kill()
    elif trouble == "pause":
        os.kill(run.cluster.workers[-1].pids[0], signal.SIGSTOP)
    elif trouble.startswith("hung"):
        hung = run.array.map_blocks(hang, dtype="float32").max(axis=(1, 2, 3))
        run.client.submit({"hung": hung}, name="hung", priority=-(trouble == "hung-lower"))


def end(trouble: str, run: Run) -> None:
    if trouble != "abort":
        run.simulation.leave()
        return
    for pid in run.simulation.pids:
        os.kill(pid, signal.SIGKILL)
    time.sleep(10)


def measure(
    trouble: str, field: Field, workers: int, steps: int, period_s: float, scale: float
) -> dict[str, Any]:
    step_bytes = (field.ranks / (workers - 1) + 1) * np.prod(field.chunk) * 4
    if trouble.startswith("hung"):  # The second job reserves three steps beside the main job's six.
        scale *= 1.5
    limit_bytes = int(BASE_BYTES + scale * (HALDEN_LIMIT_BYTES - BASE_BYTES) * step_bytes / HALDEN_STEP_BYTES)
    job = throttled_job(2 * period_s * workers / field.ranks) if trouble in SLOW else main_job
    cores, figures = Cores.plan(workers, pinned=False), {"limit_mb": round(limit_bytes / 1e6)}
    with (
        Simulation(field, [cores.ranks] * 2) as ranks,
        suppress(BrokenPipeError, ConnectionResetError),  # Killed ranks cannot be asked to leave.
        rig.running(ranks, cores, job, limit_bytes) as run,
    ):
        with usage.Sampler({"workers": run.roles["workers"]}, cores.client) as sampler:
            threading.Timer((steps / 3 + 0.3) * period_s, begin, (trouble, run)).start()
            played = ranks.play(Pace([period_s] * steps))
            phase = run.collect(played)
            figures |= {"skipped": f"{(~phase.accepted).sum()}/{steps}", "state": run.client.status().state}
            if trouble in SLOW:
                ranks.play(Pace([period_s] * 6, awaits_verdicts=False))
            began = time.monotonic()
            end(trouble, run)
            if trouble != "abort":
                figures["close_s"] = round(time.monotonic() - began, 1)
        figures |= {"peak_mb": sampler.peak_mb("workers", "largest_bytes"), "answers": run.answers()}
    return figures


def main() -> None:
    parser = rig.parser(__doc__)
    parser.add_argument("troubles", nargs="*", metavar="TROUBLE", default=TROUBLES)
    parser.add_argument("--ranks", type=int, default=128)
    parser.add_argument("--workers", type=int, default=9)
    parser.add_argument("--chunk", type=int, nargs=3, default=(96, 128, 64))
    parser.add_argument("--steps", type=int, default=24)
    parser.add_argument("--period", type=float, default=2.0)
    parser.add_argument("--scale", type=float, default=1.0, help="multiplies the memory limit")
    options = parser.parse_args()
    field = Field(options.ranks, tuple(options.chunk), options.seed)
    figures = {
        trouble: measure(trouble, field, options.workers, options.steps, options.period, options.scale)
        for trouble in options.troubles
    }
    answers = rig.total([figure.pop("answers") for figure in figures.values()])
    rig.report(figures | {"answers": answers}, options.json)


if __name__ == "__main__":
    main()
