"""The base of the readers of a stream's layers: handshake, segments, TLS and frames. It does no I/O."""

from abc import ABC, abstractmethod

from tailrace.protocol.state_machine import Payload

READ_BYTES = 16 << 10
"""A reader waits for a unit of up to this size to come whole. For a larger one it supplies a buffer."""


class Reader(ABC):
    """Receive into `room()` and then call `filled`, or else `feed` it bytes that lie elsewhere.

    Small frames are read many at a time. A large payload is received straight into its final place.
    """

    def __init__(self, inbox_bytes: int) -> None:
        """A reader that is only ever fed by another needs no inbox."""
        self.stopped = False
        """Once the owner sets it, nothing more is parsed."""
        self.unfilled: memoryview | None = None
        """The rest of the buffer that is being filled, if there is one."""
        self._inbox = memoryview(bytearray(inbox_bytes))
        self._unparsed = bytearray()

    @abstractmethod
    def _parse(self, ready: memoryview) -> int:
        """Handles the unit with which `ready` begins. Returns how many bytes it used, or 0 if it needs more.

        It may set `unfilled`. The next bytes then go there, and `_finish` is called once that is full.
        """

    def _finish(self) -> None:
        raise NotImplementedError

    def room(self) -> memoryview:
        return self._inbox if self.unfilled is None else self.unfilled

    def filled(self, size_bytes: int) -> None:
        if self.unfilled is None:
            self.feed(self._inbox[:size_bytes])
            return
        self.advance(size_bytes)
        if not (self.unfilled or self.stopped):
            self.unfilled = None
            self._finish()

    def advance(self, size_bytes: int) -> None:
        assert self.unfilled is not None
        self.unfilled = self.unfilled[size_bytes:]

    def feed(self, data: Payload) -> None:
        ready = memoryview(self._unparsed + data if self._unparsed else data)
        while ready and not self.stopped:
            if self.unfilled is not None:
                used_bytes = min(len(self.unfilled), len(ready))
                self.unfilled[:used_bytes] = ready[:used_bytes]
                self.filled(used_bytes)
            elif not (used_bytes := self._parse(ready)):
                break
            ready = ready[used_bytes:]
        if ready or self._unparsed:
            self._unparsed = bytearray(ready)
