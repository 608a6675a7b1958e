"""Stories on workers that have room for the jobs' reservations, and little or nothing else."""

from contextlib import contextmanager
from functools import partial
from itertools import pairwise

import numpy as np
import pytest

from tailrace.bridge.outbox import Outbox
from tailrace.client.status.survey import degradation_of
from tailrace.protocol.control.placement import Member, Placement
from tailrace.scheduler.flow.books import Books
from tailrace.scheduler.placement.demand import RESERVED_STEPS, STEPS_BESIDE_A_HANG
from tailrace.scheduler.placement.loads import Loads
from tests.checker.judge import judge
from tests.checker.records import Excuses, Record
from tests.simulated import users
from tests.simulated.invariants import Invariants
from tests.simulated.jobs.test_jobs import STUCK_S, statuses, sums_are_right, used
from tests.simulated.jobs.test_neighbours import data_room
from tests.simulated.scenario import MACHINE_BYTES
from tests.simulated.story import SIZE, Story
from tests.simulated.users import Simulation
from tests.simulated.world import both_ways

PIECE_BYTES = 80_000
JOB = RESERVED_STEPS
"""The steps that a job of one analysis reserves, if it reads everything and has no lag."""


def step_bytes(workers):
    """What the ledger charges each of this many workers for a whole step."""
    members = [Member(str(number), "", str(number), MACHINE_BYTES) for number in range(workers)]
    primaries, standbys = [rank % workers for rank in range(SIZE)], [*range(1, workers), 0]
    pieces = np.full(SIZE, PIECE_BYTES)
    loads = Loads(Placement(members=members, primaries=primaries, standbys=standbys), pieces)
    return loads.of_ranks(pieces).max()


