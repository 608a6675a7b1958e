"""A POD that no worker could hold, checked against the exact batch PCA: `python -m benchmarks.pod`.

By default everything runs on this machine. With a cluster of your own, run `ranks ADDRESS` on each of the
simulation's machines and `analyst ADDRESS` on one more, all with the same --seed. Clocks must agree.

The field is a float32 density near 1e19 made of orthogonal modes, so each rank makes its own piece, and the
batch PCA follows from the modes' amplitudes. Every twentieth step holds a NaN. It is a square, or with three
numbers for --split a cube: `--side 577 --split 16 1 1` gives slabs of 48 MB, and `--split 4 2 2` blocks.

A local run also gives the cost of a step after the first batch: the workers' CPU, and the loopback traffic
beyond the pieces themselves, which is only meaningful on an otherwise idle machine.
"""

import math
import multiprocessing
import sys
import threading
import time
from collections import Counter
from contextlib import ExitStack
from itertools import pairwise, product

import numpy as np
import psutil
from threadpoolctl import threadpool_limits

import tailrace
from benchmarks import rig, usage

COMPONENTS, MODES, PUBLISHED_POINTS = 8, 60, 1 << 16
BACKGROUND, FLUCTUATION = 1e19, 1e16
PATIENCE_S = 600
WARM_UP_STEPS = 17
LIMITS = {"variance": 0.02, "component": 0.1, "mean": 1e-3}
"""Relative errors. The method stays well within them, and a step that is lost or doubled does not."""


