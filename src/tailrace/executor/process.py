"""An executor's process: runs one analysis' tasks on the store's shared memory."""

import fcntl
import mmap
import multiprocessing
import os
import resource
import select
import signal
import socket
from collections.abc import Iterable
from typing import cast

import psutil

import tailrace.analyses  # noqa: F401  # Loaded before the fork, so that all executors share it.
from tailrace.executor.runner import Runner
from tailrace.net import frames
from tailrace.net.progress import IDLE, LOADING, Progress
from tailrace.protocol import tasks
from tailrace.protocol.machine import Message, Payload

UNTOUCHED_BYTES = 96 << 20
"""The kernel's limit is on address space, of which BLAS reserves far more than it uses."""
NICENESS = 5
"""Stores come first: they acknowledge pushes, and their silence is taken for a failure."""


def main(store: socket.socket, arena_fd: int, progress_fd: int, limit_bytes: int) -> None:
    _die_with_store()
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    signal.signal(signal.SIGTERM, signal.SIG_IGN)  # A batch system signals all, and the store needs time.
    os.nice(NICENESS)
    arena = memoryview(mmap.mmap(arena_fd, 0, prot=mmap.PROT_READ))
    allowed = psutil.Process().memory_info().data + limit_bytes + UNTOUCHED_BYTES
    resource.setrlimit(resource.RLIMIT_DATA, (allowed, allowed))
    progress, runner = Progress(progress_fd), Runner()
    inbox = _Inbox(store, arena)
    while True:
        if runner.next_step() is None:
            progress.mark(IDLE)
            inbox.wait()
        for message, payload in inbox.take():
            if isinstance(message, tasks.Load):
                progress.mark(LOADING)
            runner.receive(cast(tasks.Input, message), payload)
        _send(store, runner.take())
        if (step := runner.next_step()) is not None:
            progress.mark(step)
            _send(store, runner.work())


class _Inbox:
    def __init__(self, store: socket.socket, arena: memoryview) -> None:
        self._store, self._arena = store, arena
        self._poll = select.poll()
        self._poll.register(store, select.POLLIN)
        self._chunk = memoryview(bytearray(1 << 18))
        self._buffer = bytearray()

    def wait(self) -> None:
        self._poll.poll()

    def take(self) -> list[tuple[Message, Payload]]:
        """The whole frames that have arrived."""
        while self._poll.poll(0):
            if (count := self._store.recv_into(self._chunk)) == 0:
                raise SystemExit
            self._buffer += self._chunk[:count]
        taken: list[tuple[Message, Payload]] = []
        used = 0
        with memoryview(self._buffer) as view:
            while len(view) - used >= frames.PREFIX.size:
                message_bytes, payload_bytes, offset = frames.PREFIX.unpack_from(view, used)
                middle = used + frames.PREFIX.size + message_bytes
                end = middle + (payload_bytes if offset == frames.INLINE else 0)
                if end > len(view):
                    break
                shared = offset != frames.INLINE
                payload = self._arena[offset : offset + payload_bytes] if shared else bytes(view[middle:end])
                taken.append((frames.decode(view[middle - message_bytes : middle]), payload))
                used = end
        del self._buffer[:used]
        return taken


def _send(store: socket.socket, outputs: Iterable[tuple[Message, Payload]]) -> None:
    if data := b"".join(part for each, load in outputs for part in (frames.head(each, len(load)), load)):
        store.sendall(data)


def _die_with_store() -> None:
    """The kernel raises SIGIO when the store's end of the pipe closes, even if a task holds the GIL."""
    parent = multiprocessing.parent_process()
    assert parent
    fcntl.fcntl(parent.sentinel, fcntl.F_SETOWN, os.getpid())
    fcntl.fcntl(parent.sentinel, fcntl.F_SETFL, os.O_ASYNC)
