"""A buffer whose pages were lent to the kernel is not written while a worker could still read them."""

import asyncio
import errno
import os
import signal
import subprocess
import sys
from functools import partial
from pathlib import Path
from unittest import mock

import numpy as np
import pytest
import uvloop

from tailrace.bridge import _copy, lending
from tailrace.bridge.buffers import touched
from tailrace.net import contact
from tailrace.net.connection import Connection
from tailrace.net.pool import Pool
from tailrace.protocol.messages import Beat, Wait
from tests.system import PATIENCE_S, ROOT, need

SMALL_BYTES = 32 << 10
"""Fits in a paused worker's socket, so that it wakes up to a whole frame."""


class Reporter:
    """Stands for a worker. It prints each frame's name and size, and its least and greatest byte."""

    def received(self, message, payload):
        values = np.frombuffer(payload or b"\0", np.uint8)
        print(getattr(message, "reason", "beat"), len(payload), values.min(), values.max(), flush=True)

    def lost(self, reason):
        print("lost", flush=True)


async def serve():
    accept = partial(Connection, Reporter(), "token", dialled=False)
    server = await asyncio.get_running_loop().create_server(accept, "127.0.0.1")
    print(contact.join(*server.sockets[0].getsockname()), flush=True)
    await server.serve_forever()


class Worker(subprocess.Popen):
    def __init__(self):
        super().__init__([sys.executable, "-m", __name__], stdout=subprocess.PIPE, text=True, cwd=ROOT)
        self.address = self.stdout.readline().strip()

    async def said(self):
        return (await asyncio.to_thread(self.stdout.readline)).strip()

    async def link(self, pool):
        link = lending.Lender(pool.bar, mock.Mock(), "token", dialled=True)
        send(link, Beat())
        await link.open(self.address)
        assert await self.said() == "beat 0 0 0"
        return link

    def pause(self):
        self.send_signal(signal.SIGSTOP)
        os.waitid(os.P_PID, self.pid, os.WSTOPPED)


@pytest.fixture
def worker(monkeypatch):
    monkeypatch.setattr(lending, "LEND_BYTES", SMALL_BYTES)
    with Worker() as started:
        yield started
        started.kill()


def send(link, message, payload=b""):
    link.send(message, payload)
    link.drain()


def filled(pool, value):
    piece = pool.take(pool.size_bytes)
    np.asarray(piece)[:] = value
    return piece


async def until(condition):
    async with asyncio.timeout(PATIENCE_S):
        while not condition():
            await asyncio.sleep(0.001)


@pytest.mark.parametrize("confirmed_elsewhere", [False, True])
def test_a_paused_worker_wakes_up_to_the_bytes_that_it_was_sent(worker, confirmed_elsewhere):
    async def fail_over():
        pool = Pool(SMALL_BYTES, touched)
        link, piece = await worker.link(pool), filled(pool, 1)
        worker.pause()
        sent_bytes = unread_bytes(worker)
        send(link, Wait("first"), piece)
        await until(lambda: unread_bytes(worker) > sent_bytes + SMALL_BYTES)
        link.close()
        if confirmed_elsewhere:
            with Worker() as successor:
                try:
                    link = await successor.link(pool)
                    send(link, Wait("first"), piece)
                    send(link, Beat())
                    assert [await successor.said() for _ in "ab"] == [
                        f"first {SMALL_BYTES} 1 1",
                        "beat 0 0 0",
                    ]
                    link.close()
                finally:
                    successor.kill()
        del piece
        assert len(pool) == 0
        later = [filled(pool, 2) for _ in range(8)]
        worker.send_signal(signal.SIGCONT)
        assert await worker.said() == f"first {SMALL_BYTES} 1 1", later

    uvloop.run(fail_over())


def unread_bytes(worker):
    """In the worker's sockets."""
    port = f":{contact.split(worker.address)[1]:04X}"
    with open("/proc/net/tcp") as table:
        rows = [line.split() for line in table]
    return sum(int(row[4].split(":")[1], 16) for row in rows if row[1].endswith(port))


def test_a_link_that_closes_halfway_through_a_piece_delivers_none_of_it(worker):
    async def hang_up():
        pool = Pool(64 << 20, touched)
        link, descriptors = await worker.link(pool), len(os.listdir("/proc/self/fd"))
        worker.pause()
        send(link, Wait("first"), filled(pool, 1))
        await until(lambda: unread_bytes(worker))
        link.close()
        assert len(pool) == 0
        await until(lambda: len(os.listdir("/proc/self/fd")) < descriptors)
        worker.send_signal(signal.SIGCONT)
        assert await worker.said() == "lost"

    uvloop.run(hang_up())


@pytest.mark.filterwarnings("ignore:.*fork:DeprecationWarning")
def test_a_child_forked_halfway_through_a_piece_has_neither_its_memory_nor_its_socket(worker):
    def opened():
        return {os.path.realpath(path).rpartition("/")[2] for path in Path("/proc/self/fd").iterdir()}

    async def fork():
        pool, before = Pool(64 << 20, touched), opened()
        link, piece = await worker.link(pool), filled(pool, 1)
        (own,) = (name for name in opened() - before if name.startswith("socket:"))
        worker.pause()
        send(link, Wait("first"), piece)
        await until(lambda: unread_bytes(worker))
        if not (child := os.fork()):
            np.asarray(piece)[:] = 2
            os._exit(own in opened())
        assert os.waitpid(child, 0)[1] == 0
        worker.send_signal(signal.SIGCONT)
        assert await worker.said() == f"first {len(piece)} 1 1"
        link.close()

    uvloop.run(fork())


@pytest.mark.parametrize("threads", [True, False])
def test_lent_and_copied_frames_keep_their_order_and_the_buffers_come_back(worker, monkeypatch, threads):
    async def mix():
        pool, expected = Pool(9_000_001, touched), []
        link = await worker.link(pool)
        for step in range(3):
            piece, foreign = filled(pool, step), bytes([7]) * 10_000_000
            for name, payload in ("a", b"\5"), ("b", piece), ("c", foreign), ("d", piece), ("e", b"\6"):
                link.send(Wait(name), payload)
                expected.append(f"{name} {len(payload)} {payload[0]} {payload[0]}")
            link.drain()
        del piece
        assert [await worker.said() for _ in expected] == expected
        await until(lambda: len(pool.idle) == 3)
        link.close()

    def pour(*arguments):
        loans.append(len(arguments[-1]))
        if not threads:
            raise OSError(errno.EAGAIN, "no more threads")
        return real_pour(*arguments)

    loans, real_pour = [], _copy.pour
    monkeypatch.setattr(_copy, "pour", pour)
    uvloop.run(mix())
    assert loans == [9_000_001] * 6


@pytest.mark.parametrize("call", ["vmsplice", "splice", "pipe2"])
def test_a_piece_is_copied_where_a_container_forbids_lending(call):
    need("strace")
    program = """
import os, socket
from tailrace.bridge import _copy
near, far = socket.socketpair()
near.setblocking(False)
piece = os.urandom(1 << 20)
pouring = _copy.pour(near.fileno(), b"head", memoryview(piece))
assert far.recv(4 + len(piece), socket.MSG_WAITALL) == b"head" + piece
_copy.join(pouring)
"""
    strace = ["strace", "-f", "--seccomp-bpf", "-e", f"trace={call}", "-e", f"inject={call}:error=EPERM"]
    ran = subprocess.run([*strace, sys.executable, "-c", program], capture_output=True, check=True)
    assert b"INJECTED" in ran.stderr


if __name__ == "__main__":
    uvloop.run(serve())
