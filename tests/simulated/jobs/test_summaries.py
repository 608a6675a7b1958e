"""A summary waits behind no bulk data, neither for a link nor for a buffer."""

import cProfile
import random
from collections import Counter

import pytest

from tailrace.protocol.control.jobs import MOST_STEPS
from tailrace.protocol.wire.messages import Fetched, Proceed
from tests.checker.judge import USED, judge
from tests.checker.records import Record
from tests.simulated import users
from tests.simulated.intake import SharedLinks
from tests.simulated.invariants import Invariants
from tests.simulated.jobs.test_memory import JOB, PIECE_BYTES, step_bytes
from tests.simulated.jobs.test_neighbours import data_room
from tests.simulated.scenario import Cluster
from tests.simulated.story import SIZE, Story
from tests.simulated.world import World

PERIOD_S = 0.5
FOUR_PIECES_BYTES = 4 * 8 * users.length(1)


@pytest.fixture(autouse=True)
def floats():
    with users.in_floats():
        yield


def start(analysis, bulk_priority, **options):
    story = Story(analysis=analysis, period_s=PERIOD_S, buffer_bytes=FOUR_PIECES_BYTES, **options)
    bulk = story.submit(200, "total", priority=bulk_priority).reading
    bulk.priority = bulk_priority
    story.world.run(5)
    return story, bulk


@pytest.mark.parametrize("holds_gil", [False, True])
@pytest.mark.parametrize("analysis", ["peak", "climb"])
def test_a_higher_priority_gets_every_step_on_links_that_carry_a_tenth_of_the_field(analysis, holds_gil):
    story, bulk = start(analysis, -1, holds_gil=holds_gil)
    story.world.bulk_s, slowed_at = 10 * PERIOD_S, len(story.results)
    story.world.run(100 * PERIOD_S)
    assert {got.status for got in story.results[slowed_at:]} == {"ok"}
    assert story.results[-1].step >= story.simulation.position - 2
    statuses = [got.status for got in bulk.results]
    assert statuses.count("skipped") > 50 and "ok" in statuses[-30:]
    assert story.finish() == []
    story.world.run(60, lambda: bulk.ended)
    assert judge(Record(story.simulation.logs(), [story.reader.reading, bulk]), models(story)) == []


@pytest.mark.parametrize("has_elements", [True, False])
def test_a_rank_is_told_to_proceed_once_a_step_and_only_if_its_elements_are_due(has_elements):
    story = start("peak", 0)[0] if has_elements else Story(analysis="peak", period_s=PERIOD_S)
    story.world.bulk_s, counts = 0.8 * PERIOD_S, Counter()
    story.world.run(5)
    position = story.simulation.position
    assert story.world.run(5, lambda: story.simulation.position > position)
    story.world.run(PERIOD_S / 2)
    story.world.trace = lambda _, end, item: counts.update(
        [end.node.name] * (type(item) is tuple and type(item[0]) is Proceed)
    )
    story.world.run(10 * PERIOD_S)
    assert list(counts.values()) == ([10] * SIZE if has_elements else [])


def test_a_rank_is_told_to_proceed_by_an_alert_that_reads_only_every_third_step():
    story, told = start("rare-peak", 0)[0], Counter()
    story.world.bulk_s = 0.8 * PERIOD_S
    story.world.run(5)
    story.world.trace = lambda _, end, item: told.update(
        [end.node.name] * (type(item) is tuple and type(item[0]) is Proceed)
    )
    story.world.run(12 * PERIOD_S)
    assert list(told.values()) == [4] * SIZE


@pytest.mark.parametrize("bulk_priority", [-1, 0, 1])
def test_elements_wait_for_no_summaries_of_a_lower_priority(bulk_priority):
    story, _ = start("peak", bulk_priority)
    for node in story.simulation.nodes:
        cut = node.machine.session.buffers.contract.largest
        assert cut.bulk_bytes and cut.has_summaries and cut.awaits_word == (bulk_priority <= 0)


def test_summaries_that_outrun_an_equals_elements_do_not_have_those_copied_over_slow_links():
    story, _ = start("peak", 0)
    story.world.bulk_s = 30
    admission = story.scheduler.registry.admission

    def may_be_copied():
        schedule = admission.run_state.schedule
        return set(schedule.uncommitted) - set(schedule.kept)

    assert not story.world.run(15, may_be_copied)
    assert admission.run_state.cursors[200].lingers