@contextmanager
def tight_story(steps, workers=5, buffers=4, spare=0.25, period_s=1.0, **options):
    """The workers hold this many steps, with second copies and after a loss. `spare` is for the states."""
    with users.rows_by_rank(PIECE_BYTES // 8), data_room((steps + spare) * step_bytes(workers)):
        story = Story(workers, period_s=period_s, buffer_bytes=buffers * PIECE_BYTES + 100, **options)
        invariants = Invariants(story.cluster, story.simulation, storm=False)
        yield story
        assert invariants.violations == []


def refusal_of(story, job, *analyses, size=SIZE, **options):
    submitter = story.cluster.submit(job, size, analyses, **options)
    assert story.world.run(STUCK_S + 5, lambda: submitter.done)
    return submitter.refusal


def goes_on(story, *readers):
    """Whether these analyses get every step, once a hung one has had the time to be suspended."""
    story.world.run(2 * STUCK_S)
    since = story.simulation.position
    story.world.run(10)
    return all(statuses(reader, since) == {"ok"} for reader in readers)


def close_beside_a_hang(story, hung_for_s=10):
    """Returns the steps that the first job is left with. `close` neither waits for it nor leaves any."""
    story.world.hung.add(100)
    story.world.run(hung_for_s)
    story.simulation.last_step = story.simulation.position + 1
    assert story.world.run(8, lambda: all(story.simulation.closed))
    assert not any(closed.undelivered for closed in story.simulation.closed)
    return [step for step in story.cursors[100].uncommitted() if step < story.simulation.position]


def open_next_run(story, size=SIZE):
    simulation = Simulation(story.world, size, 1.0, 4 * PIECE_BYTES, name="next")
    assert story.world.run(5, lambda: all(node.machine.session for node in simulation.nodes))
    return simulation


def start_next_run(story, analysis, size=SIZE):
    simulation = open_next_run(story, size)
    assert not refusal_of(story, 300, analysis, size=size)
    (reader,) = story.cluster.read(300, (analysis,))
    simulation.start()
    story.world.run(10)
    return reader


def assert_all_are_analysed(story, held):
    story.world.run(10)
    story.world.hung.clear()
    assert story.world.run(20, lambda: story.reader.done)
    assert held and set(held) <= set(used(story.reader))
    assert "lost" not in statuses(story.reader)


def assert_all_are_summed(story, held):
    assert_all_are_analysed(story, held)
    assert sums_are_right(story.reader)


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_no_step_is_skipped_through_the_loss_of_a_worker(fault):
    with tight_story(JOB) as story:
        if fault == "kill":
            story.world.kill(story.primary(1))
        else:
            story.primary(1).paused = True
        story.world.run(20)
        assert story.finish() == []
        assert statuses(story.reader) == {"ok"}


def test_a_job_that_only_just_fits_goes_on_after_a_loss_and_has_its_cover_back_with_a_new_worker():
    with tight_story(JOB, workers=6, spare=0.02) as story:
        story.world.kill(story.primary(1))
        story.world.run(10)
        since = story.simulation.position
        story.world.run(10)
        assert statuses(story.reader, since) == {"ok"}
        assert not story.scheduler.registry.admission.run_state.is_covered
        story.cluster.add_worker()
        assert story.world.run(10, lambda: story.scheduler.registry.admission.run_state.is_covered)


def test_ranks_that_hold_the_gil_skip_nothing_on_the_least_memory():
    with tight_story(JOB, holds_gil=True) as story:
        story.world.run(20)
        assert story.finish() == []
        assert statuses(story.reader) == {"ok"}


@pytest.mark.parametrize("options", [{"holds_gil": True}, {"buffers": 2}])
@pytest.mark.parametrize("hangs_at_once", [False, True])
def test_ranks_that_are_slow_to_vote_skip_nothing_beside_a_suspended_analysis(options, hangs_at_once):
    with tight_story(2 * JOB, **options) as story:
        if hangs_at_once:
            story.world.hung.add(200)
        story.submit(200, "total")
        story.world.run(10)
        story.world.hung.add(200)
        assert goes_on(story, story.reader)


@pytest.mark.parametrize("waits", [False, True])
def test_a_hung_lower_job_gets_a_step_and_costs_the_higher_one_none(waits):
    with tight_story(2 * JOB, waits=waits) as story:
        story.world.hung.add(200)
        lower = story.submit(200, "total", priority=-1)
        story.world.run(3 * STUCK_S)
        assert statuses(story.reader) == {"ok"}
        story.world.hung.clear()
        story.world.run(10)
        assert len(used(lower)) > 2
        assert sums_are_right(lower)


def test_the_others_go_on_beside_a_suspended_equal_and_close_does_not_wait_for_it():
    with tight_story(2 * JOB) as story:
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


def test_ranks_that_close_with_a_backlog_hand_all_of_it_over():
    with tight_story(JOB) as story:
        story.world.pipeline_task_s[100] = 1.5
        story.world.run(30)
        assert story.finish() == []
        assert "skipped" in statuses(story.reader)


def test_a_job_without_room_for_its_reservation_is_told_which_job_to_cancel():
    with tight_story(2 * JOB, analysis="climb") as story:
        assert refusal_of(story, 200, "climb", priority=1).endswith("Or cancel '100'.")
        assert not refusal_of(story, 300, "corner")
        story.cancel(100)
        assert not refusal_of(story, 400, "climb", priority=1)


def test_a_replacement_takes_over_the_reservation():
    with tight_story(JOB) as story:
        successor = story.submit(200, "total", replaces=100)
        story.world.run(15)
        assert statuses(story.reader) == statuses(successor) == {"ok"}


@pytest.mark.parametrize("trouble", ["hangs", "is slow"])
def test_a_higher_job_gets_its_steps_beside_the_backlog_of_the_job_that_it_displaces(trouble):
    with tight_story(2 * JOB + 1) as story:  # The first job borrows one step, to fill the ranks' buffers.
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


@pytest.mark.parametrize("priority", [-1, 0, 1])
def test_a_new_job_starts_once_a_slow_one_has_paid_its_loans_back(priority):
    with tight_story(2 * JOB, buffers=8) as story:
        story.world.pipeline_task_s[100] = 1
        assert story.world.run(60, lambda: len(story.cursors[100].leased) > JOB + 1)
        new = story.submit(200, "total", priority=priority)
        assert len(story.cursors[100].leased) <= JOB
        assert story.world.run(30, lambda: len(used(new)) > JOB)


@pytest.mark.parametrize("hung_for_s", [8, 2 * STUCK_S])
def test_a_new_job_is_refused_if_a_hung_one_has_borrowed_its_room(hung_for_s):
    with tight_story(2 * JOB, buffers=8) as story:
        story.world.hung.add(100)
        story.world.run(hung_for_s)
        assert refusal_of(story, 200, "total", priority=1).endswith("Cancel '100'.")
        story.cancel(100)
        assert not refusal_of(story, 300, "total")


def test_a_job_that_never_gets_its_room_does_not_keep_the_next_run_out():
    with tight_story(2 * JOB, buffers=8) as story:
        world, registry = story.world, story.scheduler.registry
        world.hung.add(100)
        world.run(2)
        story.cluster.submit(200, SIZE, ("total",), priority=1)
        assert world.run(1, lambda: 200 in registry.admission.ledger.waiting)
        world.kill(world.nodes["submitter200"])  # Nobody is left to be told of a refusal.
        (reader,) = story.cluster.read(200, ("total",))
        close_beside_a_hang(story)
        open_next_run(story)
        assert world.run(5, lambda: reader.done)
        assert (registry.jobs[200].state, reader.reading.results) == ("finished", [])


def test_a_healthy_job_goes_on_however_many_others_hang():
    jobs = range(200, 600, 100)
    with tight_story((1 + len(jobs)) * JOB) as story:
        readers = [story.submit(job, "total") for job in jobs]
        for job in jobs:
            story.world.hung.add(job)
            story.world.run(STUCK_S + 5)
        assert goes_on(story, story.reader)
        story.world.hung.clear()
        assert goes_on(story, story.reader)
        assert all(statuses(reader) <= {"ok", "skipped"} and sums_are_right(reader) for reader in readers)


@pytest.mark.parametrize("hung", range(3))
def test_one_hung_analysis_costs_the_others_of_its_job_nothing(hung):
    analyses = ("total", "salted", "climb")
    with tight_story(JOB + STEPS_BESIDE_A_HANG + 1, analysis="corner") as story:
        assert not refusal_of(story, 200, *analyses)
        readers = story.cluster.read(200, analyses)
        story.world.run(10)
        story.world.hung.add(readers.pop(hung).pipeline)
        assert goes_on(story, story.reader, *readers)


@pytest.mark.parametrize("hanging", range(3))
def test_with_haldens_period_and_21_gb_they_skip_nothing_before_the_suspension_either(hanging):
    analyses = ("total", "salted", "climb")
    with tight_story(9.5, period_s=5.0, analysis="corner") as story:
        assert not refusal_of(story, 200, *analyses)
        readers = story.cluster.read(200, analyses)
        hung = readers.pop(hanging)
        assert story.world.run(60, lambda: len(used(hung)) > 1)
        story.world.hung.add(hung.pipeline)
        story.world.run(2 * STUCK_S + 10)
        assert story.cursors[hung.pipeline].suspended
        assert [statuses(reader) - {"warmup"} for reader in readers] == [{"ok"}, {"ok"}]


def test_two_hung_analyses_cost_only_their_own_job_its_steps():
    analyses = ("total", "salted", "climb")
    with tight_story(2 * JOB + STEPS_BESIDE_A_HANG + 1) as story:
        assert not refusal_of(story, 200, *analyses)
        third = story.cluster.read(200, analyses)[2]
        for pipeline in (200, 201):
            story.world.hung.add(pipeline)
            assert goes_on(story, story.reader)
        assert "hung analyses of its job" in third.reading.results[-1].reason
        story.world.hung.clear()
        assert goes_on(story, story.reader, third)


@pytest.mark.parametrize(("analysis", "lag"), [("climb", 1), ("change", 2)])
def test_an_analysis_with_a_lag_goes_on_beside_a_suspended_one_with_a_lag(analysis, lag):
    with tight_story(2 * (JOB + lag), analysis=analysis) as story:
        story.submit(200, analysis)
        story.world.run(10)
        story.world.hung.add(200)
        assert goes_on(story, story.reader)


@pytest.mark.parametrize("workers", [3, 7])
@pytest.mark.parametrize("priority", [-1, 0])
@pytest.mark.parametrize("first", ["hang", "loss"])
def test_the_others_go_on_beside_a_suspended_analysis_after_a_loss(workers, priority, first):
    with tight_story(2 * JOB, workers, waits=True) as story:
        story.submit(200, "total", priority=priority)
        if first == "hang":
            story.world.hung.add(200)
        story.world.run(5)
        story.world.kill(story.primary(1))
        story.world.run(5)
        story.world.hung.add(200)
        assert goes_on(story, story.reader)


def test_the_others_go_on_beside_a_suspended_analysis_after_a_second_loss():
    with tight_story(2 * JOB) as story:
        story.world.hung.add(200)
        story.submit(200, "total")
        story.world.run(2 * STUCK_S)
        for rank in (1, 2):
            story.world.kill(story.primary(rank))
            assert goes_on(story, story.reader)


def test_close_leaves_a_suspended_analysis_no_pending_step_without_a_scheduler():
    with tight_story(2 * JOB) as story:
        world, simulation = story.world, story.simulation
        world.hung.add(200)
        story.submit(200, "total")
        assert world.run(2 * STUCK_S, lambda: story.cursors[200].suspended)
        held = story.cursors[200].leased
        world.run(0.3)  # A step whose verdict died with the scheduler would stay pending, hang or no hang.
        world.kill(story.cluster.scheduler)
        world.run(5)
        simulation.last_step = simulation.position + 1
        assert world.run(12, lambda: all(simulation.closed))
        assert held and not any(closed.undelivered for closed in simulation.closed)


@pytest.mark.parametrize("holds_gil", [False, True])
def test_a_hung_analysis_keeps_the_steps_that_a_rank_with_nothing_to_send_had_accepted(holds_gil):
    with tight_story(JOB, analysis="tail", waits=True, holds_gil=holds_gil) as story:
        held, first = close_beside_a_hang(story), story.simulation
        open_next_run(story)
        assert_all_are_analysed(story, held)
        record = Record(first.logs(), [story.reader.reading])
        assert judge(record, users.models(SIZE, used(story.reader)), Excuses()) == []


@pytest.mark.parametrize("hung_for_s", [4, 2 * STUCK_S])
@pytest.mark.parametrize(("size", "loses_worker"), [(SIZE, False), (2, False), (SIZE, True)])
def test_the_next_run_goes_on_beside_a_hung_analysis_which_keeps_its_steps(hung_for_s, size, loses_worker):
    with tight_story(2 * (JOB + 1), analysis="climb") as story:
        held = close_beside_a_hang(story, hung_for_s)
        assert statuses(start_next_run(story, "climb", size), 1) == {"ok"}
        if loses_worker:
            story.world.kill(story.primary(1))
        assert_all_are_analysed(story, held)
        assert {got.value for got in story.results if got.status == "ok"} == {
            users.cell(SIZE - 1, step) - users.cell(SIZE - 1, before)
            for before, step in pairwise(used(story.reader))
        }


def test_the_next_runs_job_is_told_to_cancel_a_hung_one_that_holds_the_least_memory():
    with tight_story(JOB) as story:
        close_beside_a_hang(story)
        simulation = open_next_run(story)
        assert refusal_of(story, 200, "total").endswith("Cancel '100'.")
        story.cancel(100)
        following = story.submit(300, "total")
        simulation.start()
        story.world.run(10)
        assert statuses(following) == {"ok"}


@pytest.mark.parametrize("workers", [3, 5])
@pytest.mark.parametrize(("after_s", "next_size"), [(0, 0), (3, 0), (3, 2), (3, SIZE), (3, 2 * SIZE)])
def test_the_last_steps_of_a_hung_analysis_outlive_the_crash_of_a_worker(workers, after_s, next_size):
    with tight_story(JOB, workers) as story:
        held = close_beside_a_hang(story)
        story.world.run(after_s)
        if next_size:
            start_next_run(story, "corner", next_size)
        story.world.kill(story.primary(1))
        assert_all_are_summed(story, held)


@pytest.mark.parametrize("rank", [0, 1])
@pytest.mark.parametrize("after_s", [0, 0.002, 0.005, 0.01, 0.02, 0.05])
@pytest.mark.parametrize("is_silent", [False, True])
def test_they_outlive_a_crash_while_the_ranks_close(monkeypatch, rank, after_s, is_silent):
    with tight_story(JOB) as story:
        world, simulation = story.world, story.simulation
        world.hung.add(100)
        world.run(STUCK_S + 5)
        held, worker, handing_over = story.cursors[100].uncommitted(), story.primary(rank), []

        def hand_over(outbox, usual=Outbox.hand_over):
            if not handing_over:
                world.after(after_s, partial(world.kill, worker, silently=is_silent))
            handing_over.append(outbox)
            usual(outbox)

        monkeypatch.setattr(Outbox, "hand_over", hand_over)
        simulation.last_step = simulation.position + 1
        assert world.run(20, lambda: all(simulation.closed) and not worker.alive)
        world.reboot(worker)
        assert_all_are_summed(story, held)


@pytest.mark.parametrize("has_next_run", [False, True])
@pytest.mark.parametrize("fault", ["pause", "cut from its peers"])
def test_they_outlive_a_silent_worker(has_next_run, fault):
    with tight_story(JOB) as story:
        held = close_beside_a_hang(story)
        if has_next_run:
            start_next_run(story, "corner")
        holder = story.primary(1)
        if fault == "pause":
            holder.paused = True
        else:
            story.world.cuts |= both_ways([holder], set(story.cluster.workers) - {holder})
        assert_all_are_summed(story, held)


def test_they_are_copied_again_once_a_lost_worker_is_replaced():
    with tight_story(JOB, workers=3) as story:
        held = close_beside_a_hang(story)
        for _ in range(3):
            story.world.run(5)
            story.world.kill(story.primary(1))
            story.world.run(5)
            story.cluster.add_worker()
        assert_all_are_summed(story, held)


@pytest.mark.parametrize("workers", [3, 4, 5])
def test_a_step_is_saved_if_the_root_and_the_scheduler_are_lost_as_the_ranks_hand_it_over(workers):
    with tight_story(JOB, workers) as story:
        world, first, root = story.world, story.simulation, story.primary(0)
        world.hung.add(100)
        step, first.last_step = first.position, first.position + 1
        assert world.run(3, lambda: all(len(receipts) > step for receipts in first.receipts))
        root.machine._relay.pass_down = lambda message: None
        assert world.run(3, lambda: first.receipts[0][step][0].status == "accepted")
        world.kill(root)
        world.kill(story.cluster.scheduler)
        story.cluster.restart_scheduler()
        assert world.run(2 * STUCK_S, lambda: all(first.closed))
        assert not any(closed.undelivered for closed in first.closed)
        open_next_run(story)
        assert_all_are_summed(story, [step])


@pytest.mark.parametrize("workers", [3, 7])
def test_no_worker_overfills_if_ranks_move_beside_an_uneven_backlog_of_the_run_before(workers):
    with tight_story(2 * JOB + 2, workers, analysis="tail") as story:
        held = close_beside_a_hang(story)
        following = start_next_run(story, "climb")
        (worker := story.primary(0)).paused = True
        story.world.run(5)
        story.world.resume(worker)
        assert_all_are_analysed(story, held)
        assert following.reading.results[-1].status == "ok"


@pytest.mark.parametrize(("steps", "is_ample"), [(2 * JOB + 2, False), (400, True)])
def test_an_old_backlog_is_priced_for_each_offer_only_if_memory_is_short(steps, is_ample, monkeypatch):
    answers, lend = set(), Books.lend

    def compared(books, step, pipelines, extra_steps=0):
        if books._halted_load.any() and books.holders.keys() >= {*pipelines}:
            trial = books._with([step], pipelines)
            answers.add((trial._is_ample(), trial._allows(pipelines, books)))
        return lend(books, step, pipelines, extra_steps)

    monkeypatch.setattr(Books, "lend", compared)
    with tight_story(steps, 3, analysis="tail") as story:
        close_beside_a_hang(story)
        start_next_run(story, "climb")
    assert (is_ample, True) in answers and (True, False) not in answers


def join_beside_a_backlog(workers, share):
    """Returns the violations after a worker with this share of the others' memory has joined."""
    with users.rows_by_rank(PIECE_BYTES // 8), data_room(240 * PIECE_BYTES):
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


def test_a_smaller_worker_becomes_the_only_standby_once_the_backlog_fits_on_it():
    with tight_story(40, workers=1, buffers=40, waits=True) as story:

        def is_degraded():
            return degradation_of(story.scheduler.placement, story.scheduler.registry.admission.run_state)

        story.world.pipeline_task_s[100] = 2
        assert story.world.run(200, lambda: len(story.cursors[100].leased) > 20)
        story.cluster.add_worker(int(0.3 * MACHINE_BYTES))
        story.world.run(3)
        assert len(story.scheduler.placement.members) == 2 and is_degraded()
        assert story.world.run(200, lambda: not is_degraded() and story.cluster.is_repaired())
        story.world.kill(story.cluster.workers[0])
        story.world.pipeline_task_s.clear()
        assert story.finish() == []


def test_a_cancelled_job_leases_no_new_step_while_a_worker_has_yet_to_hear_of_it(monkeypatch):
    with tight_story(2 * JOB) as story:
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
    with tight_story(2 * JOB) as story:
        story.submit(200, "total")
        story.world.run(5)
        monkeypatch.setattr(story.scheduler.registry, "end_jobs", lambda: None)
        story.cluster.cancel(200)
        story.world.run(10)
        run_state, pipeline = (
            story.scheduler.registry.admission.run_state,
            story.scheduler.placement.pipelines()[200],
        )
        withheld = [
            step for step in run_state.steps_of(100) if step > max(run_state.steps_of(200), default=-1)
        ]
        assert withheld and run_state.end_of(pipeline) <= min(withheld)


def test_pieces_sent_before_their_verdict_go_with_their_cancelled_job():
    """A paused rank holds the verdict up, while the others are offered the room that the cancel frees."""
    with tight_story(2 * JOB + 2, holds_gil=True) as story:  # One step is for the mesh, and one floats.

        def steps_held_for(pipeline):
            keys = (key for node in story.cluster.workers for key in node.machine._replicas.items)
            return {key.step for key in keys if key.readers == (pipeline,)}

        other = story.submit(200, "rare")
        story.world.run(5)
        rare, paused = story.scheduler.placement.pipelines()[200].steps, story.simulation.nodes[0].machine
        # The first step that the rank does not vote for has to be one that only job 100 reads.
        assert story.world.run(5, lambda: max(paused.session.buffers.reserved) in rare)
        story.simulation.halted.add(0)
        story.world.run(10)
        assert steps_held_for(100) & set(story.scheduler.registry.admission.run_state.offered_to(100))
        story.cancel(100)
        story.world.run(10)
        assert steps_held_for(200) and not steps_held_for(100)
        story.simulation.go_on()
        story.reader = other
        assert story.finish() == []


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 515")
def test_the_next_runs_job_starts_beside_a_hung_one_on_the_least_memory():
    with tight_story(JOB) as story:
        close_beside_a_hang(story)
        open_next_run(story)
        assert not refusal_of(story, 200, "total")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 517")
def test_a_healthy_analysis_goes_on_beside_two_hung_ones_of_its_job():
    analyses = ("total", "salted", "climb")
    with tight_story(2 * JOB + STEPS_BESIDE_A_HANG + 1) as story:
        refusal_of(story, 200, *analyses)
        healthy = story.cluster.read(200, analyses)[2]
        story.world.hung.add(200)
        story.world.run(2 * STUCK_S + 10)
        story.world.hung.add(201)
        assert goes_on(story, healthy)
