"""Finds the bytes that were damaged or forged on their way, and has them sent again. This module does no I/O.

TCP's checksum has 16 bits, and no secret. Each direction of a link is therefore cut into numbered segments.
A segment is a header, its tag, the body, and the body's tag. Only the peer can make tags (`tags.py`).
The receiver passes a body on only once it has checked it, and the sender keeps it until that is confirmed.

Every header says how many segments its sender has received, and how many damaged ones it has met. The rule
for sending again is go-back-N:

1. A receiver that meets damage raises its count of damaged segments, and sends a header to say so.
2. A sender that sees this count rise begins a new round, in which it sends all that is unconfirmed again.
3. The receiver drops everything up to that round. A damaged header does not say where the next one is, so
   the receiver searches for the link's mark, with which each header begins.

The link stays open, so the state machines notice only a delay. `net/incoming.h` is the receiver's part.
"""

import mmap
import struct
import threading
from collections import deque
from typing import NamedTuple

from tailrace.errors import ClusterError
from tailrace.net import _receiver
from tailrace.net.stream.parsing import READ_BYTES, Reader
from tailrace.net.stream.tags import TAG_BYTES, LinkKeys, Tagger
from tailrace.protocol.state_machine import Payload

MARK_BYTES = 8
SERIAL = slice(MARK_BYTES, MARK_BYTES + 8)
"""The place of a header's serial, which counts all headers of its direction, so that no nonce repeats."""
HEADER, BODY = b"head", b"body"
"""A nonce is the serial, and one of these."""
FIELDS = struct.Struct("<QIQIQIQ")
"""The segment's serial, round, number and size, its sender's counts of received and damaged segments, and how
many bytes of bodies that sender has granted the other end."""
UNLIMITED = 2**64 - 1
HEADER_BYTES = MARK_BYTES + FIELDS.size
BODY_START = HEADER_BYTES + TAG_BYTES
OVERHEAD_BYTES = BODY_START + TAG_BYTES
MAX_BODY_BYTES = 64 << 20
"""Damage costs no more than this, and an event loop that tags a body itself takes milliseconds for it."""
COPIED_BYTES = 16 << 10
"""Parts up to this size are copied into one body with their neighbours.

A larger part keeps its buffer in use until it is confirmed. So a receiver that has more than this to confirm
does so at once, and otherwise waits until it has something to send anyway.
"""
CONFIRMED_TOGETHER_BYTES = 16 << 20
"""Bodies that follow each other closely are confirmed by one header, up to this many bytes of them."""
INBOX_BYTES = 512 << 10
"""The most that is read at once while no body has a buffer. A rank's small tiles then take a single read."""
HOPELESS_TRIES = 3
"""A link counts as silent while the same segment has come damaged this often, so that work moves off it."""


def take_bodies(parts: list[Payload]) -> list[Payload]:
    """Removes up to `MAX_BODY_BYTES` from the front of the list. Each run of small parts becomes one body."""
    if sum(map(len, parts)) <= COPIED_BYTES:  # Nearly all writes are a few small frames.
        body = b"".join(parts)
        parts.clear()
        return [body]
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


def body_nonce(header: Payload) -> bytes:
    return bytes(header[SERIAL]) + BODY


class PayloadProgress(NamedTuple):
    """Where another process can see how much of a payload has come, before any of it has been checked."""

    word: memoryview
    """An int64. The bytes that it counts do not change, unless it turns -1, which it then stays."""
    start: int
    end: int
    """The payload's place among the bytes of all bodies."""


class _Inbox(threading.local):
    """All the links of an event loop read into one buffer, which so stays in the cache."""

    def __init__(self) -> None:
        self.room = memoryview(mmap.mmap(-1, INBOX_BYTES, mmap.MAP_PRIVATE))


_INBOX = _Inbox()


