"""Bytes that are damaged on a link are never delivered, and come again on the same link."""

import asyncio
import random

import pytest
import uvloop
from hypothesis import given
from hypothesis import strategies as st

from tailrace.net import frames
from tailrace.net.handshake import GREETING, PROOF_BYTES
from tailrace.net.stream import segments
from tailrace.net.stream.tags import LinkKeys
from tailrace.net.system import pages
from tailrace.protocol.state_machine import Use
from tailrace.protocol.wire.messages import Beat, Wait
from tests.unit.wires import USES, Direction, wire

HANDSHAKE_BYTES = GREETING.size + PROOF_BYTES


class End:
    """One end of a link, without a socket."""

    def __init__(self, sending, receiving):
        self.sent, self.got, self.unsent, self.in_flight = [], [], [], bytearray()
        checked = frames.FrameReader(lambda message, load: self.got.append((message, bytes(load))))
        self.segments = segments.Segments(LinkKeys(b"the mark", sending, receiving), checked, self.unsent)

    def send(self, payload):
        self.sent.append((message := Wait(str(len(self.sent))), payload))
        self.unsent += [frames.head(message, len(payload)), payload]
        self.write()

    def write(self):
        if self.unsent or self.segments.owes_header:
            for body in segments.take_bodies(self.unsent or [b""]):
                self.in_flight += b"".join(self.segments.parts_for(body))

    def read(self, peer, most_bytes):
        room = self.segments.room()
        size_bytes = min(most_bytes, len(room), len(peer.in_flight))
        room[:size_bytes] = peer.in_flight[:size_bytes]
        del peer.in_flight[:size_bytes]
        self.segments.filled(size_bytes)
        self.write()


def two_ends():
    return [End(b"1" * 32, b"2" * 32), End(b"2" * 32, b"1" * 32)]


def settle(one, other):
    while one.in_flight or other.in_flight:
        one.read(other, 1 << 20)
        other.read(one, 1 << 20)


@pytest.mark.parametrize("size_bytes", [0, 100, 20_000])
def test_any_one_flipped_byte_is_mended_with_no_further_traffic(size_bytes):
    for offset in [*range(segments.OVERHEAD_BYTES + (118 if size_bytes else 8)), -1]:
        sender, receiver = two_ends()
        sender.send(bytes(size_bytes))
        sender.in_flight[offset] ^= 1 << offset % 8
        settle(sender, receiver)
        assert receiver.got == sender.sent
        assert sender.segments.damaged == receiver.segments.damaged == 1


@given(st.integers(0, 1 << 32))
def test_frames_come_once_and_in_order_whatever_is_damaged_in_both_directions(seed):
    draw, ends = random.Random(seed), two_ends()
    for _ in range(300):
        one, other = draw.sample(ends, 2)
        event = draw.choices(["send", "read", "damage"], [2, 6, 1])[0]
        if event == "send":
            one.send(draw.choice([b"", b"small", draw.randbytes(40_000)]))
        elif event == "read":
            one.read(other, draw.choice([1, 30, 1 << 20, 1 << 20]))
        elif one.in_flight:
            start = draw.randrange(len(one.in_flight))
            start = draw.choice([start, start % 200, len(one.in_flight) - 1 - start % 200])
            burst = slice(start, start + draw.choice([1, 4, 1500]))
            one.in_flight[burst] = draw.randbytes(len(one.in_flight[burst]))
        assert one.got == other.sent[: len(one.got)]
    for end in ends:  # A heartbeat shows the loss of a header that was itself to mend damage.
        end.send(b"")
    settle(*ends)
    assert ends[0].got == ends[1].sent and ends[1].got == ends[0].sent


def test_a_sender_keeps_few_bytes_for_a_peer_that_never_speaks():
    sender, receiver = two_ends()
    for size_bytes in [10] * 2000 + [segments.COPIED_BYTES + 1]:
        sender.send(bytes(size_bytes))
        settle(sender, receiver)
        assert sum(map(len, sender.segments.unconfirmed)) <= segments.COPIED_BYTES
    assert not sender.segments.unconfirmed


