"""A job that asks for far more than the links carry costs higher ones no step, and still gets values."""

from collections import defaultdict
from itertools import groupby

import pytest

from tailrace.protocol.wire.messages import TileCopy
from tests.simulated import users
from tests.simulated.intake import SharedLinks
from tests.simulated.jobs.test_memory import PIECE_BYTES
from tests.simulated.story import SIZE, Story

PERIOD_S = 0.15


@pytest.fixture(autouse=True)
def large_pieces():
    with users.in_floats(), users.rows_by_rank(PIECE_BYTES // 8):
        yield


def flooded(*analyses, workers=2):
    """Returns the story and each analysis' results. The priorities fall, and the flood is the lowest."""
    story = Story(workers, analysis=analyses[0], period_s=PERIOD_S, buffer_bytes=9 * PIECE_BYTES // 2)
    lower = [story.submit(200 + 100 * n, name, priority=-1 - n) for n, name in enumerate(analyses[1:])]
    story.world.run(5)
    SharedLinks(story.world, SIZE * PIECE_BYTES / workers / 8 / PERIOD_S)
    flood = story.submit(900, "total", priority=-9)
    story.world.run(40 * PERIOD_S)
    assert sum(got.status == "ok" for got in flood.reading.results) < 10
    return story, [story.results, *(reader.reading.results for reader in lower)]


def skips_within(story, results, steps):
    first = story.simulation.position
    story.world.run(steps * PERIOD_S)
    assert results[-1].step >= story.simulation.position - 5
    return [got.step for got in results if got.step >= first and got.status == "skipped"]


@pytest.mark.parametrize(
    "analyses", [("peak", "peak"), ("corner", "peak"), ("peak", "corner"), ("corner", "corner")]
)
def test_the_second_priority_skips_no_step(analyses):
    story, (_, second) = flooded(*analyses)
    assert skips_within(story, second, 40) == []


def test_a_job_with_a_long_lag_skips_no_step():
    story, (results,) = flooded("long-lag")
    assert skips_within(story, results, 40) == []


@pytest.mark.parametrize("leaver", range(3))
def test_a_job_with_static_arrays_skips_no_step_as_a_worker_retires(leaver):
    story, (results,) = flooded("masked", workers=3)
    story.cluster.retire(story.cluster.workers[leaver])
    assert skips_within(story, results, 60) == []


def test_no_tile_of_the_top_job_shares_a_link_with_one_of_the_flood(monkeypatch):
    """That goes for its static arrays, for its second copies, and for what a new primary asks for."""
    story, _ = flooded("masked", workers=3)
    post, readers = story.world._post, defaultdict(set)

    def note_tiles(end, item):
        if type(item) is tuple and isinstance(item[0], TileCopy) and not item[0].is_summary:
            key = item[0].key
            readers[end].add(end.node.machine.view.priority_of(key) if key.step >= 0 else "static")
        post(end, item)

    monkeypatch.setattr(story.world, "_post", note_tiles)
    story.world.kill(story.primary(0))
    story.world.run(5)
    assert any("static" in own for own in readers.values())
    assert all(own == {-9} for own in readers.values() if -9 in own)


def test_static_arrays_are_granted_at_the_priority_of_their_job():
    story = Story()
    story.submit(200, "masked", priority=5)
    story.world.run(2)
    store = story.primary(0).machine
    assert {store.view.priority_of(key) for key in store._replicas.items if key.step < 0} == {5}


NEVER_FILLS = pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 7481")


@pytest.mark.parametrize(("slots", "slowness"), [(8, 5), (4, 1.5), pytest.param(4, 5, marks=NEVER_FILLS)])
def test_a_window_fills_again_and_again_on_links_that_are_too_slow_for_it(slots, slowness):
    story = Story(analysis="recent", period_s=PERIOD_S, buffer_bytes=slots * PIECE_BYTES + 1000)
    SharedLinks(story.world, SIZE * PIECE_BYTES / 2 / slowness / PERIOD_S)
    story.world.run(170 * PERIOD_S)
    stretches = [status for status, _ in groupby(got.status for got in story.results)]
    assert stretches[stretches.index("skipped") :].count("ok") >= 2
