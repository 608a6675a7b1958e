"""A lower job's memory must not cost a higher job its steps, nor a worker its limit."""

from unittest import mock

import pytest

from tailrace.graph import compile_job, source
from tailrace.protocol.arrays.assembly import assemble
from tailrace.protocol.control import memory
from tailrace.protocol.state.legs import NO_LEG
from tests.simulated import users
from tests.simulated.jobs.test_jobs import used
from tests.simulated.scenario import MACHINE_BYTES
from tests.simulated.story import Story

ROOM_BYTES = 1000


@pytest.fixture(autouse=True)
def little_memory_and_more_analyses():
    usual = users.job_spec

    def job_spec(size, names):
        x = source(NO_LEG, assemble(users.declarations(size))["x"])
        more = {"sliver": x[:, 1:2].sum(axis=1), "long lag": (x * x.lag(9)).sum(axis=1)}
        return compile_job("", {names[0]: more[names[0]]}, None) if names[0] in more else usual(size, names)

    with (
        mock.patch.object(users, "job_spec", job_spec),
        mock.patch.object(memory, "DATA_SHARE", ROOM_BYTES / MACHINE_BYTES),
    ):
        yield


def test_the_small_tiles_of_an_earlier_backlog_are_not_charged_as_a_newcomers_large_ones():
    story = Story(analysis="sliver")
    story.world.hung.add(100)
    story.world.run(30)
    held = max(sum(len(i.payload) for i in n.machine._replicas.items.values()) for n in story.cluster.workers)
    higher = story.submit(200, "total", priority=1)
    story.world.run(60)
    assert used(higher), f"{held} of {ROOM_BYTES} bytes are in use"


def test_a_lower_job_is_refused_if_its_lag_would_take_the_higher_ones_credits():
    story = Story()
    story.world.pipeline_task_s[100] = 0.04
    submitter = story.cluster.submit(200, 4, ("long lag",), priority=-1)
    assert story.world.run(20, lambda: submitter.done)
    assert "a job of a higher priority" in submitter.refusal
    story.world.run(40)
    assert [got.reason for got in story.results if got.status != "ok"] == []


def test_a_higher_job_gets_its_steps_beside_the_lag_of_an_earlier_one(monkeypatch):
    monkeypatch.setattr(memory, "DATA_SHARE", 1500 / MACHINE_BYTES)  # They reserve 15 steps of 96 bytes.
    story = Story(analysis="long lag")
    higher = story.submit(200, "total", priority=1)
    story.world.run(20)
    assert len(used(higher)) == len(higher.reading.results) > 80


@pytest.mark.parametrize("trouble", ["none", "the job is forgotten", "no run state follows"])
def test_a_new_scheduler_prices_a_backlog_by_the_jobs_that_it_was_cut_for(monkeypatch, trouble):
    """The hung job holds the whole pieces that it shared with a job since cancelled."""
    if trouble == "the job is forgotten":  # A closed stream or a peek is forgotten at once.
        monkeypatch.setattr("tailrace.scheduler.jobs.registry.RETAINED_JOBS", 0)
    monkeypatch.setattr(memory, "DATA_SHARE", 0.9)
    story = Story(analysis="total")
    story.submit(200, "sliver")
    story.world.hung.add(200)
    story.world.run(3)
    if trouble == "no run state follows":
        monkeypatch.setattr(story.scheduler.registry.admission, "publish", lambda now: None)
    story.cancel(100)
    story.simulation.halted = set(range(4))
    story.world.run(3)

    def booked_bytes():
        admission = story.cluster.scheduler.machine.registry.admission
        return sum(sizes.sum() for sizes in admission.ledger.backlog(admission.run_state))

    items = {key: item for n in story.cluster.workers for key, item in n.machine._replicas.items.items()}
    held_bytes = sum(len(item.payload) for key, item in items.items() if 200 in key.readers)
    for _ in range(2):
        story.world.kill(story.cluster.scheduler)
        story.cluster.restart_scheduler()
        assert story.world.run(20, story.cluster.is_repaired)
        assert booked_bytes() >= held_bytes > 96