def test_a_lag_of_a_lower_priority_does_not_keep_the_buffers_from_the_summaries():
    story = Story(analysis="peak", period_s=PERIOD_S, buffer_bytes=FOUR_PIECES_BYTES)
    story.submit(200, "change", priority=-1)
    story.world.run(5)
    story.world.bulk_s, slowed_at = 10 * PERIOD_S, len(story.results)
    story.world.run(100 * PERIOD_S)
    assert {got.status for got in story.results[slowed_at:]} == {"ok"}
    assert story.finish() == []


@pytest.mark.parametrize("holds_gil", [False, True])
def test_a_time_window_of_a_lower_priority_does_not_keep_the_buffers_from_the_summaries(holds_gil):
    story = Story(analysis="peak", period_s=PERIOD_S, buffer_bytes=FOUR_PIECES_BYTES, holds_gil=holds_gil)
    window = story.submit(200, "recent", priority=-1).reading
    story.submit(300, "change", priority=-2)
    story.world.run(20 * PERIOD_S)
    assert "skipped" not in {got.status for got in window.results}, "quick links leave it every step"
    story.world.bulk_s, slowed_at = 10 * PERIOD_S, len(story.results)
    story.world.run(50 * PERIOD_S)
    story.world.bulk_s = 0
    story.world.run(70 * PERIOD_S)
    assert {got.status for got in story.results[slowed_at:]} == {"ok"}
    statuses = [got.status for got in window.results]
    assert statuses.count("skipped") > 30 and set(statuses[-10:]) == {"ok"}
    assert story.finish() == []


@pytest.mark.parametrize("holds_gil", [False, True])
def test_a_time_window_and_a_lag_below_summaries_lose_quick_steps_only_to_slow_links(holds_gil):
    period_s = 0.1
    story = Story(3, "peak", period_s=period_s, buffer_bytes=FOUR_PIECES_BYTES, holds_gil=holds_gil)
    window = story.submit(200, "recent", priority=-1).reading
    story.submit(300, "change", priority=-1)
    story.world.run(20 * period_s)
    settled_at = len(story.results)
    story.world.run(50 * period_s)
    assert [got.status for got in window.results[-45:]] == ["ok"] * 45
    story.world.bulk_s = 10 * period_s
    story.world.run(40 * period_s)
    assert {got.status for got in story.results[settled_at:]} == {"ok"}
    story.world.kill(story.primary(1))
    story.world.bulk_s = 0
    story.world.run(100 * period_s)
    assert {got.status for got in window.results[-20:]} == {"ok"}
    assert story.finish() == []


def test_a_time_window_below_summaries_still_fills_beside_a_slow_analysis():
    story = Story(analysis="peak", period_s=PERIOD_S, buffer_bytes=FOUR_PIECES_BYTES)
    window = story.submit(200, "recent", priority=-1).reading
    story.submit(300, "total", priority=-1)
    story.world.pipeline_task_s[300] = PERIOD_S
    story.world.run(150 * PERIOD_S)
    statuses = [got.status for got in window.results]
    assert "ok" in statuses[statuses.index("skipped") + 20 :]
    assert {got.status for got in story.results} == {"ok"}


