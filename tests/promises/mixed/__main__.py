"""Records a campaign that nobody attends, and judges it: python -m tests.promises.mixed DIRECTORY.

Ranks in Python, C and Fortran put a field and particles, redistribute, and restart from checkpoints in other
numbers. Two recipes, a recorder, a dict and a stream read them, while one fault at a time strikes.
It needs root. A broken promise exits with 1.
"""

import argparse
import random
import sys
import time
import traceback
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

import msgspec

import tailrace
from tests.promises.harness.network import Network
from tests.promises.harness.processes import Python
from tests.promises.harness.run import is_whole
from tests.promises.harness.unattended import FAULTS, UnattendedSite
from tests.promises.mixed import judge, light, recipes
from tests.promises.mixed.analyst import Analyst, recorded
from tests.promises.mixed.record import Record
from tests.promises.mixed.simulation import Simulation, programs
from tests.system import BIN, eventually


def say(*words) -> None:
    print(f"{time.time():.3f} ***", *words, flush=True)


class Campaign:
    TIMEOUT_S = 60
    """How long the analysts wait for a scheduler."""

    def __init__(self, site: UnattendedSite, record: Record, options: argparse.Namespace) -> None:
        self._site, self._record, self._options = site, record, options
        self._chance, self._deck = random.Random(options.seed), []
        site.chance.seed(options.seed)
        self._client = site.enter_context(tailrace.Client(site.address, timeout=self.TIMEOUT_S))
        self._analyst = Analyst(self._client, record)
        self._commands = [[*site.on("ranks"), *command] for command in programs(options.directory)]

    def play(self) -> None:
        options, kept = self._options, self._options.directory / "kept"
        self._await_whole_cluster()
        self._submit(kept)
        eventually(lambda: len(self._client.jobs()) == 2, "the recorder's job")
        first_step = 0
        for _ in range(options.runs):
            first_step = self._play_run(first_step)
        live = [reading for reading in self._record.readings if reading.source == "main"]
        ends = {(reading.analysis, got.run, got.step) for reading in live for got in reading.results[-1:]}
        eventually(
            lambda: (
                ends
                <= {(rows.analysis, got.run, got.step) for rows in recorded(kept) for got in rows.results}
            ),
            "the recording's last rows",
        )
        self._record.readings += recorded(kept)

    def _submit(self, kept: Path) -> None:
        self._client.submit(recipes.safety, name="safety", priority=self._options.priorities[0])
        recipe = (light if self._options.light else recipes).__file__
        submit = ["submit", self._site.address, recipe, "--name", "main", "--until", "cancelled"]
        self._site.enter_context(Python(BIN / "tailrace", *submit, "--keep", kept))

    def _simulation(self, size: int, first_step: int) -> Simulation:
        languages = self._chance.sample(self._commands, 3)
        commands = [languages[rank % 3] for rank in range(size)]
        return Simulation(self._site.address, commands, first_step, self._record, self._chance.random())

    def _play_run(self, first_step: int) -> int:
        """Returns the step at which the next run begins."""
        with self._simulation(self._chance.randint(*self._options.ranks), first_step) as ranks:
            say(f"{ranks.run.size} ranks start at step {first_step}")
            run = ranks.run
            ranks.declare()
            ranks.wait_for_analysis()
            run.id = self._client.job("safety").run
            if len(self._record.runs) == 1:
                eventually(lambda: self._client.job("main").analyses, "the main job")
                self._analyst.follow("safety", self._options.priorities[0])
                self._analyst.follow("main", 0)
            with ThreadPoolExecutor(1) as pool:
                striking = pool.submit(self._strike, ranks)
                self._put_until(striking.done, ranks)
                striking.result()
            if len(self._record.runs) < self._options.runs and self._chance.random() < 0.5:
                say("the ranks are killed before step", ranks.next_step)
                for rank in ranks.ranks:
                    rank.kill()
            else:
                say("the ranks close before step", ranks.next_step)
                ranks.close_bridges()
        accepted = [step for step in run.steps if run.is_accepted(step)]
        eventually(lambda: self._analyst.has_reached(run, accepted[-1]), "the last accepted step")
        eventually(self._analyst.have_visits_ended, "the end of the dict and the stream")
        checkpoints = [step + 1 for step in accepted if run.steps[step].is_checkpoint]
        return self._chance.choice(checkpoints[-2:] or [first_step])

    def _put_until(self, is_over, ranks: Simulation) -> None:
        options, due_at = self._options, time.monotonic()
        chance = random.Random(self._chance.random())
        while not is_over():
            ranks.put(options.particles, (ranks.next_step + 1) % options.checkpoint_every == 0)
            # Every redistribution comes at a multiple of five, so many come right after a checkpoint.
            if options.leg_steps and ranks.next_step % 5 == 0 and chance.random() < 5 / options.leg_steps:
                say("the ranks redistribute before step", ranks.next_step)
                ranks.declare()
                ranks.wait_for_analysis()
            due_at = max(due_at + options.period, time.monotonic())
            time.sleep(max(0, due_at - time.monotonic()))

    def _strike(self, ranks: Simulation) -> None:
        """Deals the kinds like a deck of cards. A fault waits for the repair of the one before."""
        options, chance = self._options, self._site.chance
        if not options.light:
            self._analyst.visit(options.priorities[1])
        began = time.monotonic()
        for number in range(options.strikes):
            self._await_repair(ranks)
            time.sleep(max(0, began + (number + chance.uniform(0.1, 0.5)) * options.gap - time.monotonic()))
            self._deck = self._deck or chance.sample(options.faults, len(options.faults))
            kind, victim, struck_at = self._deck.pop(), chance.randrange(len(self._site.workers)), time.time()
            say(f"fault: {kind}, worker {victim}, before step {ranks.next_step}")
            with FAULTS[kind](self._site, victim):
                time.sleep(chance.uniform(*options.lasting))
            say("the fault is over")
            self._record.faults.append((kind, struck_at, time.time()))
        time.sleep(max(0, began + max(1, options.strikes) * options.gap - time.monotonic()))
        self._await_repair(ranks)

    def _await_whole_cluster(self) -> None:
        eventually(lambda: is_whole(self._client.status(), len(self._site.workers)), "a whole cluster")

    def _await_repair(self, ranks: Simulation) -> None:
        try:
            self._await_whole_cluster()
            step = ranks.next_step + 3
            eventually(
                lambda: self._analyst.has_reached(ranks.run, step, ["ok"]), f"results from step {step}"
            )
        except AssertionError:
            say(self._client.status())
            raise


def parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("directory", type=lambda path: Path(path).absolute(), help="a new one, for the record")
    add("--seed", type=int, default=0)
    add("--runs", type=int, default=3)
    add("--strikes", type=int, default=6, help="the number of faults in each run")
    add("--gap", type=float, default=10, help="seconds from one fault to the next, on average")
    add("--lasting", type=float, nargs=2, default=(0.2, 6), help="a fault's least and most seconds")
    add("--faults", nargs="+", choices=FAULTS, default=[*FAULTS])
    add("--ranks", type=int, nargs=2, default=(3, 7), help="the least and the most in a run")
    add("--period", type=float, default=0.4, help="seconds between steps")
    add("--repeats", type=int, default=40, help="the field's size, in units of 58,560 bytes")
    add("--particles", type=int, default=100_000, help="the most on one step")
    add("--leg-steps", type=int, default=30, help="steps between redistributions on average, or 0 for none")
    add("--checkpoint-every", type=int, default=20, help="in steps")
    add("--light", action="store_true", help="one large state, no dict and no stream")
    add("--priorities", type=int, nargs=2, default=(0, 0), help="those of the alert and of the stream")
    add("--machines", default="aabcd", help="a letter for each worker's machine")
    add("--mbit", type=float, help="each machine's link, in Mbit/s")
    add("--memory-limit", type=int, default=2 * 10**9, help="each worker's, in bytes")
    return parser


def main(options: argparse.Namespace, campaign: type[Campaign]) -> None:
    options.directory.mkdir(parents=True)
    record = Record(options.repeats)
    with ExitStack() as stack:
        network = stack.enter_context(Network())
        network.move_to("analyst")
        limits = {"mbit_s": options.mbit, "memory_limit_bytes": options.memory_limit}
        site = stack.enter_context(UnattendedSite(options.directory, options.machines, network, **limits))
        try:
            campaign(site, record, options).play()
        except Exception:
            record.troubles.append(traceback.format_exc())
        # The readers fail once the cluster is taken down, and that is no part of the record.
        encoded = msgspec.msgpack.encode(record)
    (options.directory / "record").write_bytes(encoded)
    sys.exit(judge.report(msgspec.msgpack.decode(encoded, type=Record)))


if __name__ == "__main__":
    main(parser().parse_args(), Campaign)
