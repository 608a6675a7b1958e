"""A frame is a prefix, a message in MessagePack, and a payload of raw bytes. This module does no I/O."""

import struct
from collections.abc import Callable, Generator
from typing import TypeAlias

import numpy as np
from msgspec import msgpack

from tailrace.errors import ClusterError
from tailrace.protocol.state_machine import Message, Payload
from tailrace.protocol.wire.documents import plain_text
from tailrace.protocol.wire.messages import Wire

PREFIX = struct.Struct("<IQq")
"""The sizes of the message and of the payload, and the payload's place in shared memory."""
INLINE = -1
"""In place of an offset: the payload follows the message."""
BORROWED = -2
"""Like INLINE, but the sender leaves the payload's memory alone until the receiver answers with `RETURN`."""
RETURN = PREFIX.pack(0, 0, BORROWED)
MAX_MESSAGE_BYTES = 256 << 20
MAX_PAYLOAD_BYTES = 16 << 30
READ_BYTES = 16 << 10
"""The most that a parser may ask to be given. For more, it supplies a buffer."""

Parser: TypeAlias = Generator[int | memoryview, Payload, None]
"""Yields a number of bytes to be given, or a buffer to be filled."""
Allocate: TypeAlias = Callable[[Message, int], memoryview]

_encode = msgpack.Encoder(enc_hook=plain_text).encode
_decode = msgpack.Decoder(Wire).decode


def head(message: Message, payload_bytes: int, offset: int = INLINE) -> bytes:
    """All of a frame but its payload."""
    encoded = _encode(message)
    return PREFIX.pack(len(encoded), payload_bytes, offset) + encoded


def decode(encoded: Payload) -> Message:
    try:
        message: Message = _decode(encoded)
    except Exception as error:  # The checks of a message's fields run here too, and may raise anything.
        raise ClusterError(f"the peer sent a message that cannot be decoded: {error}") from None
    return message


def allocate(message: Message, size_bytes: int) -> memoryview:
    return np.empty(size_bytes, np.uint8).data


def parse(
    deliver: Callable[[Message, Payload], None],
    allocate: Allocate = allocate,
    shared: Callable[[int, int], memoryview] | None = None,
    borrowing: Callable[[bool], None] = lambda is_return: None,
) -> Parser:
    """Delivers frames for ever, and raises ClusterError for one that it cannot take.

    `shared(offset, size_bytes)` finds a payload in shared memory, where the two ends have any.
    `borrowing` hears of each payload that needs a `RETURN`, and of each `RETURN`.
    """
    while True:
        yield from _parse_one(deliver, allocate, shared, borrowing)  # Its end lets go of the payload.


def _parse_one(
    deliver: Callable[[Message, Payload], None],
    allocate: Allocate,
    shared: Callable[[int, int], memoryview] | None,
    borrowing: Callable[[bool], None],
) -> Parser:
    message_bytes, payload_bytes, offset = PREFIX.unpack((yield PREFIX.size))
    if offset == BORROWED and not message_bytes:
        borrowing(True)
        return
    if message_bytes > MAX_MESSAGE_BYTES or payload_bytes > MAX_PAYLOAD_BYTES:
        raise ClusterError(f"the peer sent an oversized frame ({message_bytes} + {payload_bytes} bytes)")
    payload: Payload = b""
    try:
        if message_bytes <= READ_BYTES:
            message = decode((yield message_bytes))
        else:
            yield (encoded := np.empty(message_bytes, np.uint8).data)
            message = decode(encoded)
        if shared and offset != INLINE:
            payload = shared(offset, payload_bytes)
        elif payload_bytes:
            yield (payload := allocate(message, payload_bytes))
    except MemoryError:
        raise ClusterError(
            f"there is no memory for a frame of {message_bytes + payload_bytes} bytes"
        ) from None
    if offset == BORROWED:
        borrowing(False)
    deliver(message, payload)


class FrameReader:
    """Feeds a stream to a parser: receive into `room()`, and then call `filled`.

    Small frames are read many at a time. A large payload is received straight into its final place.
    """

    def __init__(self, parser: Parser, inbox_bytes: int = READ_BYTES) -> None:
        self.stopped = False
        """Once the owner sets it, nothing more is parsed."""
        self._parser = parser
        self._inbox = memoryview(bytearray(inbox_bytes))
        self._filled = 0
        self._need = next(parser)

    @property
    def is_in_payload(self) -> bool:
        """Whether the rest of a payload has yet to come."""
        return not isinstance(self._need, int)

    def room(self) -> memoryview:
        return self._inbox[self._filled :] if isinstance(self._need, int) else self._need

    def filled(self, size_bytes: int) -> None:
        if isinstance(self._need, int):
            self._filled += size_bytes
        else:
            self._need = self._need[size_bytes:]
        used = 0
        while not self.stopped:
            need, ready = self._need, self._inbox[used : self._filled]
            if isinstance(need, int):
                if len(ready) < need:
                    break
                used += need
                self._need = self._parser.send(ready[:need])
            else:
                taken = min(len(need), len(ready))
                need[:taken] = ready[:taken]
                used += taken
                if taken < len(need):
                    self._need = need[taken:]
                    break
                self._need = self._parser.send(b"")
        self._inbox[: self._filled - used] = self._inbox[used : self._filled]
        self._filled -= used
