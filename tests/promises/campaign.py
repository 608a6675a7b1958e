"""Two recipes over a chain of runs, amid faults: python -m tests.promises.campaign DIRECTORY.

One fault strikes in each run, and another as it is killed or closed. The next run restarts from one of the
last two checkpoints with another decomposition, now and then on a new cluster that resumes the saved states.
An analyst saves, peeks, captures and steers throughout. The cuts need root. A broken promise exits with 1.
"""

import argparse
import itertools
import random
import signal
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

import numpy as np
from msgspec import json

import tailrace
from tests.promises.endings import strike
from tests.promises.harness import chain
from tests.promises.harness.chain import Segment
from tests.promises.harness.faults import FAULTS, NETWORKED
from tests.promises.harness.network import Network
from tests.promises.harness.processes import Python, paused, send
from tests.promises.harness.restarting import CHECKPOINT_EVERY, PROCESSES, Plan, field, weights
from tests.promises.harness.run import is_whole
from tests.promises.harness.site import Site
from tests.promises.soak import FAULT_S
from tests.system import PATIENCE_S, eventually

MACHINES = ["a", "b", "b", "c"]
SPLITS = [(2, 1), (1, 3), (2, 2), (7, 1), (3, 3), (4, 2), (5, 4)]
FALSE_START = 127
"""The number from which false starts draw their values."""
KINDS = [kind for kind in FAULTS if not kind.startswith("executors-")]
NOTEWORTHY_S = 8
LATE_S = (3, 30)
OFFSET_S = (-1.0, 2.5)
"""From a run's end to the fault, which may thus strike while the next run resumes."""


def timed(what: str, call, *arguments):
    began = time.monotonic()
    outcome = call(*arguments)
    if (took_s := time.monotonic() - began) > NOTEWORTHY_S:
        print(f"{time.time():.3f} {what} took {took_s:.1f} s")
    return outcome


