"""Random jobs on workers that have exactly the limit which `tailrace plan` names.

Each story has a fault, a redistribution, and a restart from a checkpoint on other blocks. The ranks put as
fast as steps are admitted. No worker may pass its limit, and every accepted step must have its result.
"""

import argparse
import json
import os
import random
import runpy
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Sequence
from contextlib import ExitStack
from itertools import islice
from pathlib import Path
from queue import SimpleQueue

import numpy as np

import tailrace
from tailrace.bridge.receipt import Receipt
from tests.cluster.memory_sampler import sampling
from tests.promises.harness import random_jobs
from tests.system import PATIENCE_S, eventually
from tests.unit.harness import grid

SHAPES = [(256, 256, 192), (192, 160, 128), (16, 1024, 512)]
GRIDS = [(4, 1), (2, 2), (1, 4), (1, 2, 2)]
RESTART_GRIDS = [(2, 1), (3, 2), (1, 8)]
STEPS = 4
"""This many steps are put between any two events."""


def planned_limit(recipes: Sequence[Path], shape: Sequence[int], ranks: Sequence[int], workers: int) -> int:
    array, cuts = ("x".join(map(str, lengths)) for lengths in (shape, ranks))
    options = ["--array", f"u=float32:{array}", "--ranks", cuts, "--workers", str(workers), "--json"]
    output = subprocess.check_output([sys.executable, "-m", "tailrace", "plan", *recipes, *options])
    return int(json.loads(output)["needs"]["memory_limit_bytes"])


def blocks_of(shape: Sequence[int], ranks: Sequence[int]) -> list[tailrace.Block]:
    return [
        tailrace.Block(shape, [start for start, _, _ in box], [stop - start for start, stop, _ in box], "f4")
        for box in grid(shape, ranks).values()
    ]


class Ranks(ExitStack):
    """All the ranks of one run."""

    def __init__(self, address: str, blocks: list[tailrace.Block], first_step: int) -> None:
        super().__init__()
        self.blocks, self.step, self.receipts = blocks, first_step, list[Receipt]()
        self.bridges = [
            self.enter_context(
                tailrace.Bridge(
                    address, rank=rank, size=len(blocks), arrays={"u": block}, first_step=first_step
                )
            )
            for rank, block in enumerate(blocks)
        ]

    def put(self) -> None:
        pieces = [np.random.default_rng(self.step).random(block.shape, np.float32) for block in self.blocks]
        for _ in range(STEPS):
            for bridge in self.bridges:
                assert bridge.wait_for_analysis(PATIENCE_S), bridge.statistics().waiting_for
            for bridge, piece in zip(self.bridges, pieces, strict=True):
                piece *= 0.99
                self.receipts.append(bridge.put({"u": piece}, checkpoint=self.step % 2 == 1))
            self.step += 1

    def redistribute(self, blocks: list[tailrace.Block]) -> None:
        self.blocks = blocks
        for bridge, block in zip(self.bridges, blocks, strict=True):
            bridge.redistribute({"u": block})

    def unused_steps(self, readers: Sequence["Reader"]) -> list[str]:
        """Once the run has ended: what became of the accepted steps that some analysis did not use."""
        accepted = {receipt.step for receipt in self.receipts if receipt.status != "skipped"}
        assert accepted
        found = []
        for reader in readers:
            for step in range(self.receipts[0].step, self.step):
                outcome = reader.outcomes.get(timeout=2 * PATIENCE_S)
                assert outcome[0] == step, outcome
                if outcome[1] not in (("ok", "warmup") if step in accepted else ("skipped",)):
                    found.append(f"{reader.name} has {outcome}")
        return found


class Reader(threading.Thread):
    """Reads an analysis as it goes, since workers with so little memory keep few large results."""

    def __init__(self, job: tailrace.Job, name: str, count: int) -> None:
        super().__init__(name=name, daemon=True)
        self.outcomes = SimpleQueue[tuple[int, str, str]]()
        self._job, self._count = job, count
        self.start()

    def run(self) -> None:
        for result in islice(self._job.results(self.name), self._count):
            self.outcomes.put((result.step, result.status, result.reason))


def strike(fault: str, cluster: tailrace.LocalCluster, client: tailrace.Client, victim: int) -> None:
    worker = cluster.workers[victim]
    if fault == "kill":
        worker.kill()
    elif fault == "scheduler":
        cluster.scheduler.kill()
    else:
        os.killpg(worker.pids[0], signal.SIGSTOP)
        eventually(lambda: sum(w.state == "serving" for w in client.status().workers) < len(cluster.workers))
        os.killpg(worker.pids[0], signal.SIGCONT)


def story(seed: int, folder: Path) -> list[str]:
    """Returns the promises that were broken."""
    chance = random.Random(seed)
    shape, workers = chance.choice(SHAPES), chance.randint(2, 4)
    grids = [*chance.sample(GRIDS, 2), chance.choice(RESTART_GRIDS)]
    fault, recipes = chance.choice(["kill", "kill", "pause", "scheduler"]), {}
    for job in "ab"[: chance.randint(1, 2)]:
        names = [f"{job}{number}" for number in range(chance.randint(1, 2))]
        (path := folder / f"{job}.py").write_text(random_jobs.recipe(chance, names))
        recipes[path] = names
    limit_bytes = max(planned_limit([*recipes], shape, ranks, workers) for ranks in grids)
    print(f"seed {seed}: {shape=}, {workers=}, {grids=}, {fault=}, {limit_bytes=:,}", flush=True)
    with (
        tailrace.LocalCluster(workers, limit_bytes) as cluster,
        tailrace.Client(cluster.address) as client,
        sampling(cluster) as sampled,
    ):
        jobs = {
            client.submit(runpy.run_path(str(path), run_name="__main__")["analyses"], name=path.stem): names
            for path, names in recipes.items()
        }
        with Ranks(cluster.address, blocks_of(shape, grids[0]), 0) as ranks:
            readers = [Reader(job, name, 4 * STEPS) for job, names in jobs.items() for name in names]
            ranks.put()
            strike(fault, cluster, client, chance.randrange(workers))
            ranks.put()
            ranks.redistribute(blocks_of(shape, grids[1]))
            ranks.put()
        broken = ranks.unused_steps(readers)
        with Ranks(cluster.address, blocks_of(shape, grids[2]), ranks.step) as ranks:
            ranks.put()
        broken += ranks.unused_steps(readers)
    print(
        peak := f"seed {seed}: a worker took {sampled.peak_bytes / limit_bytes:.0%} of its limit", flush=True
    )
    return broken + [peak] * (sampled.peak_bytes > limit_bytes)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="it gets each story's recipes")
    parser.add_argument("--seed", type=int, default=random.randrange(10**6), help="that of the first story")
    parser.add_argument("--seconds", type=float, default=400, help="no story begins after this long")
    options = parser.parse_args()
    seed, deadline, failures = options.seed, time.monotonic() + options.seconds, 0
    while seed == options.seed or time.monotonic() < deadline:
        (folder := options.directory / str(seed)).mkdir(parents=True)
        for broken in story(seed, folder):
            print(f"seed {seed} FAILED: {broken}", flush=True)
            failures += 1
        seed += 1
    sys.exit(bool(failures))


if __name__ == "__main__":
    main()
