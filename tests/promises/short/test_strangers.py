"""A connection without the token, or with a bad frame, is dropped with nothing unpickled. The run goes on."""

import asyncio
import os
import pickle
import random
import socket
from contextlib import suppress

import psutil
import pytest

import tailrace
from tailrace.net import contact, frames
from tailrace.net.connection import Connection
from tailrace.net.handshake import GREETING, MAGIC, PROOF_BYTES

DROPPED_WITHIN_S = 10


class Touch:
    """Makes a file if it is ever unpickled."""

    def __init__(self, path) -> None:
        self.path = path

    def __reduce__(self):
        return open, (str(self.path), "w")


class Member(Connection):
    """Proves the token as any process does. `_queue` is the only way to then send a malformed frame."""

    def __init__(self, token: str) -> None:
        super().__init__(self, token, dialled=True)
        self.dropped = asyncio.Event()

    def received(self, message, payload) -> None:
        pass

    def opened(self) -> None:
        pass

    def lost(self, reason, ending) -> None:
        self.dropped.set()


async def send_as_member(address: str, token: str, data: bytes) -> None:
    member = Member(token)
    async with asyncio.timeout(DROPPED_WITHIN_S):
        await member.open(address)
        while not member.proven:
            await asyncio.sleep(0.01)
        assert not member.dropped.is_set()
        member._queue.append(data)
        member.drain()
        await member.dropped.wait()


def send_as_stranger(address: str, data: bytes) -> bytes:
    """Returns all that the other end said before it hung up."""
    answer = b""
    with (
        socket.create_connection(contact.split(address), DROPPED_WITHIN_S) as stream,
        suppress(ConnectionError),
    ):
        stream.sendall(data)
        while more := stream.recv(4096):
            answer += more
    return answer


def test_bad_connections_are_dropped_and_the_run_goes_on(running, tmp_path, monkeypatch):
    cluster, run = running(workers=2)
    pickled = pickle.dumps(Touch(tmp_path / "unpickled"))
    bad_frames = [
        random.Random(0).randbytes(4096),
        frames.PREFIX.pack(len(pickled), 0, frames.INLINE) + pickled,
        frames.PREFIX.pack(frames.MAX_MESSAGE_BYTES + 1, 0, frames.INLINE),
        frames.PREFIX.pack(1, frames.MAX_PAYLOAD_BYTES + 1, frames.INLINE),
    ]
    greeting = GREETING.pack(MAGIC, tailrace.__version__.encode(), bytes(16))
    for process in (cluster.scheduler, *cluster.workers):
        for frame in bad_frames:
            for opening in (b"", greeting + bytes(PROOF_BYTES)):
                answer = send_as_stranger(process.address, opening + frame + bytes(GREETING.size))
                assert len(answer) <= GREETING.size
            asyncio.run(send_as_member(process.address, cluster.token, frame))

    monkeypatch.setenv("TAILRACE_TOKEN", "not the token")
    with (
        pytest.raises(tailrace.ClusterError, match="token"),
        tailrace.Client(cluster.scheduler.address, timeout=2) as client,
    ):
        client.status()

    run.repaired(2)
    run.finish()
    assert not (tmp_path / "unpickled").exists()
    with tailrace.Client(cluster.address) as client:
        assert client.scheduler_statistics().evictions == 0


def test_the_contact_file_is_private_and_a_local_cluster_listens_on_loopback_only(running):
    cluster, _ = running(workers=1)
    assert not os.stat(cluster.address).st_mode & 0o077
    pids = [pid for process in (cluster.scheduler, *cluster.workers) for pid in process.pids]
    sockets = []
    for pid in pids:
        with suppress(psutil.NoSuchProcess):  # A translator ends by itself.
            sockets += psutil.Process(pid).net_connections()
    assert {found.laddr.ip for found in sockets if found.status == psutil.CONN_LISTEN} == {"127.0.0.1"}
