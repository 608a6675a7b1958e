"""When a put waits for its acknowledgement."""

import threading
from time import perf_counter
from unittest import mock

from tailrace.bridge.machine import Rank
from tailrace.bridge.receipt import Receipt
from tailrace.bridge.shell import RankShell
from tailrace.protocol import messages as m
from tailrace.protocol.machine import Dial
from tailrace.worker.intake import Intake


def test_a_rank_does_not_wait_while_its_worker_is_too_slow_for_any_of_its_ranks():
    rank = Rank(m.Join("a", "", 0, 1, {}, None, 0.2), "here")
    shell = RankShell(rank, "", threading.Lock())
    rank.deliver(1, m.Directions("run", 1, "worker"), b"")
    (primary,) = (action.link for action in rank.flush(0) if isinstance(action, Dial))

    def waits(message):
        rank.deliver(primary, message, b"")
        return shell.expect(Receipt(0, "pending"), perf_counter() + 60, starved=False)

    assert not waits(m.Route(1, "worker", intake_s=100))
    assert [waits(m.Beat(intake_s=intake_s)) for intake_s in (1, 100, 1)] == [True, False, True]


def test_a_worker_judges_by_the_sizes_until_it_has_timed_a_piece():
    intake, connection = Intake(), mock.Mock()
    intake.expect([48_000_000] * 2)
    assert intake.slowest_s < 0.05
    intake.expect([48_000_000] * 16)
    assert intake.slowest_s > 0.15
    with mock.patch("tailrace.worker.intake.monotonic", side_effect=[5.0, 5.0625]):
        intake.begin(connection, 48_000_000)
        intake.end(connection)
    assert intake.slowest_s == 0.0625
