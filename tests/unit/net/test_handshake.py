"""A proof of the token is good only for the peer that it was meant for."""

import asyncio
import os
from types import SimpleNamespace

import pytest

from tailrace.errors import ClusterError
from tailrace.net import contact, frames, handshake
from tailrace.net.connection import Connection
from tailrace.protocol.wire.messages import Beat, GiveUp
from tests.system import PATIENCE_S


def relay(meant, names):
    """Passes every byte on between a dialler and a listener, as one who holds a dead process' port could."""
    asked, answered = [], []
    dialler = handshake.shake(b"token", asked.append, [meant], dialled=True)
    listener = handshake.shake(b"token", answered.append, names, dialled=False)
    next(dialler), next(listener)
    dialler.send(answered[0]), listener.send(asked[0])
    for end, heard in ((listener, asked), (dialler, answered)):
        with pytest.raises(StopIteration):
            end.send(heard[1])


@pytest.mark.parametrize("meant", ["tcp://head:1", "scheduler"])
def test_a_scheduler_answers_to_its_address_and_to_its_role(meant):
    relay(meant, ["tcp://head:1", "scheduler"])


@pytest.mark.parametrize(
    ("meant", "names"),
    [
        ("scheduler", ["tcp://node:2"]),
        ("tcp://head:1", ["tcp://node:2"]),
        ("tcp://head:1", ["tcp://spare:3", "scheduler"]),
    ],
)
def test_a_proof_that_is_passed_on_to_another_process_is_refused(meant, names):
    with pytest.raises(ClusterError):
        relay(meant, names)


async def heard_through_a_relay(payload, change):
    """Returns what a scheduler gets of a dialler with a plain address, if the relay changes what it sends."""
    events, ignore = asyncio.Queue(), lambda *_: None
    hears = SimpleNamespace(
        opened=ignore,
        received=lambda message, payload: events.put_nowait((message, bytes(payload))),
        lost=lambda *_: events.put_nowait(None),
    )
    scheduler = Connection(hears, "token", dialled=False)
    scheduler.names = ["tcp://spare:3", "scheduler"]
    dialler = Connection(SimpleNamespace(opened=ignore, received=ignore, lost=ignore), "token", dialled=True)

    async def pass_on(from_dialler, to_dialler):
        from_scheduler, to_scheduler = await asyncio.open_connection(*server.sockets[0].getsockname())
        for size_bytes in (handshake.GREETING.size, handshake.PROOF_BYTES):
            to_scheduler.write(await from_dialler.readexactly(size_bytes))
            to_dialler.write(await from_scheduler.readexactly(size_bytes))
        while not dialler.proven:
            await asyncio.sleep(0.01)
        dialler.send(Beat(), payload)
        dialler.drain()
        dialler._transport.write_eof()
        to_scheduler.write(change(await from_dialler.read()))
        to_scheduler.write_eof()
        await from_scheduler.read()
        to_dialler.close()

    async with (
        asyncio.timeout(PATIENCE_S),
        await asyncio.get_running_loop().create_server(lambda: scheduler, "127.0.0.1") as server,
        await asyncio.start_server(pass_on, "127.0.0.1") as taken_port,
    ):
        await dialler.open(contact.join(*taken_port.sockets[0].getsockname()), "scheduler")
        heard = []
        while event := await events.get():
            heard.append(event)
    return heard


@pytest.mark.parametrize("size_bytes", [0, 5, frames.READ_BYTES, 1_000_003])
def test_a_tunnel_leads_to_the_scheduler(size_bytes):
    payload = os.urandom(size_bytes)
    assert asyncio.run(heard_through_a_relay(payload, bytes)) == [(Beat(), payload)]


@pytest.mark.parametrize(
    ("change", "delivered"),
    [
        (lambda sent: frames.head(GiveUp(None), 0) * 8, 0),
        (lambda sent: sent + frames.head(GiveUp(None), 0) * 8, 1),
        (lambda sent: sent * 2, 1),
        (lambda sent: sent.replace(b"honest", b"forged"), 0),
    ],
    ids=["replaced", "added to", "repeated", "changed"],
)
def test_whoever_passes_on_a_proof_for_a_plain_address_can_send_nothing_of_their_own(change, delivered):
    assert asyncio.run(heard_through_a_relay(b"honest", change)) == [(Beat(), b"honest")] * delivered


@pytest.mark.xfail(strict=True, reason="bug 402")
def test_a_proof_for_a_plain_address_is_no_good_at_another_scheduler():
    """One who has only `tcp://host:port` names just "scheduler", and every scheduler answers to that."""
    with pytest.raises(ClusterError):
        relay("scheduler", ["tcp://spare:3", "scheduler"])
