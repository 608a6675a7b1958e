"""When the goals of a recorder that has had SIGTERM move, and when they stand."""

import signal
from types import SimpleNamespace

from tailrace.client.feed.progress import Headway
from tailrace.protocol.control.jobs import FOREVER, Steps
from tailrace.protocol.control.placement import Watermark
from tailrace.recording.termination import Termination

PIPELINE = SimpleNamespace(id=1, steps=Steps(), past=None, readers=0)


def test_the_goals_take_up_a_late_signal_to_the_workers_and_then_chase_no_skipped_steps():
    termination = Termination()

    def goal_at(step, is_leaving, has_open_steps):
        headway = Headway(0, FOREVER, Watermark(step), False, has_open_steps)
        progress = SimpleNamespace(is_root_leaving=is_leaving, is_retiring=is_leaving, of=lambda _: headway)
        termination.begin_look()
        termination.follow([PIPELINE], progress)
        return termination.is_settled, termination.last_results[PIPELINE.id]

    with termination.on_sigterm():
        signal.raise_signal(signal.SIGTERM)
    assert goal_at(5, False, True) == goal_at(6, False, True) == (True, 4)
    assert goal_at(7, True, True) == (False, 6)
    assert goal_at(9, True, False) == goal_at(20, True, False) == (True, 8)


def test_a_look_that_began_before_the_signal_sets_no_goals():
    termination, before_the_run = Termination(), SimpleNamespace(is_root_leaving=False, is_retiring=False)
    termination.begin_look()
    with termination.on_sigterm():
        signal.raise_signal(signal.SIGTERM)
    termination.follow([], before_the_run)
    assert not termination.is_settled
