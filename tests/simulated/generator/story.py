"""Puts a seed's story together, and plays it."""

import random
import tempfile
from contextlib import ExitStack
from pathlib import Path
from types import SimpleNamespace
from unittest import mock

from tailrace.protocol.wire import fragments, sum_costs
from tailrace.protocol.wire.messages import Kind
from tests.checker.judge import Violation
from tests.simulated import particles
from tests.simulated.campaign import WorldWithHelpers
from tests.simulated.generator.analysts import Analysts
from tests.simulated.generator.features import features_of, numbers
from tests.simulated.generator.judge import judge
from tests.simulated.generator.record import Record
from tests.simulated.generator.solver import Solver, Stuck
from tests.simulated.generator.table import table
from tests.simulated.generator.troubles import Troubles
from tests.simulated.invariants import Invariants
from tests.simulated.programs import Programs
from tests.simulated.scenario import RACK_LAYOUTS, Cluster

DAY_S = 86_400
PATIENCE_S = 200
MOST_STATES = 6
"""How many of an analysis' states the workers may keep between runs."""


def play(seed, features=None, note=None, trace=None):
    """Returns the violations. `note` gets the story's events, and `trace` every message."""
    features = features_of(seed) if features is None else frozenset(features)
    rng, record, violations = numbers(seed, "days"), Record(), []
    record.has_faults = not features.isdisjoint({"faults", "outages", "late-links"})
    runs = rng.choice([2, 3, 4, 4, 5]) if "restarts" in features else 1
    on_first_day = rng.randint(1, runs) if {"keep", "new-clusters"} <= features else runs
    if on_first_day < runs and rng.random() < 0.4:
        record.days_without_last_save.add(0)
    with ExitStack() as patches:
        directory = Path(patches.enter_context(tempfile.TemporaryDirectory())) / "states"
        patches.enter_context(
            mock.patch("tailrace.protocol.arrays.particles.GRANTED_ROWS", particles.GRANTED_ROWS)
        )
        if "large-programs" in features:
            patches.enter_context(mock.patch.multiple(fragments, INLINE_BYTES=0, INLINE_TRANSCRIPT_BYTES=0))
        if "sums" in features:  # Blocks of a few elements then count as large enough for a sum to pay.
            patches.enter_context(
                mock.patch.multiple(sum_costs, LEAST_SHRINKAGE=0, percents=lambda *_: (20, 0))
            )
        solver, analysts = Solver(seed, features, record), Analysts(seed, features, record, directory)
        for number, count in enumerate(filter(None, [on_first_day, runs - on_first_day])):
            day = Day(seed, features, number, solver, analysts, note, trace)
            try:
                day.play(count)
            except Stuck as stuck:
                return [*day.invariants.violations, Violation("progress", None, str(stuck))]
            violations += day.invariants.violations
    for line in table(record) if note else ():
        note(0, line)
    return violations + judge(record)


class JobIds:
    """In place of the client's random ids. A program that reserves one knows it before it submits."""

    def __init__(self, first):
        self._latest, self.next_id = first, None

    def reserve(self):
        self._latest += 1000
        return self._latest

    def __next__(self):
        job_id, self.next_id = self.next_id or self.reserve(), None
        return job_id


class Day:
    """One cluster, from its start to its loss."""

    def __init__(self, seed, features, number, solver, analysts, note, trace):
        self.features, self.number, self.solver, self.analysts = features, number, solver, analysts
        rng = numbers(seed, f"cluster {number}")
        task_s = rng.choice([0.02, 0.3]) if "overload" in features else 0.002
        self.world = world = WorldWithHelpers(numbers(seed, "network"), rng.choice([0.0005, 0.01]), task_s)
        world.now += number * DAY_S
        world.trace, world.delivers_late = trace, "late-links" in features
        if "slow-starts" in features:
            world.pipeline_load_s = SimpleNamespace(get=self._load_s(seed))
        self.note = lambda what: note and note(world.now % DAY_S, what)
        racks = rng.choice(RACK_LAYOUTS) if "racks" in features else ()
        workers, machines = len(racks) or rng.randint(2, 4), len(racks) or rng.choice([None, None, 2])
        self.cluster = Cluster(world, workers, machines, "stand-ins" in features, racks)
        self.note(f"day {number} has {workers} workers, {machines=}, {racks=}")
        # The invariants of ranks follow a single run, so only those of stores and schedulers apply.
        self.invariants = Invariants(self.cluster, SimpleNamespace(size=0, nodes=[]), storm=False)
        self.programs, self.job_ids = Programs(world), JobIds(1_000_000 * (1 + number))
        self.troubles = Troubles(self, numbers(seed, f"troubles {number}"))
        self.is_ending = self.is_calm = False
        """Whether the last run has been through its legs, and whether all troubles have ended since."""

    @staticmethod
    def _load_s(seed):
        return lambda pipeline: numbers(seed, f"load {pipeline}").choice([0, 0, 0.2, 0.7, 2])

    def play(self, runs):
        random.seed(0)
        with self.programs.running(self.job_ids):
            self._await(self.programs.start(self.analysts.begin, self), "the recipes submitted")
            solving = self.programs.start(self.solver.work, self, runs)
            self.troubles.go_on_until(lambda: self.is_ending)
            self._require(lambda: self.analysts.is_quiet, "the visitors leave")
            self.note("the calm begins")
            self.is_calm, self.world.task_s = True, 0.002
            self._await(solving, "the last run end")
            self._require(self._has_finished_all_jobs, "the jobs finish")
            self._count_states()
            self._await(self.programs.start(self.analysts.end), "the readers end")

    def _count_states(self):
        self.world.run(5)
        keys = [key for node in self.cluster.live_workers() for key in node.machine._replicas.items]
        states = len({(key.pipeline, key.step) for key in keys if key.kind is Kind.STATE})
        if states > MOST_STATES * len(self.analysts.names):
            self.invariants.violations.append(Violation("bounded", None, f"{states} states stay in memory"))

    def _has_finished_all_jobs(self):
        registry = self.cluster.scheduler.machine.registry
        return registry.ended and not registry.unfinished()

    def _await(self, program, what):
        self._require(lambda: program.is_done, what)

    def _require(self, holds, what):
        if not self.world.run(PATIENCE_S, holds):
            raise Stuck(f"never saw {what}. These wait: {self.programs.waiting()}")
