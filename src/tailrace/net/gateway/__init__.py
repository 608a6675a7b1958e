"""The scheduler's port as a way to its workers, for an analyst who can reach no other port.

The analyst dials the scheduler, and proves the token for `Use.GATEWAY` under a worker's name. The scheduler
then hands the socket to a child process (`forwarder.py`), and so never reads or writes that traffic. Through
it, the analyst has the usual handshake and TLS with the worker itself.
"""

import os
import socket
import subprocess
import sys
from collections.abc import Callable, Iterable
from pathlib import Path

from tailrace.net import contact
from tailrace.net.threads import ThreadPool
from tailrace.net.waiting import logger


class Gateway:
    def __init__(self, addresses: Callable[[], Iterable[str]]) -> None:
        self.addresses = addresses
        """Returns those of the present workers. It leads nowhere else."""
        self._thread = ThreadPool(1, "tailrace-gateway").started()
        """Starting the child may wait for a file system, which the event loop must not."""
        self._child: tuple[subprocess.Popen[bytes], socket.socket] | None = None

    def forward(self, fd: int, address: str) -> None:
        """Joins a socket to the worker at the address. The caller then closes its own descriptor."""
        self._thread.submit(self._hand_over, os.dup(fd), address)

    def _hand_over(self, fd: int, address: str) -> None:
        host, port = contact.split(address)
        try:
            socket.send_fds(self._channel(), [f"{host} {port}".encode()], [fd])
        except OSError as error:
            logger.warning("an analyst cannot be put through to %s: %s", address, error)
        finally:
            os.close(fd)

    def _channel(self) -> socket.socket:
        """The socket to the child, which is started on first use, and again if it has died."""
        if not self._child or self._child[0].poll() is not None:
            ours, theirs = socket.socketpair(type=socket.SOCK_SEQPACKET)
            with theirs:
                command = [sys.executable, "-I", "-S", str(Path(__file__).with_name("forwarder.py"))]
                self._child = subprocess.Popen(command, stdin=theirs.fileno()), ours
        return self._child[1]