def square_split(ranks):
    rows = max(n for n in range(1, math.isqrt(ranks) + 1) if ranks % n == 0)
    return [rows, ranks // rows]


class Field:
    def __init__(self, side, seed, axes=2):
        self.side, self.seed, self.shape = side, seed, (side,) * axes
        profiles = np.linalg.qr(np.random.default_rng(seed).normal(size=(axes, side, MODES))).Q
        self.profiles = (profiles * math.sqrt(side)).astype(np.float32)
        self.thin = math.ceil(side / PUBLISHED_POINTS ** (1 / axes))

    def amplitudes(self, step):
        return np.random.default_rng([self.seed, 1, step]).normal(size=MODES) / np.arange(1, MODES + 1)

    def broken(self, step):
        return step % 20 == 7

    def places(self, split):
        """A grid whose every line is up to a tenth of a block away from its even place."""
        rng = np.random.default_rng([self.seed, 2])
        inner = [(np.arange(1, n) + rng.uniform(-0.1, 0.1, n - 1)) / n for n in split]
        edges = [[0, *(round(self.side * share) for share in shares), self.side] for shares in inner]
        return list(product(*([slice(*pair) for pair in pairwise(axis)] for axis in edges)))

    def mix(self, amplitudes, place):
        """The sum of the modes, each of which is a product of one profile for each axis."""
        *leading, last = (profiles[cut] for profiles, cut in zip(self.profiles, place, strict=True))
        for profiles in leading:
            amplitudes = amplitudes[..., None, :] * profiles
        return (amplitudes.reshape(-1, MODES) @ last.T).reshape(*amplitudes.shape[:-1], -1)

    def piece(self, step, place):
        piece = self.mix(np.float32(FLUCTUATION * self.amplitudes(step)), place)
        piece += BACKGROUND
        if self.broken(step) and all(cut.stop == self.side for cut in place):
            piece.flat[-1] = np.nan
        return piece

    def errors(self, pca, steps, thin):
        """Of the worst variance, the worst component and the mean's fluctuation."""
        amplitudes = FLUCTUATION * np.array([self.amplitudes(step) for step in steps])
        _, singular, mixes = np.linalg.svd(amplitudes - amplitudes.mean(axis=0), full_matrices=False)
        length = math.sqrt(math.prod(self.shape))
        variances = (length * singular[:COMPONENTS]) ** 2 / (len(steps) - 1)
        weights = np.vstack([mixes[:COMPONENTS] / length, amplitudes.mean(axis=0)])
        batch = self.mix(weights, [slice(None, None, thin)] * len(self.shape)).reshape(len(weights), -1)
        found = np.vstack([pca.components, pca.mean - np.float32(BACKGROUND)])
        found[:-1] *= np.sign(np.vecdot(found, batch))[:-1, None]
        distances = np.linalg.norm(found - batch, axis=1) / np.linalg.norm(batch, axis=1)
        worst = abs(pca.explained_variance / variances - 1).max(), distances[:-1].max(), distances[-1]
        return dict(zip(LIMITS, worst, strict=True))


def play(options, ranks):
    with ExitStack() as stack:
        stack.enter_context(threadpool_limits(1))
        field = Field(options.side, options.seed, len(options.split))
        places, bridges = field.places(options.split), {}
        for rank in ranks:
            start, shape = zip(*((axis.start, axis.stop - axis.start) for axis in places[rank]), strict=True)
            arrays = {"n": tailrace.Block(field.shape, start, shape, "float32")}
            bridge = tailrace.Bridge(
                options.address, rank=rank, size=options.ranks, arrays=arrays, launch="benchmark"
            )
            bridges[rank] = stack.enter_context(bridge)
        if not all(bridge.wait_for_analysis(PATIENCE_S) for bridge in bridges.values()):
            sys.exit(f"no step was admitted: {bridge.statistics().waiting_for}")
        began = time.monotonic()
        for step in range(options.steps):
            pieces = {
                rank: np.asarray(field.piece(step, places[rank]), order=options.order) for rank in ranks
            }
            time.sleep(max(0.0, began + step * options.period - time.monotonic()))
            for rank, piece in pieces.items():
                bridges[rank].put({"n": piece}, time=time.time(), wait=False)


def start_ranks(options):
    share = np.array_split(np.arange(options.ranks), options.machines)[options.machine]
    processes = [
        multiprocessing.get_context("spawn").Process(target=play, args=(options, ranks.tolist()), daemon=True)
        for ranks in np.array_split(share, min(options.processes, len(share)))
    ]
    for process in processes:
        process.start()
    return processes


def watch_memory(client, largest_bytes, ended):
    while not ended.wait(0.1):
        largest_bytes.append(max(worker.memory_bytes for worker in client.status().workers))


def analyse(options, after_step=lambda step: None):
    with tailrace.Client(options.address) as client:
        density = client.array("n", timeout=PATIENCE_S)
        field, before = Field(density.shape[1], options.seed, density.ndim - 1), client.status()
        thin, began = field.thin, time.monotonic()
        method = {"method": options.method} if options.method else {}
        job = client.submit({"pod": tailrace.incremental_pca(density, COMPONENTS, thin=thin, **method)})
        submit_s, statuses, used, delays_s = time.monotonic() - began, Counter(), [], []
        memory_bytes, ended = [], threading.Event()
        watcher = threading.Thread(target=watch_memory, args=(client, memory_bytes, ended), daemon=True)
        watcher.start()
        for result in job.results("pod", timeout=PATIENCE_S):
            statuses[result.status] += 1
            if result.status == "ok":
                delays_s.append(time.time() - result.time)
                used.append(result.step)
                pca = result.value
            note = f"{delays_s[-1]:.2f} s" if result.status == "ok" else result.reason
            print(f"step {result.step}: {result.status}, {note}", file=sys.stderr)
            after_step(result.step)
        ended.set()
        watcher.join()
        after = client.status()

    finite = [step for step in used if not field.broken(step)]
    if len(finite) <= COMPONENTS:
        sys.exit(f"too few steps were used to check the PCA: {dict(statuses)}")
    errors = field.errors(pca, finite, thin)
    wrong = [name for name, error in errors.items() if not error < LIMITS[name]]
    wrong += ["counts"] * ((pca.n_samples, pca.steps_left_out) != (len(finite), len(used) - len(finite)))
    wrong += statuses.keys() - {"ok", "skipped"}
    errors |= {"degrees": math.degrees(2 * math.asin(min(1, errors["component"] / 2))), "reported": pca.error}
    serving = [sum(worker.state == "serving" for worker in status.workers) for status in (before, after)]
    return {
        "setup": {"seed": options.seed, "ranks": before.run.ranks, "thin": thin},
        "workers": {"at_first": serving[0], "at_last": serving[1]},
        "size_mb": {
            "field": round(4 * math.prod(field.shape) / 1e6),
            "memory_limit": round(max(worker.memory_limit_bytes for worker in before.workers) / 1e6),
            "largest_worker_by_fifth": [round(max(part) / 1e6) for part in np.array_split(memory_bytes, 5)],
        },
        "steps": {**statuses, "left_out": pca.steps_left_out},
        "submit_s": round(submit_s, 2),
        "delay_ms": rig.milliseconds(np.array(delays_s)),
        "errors": {name: float(f"{value:.2g}") for name, value in errors.items()},
        "answers": {"wrong": wrong},
    }


def run_locally(options):
    with tailrace.LocalCluster(options.workers, options.memory_limit) as cluster:
        options.address, readings = cluster.address, {}
        last = options.steps - 2  # The ranks close after the next, which is then copied to a second worker.
        roles = {"workers": [worker.pids[0] for worker in cluster.workers]}
        for number, worker in enumerate(cluster.workers if options.cores else ()):
            usage.pin(worker.pids, range(number * options.cores, (number + 1) * options.cores))

        def after_step(step):
            if step == options.kill_worker_at:
                cluster.workers[0].kill()
            if step in (WARM_UP_STEPS, last):
                sent_bytes = psutil.net_io_counters(pernic=True)["lo"].bytes_sent
                readings[step] = np.array([step, usage.cpu_seconds(roles)["workers"], sent_bytes])

        start_ranks(options)
        figures = analyse(options, after_step)
    if len(readings) == 2 and options.kill_worker_at is None:
        steps, cpu_s, sent_bytes = readings[last] - readings[WARM_UP_STEPS]
        figures["a_step"] = {
            "cpu_s": round(cpu_s / steps, 2),
            "traffic_over_field": round(sent_bytes / steps / (4 * options.side ** len(options.split)) - 1, 2),
        }
    return figures


def main():
    parser = rig.parser(__doc__)
    parser.add_argument("role", nargs="?", choices=["ranks", "analyst"])
    parser.add_argument("address", nargs="?")
    simulation = parser.add_argument_group("the simulation")
    simulation.add_argument("--side", type=int, default=2048, help="the field's length on each axis")
    simulation.add_argument("--ranks", type=int, default=96)
    simulation.add_argument(
        "--split", type=int, nargs="+", help="blocks along each axis, in place of --ranks"
    )
    simulation.add_argument("--order", choices="CF", default="C", help="of the ranks' arrays in memory")
    simulation.add_argument("--steps", type=int, default=150)
    simulation.add_argument("--period", type=float, default=0.5, help="seconds between steps")
    simulation.add_argument("--machines", type=int, default=1, help="that share the ranks")
    simulation.add_argument("--machine", type=int, default=0, help="this one's number, from 0")
    simulation.add_argument("--processes", type=int, default=2, help="that play this machine's ranks")
    parser.add_argument("--method", choices=["full", "sketch"], help="by default, the field's size decides")
    local = parser.add_argument_group("the local cluster")
    local.add_argument("--workers", type=int, default=24)
    local.add_argument("--memory-limit", default="400MB")
    local.add_argument("--kill-worker-at", type=int, metavar="STEP")
    local.add_argument("--cores", type=int, help="pins each worker to this many")
    options = parser.parse_args()
    options.split = options.split or square_split(options.ranks)
    options.ranks = math.prod(options.split)
    if options.role and not (options.address and any(word.startswith("--seed") for word in sys.argv)):
        parser.error(f"{options.role} needs the cluster's address, and the --seed that all machines share")

    if options.role == "ranks":
        processes = start_ranks(options)
        for process in processes:
            process.join()
        sys.exit(any(process.exitcode for process in processes))
    if options.role == "analyst":
        return rig.report(analyse(options), options.json)
    return rig.report(run_locally(options), options.json)


if __name__ == "__main__":
    main()
