"""Tells executors of large tiles whose bytes are still coming. See `executor.engine.landings`.

It is only a hint, so the state machine knows nothing of it. An executor uses what it has worked out early
only if the tile's `Arrived` names the landing, and so vouches that those very bytes have passed their check.
"""

from collections.abc import Mapping
from itertools import count

from msgspec.structs import replace

from tailrace.net.connection import Connection
from tailrace.net.frames import INLINE
from tailrace.protocol.state_machine import Link, Message, Payload
from tailrace.protocol.wire import tasks
from tailrace.worker.storage.arena import Arena

LEAST_BYTES = 16 << 20
"""A smaller tile is still in the cache when it is whole."""


class LandingTiles:
    def __init__(self, arena: Arena, connections: Mapping[Link, Connection]) -> None:
        self._arena, self._connections, self._numbers = arena, connections, count(1)
        self._coming: dict[Link, tuple[int, memoryview]] = {}
        """By the link that brings it: a landing's number, and the word that has its progress."""
        self._landed: dict[int, tuple[int, Payload]] = {}
        """Until the next flush, by offset: the number and the buffer of each that has come intact."""

    def begin(self, link: Link, buffer: memoryview, arrivals: Mapping[Link, tasks.Arrived]) -> None:
        """`arrivals` has what each executor will get, if the tile comes intact."""
        word, number = self._arena.take(8), next(self._numbers)
        if INLINE in (offsets := (self._arena.offset(word), self._arena.offset(buffer))):
            return
        self._coming = {known: own for known, own in self._coming.items() if known in self._connections}
        self._coming[link] = number, word
        self._connections[link].publish(word, len(buffer))
        for executor, arrived in arrivals.items():
            if to := self._connections.get(executor):
                to.send(tasks.Landing(replace(arrived, landing=number), offsets[0]), buffer, offsets[1])
                to.drain()

    def end(self, link: Link, buffer: Payload) -> None:
        if (coming := self._coming.pop(link, None)) and coming[1].cast("q")[0] >= 0:
            self._landed[self._arena.offset(memoryview(buffer))] = coming[0], buffer

    def vouched(self, message: Message, offset: int) -> Message:
        """What to send an executor for a message whose payload lies at this offset."""
        if offset in self._landed and type(message) is tasks.Arrived:
            return replace(message, landing=self._landed[offset][0])
        return message

    def forget_landed(self) -> None:
        self._landed.clear()
