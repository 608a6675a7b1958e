"""A stream in signed records, for a link whose handshake a stranger could have passed on. It does no I/O.

One who relays such a link can read it and cut it, but can neither change it nor add to it.
"""

import hmac
import struct
from collections.abc import Iterator, Sequence
from itertools import count

from tailrace.errors import ClusterError
from tailrace.net.stream.parsing import READ_BYTES, Parser, Reader
from tailrace.protocol.state_machine import Payload

RECORD = struct.Struct("<H32s")
"""What comes before a record: its size and its signature."""


class Signing:
    def __init__(self, own_key: bytes, their_key: bytes) -> None:
        """Each key must serve only one direction of one link."""
        self._own_key, self._their_key = own_key, their_key
        self._sent = count()

    def sign(self, parts: Sequence[Payload]) -> Iterator[bytes]:
        """Returns the next bytes of the stream as records."""
        for part in parts:
            for at in range(0, len(part), READ_BYTES):
                record = part[at : at + READ_BYTES]
                yield RECORD.pack(len(record), _signature(self._own_key, next(self._sent), record)) + record

    def check(self, parser: Parser) -> Parser:
        """Gives the parser each of the peer's records, once its signature has been checked."""
        reader = Reader(parser, 0)
        for number in count():
            size_bytes, given = RECORD.unpack((yield RECORD.size))
            record = (yield size_bytes) if size_bytes <= READ_BYTES else b""
            if not hmac.compare_digest(given, _signature(self._their_key, number, record)):
                raise ClusterError("somebody has changed the traffic on its way")
            reader.feed(record)


def _signature(key: bytes, number: int, record: Payload) -> bytes:
    return hmac.digest(key, number.to_bytes(8) + record, "sha256")