class Campaign(ExitStack):
    """The part of a chain that one cluster serves."""

    def __init__(self, directory: Path, segments: list[Segment], options: argparse.Namespace, chance) -> None:
        super().__init__()
        self.directory, self.segments, self.options, self.chance = directory, segments, options, chance
        self.saved = options.directory / "saved"
        self.broken: list[str] = []
        self.peeks: list[tuple[Segment, np.ndarray, np.ndarray]] = []

    def open(self, network: Network | None) -> None:
        self.directory.mkdir()
        self.site = self.enter_context(Site(self.directory, MACHINES, network))
        self.client = self.enter_context(tailrace.Client(self.site.address))
        self.guard_priority = self.chance.choice([-1, 0, 1])
        print(f"the guard has priority {self.guard_priority}")
        self.jobs = {
            name: self.client.submit(
                recipe, name=name, priority=priority, **{"resume": self.saved / name} if self.segments else {}
            )
            for name, recipe, priority in (
                ("guard", chain.make_guard(), self.guard_priority),
                ("chain", chain.make_recipe(), 0),
            )
        }

    def save(self) -> None:
        for name, job in self.jobs.items():
            job.save(self.saved / name)

    def launch(self, number: int, first_step: int, name: str) -> Segment:
        holds_gil, blocks = self.chance.random() < 0.4, self.chance.choice([1, 1, 3])
        follows = chain.id_to_follow(self.segments, first_step)
        plan = Plan(number, first_step, self.chance.choice(SPLITS), holds_gil, blocks, follows)
        segment = Segment(plan, self.directory / name)
        segment.guard_priority = self.guard_priority
        segment.directory.mkdir()
        print(f"{time.time():.3f} {name}: {plan}")
        start, packed = (
            ("-m", "tests.promises.harness.restarting", self.site.address),
            json.encode(plan).decode(),
        )
        self.simulation = [
            self.enter_context(
                Python(*start, segment.directory / f"ranks-{n}", packed, n, prefix=self.site.on("ranks"))
            )
            for n in range(PROCESSES)
        ]
        return segment

    def false_start(self, first_step: int) -> None:
        """A run that dies before its first checkpoint, or that has forgotten its `first_step`."""
        first_step, most_steps = self.chance.choice([(first_step, 5), (0, 3 * CHECKPOINT_EVERY)])
        self.segments[-1].precedes_a_mistake |= not first_step
        segment = self.launch(FALSE_START, first_step, f"false{len(self.segments)}")
        stop = first_step + self.chance.randrange(1, most_steps)
        eventually(lambda: max(segment.positions()) >= stop, "the false start's steps")
        self.end_run(is_killed=True)

    def start_run(self, may_be_false: bool = True) -> None:
        first_step = self.chance.choice(self.segments[-1].restarts()) if self.segments else 0
        if self.segments and may_be_false and self.chance.random() < 0.4:
            self.false_start(first_step)
        self.segments.append(self.launch(len(self.segments), first_step, f"run{len(self.segments)}"))

    def repaired(self) -> None:
        """Waits for a whole cluster, and for results of steps that this run has yet to put."""
        try:
            self._await_accepted_step(self.segments[-1])
        except AssertionError:
            print(*self.segments[-1].describe_ranks(), self.client.status(), sep="\n")
            raise

    def _await_accepted_step(self, segment: Segment) -> None:
        eventually(lambda: min(segment.positions()) > segment.plan.first_step, "the run's first put")
        eventually(lambda: is_whole(self.client.status(), len(MACHINES)), "a whole cluster")
        first = max(segment.positions())
        eventually(
            lambda: any(
                receipt.step > first and receipt.status == "accepted" for receipt in segment.told().values()
            ),
            f"an accepted step after {first}",
        )
        segment.run = self.jobs["chain"].run

    def fault(self, delay_s: float) -> None:
        kind, victim = self.chance.choice(self.options.faults), self.chance.randrange(len(MACHINES))
        print(f"{time.time() + delay_s:.3f} {kind}, worker {victim}\n", end="")
        strike(self.site, kind, victim, delay_s, self.chance.uniform(*self.options.lasting))

    def look(self, segment: Segment, until) -> None:
        """Saves and peeks, again and again."""
        phi = self.client.array("phi")
        while not until.done():
            timed("a save", self.save)
            mean = timed("a peek at the mean", self.client.peek, tailrace.time_average(phi), PATIENCE_S)
            self.peeks.append((segment, timed("a peek", self.client.peek, phi, PATIENCE_S), mean))

    def end_run(self, is_killed: bool) -> None:
        print(f"{time.time():.3f} the run is {'killed' if is_killed else 'closed'}")
        send(signal.SIGKILL if is_killed else signal.SIGTERM, [rank.process.pid for rank in self.simulation])
        codes = [process.wait() for process in self.simulation]
        assert is_killed or not any(codes), "a rank raised"

    def restart_without_workers(self) -> None:
        """Between two runs the scheduler is started again, and its workers are late to answer.

        Often a new worker is there before them, and the next run too.
        """
        site, late_s = self.site, self.chance.uniform(*LATE_S)
        has_newcomer, is_run_early = (self.chance.random() < 0.7 for _ in range(2))
        print(f"{time.time():.3f} workers {late_s:.0f} s late; {has_newcomer=}, {is_run_early=}")
        with paused([pid for worker in site.workers for pid in worker.pids]):
            site.scheduler.kill()
            site.start_scheduler()
            if has_newcomer:
                site.add_worker("new")
            if is_run_early:
                self.start_run(may_be_false=False)
            time.sleep(late_s)
        if not is_run_early:
            self.start_run()
        if has_newcomer:
            eventually(lambda: is_whole(self.client.status(), len(site.workers)), "a whole cluster")
            site.machines.pop()
            site.workers.pop().kill()

    def judge(self, segment: Segment) -> None:
        for recipe in self.jobs.values():
            (job,) = (job for job in recipe.runs() if job.run == segment.run)
            segment.results |= {name: list(job.results(name, timeout=PATIENCE_S)) for name in job.analyses}
        segments, number = self.segments[: segment.plan.number + 1], segment.plan.number
        found, peeks = (
            list(chain.violations(segments)),
            [peek[1:] for peek in self.peeks if peek[0] is segment],
        )
        found += [f"{name} used no step" for name in segment.results if not segment.used(name)]
        used = segment.used("mean")
        for whole, mean in peeks:
            if not any(
                np.array_equal(whole, field(number, step))
                for step in used
                if weights(number, step)[0] == whole[0, 0]
            ):
                found.append(f"a peek gave no step of this run: {whole[0, :3]}")
            if not any(
                np.allclose(mean, chain.mean_of(chain.history(segments, "mean", step)), rtol=1e-9)
                for step in used
            ):
                found.append(f"a peek gave no mean of this run: {mean[0, :3]}")
        statuses = dict(Counter(result.status for result in segment.results["sum"]))
        print(
            f"run {number}: {statuses}, {len(peeks)} peeks",
            *(f"  BROKEN: {violation}" for violation in found),
            sep="\n",
        )
        self.broken += found

    def check_tables(self, first_segment: Segment) -> None:
        """A table shows only the history that survived."""
        for name in chain.STATEFUL:
            job = self.jobs["guard" if name in chain.GUARD else "chain"]
            table = job.results(name, timeout=PATIENCE_S).to_pandas()
            shown = list(table.index[table.status.isin(["ok", "warmup"])])
            survived = [
                s
                for n, s in chain.history(self.segments, name, sys.maxsize)
                if n >= first_segment.plan.number
            ]
            if shown != survived:
                self.broken.append(f"the table of {name} has {shown}, and not {survived}")
                print(f"  BROKEN: {self.broken[-1]}")

    def play(self, runs: int) -> None:
        self.start_run()
        first_segment = self.segments[-1]
        for is_last in [*[False] * (runs - 1), True]:
            segment = self.segments[-1]
            self.repaired()
            with ThreadPoolExecutor(1) as pool:
                self.look(segment, striking := pool.submit(self.fault, self.chance.uniform(0, 2)))
                striking.result()
                self.repaired()
                eventually(lambda: len(self.segments[-1].restarts()) == 2, "two checkpoints")
                time.sleep(self.chance.random())
                offset_s = self.chance.uniform(*OFFSET_S)
                striking = pool.submit(self.fault, max(0, offset_s))
                time.sleep(max(0, -offset_s))
                self.end_run(is_killed=self.chance.random() < 0.7)
                if not is_last and not self.options.late_workers:
                    self.start_run()
                striking.result()
            self.judge(segment)
            if not is_last and self.options.late_workers:
                eventually(lambda: is_whole(self.client.status(), len(MACHINES)), "a whole cluster")
                self.restart_without_workers()
        self.check_tables(first_segment)
        self.save()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "directory", type=lambda text: Path(text).absolute(), help="a new one, for the records"
    )
    parser.add_argument("--seconds", type=float, default=300, help="no new cluster starts after this")
    parser.add_argument("--runs", type=int, default=4, help="those that one cluster serves")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--faults", nargs="+", choices=KINDS, default=KINDS)
    parser.add_argument(
        "--lasting", type=float, nargs=2, default=FAULT_S, help="a fault's least and most seconds"
    )
    parser.add_argument(
        "--late-workers", action="store_true", help="after a scheduler's restart between runs"
    )
    options = parser.parse_args()
    options.directory.mkdir(parents=True)
    sys.stdout.reconfigure(line_buffering=True)
    chance, until, segments, broken = random.Random(options.seed), time.time() + options.seconds, [], 0
    with ExitStack() as stack:
        if network := stack.enter_context(Network()) if NETWORKED & {*options.faults} else None:
            network.move_to("analyst")
        for number in itertools.takewhile(lambda _: time.time() < until, itertools.count()):
            with Campaign(options.directory / f"cluster{number}", segments, options, chance) as campaign:
                campaign.open(network)
                campaign.play(options.runs)
                broken += len(campaign.broken)
    checked = sum(len(results) for segment in segments for results in segment.results.values())
    print(f"{len(segments)} runs, {checked} results, {broken} violations")
    sys.exit(bool(broken))


if __name__ == "__main__":
    main()
