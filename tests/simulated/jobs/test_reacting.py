"""Steering, captures and peeks under seeded faults."""

import random
from unittest import mock

import numpy as np
import pytest
from msgspec.structs import replace

import tailrace
from tailrace.client.captures.handle import place
from tailrace.graph import compile_job, source
from tailrace.graph.compile.borrowing import borrow
from tailrace.protocol.arrays.assembly import assemble
from tailrace.protocol.control import memory, steering
from tailrace.protocol.control.jobs import Timestamp
from tailrace.protocol.control.placement import PEEK_PRIORITY
from tailrace.protocol.state.legs import NO_LEG
from tailrace.protocol.state_machine import SCHEDULER, TICK_S
from tailrace.protocol.wire import messages as m
from tailrace.scheduler.jobs.holds import HOLD_TICKS
from tests.simulated import users
from tests.simulated.scenario import MACHINE_BYTES, Cluster, Faults
from tests.simulated.users import Simulation, Submitter
from tests.simulated.world import World

SIZE = 5
JOB = 100
X = source(NO_LEG, assemble(users.declarations(SIZE))["x"])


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
        if node in run.simulation.nodes and node.machine.session:
            values = {name: value.decode() for name, value in node.machine.session.schedule.steering.items()}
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


def test_a_job_with_a_finished_analysis_can_be_cancelled_after_losing_its_coordinators():
    run = Run(1, {"always": X.sum(axis=1), "early": X[:3, 0]})
    run.cluster.add_worker()
    run.flow(4)
    placement = run.cluster.scheduler.machine.placement
    for coordinator in placement.pipelines()[JOB + 1].coordinators:
        run.world.kill(run.world.nodes[placement.members[coordinator].address])
    run.world.kill(run.cluster.scheduler)
    run.cluster.restart_scheduler()
    run.flow(1)
    assert run.cluster.scheduler.machine.placement.pipelines()[JOB + 1].forfeited
    run.ask("canceller", users.Canceller(run.world, JOB, None))


def whole_step(step):
    return np.concatenate([np.full(users.length(rank), users.cell(rank, step)) for rank in range(SIZE)])


def shards_held(run):
    """By step and partition: the copies of each shard."""
    held = {}
    for node in run.cluster.live_workers():
        for key, item in node.machine._replicas.items.items():
            if key.kind is m.Kind.SHARD:
                held.setdefault((key.step, key.partition), []).append(item)
    return held


@pytest.mark.parametrize("seed", range(30))
def test_the_workers_end_up_with_two_copies_of_each_capture_and_nothing_else(seed):
    period = [2, 5, 9][seed % 3]  # The captures overlap, touch, or lie apart.
    run = Run(seed, {"event": tailrace.capture(X + 1, when=(2 * X.time) % period < 1, before=2, after=2)})
    run.suffer()
    run.flow(20)
    if seed % 2:
        run.ask("canceller", users.Canceller(run.world, JOB, None))
    run.simulation.last_step = run.simulation.position + 2
    assert run.world.run(200, lambda: run.reader.done and all(run.simulation.closed))
    run.suffer(2)
    run.world.run(2)

    used = [got.step for got in run.results]
    assert {got.status for got in run.reader.reading.results} <= {"ok", "skipped"}
    rises = [n for n, step in enumerate(used) if step % period == 0 and (n == 0 or used[n - 1] % period)]
    expected = [(used[n], tuple(used[max(0, n - 2) : n + 3])) for n in rises]
    events = run.cluster.scheduler.machine.placement.pipelines()[JOB].resume.capture_index.events
    assert [(event.step, event.steps) for event in events] == expected[-16:]
    assert sum("dropped" in got.reason for got in run.results) == len(expected[:-16])

    held, steps = shards_held(run), sorted({step for event in events for step in event.steps})
    assert held.keys() == {(step, rank) for step in steps for rank in range(SIZE)}
    assert {len(copies) for copies in held.values()} == {2}
    for which in (0, 1):
        values = np.zeros((len(steps), X.shape[1]), np.int64)
        for (step, _), copies in held.items():
            parts, payload = copies[which].copy.parts, copies[which].payload
            place({parts[0].array: values}, steps, Timestamp(step, step / 2), parts, payload)
        np.testing.assert_array_equal(values, [whole_step(step) + 1 for step in steps])


