"""When a put waits for its acknowledgement."""

from unittest import mock

import pytest

from tailrace.bridge.receipt import Receipt
from tailrace.bridge.timing import AcceptancePredictor, pause_after, pause_before_summaries
from tailrace.net.pump import Turn
from tailrace.protocol.wire.messages import Key, Kind
from tailrace.worker.ingest.intake import Intake


def test_after_a_late_step_it_takes_several_prompt_ones_to_wait_again():
    predictor, seen = AcceptancePredictor(2), []
    for status, deadline in [("pending", -1), ("accepted", 1e12), ("accepted", 1e12), ("accepted", -1)]:
        predictor.time(Receipt(0, status), deadline)
        predictor.review()
        seen.append(predictor.is_prompt)
    assert seen == [False, False, True, False]


@pytest.mark.parametrize(("step_s", "expected"), [(25, [4, 5, 16, 32, 33, 34, 35]), (1, [])])
def test_after_late_verdicts_starved_ranks_wait_only_for_long_steps_and_all_in_the_same(step_s, expected):
    predictor, tried = AcceptancePredictor(4), []
    for step in range(3, 36):
        predictor.time(Receipt(step, "accepted"), deadline := step * step_s)
        tries = predictor.is_worth_trying(step)
        tried += [step] * tries
        is_seen_in_time = tries and step >= 20  # Only a rank that waits sees that verdicts are prompt again.
        with mock.patch("tailrace.bridge.timing.perf_counter", return_value=deadline + (not is_seen_in_time)):
            predictor.review()
    assert tried == expected


def test_after_late_verdicts_only_some_steps_get_second_copies_until_one_is_prompt():
    predictor, tried = AcceptancePredictor(4), []
    for step in filter(predictor.is_trial, range(1, 36)):
        tried.append(step)
        predictor.time(Receipt(step, "accepted"), deadline=-1 if step < 20 else 1e12)
        predictor.review()
    assert tried == [1, 2, 3, 16, 32, 33, 34, 35]
    assert predictor.is_prompt


@pytest.mark.parametrize("backlog", [0, 1, 3, 20, 63])
def test_trials_copy_one_step_in_sixteen_at_most_however_long_the_backlog_is(backlog):
    predictor = AcceptancePredictor(4)
    for step in range(3):
        predictor.time(Receipt(step, "accepted"), deadline=-1)
    predictor.review()
    trials = sum(predictor.is_trial(step, backlog) for step in range(4096))
    assert 0 < trials * (backlog + 1) <= 4096 / 16


def test_a_worker_judges_by_the_sizes_until_it_has_timed_a_piece():
    clock = mock.Mock(return_value=5.0)
    intake = Intake({1: mock.Mock(turn=Turn(), has_payload=False)}, clock)
    intake.expect([48_000_000] * 2)
    assert intake.slowest_s < 0.05
    intake.expect([48_000_000] * 16)
    assert intake.slowest_s > 0.15
    intake.begin(1, Key(Kind.PIECE, 0, 0), 48_000_000)
    clock.return_value = 5.0625
    intake.end(1)
    assert intake.slowest_s == 0.0625


@pytest.mark.parametrize(
    ("copy_s", "step_s", "own_bytes", "most_bytes", "pause_s"),
    [
        (0.002, 1, 5e6, 5e6, 0.003),
        (0.002, 1, 5e6, 5e7, 0.02),
        (0.002, 0.16, 5e6, 5e7, 0.01),
        (0.0001, 1, 100, 4e6, 0.004),
        (0.02, 0.1, 5e7, 5e7, 0.02),
    ],
)
def test_elements_wait_for_the_machines_largest_copy(copy_s, step_s, own_bytes, most_bytes, pause_s):
    assert pause_after(copy_s, step_s, own_bytes, most_bytes, has_summaries=False) == pytest.approx(pause_s)


@pytest.mark.parametrize(
    ("copy_s", "own_bytes", "most_bytes", "pause_s"),
    [(4e-4, 1e6, 1e6, 4e-4), (4e-4, 1e6, 4e6, 16e-4), (4e-4, 1e6, 1e8, 3e-3), (0.03, 5e7, 5e7, 3e-3)],
)
def test_summaries_wait_for_the_largest_copy_unless_that_is_long(copy_s, own_bytes, most_bytes, pause_s):
    assert pause_before_summaries(copy_s, own_bytes, most_bytes, is_alone=True) == pytest.approx(pause_s)
    assert pause_before_summaries(copy_s, own_bytes, most_bytes, is_alone=False) == 3e-3
