"""A worker that cannot load a job gives up its work. The job's steps fail only if no other can take it."""

import pytest

from tailrace.protocol.control.step_timings import LINK, Timing
from tests.checker.records import Excuses
from tests.simulated.gauges import keep_measuring
from tests.simulated.story import SIZE, Story


def add_unfit(story, count, pipeline):
    for _ in range(count):
        story.cluster.add_worker()
        story.world.unfit.add((story.cluster.workers[-1].name, pipeline))


def time_steps(story):
    """A relieved worker is tried again only once all workers have timed some steps."""
    keep_measuring(
        story.world, story.cluster.live_workers, lambda _, view: {LINK: Timing(view.me, 1, 1, 0, 0)}
    )


def latest(reader):
    return reader.reading.results[-1]


@pytest.mark.parametrize("priority", [1, 0, -1])
@pytest.mark.parametrize("fault", ["", "worker", "scheduler"])
def test_a_module_that_no_worker_has_fails_its_job_alone_until_it_is_installed(fault, priority):
    story = Story()
    needy = story.submit(200, "chunked", priority=priority)
    needy.reading.priority = priority
    add_unfit(story, 3, 200)
    story.world.run(4)
    for node in story.cluster.workers[:2]:
        story.cluster.retire(node)
    story.world.run(10)
    assert {got.status for got in story.results} == {"ok"}
    if fault == "worker":
        story.world.kill(story.cluster.workers[-1])
    elif fault == "scheduler":
        story.world.kill(story.cluster.scheduler)
        story.cluster.restart_scheduler()
    story.world.run(20)
    placement = story.cluster.scheduler.machine.placement
    assert not placement.benched and len(set(placement.primaries)) == len(placement.members)
    assert latest(needy).status == "failed"
    story.world.unfit.clear()
    assert story.world.run(15, lambda: latest(needy).status == "ok")
    assert story.cluster.scheduler.machine.placement.epoch <= placement.epoch + 1
    time_steps(story)
    assert story.world.run(100, lambda: len(working(story)) == len(placement.members))
    assert story.finish(needy, excuses=Excuses(failed=frozenset(["chunked"]))) == []


def test_workers_hand_over_to_those_that_cannot_load_one_of_the_jobs():
    story = Story()
    needy = story.submit(200, "total", priority=-1)
    old = list(story.cluster.workers)
    add_unfit(story, 2, 200)
    story.world.run(4)
    for node in old:
        story.cluster.retire(node)
    assert story.world.run(10, lambda: not any(node.alive for node in old))
    assert story.finish() == []
    assert latest(needy).status == "failed"


def test_a_new_job_that_some_worker_cannot_load_is_refused():
    story = Story()
    story.world.unfit.add(("worker0", 200))
    submitter = story.cluster.submit(200, SIZE, ("total",))
    assert story.world.run(5, lambda: submitter.done)
    assert "halden" in submitter.refusal
    story.world.run(3)
    assert not story.scheduler.placement.benched and len(working(story)) == 2
    assert story.finish() == []


def test_a_job_whose_submit_has_returned_starts_although_a_joiner_cannot_load_it():
    story = Story(period_s=35, holds_gil=True)
    story.world.run(3)
    needy = story.submit(200, "total")
    add_unfit(story, 1, 200)
    assert story.world.run(200, lambda: "ok" in statuses(needy))
    story.world.unfit.clear()
    time_steps(story)
    assert story.world.run(400, lambda: len(working(story)) == 3)
    position = story.simulation.position
    assert story.world.run(200, lambda: latest(needy).step > position and latest(needy).status == "ok")
    assert "failed" not in statuses(needy)


def working(story):
    return set(story.cluster.scheduler.machine.placement.primaries)


def test_a_worker_gets_work_once_its_missing_module_is_installed():
    time_steps(story := Story())
    add_unfit(story, 1, 100)
    story.world.run(100)
    assert len(working(story)) == 2
    story.world.unfit.clear()
    story.world.run(50)
    assert len(working(story)) == 3
    assert story.finish() == []


@pytest.mark.parametrize(
    "lacks_module",
    [
        False,
        pytest.param(True, marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 982")),
    ],
)
def test_a_joiner_works_for_a_higher_job_whether_or_not_it_can_load_a_lower_one(lacks_module):
    story = Story()
    story.submit(200, "total", priority=-1)
    if lacks_module:
        add_unfit(story, 1, 200)
    else:
        story.cluster.add_worker()
    story.world.run(20)
    assert len(working(story)) == 3


def statuses(reader):
    return {got.status for got in reader.reading.results}


@pytest.mark.parametrize("priority", [1, -1])
@pytest.mark.parametrize("crashes", [False, True])
def test_no_number_of_joiners_without_a_module_fails_a_step(crashes, priority):
    story = Story()
    reader = story.submit(200, "total", priority=priority)
    add_unfit(story, 8, 200)
    story.world.run(10)
    if crashes:
        story.world.kill(story.cluster.workers[0])
    story.world.run(60)
    assert story.finish() == []
    assert "ok" in statuses(reader) <= {"ok", "skipped"}


def test_a_job_that_no_worker_can_load_fails_no_other():
    story = Story()
    story.submit(200, "total")
    old = list(story.cluster.workers)
    add_unfit(story, 3, 200)
    story.world.unfit.add(("worker2", 100))
    story.world.run(4)
    for node in old:
        story.cluster.retire(node)
    story.world.run(30)
    assert story.finish() == []


@pytest.mark.parametrize("workers", [5, 6, 7])
def test_a_lower_job_fails_no_step_while_one_of_the_workers_that_it_started_beside_can_load_it(workers):
    story = Story(workers=workers)
    reader = story.submit(200, "corner", priority=-1)
    idle = [node for node in story.cluster.workers if 200 not in node.machine.pipelines.drivers]
    story.world.unfit |= {(node.name, 200) for node in idle}
    story.world.kill(story.primary(0))
    story.world.run(20)
    assert "ok" in statuses(reader) <= {"ok", "skipped"}


def test_a_worker_that_is_unfit_as_the_scheduler_is_replaced_tells_the_next():
    story = Story()
    add_unfit(story, 1, 100)
    joiner = story.cluster.workers[-1].machine
    assert story.world.run(5, lambda: joiner.pipelines.summary(set()).load_errors)
    story.world.kill(story.cluster.scheduler)
    story.cluster.restart_scheduler()
    story.world.run(10)
    assert story.finish() == []
