"""Measuring what a worker's link can carry, by having another worker fill it for a moment.

Pieces alone cannot show that, because they come no faster than their ranks send them.
"""

import asyncio
from time import monotonic

import numpy as np

from tailrace.net.connection import Connection
from tailrace.protocol.state_machine import Ending, Message, Payload
from tailrace.protocol.wire.messages import Padding
from tailrace.worker.ingest.intake import Intake

PADDING = np.zeros(1 << 20, np.uint8).data
"""What a worker sends for each `Padding`."""
REQUESTS = 64
LONGEST_S = 0.3
"""No grant limits the padding, so a test ends itself after this long, whatever else the worker does."""
_scratch = np.empty(len(PADDING), np.uint8).data


class LinkTest:
    """It has a connection of its own, so that no heartbeat or state waits behind the padding."""

    def __init__(self, intake: Intake, token: str) -> None:
        self.bytes_per_s: float | None = None
        """The result, which counts the pieces that came meanwhile too."""
        self.connection = Connection(self, token, dialled=True, allocate=self._allocate)
        self._intake = intake
        self._start: tuple[float, int] | None = None
        """When the first padding began to arrive, and the bytes that had been read by then."""
        for _ in range(REQUESTS):
            self.connection.send(Padding())

    def end(self) -> None:
        if self._start:
            began_at, before_bytes = self._start
            self.bytes_per_s, self._start = (
                (self._read_bytes() - before_bytes) / (monotonic() - began_at),
                None,
            )
        self.connection.close()

    def received(self, message: Message, payload: Payload) -> None:
        if self.connection.traffic.messages_in == REQUESTS:
            self.end()

    def opened(self) -> None:
        pass

    def lost(self, reason: str, ending: Ending) -> None:
        self._start = None

    def _allocate(self, message: Message, size_bytes: int) -> memoryview:
        if not self._start:
            self._start = monotonic(), self._read_bytes()
            asyncio.get_running_loop().call_later(LONGEST_S, self.end)
        return _scratch

    def _read_bytes(self) -> int:
        return self.connection.traffic.bytes_in + self._intake.totals()[0]