@pytest.mark.parametrize("seed", range(10))
def test_a_peek_that_nobody_holds_leaves_nothing_behind_whatever_fails_meanwhile(seed):
    run = Run(seed, {"total": X.sum(axis=1)})
    spec = compile_job("", {"peek": tailrace.capture(X, when=X.time >= 0)}, None)
    run.ask("peeker", Submitter(run.world, 200, spec, PEEK_PRIORITY))
    assert run.world.run(HOLD_TICKS * TICK_S - 0.5, lambda: shards_held(run))
    run.world.run(run.rng.uniform(0, 3))
    run.suffer(2)
    run.world.run(2 * HOLD_TICKS * TICK_S)
    assert [job.id for job in run.cluster.scheduler.machine.placement.jobs] == [JOB]
    for store in (node.machine for node in run.cluster.live_workers()):
        assert {key.pipeline for key in (*store._replicas.items, *store._replicas.results)} <= {0, JOB}
        assert store.pipelines.drivers.keys() <= {JOB}
    run.flow(3)
    assert all(got.value == users.total(SIZE, got.step) for got in run.results)


def test_a_stopped_jobs_captures_give_way_only_to_a_job_that_needs_their_room():
    def captured():
        return {step for step, _ in shards_held(run)}

    with mock.patch.object(memory, "DATA_SHARE", 4000 / MACHINE_BYTES):
        run = Run(3, {"event": tailrace.capture(X, when=X.time > 1, after=19)})
        run.flow(30)
        run.ask("canceller", users.Canceller(run.world, JOB, None))
        run.ask("small", Submitter(run.world, 200, compile_job("", {"sum": X.sum(axis=1)}, None)))
        large = compile_job("", {"event": tailrace.capture(X, when=X.time < 0, after=19)}, None)
        peeker = run.world.start("peeker", Submitter(run.world, 300, large, PEEK_PRIORITY)).machine
        run.world.run(2)
        assert "memory limit" in peeker.refusal
        assert captured() == set(range(3, 23))
        run.ask("large", Submitter(run.world, 400, large))
        run.world.run(2)
        assert captured().isdisjoint(range(3, 23))


def running_sums():
    """One carried in chunks, and one at the coordinator."""
    chunked = tailrace.scan(users._accumulate, lambda step: 0 * step, X)
    return chunked, tailrace.scan(users._accumulate, np.int64(0), X.sum(axis=1))


@pytest.mark.parametrize("seed", range(20))
def test_a_pipeline_that_borrows_state_gives_its_lenders_values_or_none(seed):
    lent = {"sum": sum(reversed(running_sums()))}
    run = Run(seed, lent)
    run.flow(3)
    spec = compile_job("", {"peek": running_sums()[seed % 2]}, None)
    borrowing = borrow(spec.analyses[0], JOB, compile_job("", lent, None).analyses[0])
    run.ask("peeker", Submitter(run.world, 200, replace(spec, analyses=[borrowing]), priority=-1))
    (reader,) = run.cluster.read(200, ["peek"])
    run.suffer()
    calm_from, peeked = run.simulation.position, reader.reading.results
    assert run.world.run(60, lambda: any(got.status == "ok" and got.step > calm_from for got in peeked))
    values = {got.step: 2 * got.value for got in peeked if got.status == "ok"}
    run.flow(3)
    assert values.items() <= {got.step: got.value for got in run.results}.items()
    assert {got.status for got in run.reader.reading.results} <= {"ok", "skipped"}
