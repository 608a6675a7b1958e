"""Which of several steering values a coordinator reports, if their steps are committed at once."""

from unittest.mock import MagicMock

import pytest

from tailrace.protocol.control.placement import Watermark
from tailrace.protocol.control.run_state import Cursor, RunState
from tailrace.protocol.control.steering import Setting, encode
from tailrace.worker.results.coordinator import Coordinator

VALUES = [float("nan"), 1.0, 0.0]


@pytest.mark.parametrize(("listener", "step"), [("", 2), ("engine", 1)])
def test_it_is_the_latest_but_for_the_engine_the_first_true_one(listener, step):
    results, view, analysis = MagicMock(), MagicMock(), MagicMock()
    results.oldest_to_keep.return_value = 0
    results.visible = lambda _, at: (MagicMock(watermark=Watermark(at + 1), numbers=encode(VALUES[at])), b"")
    view.run.listener, view.run_state = listener, RunState(cursors={1: Cursor(0, Watermark(0))})
    analysis.pipeline = MagicMock(id=1, resume=Watermark(len(VALUES)), draining=None)
    analysis.spec.steers, analysis.spec.state_bytes.total = "stop", 0
    coordinator = Coordinator(MagicMock(), results, view, analysis, MagicMock())
    coordinator.advance()
    assert coordinator.setting == Setting(step, "stop", encode(VALUES[step]))
