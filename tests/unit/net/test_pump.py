"""The native receiver: its parser under sanitizers, and the pump on real sockets."""

import asyncio
import os
import random
import socket
import struct
from contextlib import ExitStack
from unittest import mock

import pytest
import uvloop

from tailrace.net import _receiver, contact, frames
from tailrace.net.connection import Connection
from tailrace.net.pump import Pump, Turn
from tailrace.net.stream import openssl
from tailrace.net.stream.segments import BODY_START
from tailrace.net.stream.tags import TAG_BYTES
from tailrace.protocol.state_machine import Ending
from tailrace.protocol.wire.messages import Beat
from tests.system import PATIENCE_S
from tests.unit.net import fuzzing
from tests.unit.net.sanitizers import run_sanitized
from tests.unit.wires import wire

PAYLOAD = random.Random(0).randbytes(6 << 20)


def test_the_parser_follows_its_model_under_sanitizers(tmp_path):
    run_sanitized("receiver.c", tmp_path, ["-m", fuzzing.__name__], 40)


class Peer:
    """A proven link to a pumped connection, whose far end is a bare socket in the test's hands."""

    async def open(self, stack):
        loop, self.heard, listener = asyncio.get_running_loop(), asyncio.Queue(), mock.Mock()
        listener.received = lambda message, payload: self.heard.put_nowait(bytes(payload))
        listener.lost = lambda reason, ending: self.heard.put_nowait(ending)
        self.receiver, dialler = (
            Connection(listener, "t", dialled=False),
            Connection(mock.Mock(), "t", dialled=True),
        )
        self.receiver.pump = mock.Mock(wraps=Pump())
        server = await loop.create_server(lambda: self.receiver, "127.0.0.1")
        await dialler.open(contact.join(*server.sockets[0].getsockname()))
        while not dialler.proven:
            await asyncio.sleep(0.001)
        self.socket, self.segments = socket.socket(fileno=os.dup(dialler._fd)), dialler._segments
        dialler.close()
        self.socket.setblocking(True)
        for part in (server, self.receiver.pump, self.receiver, self.socket):
            stack.callback(part.close)
        return self

    def frame(self, payload):
        bodies = filter(None, [frames.head(Beat(), len(payload)), payload])
        return b"".join(part for body in bodies for part in self.segments.parts_for(body))

    async def send(self, data):
        await asyncio.to_thread(self.socket.sendall, data)

    async def until_read(self, size_bytes):
        while self.receiver.traffic.bytes_in < size_bytes:
            await asyncio.sleep(0.001)
            self.receiver.count_pumped()


def with_peer(story):
    async def run():
        with ExitStack() as stack:
            async with asyncio.timeout(PATIENCE_S):
                await story(await Peer().open(stack))

    uvloop.run(run())


@pytest.mark.parametrize("fate", ["pauses", "closes", "resets"])
def test_the_pump_gives_the_socket_back_whatever_the_sender_does(fate):
    async def story(peer):
        sent, before_bytes = peer.frame(PAYLOAD) + peer.frame(PAYLOAD), peer.receiver.traffic.bytes_in
        sent += peer.frame(b"")
        await peer.send(sent[: 9 << 20])
        await peer.until_read(before_bytes + (9 << 20))
        assert peer.receiver.heard and await peer.heard.get() == PAYLOAD
        if fate == "pauses":
            await peer.send(sent[9 << 20 :])
            assert [await peer.heard.get(), await peer.heard.get()] == [PAYLOAD, b""]
            assert peer.receiver.traffic.bytes_in == before_bytes + len(sent)
            peer.socket.shutdown(socket.SHUT_WR)
        elif fate == "resets":
            peer.socket.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
            peer.socket.close()
        else:
            peer.socket.shutdown(socket.SHUT_WR)
        assert await peer.heard.get() is Ending.CLOSED
        assert 2 <= peer.receiver.pump.fill.call_count < 6

    with_peer(story)


def test_a_held_link_fills_no_buffer_until_it_is_let_go():
    async def story(peer):
        sent, allocated = peer.frame(PAYLOAD), asyncio.Event()

        def allocate(message, size_bytes):
            peer.receiver.hold(True)
            allocated.set()
            return frames.allocate(message, size_bytes)

        peer.receiver._inner_readers[0]._allocate = allocate
        sending = asyncio.create_task(peer.send(sent))
        await allocated.wait()
        assert not (peer.receiver.pump.fill.called or peer.receiver._transport.is_reading())
        peer.receiver.hold(False)
        assert await peer.heard.get() == PAYLOAD
        await sending

    with_peer(story)


