"""A frame is a prefix, a message in MessagePack, and a payload of raw bytes. This module does no I/O."""

import struct
from collections.abc import Callable
from typing import TypeAlias

import numpy as np
from msgspec import msgpack

from tailrace.errors import ClusterError
from tailrace.net.stream.parsing import READ_BYTES, Parser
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


def parse(
    deliver: Callable[[Message, Payload], None],
    allocate: Allocate = allocate,
    shared: Callable[[int, int], memoryview] | None = None,
) -> Parser:
    """Delivers frames for ever, and raises ClusterError for one that it cannot take.

    `shared(offset, size_bytes)` finds a payload in shared memory, where the two ends have any.
    """
    while True:
        yield from _parse_one(deliver, allocate, shared)  # Its end lets go of the payload.


def _parse_one(
    deliver: Callable[[Message, Payload], None],
    allocate: Allocate,
    shared: Callable[[int, int], memoryview] | None,
) -> Parser:
    message_bytes, payload_bytes, offset = PREFIX.unpack((yield PREFIX.size))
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
    deliver(message, payload)
