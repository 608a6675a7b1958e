"""A worker that cannot load a job fails that job's steps, and goes on working for the others."""

import pytest

from tests.checker.records import Excuses
from tests.simulated.story import SIZE, Story


def add_unfit(story, count, pipeline):
    for _ in range(count):
        story.cluster.add_worker()
        story.world.unfit.add((story.cluster.workers[-1].name, pipeline))


def latest(reader):
    return reader.reading.results[-1]


@pytest.mark.parametrize("priority", [1, 0, -1])
@pytest.mark.parametrize("fault", ["", "worker", "scheduler"])
def test_a_missing_module_fails_its_job_alone_until_it_is_installed(fault, priority):
    story = Story()
    needy = story.submit(200, "chunked", priority=priority)
    needy.reading.priority = priority
    add_unfit(story, 2, 200)
    story.world.run(10)
    assert {got.status for got in story.results} == {"ok"}
    if fault == "worker":
        story.world.kill(story.cluster.workers[0])
    elif fault == "scheduler":
        story.world.kill(story.cluster.scheduler)
        story.cluster.restart_scheduler()
    story.world.run(20)
    placement = story.cluster.scheduler.machine.placement
    assert not placement.benched and len(set(placement.primaries)) == len(placement.members)
    assert latest(needy).status == "failed"
    story.world.unfit.clear()
    assert story.world.run(15, lambda: latest(needy).status == "ok")
    assert story.cluster.scheduler.machine.placement.epoch == placement.epoch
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
    assert not story.scheduler.placement.benched
    assert story.finish() == []


def test_a_job_whose_submit_has_returned_starts_although_a_joiner_cannot_load_it():
    story = Story(period_s=35, holds_gil=True)
    story.world.run(3)
    needy = story.submit(200, "total")
    add_unfit(story, 1, 200)
    assert story.world.run(200, lambda: "failed" in {got.status for got in needy.reading.results})
    story.world.unfit.clear()
    assert story.world.run(200, lambda: latest(needy).status == "ok")
