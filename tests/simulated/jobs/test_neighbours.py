"""Stories in which one job, or a planned change, could hurt another."""

import random
from unittest import mock

import pytest

from tailrace.protocol.control import memory
from tailrace.protocol.wire import messages as m
from tailrace.worker.storage.replicas import Replicas
from tests.simulated.jobs.test_jobs import STUCK_S, used
from tests.simulated.scenario import MACHINE_BYTES, Cluster
from tests.simulated.story import SIZE, Story
from tests.simulated.users import Simulation
from tests.simulated.world import World


def data_room(size_bytes):
    return mock.patch.object(memory, "DATA_SHARE", size_bytes / MACHINE_BYTES)


@pytest.mark.parametrize("priority", [0, 1])
def test_a_job_has_room_beside_one_that_hung_while_it_was_alone(priority):
    with data_room(1000):
        story = Story()
        story.world.hung.add(100)
        story.world.run(STUCK_S + 10)
        new = story.submit(200, "total", priority=priority)
        story.world.run(2 * STUCK_S)
    assert used(new)


def test_the_others_have_room_however_many_analyses_hang():
    with data_room(1000):
        story = Story()
        story.submit(200, "total"), story.submit(300, "total")
        for pipeline in (200, 300):
            story.world.hung.add(pipeline)
            story.world.run(STUCK_S + 15)
            assert story.cursors[pipeline].suspended
        since = story.simulation.position
        story.world.run(STUCK_S)
    assert used(story.reader, since)


def test_no_tile_of_a_replaced_job_is_sent_from_its_end_on():
    story, sent = Story(), []
    story.world.hung.add(100)
    story.world.run(1)
    story.submit(200, "corner", replaces=100)
    story.world.trace = lambda now, end, item: sent.append(item[0] if isinstance(item, tuple) else None)
    story.world.run(60)
    end = story.cursors[100].end
    late = {
        c.key.step for c in sent if isinstance(c, m.ItemCopy) and 100 in c.key.readers and c.key.step >= end
    }
    fed = {c.step for c in sent if type(c).__name__ == "Arrived" and c.rank == 1 and c.step >= end}
    assert (len(late), len(fed)) == (0, 0)


@pytest.mark.parametrize(("number", "joining"), [(3, 1), (0, 2)])
def test_a_reset_control_link_and_a_planned_move_do_not_end_a_rank_that_holds_the_gil(number, joining):
    story = Story(workers=2, period_s=35, holds_gil=True)
    story.world.run(3)
    rank, primary = story.simulation.nodes[number], story.primary(number)
    for end in [end for end in primary.ends.values() if end.other.node is rank]:
        story.world.reset(end)
    for _ in range(joining):
        story.cluster.add_worker()
    story.world.run(100)
    assert not story.aborted


def alert_story(buffer_bytes):
    story = Story(workers=3, analysis="corner", buffer_bytes=buffer_bytes, holds_gil=True, period_s=1.0)
    story.world.pipeline_task_s[100] = 0.1
    story.world.run(5)
    return story


@pytest.mark.parametrize("buffer_bytes", [80, 150])
def test_a_lower_job_is_refused_if_it_would_leave_a_higher_one_too_few_buffers(buffer_bytes):
    story = alert_story(buffer_bytes)
    submitter = story.cluster.submit(200, SIZE, ("total",), priority=-1)
    assert story.world.run(5, lambda: submitter.done)
    assert "buffer_bytes" in submitter.refusal


@pytest.mark.parametrize("buffer_bytes", [80, 150])
def test_a_higher_job_starts_though_an_earlier_one_leaves_it_few_buffers(buffer_bytes):
    story = Story(workers=3, buffer_bytes=buffer_bytes, holds_gil=True, period_s=1.0)
    higher = story.submit(200, "corner", priority=1)
    story.world.run(30)
    results = higher.reading.results
    assert len(results) > 22 and {got.status for got in results} == {"ok"}


@pytest.mark.parametrize("hangs", [False, True])
@pytest.mark.parametrize("buffer_bytes", [300, 400])
def test_a_lower_job_leaves_a_higher_one_its_buffers(buffer_bytes, hangs):
    story = alert_story(buffer_bytes)
    since = story.simulation.position
    if hangs:
        story.world.hung.add(200)
    story.submit(200, "total", priority=-1)
    story.world.run(60)
    assert [got.step for got in story.results if got.status != "ok" and got.step >= since] == []


def test_a_lower_job_starts_at_once_beside_a_suspended_one():
    story = Story()
    story.world.hung.add(200)
    story.submit(200, "corner")
    assert story.world.run(2 * STUCK_S, lambda: story.cursors[200].suspended)
    story.world.run(5)
    submitted_at, lower = story.simulation.position, story.submit(300, "corner", priority=-1)
    assert story.world.run(20, lambda: used(lower))
    assert used(lower)[0] <= submitted_at + 3


def test_looking_for_losses_goes_through_a_backlog_once():
    size, world = 64, World(random.Random(0), delay_s=0.0005, task_s=0.001)
    cluster, simulation = (
        Cluster(world, 4),
        Simulation(world, size, period_s=0.5, spread=0.05, buffer_bytes=300),
    )
    submitters = [cluster.submit(100, size, ("corner",)), cluster.submit(200, size, ("total",), priority=-1)]
    assert world.run(20, lambda: all(submitter.done for submitter in submitters))
    world.hung.add(200)
    simulation.start()
    world.run(10)
    store = cluster.workers[1].machine
    with mock.patch.object(
        Replicas, "pieces_coming", autospec=True, side_effect=Replicas.pieces_coming
    ) as scan:
        store.pipelines.drivers[200].report_losses(store._ranks.can_all_supply)
    assert scan.call_count == 1