@pytest.mark.parametrize("hangs", [False, True])
@pytest.mark.parametrize(("analysis", "lag"), [("total", 0), ("recent", 7)])
def test_summaries_and_a_lower_priority_take_nothing_from_each_other_in_little_memory(analysis, lag, hangs):
    with users.rows_by_rank(PIECE_BYTES // 8), data_room((JOB + lag + 0.25) * step_bytes(5)):
        story = Story(5, "peak", period_s=PERIOD_S, buffer_bytes=4 * PIECE_BYTES + 100)
        invariants = Invariants(story.cluster, story.simulation, storm=False)
        bulk = story.submit(200, analysis, priority=-1).reading
        assert story.scheduler.registry.admission.budget.credits == JOB
        story.world.run(30 * PERIOD_S)
        assert [got.status for got in bulk.results[-15:]] == ["ok"] * 15
        if hangs:
            story.world.pipeline_task_s[200] = 1000
            story.world.run(40 * PERIOD_S)
        assert {got.status for got in story.results} == {"ok"}
        assert story.results[-1].step >= story.simulation.position - 2
        assert invariants.violations == []


@pytest.mark.parametrize("holds_gil", [False, True])
@pytest.mark.parametrize("trouble", ["hangs", "is slow", "has slow links"])
def test_the_steps_of_a_lower_job_with_small_pieces_do_not_fill_the_ranks(trouble, holds_gil):
    story = Story(analysis="peak", period_s=PERIOD_S, holds_gil=holds_gil)
    story.submit(200, "corner", priority=-1)
    if trouble == "hangs":
        story.world.hung.add(200)
    elif trouble == "is slow":
        story.world.pipeline_task_s[200] = 10 * PERIOD_S
    else:
        story.world.bulk_s = 10 * PERIOD_S
    story.world.run(2 * MOST_STEPS * PERIOD_S)
    assert {got.status for got in story.results} == {"ok"}
    assert story.results[-1].step >= story.simulation.position - 2


@pytest.mark.parametrize("holds_gil", [False, True])
def test_two_lower_priorities_on_slow_links_cost_the_summaries_no_step(holds_gil):
    with users.rows_by_rank(PIECE_BYTES // 8):
        story = Story(
            analysis="peak", period_s=PERIOD_S, buffer_bytes=4 * PIECE_BYTES + 100, holds_gil=holds_gil
        )
        story.submit(200, "corner", priority=-1)
        story.submit(300, "total", priority=-2)
        story.world.run(5)
        story.world.bulk_s = 4 * PERIOD_S
        story.world.run(60 * PERIOD_S)
        assert {got.status for got in story.results} == {"ok"}


@pytest.mark.parametrize("holds_gil", [False, True])
def test_the_large_pieces_of_a_lower_job_do_not_shrink_the_window_of_a_higher_one(holds_gil):
    with users.rows_by_rank(PIECE_BYTES // 8):
        story = Story(
            analysis="corner", period_s=PERIOD_S, buffer_bytes=4 * PIECE_BYTES + 100, holds_gil=holds_gil
        )
        story.submit(200, "total", priority=-1)
        story.world.run(5)
        story.world.hung.add(100)
        story.world.run(20 * PERIOD_S)
        story.world.hung.clear()
        story.world.run(5)
        assert {got.status for got in story.results} == {"ok"}
        assert story.finish() == []


def models(story):
    return users.models(SIZE, [got.step for got in story.results if got.status in USED])


def test_a_summary_of_the_same_priority_passes_the_transfer():
    story, bulk = start("peak", 0)
    story.world.bulk_s, slowed_at = 0.8 * PERIOD_S, story.simulation.position
    story.world.run(20 * PERIOD_S)
    totals = {got.step: got.at for got in bulk.results if got.step > slowed_at}
    leads_s = [totals[got.step] - got.at for got in story.results if got.step in totals]
    assert len(leads_s) > 10 and min(leads_s) > 0.5 * PERIOD_S
    assert story.finish() == []


def two_lanes():
    """A job that reads little above one that reads all, and the workers' ends of the upper one's lanes."""
    story = Story(analysis="corner", period_s=PERIOD_S, buffer_bytes=4 * PIECE_BYTES + 1000)
    story.submit(200, "total", priority=-1)
    story.world.run(5)
    attached = ((node, node.machine._ranks._bulk) for node in story.cluster.workers)
    return story, [node.ends[link] for node, links in attached for link in links if links[link].lane]


def test_elements_of_a_higher_priority_overtake_those_of_a_lower_one_on_slow_links():
    with users.rows_by_rank(PIECE_BYTES // 8):
        story, _ = two_lanes()
        story.world.bulk_s_per_byte = 4 * PERIOD_S / PIECE_BYTES
        story.world.run(60 * PERIOD_S)
        assert {got.status for got in story.results} == {"ok"}
        assert story.results[-1].step >= story.simulation.position - 2
        assert story.scheduler.registry.admission.run_state.latest_skip.reason.startswith("overload")


@pytest.mark.parametrize("has_lower_job", [False, True])
def test_a_higher_job_that_needs_half_of_a_slow_link_skips_no_step(has_lower_job):
    """It reads an eighth of each block, and the links carry a quarter."""
    with users.rows_by_rank(PIECE_BYTES // 8):
        story = Story(analysis="eighth", period_s=PERIOD_S, buffer_bytes=4 * PIECE_BYTES + 1000)
        if has_lower_job:
            story.submit(200, "total", priority=-1)
        story.world.run(5)
        story.world.bulk_s_per_byte = 4 * PERIOD_S / PIECE_BYTES
        story.world.run(60 * PERIOD_S)
    assert {got.status for got in story.results} == {"ok"}


@pytest.mark.parametrize("has_lower_job", [False, True])
def test_a_higher_job_that_reads_half_of_each_block_skips_no_step_on_a_slow_link(has_lower_job):
    """The links carry all that it reads, but not all that the lower job does."""
    with users.rows_by_rank(PIECE_BYTES // 8):
        story = Story(analysis="alternate", period_s=PERIOD_S, buffer_bytes=4 * PIECE_BYTES + 1000)
        if has_lower_job:
            story.submit(200, "total", priority=-1)
        story.world.run(5)
        SharedLinks(story.world, SIZE * PIECE_BYTES / 2.5 / PERIOD_S)
        story.world.run(40 * PERIOD_S)
    assert story.results[-1].step >= story.simulation.position - 3
    assert {got.status for got in story.results} == {"ok"}


@pytest.mark.parametrize(
    ("analysis", "slowness", "has_lower_job"),
    [
        ("eighth", 12, True),
        ("alternate", 3.3, True),
        ("most", 2.2, False),
        ("most", 2.2, True),
        ("most", 2.4, False),
        ("most", 2.4, True),
    ],
)
def test_a_higher_job_skips_no_step_while_a_lower_one_starts_on_a_slow_link(
    analysis, slowness, has_lower_job
):
    """It was promised more steps than there are slots for the lower one's pieces."""
    with users.rows_by_rank(PIECE_BYTES // 8):
        story = Story(analysis=analysis, period_s=PERIOD_S, buffer_bytes=4 * PIECE_BYTES + 1000)
        SharedLinks(story.world, SIZE * PIECE_BYTES / slowness / PERIOD_S)
        if has_lower_job:
            story.submit(200, "total", priority=-1)
        story.world.run(40 * PERIOD_S)
    assert [got.step for got in story.results if got.status != "ok"] == []


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 6021")
def test_small_lower_jobs_add_little_to_what_the_stores_do_before_an_alerts_result():
    """A store's work takes no simulated time, so this counts its calls from a put to that step's result."""

    def calls_beside(lower_jobs):
        story, profile = Story(analysis="peak", period_s=2.0), cProfile.Profile()
        for number in range(lower_jobs):
            story.submit(200 + 100 * number, "total", priority=-1)
        story.world.run(10)
        step = story.simulation.position
        story.world.run(3, lambda: story.simulation.position > step)
        with profile:
            story.world.run(3, lambda: story.results[-1].step >= step)
        stats = profile.getstats()
        return sum(n.callcount for n in stats if "tailrace/worker/" in getattr(n.code, "co_filename", ""))

    assert calls_beside(10) < 2 * calls_beside(1)


def skips_above_a_flood(top, middle=None, middle_task_s=None):
    """How many of 50 steps the top job and the middle one skip. The links carry a third of the field."""
    with users.rows_by_rank(PIECE_BYTES // 8):
        story = Story(analysis=top, period_s=PERIOD_S, buffer_bytes=int(4.6 * PIECE_BYTES))
        readers = [story.reader, *([story.submit(300, middle, priority=-1)] if middle else [])]
        flood = story.submit(200, "total", priority=-2)
        story.world.run(5)
        SharedLinks(story.world, 2 * PIECE_BYTES / 3 / PERIOD_S)
        if middle_task_s:
            story.world.pipeline_task_s[300] = middle_task_s
        story.world.run(50 * PERIOD_S)
    assert story.results[-1].step >= story.simulation.position - 3
    assert sum(got.status == "ok" for got in flood.reading.results) < 40
    return [sum(got.status == "skipped" for got in reader.reading.results) for reader in readers]


@pytest.mark.parametrize(("top", "middle"), [("peak", "corner"), ("corner", "eighth"), ("eighth", "corner")])
def test_a_flood_costs_neither_of_two_higher_priorities_a_step(top, middle):
    assert skips_above_a_flood(top, middle) == [0, 0]


@pytest.mark.parametrize(
    ("top", "middle", "task_s"),
    [("corner", "eighth", 2), ("eighth", "alternate", None), ("eighth", "corner", 2)],
)
def test_a_slow_or_large_job_between_them_costs_the_top_one_none(top, middle, task_s):
    assert skips_above_a_flood(top, middle, task_s)[0] == 0


@pytest.mark.parametrize("holds_gil", [False, True])
@pytest.mark.parametrize("is_worker_killed", [False, True])
def test_a_flood_of_the_workers_links_costs_a_higher_job_no_step_and_moves_no_rank(
    holds_gil, is_worker_killed
):
    """The higher job reads an eighth of each block, and all links together carry half."""
    with users.rows_by_rank(PIECE_BYTES // 8):
        options = {"period_s": PERIOD_S, "buffer_bytes": 4 * PIECE_BYTES + 1000, "holds_gil": holds_gil}
        story = Story(analysis="eighth", **options)
        lower = story.submit(200, "total", priority=-1)
        lower.reading.priority = -1
        story.world.run(5)
        worker, flooded_at = story.primary(0), len(story.results)
        view = worker.machine.view
        links = SharedLinks(story.world, len(view.ranks) * PIECE_BYTES / 2 / PERIOD_S)
        story.world.run(40 * PERIOD_S)
        assert worker.machine.view.epoch == view.epoch
        assert {got.status for got in story.results[flooded_at:]} == {"ok"}
        assert {"ok", "skipped"} == {got.status for got in lower.reading.results[-20:]}
        if is_worker_killed:
            story.world.kill(worker)
            story.world.run(20 * PERIOD_S)
        links.bytes_per_s *= 10
        assert story.finish(lower) == []


@pytest.mark.parametrize(
    "order",
    [
        ("total", "peak"),
        pytest.param(
            ("peak", "total"), marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 3525")
        ),
    ],
)
def test_an_alert_and_a_large_job_that_are_submitted_before_the_first_step_both_get_it(order):
    with users.rows_by_rank(PIECE_BYTES // 8):
        world, readers = World(random.Random(0)), []
        cluster = Cluster(world, 2)
        simulation = users.Simulation(world, SIZE, PERIOD_S, 4 * PIECE_BYTES + 100)
        for job, analysis in zip((100, 200), order, strict=True):
            submitter = cluster.submit(job, SIZE, (analysis,))
            assert world.run(20, lambda submitter=submitter: submitter.done)
            readers += cluster.read(job, (analysis,))
        world.run(2)
        simulation.start()
        world.run(8)
    assert [reader.reading.results[0].step for reader in readers] == [0, 0]


@pytest.mark.parametrize(
    "transfer_s",
    [0, 14],
)
def test_a_lower_job_whose_document_is_long_on_its_way_costs_an_alert_no_step(transfer_s, monkeypatch):
    story = Story(analysis="peak", period_s=1.0)
    world, post = story.world, story.world._post
    world.run(10)

    def post_documents_slowly(end, item):
        """Later messages on the link wait behind the document, whose bytes show that the sender lives."""
        if type(item) is tuple and isinstance(item[0], Fetched):
            end.due = max(end.due, world.now) + transfer_s
            for moment in range(20 * transfer_s):
                world.after(moment / 20, lambda: end.node.heard.add(end.link))
        post(end, item)

    monkeypatch.setattr(world, "_post", post_documents_slowly)
    story.submit(200, "total", priority=-1)
    world.run(10)
    assert {got.status for got in story.results} == {"ok"}


@pytest.mark.parametrize("fault", ["reset", "silence"])
def test_a_lane_that_fails_is_replaced(fault):
    with users.rows_by_rank(PIECE_BYTES // 8):
        story, (lane, *_) = two_lanes()
        getattr(story.world, fault)(lane)
        story.world.run(30)
        assert story.results[-1].step >= story.simulation.position - 2
        assert story.finish() == []
