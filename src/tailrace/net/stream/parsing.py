"""Feeding a stream of bytes to a parser that is written as a generator. This module does no I/O."""

from collections.abc import Callable, Generator
from typing import TypeAlias

from tailrace.protocol.state_machine import Payload

READ_BYTES = 16 << 10
"""The most that a parser should ask to be given. For more, it supplies a buffer."""

Need: TypeAlias = int | memoryview | bytes | None
"""A number of bytes to be given, a buffer to be filled, or a mark before which everything is dropped.

None asks for whatever has come.
"""
Parser: TypeAlias = Generator[Need, Payload, None]


class Reader:
    """Receive into `room()` and then call `filled`, or else `feed` it bytes that lie elsewhere.

    Small frames are read many at a time. A large payload is received straight into its final place.
    """

    def __init__(
        self,
        parser: Parser,
        inbox_bytes: int = READ_BYTES,
        note_filled: Callable[[memoryview], None] = lambda stretch: None,
    ) -> None:
        """`note_filled` sees each stretch of a parser's buffer as soon as that has been filled."""
        self.stopped = False
        """Once the owner sets it, nothing more is parsed."""
        self._parser, self._note_filled = parser, note_filled
        self._inbox = memoryview(bytearray(inbox_bytes))
        self._unparsed = b""
        self._need = next(parser)

    @property
    def is_in_payload(self) -> bool:
        """Whether the rest of a payload has yet to come."""
        return isinstance(self._need, memoryview)

    def room(self) -> memoryview:
        return self._need if isinstance(self._need, memoryview) else self._inbox

    def filled(self, size_bytes: int) -> None:
        if isinstance(self._need, memoryview):
            self.advance(size_bytes)
            self.feed(b"")
        else:
            self.feed(self._inbox[:size_bytes])

    def advance(self, size_bytes: int) -> None:
        """Like `filled` within a payload, but the parser does not run. So another thread may call it."""
        assert isinstance(self._need, memoryview)
        self._note_filled(self._need[:size_bytes])
        self._need = self._need[size_bytes:]

    def feed(self, data: Payload) -> None:
        ready = memoryview(self._unparsed + data if self._unparsed else data)
        while not self.stopped:
            need, used_bytes = self._need, 0
            if need is None:
                need = max(1, len(ready))
            if isinstance(need, int):
                if len(ready) < need:
                    break
                used_bytes = need
            elif isinstance(need, memoryview):
                taken_bytes = min(len(need), len(ready))
                need[:taken_bytes], ready = ready[:taken_bytes], ready[taken_bytes:]
                self.advance(taken_bytes)
                if taken_bytes < len(need):
                    break
            elif (used_bytes := bytes(ready).find(need)) < 0:
                ready = ready[-len(need) :]  # The mark may have begun in these.
                break
            self._need, ready = self._parser.send(ready[:used_bytes]), ready[used_bytes:]
        self._unparsed = ready.tobytes()
