"""Particles beyond an offer's grant wait on their ranks, and hold nobody else up."""

from itertools import combinations
from unittest import mock

import numpy as np
import pytest

from tailrace.protocol.control import memory
from tailrace.protocol.control.run_state import RunState
from tailrace.protocol.control.step_timings import LINK, Timing
from tailrace.worker.cluster.relay import Relay
from tailrace.worker.results.store import ResultStore
from tests.simulated import particles, users
from tests.simulated.gauges import keep_measuring
from tests.simulated.jobs.test_jobs import STUCK_S
from tests.simulated.jobs.test_neighbours import data_room
from tests.simulated.scenario import MACHINE_BYTES
from tests.simulated.story import Story

STEP_BYTES = 8 * particles.MOST_ROWS
ROOM_STEPS = 8
"""A primary has room for this many of the largest steps, so one job's backlog gets about two."""


@pytest.fixture(autouse=True)
def little_room():
    with users.with_particles(), data_room(2 * ROOM_STEPS * STEP_BYTES / memory.PARTICLE_SHARE):
        yield


@pytest.fixture
def no_floods():
    particles.by_rank.cache_clear()
    with mock.patch.object(particles, "is_flood", lambda step: False):
        yield
    particles.by_rank.cache_clear()


def statuses(reader):
    return {got.status for got in reader.reading.results}


def waiting_tiles(story):
    return sum(len(node.machine._ranks._excess._waiting) for node in story.cluster.live_workers())


@pytest.mark.parametrize("crashes", [False, True])
def test_a_backlog_waits_on_the_ranks_and_is_then_analysed_whole(no_floods, crashes):
    story, most_bytes = Story(3, waits=True), []

    def check(_):
        for node in story.cluster.live_workers():
            items = node.machine._replicas.items.values()
            most_bytes.append(sum(item.copy.excess_bytes for item in items if item.copy.key.particle_tile))

    story.world.check, story.world.pipeline_task_s[100] = check, 1.0
    story.world.run(6)
    assert waiting_tiles(story) > 5
    if crashes:
        story.world.kill(story.primary(0))
    del story.world.pipeline_task_s[100]
    assert story.finish() == []
    assert STEP_BYTES < max(most_bytes) <= memory.particle_room(MACHINE_BYTES)


def verdicts(story, step):
    return {own[step][0].status for own in story.simulation.receipts}


def skipped(reader):
    return [got for got in reader.reading.results if got.status == "skipped"]


@pytest.mark.parametrize("analysis", ["total", "change"])
@pytest.mark.parametrize(
    ("options", "limit"),
    [
        ({}, "--memory-limit"),
        ({"waits": True}, "--memory-limit"),
        ({"holds_gil": True}, "--memory-limit"),
        ({"buffer_bytes": 16 * STEP_BYTES, "waits": True}, "buffer_bytes"),
    ],
)
def test_a_step_that_can_never_fit_is_skipped_whole_and_names_the_rank_and_the_limit(
    analysis, options, limit
):
    story = Story(analysis=analysis, period_s=0.5, **options)
    other = story.submit(200, "chunked")
    story.world.run(10)
    assert story.finish(other) == []
    for reader in story.reader, other:
        (flood,) = skipped(reader)
        assert particles.is_flood(flood.step) and verdicts(story, flood.step) == {"skipped"}
        assert flood.reason.startswith("overload: rank ") and limit in flood.reason
    run_state = story.scheduler.registry.admission.run_state
    assert {"accepted": run_state.accepted, "skipped": run_state.skipped} == story.simulation.nodes[
        0
    ].machine.outbox.totals


def test_a_higher_priority_gets_the_step_that_a_lower_one_has_no_room_for():
    story = Story(analysis="chunked")
    lower = story.submit(200, "total", priority=-1)
    story.world.run(8)
    (flood,) = (got for got in lower.reading.results if got.status != "ok")
    assert flood.status == "skipped" and verdicts(story, flood.step) == {"accepted"}
    assert statuses(story.reader) == {"ok"}


