"""How a worker takes pieces in turn, and what it measures of its link and its executors."""

import asyncio
from collections import Counter
from math import inf
from types import SimpleNamespace
from unittest import mock

import pytest
from msgspec.structs import replace

from tailrace.net.activity import Work
from tailrace.net.connection import Traffic
from tailrace.protocol.control.placement import NO_SPEED, Member, Placement
from tailrace.protocol.control.run_state import RunState, Schedule
from tailrace.protocol.control.step_timings import LINK
from tailrace.protocol.wire.messages import Key, Kind
from tailrace.worker.execution.task_timer import TaskTimer
from tailrace.worker.ingest.intake import Intake
from tailrace.worker.ingest.link_timer import LinkTimer
from tailrace.worker.step_timer import StepTimer
from tailrace.worker.view import View

PIECE_BYTES, RANKS, TICKS_A_STEP = 10_000_000, 10, 50


class Socket:
    is_hopeless = has_payload = False

    def __init__(self):
        self.traffic, self.held, self.heard = Traffic(), False, False

    def hold(self, held):
        self.held = held


class Worker:
    """Its ranks' pieces share a link, and each rank has a top speed. Rates are in bytes a second."""

    def __init__(self, link, sender=inf, speed=1.0):
        self.link, self.sender, self.now, self.tests = link, sender, 0.0, 0
        self.readings = []
        """What the next tests of the link find, in place of its true rate."""
        self.sockets = {rank: Socket() for rank in range(RANKS)}
        self.intake = Intake(self.sockets, lambda: self.now)
        members = [Member(name, name, name, 1) for name in "ab"]
        self.view = View(Placement(1, members=members, speeds=[speed, 1.0]), RunState(), "a", {}, {})
        self.link_timer = LinkTimer(self.intake, self._test_link, self.view)
        sizes = Counter(dict.fromkeys(self.sockets, PIECE_BYTES))
        self.step_timer = StepTimer(
            self.link_timer, SimpleNamespace(drivers={}, bytes_by_rank=lambda: sizes), {}
        )
        self.step_timer.tick(self.now, self.view)
        self.summary = self.step_timer.summary(self.view).stages[LINK]
        self.steps = 0

    @property
    def timing(self):
        return self.step_timer._link_timing

    def _test_link(self, address):
        self.tests += 1
        bytes_per_s = self.readings.pop(0) if self.readings else self.link
        return SimpleNamespace(bytes_per_s=bytes_per_s, end=lambda: None)

    def step(self, in_epoch=None):
        """Returns how long after the put each piece was complete."""
        if in_epoch:
            self.view = View(replace(self.view.placement, epoch=in_epoch), self.view.run_state, "a", {}, {})
            self.step_timer.tick(self.now, self.view)
        began_at, left, took_s = self.now, dict.fromkeys(self.sockets, PIECE_BYTES), []
        self.view.run_state = RunState(Schedule(reached=self.steps + 1))
        for rank in left:
            self.intake.begin(rank, Key(Kind.PIECE, self.steps, rank), PIECE_BYTES)
        for moment in range(10 * TICKS_A_STEP):
            if moment % 10 == 0:
                self.intake.tick()
                self.step_timer.tick(self.now, self.view)
                self.summary = self.step_timer.summary(self.view).stages[LINK]
            self.now += 0.01
            for rank in (flowing := [rank for rank in left if not self.sockets[rank].held]):
                size_bytes = min(left[rank], round(0.01 * min(self.sender, self.link / len(flowing))))
                self.sockets[rank].traffic.bytes_in += size_bytes
                left[rank] -= size_bytes
                if not left[rank]:
                    del left[rank]
                    self.intake.end(rank)
                    took_s.append(self.now - began_at)
        self.steps += 1
        return took_s

    def settle(self):
        return [self.step() for _ in range(4)][-1]


def test_a_slow_link_is_timed_and_tested():
    worker = Worker(link=25e6)
    took_s = worker.settle()
    assert took_s[-1] == pytest.approx(4, rel=0.03)
    timing = worker.timing
    assert (timing.period_s, timing.own_s) == pytest.approx((5, 4), rel=0.03)
    assert worker.tests == 2


def test_slow_senders_all_send_at_once_and_the_link_is_not_blamed():
    worker = Worker(link=200e6, sender=2.5e6)
    assert worker.settle()[-1] == pytest.approx(4, rel=0.03)
    assert (worker.timing.took_s, worker.timing.own_s) == pytest.approx((4, 0.5), rel=0.03)


@pytest.mark.parametrize("earlier_steps", [0, 4])
def test_one_poor_test_does_not_blame_the_link_for_its_slow_senders(earlier_steps):
    """The peer that a link is tested against may itself be slow, or busy at that moment."""
    worker = Worker(link=200e6, sender=5e6)
    for _ in range(earlier_steps):
        worker.step()
    worker.sender, worker.readings, own_s = 2.5e6, [40e6], []
    for _ in range(6):
        worker.step()
        own_s += [worker.timing.own_s] if worker.timing else []
    assert not worker.readings
    assert max(own_s) == pytest.approx(0.5, rel=0.03)