@pytest.fixture(params=["loop", "pump"])
def either_reader(request, monkeypatch):
    """Has the accepting end receive large payloads by its pump, or by the event loop as the dialler does."""
    if request.param == "loop":
        monkeypatch.setattr("tailrace.net.pump.LEAST_BYTES", 1 << 30)


@pytest.mark.parametrize("use", USES)
@pytest.mark.parametrize("offset", [3, 22, 45, 50, 130, 1_000_003, 6 << 20])
@pytest.mark.usefixtures("either_reader")
def test_a_link_of_any_use_stays_open_and_counts_a_flip_in_each_direction(use, offset):
    piece = pages.allocate(6 << 20).data
    piece[:] = random.Random(0).randbytes(len(piece))
    allowed = Wait("") if use is Use.LOOKUP else Beat()
    sent = [(allowed, piece), (allowed, b"small")]

    async def exchange():
        flip = HANDSHAKE_BYTES + offset
        async with wire(use, Direction(flip), Direction(flip + 2000)) as link:
            for events in (link.far, link.near):
                sender = link.dialler if events is link.far else link.accepted[0]
                for frame in sent * 2:
                    sender.send(*frame)
                sender.drain()
                for message, payload in sent * 2:
                    assert await events.get() == (message, bytes(payload))
            assert [end.damaged_frames for end in (link.dialler, *link.accepted)] == [2, 2]
            assert link.near.empty() and link.far.empty()

    uvloop.run(exchange())


@pytest.mark.parametrize("offset", [50, 1_000_003, 20 << 20])
@pytest.mark.usefixtures("either_reader")
def test_frames_keep_their_order_through_a_flip_as_a_link_begins_to_lend_its_payloads(offset):
    states = [random.Random(number).randbytes(6 << 20) for number in range(4)]

    async def exchange():
        async with wire(up=Direction(HANDSHAKE_BYTES + offset)) as link:
            link.dialler.send(Beat())
            link.dialler.drain()
            await link.far.get()
            for pair in (states[:2], states[2:]):
                for state in pair:
                    link.dialler.send(Beat(), state)
                    link.dialler.drain()
                    link.dialler.may_lend = lambda body: len(body) > 1 << 20
                assert [await link.far.get() for _ in pair] == [(Beat(), state) for state in pair]
            assert link.dialler._writer and link.accepted[0].damaged_frames == 1

    uvloop.run(exchange())


@pytest.mark.parametrize("way", ["up", "down"])
@pytest.mark.parametrize("offset", [3, 9, GREETING.size - 1, HANDSHAKE_BYTES - 1])
def test_a_worker_does_not_lose_its_link_to_a_peer_over_a_damaged_handshake(way, offset):
    async def exchange():
        async with wire(**{way: Direction(offset)}) as link:
            link.dialler.send(Wait("hello"))
            link.dialler.drain()
            while isinstance(event := await link.far.get(), str):  # The first connection ends there.
                pass
            assert event == (Wait("hello"), b"") and link.near.empty()

    uvloop.run(exchange())


def test_a_link_that_damages_every_try_counts_as_silent_until_it_heals():
    class Faulty(Direction):
        is_healed = False

        def change(self, data):
            return data if self.is_healed else data.replace(b"unlucky", b"damaged")

    async def exchange():
        async with wire(up=(path := Faulty())) as link:
            link.dialler.send(Wait("unlucky"))
            link.dialler.drain()
            for tries in (segments.HOPELESS_TRIES, 20):
                enough = link.dialler.damaged_frames + tries
                for made in link.accepted:
                    made.heard = False
                while link.dialler.damaged_frames < enough:
                    await asyncio.sleep(0.01)
            assert not link.accepted[0].heard and link.far.empty()
            path.is_healed = True
            assert await link.far.get() == (Wait("unlucky"), b"")
            link.dialler.send(Wait("next"))
            link.dialler.drain()
            assert await link.far.get() == (Wait("next"), b"") and link.accepted[0].heard

    uvloop.run(exchange())