def test_steps_that_were_promised_before_a_reader_of_particles_came_are_skipped_whole_too():
    with with_shares_of_a_room(lambda step: [2 * (step % 2), 0, 0, 0]):
        story = Story(analysis="climb", waits=True)
        reader = story.submit(200, "total")
        story.world.run(8)
        assert story.finish(reader) == []
    assert {(got.step % 2, got.status) for got in reader.reading.results} == {(0, "ok"), (1, "skipped")}


@pytest.mark.parametrize("verdict", ["accepted", "skipped"])
def test_a_new_scheduler_keeps_a_verdict_that_only_the_lost_root_has_told_its_ranks(verdict):
    """The step fits on two workers, or on none, and the worker that is left has no room for it."""
    step = 10
    shares = [0.45, 0.45, 0.45, 0.45 if verdict == "accepted" else 2]
    with with_shares_of_a_room(lambda number: shares if number == step else [0] * 4):
        story = Story(period_s=1.0, waits=True)
        placement = story.scheduler.placement
        root = story.world.nodes[placement.members[placement.root].address]
        pass_down = Relay.pass_down

        def withhold_the_verdict(relay, message):
            schedule = message.schedule if isinstance(message, RunState) else None
            if schedule is None or schedule.reached <= step or step in schedule.provisional:
                pass_down(relay, message)

        with mock.patch.object(Relay, "pass_down", withhold_the_verdict):
            assert story.world.run(20, lambda: min(map(len, story.simulation.receipts)) > step)
            assert story.world.run(2, lambda: verdict in verdicts(story, step))
            assert "pending" in verdicts(story, step)
            story.world.kill(root)
            story.cluster.restart_scheduler()
        story.world.run(30)
        assert story.finish() == []
    assert verdicts(story, step) == {verdict}


def test_a_lag_that_fills_the_room_does_not_keep_all_later_steps_out():
    with with_shares_of_a_room(lambda step: [0.9 if step == 10 else 0.2 * (step > 10), 0, 0, 0]):
        story = Story(analysis="change")
        story.world.run(6)
        assert story.finish() == []
    assert statuses(story.reader) == {"warmup", "ok"}


@pytest.mark.parametrize(
    ("analysis", "buffer_bytes", "holds_gil"),
    [("total", None, False), ("total", 16 * STEP_BYTES, True), ("fast", 16 * STEP_BYTES, False)],
)
@pytest.mark.parametrize("trouble", ["hangs", "lags"])
def test_a_lower_priority_with_a_backlog_costs_a_higher_one_no_step(
    no_floods, trouble, analysis, buffer_bytes, holds_gil
):
    """The two share their tiles if both are "total"."""
    story = Story(analysis=analysis, period_s=0.5, buffer_bytes=buffer_bytes, holds_gil=holds_gil)
    story.submit(200, "total", priority=-1)
    if trouble == "hangs":
        story.world.hung.add(200)
    else:
        story.world.pipeline_task_s[200] = 2.0
    assert story.world.run(20, lambda: waiting_tiles(story))
    story.world.run(2 * STUCK_S)
    story.world.pipeline_task_s.clear()
    assert story.finish() == []
    assert statuses(story.reader) == {"ok"}
    assert max(closed.took_s for closed in story.simulation.closed) < 15


def test_lags_and_new_jobs_go_on_once_the_particles_leave_a_rank_few_slots():
    """The scheduler's plan knows only the grant, by which the ranks would have room for 64 steps."""
    story = Story(analysis="change", period_s=0.5, buffer_bytes=4 * STEP_BYTES)
    story.world.run(15)
    assert story.scheduler.registry.admission.budget.slots < 5
    late, since = story.submit(200, "total"), story.simulation.position
    story.world.run(15)
    for reader in story.reader, late:
        assert sum(got.status == "ok" and got.step >= since for got in reader.reading.results) > 20


