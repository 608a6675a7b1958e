"""Whoever sits between two ends and lacks the token gets nothing of their own delivered, on any link."""

import random
import subprocess
import sys

import pytest
import uvloop

from tailrace.errors import ClusterError
from tailrace.net import frames, handshake
from tailrace.net.stream import openssl, segments
from tailrace.net.system import pages
from tailrace.protocol.state_machine import Use
from tailrace.protocol.wire.messages import Beat, Wait
from tests.unit.net.plain_tags import PlainTagger
from tests.unit.wires import USES, Direction, wire

UNENCRYPTED = [Use.PLAIN, Use.LOOKUP, Use.CONTROL_LINK, Use.BULK]
HANDSHAKE_BYTES = handshake.GREETING.size + handshake.PROOF_BYTES


class Inserter(Direction):
    """Puts `inserted` in front of the next bytes."""

    inserted = b""

    def change(self, data):
        inserted, self.inserted = self.inserted, b""
        return inserted + super().change(data)


def allowed_on(use):
    return Wait("") if use is Use.LOOKUP else Beat()


async def passes(sender, events, *frame):
    sender.send(*frame)
    sender.drain()
    return await events.get() == frame


def sending_key(up, down, use):
    greetings = b"".join(way.seen[: handshake.GREETING.size] for way in (up, down))
    return handshake._key(b"token", b"dial" + greetings, handshake.Purpose("peer", use))


def strangers_end(up, down, use, monkeypatch):
    """The dialler's end, as far as a stranger can rebuild it from both greetings and a guess of the token."""
    ours, theirs = (bytes(way.seen[: handshake.GREETING.size]) for way in (up, down))
    purpose = handshake.Purpose("peer", use)
    shake = handshake.shake(b"a guess", lambda _: None, [purpose], dialled=True)
    with monkeypatch.context() as patch:
        patch.setattr("secrets.token_bytes", lambda size_bytes: ours[-size_bytes:])
        next(shake)
    shake.send(theirs)
    with pytest.raises(StopIteration) as end:
        shake.send(handshake._proof(b"a guess", b"take" + theirs + ours, purpose))
    return segments.Segments(end.value.value[0], frames.FrameReader(print), [])


@pytest.mark.parametrize("use", UNENCRYPTED)
@pytest.mark.parametrize("size_bytes", [10, 100_000])
def test_a_strangers_segment_is_dropped(use, size_bytes, monkeypatch):
    async def exchange():
        async with wire(use, up := Inserter(), down := Direction()) as link:
            assert await passes(link.dialler, link.far, allowed_on(use), b"first")
            stranger = strangers_end(up, down, use, monkeypatch)
            stranger.header_for(b"first")
            body = frames.head(allowed_on(use), size_bytes) + bytes(size_bytes)
            up.inserted = b"".join(stranger.parts_for(body))
            assert await passes(link.dialler, link.far, allowed_on(use), b"second")

    uvloop.run(exchange())


@pytest.mark.parametrize("use", UNENCRYPTED)
def test_a_segment_that_is_sent_back_to_its_sender_is_dropped(use):
    async def exchange():
        async with wire(use, up := Direction(), down := Inserter()) as link:
            assert await passes(link.dialler, link.far, allowed_on(use), b"question")
            down.inserted = up.seen[HANDSHAKE_BYTES:]
            assert await passes(link.accepted[0], link.near, allowed_on(use), b"answer")

    uvloop.run(exchange())


@pytest.mark.parametrize("use", UNENCRYPTED)
def test_a_segment_of_an_earlier_link_is_dropped(use):
    async def exchange(recorded, payload):
        """Returns the link's second segment."""
        async with wire(use, up := Inserter()) as link:
            assert await passes(link.dialler, link.far, allowed_on(use), b"first")
            up.inserted, start = recorded, len(up.seen)
            assert await passes(link.dialler, link.far, allowed_on(use), payload)
            return up.seen[start:]

    uvloop.run(exchange(uvloop.run(exchange(b"", b"yesterday")), b"today"))


def test_an_old_header_does_not_turn_the_counts_back():
    async def exchange():
        async with wire(up=(up := Inserter()), down=Direction(HANDSHAKE_BYTES + 20)) as link:
            assert await passes(link.dialler, link.far, Beat(), b"first")
            before_damage = up.seen[HANDSHAKE_BYTES:]
            assert await passes(link.accepted[0], link.near, Beat(), b"damaged once")
            receiver = link.accepted[0]._segments
            receiver.feed(bytes(before_damage))
            assert receiver.damaged == 2
            assert await passes(link.dialler, link.far, Beat(), b"second")

    uvloop.run(exchange())