def test_one_bad_step_counts_for_nothing_and_two_do():
    worker = Worker(link=200e6)
    worker.settle()
    worker.link, own_s = 25e6, []
    for _ in range(3):
        worker.step()
        own_s.append(worker.timing.own_s)
    assert own_s == pytest.approx([0.5, 0.5, 4], rel=0.05)


def test_the_first_to_report_a_general_slowdown_does_not_seem_slow():
    early, late = workers = Worker(link=200e6), Worker(link=200e6)
    for worker, steps in zip(workers, (3, 2), strict=True):
        worker.settle()
        worker.link = 25e6
        for _ in range(steps):
            worker.step()
    assert early.timing.took_s > 4 * late.timing.took_s
    assert early.summary.merge(late.summary).usual_s(early.timing) == pytest.approx(
        early.timing.own_s, rel=0.05
    )


def test_a_relieved_worker_sees_its_link_recover_although_its_ranks_send_no_faster():
    worker = Worker(link=25e6, sender=2.5e6, speed=0.5)
    worker.settle()
    worker.link = 200e6
    worker.settle()
    assert worker.link_timer.bytes_per_s == 200e6


def test_a_link_that_has_recovered_is_not_taken_to_be_as_slow_as_its_ranks():
    worker = Worker(link=25e6, sender=4e6)
    worker.settle()
    worker.link = 200e6
    took_s = worker.settle()
    assert (worker.link_timer.bytes_per_s, worker.tests) == (200e6, 3)
    assert took_s[-1] == pytest.approx(2.5, rel=0.05)


def test_a_poor_test_of_the_link_counts_for_nothing_beside_the_pieces_that_it_has_carried():
    """A test behind a deep queue finds little, and a window of skipped steps has no pieces to correct it."""
    worker = Worker(link=25e6, speed=0.5)
    worker.settle()
    worker.link = 1e6
    worker.sockets.clear()
    worker.settle()
    assert worker.timing.own_s == pytest.approx(4, rel=0.05)


def test_a_relieved_worker_that_gets_no_more_pieces_is_judged_by_the_tests_of_its_link():
    worker = Worker(link=25e6)
    worker.settle()
    placement = Placement(2, members=worker.view.placement.members, speeds=[NO_SPEED, 1.0])
    worker.view = View(placement, worker.view.run_state, "a", {}, {})
    worker.sockets.clear()
    worker.settle()
    assert worker.timing.own_s == pytest.approx(4, rel=0.05)
    worker.link = 200e6
    worker.settle()
    assert worker.timing.own_s == pytest.approx(0.5, rel=0.05)


@pytest.mark.parametrize("was_benched", [False, True])
def test_a_worker_that_returns_is_not_judged_by_its_link_from_before_it_was_left_out(was_benched):
    worker = Worker(link=200e6)
    worker.settle()
    worker.link, (own, other), run_state = 25e6, worker.view.placement.members, worker.view.run_state
    worker.sockets.clear()
    if was_benched:
        worker.step_timer.tick(worker.now, View(Placement(2, [other], benched=[own]), run_state, "a", {}, {}))
    worker.view = View(Placement(3, members=[own, other], speeds=[NO_SPEED, 1.0]), run_state, "a", {}, {})
    for _ in range(5):
        worker.step()
        assert worker.timing is None or worker.timing.own_s == pytest.approx(4, rel=0.05)
    assert worker.timing


def test_a_relieved_link_neither_lacks_headroom_nor_is_a_yardstick():
    worker = Worker(link=22e6)
    worker.settle()
    assert (worker.summary.full, worker.summary.yardsticks) == (1, 1)
    placement = Placement(2, members=worker.view.placement.members, speeds=[NO_SPEED, 1.0])
    worker.view = View(placement, worker.view.run_state, "a", {}, {})
    worker.sockets.clear()
    worker.settle()
    assert (worker.summary.full, worker.summary.yardsticks, len(worker.summary.slowest)) == (0, 0, 1)


def test_a_slow_link_is_found_although_every_step_has_an_epoch_of_its_own():
    worker = Worker(link=22e6)
    for epoch in range(2, 6):
        worker.step(in_epoch=epoch)
    assert worker.timing.own_s == pytest.approx(4.5, rel=0.03)
    assert worker.summary.unmeasured, "the bytes of its new ranks may not be known yet"


@pytest.mark.parametrize(("was_benched", "earlier_s"), [(False, 0.5), (True, 0)])
def test_a_timing_has_the_pace_of_the_epoch_before_and_no_older_one(was_benched, earlier_s):
    worker = Worker(link=200e6)
    worker.settle()
    if was_benched:
        serving = worker.view.placement
        benched = Placement(2, members=serving.members[1:], benched=serving.members[:1], speeds=[1.0])
        worker.step_timer.summary(View(benched, worker.view.run_state, "a", {}, {}))
    worker.link = 22e6
    worker.step(in_epoch=3)
    worker.settle()
    assert worker.summary.slowest[0].earlier_s == pytest.approx(earlier_s, rel=0.03)