def test_a_lower_priority_that_overflows_the_room_skips_alone():
    """Each worker has two ranks, whose "w" alone would just fill its room. Few rows pass the filter."""
    rows = ROOM_STEPS * particles.MOST_ROWS // 2
    columns = {"w": np.ones(rows, "i8"), "v": np.ones(rows, "i8"), "u": 10 - np.arange(rows, dtype="f4")}
    columns = {name: values[:-6] for name, values in columns.items()}
    with mock.patch.object(particles, "by_rank", lambda size, *_: [columns] * size):
        story = Story(analysis="fast")
        story.world.pipeline_task_s[100] = 0.05  # Some of its tiles then come before their turn.
        low = story.submit(200, "total", priority=-1)
        story.world.run(10)
    assert statuses(story.reader) == {"ok"}
    assert statuses(low) == {"skipped"} and any("--memory-limit" in got.reason for got in skipped(low))


@pytest.mark.parametrize("lower", ["fast", "total", "chunked"])
def test_a_job_that_needs_most_of_its_room_loses_none_to_lower_priorities(lower, charged_once=()):
    """The top job needs 85% of its room. "fast" reads a third as much, and fits in the next one's."""
    rows = int(0.85 * ROOM_STEPS * particles.MOST_ROWS / 2)
    passes = np.where(np.arange(rows) % 3, -1, 1).astype("f4")
    columns = {"w": np.ones(rows, "i8"), "v": np.ones(rows, "i8"), "u": passes}
    with mock.patch.object(particles, "by_rank", lambda size, *_: [columns] * size):
        story = Story(period_s=0.5)
        story.world.pipeline_task_s[200] = 2.0  # It holds its tiles while the top job's next ones come.
        story.world.charged_once.update(charged_once)
        middle, _ = story.submit(200, "fast", priority=-1), story.submit(300, lower, priority=-2)
        story.world.run(20)
    assert statuses(story.reader) == {"ok"} and len(story.results) > 40
    assert statuses(middle) - {"skipped"} == {"ok"}


def test_nor_does_it_lose_one_if_the_slow_job_below_it_has_another_pace():
    test_a_job_that_needs_most_of_its_room_loses_none_to_lower_priorities("fast", charged_once={200})


def test_ranks_do_not_move_for_a_lower_job_to_where_a_higher_one_has_no_room():
    """The higher job fits only while ranks 0 and 1 share a worker, and the lower one only if they do not."""

    def columns(share, u):
        rows = int(share * ROOM_STEPS * particles.MOST_ROWS)
        return {"w": np.ones(rows, "i8"), "v": np.ones(rows, "i8"), "u": np.full(rows, u, "f4")}

    tables = [columns(0.45, 1), columns(0.45, 1), columns(0.05, -1), columns(0.6, -1)]
    with mock.patch.object(particles, "by_rank", lambda *_: tables):
        story = Story()
        lower = story.submit(200, "fast", priority=-1)
        for _ in range(5):
            assert not story.world.run(4, lambda: story.primary(0) is not story.primary(1))
            story.scheduler.seal()
    assert statuses(lower) == {"skipped"}
    assert statuses(story.reader) == {"ok"}


def test_nor_do_they_after_an_epoch_in_which_only_the_lower_job_has_held_particles():
    """The epochs lie between two steps, while the lower job still needs the rows of ranks 0 and 1."""

    def columns(share, passing):
        rows = int(share * ROOM_STEPS * particles.MOST_ROWS)
        u = np.where(np.arange(rows) < passing * rows, 1, -1).astype("f4")
        return {"w": np.ones(rows, "i8"), "v": np.ones(rows, "i8"), "u": u}

    tables = [columns(0.45, 0.5), columns(0.45, 0.5), columns(0.05, 0), columns(0.6, 0)]
    with mock.patch.object(particles, "by_rank", lambda *_: tables):
        story = Story(period_s=2.0)
        story.world.hung.add(200)
        story.submit(200, "fast", priority=-1)
        count = len(story.results)
        assert story.world.run(10, lambda: len(story.results) > count + 1)
        for _ in range(3):
            story.world.run(0.5)
            story.scheduler.seal()
        assert not story.world.run(4, lambda: story.primary(0) is not story.primary(1))
    assert statuses(story.reader) == {"ok"}


