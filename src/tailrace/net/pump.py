"""Receiving large bodies in native threads, which check each stretch while it is in the cache.

The event loop reads a frame's message and chooses its buffer. It next hears of the link once the body has
come, together with the other links that have finished theirs. `receiver.c` has the threads.
"""

import asyncio
from collections.abc import Callable
from typing import NamedTuple, TypeAlias

from tailrace.errors import ClusterError
from tailrace.net import _receiver

LEAST_BYTES = 64 << 10
"""The event loop reads less than this by itself, since handing a link over would cost more."""

Filled: TypeAlias = Callable[[int, bytes, int], None]
"""It gets the size of what is now in the buffer, the bytes that came behind that, and an errno or 0."""


class Turn(NamedTuple):
    """A payload's place in the order of reading. The highest priority goes first, then the earliest step."""

    priority: int = 0
    step: int = -1


class Pump:
    def __init__(self) -> None:
        try:
            self._threads, self._finished_fd = _receiver.start()
        except OSError as error:
            raise ClusterError(f"this process cannot start receiving: {error.strerror}") from None
        self._jobs: dict[_receiver.Stream, Filled] = {}
        self._loop = asyncio.get_running_loop()
        self._loop.add_reader(self._finished_fd, self._collect)

    @property
    def is_busy(self) -> bool:
        return bool(self._jobs)

    def working_s(self) -> float:
        """For how long it has had bytes to read, in all."""
        return _receiver.working_s(self._threads)

    def close(self) -> None:
        """The threads end once no link refers to the pump."""
        self._loop.remove_reader(self._finished_fd)

    def fill(
        self,
        stream: "_receiver.Stream",
        fd: int,
        buffer: memoryview,
        turn: Turn,
        filled: Filled,
        progress: memoryview | None = None,
        progress_bytes: int = 0,
    ) -> bool:
        """Starts to receive the rest of the stream's body. Returns False if there is no file to spare.

        `progress` is a word that counts the bytes in the buffer, starting from `progress_bytes`.
        """
        try:
            _receiver.fill(self._threads, stream, fd, buffer, *turn, progress, progress_bytes)
        except OSError:
            return False
        self._jobs[stream] = filled
        return True

    def end(self, stream: "_receiver.Stream") -> tuple[int, bytes, int]:
        """Ends the stream's job at once. Returns what its `Filled` would have got."""
        del self._jobs[stream]
        return _receiver.end(self._threads, stream)

    def is_backed_up(self, stream: "_receiver.Stream") -> bool:
        """Whether the stream has bytes that wait for the pump."""
        return _receiver.is_backed_up(self._threads, stream)

    def _collect(self) -> None:
        for stream in _receiver.finished(self._threads):
            if filled := self._jobs.get(stream):  # What an earlier link brought may have closed this one.
                filled(*self.end(stream))
