"""Grants, on a model of ranks whose bytes all pass through one queue."""

from collections import deque
from math import inf

import pytest

from tailrace.net.pump import Turn
from tailrace.net.stream.segments import UNLIMITED
from tailrace.protocol.state_machine import TICK_S
from tailrace.worker.ingest.budget import LEAST_ROUND_TRIP_S
from tailrace.worker.ingest.grants import POLL_S, QUICK_S, Grants

MOMENT_S = POLL_S / 5
SHORT_QUEUE_S = 0.07


class Rank:
    """Both ends of a bulk link. A header passes the queue at no cost."""

    heard = is_hopeless = False
    top_bytes_per_s = 1e12

    def __init__(self, path, priority):
        self.path, self.turn, self.round_trip_s = path, Turn(priority), path.round_trip_s
        self.bodies, self.finished_at, self.is_paused = deque(), [], False
        self.asked_bytes = self.taken_bytes = self.sent_bytes = self.put_bytes = self.headers = 0
        self.granted_bytes, self.grants_on_way = UNLIMITED, deque()

    def grant(self, total_bytes):
        self.headers += 1
        self.grants_on_way.append((self.path.now + self.round_trip_s, total_bytes))

    def send(self):
        while self.grants_on_way and self.grants_on_way[0][0] <= self.path.now:
            _, self.granted_bytes = self.grants_on_way.popleft()
        if (
            not self.is_paused
            and (size_bytes := min(self.put_bytes, self.granted_bytes) - self.sent_bytes) > 0
        ):
            size_bytes = min(size_bytes, round(self.top_bytes_per_s * POLL_S))
            self.sent_bytes += size_bytes
            self.path.queue.append([self, size_bytes])

    def receive(self, size_bytes):
        self.taken_bytes += size_bytes
        while self.bodies and self.taken_bytes >= self.bodies[0][1]:
            self.bodies.popleft()
            self.finished_at.append(self.path.now)
        if self.bodies:
            step, self.asked_bytes = self.bodies[0]
            self.turn = self.turn._replace(step=step)
            if self.granted_bytes != UNLIMITED or self.grants_on_way:
                self.path.grants.ask(self)


class Path:
    def __init__(self, bytes_per_s, priorities, step_bytes, round_trip_s=0.0, workers=0):
        self.now, self.moments, self.bytes_per_s, self.round_trip_s = 0.0, 0, bytes_per_s, round_trip_s
        self.queue, self.longest_queue_s, self.steps, self.tick = deque(), 0.0, 0, [0, 0.0]
        self.grants = Grants(lambda: self.now, float)
        self.grants.expect(step_bytes)
        self.ranks = [Rank(self, priority) for priority in priorities]
        for rank in self.ranks:
            self.grants.add_rank(rank)
        self.workers = [Rank(self, 0) for _ in range(workers)]
        for worker in self.workers:
            worker.granted_bytes = 0
        self.run(2 * round_trip_s + MOMENT_S)

    def put(self, size_bytes, ranks=None):
        for rank in ranks or self.ranks:
            rank.put_bytes += size_bytes
            rank.bodies.append((self.steps, rank.put_bytes))
            rank.receive(0)
        self.steps += 1
        return self.now

    def run(self, seconds):
        for _ in range(round(seconds / MOMENT_S)):
            if self.moments % round(POLL_S / MOMENT_S) == 0:
                if self.grants.is_busy:
                    self.grants.advance()
                for rank in self.ranks + self.workers:
                    rank.send()
                queued_bytes = sum(size_bytes for _, size_bytes in self.queue)
                self.longest_queue_s = max(self.longest_queue_s, queued_bytes / self.bytes_per_s)
            if self.moments % round(TICK_S / MOMENT_S) == 0:
                self.grants.watch_free(*self.tick)
                self.tick = [0, 0.0]
            self.now, self.moments = self.now + MOMENT_S, self.moments + 1
            self.carry(round(self.bytes_per_s * MOMENT_S))

    def carry(self, room_bytes):
        self.tick[1] += MOMENT_S * bool(self.queue)
        while self.queue and room_bytes:
            rank, size_bytes = self.queue[0]
            size_bytes = min(size_bytes, room_bytes)
            self.queue[0][1], room_bytes = self.queue[0][1] - size_bytes, room_bytes - size_bytes
            self.tick[0] += size_bytes
            if not self.queue[0][1]:
                self.queue.popleft()
            rank.receive(size_bytes)

    def last_finished_at(self, ranks=None):
        return max(inf if rank.bodies else rank.finished_at[-1] for rank in ranks or self.ranks)


