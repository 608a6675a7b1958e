"""One seed's run of random jobs below an alert of the top priority, which has to get every step.

The lower jobs hang, are slow, read everything or one element, lag, have long windows, come late and are
cancelled. Memory is tight or ample, and the ranks' links may be too slow for the field. There is no fault, so
no step of any job may be lost either. A second run follows at the first one's heels.
"""

import random
from itertools import count
from unittest import mock

from tailrace.protocol.control import memory
from tests.checker.judge import USED, Violation
from tests.simulated import users
from tests.simulated.invariants import Invariants
from tests.simulated.scenario import MACHINE_BYTES, Cluster
from tests.simulated.users import Simulation
from tests.simulated.world import World

SIZE, ROWS = 4, 1000
PIECE_BYTES = 8 * ROWS
ANALYSES = ("total", "chunked", "change", "rare", "corner", "recent", "tail", "climb")
TOP = 3
STEPS = 150
"""More than twice as many as a rank can hold."""
PROMPT_S = 5
"""How long a run may take to form, or the alert to be taken on."""


def run(seed, trace=None):
    """Returns the violations. The same seed always gives the same run."""
    rng = random.Random(seed)
    data_bytes = rng.choice([4, 7, 10, 14, 20, 40, 1000, 1000]) * 2 * PIECE_BYTES
    with (
        users.in_floats(),
        users.rows_by_rank(ROWS),
        mock.patch.object(memory, "DATA_SHARE", data_bytes / MACHINE_BYTES),
    ):
        try:
            return _Neighbours(rng, trace).run()
        except _HeldBackError as error:
            return [Violation("apart", None, str(error))]


class _HeldBackError(Exception):
    pass


class _Simulation(Simulation):
    """As in `RankShell.catch_up`, a rank that holds the GIL lets its thread finish working a contract out."""

    def _end_turn(self, rank, due, rounds):
        if any(
            action == self.world._do and own[0] is self.nodes[rank] for *_, action, own in self.world._events
        ):
            self.world.after(self.world.delay_s, self._end_turn, rank, due, rounds)
        else:
            super()._end_turn(rank, due, rounds)


class _Neighbours:
    def __init__(self, rng, trace):
        self.rng, self.note = rng, trace or (lambda *_: None)
        self.world = World(rng, rng.choice([0.0005, 0.002]), 0.001)
        self.world.trace = trace
        self.cluster = Cluster(self.world, rng.randint(2, 5))
        self.period_s, self.holds_gil = rng.choice([0.25, 0.5]), rng.random() < 0.25
        self.buffer_bytes = rng.choice([None, *(n * PIECE_BYTES + 1000 for n in (2, 4, 8))])
        self.numbers = count(200, 10)
        self.readers, self.violations = [], []

    def run(self):
        self._simulate("first", SIZE, STEPS)
        self._simulate("second", self.rng.choice([2, SIZE, 7]), STEPS // 5)
        self.world.hung.clear()
        self.world.pipeline_task_s.clear()
        self._require(lambda: all(reader.done for reader in self.readers), 120, "a job never finished")
        for reader in self.readers:
            for got in (got for got in reader.reading.results if got.status in ("lost", "failed")):
                self.violations.append(Violation("saved", got.step, f"job {reader.pipeline}: {got.reason}"))
        return self.violations

    def _simulate(self, name, size, steps):
        world, rng = self.world, self.rng
        simulation = _Simulation(
            world, size, self.period_s, self.buffer_bytes, holds_gil=self.holds_gil, name=name
        )
        invariants = Invariants(self.cluster, simulation, storm=False)
        self._require(
            lambda: all(node.machine.session for node in simulation.nodes), PROMPT_S, f"the {name} run waits"
        )
        for _ in range(rng.randint(0, 2)):
            self._add_lower(size)
        alert = self._submit(size, "peak", TOP)
        self._require(lambda: alert, 0, f"the {name} run's alert was refused")
        self._require(lambda: all(node.machine.is_ready for node in simulation.nodes), PROMPT_S, "no offer")
        simulation.last_step = steps
        simulation.start()
        for _ in range(rng.randint(1, 4)):
            world.run(rng.uniform(0, steps / 8) * self.period_s)
            rng.choice([self._add_lower, self._add_lower, self._cancel, self._slow_links])(size)
        world.run(2 * steps * self.period_s, lambda: simulation.position >= steps)
        world.bulk_s = 0
        self._require(lambda: all(simulation.closed) and alert.done, 300, f"the {name} run never closed")
        used = {got.step for got in alert.reading.results if got.status in USED}
        if missed := [got for got in alert.reading.results if got.step not in used] or len(used) < steps:
            raise _HeldBackError(f"the {name} run's alert got {len(used)} of {steps} steps: {missed!s:.200}")
        self.violations += invariants.violations

    def _require(self, holds, within_s, complaint):
        if not self.world.run(within_s, holds):
            raise _HeldBackError(complaint)

    def _submit(self, size, analysis, priority):
        """Returns the job's reader, or None if it was not taken on at once."""
        job = next(self.numbers)
        submitter = self.cluster.submit(job, size, (analysis,), priority=priority)
        self.world.run(PROMPT_S, lambda: submitter.done)
        self.world.kill(self.world.nodes[f"submitter{job}"])
        self.note(
            self.world.now, None, f"job {job}, {analysis} at {priority}: {submitter.refusal or 'taken'}"
        )
        if submitter.refusal or not submitter.done:
            return None
        self.readers += self.cluster.read(job, (analysis,))
        self.readers[-1].reading.priority = priority
        return self.readers[-1]

    def _add_lower(self, size):
        world, rng = self.world, self.rng
        if reader := self._submit(size, rng.choice(ANALYSES), rng.randrange(TOP)):
            trouble, after_s = rng.choice(["none", "hangs", "hangs", "is slow"]), rng.choice([0, 3, 10])
            self.note(world.now, None, f"job {reader.pipeline} {trouble} after {after_s} s")
            if trouble == "hangs":
                world.after(after_s, world.hung.add, reader.pipeline)
            elif trouble == "is slow":
                world.after(after_s, world.pipeline_task_s.update, {reader.pipeline: 2 * self.period_s})

    def _cancel(self, size):
        if lower := [reader.pipeline for reader in self.readers if reader.reading.priority < TOP]:
            self.note(self.world.now, None, f"cancel {(job := self.rng.choice(lower))}")
            self.cluster.cancel(job)

    def _slow_links(self, size):
        self.note(self.world.now, None, "the links carry a quarter of the field")
        self.world.bulk_s = 4 * self.period_s
