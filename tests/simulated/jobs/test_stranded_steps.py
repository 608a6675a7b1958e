"""The steps of a hung analysis that `close` had to leave `pending`, and their second copies."""

import pytest

from tailrace.client.cluster_status import degradation_of
from tailrace.protocol.wire.messages import Kind
from tests.simulated import users
from tests.simulated.invariants import Invariants
from tests.simulated.jobs.test_jobs import STUCK_S, statuses, sums_are_right, used
from tests.simulated.jobs.test_memory import PIECE_BYTES, STEP_BYTES, close_beside_a_hang, tight_story
from tests.simulated.jobs.test_neighbours import data_room
from tests.simulated.story import SIZE, Story
from tests.simulated.users import Simulation
from tests.simulated.world import both_ways


def copies_by_piece(story):
    keys = [key for node in story.cluster.live_workers() for key in node.machine._replicas.items]
    return {keys.count(key) for key in keys if key.kind is Kind.PIECE and 100 in key.readers}


def start_next_run(story, analysis, size=SIZE):
    simulation = Simulation(story.world, size, 1.0, 4 * PIECE_BYTES, name="next")
    assert story.world.run(STUCK_S, lambda: all(node.machine.session for node in simulation.nodes))
    submitter = story.cluster.submit(300, size, (analysis,))
    assert story.world.run(3, lambda: submitter.done) and not submitter.refusal
    simulation.start()
    story.world.run(10)
    return story.cluster.read(300, (analysis,))[0]


def assert_all_are_analysed(story):
    pending = story.simulation.closed[1].undelivered
    story.world.run(10)
    story.world.hung.clear()
    assert story.world.run(20, lambda: story.reader.done)
    assert pending and set(pending) <= set(used(story.reader))
    assert "lost" not in statuses(story.reader) and sums_are_right(story.reader)


@pytest.mark.parametrize(("workers", "steps"), [(3, 4.2), (5, 3.2), (5, 5.2)])
@pytest.mark.parametrize("next_size", [0, 2, SIZE])
def test_they_outlive_a_crash_in_the_room_that_is_kept_back(workers, steps, next_size):
    with tight_story(steps, workers) as story:
        close_beside_a_hang(story)
        story.world.run(3)
        if next_size:
            start_next_run(story, "corner", next_size)
        story.world.kill(story.primary(1))
        assert_all_are_analysed(story)


@pytest.mark.parametrize(("workers", "steps"), [(3, 4.2), (5, 3.2)])
def test_they_outlive_a_crash_just_as_close_returns(workers, steps):
    with tight_story(steps, workers) as story:
        story.world.kill(close_beside_a_hang(story))
        assert_all_are_analysed(story)


@pytest.mark.parametrize("rank", [0, 1])
@pytest.mark.parametrize("after_s", [0, 0.002, 0.005, 0.01, 0.02, 0.05])
@pytest.mark.parametrize("is_silent", [False, True])
def test_they_outlive_a_crash_while_the_ranks_close(rank, after_s, is_silent):
    with tight_story(4.2) as story:
        world, simulation = story.world, story.simulation
        world.hung.add(100)
        world.run(STUCK_S + 5)
        simulation.last_step = simulation.position + 1
        assert world.run(5, lambda: story.cursors[100].suspended)
        world.run(after_s)
        world.kill(worker := story.primary(rank), silently=is_silent)
        assert world.run(20, lambda: all(simulation.closed))
        world.reboot(worker)
        assert_all_are_analysed(story)


def test_close_leaves_them_pending_without_a_scheduler_to_find_room():
    with tight_story(5.2) as story:
        world, simulation = story.world, story.simulation
        world.hung.add(200)
        story.submit(200, "total")
        assert world.run(2 * STUCK_S, lambda: story.cursors[200].suspended)
        world.kill(story.cluster.scheduler)
        world.run(5)
        simulation.last_step = simulation.position + 1
        assert world.run(12, lambda: all(simulation.closed))
        assert simulation.closed[1].undelivered


def test_they_are_copied_again_once_a_lost_worker_is_replaced():
    with tight_story(3.2, workers=3) as story:
        close_beside_a_hang(story)
        for _ in range(3):
            story.world.run(5)
            story.world.kill(story.primary(1))
            story.world.run(5)
            story.cluster.add_worker()
        assert_all_are_analysed(story)


