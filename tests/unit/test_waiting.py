"""When a put waits for its acknowledgement."""

import threading
from time import perf_counter

from tailrace.bridge.machine import Rank
from tailrace.bridge.receipt import Receipt
from tailrace.bridge.shell import RankShell
from tailrace.protocol import messages as m
from tailrace.protocol.machine import Dial


def test_a_rank_does_not_wait_while_its_worker_is_too_slow_for_any_of_its_ranks():
    rank = Rank(m.Join("a", "", 0, 1, {}, None, 0.2), "here")
    shell = RankShell(rank, "", threading.Lock())
    rank.deliver(1, m.Directions("run", 1, "worker"), b"")
    (primary,) = (action.link for action in rank.flush(0) if isinstance(action, Dial))
    rank.deliver(primary, m.Route(1, "worker"), b"")

    def waits(intake_s):
        rank.deliver(primary, m.Beat(intake_s=intake_s), b"")
        return shell.expect(Receipt(0, "pending"), perf_counter() + 60, starved=False)

    assert [waits(1), waits(100), waits(1)] == [True, False, True]
