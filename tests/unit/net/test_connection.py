"""A connection, over loopback."""

import asyncio
import socket
import struct
from itertools import product
from unittest import mock

import numpy as np
import pytest
import uvloop

from tailrace.net import contact, loops, sockets
from tailrace.net.connection import Connection
from tailrace.net.stream.segments import COPIED_BYTES
from tailrace.protocol.wire.messages import Beat, Wait


class Inbox(asyncio.Queue):
    def received(self, message, payload):
        self.put_nowait((len(payload), payload[-1]))

    def opened(self):
        pass

    def lost(self, reason, ending):
        self.put_nowait(reason)


@pytest.mark.parametrize(("count", "size_bytes"), [(48, 48_000_000), (1, 2_200_000_000)])
def test_more_than_2_gib_can_be_queued_at_once(count, size_bytes):
    """As when a worker hands three steps of sixteen ranks to its standby."""
    payload, room = np.zeros((2, size_bytes), np.uint8)
    payload[-1] = 7

    async def exchange():
        inbox = Inbox()
        server = await asyncio.get_running_loop().create_server(
            lambda: Connection(inbox, "token", dialled=False, allocate=lambda *_: room.data), "127.0.0.1"
        )
        sender = Connection(inbox, "token", dialled=True)
        for _ in range(count):
            sender.send(Beat(), payload.data)
        await sender.open(contact.join(*server.sockets[0].getsockname()))
        for _ in range(count):
            assert await inbox.get() == (size_bytes, 7)
        sender.close()
        server.close()

    uvloop.run(exchange())


class Worker(asyncio.Queue):
    """One end of a link between two workers. It gets the payloads, and its connection whenever that asks."""

    def __init__(self, *, dialled):
        super().__init__()
        self.connection = Connection(self, "token", dialled=dialled)
        self.connection.use_grants(self.put_nowait)

    def received(self, message, payload):
        self.put_nowait(bytes(payload))

    def opened(self):
        pass

    async def take(self, count, grant_bytes):
        """Grants that much whenever all earlier grants are used up. Returns the payloads."""
        payloads, granted_bytes = [], 0
        while len(payloads) < count:
            if isinstance(got := await self.get(), bytes):
                payloads.append(got)
            elif got.taken_bytes >= granted_bytes:
                assert got.taken_bytes <= granted_bytes + 3 * COPIED_BYTES
                got.grant(granted_bytes := got.taken_bytes + grant_bytes)
        return payloads


@pytest.mark.parametrize("grant_bytes", [1000, 100_000, 3_000_000])
def test_two_workers_that_copy_to_each_other_send_only_what_is_granted(grant_bytes):
    chance = np.random.default_rng(0)
    payloads = [chance.bytes(size) for size in (1_000_000, 10, COPIED_BYTES + 1, 300_000, 2_000_000)]

    async def exchange():
        ends = dialler, acceptor = Worker(dialled=True), Worker(dialled=False)
        server = await asyncio.get_running_loop().create_server(lambda: acceptor.connection, "127.0.0.1")
        for end, payload in product(ends, payloads):
            end.connection.send(Beat(), payload)
        await dialler.connection.open(contact.join(*server.sockets[0].getsockname()))
        got = await asyncio.gather(*(end.take(len(payloads), grant_bytes) for end in ends))
        for end in ends:
            end.connection.close()
        server.close()
        return got

    assert uvloop.run(exchange()) == [payloads, payloads]


def test_a_long_message_needs_no_grant():
    """Nothing of it would come, so it could not ask for one."""

    async def exchange():
        dialler, acceptor = Worker(dialled=True), Worker(dialled=False)
        server = await asyncio.get_running_loop().create_server(lambda: acceptor.connection, "127.0.0.1")
        dialler.connection.send(Wait("x" * 10 * COPIED_BYTES))
        await dialler.connection.open(contact.join(*server.sockets[0].getsockname()))
        while await acceptor.get() != b"":
            pass
        assert acceptor.connection.taken_bytes > 10 * COPIED_BYTES
        for end in dialler, acceptor:
            end.connection.close()
        server.close()

    uvloop.run(exchange())


def test_a_window_holds_a_moment_of_the_rate_and_never_less_than_a_few_packets():
    with (
        socket.create_server(("127.0.0.1", 0)) as server,
        socket.create_connection(server.getsockname()),
        server.accept()[0] as receiver,
    ):

        def window_bytes(bytes_per_s):
            sockets.limit_window(receiver, bytes_per_s)
            return receiver.getsockopt(socket.IPPROTO_TCP, socket.TCP_WINDOW_CLAMP)

        segment_bytes = receiver.getsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG)
        assert window_bytes(0) == max(4 * segment_bytes, sockets.LEAST_WINDOW_BYTES)
        assert 1e8 * sockets.QUEUE_S <= window_bytes(1e8) < sockets.MOST_WINDOW_BYTES
        assert window_bytes(1e15) == sockets.MOST_WINDOW_BYTES


def test_a_window_lets_the_rate_double_on_a_link_with_a_long_round_trip():
    info, receiver = bytearray(sockets.TCP_INFO_MIN_RTT_US.stop), mock.Mock()
    info[sockets.TCP_INFO_MIN_RTT_US] = struct.pack("I", 200_000)
    receiver.getsockopt = lambda level, option, *_: info if option == socket.TCP_INFO else 1448
    sockets.limit_window(receiver, 1e8)
    _, _, window_bytes = receiver.setsockopt.call_args.args
    assert window_bytes / 0.2 >= 2e8


def test_both_ends_use_reno_from_their_first_packet():
    """A socket that has begun with BBR goes on pacing, whatever it is switched to."""

    async def algorithms():
        with (
            loops.listen("127.0.0.1", 0) as listener,
            await sockets.dial(*listener.getsockname()) as dialled,
            listener.accept()[0] as accepted,
        ):
            return [
                end.getsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, 4) for end in (dialled, accepted)
            ]

    assert uvloop.run(algorithms()) == [b"reno", b"reno"]
