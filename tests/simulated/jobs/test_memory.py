"""Stories on workers that have no room for a second copy of each step."""

import dataclasses
from contextlib import contextmanager
from itertools import pairwise

import pytest
from msgspec.structs import replace

from tailrace.protocol.control.placement import Watermark
from tailrace.protocol.control.run_state import Schedule
from tailrace.scheduler.flow.credit import Credit
from tailrace.scheduler.jobs import drain
from tailrace.scheduler.placement import memory_plan
from tests.checker.judge import judge
from tests.checker.records import Excuses, Record
from tests.simulated import users
from tests.simulated.invariants import Invariants
from tests.simulated.jobs.test_jobs import STUCK_S, statuses, sums_are_right, used
from tests.simulated.jobs.test_neighbours import data_room
from tests.simulated.scenario import MACHINE_BYTES
from tests.simulated.story import SIZE, Story
from tests.simulated.users import Simulation

PIECE_BYTES = 8000
STEP_BYTES = SIZE * PIECE_BYTES // 4 + PIECE_BYTES
"""What a step is charged on each of five workers, with cover for the loss of one."""


class StarvedError(AssertionError):
    """A healthy analysis has skipped steps beside a hung one."""


@contextmanager
def tight_story(steps, workers=5, buffers=4, **options):
    """The workers have room for one copy of this many steps."""
    with users.rows_by_rank(PIECE_BYTES // 8), data_room(steps * STEP_BYTES):
        story = Story(workers, period_s=1.0, buffer_bytes=buffers * PIECE_BYTES + 100, **options)
        invariants = Invariants(story.cluster, story.simulation, storm=False)
        assert story.scheduler.registry.admission.budget.is_lean
        yield story
        assert invariants.violations == []


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_no_step_is_skipped_through_the_loss_of_a_worker(fault):
    with tight_story(5.2) as story:
        if fault == "kill":
            story.world.kill(story.primary(1))
        else:
            story.primary(1).paused = True
        story.world.run(20)
        assert story.finish() == []
        assert statuses(story.reader) == {"ok"}


def test_a_job_that_only_just_fits_goes_on_after_a_loss_and_has_its_cover_back_with_a_new_worker():
    with tight_story(1.05) as story:
        story.world.kill(story.primary(1))
        story.world.run(10)
        since = story.simulation.position
        story.world.run(10)
        assert statuses(story.reader, since) == {"ok"}
        assert not story.scheduler.registry.admission.run_state.is_covered
        story.cluster.add_worker()
        assert story.world.run(10, lambda: story.scheduler.registry.admission.run_state.is_covered)


def test_ranks_that_hold_the_gil_skip_nothing_with_room_for_one_step():
    with tight_story(1.05, holds_gil=True) as story:
        story.world.run(20)
        assert story.finish() == []
        assert statuses(story.reader) == {"ok"}


@pytest.mark.usefixtures("as_if_large")
def test_ranks_that_hold_the_gil_skip_nothing_beside_a_suspended_analysis():
    with tight_story(5.2, holds_gil=True) as story:
        story.world.hung.add(200)
        story.submit(200, "total")
        assert goes_on(story, story.reader)


@pytest.mark.parametrize("waits", [False, True])
def test_a_hung_lower_job_gets_a_step_and_costs_the_higher_one_none(waits):
    with tight_story(5.2, waits=waits) as story:
        story.world.hung.add(200)
        lower = story.submit(200, "total", priority=-1)
        story.world.run(3 * STUCK_S)
        assert statuses(story.reader) == {"ok"}
        story.world.hung.clear()
        story.world.run(10)
        assert len(used(lower)) > 2
        assert sums_are_right(lower)


def test_the_others_go_on_beside_a_suspended_equal_and_close_does_not_wait_for_it():
    with tight_story(5.2) as story:
        story.world.hung.add(200)
        hung = story.submit(200, "total")
        assert story.world.run(2 * STUCK_S, lambda: story.cursors[200].suspended)
        kept, since = story.cursors[200].leased, story.simulation.position + 2
        story.world.run(20)
        assert statuses(story.reader, since) == {"ok"}
        story.simulation.last_step = story.simulation.position + 1
        assert story.world.run(8, lambda: all(story.simulation.closed))
        assert max(closed.took_s for closed in story.simulation.closed) < 1
        story.world.hung.clear()
        assert story.world.run(20, lambda: hung.done)
        assert used(hung) == kept


def test_ranks_that_close_with_a_backlog_hand_over_what_fits_and_wait_for_the_rest():
    with tight_story(5.2) as story:
        story.world.pipeline_task_s[100] = 1.5
        story.world.run(30)
        assert story.finish() == []
        assert "skipped" in statuses(story.reader)


@pytest.mark.parametrize("trouble", ["hangs", "is slow"])
def test_a_higher_job_gets_its_steps_beside_the_backlog_of_the_job_that_it_displaces(trouble):
    with tight_story(5.2) as story:
        story.submit(200, "total", replaces=100)
        story.world.run(5)
        if trouble == "hangs":
            story.world.hung.add(200)
        else:
            story.world.pipeline_task_s[200] = 3
        story.world.run(8)
        higher = story.submit(300, "total", priority=1)
        story.world.run(30)
        assert statuses(higher) == {"ok"}


def test_a_later_job_has_room_beside_one_that_was_suspended_for_the_sake_of_a_small_one():
    with tight_story(5.2) as story:
        story.submit(200, "corner")
        story.world.hung.add(100)
        assert story.world.run(2 * STUCK_S, lambda: story.cursors[100].suspended)
        story.world.run(5)
        higher = story.submit(300, "total", priority=1)
        story.world.run(15)
        assert statuses(higher) == {"ok"}


@pytest.mark.parametrize("hung_for_s", [4, 2 * STUCK_S])
@pytest.mark.parametrize("size", [SIZE, 2])
def test_the_next_run_has_room_beside_the_steps_of_a_hung_analysis(hung_for_s, size):
    with tight_story(5.2) as story:
        world = story.world
        world.hung.add(200)
        hung = story.submit(200, "total")
        world.run(hung_for_s)
        story.simulation.last_step = story.simulation.position + 1
        assert world.run(STUCK_S + 5, lambda: all(story.simulation.closed))
        kept = story.cursors[200].leased
        simulation = Simulation(world, size, 1.0, 4 * PIECE_BYTES, name="next")
        assert world.run(STUCK_S, lambda: all(node.machine.session for node in simulation.nodes))
        submitter = story.cluster.submit(300, size, ("total",))
        assert world.run(3, lambda: submitter.done)
        assert not submitter.refusal
        (reader,) = story.cluster.read(300, ("total",))
        simulation.start()
        world.run(10)
        assert len(used(reader)) >= 8
        world.hung.clear()
        assert world.run(20, lambda: hung.done)
        assert set(used(hung)) >= set(kept)


@pytest.mark.parametrize("steps", [5.2, 6.27])
@pytest.mark.parametrize("hung_for_s", [4, 2 * STUCK_S])
@pytest.mark.usefixtures("without_spare_cover")
def test_a_hung_analysis_keeps_its_pending_steps_beside_the_next_run(steps, hung_for_s):
    with tight_story(steps) as story:
        world, hung = story.world, story.submit(200, "climb")
        world.run(10)
        world.hung.add(200)
        world.run(hung_for_s)
        story.simulation.last_step = story.simulation.position + 1
        assert world.run(STUCK_S + 5, lambda: all(story.simulation.closed))
        held, pending = story.cursors[200].uncommitted(), story.simulation.closed[0].undelivered
        simulation = Simulation(world, SIZE, 1.0, 4 * PIECE_BYTES, name="next")
        assert world.run(STUCK_S, lambda: all(node.machine.session for node in simulation.nodes))
        following = story.submit(300, "climb")
        simulation.start()
        world.run(10)
        beside_it = statuses(following, 1)
        world.hung.clear()
        assert world.run(20, lambda: hung.done)
        assert pending and set(held) | set(pending) <= set(used(hung))
        since = simulation.position + 2
        world.run(10)
        assert statuses(following, since) == {"ok"}
        assert {got.value for got in hung.reading.results if got.status == "ok"} == {
            users.cell(SIZE - 1, step) - users.cell(SIZE - 1, before) for before, step in pairwise(used(hung))
        }
    if beside_it != {"ok"}:
        raise StarvedError


@pytest.mark.xfail(strict=True, reason="bug 515", raises=StarvedError)
@pytest.mark.usefixtures("without_spare_cover")
def test_the_next_run_goes_on_beside_a_hung_analysis_on_the_least_memory():
    with tight_story(1.5) as story:
        close_beside_a_hang(story)
        simulation = Simulation(story.world, SIZE, 1.0, 4 * PIECE_BYTES, name="next")
        assert story.world.run(STUCK_S, lambda: all(node.machine.session for node in simulation.nodes))
        following = story.submit(300, "total")
        simulation.start()
        story.world.run(10)
        beside_it = statuses(following)
        story.world.hung.clear()
        assert goes_on(story, following) and "lost" not in statuses(story.reader)
    if beside_it != {"ok"}:
        raise StarvedError


@pytest.mark.usefixtures("without_spare_cover")
def test_steps_that_were_promised_beyond_the_end_leave_their_room_to_the_last_steps_second_copy():
    with tight_story(3.2) as story:
        first = story.simulation
        assert story.world.run(2, lambda: len(story.results) == first.position)
        story.world.hung.add(100)
        first.last_step = first.position + 1
        assert story.world.run(5, lambda: all(first.closed))
        assert not any(closed.undelivered for closed in first.closed)


def close_beside_a_hang(story):
    """Returns a worker that is left with the only copy of a pending step."""
    story.world.hung.add(100)
    story.world.run(10)
    story.simulation.last_step = story.simulation.position + 1
    assert story.world.run(2 * STUCK_S, lambda: all(story.simulation.closed))
    return story.primary(1)


@pytest.mark.parametrize("has_next_run", [False, True])
@pytest.mark.usefixtures("without_spare_cover")
def test_a_suspended_analysis_waits_for_a_silent_worker_that_has_the_only_copy_of_a_pending_step(
    has_next_run,
):
    with tight_story(3.2) as story:
        world, first, holder = story.world, story.simulation, close_beside_a_hang(story)
        if has_next_run:
            Simulation(world, SIZE, 1.0, 4 * PIECE_BYTES, name="next")
        world.run(3)
        holder.paused = True
        world.run(10)
        world.resume(holder)
        world.run(10)
        world.hung.clear()
        assert world.run(20, lambda: story.reader.done)
        assert first.closed[1].undelivered and set(first.closed[1].undelivered) <= set(used(story.reader))


def lost_beside_the_next_run(story):
    """Opens the next run beside the hung analysis, and lets that go on. Returns its lost steps."""
    world, first = story.world, story.simulation
    assert world.run(2 * STUCK_S, lambda: all(first.closed))
    following = Simulation(world, SIZE, 1.0, 4 * PIECE_BYTES, name="next")
    assert world.run(2 * STUCK_S, lambda: all(node.machine.session for node in following.nodes))
    world.hung.clear()
    assert world.run(20, lambda: story.reader.done)
    return [got.step for got in story.results if got.status == "lost"]


@pytest.mark.parametrize("holds_gil", [False, True])
@pytest.mark.usefixtures("without_spare_cover")
def test_a_step_does_not_make_way_after_a_rank_with_nothing_to_send_had_it_accepted(holds_gil):
    with tight_story(3.2, analysis="tail", waits=True, holds_gil=holds_gil) as story:
        first = story.simulation
        story.world.hung.add(100)
        story.world.run(10)
        first.last_step = first.position + 1
        assert lost_beside_the_next_run(story) == []
        pending = first.closed[1].undelivered
        assert pending and {first.receipts[0][step][0].status for step in pending} == {"accepted"}
        assert set(pending) <= set(used(story.reader))
        record = Record(first.logs(), [story.reader.reading])
        assert judge(record, users.models(SIZE, used(story.reader)), Excuses(undelivered=True)) == []


@pytest.mark.parametrize(("workers", "steps"), [(3, 5.1), (4, 4.4), (4, 6.2), (5, 4.1)])
@pytest.mark.usefixtures("without_spare_cover")
def test_a_step_is_saved_if_only_a_lost_scheduler_knew_of_its_second_copy(workers, steps):
    with tight_story(steps, workers) as story:
        world, first, root = story.world, story.simulation, story.primary(0)
        world.hung.add(100)
        step, first.last_step = first.position, first.position + 1
        assert world.run(3, lambda: all(len(receipts) > step for receipts in first.receipts))
        # The run state that allows the closing ranks' second copies gets no further than the root.
        root.machine._relay.pass_down = lambda message: None
        assert world.run(3, lambda: first.receipts[0][step][0].status == "accepted")
        world.kill(root)
        world.kill(story.cluster.scheduler)
        story.cluster.restart_scheduler()
        assert lost_beside_the_next_run(story) == []
        assert not any(closed.undelivered for closed in first.closed)
        assert step in used(story.reader)


def test_the_last_two_workers_copy_no_more_of_a_hung_analysis_steps_than_they_have_room_for():
    with tight_story(3.1, workers=3, waits=True) as story:
        story.world.hung.add(100)
        story.world.run(5)
        kept = story.cursors[100].leased
        story.world.kill(story.primary(1))
        story.world.run(10)
        story.world.hung.clear()
        story.world.run(20)
        assert set(used(story.reader)) > set(kept)
        assert story.finish() == []


def test_a_long_lag_goes_on_beside_the_steps_that_ranks_keep_for_a_suspended_analysis():
    with tight_story(8.6, analysis="change") as story:
        story.world.hung.add(200)
        story.submit(200, "total")
        assert story.world.run(2 * STUCK_S, lambda: story.cursors[200].suspended)
        since = story.simulation.position + 4
        story.world.run(20)
        assert statuses(story.reader, since) == {"ok"}


def test_the_others_give_up_cover_to_go_on_beside_a_suspended_analysis_after_a_loss():
    with tight_story(5.2) as story:
        admission = story.scheduler.registry.admission
        story.world.hung.add(200)
        story.submit(200, "total")
        story.world.run(2 * STUCK_S)
        assert admission.run_state.is_covered
        for rank in (1, 2):
            story.world.kill(story.primary(rank))
            story.world.run(STUCK_S + 10)
            since = story.simulation.position
            story.world.run(10)
            assert statuses(story.reader, since) == {"ok"}
        assert not admission.run_state.is_covered
        story.world.hung.clear()
        assert story.world.run(10, lambda: admission.run_state.is_covered)


def join_beside_a_backlog(workers, share):
    """Returns the violations after a worker with this share of the others' memory has joined."""
    with users.rows_by_rank(PIECE_BYTES // 8), data_room(120 * STEP_BYTES):
        story = Story(workers, buffer_bytes=80 * PIECE_BYTES, waits=True)
        invariants = Invariants(story.cluster, story.simulation, storm=False)
        story.world.hung.add(100)
        story.world.run(15)
        story.cluster.add_worker(int(share * MACHINE_BYTES))
        story.world.run(5)
        story.world.kill(story.primary(0))
        story.world.run(5)
        story.world.hung.clear()
        assert story.finish() == []
    return invariants.violations


@pytest.mark.parametrize("share", [0.24, 0.3])
def test_a_smaller_worker_that_joins_takes_no_more_of_a_backlog_than_it_has_room_for(share):
    assert join_beside_a_backlog(3, share) == []


@pytest.mark.xfail(strict=True, reason="bug 1701")
def test_a_smaller_worker_stays_within_its_limit_as_the_only_standby_for_a_backlog():
    assert join_beside_a_backlog(1, 0.5) == []


@pytest.fixture
def as_if_large(monkeypatch):
    """Giving up cover doubles the room of these few workers, but frees next to nothing on many."""
    plan = memory_plan.plan
    monkeypatch.setattr(
        memory_plan, "plan", lambda *args: dataclasses.replace(plan(*args), without_cover=None)
    )


def refusal_of(story, job, analysis, **options):
    submitter = story.cluster.submit(job, SIZE, (analysis,), **options)
    assert story.world.run(20, lambda: submitter.done)
    return submitter.refusal


def goes_on(story, reader):
    """Whether the reader's analysis gets every step, once a hung one has had the time to be suspended."""
    story.world.run(2 * STUCK_S)
    since = story.simulation.position
    story.world.run(10)
    return statuses(reader, since) == {"ok"}


@pytest.mark.parametrize(("analysis", "steps"), [("climb", 6.2), ("change", 9.2), ("change", 10.2)])
@pytest.mark.usefixtures("as_if_large")
def test_an_analysis_with_a_lag_goes_on_beside_a_suspended_one_with_a_lag(analysis, steps):
    with tight_story(steps, analysis=analysis) as story:
        story.submit(200, analysis)
        story.world.run(10)
        story.world.hung.add(200)
        assert goes_on(story, story.reader)


def test_a_second_analysis_is_refused_if_a_hang_of_the_first_would_leave_it_no_room():
    with tight_story(1.5) as story:
        assert "in case one analysis hangs" in refusal_of(story, 200, "total")
        assert not refusal_of(story, 300, "corner")


def test_a_higher_job_takes_the_room_of_a_lower_one_where_there_is_room_for_only_one():
    with tight_story(1.5) as story:
        higher = story.submit(200, "total", priority=1)
        story.world.hung.add(100)
        assert goes_on(story, higher)


@pytest.mark.usefixtures("as_if_large")
def test_a_job_is_refused_if_its_lag_would_stop_the_others_beside_a_suspended_analysis():
    with tight_story(6.2, analysis="climb") as story:
        other = story.submit(200, "total")
        story.world.hung.add(100)
        assert goes_on(story, other)
        assert refusal_of(story, 300, "climb").endswith("Cancel '100'.")
        assert goes_on(story, other)
        story.cancel(100)
        assert not refusal_of(story, 400, "climb")


@pytest.mark.usefixtures("as_if_large")
def test_the_others_go_on_beside_a_suspended_analysis_on_ranks_with_two_buffers():
    with tight_story(3.9, buffers=2) as story:
        story.submit(200, "total")
        story.world.run(10)
        story.world.hung.add(200)
        assert goes_on(story, story.reader)


@pytest.mark.parametrize("steps", [3.2, 5, 6.6])
@pytest.mark.parametrize("first", ["hang", "loss"])
def test_the_last_two_workers_go_on_beside_a_suspended_analysis(steps, first):
    with tight_story(steps, workers=3, waits=True) as story:
        story.submit(200, "total")
        if first == "hang":
            story.world.hung.add(200)
        story.world.run(5)
        story.world.kill(story.primary(1))
        story.world.run(5)
        story.world.hung.add(200)
        assert goes_on(story, story.reader)


def test_a_higher_job_gives_up_cover_to_go_on_beside_a_hung_lower_one_after_a_loss():
    with tight_story(7.2) as story:
        story.world.hung.add(100)
        story.world.run(8)
        higher = story.submit(200, "total", priority=1)
        story.world.run(5)
        story.world.kill(story.primary(1))
        assert goes_on(story, higher)


def test_the_next_run_is_not_charged_twice_for_the_state_of_a_finished_analysis():
    with tight_story(7) as story:
        registry, world = story.scheduler.registry, story.world
        submitter = story.cluster.submit(200, SIZE, ("total", "rare"))
        assert world.run(20, lambda: submitter.done)
        world.hung.add(201)
        world.run(STUCK_S + 5)
        story.simulation.last_step = story.simulation.position + 1
        world.run(10)
        job, demand = registry.jobs[200], registry._demand()
        alone, of_recipe = (
            drain.start_draining(each, registry.admission.run_state, demand)[0]
            .pipelines[0]
            .draining.size_bytes
            for each in (job, replace(job, campaign=1))
        )
        assert alone == sum(demand.claims[0].spec.state_bytes.values()) > of_recipe == 0


def test_the_spare_step_is_used_when_only_the_next_step_can_free_the_second_copy_of_a_lag():
    with tight_story(3.3, analysis="climb") as story:
        story.submit(200, "total")
        story.world.run(5)
        admission = story.scheduler.registry.admission
        run_state, lag = admission.run_state, story.simulation.position
        cursors = {
            pipeline: replace(cursor, watermark=Watermark(lag + 1), leased=[lag] * (pipeline == 100))
            for pipeline, cursor in run_state.cursors.items()
        }
        schedule = Schedule(reached=lag + 1, admitted=[lag], leased=[lag], kept=[lag], unreplicated=[])
        run_state = replace(run_state, schedule=schedule, cursors=cursors)
        credit = Credit(run_state, story.scheduler.placement.fed(), admission.budget, most_steps=8)
        assert credit.grant(lag + 1, None).pipelines == [100, 200]


def test_a_cancelled_job_leases_no_new_step_while_a_worker_has_yet_to_hear_of_it(monkeypatch):
    with tight_story(5.2) as story:
        story.submit(200, "total")
        story.world.run(5)
        monkeypatch.setattr(story.scheduler.registry, "end_jobs", lambda: None)
        story.cluster.cancel(200)
        story.world.run(5)
        leased, since = story.cursors[200].leased, story.simulation.position
        story.world.run(10)
        assert set(story.cursors[200].leased) <= set(leased)
        assert statuses(story.reader, since) == {"ok"}


def test_a_cancelled_job_ends_before_the_steps_that_are_withheld_from_it(monkeypatch):
    """Its coordinator may not have heard of the cancel, and would otherwise call accepted steps skipped."""
    with tight_story(5.2) as story:
        story.submit(200, "total")
        story.world.run(5)
        monkeypatch.setattr(story.scheduler.registry, "end_jobs", lambda: None)
        story.cluster.cancel(200)
        story.world.run(10)
        run_state, pipeline = (
            story.scheduler.registry.admission.run_state,
            story.scheduler.placement.pipelines()[200],
        )
        withheld = [step for step, left_out in run_state.schedule.withheld.items() if 200 in left_out]
        assert withheld and run_state.end_of(pipeline) <= min(withheld)


def test_pieces_sent_before_their_verdict_go_with_their_cancelled_job():
    """A paused rank holds the verdict up, while the others are offered the room that the cancel frees."""
    with tight_story(4.6, holds_gil=True) as story:

        def steps_held_for(pipeline):
            keys = (key for node in story.cluster.workers for key in node.machine._replicas.items)
            return {key.step for key in keys if key.readers == (pipeline,)}

        other = story.submit(200, "rare")
        story.world.run(5)
        story.simulation.halted.add(0)
        story.world.run(10)
        assert steps_held_for(100) & set(story.scheduler.registry.admission.run_state.schedule.offers)
        story.cancel(100)
        story.world.run(10)
        assert steps_held_for(200) and not steps_held_for(100)
        story.simulation.go_on()
        story.reader = other
        assert story.finish() == []


@pytest.mark.xfail(strict=True, reason="bug 517", raises=StarvedError)
@pytest.mark.usefixtures("as_if_large")
def test_a_healthy_analysis_goes_on_however_many_others_hang():
    with tight_story(5.2) as story:
        jobs = range(200, 600, 100)
        readers = [story.submit(job, "total") for job in jobs]
        for job in jobs:
            story.world.hung.add(job)
            story.world.run(STUCK_S + 5)
        has_gone_on = goes_on(story, story.reader)
        story.world.hung.clear()
        assert goes_on(story, story.reader)
        assert all(statuses(reader) <= {"ok", "skipped"} and sums_are_right(reader) for reader in readers)
    if not has_gone_on:
        raise StarvedError


@pytest.mark.usefixtures("without_spare_cover")
def test_a_suspended_analysis_ends_once_the_silent_worker_with_its_pending_step_is_known_to_be_dead():
    with tight_story(3.2) as story:
        world, first, holder = story.world, story.simulation, close_beside_a_hang(story)
        world.run(3)
        world.kill(holder, silently=True)
        world.run(10)
        world.reboot(holder)
        world.hung.clear()
        assert world.run(30, lambda: story.reader.done)
        assert {got.step for got in story.results if got.status == "lost"} <= set(first.closed[1].undelivered)


@pytest.mark.xfail(strict=True, reason="bug 114")
@pytest.mark.usefixtures("without_spare_cover")
@pytest.mark.parametrize("after_s", [0, 3])
def test_the_last_steps_of_a_hung_analysis_outlive_the_crash_of_a_worker(after_s):
    with tight_story(3.2) as story:
        holder = close_beside_a_hang(story)
        story.world.run(after_s)
        story.world.kill(holder)
        story.world.run(10)
        story.world.hung.clear()
        assert story.world.run(20, lambda: story.reader.done)
    assert "lost" not in statuses(story.reader)


@pytest.mark.xfail(strict=True, reason="bug 521")
def test_a_higher_job_is_not_refused_for_the_lag_of_a_lower_one():
    with tight_story(4, analysis="climb") as story:
        refusal = refusal_of(story, 200, "climb", priority=1)
    assert not refusal