class Segments(Reader):
    """Both directions of one link."""

    def __init__(self, keys: LinkKeys, reader: Reader, unsent: list[Payload]) -> None:
        """`reader` gets the bodies that have been checked.

        What must be sent again is put at the front of `unsent`.
        """
        super().__init__(0)
        self._whole_inbox = _INBOX.room
        self._inbox = self._whole_inbox[:READ_BYTES]
        self.owes_header = False
        """Whether the peer waits for a segment, even if that has an empty body."""
        self.unconfirmed: deque[Payload] = deque()
        """The bodies that the peer may yet ask for, oldest first."""
        self.granted = UNLIMITED
        """How many bytes of bodies the peer may send in all, if it is a rank or a worker."""
        self.is_hopeless = False
        self.coming_bytes = 0
        """The size of the body that is coming, if its header has."""
        self.progress: PayloadProgress | None = None
        self.tagger = Tagger(keys.sending)
        self.stream = _receiver.open_stream(keys.receiving, keys.mark)
        self._mark, self._reader, self._unsent = keys.mark, reader, unsent
        self._serial = 0
        self._round = self._confirmed = 0
        """The peer's counts of damaged and of received segments."""
        self._damaged = self._received = self._received_bytes = 0
        self._failed_tries = 0
        self._bytes_to_confirm = 0
        self._large_body: memoryview | None = None
        self._is_in_place = False
        """Whether the large body lies in the next reader's own buffer."""

    @property
    def damaged(self) -> int:
        """How many segments have been damaged, in either direction."""
        return self._damaged + self._round

    @property
    def landed_bytes(self) -> int:
        """How much of the large body has come. It grows while the pump has the link."""
        return _receiver.landed(self.stream)

    @property
    def taken_bytes(self) -> int:
        """The bytes of all bodies that have come."""
        return self._received_bytes + self.landed_bytes

    @property
    def asked_bytes(self) -> int:
        """The same once the body that is coming is whole, and the payload that it belongs to."""
        return self._received_bytes + max(self.coming_bytes, len(self._reader.unfilled or b""))

    @property
    def is_asking(self) -> bool:
        """Whether the peer is in the middle of a payload, and has no unlimited grant."""
        return self.granted != UNLIMITED and self.asked_bytes > self._received_bytes

    @property
    def peers_grant(self) -> int:
        """How many bytes of bodies this end may send in all. It is 0 until the peer has sent a header."""
        return _receiver.granted(self.stream)

    def publish(self, word: memoryview, size_bytes: int) -> None:
        """Call it when the buffer of a large payload is chosen. The pump counts its bytes in the word."""
        self.progress = PayloadProgress(
            word.cast("q"), self._received_bytes, self._received_bytes + size_bytes
        )
        self.progress.word[0] = 0

    def void_progress(self) -> None:
        if self.progress:
            self.progress.word[0], self.progress = -1, None

    def header_for(self, body: Payload) -> bytes:
        """Makes the body the next segment. The caller sends this header, the body and the body's tag."""
        header = self._untagged_header_for(body)
        return header + self.tagger.tag(header[SERIAL] + HEADER, header)

    def _untagged_header_for(self, body: Payload) -> bytes:
        number = self._confirmed + len(self.unconfirmed)
        self._serial += 1
        # After damage, the peer must first finish a body whose header has been passed over.
        answer = (self._received, self._damaged, UNLIMITED if self._failed_tries else self.granted)
        header = self._mark + FIELDS.pack(self._serial, self._round, number, len(body), *answer)
        self.owes_header, self._bytes_to_confirm = False, 0
        if body:
            self.unconfirmed.append(body)
        return header

    def parts_for(self, body: Payload) -> list[Payload]:
        """Like `header_for`, but returns the whole segment."""
        if type(body) is bytes and len(body) <= COPIED_BYTES:
            return [_receiver.segment(self.tagger.native, self._untagged_header_for(body), body)]
        header = self.header_for(body)
        return [header, body, self.tagger.tag(body_nonce(header), body)]

    def advance(self, size_bytes: int) -> None:
        """Reads each stretch of a large body as it comes, while it is still in the processor's cache."""
        assert self.unfilled is not None
        _receiver.add(self.stream, self.unfilled[:size_bytes])
        super().advance(size_bytes)

    def pumped(self, size_bytes: int, tail: bytes) -> None:
        """The pump has received and read this much more of a large body, and `tail` behind it."""
        assert self.unfilled is not None
        self.unfilled = self.unfilled[size_bytes:] or None
        self.feed(tail)

    def _parse(self, ready: memoryview) -> int:
        (
            used_bytes,
            checked_bytes,
            coming_bytes,
            received,
            received_bytes,
            damaged,
            tries,
            confirmed,
            its_damaged,
        ) = _receiver.parse(self.stream, ready)
        if not used_bytes:
            return 0
        if not (is_intact := damaged == self._damaged):
            self._damaged, self.owes_header = damaged, True
            self.void_progress()
        elif self.progress and received_bytes >= self.progress.end:
            self.progress = None
        self._bytes_to_confirm += OVERHEAD_BYTES * (received - self._received)
        self._bytes_to_confirm += received_bytes - self._received_bytes
        self._received, self._received_bytes = received, received_bytes
        self.coming_bytes, self._failed_tries, self.is_hopeless = coming_bytes, tries, tries >= HOPELESS_TRIES
        if confirmed != self._confirmed or its_damaged != self._round:
            self._note_answer(confirmed, its_damaged)
        if (body := self._large_body) is not None:  # Its tag is all that has been parsed.
            self._large_body = None
            if is_intact and self._is_in_place:
                self._reader.filled(len(body))
            elif is_intact:
                self._reader.feed(body)
        elif checked_bytes:
            self._reader.feed(ready[:checked_bytes])
        if coming_bytes > READ_BYTES:
            self._await_large_body(coming_bytes)
        return used_bytes

    def feed(self, data: Payload) -> None:
        """It may change the bytes."""
        super().feed(memoryview(bytearray(data)) if memoryview(data).readonly else data)
        is_due = (
            not self.coming_bytes or self._bytes_to_confirm + self.coming_bytes > CONFIRMED_TOGETHER_BYTES
        )
        self.owes_header |= is_due and self._bytes_to_confirm > COPIED_BYTES

    def _await_large_body(self, size_bytes: int) -> None:
        if size_bytes > MAX_BODY_BYTES:
            raise ClusterError(f"the peer sent an oversized segment ({size_bytes} bytes)")
        # What the inbox takes of a body is copied once more, which pays only if that saves further reads.
        self._inbox = self._whole_inbox[: INBOX_BYTES if size_bytes <= INBOX_BYTES // 2 else READ_BYTES]
        room = self._reader.room()
        self._is_in_place = size_bytes <= len(room)
        self.unfilled = room[:size_bytes] if self._is_in_place else memoryview(bytearray(size_bytes))
        self._large_body = self.unfilled

    def _finish(self) -> None:
        """A large body has come. Its tag is the next thing to be parsed."""

    def _note_answer(self, received: int, damaged: int) -> None:
        if received - self._confirmed > len(self.unconfirmed):
            raise ClusterError("the peer confirmed a segment that it was never sent")
        while self._confirmed < received:
            self.unconfirmed.popleft()
            self._confirmed += 1
        if damaged != self._round:
            self._round, self.owes_header = damaged, True
            self._unsent[:0] = self.unconfirmed
            self.unconfirmed.clear()
