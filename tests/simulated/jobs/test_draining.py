"""An analysis that is stuck when the next simulation comes keeps its steps, and delays nobody."""

from itertools import product
from unittest import mock

import pytest

from tailrace.protocol.wire.messages import Kind
from tests.checker.judge import USED, judge
from tests.checker.records import Record
from tests.simulated import users
from tests.simulated.jobs.test_jobs import STUCK_S, used
from tests.simulated.story import SIZE, Story
from tests.simulated.users import Simulation

FAULTS = [None, "scheduler", 0, 1, 2]


def stuck_at_the_end(analysis):
    story = Story(workers=3, analysis=analysis)
    story.world.hung.add(100)
    story.world.run(STUCK_S + 5)
    story.simulation.last_step = story.simulation.position + 1
    assert story.world.run(3, lambda: all(story.simulation.closed))
    return story


def objections(simulation, reader):
    steps = [got.step for got in reader.reading.results if got.status in USED]
    return judge(Record(simulation.logs(), [reader.reading]), users.models(simulation.size, steps))


def fail(story, fault):
    if fault == "scheduler":
        story.world.kill(story.cluster.scheduler)
        story.cluster.restart_scheduler()
    elif fault is not None:
        story.world.kill(story.cluster.workers[fault])


def run_another(story, size, job, meanwhile):
    """Its numbers differ from the first run's, so that a piece of the wrong run would show."""
    with mock.patch.object(users, "cell", lambda rank, step: job * rank + step):
        simulation = Simulation(story.world, size, 0.2, name=f"run{job}-")
        assert story.world.run(3, lambda: all(node.machine.session for node in simulation.nodes))
        submitter = story.cluster.submit(job, size, ("total",))
        assert story.world.run(3, lambda: submitter.done)
        assert not submitter.refusal
        (reader,) = story.cluster.read(job, ("total",))
        simulation.start()
        story.world.run(3)
        assert len(used(reader)) >= 10
        meanwhile()
        story.world.run(10)
        simulation.last_step = simulation.position + 3
        assert story.world.run(30, lambda: reader.done and all(simulation.closed))
        assert objections(simulation, reader) == []


def pieces(story):
    stores = [node.machine for node in story.cluster.live_workers()]
    return [key for store in stores for key in store._replicas.items if key.kind is Kind.PIECE]


@pytest.mark.parametrize(
    ("analysis", "size", "fault"),
    [
        (analysis, size, FAULTS[number % len(FAULTS)])
        for number, (analysis, size) in enumerate(
            product(["total", "chunked", "change", "rare"], [1, 3, SIZE, 7])
        )
    ],
)
@pytest.mark.parametrize("ends_beside_it", [False, True])
def test_it_uses_every_accepted_step_though_another_run_has_begun(analysis, size, fault, ends_beside_it):
    story = stuck_at_the_end(analysis)
    before = len(used(story.reader))

    def meanwhile():
        fail(story, fault)
        if ends_beside_it:
            story.world.hung.clear()

    run_another(story, size, 200, meanwhile)
    if not ends_beside_it:
        run_another(story, 2, 300, story.world.hung.clear)
    assert story.reader.done
    assert len(used(story.reader)) > before
    assert {got.status for got in story.results} <= {*USED, "skipped"}
    assert objections(story.simulation, story.reader) == []
    story.world.run(2)
    assert pieces(story) == []


def test_cancelling_it_frees_its_steps():
    story = stuck_at_the_end("total")
    run_another(story, SIZE, 200, lambda: story.cancel(100))
    story.world.run(2)
    assert story.reader.done
    assert pieces(story) == []


@pytest.mark.parametrize("fault", FAULTS)
def test_the_next_run_does_not_wait_for_an_analysis_that_is_merely_slow(fault):
    story = Story(workers=3)
    story.world.pipeline_task_s[100] = 1.0
    story.world.run(5)
    story.simulation.last_step = story.simulation.position + 1
    assert story.world.run(3, lambda: all(story.simulation.closed))

    def meanwhile():
        assert not story.reader.done
        fail(story, fault)

    run_another(story, 3, 200, meanwhile)
    assert story.world.run(200, lambda: story.reader.done)
    assert objections(story.simulation, story.reader) == []


@pytest.mark.parametrize("size", [1, 40])
def test_its_steps_stay_spread_over_the_workers_whatever_the_size_of_the_next_run(size):
    def most_pieces():
        stores = [node.machine._replicas.items for node in story.cluster.workers]
        return max(sum(100 in key.readers for key in items) for items in stores)

    story = Story(workers=4)
    story.world.hung.add(100)
    story.world.run(5)
    story.simulation.last_step = story.simulation.position + 1
    assert story.world.run(3, lambda: all(story.simulation.closed))
    before = most_pieces()
    run_another(story, size, 200, lambda: None)
    assert most_pieces() <= before


def test_a_failover_does_not_end_a_suspension():
    story = Story(workers=3, buffer_bytes=300)
    story.world.hung.add(200)
    story.submit(200, "total")
    assert story.world.run(2 * STUCK_S, lambda: story.cursors[200].suspended)
    for executor in [executor for node in story.cluster.workers for executor in node.executors]:
        if executor.machine.pipeline == 200:
            story.world.kill_executor(executor)
    story.world.kill(story.primary(1))
    assert not story.world.run(STUCK_S + 5, lambda: not story.cursors[200].suspended)
    story.world.hung.clear()
    assert story.world.run(5, lambda: not story.cursors[200].suspended)
