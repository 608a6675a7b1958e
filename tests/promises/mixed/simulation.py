"""Leads the ranks of one run in lockstep, and records what they are told."""

import random
import subprocess
import sys
import time
from collections.abc import Sequence
from contextlib import ExitStack, suppress
from itertools import accumulate, pairwise
from pathlib import Path

from tests.cluster.native import build, running
from tests.promises.mixed import data
from tests.promises.mixed.rank import Command
from tests.promises.mixed.record import Record, Run, Step
from tests.system import ROOT, SYSTEM_PATH

ENVIRONMENT = {"PATH": SYSTEM_PATH, "OPENBLAS_NUM_THREADS": "1", "TAILRACE_LAUNCH": "mixed"}
HEAVY = 6
"""One block in four is about this many times as high as the others."""


def programs(directory: Path) -> list[list]:
    """The command of a rank in each language."""
    commands = [[sys.executable, "-B", "-m", "tests.promises.mixed.rank"]]
    for language in ("c", "f90"):
        (directory / language).mkdir()
        commands.append([build(Path(__file__).with_name(f"rank.{language}"), directory / language, "-O2")])
    return commands


def _queued_s(rank: subprocess.Popen) -> float:
    total_ns = 0
    for thread in Path(f"/proc/{rank.pid}/task").iterdir():
        with suppress(OSError):
            total_ns += int((thread / "schedstat").read_text().split()[1])
    return total_ns / 1e9


def _spans(total: int, weights: Sequence[float]) -> list[tuple[int, int]]:
    """Cuts a range into parts of these relative lengths, and gives the start and the length of each."""
    edges = [round(total * reached / sum(weights)) for reached in accumulate(weights, initial=0)]
    return [(start, stop - start) for start, stop in pairwise(edges)]


class Simulation(ExitStack):
    def __init__(
        self, address: str, commands: Sequence[list], first_step: int, record: Record, seed: float, **stated
    ):
        """It has a rank for each of the `commands`. What is `stated` goes into their environment."""
        super().__init__()
        self.run, self.next_step = Run(len(commands), first_step), first_step
        self._record, self._chance, self._leg = record, random.Random(seed), -1
        parents = [run.id for run in record.runs if run.first_step < first_step]
        environment = ENVIRONMENT | {"TAILRACE_FOLLOWS": parents[-1] if len(parents) > 1 else ""} | stated
        record.runs.append(self.run)
        self.ranks = []
        for rank, command in enumerate(commands):
            numbers = map(str, (rank, len(commands), first_step, record.repeats * data.PATTERN))
            process = running(*command, address, *numbers, env=environment, cwd=ROOT)
            self.ranks.append(self.enter_context(process))

    def declare(self) -> None:
        """Gives each rank two blocks, of uneven heights. After the first call this is a redistribution."""
        size = self.run.size
        weights = [self._chance.uniform(1, 2) * (1 if block % 4 else HEAVY) for block in range(2 * size)]
        spans = self._chance.sample(_spans(data.ROWS, weights), 2 * size)
        blocks = ["{} {}\n{} {}".format(*spans[rank], *spans[size + rank]) for rank in range(size)]
        self._leg += 1
        self._tell([f"{Command.DECLARE} 2 0 0 0\n{own}" for own in blocks])

    def wait_for_analysis(self) -> None:
        self._tell([f"{Command.WAIT} 0 0 0 0"] * self.run.size)

    def put(self, most_particles: int, is_checkpoint: bool) -> None:
        """One rank has far more particles than the others, and some have none."""
        salt, count = self._chance.randrange(10**6), self._chance.randint(most_particles // 4, most_particles)
        weights = [self._chance.choice([0, 1, 2]) for _ in self.ranks]
        weights[self.next_step // 50 % self.run.size] = self.run.size
        step = self.run.steps[self.next_step] = Step(salt, count, is_checkpoint, self._leg, time.time())
        before = [_queued_s(rank) for rank in self.ranks]
        spans = _spans(count, weights)
        self._tell([f"{Command.PUT} {salt} {is_checkpoint:d} {first} {rows}" for first, rows in spans])
        step.queued_s = {number: _queued_s(rank) - before[number] for number, rank in enumerate(self.ranks)}
        self.next_step += 1

    def close_bridges(self) -> None:
        self._tell([f"{Command.CLOSE} 0 0 0 0"] * self.run.size)
        self.run.is_closed = True

    def _tell(self, commands: Sequence[str]) -> None:
        for rank, command in zip(self.ranks, commands, strict=True):
            print(command, file=rank.stdin, flush=True)
        for number, rank in enumerate(self.ranks):
            while (words := rank.stdout.readline().split()) != ["done"]:
                assert words, f"rank {number} ended with {rank.wait()}"
                self._note(number, words[0], int(words[1]), words[2])

    def _note(self, rank: int, subject: str, step: int, word: str) -> None:
        if subject == "id":
            self.run.steps[step].bridge_id = word
            return
        value = float(word)
        if subject == "put":
            self.run.steps[step].put_s[rank] = value
        elif subject == "sent":
            self.run.steps[step].sent_share[rank] = value
        elif subject == "verdict":
            self.run.steps[step].verdicts[rank] = bool(value)
        elif subject == "undelivered" and value <= len(self.run.at_risk):
            return  # The judge sees which steps have stayed pending.
        elif (subject, value) != ("ready", 1):
            self._record.troubles.append(f"before step {step}, rank {rank} was told: {subject} {value:.0f}")
