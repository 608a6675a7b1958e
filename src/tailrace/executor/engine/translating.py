"""The translator: the one process of a worker that loads LLVM, and only while executors ask it for code.

A request is a packet with a nest of loops, and a socket for the answer. All executors send into one queue.
The store starts the process when a request waits there, and the process ends when no more come.
"""

import ctypes
import gc
import mmap
import multiprocessing
import os
import pickle
import signal
import socket
import threading
import zlib
from contextlib import suppress
from functools import cache
from importlib.util import find_spec
from multiprocessing.connection import wait
from pathlib import Path
from typing import NamedTuple

from tailrace.net.activity import Activity
from tailrace.simd.compiler import compiled, object_code, release_library
from tailrace.simd.loops import Nest

IDLE_S = 0.3
"""It waits so long for the next request, since a job's first step needs one kernel after another."""
MOST_REQUEST_BYTES = 1 << 16
MAPPED_BYTES, LOOK_S = 8 << 20, 0.001
"""How much of LLVM's file it may add to its memory, and how often it looks at that during a compile."""
KEPT_KERNELS = 256
"""The code of the latest is left to the next translator, so a restart or a failover needs no LLVM."""


class _Order(NamedTuple):
    niceness: int
    nest: Nest
    answer: socket.socket


class CodeOrders:
    """An executor's side. If the translator fails or cannot start, the executor does its work."""

    def __init__(self, requests: socket.socket, activity: Activity) -> None:
        self._requests, self._activity = requests, activity
        self.pending: dict[Nest, socket.socket] = {}
        """What an engine has ordered, while it goes on with its other pipelines."""

    def translate(self, nest: Nest) -> bytes:
        answer = self.pending.pop(nest, None) or self._send(nest)
        try:
            with answer, answer.makefile("rb") as stream, suppress(zlib.error):
                return zlib.decompress(stream.read())
        finally:
            self._activity.await_code(bool(self.pending))
        return object_code(nest)

    def order(self, nest: Nest) -> None:
        if nest not in self.pending:
            self.pending[nest] = self._send(nest)

    def collect(self) -> bool:
        """Maps the code that has come, and returns whether there was any."""
        answered = wait([*self.pending.values()], 0)
        for nest in [nest for nest, answer in self.pending.items() if answer in answered]:
            compiled(nest)
        return bool(answered)

    def _send(self, nest: Nest) -> socket.socket:
        ours, theirs = socket.socketpair()
        with theirs:
            packet = pickle.dumps((os.getpriority(os.PRIO_PROCESS, 0), nest))
            socket.send_fds(self._requests, [packet], [theirs.fileno()])
        self._activity.await_code(True)
        return ours


def main(queue: socket.socket, kept_fd: int) -> None:
    gc.freeze()  # A collection would copy the pages that it shares with the fork server.
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    with suppress(OSError):
        Path("/proc/self/comm").write_text("tailrace-llvm")
    known: dict[Nest, bytes] = {}
    with suppress(EOFError, pickle.UnpicklingError):  # It is the first, or the last was killed as it wrote.
        known = pickle.loads(os.pread(kept_fd, os.fstat(kept_fd).st_size, 0))
    _serve(queue, known)
    os.ftruncate(kept_fd, 0)
    os.pwrite(kept_fd, pickle.dumps(dict([*known.items()][-KEPT_KERNELS:])), 0)


def _serve(queue: socket.socket, known: dict[Nest, bytes]) -> None:
    """The least nice executor comes first, so a job waits for at most one kernel of a lower priority."""
    store = multiprocessing.parent_process()
    assert store
    waiting: list[_Order] = []
    while waiting or wait([queue, store.sentinel], IDLE_S) == [queue]:
        while wait([queue], 0):
            packet, descriptors, *_ = socket.recv_fds(queue, MOST_REQUEST_BYTES, 1)
            if not packet:
                return
            niceness, nest = pickle.loads(packet)
            waiting += [_Order(niceness, nest, socket.socket(fileno=number)) for number in descriptors]
        waiting.sort(key=lambda request: request.niceness)
        _, nest, answer = waiting.pop(0)
        known[nest] = known.pop(nest, b"") or zlib.compress(_frugally(nest), 1)
        with answer, suppress(OSError):  # An executor that is paused or gone holds up no other.
            answer.sendall(known[nest], socket.MSG_DONTWAIT)


def _frugally(nest: Nest) -> bytes:
    """A compile would map 40 MB of LLVM's file, mostly pages beside those that it uses."""
    is_done = threading.Event()

    def release() -> None:
        with open("/proc/self/statm", "rb", 0) as counters:

            def mapped_bytes() -> int:
                return mmap.PAGESIZE * int(os.pread(counters.fileno(), 128, 0).split()[2])

            least_bytes = mapped_bytes()
            while not is_done.wait(LOOK_S):
                if mapped_bytes() > least_bytes + MAPPED_BYTES:
                    release_library()

    with suppress(RuntimeError):  # A site may allow no further thread.
        threading.Thread(target=release).start()
    try:
        _load_library()
        return object_code(nest)
    finally:
        is_done.set()


@cache
def _load_library() -> None:
    """An import would load it too, but would keep the GIL meanwhile."""
    spec = find_spec("llvmlite")
    for path in Path(spec.origin).parent.glob("binding/libllvmlite.so") if spec and spec.origin else ():
        ctypes.CDLL(None).dlopen(bytes(path), os.RTLD_NOW)
