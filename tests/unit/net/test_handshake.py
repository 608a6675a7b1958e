"""A proof of the token is good only for its peer and its use, and whoever passes one on gains nothing."""

import os
import subprocess
import sys

import pytest
import uvloop

import tailrace
from tailrace.errors import ClusterError
from tailrace.net import frames, handshake, powers
from tailrace.net.stream import certificates, segments, tls
from tailrace.protocol.state_machine import SCHEDULER, Use
from tailrace.protocol.wire import messages as m
from tests.system import PATIENCE_S
from tests.unit.wires import Direction, wire

A_SCHEDULER = ["tcp://spare:3", SCHEDULER]
HANDSHAKE_BYTES = handshake.GREETING.size + handshake.PROOF_BYTES
encrypted_use = pytest.mark.parametrize("use", powers.ENCRYPTED)


def outcome(use, message, name=SCHEDULER, names=A_SCHEDULER):
    """What the dialled end makes of one message: the frame, or why it has closed the link."""

    async def exchange():
        async with wire(use, name=name, names=names) as link:
            link.dialler.send(message)
            link.dialler.drain()
            return await link.far.get()

    return uvloop.run(exchange())


@pytest.mark.parametrize("name", A_SCHEDULER)
def test_a_scheduler_answers_to_its_address_and_to_its_role(name):
    assert outcome(Use.SCHEDULER_LINK, m.AskCounts(), name) == (m.AskCounts(), b"")


@pytest.mark.parametrize(
    ("use", "name", "names"),
    [
        (Use.SCHEDULER_LINK, SCHEDULER, ["tcp://node:2"]),
        (Use.PLAIN, "tcp://head:1", ["tcp://node:2"]),
        (Use.SCHEDULER_LINK, "tcp://head:1", A_SCHEDULER),
        (Use.PLAIN, SCHEDULER, A_SCHEDULER),
        *((use, name, A_SCHEDULER) for use in (Use.CONTROL_LINK, Use.BULK) for name in A_SCHEDULER),
    ],
)
def test_a_proof_that_is_passed_on_to_another_process_is_refused(use, name, names):
    assert "another token" in outcome(use, m.Beat(), name, names)


@pytest.mark.parametrize(
    "message", [m.Submit(1), m.Cancel(1), m.GiveUp(None), m.Fetch("1"), m.Describe(), m.Poll(1, 0)], ids=repr
)
@pytest.mark.parametrize("use", [Use.LOOKUP, Use.CONTROL_LINK, Use.BULK, Use.PLAIN])
def test_a_link_that_is_not_encrypted_has_none_of_an_analysts_powers(use, message):
    assert "may not send" in outcome(use, message, "peer", ["peer"])


@pytest.mark.parametrize("message", [m.Upload(1), m.Pull(["1"]), m.Fetched("1"), m.Probe()], ids=repr)
@pytest.mark.parametrize("use", [Use.LOOKUP, Use.CONTROL_LINK, Use.BULK])
def test_a_ranks_link_has_none_of_a_workers_powers(use, message):
    assert "may not send" in outcome(use, message, "peer", ["peer"])


@encrypted_use
@pytest.mark.parametrize("size_bytes", [32, (16 << 10) - 1, 16 << 10, 1_000_003, (1 << 20) + 1])
def test_the_holder_of_a_forwarded_port_reads_neither_requests_nor_answers(use, size_bytes):
    frame, up, down = (m.Fetched("a private name"), os.urandom(size_bytes)), Direction(), Direction()

    async def exchange():
        async with wire(use, up, down, SCHEDULER, A_SCHEDULER) as link:
            link.dialler.send(*frame)
            link.dialler.drain()
            assert await link.far.get() == frame
            link.accepted[0].send(*frame)
            link.accepted[0].drain()
            assert await link.near.get() == frame

    uvloop.run(exchange())
    for seen in (up.seen, down.seen):
        assert len(seen) > size_bytes
        assert not any(secret in seen for secret in (b"Fetched", b"private", frame[1][:16], frame[1][-16:]))


class Forger(Direction):
    """Changes segments, and is even given the key for their tags, so that only TLS stands in its way."""

    def __init__(self, forge):
        super().__init__()
        self.forge, self.tagger = forge, None

    def change(self, data):
        if not self.tagger:
            return data
        mark, body = data[: segments.MARK_BYTES], self.forge(data[segments.BODY_START : -16])
        serial, its_round, number, _, *counts = segments.FIELDS.unpack_from(data, len(mark))
        header = mark + segments.FIELDS.pack(serial, its_round, number, len(body), *counts)
        header += self.tagger.tag(header[segments.SERIAL] + segments.HEADER, header)
        return header + body + self.tagger.tag(segments.body_nonce(header), body)


