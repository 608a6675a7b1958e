"""One seed's run of jobs that compete: they load slowly, fall behind, hang and replace each other.

Every job is read, so the checker sees whether an accepted step was used, and whether equals got equal
verdicts. The workers often have the least memory with which `submit` takes the first job, and one of them may
be lost for good.
"""

import random
from contextlib import nullcontext
from itertools import count
from unittest import mock

from tailrace.protocol.control import memory
from tests.checker.judge import USED, Violation, judge
from tests.checker.records import Excuses, Record
from tests.simulated import users
from tests.simulated.invariants import Invariants
from tests.simulated.scenario import MACHINE_BYTES, Cluster, Faults
from tests.simulated.users import Simulation
from tests.simulated.world import World

SIZE = 8
ANALYSES = ("total", "chunked", "change", "rare", "corner")
HANG_S = 30
"""Long enough for a hung analysis to be suspended."""


def run(seed, trace=None, machines=None):
    """Returns the violations. The same seed always gives the same run."""
    rng = random.Random(seed)
    # With even blocks, the loss of a worker raises what a step takes on the others.
    blocks = users.rows_by_rank(4) if rng.random() < 0.6 else nullcontext()
    with blocks, mock.patch.object(memory, "DATA_SHARE", 40 / MACHINE_BYTES):
        return _Crowd(rng, trace, machines).run()


class _Crowd:
    def __init__(self, rng, trace, machines):
        self.rng, self.note = rng, trace or (lambda *_: None)
        self.world = World(rng, rng.choice([0.0005, 0.005]), rng.choice([0.001, 0.01]))
        self.world.trace = trace
        self.cluster = Cluster(self.world, rng.randint(3, 6), machines)
        self.simulation = Simulation(
            self.world,
            SIZE,
            rng.choice([0.2, 0.5, 1.0]),
            rng.choice([None, 300, 600]),
            holds_gil=rng.random() < 0.2,
            waits=rng.random() < 0.4,
        )
        self.invariants = Invariants(self.cluster, self.simulation, storm=False, is_memory_least=True)
        self.faults = Faults(self.cluster, self.simulation)
        self.numbers = count(100, 10)
        self.readers, self.kinds, self.hung = [], {}, set()
        """Each reading is named after its pipeline, and `kinds` has the analysis that the pipeline runs."""

    def run(self):
        return self._run() + self.invariants.violations

    def _run(self):
        world, rng, simulation = self.world, self.rng, self.simulation
        first_job = self._submit_with_least_memory(tuple(sorted(rng.sample(ANALYSES, 2))))
        if spare := rng.choice([0, 0, 2, 3, 5, 1000, 1000]):
            memory.DATA_SHARE *= spare
            self.cluster.scheduler.machine.seal()  # The scheduler plans again only in a new epoch.
        simulation.start()
        for _ in range(rng.randint(1, 5)):
            world.run(rng.uniform(0, 20) * simulation.period_s)
            rng.choice([self._visit, self._visit, self._slow_down, self._replace, self._fault])(first_job)
        if rng.random() < 0.5:
            world.run(300, self.cluster.is_repaired)
            self.note(world.now, None, f"kill {(victim := rng.choice(self.cluster.live_workers()))}")
            world.kill(victim)
        world.run(10 * simulation.period_s)
        world.pipeline_task_s.clear()
        since = simulation.position + 10
        if not world.run(120, lambda: not world.hung and self._has_result_after(since)):
            return [Violation("progress", None, f"no result after step {since}")]
        simulation.last_step = simulation.position + 3
        world.run(200, lambda: all(reader.done for reader in self.readers) and all(simulation.closed))
        return self._judge()

    def _has_result_after(self, step):
        latest = (got for reader in self.readers for got in reader.reading.results[-8:])
        return any(got.status == "ok" and got.step > step for got in latest)

    def _judge(self):
        models = {}
        for reader in self.readers:
            reading = reader.reading
            reading.stop = reader.step
            used = [got.step for got in reading.results if got.status in USED]
            models[reading.analysis] = users.models(SIZE, used)[self.kinds[reading.analysis]]
        record = Record(self.simulation.logs(), [reader.reading for reader in self.readers])
        awake = {str(pipeline): steps for pipeline, steps in self.invariants.awake.items()}
        return judge(record, models, Excuses(suspended=frozenset(self.hung), awake=awake))

    def _submit(self, job, names, priority=0, replaces=None):
        """Returns whether the job was taken on."""
        submitter = self.cluster.submit(job, SIZE, names, priority=priority, replaces=replaces)
        assert self.world.run(120, lambda: submitter.done), f"job {job} was never answered"
        self.world.kill(self.world.nodes[f"submitter{job}"])
        self.note(self.world.now, None, f"job {job}, {names} at {priority}: {submitter.refusal or 'taken'}")
        if submitter.refusal:
            return False
        labels = [str(pipeline) for pipeline in range(job, job + len(names))]
        self.kinds |= dict(zip(labels, names, strict=True))
        for reader in self.cluster.read(job, labels):
            reader.reading.priority = priority
            self.readers.append(reader)
        return True

    def _submit_with_least_memory(self, names):
        while not self._submit(job := next(self.numbers), names):
            memory.DATA_SHARE *= 1.04
        return job

    def _draw_job(self):
        """A new job's number and analysis. It may be slow to load."""
        job = next(self.numbers)
        self.world.pipeline_load_s[job] = self.rng.choice([0, self.rng.uniform(0.5, 6)])
        return job, (self.rng.choice(ANALYSES),)

    def _visit(self, first_job):
        job, names = self._draw_job()
        if self._submit(job, names, self.rng.choice([-1, 0, 0, 1])) and self.rng.random() < 0.2:
            self.hung.add(str(job))
            self.world.hung.add(job)
            self.world.after(HANG_S, self.world.hung.remove, job)

    def _slow_down(self, first_job):
        pipeline = self.rng.choice(self.readers).pipeline
        self.note(self.world.now, None, f"slow down {pipeline}")
        self.world.pipeline_task_s[pipeline] = self.rng.uniform(0.5, 3) * self.simulation.period_s
        self.world.run(self.rng.uniform(0, 40) * self.simulation.period_s)

    def _replace(self, first_job):
        """Another job may follow at once, while steps that were withheld from the old one are on offer."""
        if self._submit(*self._draw_job(), replaces=first_job) and self.rng.random() < 0.5:
            self.world.run(self.rng.uniform(0, 12) * self.simulation.period_s)
            self._visit(first_job)

    def _fault(self, first_job):
        name, undo = self.faults.draw()
        self.note(self.world.now, None, name)
        self.world.run(self.rng.choice([0.05, 1.5, 4]))
        if undo:
            undo()
        self.world.run(0.5)
        self.world.run(300, self.cluster.is_repaired)
