"""`put` takes no lock, so it may come between any two lines of the background thread, and the reverse."""

import sys
import threading
from itertools import count, takewhile

import numpy as np
import pytest

import tailrace
from tailrace.bridge.handoff import Handoff
from tailrace.protocol.control.endings import EndReason
from tailrace.protocol.control.run_state import Offer, Schedule
from tailrace.protocol.wire import messages as m
from tests.unit.bridge.test_rank import CORNER, VALUES, WHOLE, Driven


def interleave(work, line, intruder):
    """Calls `intruder` before that line of the bridge's code in `work`. Returns False if it has fewer."""
    lines = count()

    def trace(frame, event, _):
        if event == "line" and next(lines) == line:
            intruder()
        return trace if "tailrace/bridge" in frame.f_code.co_filename else None

    before = sys.gettrace()
    sys.settrace(trace)
    try:
        work()
    finally:
        sys.settrace(before)
    return next(lines) > line


def at_every_line(race):
    """The outcomes of the race at line 0, 1 and so on, until it returns None."""
    return set(takewhile(lambda outcome: outcome is not None, map(race, count())))


@pytest.mark.parametrize(("old", "new"), [(None, "new"), ("old", "new"), ("old", None)])
@pytest.mark.parametrize("is_put_interrupted", [False, True])
def test_both_threads_agree_on_what_a_step_has_taken(old, new, is_put_interrupted):
    def race(line):
        handoff, taken, placed, collected = Handoff(0), [], [], []
        handoff.place(0, old)

        def put():
            taken.append(handoff.take())

        def vote():
            placed.append(handoff.place(0, new))
            collect()

        def collect():
            if handoff.collected < handoff.position:
                collected.append((0, handoff.taken(0)))
                handoff.collected = 1
                handoff.forget_collected()

        if not (interleave(put, line, vote) if is_put_interrupted else interleave(vote, line, put)):
            return None
        collect()
        assert taken == collected == [(0, new if placed[0] else old)]
        return placed[0]

    assert at_every_line(race) == {False, True}


def test_a_rank_votes_for_just_the_offers_that_its_put_has_copied_the_step_for():
    def race(line):
        driven, puts, reports = Driven((WHOLE, CORNER), offers=()), [], []

        def vote():
            driven.hear("old", Schedule(offers=[Offer(2, 0, (2,)), Offer(1, 0, (1,))]))
            reports.extend(driven.sent(m.RankStatus))

        if not interleave(vote, line, lambda: puts.append(driven.rank.begin())):
            return None
        reports.extend(driven.sent(m.RankStatus))
        ((receipt, reservation),) = puts
        readers = reservation.readers if reservation else frozenset()
        assert all(report.yes <= readers and report.no.isdisjoint(readers) for report in reports)
        assert driven.rank.session.voter.votes(driven.rank.session.schedule.offers, 1)[0] == readers
        assert (receipt.status, driven.rank.outbox.pending()) == (
            ("pending", [0]) if readers else ("skipped", [])
        )
        return len(readers)

    assert at_every_line(race) == {0, 1, 2}


@pytest.mark.parametrize(
    "ending", [m.Route(2, None), Schedule(admitted=[0], aborted=EndReason("aborted", "a rank has died"))]
)
def test_a_promised_step_that_is_put_as_the_run_ends_stays_pending_and_spares_the_end_marker(ending):
    def race(line):
        driven, puts = Driven(), []
        rank = driven.rank
        if not interleave(
            lambda: (driven.hear("old", ending), driven.flush()), line, lambda: puts.append(rank.begin())
        ):
            return None
        ((receipt, reservation),) = puts
        if reservation:
            rank.finish(0, 0.0, reservation.cut.copy({"x": VALUES}, reservation.piece, 0, 1))
        if has_ended := bool(rank.session and rank.session.sent_end_marker):
            assert [entry.kinds for entry in rank.outbox.entries.values()] == [{m.Kind.END_MARKER}]
        rank.close()
        rank.leave_now()
        assert (receipt.wait(), rank.outbox.undelivered()) == ("pending", [0])
        return has_ended or reservation is None

    assert at_every_line(race) == {False, True}


@pytest.mark.parametrize("wait", [None, True])
def test_a_put_returns_while_another_thread_keeps_the_bridges_lock(wait):
    arrays = {"x": tailrace.Block([4], [0], [4], "float64")}
    with (
        tailrace.LocalCluster(1) as cluster,
        tailrace.Bridge(cluster.address, rank=0, size=1, arrays=arrays) as bridge,
        tailrace.Client(cluster.address) as client,
    ):
        job, receipts = client.submit({"total": client.array("x").sum(axis=1)}), []
        assert bridge.wait_for_analysis()
        solver = threading.Thread(target=lambda: receipts.append(bridge.put({"x": np.ones(4)}, wait=wait)))
        with bridge._lock:
            solver.start()
            solver.join(30)
            assert [receipt.status for receipt in receipts] == ["pending"]
        assert (receipts[0].wait(30), next(job.results("total", start=0)).value) == ("accepted", 4)


def test_an_interrupt_just_after_a_put_has_taken_its_buffer_costs_only_that_step(monkeypatch):
    arrays, take = {"x": tailrace.Block([4], [0], [4], "float64")}, Handoff.take

    def interrupted_take(handoff):
        monkeypatch.undo()
        take(handoff)
        raise KeyboardInterrupt

    with tailrace.LocalCluster(1) as cluster, tailrace.Client(cluster.address) as client:
        bridge = tailrace.Bridge(cluster.address, rank=0, size=1, arrays=arrays)
        job = client.submit({"total": client.array("x").sum(axis=1)})
        assert bridge.wait_for_analysis()
        monkeypatch.setattr(Handoff, "take", interrupted_take)
        with pytest.raises(KeyboardInterrupt):
            bridge.put({"x": np.ones(4)})
        assert bridge.wait_for_analysis()
        bridge.put({"x": np.ones(4)})
        assert bridge.close(30).undelivered == [0]
        assert [result.status for result in job.results("total", start=0)] == ["lost", "ok"]
