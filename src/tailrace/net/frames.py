"""A frame is a prefix, a message in MessagePack, and a payload of raw bytes."""

import struct

from msgspec import msgpack

from tailrace.protocol.machine import Message
from tailrace.protocol.messages import Wire

PREFIX = struct.Struct("<IQq")
"""The sizes of the message and of the payload, and the payload's place in shared memory."""
INLINE = -1
"""In place of an offset: the payload follows the message."""
MAX_MESSAGE_BYTES = 256 << 20
MAX_PAYLOAD_BYTES = 16 << 30

_encode = msgpack.Encoder().encode
decode = msgpack.Decoder(Wire).decode


def head(message: Message, payload_bytes: int, offset: int = INLINE) -> bytes:
    """All of a frame but its payload."""
    encoded = _encode(message)
    return PREFIX.pack(len(encoded), payload_bytes, offset) + encoded
