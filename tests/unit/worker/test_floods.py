"""A worker calls back what free ranks have sent, if that lies in a queue."""

import asyncio
from math import inf

import pytest

from tailrace.net.connection import Traffic
from tailrace.net.pump import Turn
from tailrace.net.stream.segments import UNLIMITED
from tailrace.protocol.state_machine import TICK_S
from tailrace.protocol.wire.messages import Key, Kind
from tailrace.worker.ingest.intake import Intake

PIECE_BYTES, RANKS = 100_000, 4


class BulkLink:
    peer_holds_gil = False
    is_ranks_bulk_link, is_hopeless, has_payload, turn = True, False, False, Turn()

    def __init__(self, worker, least_round_trip_s):
        self.worker, self.least_round_trip_s, self.queue_s = worker, least_round_trip_s, 0.0
        self.traffic, self.granted_bytes, self.probes, self.reset_at = Traffic(), UNLIMITED, 0, inf
        self.asked_bytes = self.taken_bytes = 0

    def grant(self, total_bytes):
        self.granted_bytes = total_bytes

    def probe(self):
        self.probes, due_at = self.probes + 1, self.worker.now + self.least_round_trip_s + self.queue_s
        return lambda: self.worker.now >= due_at

    def reset(self, reason):
        self.reset_at = min(self.reset_at, self.worker.now)


class Worker:
    """Its ranks are free. Rank 0's piece begins, and nothing more of the step gets through."""

    def __init__(self, least_round_trip_s=0.0):
        self.now, self.links = 0.0, {rank: BulkLink(self, least_round_trip_s) for rank in range(RANKS)}
        self.intake = Intake(self.links, lambda: self.now)
        self.intake.expect(RANKS * [PIECE_BYTES])
        for link in self.links:
            self.intake.attach(link)
        assert self.intake.grants.is_free
        self.intake.begin(0, Key(Kind.PIECE, 0, 0), PIECE_BYTES)

    def run(self, seconds):
        async def tick():
            for _ in range(round(seconds / TICK_S)):
                self.now += TICK_S
                self.intake.tick()

        asyncio.run(tick())
        return [rank for rank, link in self.links.items() if link.reset_at < inf]


def test_all_links_behind_a_queue_are_reset_and_their_successors_wait_for_grants():
    worker = Worker()
    for rank in range(3):
        worker.links[rank].queue_s = 1.0
    assert worker.run(0.5) == [0, 1, 2]
    worker.links[0] = successor = BulkLink(worker, 0.0)
    successor.queue_s = 1.0
    worker.intake.attach(0)
    assert worker.run(3) == [1, 2]
    assert successor.granted_bytes == 0


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 8701")
def test_what_was_granted_before_the_link_slowed_down_is_called_back_too():
    worker = Worker()
    grants, link = worker.intake.grants, worker.links[0]
    grants.take_control(1e9)
    link.asked_bytes, link.queue_s = 48_000_000, 1.0
    grants.ask(link)
    grants.advance()
    if link.granted_bytes < 10_000_000:
        pytest.fail("the rank was to have seconds of a slow link under way")
    assert worker.run(1) == [0]


def test_a_rank_that_could_dial_again_only_in_a_later_put_keeps_its_link():
    worker = Worker()
    for link in worker.links.values():
        link.queue_s = 1.0
    worker.links[0].peer_holds_gil = True
    assert worker.run(1) == [1, 2, 3]


def test_a_queue_that_builds_slowly_is_found_too():
    worker = Worker()
    assert worker.run(1) == []
    worker.links[0].queue_s = 1.0
    assert worker.run(0.4) == [0]


@pytest.mark.parametrize("least_round_trip_s", [0, 0.3])
def test_a_rank_that_lacks_a_core_keeps_its_link_however_long_its_path(least_round_trip_s):
    worker = Worker(least_round_trip_s)
    assert worker.run(3) == []
    assert worker.intake.grants.is_free


def test_a_step_that_comes_quickly_costs_no_probe():
    worker = Worker()
    worker.run(TICK_S)
    worker.intake.end(0)
    worker.run(1)
    assert not any(link.probes for link in worker.links.values())
