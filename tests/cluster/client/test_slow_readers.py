"""A reader that polls, pauses or cannot reach the scheduler keeps what it has got."""

import asyncio
import time
from contextlib import suppress

import numpy as np
import pytest

import tailrace
from tailrace.client import peeks
from tailrace.client.captures import subscription
from tailrace.client.captures.handle import Capture
from tailrace.client.captures.remote import RemoteShards
from tailrace.net import loops
from tailrace.protocol.control.jobs import MAX_RESULT_BYTES
from tailrace.protocol.state_machine import TICK_S
from tailrace.scheduler.jobs.holds import STREAM_HOLD_TICKS
from tests.cluster.playing import run
from tests.system import PATIENCE_S, eventually

PHI = np.arange(8.0).reshape(2, 4)


@pytest.fixture(scope="module")
def cluster():
    with tailrace.LocalCluster(workers=2, memory_limit="3GB") as cluster:
        yield cluster


async def never_renew(*_):
    await asyncio.Event().wait()


def test_polls_that_are_shorter_than_a_download_add_up(cluster, client, monkeypatch):
    def deliver_slowly(*arguments):
        loops.call(asyncio.sleep(0.5))
        deliver(*arguments)

    async def poll():
        async with asyncio.timeout(PATIENCE_S):
            while True:
                with suppress(TimeoutError):
                    return await asyncio.wait_for(anext(stream), 0.02)

    deliver = RemoteShards.deliver
    monkeypatch.setattr(RemoteShards, "deliver", deliver_slowly)
    with run(cluster, {"phi": PHI}, {"phi": (2,)}) as ranks, client.stream(client.arrays()) as stream:
        ranks.put(2)
        np.testing.assert_array_equal([asyncio.run(poll()).value["phi"] for _ in PHI], PHI)


@pytest.mark.slow
def test_a_reader_that_only_the_workers_hear_keeps_its_stream(cluster, client, monkeypatch):
    monkeypatch.setattr(subscription, "renew_hold", never_renew)
    with run(cluster, {"phi": PHI}, {"phi": (2,)}) as ranks, client.stream(client.arrays()) as stream:
        time.sleep(1.2 * STREAM_HOLD_TICKS * TICK_S)
        assert stream.name in [job.name for job in client.jobs()]
        ranks.put()
        np.testing.assert_array_equal(next(stream).value["phi"], PHI[0])


def test_a_large_peek_that_is_dropped_during_its_download_is_submitted_again(cluster, client, monkeypatch):
    def read_after_a_pause(*arguments):
        is_paused.append(True)
        eventually(lambda: not any(job.is_peek for job in client._placement().jobs))
        monkeypatch.undo()
        return Capture.read(*arguments)

    async def renew_until_paused(*arguments):
        renewing = asyncio.create_task(renew_hold(*arguments))
        while not is_paused:
            await asyncio.wait([renewing], timeout=TICK_S)
        renewing.cancel()

    async def peek_while_putting():
        peek = asyncio.ensure_future(asyncio.to_thread(client.peek, client.array("phi"), PATIENCE_S))
        while not (await asyncio.wait([peek], timeout=0.3))[0]:
            ranks.bridges[0].put({"phi": large[0]})
        return peek.result()

    is_paused, renew_hold = [], peeks.renew_hold
    large = np.ones((1, MAX_RESULT_BYTES + 1), np.uint8)
    monkeypatch.setattr(peeks, "renew_hold", renew_until_paused)
    monkeypatch.setattr(Capture, "read", read_after_a_pause)
    with run(cluster, {"phi": large}, {"phi": (1,)}) as ranks:
        assert asyncio.run(peek_while_putting()).sum() == large.size
    assert is_paused
