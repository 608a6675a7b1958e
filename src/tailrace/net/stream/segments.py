"""Finds the bytes that a network has damaged, and has them sent again. This module does no I/O.

TCP's checksum has 16 bits, so it lets some damage through. Each direction of a link is therefore cut into
numbered segments. A segment is a header with its own checksum, the checksum of the body, and the body.
The receiver passes a body on only once it has checked it, and the sender keeps it until that is confirmed.

Every header says how many segments its sender has received, and how many damaged ones it has met. The rule
for sending again is go-back-N:

1. A receiver that meets damage raises its count of damaged segments, and sends a header to say so.
2. A sender that sees this count rise begins a new round, in which it sends all that is unconfirmed again.
3. The receiver drops everything up to that round. A damaged header does not say where the next one is, so
   the receiver searches for the link's mark, with which each header begins.

The link stays open, so the state machines notice only a delay.
"""

import struct
from collections import deque
from collections.abc import Generator

from xxhash import xxh3_64, xxh3_64_digest

from tailrace.errors import ClusterError
from tailrace.net.stream.parsing import READ_BYTES, Need, Parser, Reader
from tailrace.protocol.state_machine import Payload

MARK_BYTES = 8
CHECKSUM_BYTES = 8
FIELDS = struct.Struct("<IQIQI")
"""The segment's round, number and size, and then its sender's counts of received and of damaged segments."""
OVERHEAD_BYTES = MARK_BYTES + FIELDS.size + 2 * CHECKSUM_BYTES
MAX_BODY_BYTES = 64 << 20
"""A body leaves only once its checksum is known, which takes about 3 ms at this size."""
COPIED_BYTES = 16 << 10
"""Parts up to this size are copied into one body with their neighbours.

A larger part keeps its buffer in use until it is confirmed. So a receiver that has more than this to confirm
does so at once, and otherwise waits until it has something to send anyway.
"""
HOPELESS_TRIES = 3
"""A link counts as silent while the same segment has come damaged this often, so that work moves off it."""

checksum = xxh3_64_digest


def take_bodies(parts: list[Payload]) -> list[Payload]:
    """Removes up to `MAX_BODY_BYTES` from the front of the list. Each run of small parts becomes one body."""
    bodies: list[Payload] = []
    run: list[Payload] = []
    count, room_bytes = 0, MAX_BODY_BYTES
    if len(parts[0]) > room_bytes:
        parts[:1] = memoryview(parts[0])[:room_bytes], memoryview(parts[0])[room_bytes:]
    for part in parts:
        if (room_bytes := room_bytes - len(part)) < 0:
            break
        count += 1
        if len(part) <= COPIED_BYTES:
            run.append(part)
        else:
            bodies += [b"".join(run), part] if run else [part]
            run.clear()
    del parts[:count]
    return [*bodies, b"".join(run)] if run else bodies


class Segments:
    """Both directions of one link."""

    def __init__(self, mark: bytes, reader: Reader) -> None:
        """`mark` is random, and the same at both ends. `reader` gets the bodies that have been checked."""
        self.unconfirmed: deque[Payload] = deque()
        """The bodies that the peer may yet ask for, oldest first."""
        self._mark, self._reader = mark, reader
        self._round = self._confirmed = 0
        """The peer's counts of damaged and of received segments."""
        self._damaged = self._received = 0
        self._failed_tries = 0
        self._bytes_to_confirm = 0
        self._has_news = False
        """Whether the peer has yet to hear of damage, or of a new round."""
        self._running_checksum: xxh3_64 | None = None

    @property
    def damaged(self) -> int:
        """How many segments have been damaged, in either direction."""
        return self._damaged + self._round

    @property
    def is_hopeless(self) -> bool:
        return self._failed_tries >= HOPELESS_TRIES

    @property
    def owes_header(self) -> bool:
        """Whether the peer waits for a segment, even if that has an empty body."""
        return self._has_news or self._bytes_to_confirm > COPIED_BYTES

    def header_for(self, body: Payload) -> bytes:
        """Makes the body the next segment. The caller sends the header, `checksum(body)` and the body."""
        number = self._confirmed + len(self.unconfirmed)
        header = self._mark + FIELDS.pack(self._round, number, len(body), self._received, self._damaged)
        self._has_news, self._bytes_to_confirm = False, 0
        if body:
            self.unconfirmed.append(body)
        return header + checksum(header)

    def note_filled(self, stretch: memoryview) -> None:
        """Takes each stretch of a large body as it comes, while it is still in the processor's cache."""
        assert self._running_checksum
        self._running_checksum.update(stretch)

    def parse(self, unsent: list[Payload]) -> Parser:
        """Reads the peer's segments for ever. What must be sent again is put at the front of `unsent`."""
        while True:
            start = bytes((yield OVERHEAD_BYTES))
            header, checksums = start[: -2 * CHECKSUM_BYTES], start[-2 * CHECKSUM_BYTES :]
            if checksum(header) != checksums[:CHECKSUM_BYTES]:
                self._note_damage()
                yield self._mark
                continue
            its_round, number, size_bytes, received, damaged = FIELDS.unpack_from(header, MARK_BYTES)
            self._note_answer(received, damaged, unsent)
            if its_round != self._damaged:
                yield self._mark
            elif number == self._received and (yield from self._take(size_bytes, checksums[CHECKSUM_BYTES:])):
                self._failed_tries = 0
            else:  # A wrong number means that the search has passed over a header whose mark was damaged.
                self._note_damage()
                yield self._mark

    def _take(self, size_bytes: int, expected: bytes) -> Generator[Need, Payload, bool]:
        """Receives a body, and passes it on if it is intact. Returns whether it is."""
        if size_bytes > MAX_BODY_BYTES:
            raise ClusterError(f"the peer sent an oversized segment ({size_bytes} bytes)")
        is_in_place = READ_BYTES < size_bytes <= len(self._reader.room())
        if size_bytes <= READ_BYTES:
            found = checksum(body := (yield size_bytes))
        else:
            self._running_checksum = xxh3_64()
            body = self._reader.room()[:size_bytes] if is_in_place else memoryview(bytearray(size_bytes))
            yield body
            found = self._running_checksum.digest()
        if found == expected and body:
            self._received += 1
            self._bytes_to_confirm += OVERHEAD_BYTES + size_bytes
            if is_in_place:
                self._reader.filled(size_bytes)
            else:
                self._reader.feed(body)
        return found == expected

    def _note_damage(self) -> None:
        self._damaged += 1
        self._failed_tries += 1
        self._has_news = True

    def _note_answer(self, received: int, damaged: int, unsent: list[Payload]) -> None:
        if received - self._confirmed > len(self.unconfirmed):
            raise ClusterError("the peer confirmed a segment that it was never sent")
        while self._confirmed < received:
            self.unconfirmed.popleft()
            self._confirmed += 1
        if damaged != self._round:
            self._round, self._has_news = damaged, True
            unsent[:0] = self.unconfirmed
            self.unconfirmed.clear()
