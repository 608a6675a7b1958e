"""When the goals of a recorder that has had SIGTERM move, and when they stand."""

import signal
from types import SimpleNamespace

from tailrace.client.feed.progress import Headway
from tailrace.net.system.sigterm import Sigterm
from tailrace.protocol.control.jobs import FOREVER, Steps
from tailrace.protocol.control.placement import Watermark
from tailrace.recording.termination import Termination

PIPELINE = SimpleNamespace(id=1, steps=Steps(), past=None, readers=0)


def progress_at(step, may_offer_steps, has_open_steps, is_retiring=False):
    headway = Headway(0, FOREVER, Watermark(step), False, has_open_steps)
    return SimpleNamespace(may_offer_steps=may_offer_steps, is_retiring=is_retiring, of=lambda _: headway)


def test_the_goals_move_while_a_step_can_be_accepted_and_then_chase_no_skipped_steps():
    termination = Termination(sigterm := Sigterm())

    def goal_at(step, is_retiring, has_open_steps):
        termination.begin_look()
        termination.follow([PIPELINE], progress_at(step, not is_retiring, has_open_steps, is_retiring))
        return termination.is_settled, termination.last_results[PIPELINE.id]

    with sigterm.noted():
        signal.raise_signal(signal.SIGTERM)
    assert goal_at(5, False, False) == (False, 4)
    assert goal_at(7, True, True) == (False, 6)
    assert goal_at(9, True, False) == goal_at(20, True, False) == (True, 8)
    assert goal_at(30, False, False) == (False, 29), "a new worker has joined"


def test_a_look_that_began_before_the_signal_sets_no_goals():
    termination = Termination(sigterm := Sigterm())
    termination.begin_look()
    with sigterm.noted():
        signal.raise_signal(signal.SIGTERM)
    termination.follow([], progress_at(0, may_offer_steps=False, has_open_steps=False))
    assert not termination.is_settled


def test_saves_are_urgent_while_all_workers_retire_even_without_a_signal():
    termination = Termination(Sigterm())
    for is_retiring in (False, True, False):
        termination.follow([PIPELINE], progress_at(5, not is_retiring, False, is_retiring))
        assert termination.is_urgent == is_retiring and not termination.is_settled


def test_a_growing_capture_becomes_a_goal_when_the_run_ends_after_the_goals_have_settled():
    termination = Termination(sigterm := Sigterm())
    sigterm.has_come, event = True, SimpleNamespace(step=2, owed=100)
    headway = Headway(0, FOREVER, Watermark(9, capture_index=SimpleNamespace(events=[event])), False, False)

    def goals(has_ended):
        progress = SimpleNamespace(may_offer_steps=False, is_retiring=True, run="run", of=lambda _: headway)
        progress.has_ended = lambda _: has_ended
        termination.begin_look()
        termination.follow([PIPELINE], progress)
        return termination.is_settled, termination.growing, termination.last_captures

    assert goals(has_ended=False) == (True, {PIPELINE.id: [event]}, {PIPELINE.id: -1})
    assert goals(has_ended=True) == (True, {}, {PIPELINE.id: event.step})
