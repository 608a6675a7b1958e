"""Sending and counting pulses: datagrams that have only their sender's id. See `worker/cluster/pulses.py`.

They are not authenticated, because a forged one can only leave a fault to the slower heartbeats.
So can any error here, which is therefore ignored.
"""

import socket
from collections import Counter
from contextlib import ExitStack, suppress

from tailrace.net import contact, loops
from tailrace.net.pulses import _pulse
from tailrace.protocol.state_machine import TICK_S, Pulse
from tailrace.protocol.timeouts import PULSES_PER_TICK

MOST_BYTES = 256
MOST_READS = 1024
"""A flood of datagrams takes no more of a tick than this many."""


class PulseSender:
    def __init__(self) -> None:
        self.pulse = Pulse("", ())
        self._lifeline: socket.socket | None = None
        """The thread ends when this closes."""

    async def follow(self) -> None:
        """Sends `pulse` from now on, in place of the one before."""
        pulse, targets = self.pulse, []
        for host, port in map(contact.split, pulse.addresses):
            with suppress(OSError):
                targets.append(((await loops.resolve(host))[0], port))
        if pulse is self.pulse:
            with suppress(OSError):
                self._start(pulse.sender, targets)

    def close(self) -> None:
        self.pulse = Pulse("", ())
        self._start("", [])

    def _start(self, name: str, targets: list[tuple[str, int]]) -> None:
        with ExitStack() as closing:
            if self._lifeline:
                closing.enter_context(self._lifeline)
            if not targets:
                return
            sockets = []
            for host, port in targets:
                family = socket.AF_INET6 if ":" in host else socket.AF_INET
                sockets.append(closing.enter_context(socket.socket(family, socket.SOCK_DGRAM)))
                with suppress(OSError):
                    sockets[-1].connect((host, port))
            self._lifeline, its_end = socket.socketpair()
            closing.enter_context(its_end)
            interval_ms = round(1000 * TICK_S / PULSES_PER_TICK)
            _pulse.start([sock.fileno() for sock in sockets], name.encode(), interval_ms, its_end.fileno())
            for sock in (*sockets, its_end):
                sock.detach()


class PulseCounter:
    """It reads only when it is asked, so a pulse wakes nobody."""

    def __init__(self, listener: socket.socket) -> None:
        """It takes the datagrams for the address of this TCP listener."""
        self._socket = socket.socket(listener.family, socket.SOCK_DGRAM | socket.SOCK_NONBLOCK)
        with suppress(OSError):
            self._socket.bind(listener.getsockname())

    def take(self) -> Counter[str]:
        """By their senders' ids, the pulses that have come since the last call."""
        counts = Counter[str]()
        with suppress(OSError):
            for _ in range(MOST_READS):
                counts[self._socket.recv(MOST_BYTES).decode("latin-1")] += 1
        return counts

    def close(self) -> None:
        self._socket.close()