@pytest.mark.parametrize(("priority", "share", "moves"), [(-1, 0.4, False), (-1, 0.2, True), (0, 0.4, True)])
def test_a_hung_job_is_not_tried_elsewhere_if_a_higher_one_would_lack_room_there(priority, share, moves):
    def measure(node, view):
        hang = Timing(view.me, 1, 1, 10, 10, is_hung=True) if node is first and view.ranks else None
        return {LINK: Timing(view.me, 1, 1, 0, 0), 200: hang}

    with with_shares_of_a_room(lambda step: [share] * 4):
        story = Story(period_s=1.0)
        story.submit(200, "chunked", priority=priority)
        first, epochs = story.primary(0), story.scheduler.epochs
        story.world.hung.add(200)
        keep_measuring(story.world, story.cluster.live_workers, measure)
        assert story.world.run(20, lambda: story.primary(0) is not first) == moves
    assert statuses(story.reader) == {"ok"} and story.scheduler.epochs <= epochs + 1


def test_a_worker_reports_a_rank_whose_particles_have_shrunk_as_needing_no_room():
    with with_shares_of_a_room(lambda step: [0.4 * (step < 5)] * 4):
        story = Story(period_s=1.0)
        story.world.run(5)
    assert story.primary(0).machine.pipelines.particle_bytes() == {0: {0: 0, 1: 0}}


def test_a_pipeline_that_its_reader_holds_up_keeps_its_accepted_steps_and_no_buffer_of_a_rank(no_floods):
    story = Story()
    with mock.patch.object(ResultStore, "awaits_recorder", return_value=True):
        assert story.world.run(2 * STUCK_S, lambda: story.cursors[100].suspended)
        assert story.world.run(15, lambda: not waiting_tiles(story))
    assert story.world.run(30, lambda: story.results[-1].step >= story.simulation.position - 2)
    assert statuses(story.reader) == {"ok", "skipped"} and story.finish() == []


def with_shares_of_a_room(shares_at):
    """`shares_at` gives for a step the share of a worker's room that each rank's particles take."""

    def by_rank(size, step, total):
        counts = [max(1, int(share * ROOM_STEPS * particles.MOST_ROWS)) for share in shares_at(step)]
        tables = [{"w": np.zeros(n, "i8"), "v": np.zeros(n, "i8"), "u": np.ones(n, "f4")} for n in counts]
        tables[0]["w"][0] = tables[0]["v"][0] = total
        return tables

    return mock.patch.object(particles, "by_rank", by_rank)


