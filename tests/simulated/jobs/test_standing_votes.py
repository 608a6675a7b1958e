"""A rank's vote stands for a run of steps, so it hears few schedules and still copies every admitted step."""

import pytest

from tailrace.bridge.run.run_session import RunSession
from tailrace.protocol.state_machine import TICK_S
from tailrace.protocol.timeouts import TIMEOUTS
from tests.simulated.story import SIZE, Story

PERIOD_S = 0.5


def calm_story(**options):
    """It stops just as the first rank's standing vote has been cast, and has more steps to go."""
    story = Story(period_s=PERIOD_S, **options)
    story.world.run(12 * PERIOD_S)
    assert story.world.run(20 * PERIOD_S, lambda: is_cast(story))
    return story


def is_cast(story):
    session = story.simulation.nodes[0].machine.session
    standing = session.voter.standing
    admitted = story.primary(0).machine.view.run_state.schedule.admitted
    return bool(standing and standing.start in admitted and standing.start + 2 < standing.stop)


def statuses(story):
    return {got.status for got in story.reader.reading.results}


def test_a_calm_rank_hears_one_schedule_in_several_steps(monkeypatch):
    story, heard, hear = calm_story(), [], RunSession.hear
    monkeypatch.setattr(RunSession, "hear", lambda *given: heard.append(given) or hear(*given))
    story.world.run(32 * PERIOD_S)
    assert len(heard) <= 6 * SIZE
    assert story.finish() == [] and statuses(story) == {"ok"}


def test_a_rank_that_stops_putting_soon_hears_that_its_steps_are_accepted():
    story = calm_story()
    story.simulation.halted = set(range(SIZE))
    story.world.run((TIMEOUTS.held_schedule + 2 * TIMEOUTS.beat) * TICK_S + PERIOD_S)
    assert {receipt.status for own in story.simulation.receipts for receipt, _ in own} == {"accepted"}


def test_a_rank_that_asks_hears_at_once():
    story = calm_story()
    story.simulation.halted = set(range(SIZE))
    story.world.run(PERIOD_S)
    node = story.simulation.nodes[0]
    assert node.machine.outbox.pending() and node.machine.ask_for_news()
    story.world.flush(node)
    story.world.run(TICK_S)
    assert not node.machine.outbox.pending()


@pytest.mark.parametrize("with_scheduler", [False, True])
def test_a_vote_binds_the_rank_though_the_primary_that_cast_it_dies(with_scheduler):
    story = calm_story()
    story.world.kill(story.primary(0))
    if with_scheduler:
        story.world.kill(story.cluster.scheduler)
        story.world.run(2)
        story.cluster.restart_scheduler()
    story.world.run(30 * PERIOD_S)
    assert story.finish() == [] and statuses(story) == {"ok"}


def test_a_rank_copies_no_step_that_was_never_offered():
    story = calm_story()
    story.world.kill(story.cluster.scheduler)
    story.world.run(30 * PERIOD_S)
    offered_before = story.primary(0).machine.view.run_state.schedule.after_promised
    returned = [status for own in story.simulation.receipts for _, status in own[offered_before:]]
    assert set(returned) == {"skipped"}
