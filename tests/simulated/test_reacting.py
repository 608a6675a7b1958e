"""Steering, captures and peeks under seeded faults."""

import random

import pytest

import tailrace
from tailrace.graph import compile_job, source
from tailrace.protocol import arrays, steering
from tailrace.protocol import messages as m
from tailrace.protocol.machine import SCHEDULER
from tests.simulated import users
from tests.simulated.scenario import Cluster, Faults
from tests.simulated.users import Simulation, Submitter
from tests.simulated.world import World

SIZE = 5
JOB = 100
X = source("", arrays.assemble(users.declarations(SIZE))["x"])


class Asker(Submitter):
    """Asks the scheduler one thing about the open run."""

    def __init__(self, world, make_request):
        super().__init__(world, None, None)
        self._make_request = make_request

    def question(self):
        return (SCHEDULER, self._make_request(run), b"") if (run := self.overview.open_run) else None


class Run:
    """One job, whose first analysis is being read, and faults that come one at a time."""

    def __init__(self, seed, analyses):
        self.rng = rng = random.Random(seed)
        self.world = World(rng, rng.choice([0.0005, 0.01]), rng.choice([0.001, 0.03]))
        self.cluster = Cluster(self.world, rng.randint(2, 4))
        self.simulation = Simulation(self.world, SIZE, 0.3, holds_gil=rng.random() < 0.25)
        self._faults = Faults(self.cluster, self.simulation)
        self.ask("submitter", Submitter(self.world, JOB, compile_job("", analyses, None)))
        self.reader = self.cluster.read(JOB, list(analyses))[0]
        self.simulation.start()

    @property
    def results(self):
        return [got for got in self.reader.reading.results if got.status == "ok"]

    def ask(self, name, analyst):
        self.world.start(name, analyst)
        assert self.world.run(120, lambda: analyst.done)
        assert not analyst.refusal

    def suffer(self, faults=3):
        for _ in range(faults):
            self.world.run(self.rng.uniform(0, 2))
            _, undo = self._faults.draw()
            self.world.run(self.rng.choice([0.05, 1.5, 4]))
            if undo:
                undo()
            self.world.run(0.5)
            assert self.world.run(300, self.cluster.is_repaired)

    def flow(self, steps):
        count = len(self.results) + steps
        assert self.world.run(120, lambda: len(self.results) >= count)


@pytest.mark.parametrize("seed", range(20))
def test_rank_0_is_steered_by_published_values_alone_in_their_order(seed):
    salted = X.map_blocks(users._salted, dtype="int64").sum(axis=1)  # A step that runs again has a new value.
    run = Run(seed, {"salted": tailrace.steer("salted", salted)})
    run.ask("by hand", Asker(run.world, lambda run: m.Steer(run, "dt", steering.encode(0.25))))
    seen = []

    def note(node):
        if node in run.simulation.nodes and node.machine.enrolment:
            values = {name: each.decode() for name, each in node.machine.enrolment.notice.steering.items()}
            assert node.machine.join.rank == 0 or not values
            if values and seen[-1:] != [values]:
                seen.append(values)

    run.world.check = note
    run.suffer()
    run.flow(3)
    run.ask("canceller", users.Canceller(run.world, JOB, None))
    run.suffer(1)
    run.world.run(3)
    steps = {got.value: got.step for got in run.results}
    order = [steps[values["salted"]] for values in seen if "salted" in values]
    assert order == sorted(order)
    assert {values["dt"] for values in seen} == {0.25}
    assert seen[-1]["salted"] == run.results[-1].value