@pytest.mark.parametrize(
    ("ranks", "piece_bytes"), [(1, 10_000_000), (12, 800_000), (256, 40_000), (1000, 10_000)]
)
@pytest.mark.parametrize("round_trip_s", [0, 0.02])
def test_all_ranks_together_queue_only_a_moment_of_a_slow_link_and_keep_it_full(
    ranks, piece_bytes, round_trip_s
):
    """Whatever they send beyond that is ahead of an alert's summary."""
    path = Path(10e6, [0] * ranks, ranks * piece_bytes, round_trip_s)
    began_at = path.put(piece_bytes)
    path.run(1.3)
    assert path.longest_queue_s < max(SHORT_QUEUE_S, 2 * LEAST_ROUND_TRIP_S + 2 * round_trip_s)
    assert path.last_finished_at() - began_at < 1.15 * ranks * piece_bytes / path.bytes_per_s


@pytest.mark.parametrize("high_ranks", [1, 16])
def test_a_higher_priority_has_the_link_to_itself_in_the_middle_of_a_lower_ones_pieces(high_ranks):
    path = Path(10e6, [1] * high_ranks + [0] * 16, 24_000_000)
    high, low = path.ranks[:high_ranks], path.ranks[high_ranks:]
    path.put(1_250_000, low)
    path.run(0.5)
    began_at = path.put(4_000_000 // high_ranks, high)
    path.run(2.1)
    assert path.last_finished_at(high) - began_at < 0.4 + SHORT_QUEUE_S + POLL_S
    assert path.last_finished_at(low) < 2.6


@pytest.mark.parametrize("ranks", [3, 4, 5, 6, 8, 16])
def test_an_earlier_step_goes_first(ranks):
    path = Path(10e6, [0] * 2 * ranks, 8_000_000)
    late, early = path.ranks[:ranks], path.ranks[ranks:]
    path.put(500_000, early)
    path.put(500_000, late)
    path.run(0.12 * ranks)
    assert path.last_finished_at(early) < min(rank.finished_at[0] for rank in late)


def test_an_earlier_step_goes_first_on_a_long_path_too():
    path = Path(10e6, [0] * 8, 8_000_000, 0.05)
    path.put(3_000_000)
    path.run(4.3)
    late, early = path.ranks[:4], path.ranks[4:]
    path.put(1_000_000, early)
    path.put(900_000, late)
    path.run(1.5)
    assert path.last_finished_at(early) < min(rank.finished_at[1] for rank in late)


def test_more_ranks_send_at_once_on_a_long_path():
    """Each link starts slowly there, so that a few could not fill it."""
    path = Path(100e6, [0] * 64, 640_000_000, 0.05)
    for rank in path.ranks:
        rank.top_bytes_per_s = 2e6
    path.put(20_000_000)
    path.run(4)
    before_bytes = sum(rank.taken_bytes for rank in path.ranks)
    path.run(4)
    assert sum(rank.taken_bytes for rank in path.ranks) - before_bytes > 0.9 * 4 * path.bytes_per_s


def test_an_earlier_step_goes_first_although_it_asks_last():
    path = Path(10e6, [0] * 6, 8_000_000)
    late, early = path.ranks[:3], path.ranks[3:]
    path.steps = 1
    path.put(500_000, late)
    path.steps = 0
    path.put(500_000, early)
    path.run(0.5)
    assert path.last_finished_at(early) < min(rank.finished_at[0] for rank in late)


def test_paused_ranks_hold_the_others_up_for_a_moment_only_and_are_not_taken_to_wait_for_a_grant():
    path = Path(10e6, [1] * 3 + [0] * 8, 8_000_000)
    paused, others = path.ranks[:3], path.ranks[3:]
    for rank in paused:
        rank.is_paused = True
    path.put(500_000)
    path.run(MOMENT_S * 10)
    assert path.grants.waiting(ranks=True) == set(others)
    path.run(0.7)
    assert path.last_finished_at(others) < 0.4 + 3 * TICK_S
    for rank in paused:
        rank.is_paused = False
    path.run(0.3)
    assert path.last_finished_at() < inf


@pytest.mark.parametrize(("ranks", "piece_bytes"), [(16, 1_000_000), (16, 20_000_000), (256, 1_200_000)])
def test_a_calm_link_is_sent_no_grant_after_its_first_step(ranks, piece_bytes):
    path = Path(3e9, [0] * ranks, ranks * piece_bytes)
    began_at = path.put(piece_bytes)
    path.run(0.5)
    assert path.last_finished_at() - began_at < ranks * piece_bytes / path.bytes_per_s + 0.05
    headers = [rank.headers for rank in path.ranks]
    for _ in range(3):
        path.grants.expect(ranks * piece_bytes)  # Every new placement does.
        path.put(piece_bytes)
        path.run(0.5)
    assert [rank.headers for rank in path.ranks] == headers
    assert {rank.granted_bytes for rank in path.ranks} == {UNLIMITED}


def test_large_steps_are_granted_even_on_a_fast_link_and_take_no_longer_for_it():
    path = Path(3e9, [0] * 16, 16 * 48_000_000)
    for _ in range(4):
        began_at = path.put(48_000_000)
        path.run(0.5)
        assert path.last_finished_at() - began_at < 16 * 48_000_000 / path.bytes_per_s + 0.05
        assert not path.grants.is_free


def test_fast_ranks_run_ahead_of_slow_ones():
    path = Path(100e6, [0] * 16, 160_000_000)
    slow, fast = path.ranks[:4], path.ranks[4:]
    for rank in slow:
        rank.top_bytes_per_s = 1e6
    for _ in range(3):
        path.put(10_000_000)
    path.run(4.5)
    assert path.last_finished_at(fast) < 1.15 * 12 * 30_000_000 / 96e6
    assert all(4_000_000 < rank.taken_bytes < 5_000_000 for rank in slow)


def test_copies_from_other_workers_share_the_budget_with_the_ranks():
    path = Path(10e6, [0] * 8, 8_000_000, workers=8)
    began_at = path.put(500_000, path.ranks + path.workers)
    path.run(1.1)
    assert path.longest_queue_s < SHORT_QUEUE_S
    assert path.last_finished_at(path.ranks + path.workers) - began_at < 1.15 * 0.8


@pytest.mark.parametrize(("is_repairing", "least", "most"), [(True, 0.1, 0.3), (False, 0, 0.01)])
def test_copies_get_a_share_beside_a_higher_flood_while_they_repair_the_cluster(is_repairing, least, most):
    path = Path(10e6, [1] * 4, 80_000_000, workers=1)
    path.grants.is_repairing = is_repairing
    path.put(20_000_000, path.ranks + path.workers)
    path.run(3)
    assert least <= path.workers[0].taken_bytes / (3 * path.bytes_per_s) < most
    assert sum(link.taken_bytes for link in path.ranks + path.workers) > 0.9 * 3 * path.bytes_per_s
    assert path.longest_queue_s < SHORT_QUEUE_S


def test_a_worker_with_a_slow_link_is_granted_no_more_for_the_ranks_being_fast():
    """Whatever it is granted would lie in the queue of its own link, in front of its heartbeats."""
    path = Path(1e9, [0] * 16, 800_000_000, workers=1)
    (worker,) = path.workers
    worker.top_bytes_per_s = 1e6
    path.put(50_000_000, path.ranks + path.workers)
    for _ in range(100):
        path.run(0.01)
        assert worker.granted_bytes - worker.taken_bytes < 0.1 * worker.top_bytes_per_s
    assert worker.taken_bytes > 800_000


def test_a_worker_with_a_quick_link_need_not_wait_for_a_grant_after_its_first_payloads():
    path = Path(1e9, [], 0, workers=1)
    (worker,) = path.workers
    for number in range(10):
        assert number < 3 or worker.granted_bytes - worker.taken_bytes >= 1_000_000
        path.put(1_000_000, path.workers)
        path.run(0.1)


def test_many_small_copies_on_one_link_do_not_take_a_round_trip_each():
    path = Path(100e6, [], 0, 0.01, workers=1)
    for _ in range(500):
        began_at = path.put(40_000, path.workers)
    path.run(0.6)
    assert path.last_finished_at(path.workers) - began_at < 0.5


def test_nothing_more_is_granted_until_what_free_ranks_have_sent_has_come():
    path = Path(1e9, [0] * 16, 6_400_000)
    path.put(400_000)
    path.run(0.5)
    assert path.grants.is_free
    path.bytes_per_s = 2e6
    path.put(400_000)
    path.run(0.5)
    path.put(400_000)
    path.run(3)
    path.longest_queue_s = 0.0
    path.run(3.5)
    assert path.longest_queue_s < 2 * SHORT_QUEUE_S
    assert path.last_finished_at() < inf


def test_a_run_of_small_steps_needs_no_grant_at_all():
    assert [rank.headers for rank in Path(10e6, [0] * 16, 16 * 40_000).ranks] == [0] * 16


def test_a_link_that_slows_down_is_taken_in_hand_and_let_go_when_it_recovers():
    path = Path(1e9, [0] * 64, 6_400_000)
    for bytes_per_s, is_free in (1e9, True), (10e6, False), (1e9, True):
        path.bytes_per_s = bytes_per_s
        for _ in range(2):
            path.longest_queue_s = 0.0
            path.put(100_000)
            path.run(1)
        assert path.grants.is_free == is_free
        assert path.longest_queue_s < (2 * QUICK_S if is_free else SHORT_QUEUE_S)


def test_ranks_that_wait_in_a_long_queue_are_not_taken_for_paused():
    """Further grants would keep that queue from draining."""
    path = Path(100e6, [0] * 256, 256 * 100_000)
    for _ in range(4):
        path.put(100_000)
    path.run(0.5)
    path.bytes_per_s = 5e6
    path.run(1.2)
    path.longest_queue_s = 0.0
    path.run(0.2)
    assert path.longest_queue_s < 0.1


def test_a_larger_job_is_granted_from_its_first_step():
    path = Path(10e6, [0] * 64, 64_000)
    assert path.grants.is_free
    path.grants.expect(6_400_000)
    path.run(POLL_S)
    path.put(100_000)
    path.run(1)
    assert path.longest_queue_s < SHORT_QUEUE_S


def test_a_closed_link_gives_its_grant_back():
    path = Path(10e6, [0] * 2, 8_000_000)
    path.put(4_000_000)
    path.run(0.1)
    path.grants.keep([])
    assert not path.grants.is_busy


def test_the_first_step_is_quick_on_a_path_whose_round_trip_has_grown():
    path = Path(10e6, [0] * 12, 9_600_000, 0.001)
    for rank in path.ranks:
        rank.round_trip_s = 0.06
    began_at = path.put(800_000)
    path.run(2)
    assert path.last_finished_at() - began_at < 1.5


@pytest.mark.parametrize("round_trip_s", [0.03, 0.06, 0.1])
def test_a_path_whose_round_trip_has_grown_is_still_kept_full(round_trip_s):
    """Others' traffic delays the grants, while TCP's least round trip stays as it was."""
    path = Path(10e6, [0] * 12, 120_000_000, 0.001)
    for rank in path.ranks:
        rank.round_trip_s = round_trip_s
    path.put(10_000_000)
    path.run(4)
    before_bytes = sum(rank.taken_bytes for rank in path.ranks)
    path.run(4)
    assert sum(rank.taken_bytes for rank in path.ranks) - before_bytes > 0.9 * 4 * path.bytes_per_s
    assert path.longest_queue_s < SHORT_QUEUE_S + 2 * round_trip_s
