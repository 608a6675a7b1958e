"""A backlog beside large results whose size nobody has declared."""

import dask
import numpy as np
import pytest

from tailrace.protocol.arrays.assembly import assemble
from tailrace.protocol.control import memory
from tailrace.scheduler.placement.demand import RESERVED_STEPS
from tailrace.worker.results import store
from tests.simulated import users
from tests.simulated.jobs.test_jobs import STUCK_S, statuses, used
from tests.simulated.story import SIZE, Story

STEP_BYTES = 32_000
DATA_BYTES = 40 * STEP_BYTES
PICTURES = 200


@pytest.fixture
def story(monkeypatch, request):
    """Each of the two workers has room for 40 steps, and none for results. A parameter is `buffer_bytes`."""
    task_bytes = 1 << 30
    shares = memory.Shares(DATA_BYTES, task_bytes, 1, DATA_BYTES + task_bytes)
    monkeypatch.setattr(memory, "divide", lambda limit: shares)
    monkeypatch.setattr(store, "REPORTED_BYTES", 1000)
    with users.rows_by_rank(STEP_BYTES // SIZE // 8):
        yield Story(buffer_bytes=getattr(request, "param", None))


def submit_pictures(story, steps, priority=0):
    """Each result is as large as this many steps."""
    x = users.source("", assemble(users.declarations(SIZE))["x"])
    picture = x[:, :1].map(dask.delayed(lambda x: np.full(steps * STEP_BYTES // 8, x[0])))
    spec = users.compile_job("", {"picture": picture}, None)
    story.world.start("pictures", users.Submitter(story.world, PICTURES, spec, priority))
    story.world.run(3)
    assert story.cursors[PICTURES].watermark.step > story.cursors[PICTURES].first


def backlog(story):
    """How many steps a hanging analysis is sent."""
    story.world.hung.add(100)
    story.world.run(STUCK_S - 1)
    return len(story.cursors[100].leased)


@pytest.mark.parametrize("loses_scheduler", [False, True])
def test_a_backlog_leaves_room_for_a_latest_result_and_the_next(story, loses_scheduler):
    submit_pictures(story, 10)
    if loses_scheduler:
        story.world.kill(story.cluster.scheduler)
        story.cluster.restart_scheduler()
        story.scheduler = story.cluster.scheduler.machine
        story.world.run(5)
    assert 10 < backlog(story) <= 40 - 2 * 10


def test_a_backlog_leaves_room_for_the_latest_result_of_the_job_that_stopped_last(story):
    submit_pictures(story, 25)
    story.cancel(PICTURES)
    story.world.run(1)
    assert 10 < backlog(story) <= 40 - 25


def test_the_room_comes_back_once_the_results_are_gone(story):
    submit_pictures(story, 25)
    story.submit(300, "total")
    story.cancel(PICTURES), story.cancel(300)
    story.world.run(1)
    assert backlog(story) > 40 - 25


@pytest.mark.parametrize("story", [4 * STEP_BYTES // SIZE + 100], indirect=True)
def test_results_that_leave_no_room_cost_no_priority_a_step_while_it_keeps_up(story):
    lower = [story.submit(300, "total", priority=-1), story.submit(400, "total", priority=-2)]
    submit_pictures(story, 30)
    since = story.simulation.position
    story.world.run(10)
    assert [statuses(reader, since) for reader in (story.reader, *lower)] == [{"ok"}] * 3


def test_the_steps_that_a_hung_analysis_had_before_the_results_came_starve_no_other(story):
    backlog(story)
    submitted = story.submit(300, "total")
    story.world.run(STUCK_S)
    submit_pictures(story, 15)
    story.world.run(STUCK_S)
    since = story.simulation.position
    story.world.run(5)
    assert used(submitted, since)


@pytest.mark.parametrize("story", [4 * STEP_BYTES // SIZE + 100], indirect=True)
def test_a_lower_backlog_that_has_to_shrink_costs_no_higher_priority_a_step(story, monkeypatch):
    shares = memory.divide(None)._replace(data_bytes=2 * DATA_BYTES, common_bytes=1 << 31)
    monkeypatch.setattr(memory, "divide", lambda limit: shares)
    middle = story.submit(300, "total", priority=-1)
    story.world.pipeline_task_s[400] = 1
    story.submit(400, "total", priority=-2)
    assert story.world.run(30, lambda: len(story.cursors[400].leased) > 30)
    since = story.simulation.position
    submit_pictures(story, 40)
    story.world.run(10)
    assert [statuses(reader, since) for reader in (story.reader, middle)] == [{"ok"}] * 2


@pytest.mark.parametrize("story", [4 * STEP_BYTES // SIZE + 100], indirect=True)
def test_the_backlog_of_a_lower_priority_leaves_room_for_results_too(story):
    submit_pictures(story, 10)
    story.world.pipeline_task_s[400] = 1
    story.submit(400, "total", priority=-1)
    story.world.run(10)
    floating = 40 - 2 * 10 - 2 * RESERVED_STEPS
    assert len(story.cursors[400].leased) == pytest.approx(RESERVED_STEPS + floating / 2, abs=1)
