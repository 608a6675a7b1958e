"""Pulses and excuses on sockets: datagrams with their sender's id. See `worker/cluster/pulses.py`.

They are not authenticated, because a forged one needs that id, and can only put off a failover.
Any error here leaves faults to the heartbeats, and is therefore ignored.
"""

import socket
from collections import Counter
from contextlib import suppress

from tailrace.net import contact, loops
from tailrace.net.pulses import _pulse
from tailrace.protocol.state_machine import TICK_S, Pulse
from tailrace.protocol.timeouts import EXCUSED_TICKS, PULSES_PER_TICK, TIMEOUTS

MOST_BYTES = 256
MOST_READS = 1024
"""A flood of datagrams takes no more of a tick than this many."""
EXCUSE = "!"
"""It follows the id in an excuse."""


class PulseSender:
    def __init__(self) -> None:
        self.pulse = Pulse("", ())
        self._thread: _pulse.Handle | None = None
        self._numeric_hosts: dict[str, str] = {}

    async def follow(self) -> None:
        """Sends `pulse` from now on, in place of the one before. It speaks for the loop that calls this."""
        pulse, numeric_hosts = self.pulse, {}
        for host in {contact.split(address)[0] for address in pulse.addresses + pulse.excused_to}:
            with suppress(OSError):
                numeric_hosts[host] = self._numeric_hosts.get(host) or (await loops.resolve(host))[0]
        if pulse is not self.pulse:
            return
        self._thread, self._numeric_hosts = None, numeric_hosts
        pulsed = pulse.sender.encode(), self._targets(pulse.addresses)
        excused = (pulse.sender + EXCUSE).encode(), self._targets(pulse.excused_to)
        times_s = TICK_S / PULSES_PER_TICK, EXCUSED_TICKS * TICK_S, TIMEOUTS.stuck * TICK_S
        with suppress(OSError):
            self._thread = _pulse.start(pulsed, excused, *times_s) if numeric_hosts else None

    def note_tick(self) -> None:
        if self._thread:
            _pulse.note_tick(self._thread, TICK_S)

    def close(self) -> None:
        self.pulse, self._thread = Pulse("", ()), None

    def _targets(self, addresses: tuple[str, ...]) -> list[tuple[str, str]]:
        known = self._numeric_hosts
        return [(known[host], str(port)) for host, port in map(contact.split, addresses) if host in known]


class PulseCounter:
    """It reads only when it is asked, so a pulse wakes nobody."""

    def __init__(self, listener: socket.socket) -> None:
        """It takes the datagrams for the address of this TCP listener."""
        self._socket = socket.socket(listener.family, socket.SOCK_DGRAM | socket.SOCK_NONBLOCK)
        with suppress(OSError):
            self._socket.bind(listener.getsockname())

    def take(self) -> tuple[Counter[str], Counter[str]]:
        """What has come since the last call, by its senders' ids: the pulses, and the excused ticks."""
        pulses, excuses = Counter[str](), Counter[str]()
        with suppress(OSError):
            for _read in range(MOST_READS):
                sender, is_excuse, _ = self._socket.recv(MOST_BYTES).decode("latin-1").partition(EXCUSE)
                (excuses if is_excuse else pulses)[sender] += EXCUSED_TICKS if is_excuse else 1
        return pulses, excuses

    def close(self) -> None:
        self._socket.close()
