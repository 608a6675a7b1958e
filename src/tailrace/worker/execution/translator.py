"""Starts the process that compiles kernels, whenever it is needed. See `executor.engine.translating`."""

import socket
import threading
from contextlib import suppress
from functools import cache
from importlib import import_module
from multiprocessing.connection import Connection, wait

import psutil

from tailrace.net.system.memfd import memfd
from tailrace.protocol.control.memory import HELPER_BYTES
from tailrace.worker.execution import starting


class Translator:
    def __init__(self) -> None:
        self.requests, self._queue = socket.socketpair(type=socket.SOCK_SEQPACKET)
        self._kept = Connection(memfd("tailrace-code"))
        self._pid: int | None = None
        threading.Thread(target=self._start_on_demand, name="tailrace-translator", daemon=True).start()

    @property
    def size_bytes(self) -> int:
        """It takes the room that a plan leaves for a helper process."""
        return HELPER_BYTES if self._pid else 0

    def is_asleep(self) -> bool:
        """Whether it neither works nor is being started. One that a signal has stopped is resumed."""
        with suppress(psutil.Error):
            if pid := self._pid:
                (process := psutil.Process(pid)).resume()
                return bool(process.status() == psutil.STATUS_SLEEPING)
        return False

    def _start_on_demand(self) -> None:
        while wait([self._queue]):
            process = starting.context.Process(target=_main, args=(self._queue, self._kept), daemon=True)
            try:
                starting.start(process)
            except (OSError, EOFError):
                self._queue.recv(1)  # That closes the socket on which one executor awaits its answer.
                continue
            self._pid = process.pid
            wait([process.sentinel])
            self._pid = None
            process.join()


@cache
def translator() -> Translator:
    """Like the fork server, it outlasts a cluster."""
    return Translator()


def _main(queue: socket.socket, kept: Connection) -> None:
    import_module("tailrace.executor.engine.translating").main(queue, kept.fileno())