@encrypted_use
@pytest.mark.parametrize(
    ("forge", "delivered"),
    [
        (lambda sent: frames.head(m.GiveUp(None), 0) * 8, 0),
        (lambda sent: sent + frames.head(m.GiveUp(None), 0) * 8, 1),
        (lambda sent: sent * 2, 1),
        (lambda sent: sent[:-20] + bytes([sent[-20] ^ 1]) + sent[-19:], 0),
    ],
    ids=["replaced", "added to", "repeated", "changed"],
)
def test_the_holder_of_a_forwarded_port_can_send_nothing_of_their_own(use, forge, delivered):
    async def exchange():
        async with wire(use, forger := Forger(forge), name=SCHEDULER, names=A_SCHEDULER) as link:
            for count in (1, delivered):
                link.dialler.send(m.Beat(), b"honest")
                link.dialler.drain()
                assert [await link.far.get() for _ in range(count)] == [(m.Beat(), b"honest")] * count
                forger.tagger = link.dialler._segments.tagger
            assert "changed the traffic" in await link.far.get()

    uvloop.run(exchange())


def test_both_ends_say_why_their_tls_handshake_has_failed(monkeypatch):
    def context(token, name, dialled, make=tls.context_for.__wrapped__):
        made = make(token, name, dialled)
        made.set_ecdh_curve("secp384r1" if dialled else "prime256v1")
        return made

    async def reasons():
        async with wire(Use.ANALYST, name=SCHEDULER, names=A_SCHEDULER) as link:
            return await link.near.get(), await link.far.get()

    monkeypatch.setattr(tls, "context_for", context)
    near, far = uvloop.run(reasons())
    assert near.startswith(tls.HANDSHAKE_FAILED) and "ALERT" in near
    assert far.startswith(tls.HANDSHAKE_FAILED)


@pytest.mark.parametrize(
    "forge",
    [
        lambda key, batch, next_key, next_batch: [key, bytes(batch)[::-1], next_key, next_batch],
        lambda key, batch, next_key, next_batch: [key, next_batch, next_key, batch],
        lambda key, batch, next_key, next_batch: [key, batch, key, batch],
        lambda key, batch, next_key, next_batch: [next_key, next_batch, key, batch],
        lambda key, batch, next_key, next_batch: [key, next_key, next_batch],
    ],
    ids=["changed", "swapped", "repeated", "reordered", "dropped"],
)
def test_sealed_batches_open_only_as_they_were_sent(forge):
    delivered, up, down = [], [], []
    sender = tls.Tls("token", "head", frames.FrameReader(print), up, dialled=True)
    reader = frames.FrameReader(lambda _, payload: delivered.append(bytes(payload)))
    receiver = tls.Tls("token", "head", reader, down, dialled=False)
    while up or down:
        receiver.feed(up.pop(0) if up else b"")
        sender.feed(down.pop(0) if down else b"")
    payload = os.urandom(tls.BATCH_BYTES) * 2
    frame = [frames.head(m.Beat(), len(payload)), payload]
    sender.encrypt(frame)
    assert up[2] != up[4]
    receiver.feed(b"".join(up))
    up.clear()
    sender.encrypt(frame)
    with pytest.raises(ClusterError, match="changed the traffic"):
        receiver.feed(b"".join([up[0], *forge(*up[1:])]))
    assert delivered == [payload]


@pytest.mark.parametrize("impostor_dials", [True, False])
@pytest.mark.parametrize("known", [("another token", "head"), ("token", "another peer")])
def test_tls_refuses_an_impostor_who_would_trust_the_true_certificate(known, impostor_dials):
    tls.context_for.cache_clear()
    certificate = certificates.derive("token", "head")[1].decode()
    if impostor_dials:
        tls.context_for(*known, True).verify_mode = 0
    else:
        tls.context_for(*known, False).load_verify_locations(cadata=certificate)
    from_honest, from_impostor = [], []
    honest = tls.Tls("token", "head", frames.FrameReader(print), from_honest, dialled=not impostor_dials)
    impostor = tls.Tls(*known, frames.FrameReader(print), from_impostor, dialled=impostor_dials)
    with pytest.raises(ClusterError, match="CERTIFICATE_VERIFY_FAILED"):
        while from_honest or from_impostor:
            impostor.feed(from_honest.pop(0) if from_honest else b"")
            honest.feed(from_impostor.pop(0) if from_impostor else b"")
    assert not honest.is_ready
    tls.context_for.cache_clear()


RANK = """
import sys, tailrace
from tests.system import wait_to_join
arrays = {"x": tailrace.Block((1,), (0,), (1,), "f8")}
with tailrace.Bridge(sys.argv[1], rank=0, size=1, arrays=arrays) as rank:
    wait_to_join(rank)
assert "cryptography.x509" not in sys.modules
"""


def test_a_rank_joins_by_a_plain_address_without_importing_what_tls_needs(monkeypatch):
    with tailrace.LocalCluster(workers=1) as cluster:
        monkeypatch.setenv("TAILRACE_TOKEN", cluster.token)
        subprocess.run(
            [sys.executable, "-c", RANK, cluster.scheduler.address], check=True, timeout=PATIENCE_S
        )