def test_a_fast_link_is_never_tested():
    worker = Worker(link=5e9)
    worker.settle()
    assert (worker.tests, worker.link_timer.bytes_per_s) == (0, inf)


def test_nothing_is_read_into_a_buffer_until_it_is_ready():
    async def receive():
        worker, ready = Worker(link=25e6), asyncio.Future()
        worker.intake.hold_until(0, ready)
        worker.intake.tick()
        assert worker.sockets[0].held
        ready.set_result(None)
        await asyncio.sleep(0)
        assert not worker.sockets[0].held

    asyncio.run(receive())


@pytest.mark.parametrize("is_hopeless", [False, True])
def test_a_link_that_waits_for_a_grant_counts_as_heard_unless_it_damages_every_try(is_hopeless):
    async def wait():
        link = mock.Mock(asked_bytes=PIECE_BYTES, taken_bytes=0, is_hopeless=is_hopeless)
        link.heard, intake = False, Intake({0: link})
        intake.attach(0)
        intake.tick()
        assert link.heard != is_hopeless

    asyncio.run(wait())


def test_a_worker_that_waits_for_a_grant_is_excused_but_does_not_count_as_heard():
    """Any link that is heard shows that its worker lives."""

    async def wait():
        link = mock.Mock(asked_bytes=PIECE_BYTES, taken_bytes=0, is_hopeless=False, heard=False)
        intake = Intake({7: link})
        intake.hear_request(link)
        intake.tick()
        assert (intake.waiting_workers(), link.heard) == ({7}, False)

    asyncio.run(wait())


def test_a_rank_of_an_earlier_run_is_not_named_as_the_slowest():
    worker = Worker(link=25e6)
    worker.view.ranks = list(range(RANKS))
    worker.settle()
    assert worker.timing.slowest_rank in range(RANKS)
    worker.view.ranks = []
    worker.settle()
    assert worker.timing.slowest_rank is None


def test_a_state_that_is_on_its_way_is_limited_by_the_capacity_of_the_link_once_that_is_known():
    state, granted_tile = mock.Mock(is_in_transfer=True, asks=None), mock.Mock(is_in_transfer=True)
    idle, new = mock.Mock(is_in_transfer=False, asks=None), mock.Mock(asks=None, traffic=Traffic())
    intake = Intake(dict(enumerate([state, granted_tile, idle, new])))
    intake.limit_windows(inf)
    state.limit_window.assert_not_called()
    intake.limit_windows(25e6)
    state.limit_window.assert_called_once_with(25e6)
    assert not any(other.limit_window.called for other in (granted_tile, idle, new))


class Tasks:
    """An executor that gets a step every 5 s, and whose windows are as long."""

    def __init__(self, durations_s):
        self.now, self._spans = 0.0, []
        for step, took_s in enumerate(durations_s):
            start = max([5.0 * step, *(end for _, end in self._spans)])
            self._spans.append((start, start + took_s))

    def work(self):
        done_s = [end - start for start, end in self._spans if end <= self.now]
        return Work(len(done_s), sum(done_s), sum(done_s), len(done_s) if self.stuck_s() else None)

    def stuck_s(self):
        return next((self.now - start for start, end in self._spans if start <= self.now < end), 0.0)

    def timings(self, windows):
        timer = TaskTimer(self)
        for tick in range(1, 1 + windows * TICKS_A_STEP):
            self.now = tick / 10
            timer.tick(self.now)
            if tick % TICKS_A_STEP == 0:
                timer.close_window()
                yield timer.timing(0, 1.0, 100, 5.0)


@pytest.mark.parametrize(
    ("durations_s", "expected_s"),
    [
        ([1, 1, 6.5, 1, 1], [1, 1, 1, 1]),
        ([1, 1, 4, 4, 4], [1, 1, 4, 4]),
        ([1, 1, 7, 7, 7], [1, 1, 4.9, 7]),
        ([1, 1, inf], [1, 1, 10, 10]),
    ],
    ids=["one slow step", "slow", "slower than a window", "hung"],
)
def test_an_executor_is_slow_from_its_second_bad_window_on(durations_s, expected_s):
    first, *timings = Tasks(durations_s).timings(5)
    assert first is None
    assert [timing.own_s for timing in timings] == pytest.approx(expected_s)
    assert timings[-1].is_hung == (inf in durations_s)


def test_one_step_is_no_timing_however_long_the_executor_then_waits_for_the_next():
    """The first step after a move is often slow, and would then call for one move after another."""
    assert list(Tasks([4]).timings(4)) == 4 * [None]


def test_a_task_that_is_no_longer_than_an_earlier_one_does_not_hang():
    hung = [bool(timing and timing.is_hung) for timing in Tasks([14, 14, 14]).timings(9)]
    assert hung == [False, True] + 7 * [False]


@pytest.mark.parametrize(("overrunning_s", "is_hung"), [(5, False), (10, True)])
def test_a_new_executor_counts_as_hung_if_those_before_it_kept_overrunning(overrunning_s, is_hung):
    timing = TaskTimer(Tasks([])).timing(0, 1.0, 100, 1.0, overrunning_s)
    assert bool(timing and timing.is_hung) is is_hung
