"""How a worker takes pieces in turn, and what it measures of its link and its executors."""

import asyncio
from math import inf
from types import SimpleNamespace

import pytest

from tailrace.net.connection import Traffic
from tailrace.protocol.control.placement import Member, Placement
from tailrace.protocol.control.run_state import RunState, Schedule
from tailrace.protocol.control.step_timings import TimingSummary
from tailrace.protocol.wire.messages import Key, Kind
from tailrace.worker.ingest.intake import AT_ONCE, BEST_BYTES_PER_S, LARGE_BYTES, Intake
from tailrace.worker.ingest.step_timer import StepTimer
from tailrace.worker.view import View

PIECE_BYTES, RANKS, TICKS_A_STEP = 10_000_000, 10, 50


class Socket:
    is_in_transfer = False

    def __init__(self):
        self.traffic, self.held, self.heard = Traffic(), False, False

    def hold(self, held):
        self.held = held

    def limit_window(self, bytes_per_s):
        self.limit_bytes_per_s = bytes_per_s


class Worker:
    """Its ranks' pieces share a link, and each rank has a top speed. Rates are in bytes a second."""

    def __init__(self, link, sender=inf, speed=1.0):
        self.link, self.sender, self.now, self.tests = link, sender, 0.0, 0
        self.sockets = {rank: Socket() for rank in range(RANKS)}
        self.intake = Intake(self.sockets, lambda: self.now)
        members = [Member(name, name, name, 1) for name in "ab"]
        self.view = View(Placement(members=members, speeds=[speed, 1.0]), RunState(), "a", {}, {})
        self.step_timer = StepTimer(self.intake, self._test_link, self.view)
        self.step_timer.install(self.view, RANKS * PIECE_BYTES)
        self.steps, self.tasks_s = 0, 0.5

    def _test_link(self, address):
        self.tests += 1
        return SimpleNamespace(bytes_per_s=self.link, tick=lambda: None, end=lambda: None)

    def step(self):
        """Returns how long after the put each piece was complete."""
        began_at, left, took_s = self.now, dict.fromkeys(self.sockets, PIECE_BYTES), []
        self.view.run_state = RunState(Schedule(reached=self.steps + 1))
        work = {0: (self.steps * self.tasks_s, self.steps)}
        for rank in left:
            self.intake.begin(rank, Key(Kind.PIECE, self.steps, rank), PIECE_BYTES)
        for moment in range(10 * TICKS_A_STEP):
            if moment % 10 == 0:
                self.intake.tick(self.step_timer.link_bytes_per_s)
                self.step_timer.tick(self.now, work)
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


def test_pieces_take_turns_on_a_slow_link_and_it_stays_full():
    worker = Worker(link=25e6)
    took_s = worker.settle()
    assert took_s[AT_ONCE - 1] < 1.5
    assert took_s[-1] == pytest.approx(4, rel=0.03)
    timing = worker.step_timer.timing
    assert (timing.period_s, timing.needed_s, timing.tasks_s) == pytest.approx((5, 4, 0.5), rel=0.03)
    assert worker.tests == 1


def test_slow_senders_all_send_at_once_and_the_link_is_not_blamed():
    worker = Worker(link=200e6, sender=2.5e6)
    assert worker.settle()[-1] == pytest.approx(4, rel=0.03)
    assert (worker.step_timer.timing.took_s, worker.step_timer.timing.needed_s) == pytest.approx(
        (4, 0.5), rel=0.03
    )


def test_one_bad_step_counts_for_nothing_and_two_do():
    worker = Worker(link=200e6)
    worker.settle()
    worker.link, needed_s = 25e6, []
    for _ in range(3):
        worker.step()
        needed_s.append(worker.step_timer.timing.needed_s)
    assert needed_s == pytest.approx([0.5, 0.5, 4], rel=0.05)


def test_the_first_to_report_a_general_slowdown_does_not_seem_slow():
    early, late = workers = Worker(link=200e6), Worker(link=200e6)
    for worker, steps in zip(workers, (3, 2), strict=True):
        worker.settle()
        worker.link = 25e6
        for _ in range(steps):
            worker.step()
    timings = TimingSummary.of(early.step_timer.timing).merge(TimingSummary.of(late.step_timer.timing))
    assert early.step_timer.timing.took_s > 4 * late.step_timer.timing.took_s
    assert timings.speed_of(early.step_timer.timing) == pytest.approx(1, rel=0.05)


