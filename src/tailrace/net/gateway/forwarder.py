"""The process that copies bytes between analysts and workers. It ends with the scheduler that started it.

Its standard input is a socket, on which each message brings an analyst's connection and a worker's address.
"""

import os
import socket
from contextlib import suppress
from threading import Thread

CONNECT_TIMEOUT_S = 3.0
READ_BYTES = 256 << 10
NICENESS = 10
"""The scheduler goes first if the two share a core."""


def main() -> None:
    os.nice(NICENESS)
    scheduler = socket.socket(fileno=0)
    while True:
        address, fds, *_ = socket.recv_fds(scheduler, 1024, 1)
        if not address:
            return
        host, port = address.decode().split()
        for fd in fds:  # There is none if this process has run out of descriptors.
            Thread(target=_join, args=(socket.socket(fileno=fd), host, int(port)), daemon=True).start()


def _join(analyst: socket.socket, host: str, port: int) -> None:
    with analyst, suppress(OSError), socket.create_connection((host, port), CONNECT_TIMEOUT_S) as worker:
        worker.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        analyst.setblocking(True)
        worker.setblocking(True)
        answers = Thread(target=_copy, args=(worker, analyst), daemon=True)
        answers.start()
        _copy(analyst, worker)
        answers.join()


def _copy(source: socket.socket, target: socket.socket) -> None:
    """Copies until either socket ends, and then ends the copying in the other direction too."""
    with suppress(OSError):
        while data := source.recv(READ_BYTES):
            target.sendall(data)
    for end in (source, target):
        with suppress(OSError):
            end.shutdown(socket.SHUT_RDWR)


if __name__ == "__main__":
    with suppress(KeyboardInterrupt):
        main()
