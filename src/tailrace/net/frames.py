"""A frame is a prefix, a message in MessagePack, and a payload of raw bytes. This module does no I/O."""

import struct
from collections.abc import Callable
from typing import TypeAlias

import numpy as np
from msgspec import msgpack

from tailrace.errors import ClusterError
from tailrace.net.stream.parsing import READ_BYTES, Reader
from tailrace.protocol.state_machine import Message, Payload
from tailrace.protocol.wire.documents import plain_text
from tailrace.protocol.wire.messages import Wire

PREFIX = struct.Struct("<IQq")
"""The sizes of the message and of the payload, and the payload's place in shared memory."""
INLINE = -1
"""In place of an offset: the payload follows the message."""
MAX_MESSAGE_BYTES = 256 << 20
MAX_PAYLOAD_BYTES = 16 << 30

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


class FrameReader(Reader):
    """Delivers each frame of a stream, and raises ClusterError for one that it cannot take."""

    def __init__(
        self,
        deliver: Callable[[Message, Payload], None],
        allocate: Allocate = allocate,
        shared: Callable[[int, int], memoryview] | None = None,
        inbox_bytes: int = 0,
    ) -> None:
        """`shared(offset, size_bytes)` finds a payload in shared memory, where the two ends have any."""
        super().__init__(inbox_bytes)
        self._deliver, self._allocate, self._shared = deliver, allocate, shared
        self.has_payload = False
        """For `allocate` to read: whether the payload has come with its message."""
        self._long_message: tuple[memoryview, int, int] | None = None
        """While a long message is coming: its buffer, and its payload's size and offset."""
        self._frame: tuple[Message, memoryview] | None = None
        """The frame whose payload is coming."""

    def _parse(self, ready: memoryview) -> int:
        if len(ready) < PREFIX.size:
            return 0
        message_bytes, payload_bytes, offset = PREFIX.unpack_from(ready)
        if message_bytes > MAX_MESSAGE_BYTES or payload_bytes > MAX_PAYLOAD_BYTES:
            raise ClusterError(f"the peer sent an oversized frame ({message_bytes} + {payload_bytes} bytes)")
        if message_bytes > READ_BYTES:
            try:
                self.unfilled = np.empty(message_bytes, np.uint8).data
            except MemoryError:
                raise _no_memory(message_bytes + payload_bytes) from None
            self._long_message = (self.unfilled, payload_bytes, offset)
            return PREFIX.size
        head_bytes: int = PREFIX.size + message_bytes
        if len(ready) < head_bytes:
            return 0
        encoded, rest = ready[PREFIX.size : head_bytes], ready[head_bytes:]
        return head_bytes + self._take_message(encoded, payload_bytes, offset, rest)

    def _take_message(self, encoded: memoryview, payload_bytes: int, offset: int, rest: Payload = b"") -> int:
        """Returns how many bytes it has used of the `rest`, which follow the message."""
        message = decode(encoded)
        if self._shared and offset != INLINE:
            self._deliver(message, self._shared(offset, payload_bytes))
        elif not payload_bytes:
            self._deliver(message, b"")
        else:
            self.has_payload = payload_bytes <= len(rest)
            try:
                buffer = self._allocate(message, payload_bytes)
            except MemoryError:
                raise _no_memory(len(encoded) + payload_bytes) from None
            if self.has_payload:
                buffer[:] = rest[:payload_bytes]
                self._deliver(message, buffer)
                return payload_bytes
            self.unfilled, self._frame = buffer, (message, buffer)
        return 0

    def _finish(self) -> None:
        """It lets go of the buffer, which an idle link would otherwise keep in use."""
        frame, long_message = self._frame, self._long_message
        self._frame = self._long_message = None
        if frame:
            self._deliver(*frame)
        elif long_message:
            self._take_message(*long_message)


def _no_memory(size_bytes: int) -> ClusterError:
    return ClusterError(f"there is no memory for a frame of {size_bytes} bytes")