def test_the_next_run_takes_their_room_only_for_as_long_as_it_needs_it():
    with tight_story(3.2) as story:
        close_beside_a_hang(story)
        story.world.run(3)
        assert copies_by_piece(story) == {2}
        following = start_next_run(story, "total", 2 * SIZE)
        story.world.run(5)
        assert statuses(following) == {"ok"}
        assert 1 in copies_by_piece(story)
        story.cancel(300)
        story.world.run(3)
        assert copies_by_piece(story) == {2}
        story.world.kill(story.primary(1))
        assert_all_are_analysed(story)


def test_a_lag_that_only_they_need_is_copied_again_once_the_next_run_leaves_it_room():
    with tight_story(6.27, analysis="climb") as story:
        story.submit(200, "total")
        story.world.hung.add(100)
        story.world.run(STUCK_S)
        close_beside_a_hang(story)
        lag = story.cursors[100].leased[0]
        assert lag not in story.scheduler.registry.admission.run_state.schedule.unreplicated
        start_next_run(story, "climb", 2 * SIZE)
        assert copies_by_piece(story) == {1}
        story.cancel(300)
        story.world.run(3)
        assert copies_by_piece(story) == {2}
        story.world.kill(story.primary(1))
        story.world.run(10)
        story.world.hung.clear()
        assert story.world.run(20, lambda: story.reader.done)
        assert "lost" not in statuses(story.reader)


def test_they_are_copied_once_more_workers_have_come():
    with tight_story(3.2) as story:
        close_beside_a_hang(story)
        start_next_run(story, "total", 2 * SIZE)
        assert 1 in copies_by_piece(story)
        for _ in range(3):
            story.cluster.add_worker()
        story.world.run(10)
        assert copies_by_piece(story) == {2}
        story.world.kill(story.primary(1))
        assert_all_are_analysed(story)


@pytest.mark.parametrize("has_next_run", [False, True])
@pytest.mark.usefixtures("without_spare_cover")
def test_an_analysis_that_has_woken_still_waits_for_a_silent_worker_with_an_only_copy(has_next_run):
    with tight_story(5.2) as story:
        world = story.world
        close_beside_a_hang(story)
        if has_next_run:
            start_next_run(story, "total")
        world.pipeline_task_s[100] = 0.3
        world.hung.clear()
        assert world.run(20, lambda: not story.cursors[100].suspended)
        assert 1 in copies_by_piece(story)
        holder = story.primary(1)
        holder.paused = True
        world.run(10)
        world.resume(holder)
        assert_all_are_analysed(story)


@pytest.mark.usefixtures("without_spare_cover")
def test_an_only_copy_is_waited_for_on_a_worker_that_reaches_the_scheduler_and_no_peer():
    with tight_story(3.2) as story:
        close_beside_a_hang(story)
        start_next_run(story, "corner")
        world, holder = story.world, story.primary(1)
        cuts = both_ways([holder], set(story.cluster.workers) - {holder})
        world.cuts |= cuts
        assert world.run(20, lambda: story.scheduler.placement.benched)
        world.run(5)
        world.heal(cuts)
        assert world.run(120, story.cluster.is_repaired)
        assert_all_are_analysed(story)


@pytest.mark.xfail(strict=True, reason="bug 1301")
def test_no_worker_overfills_if_ranks_move_while_the_next_run_goes_without_cover():
    with users.rows_by_rank(PIECE_BYTES // 8), data_room(6.3 * STEP_BYTES):
        story = Story(3, "tail", period_s=1.0, buffer_bytes=4 * PIECE_BYTES + 100)
        invariants = Invariants(story.cluster, story.simulation, storm=False)
        close_beside_a_hang(story)
        start_next_run(story, "climb")
        (worker := story.primary(0)).paused = True
        story.world.run(5)
        story.world.resume(worker)
        story.world.run(10)
    assert invariants.violations == []


@pytest.mark.usefixtures("without_spare_cover")
def test_the_status_is_degraded_while_they_have_one_copy():
    with tight_story(3.2) as story:
        close_beside_a_hang(story)
        story.world.run(3)
        copies, scheduler = copies_by_piece(story), story.scheduler
        degradation = degradation_of(scheduler.placement, scheduler.registry.admission.run_state)
    assert degradation or 1 not in copies