@pytest.mark.parametrize("fate", ["whole", "damaged", "closed"])
def test_a_payloads_progress_counts_the_bytes_in_its_buffer_until_they_are_void(fate):
    word, buffer = memoryview(bytearray(8)), memoryview(bytearray(len(PAYLOAD)))

    async def story(peer):
        peer.receiver._inner_readers[0]._allocate = lambda _, size: (
            peer.receiver.publish(word, size) or buffer
        )
        bodies = [frames.head(Beat(), len(PAYLOAD)), PAYLOAD[: 1 << 20], PAYLOAD[1 << 20 :]]
        sent = b"".join(part for body in bodies for part in peer.segments.parts_for(body))
        await peer.send(sent[: -(2 << 20) - TAG_BYTES])
        while word.cast("q")[0] != 4 << 20:
            await asyncio.sleep(0.001)
        assert buffer[: 4 << 20] == PAYLOAD[: 4 << 20]
        if fate == "closed":
            peer.receiver.close()
        else:
            await peer.send(sent[-(2 << 20) - TAG_BYTES : -1] + bytes([sent[-1] ^ (fate == "damaged")]))
            while peer.heard.empty() and not peer.receiver.damaged_frames:
                await asyncio.sleep(0.001)
        assert word.cast("q")[0] == (len(PAYLOAD) if fate == "whole" else -1)

    with_peer(story)
    assert (word.cast("q")[0] == -1) == (fate != "whole")


def test_the_loop_reads_a_payload_itself_if_the_pump_has_no_file_to_spare():
    async def story(peer):
        peer.receiver.pump.fill.return_value = False
        await peer.send(peer.frame(PAYLOAD))
        assert await peer.heard.get() == PAYLOAD

    with_peer(story)


def test_a_link_that_is_closed_in_a_payload_leaves_the_pump_no_socket():
    async def story(peer):
        await peer.send(peer.frame(PAYLOAD)[: 1 << 20])
        await peer.until_read(1 << 20)
        peer.receiver.close()
        assert await asyncio.to_thread(peer.socket.recv, 1) == b""

    with_peer(story)


def test_the_loop_reads_only_the_beginning_of_a_large_payload(monkeypatch):
    """So no summary waits behind whole pieces."""
    sizes, original = [], Connection.buffer_updated
    monkeypatch.setattr(Connection, "buffer_updated", lambda *call: (sizes.append(call[1]), original(*call)))

    async def exchange():
        async with wire() as link:
            link.dialler.send(Beat(), PAYLOAD)
            link.dialler.drain()
            assert await link.far.get() == (Beat(), PAYLOAD)
            assert 0 < sum(sizes) < 64 << 10

    uvloop.run(exchange())


def test_small_tiles_take_one_read_together_until_a_large_one_has_come(monkeypatch):
    sizes, original = [], Connection.buffer_updated
    monkeypatch.setattr(Connection, "buffer_updated", lambda *call: (sizes.append(call[1]), original(*call)))

    async def story(peer):
        small = [PAYLOAD[:17_000], PAYLOAD[1:19_000], PAYLOAD[2:18_000]]
        rounds, reads = [small, small, [PAYLOAD], [PAYLOAD]], []
        for payloads, sent in [(payloads, b"".join(map(peer.frame, payloads))) for payloads in rounds]:
            peer.receiver.hold(payloads is small)
            await peer.send(sent)
            peer.receiver.hold(False)
            assert [await peer.heard.get() for _ in payloads] == payloads
            reads.append(sizes.copy())
            sizes.clear()
        assert len(reads[1]) == 1 and sum(reads[3]) < 64 << 10

    with_peer(story)


def test_the_highest_priority_is_read_first_and_then_the_earliest_step_and_all_come_in_one_batch():
    turns, body = [Turn(0, 5), Turn(0, 4), Turn(1, 9), Turn(0, 4), Turn(-1, 0)], PAYLOAD[:20_000]
    sent, order = bytearray(fuzzing.segment(1, 0, 0, body)), []

    async def receive(stack):
        openssl.functions()
        stack.callback(os.sched_setaffinity, 0, cores := os.sched_getaffinity(0))
        os.sched_setaffinity(0, [min(cores)])  # So no thread wakes before all jobs have their bytes.
        pump, gate, buffers = Pump(), asyncio.Event(), [bytearray(len(body)) for _ in turns]
        stack.callback(pump.close)
        near, far = map(stack.enter_context, socket.socketpair())
        for number, turn in enumerate(turns):
            _receiver.parse(stream := _receiver.open_stream(fuzzing.KEY, fuzzing.MARK), sent[:BODY_START])
            pump.fill(
                stream,
                near.fileno(),
                buffers[number],
                turn,
                lambda *_, n=number: (order.append(n), gate.set()),
            )
        far.sendall(b"".join(bytes([number]) * (len(body) + 1024) for number in range(len(turns))))
        await gate.wait()
        assert [buffers[number][0] for number in order] == [0, 1, 2, 3, 4]

    with ExitStack() as stack:
        uvloop.run(receive(stack))
    assert order == [2, 1, 3, 0, 4]