def test_a_relieved_worker_sees_its_link_recover_although_its_ranks_send_no_faster():
    worker = Worker(link=25e6, sender=2.5e6, speed=0.5)
    worker.settle()
    worker.link = 200e6
    worker.settle()
    assert worker.step_timer.timing.link_bytes_per_s == 200e6


def test_a_link_that_has_recovered_is_not_taken_to_be_as_slow_as_its_ranks():
    worker = Worker(link=25e6, sender=4e6)
    worker.settle()
    worker.link = 200e6
    took_s = worker.settle()
    assert (worker.step_timer.timing.link_bytes_per_s, worker.tests) == (200e6, 2)
    assert took_s[-1] == pytest.approx(2.5, rel=0.05)


def test_a_fast_link_is_never_tested():
    worker = Worker(link=5e9)
    worker.settle()
    assert (worker.tests, worker.step_timer.timing.link_bytes_per_s) == (0, inf)


def test_an_earlier_step_goes_first_and_a_closed_link_gives_up_its_turn():
    worker = Worker(link=25e6)
    for rank in range(AT_ONCE + 1):
        worker.intake.begin(rank, Key(Kind.PIECE, 7 if rank < AT_ONCE else 6, rank), PIECE_BYTES)
    assert [rank for rank, socket in worker.sockets.items() if socket.held] == [AT_ONCE - 1]
    del worker.sockets[0]
    worker.intake.tick(inf)
    assert not any(socket.held for socket in worker.sockets.values())


def test_nothing_is_read_into_a_buffer_until_it_is_ready():
    async def receive():
        worker, ready = Worker(link=25e6), asyncio.Future()
        worker.intake.hold_until(0, ready)
        worker.intake.tick(inf)
        assert worker.sockets[0].held
        ready.set_result(None)
        await asyncio.sleep(0)
        assert not worker.sockets[0].held

    asyncio.run(receive())


def test_a_rank_of_an_earlier_run_is_not_named_as_the_slowest():
    worker = Worker(link=25e6)
    worker.view.ranks = list(range(RANKS))
    worker.settle()
    assert worker.step_timer.timing.slowest_rank in range(RANKS)
    worker.view.ranks = []
    worker.settle()
    assert worker.step_timer.timing.slowest_rank is None


@pytest.mark.parametrize("size_bytes", [PIECE_BYTES, LARGE_BYTES - 1])
@pytest.mark.parametrize("link", [5e6, 25e6])
def test_the_senders_together_may_have_no_more_under_way_than_the_link_carries(link, size_bytes):
    worker = Worker(link=link)
    for rank in range(RANKS):
        worker.intake.begin(rank, Key(Kind.PIECE, 0, rank), size_bytes)
    for _ in range(12):
        worker.now += 0.1
        for socket in (flowing := [socket for socket in worker.sockets.values() if not socket.held]):
            socket.traffic.bytes_in += round(0.1 * link / len(flowing))
        worker.intake.tick(link)
    assert sum(socket.limit_bytes_per_s for socket in worker.sockets.values()) == pytest.approx(
        link, rel=0.01
    )
    assert all((socket.limit_bytes_per_s == 0) == socket.held for socket in worker.sockets.values())


def test_a_piece_gets_its_share_of_the_rate_as_soon_as_its_turn_comes():
    worker = Worker(link=25e6)
    for rank in range(AT_ONCE + 1):
        worker.intake.begin(rank, Key(Kind.PIECE, 0, rank), PIECE_BYTES)
    assert worker.sockets[AT_ONCE].limit_bytes_per_s == 0
    worker.intake.end(0)
    assert worker.sockets[AT_ONCE].limit_bytes_per_s == BEST_BYTES_PER_S / AT_ONCE


def test_a_state_that_is_on_its_way_is_limited_by_the_capacity_of_the_link_once_that_is_known():
    worker = Worker(link=25e6)
    state = worker.sockets[0]
    state.is_in_transfer, state.limit_bytes_per_s = True, None
    worker.intake.tick(inf)
    assert state.limit_bytes_per_s is None
    worker.intake.tick(25e6)
    assert state.limit_bytes_per_s == 25e6
