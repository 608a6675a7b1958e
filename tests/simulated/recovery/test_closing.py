"""On slow links, second copies of tiles are made only when needed, and delay nothing that a commit needs."""

import pytest

from tailrace.bridge.state_machine import COMMIT_WAIT_FACTOR
from tailrace.protocol.state_machine import TICK_S
from tailrace.protocol.timeouts import TIMEOUTS
from tailrace.protocol.wire.messages import TileCopy
from tests.checker.judge import judge
from tests.checker.records import Record
from tests.simulated.story import SIZE, Story

PERIOD_S, TRANSFER_S = 2.0, 1.0
COMMIT_WAIT_S = COMMIT_WAIT_FACTOR * TRANSFER_S
SLACK_S = 1.0
"""Enough for a heartbeat to bring the primary's confirmation, and for a few round trips."""


def on_slow_links(analysis="total", **options):
    story = Story(workers=3, analysis=analysis, period_s=PERIOD_S, **options)
    story.world.bulk_s = story.world.intake_s = TRANSFER_S
    story.world.run(3 * PERIOD_S)
    return story


def copies_between_workers(story):
    """Returns a list that grows by the key of each tile that one worker gets from another."""
    keys, workers = [], story.cluster.workers

    def note(now, end, item):
        match item:
            case (TileCopy(key), _) if end.node in workers and end.other.node in workers:
                keys.append(key)

    story.world.trace = note
    return keys


def close_with_the_next_put(story, **options):
    """Closes each rank straight after its put, and returns how long the slowest took."""
    world, simulation = story.world, story.simulation
    step = simulation.position
    assert world.run(2 * PERIOD_S, lambda: all(len(receipt) > step for receipt in simulation.receipts))
    simulation.halted, began = set(range(SIZE)), world.now
    ranks = [node.machine for node in simulation.nodes if node.alive]
    world.run(0.01)
    for rank in ranks:
        assert rank.outbox.pending()
        rank.close(**options)
    assert world.run(60, lambda: all(rank.is_closed(firm=True) for rank in ranks))
    assert not any(rank.outbox.undelivered() for rank in ranks)
    return world.now - began


@pytest.mark.parametrize("analysis", ["total", "change"])
def test_ranks_that_close_while_the_analyses_keep_up_have_nothing_copied(analysis):
    story = on_slow_links(analysis, spread=0)
    copies = copies_between_workers(story)
    assert close_with_the_next_put(story) < TRANSFER_S + SLACK_S
    assert copies == []


@pytest.mark.parametrize("trouble", ["hang", "lost scheduler"])
def test_a_closing_rank_has_its_steps_copied_once_the_commit_is_late(trouble):
    story = on_slow_links(spread=0)
    copies = copies_between_workers(story)
    if trouble == "hang":
        story.world.hung.add(100)
    else:
        story.world.run(PERIOD_S, lambda: all(node.machine.admitted for node in story.simulation.nodes))
        story.world.kill(story.cluster.scheduler)
    assert COMMIT_WAIT_S < close_with_the_next_put(story) < TRANSFER_S + COMMIT_WAIT_S + SLACK_S
    assert {key.partition for key in copies} == set(range(SIZE))


@pytest.mark.parametrize("options", [{"timeout_s": 3.0}, {"failure": "it diverged"}])
def test_a_rank_in_a_hurry_does_not_wait_that_long(options):
    story = on_slow_links(spread=0)
    story.world.hung.add(100)
    assert close_with_the_next_put(story, **options) < 3.0


def test_the_wait_leaves_time_to_copy_a_backlog():
    story = on_slow_links(spread=0)
    story.world.hung.add(100)
    story.world.run(2 * PERIOD_S)
    story.world.copy_s = TRANSFER_S / 2
    assert close_with_the_next_put(story, timeout_s=6.0) < 6.0


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_a_step_is_made_safe_though_its_primary_fails_during_the_wait(fault):
    story = on_slow_links(spread=0)
    world, primary = story.world, story.primary(0)
    copies = copies_between_workers(story)
    world.hung.add(100)
    step = story.simulation.position
    assert world.run(2 * PERIOD_S, lambda: all(len(receipt) > step for receipt in story.simulation.receipts))
    story.simulation.halted = set(range(SIZE))
    world.run(0.01)
    ranks = [node.machine for node in story.simulation.nodes]
    for rank in ranks:
        rank.close()
    world.run(TRANSFER_S + COMMIT_WAIT_S / 2)
    assert copies == [] and all(rank.outbox.pending() for rank in ranks)
    if fault == "kill":
        world.kill(primary)
    else:
        primary.paused = True
    assert world.run(COMMIT_WAIT_S + 3 * TRANSFER_S, lambda: all(rank.is_closed(firm=True) for rank in ranks))
    assert not any(rank.outbox.undelivered() for rank in ranks)


def test_a_closing_rank_waits_for_no_commit_of_a_suspended_analysis():
    story = on_slow_links(spread=0)
    story.world.hung.add(200)
    story.submit(200, "total")
    assert story.world.run(3 * TIMEOUTS.stuck * TICK_S, lambda: story.cursors[200].suspended)
    story.world.run(5 * PERIOD_S)
    assert close_with_the_next_put(story) < TRANSFER_S + SLACK_S


@pytest.mark.parametrize("bulk_bytes", [1, 1 << 30], ids=["large state", "small state"])
def test_no_commit_waits_behind_the_second_copies_of_tiles(monkeypatch, bulk_bytes):
    monkeypatch.setattr("tailrace.worker.cluster.peers.BULK_BYTES", bulk_bytes)
    story = Story(workers=3, analysis="chunked", period_s=PERIOD_S, waits=True)
    copies, before = copies_between_workers(story), len(story.results)
    story.world.copy_s = PERIOD_S
    story.world.run(10 * PERIOD_S)
    assert copies, "ranks that wait have their tiles copied"
    assert {got.status for got in story.results[before:]} == {"ok"}
    assert story.results[-1].step >= story.simulation.position - 2
    assert story.finish() == []


def test_a_step_that_a_dead_rank_never_delivered_may_stay_pending_on_a_rank_with_a_stalled_link():
    story = Story(workers=3)
    world, simulation = story.world, story.simulation
    stalled, step = simulation.nodes[1], simulation.position
    assert world.run(1, lambda: all(len(receipts) > step for receipts in simulation.receipts))
    assert world.run(1, lambda: story.results[-1].step == step)
    world.hold(stalled.ends[stalled.machine.session.links.bulk].other)
    world.kill(simulation.nodes[-1])
    simulation.last_step = simulation.position + 2
    assert world.run(30, lambda: all(simulation.closed[:-1]) and story.reader.done)
    left = simulation.closed[1].undelivered
    assert left and all(simulation.receipts[0][step][0].status == "accepted" for step in left)
    assert {got.status for got in story.results if got.step in left} == {"lost"}
    assert judge(Record(simulation.logs(), [story.reader.reading]), {}) == []
