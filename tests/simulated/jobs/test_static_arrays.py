"""A new job that has to wait for the room that another job's backlog takes."""

import pytest

from tailrace.protocol.arrays.assembly import assemble
from tailrace.scheduler.flow.rate import AHEAD_S
from tailrace.scheduler.placement import demand
from tests.simulated import users
from tests.simulated.jobs.test_jobs import statuses
from tests.simulated.jobs.test_memory import refusal_of
from tests.simulated.jobs.test_neighbours import data_room
from tests.simulated.story import SIZE, Story

STEP_BYTES = 32_000


@pytest.fixture
def story(monkeypatch, room_steps):
    """A job of priority 0 has just hung, and has borrowed most of the memory that floats."""
    monkeypatch.setattr(demand, "LIGHT_STATE_BYTES", 1000)
    with users.rows_by_rank(STEP_BYTES // SIZE // 8), users.in_floats(), data_room(room_steps * STEP_BYTES):
        story = Story(buffer_bytes=3 * STEP_BYTES)
        story.world.hung.add(100)
        story.world.run(2)
        yield story


def submit_with_mesh(story, needs, priority):
    layouts = assemble(users.declarations(SIZE))
    x, mesh = (users.source("", layouts[name]) for name in ("x", "mesh"))
    value = x.max(axis=1) if needs == "summaries" else x[:, 0]
    spec = users.compile_job("", {"peak": value + 0 * mesh.sum()}, None)
    story.world.start("newcomer", users.Submitter(story.world, 300, spec, priority))
    story.world.run(2)
    return story.cluster.read(300, ("peak",))[0]


@pytest.mark.parametrize(("needs", "room_steps"), [("summaries", 4.5), ("elements", 4.5)])
@pytest.mark.parametrize("priority", [1, 2])
def test_its_wait_costs_an_alert_no_step(story, priority, needs):
    alert = story.submit(200, "peak", priority=1)
    newcomer = submit_with_mesh(story, needs, priority)
    story.world.run(10)
    assert (statuses(alert), statuses(newcomer)) == ({"ok"}, set())
    story.world.hung.clear()
    # A job that reads more than the alert starts after the steps that were promised to the alert.
    assert story.world.run(5 + AHEAD_S * (needs == "elements"), lambda: "ok" in statuses(newcomer))
    assert statuses(alert) == {"ok"}


@pytest.mark.parametrize("room_steps", [9.5])
def test_an_equal_job_that_has_no_room_for_its_steps_costs_an_alert_none(story):
    alert = story.submit(200, "peak", priority=1)
    assert refusal_of(story, 300, "total", priority=1).endswith("Cancel '100'.")
    story.world.run(10)
    assert statuses(alert) == {"ok"}