@pytest.mark.parametrize("use", USES)
def test_no_nonce_serves_twice_and_no_key_is_sent(use):
    async def exchange():
        async with wire(use, up := Direction(HANDSHAKE_BYTES + 90), down := Direction()) as link:
            for _ in range(3):
                assert await passes(link.dialler, link.far, allowed_on(use), b"up")
                assert await passes(link.accepted[0], link.near, allowed_on(use), bytes(100_000))
            return bytes(up.seen), bytes(down.seen), sending_key(up, down, use)

    sent, answered, key = uvloop.run(exchange())
    mark = sent[HANDSHAKE_BYTES:][: segments.MARK_BYTES]
    nonces = [segments.body_nonce(mark + rest) for rest in sent[HANDSHAKE_BYTES:].split(mark)[1:]]
    assert len(set(nonces)) == len(nonces) > 3 and key not in sent + answered


@pytest.mark.parametrize("is_lent", [False, True])
def test_each_tag_of_the_native_sender_has_a_nonce_of_its_own_while_bodies_queue_up_and_go_again(is_lent):
    """A tag that is right for its own serial and its own bytes shares its nonce with no other."""
    piece = pages.allocate(6 << 20).data if is_lent else memoryview(bytearray(6 << 20))
    piece[:] = random.Random(0).randbytes(len(piece))
    sent = [(Beat(), payload) for payload in (piece, b"small", piece[:300_000], piece, b"")] * 2

    async def exchange():
        async with wire(Use.BULK, up := Direction(1 << 20, 14 << 20, 40 << 20), down := Direction()) as link:
            for frame in sent:
                link.dialler.send(*frame)
                link.dialler.drain()
            assert [await link.far.get() for _ in sent] == sent
            assert link.accepted[0].damaged_frames >= 2
            return memoryview(bytes(up.seen))[HANDSHAKE_BYTES:], PlainTagger(sending_key(up, down, Use.BULK))

    rest, tagger = uvloop.run(exchange())
    serials = []
    while rest:
        header, header_tag = rest[: segments.HEADER_BYTES], rest[segments.HEADER_BYTES : segments.BODY_START]
        serial, _, _, size_bytes, *_ = segments.FIELDS.unpack_from(header, segments.MARK_BYTES)
        segment, rest = (
            rest[: segments.OVERHEAD_BYTES + size_bytes],
            rest[segments.OVERHEAD_BYTES + size_bytes :],
        )
        assert header_tag == tagger.tag(bytes(header[segments.SERIAL]) + segments.HEADER, header)
        assert segment[-16:] == tagger.tag(segments.body_nonce(header), segment[segments.BODY_START : -16])
        serials.append(serial)
    assert serials == sorted(set(serials)) and len(serials) > 2 * len(sent)


def test_an_openssl_is_used_only_if_it_gives_the_known_tag(monkeypatch):
    assert PlainTagger(openssl.KNOWN_KEY).tag(openssl.KNOWN_NONCE, openssl.KNOWN_BYTES) == openssl.KNOWN_TAG
    first = next(openssl._candidates())
    monkeypatch.setattr(openssl, "_candidates", lambda: [first])
    monkeypatch.setattr(openssl, "KNOWN_TAG", bytes(16))
    with pytest.raises(ClusterError, match="no OpenSSL"):
        openssl.functions.__wrapped__()


WITHOUT_PYTHONS_OPENSSL = """
import os, sys, uvloop
from tests.unit.net.test_forgery import Beat, Use, openssl, passes, wire

async def exchange():
    async with wire(Use.BULK) as link:
        for size_bytes in (0, 10, 1 << 20):
            assert await passes(link.dialler, link.far, Beat(), os.urandom(size_bytes))
        assert link.accepted[0].damaged_frames == 0

sys.modules["_hashlib"] = None
uvloop.run(exchange())
"""


def test_a_rank_whose_python_has_no_shared_openssl_sends_all_the_same(pytestconfig):
    subprocess.run([sys.executable, "-c", WITHOUT_PYTHONS_OPENSSL], cwd=pytestconfig.rootpath, check=True)