@pytest.mark.parametrize("options", [{}, {"waits": True}, {"holds_gil": True}])
def test_steps_that_overflow_one_worker_wait_until_their_ranks_have_moved(options):
    """The bunch moves on to another pair of ranks every few steps."""
    pairs = list(combinations(range(4), 2))
    with with_shares_of_a_room(lambda step: [0.7 * (rank in pairs[step // 4 % 6]) for rank in range(4)]):
        story = Story(period_s=1.0, **options)
        story.world.run(30)
        assert story.finish() == []
    assert statuses(story.reader) == {"ok"}


def test_ranks_move_ever_more_seldom_if_that_finds_no_room():
    """Three such ranks would fit on two workers only if one could be halved."""
    with with_shares_of_a_room(lambda step: [0.6 * (step > 4)] * 3 + [0]):
        story = Story(period_s=0.5)
        epochs = story.scheduler.epochs
        assert story.world.run(60, lambda: story.results[-1].step > 60)
    assert {got.status for got in story.results[5:]} == {"skipped"}
    assert story.scheduler.epochs - epochs <= 6


def test_a_standby_of_many_workers_takes_none_of_their_room_and_keeps_to_its_own():
    with with_shares_of_a_room(lambda step: [0.9 * (step > 20)] * 4):
        story, most_bytes = Story(waits=True, period_s=0.5), []
        for _ in range(6):
            story.cluster.add_worker(machine="machine0")

        def check(_):
            items = story.cluster.workers[1].machine._replicas.items.values()
            most_bytes.append(sum(item.copy.excess_bytes for item in items if item.copy.key.particle_tile))

        story.world.check = check
        story.world.run(20)
        assert story.finish() == []
    assert statuses(story.reader) == {"ok"}
    assert max(most_bytes) <= memory.particle_room(MACHINE_BYTES)


def test_the_backlog_of_a_lower_priority_does_not_hold_up_a_redistribution(no_floods):
    story = Story(period_s=0.5)
    slow = story.submit(200, "total", priority=-1)
    story.world.pipeline_task_s[200] = 2.0
    assert story.world.run(20, lambda: waiting_tiles(story) > 5)
    ranks = [node.machine for node in story.simulation.nodes]
    assert story.world.run(20, lambda: len({rank.position for rank in ranks}) == 1)
    for rank in ranks:
        rank.redistribute(rank.blocks, rank.join.declared, rank.statics)
    assert story.world.run(3, lambda: story.scheduler.registry.run.earlier_legs)
    story.world.pipeline_task_s.clear()
    assert story.world.run(30, lambda: slow.done and story.reader.done)
    assert statuses(story.reader) == {"ok"}
    assert statuses(slow) == {"ok", "skipped"}
    assert any("a higher priority could not wait" in got.reason for got in skipped(slow))


def test_a_step_without_room_is_skipped_though_a_draining_job_holds_one_of_its_number():
    shares = [0.01]
    with with_shares_of_a_room(lambda step: [shares[0], 0, 0, 0]):
        story = Story(analysis="chunked")
        story.world.hung.add(100)
        story.simulation.last_step = story.simulation.position + 3
        assert story.world.run(30, lambda: all(story.simulation.closed))
        held, shares[0] = story.cursors[100].uncommitted()[0], 2
        story.simulation = users.Simulation(story.world, 4, 0.5, name="next")
        assert story.world.run(10, lambda: all(node.machine.session for node in story.simulation.nodes))
        reader = story.submit(200, "total")
        story.simulation.start()
        story.world.run(10)
    assert statuses(reader) == verdicts(story, held) == {"skipped"}


def test_a_hung_reader_that_holds_most_of_the_room_costs_its_equals_no_step_once_it_is_suspended():
    with with_shares_of_a_room(lambda step: [0.6, 0, 0, 0]):
        story = Story(period_s=1.0)
        story.submit(200, "total")
        story.world.hung.add(200)
        assert story.world.run(2 * STUCK_S, lambda: story.cursors[200].suspended)
        story.world.run(30)
    assert [got.status for got in story.results[-20:]] == ["ok"] * 20
    assert story.results[-1].step >= story.simulation.position - 2


@pytest.mark.parametrize(
    "kind",
    [
        "fields",
        pytest.param(
            "particles", marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 5528")
        ),
    ],
)
def test_hung_readers_that_hold_more_than_their_reservation_cost_the_others_no_step(kind):
    with with_shares_of_a_room(lambda step: [0.8, 0, 0, 0]):
        story = Story(analysis="chunked", period_s=1.0)
        healthy, *_ = (story.submit(pipeline, "total") for pipeline in (200, 300, 400))
        for pipeline in 300, 400:
            story.world.hung.add(pipeline)
            story.world.run(2 * STUCK_S)
            assert story.cursors[pipeline].suspended
        story.world.run(30)
    results, latest = (
        story.results if kind == "fields" else healthy.reading.results,
        healthy.reading.results[-1],
    )
    assert latest.status == "ok" or "suspended analyses: cancel" in latest.reason
    assert [got.status for got in results[-20:]] == ["ok"] * 20
    assert results[-1].step >= story.simulation.position - 2
