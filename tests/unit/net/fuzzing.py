"""Feeds the native receiver damaged and forged streams, and compares it with a model of its rules.

python -m tests.unit.net.fuzzing LIBRARY SEEDS takes the module from that file, which may have sanitizers.
"""

import importlib.util
import random
import select
import socket
import sys
from contextlib import suppress

from tailrace.net.stream import openssl, segments
from tailrace.net.stream.parsing import READ_BYTES
from tailrace.net.stream.segments import BODY, BODY_START, FIELDS, HEADER, HEADER_BYTES, MARK_BYTES, SERIAL
from tailrace.net.stream.tags import TAG_BYTES
from tests.unit.net.plain_tags import PlainTagger

KEY, MARK = b"k" * 32, b"the mark"
SIZES = [0, 0, 1, 15, 300, READ_BYTES - 1, READ_BYTES, READ_BYTES + 1, 40_000, 300_000]
TAGGER = PlainTagger(KEY)


def segment(serial, its_round, number, body, answer=(0, 0, 0), size_bytes=None):
    header = MARK + FIELDS.pack(serial, its_round, number, size_bytes or len(body), *answer)
    return (
        header + TAGGER.tag(header[SERIAL] + HEADER, header) + body + TAGGER.tag(header[SERIAL] + BODY, body)
    )


def model(wire):
    """Returns the intact bodies, the counts of received and damaged segments, and the peer's last answer."""
    bodies, damaged, serial, answer, place, seeks_mark = [], 0, 0, (0, 0), 0, False
    while (place := wire.find(MARK, place) if seeks_mark else place) >= 0 and place + BODY_START <= len(wire):
        header, tag = wire[place : place + HEADER_BYTES], wire[place + HEADER_BYTES : place + BODY_START]
        its_serial, its_round, number, size_bytes, *its_answer = FIELDS.unpack_from(header, MARK_BYTES)
        place, seeks_mark = place + BODY_START, True
        if TAGGER.tag(header[SERIAL] + HEADER, header) != tag or its_serial <= serial:
            damaged += 1
            continue
        serial, answer, end = its_serial, tuple(its_answer[:2]), place + size_bytes + TAG_BYTES
        if its_round != damaged:
            continue
        if number != len(bodies):
            damaged += 1
            continue
        if size_bytes > segments.MAX_BODY_BYTES or end > len(wire):
            break
        body, tag, place = wire[place : end - TAG_BYTES], wire[end - TAG_BYTES : end], end
        seeks_mark = TAGGER.tag(header[SERIAL] + BODY, body) != tag
        damaged += seeks_mark
        bodies += [body] if body and not seeks_mark else []
    return b"".join(bodies), len(bodies), damaged, answer


def draw_wire(draw):
    """Its sender mostly knows what the receiver expects, so that the stream goes on after each fault."""
    wire = b""
    for serial in range(1, 25):
        _, received, damaged, _ = model(wire)
        fields = [serial, damaged, received]
        if draw.random() < 0.1:
            fields[draw.randrange(3)] = draw.choice([0, 1, serial - 1, 30])
        body = (draw.choice([b"", MARK]) + draw.randbytes(300_000))[: draw.choice(SIZES)]
        claimed_bytes = draw.choice([3, 2**32 - 1, segments.MAX_BODY_BYTES]) if draw.random() < 0.02 else None
        answer = (draw.getrandbits(64), draw.getrandbits(32), draw.getrandbits(64))
        made = bytearray(segment(*fields, body, answer, claimed_bytes))
        if draw.random() < 0.25:
            start = draw.choice([draw.randrange(len(made)), draw.randrange(BODY_START), len(made) - 1])
            made[start : start + draw.choice([0, 1, 1, 70])] = draw.choice([b"", b"?", MARK, MARK[:5]])
        wire += made
    return wire


class Receiver:
    """Drives the native module as `Segments` does, in reads of any size, by the loop's way or the pump's."""

    def __init__(self, native, pump, draw, wire):
        self.native, (self.pump, self.finished_fd), self.draw, self.wire = native, pump, draw, wire
        self.stream = native.open_stream(KEY, MARK)

    def take(self, most_bytes=1 << 20):
        size_bytes = min(most_bytes, self.draw.choice([1, 7, 90, 5000, READ_BYTES, 1 << 20]))
        taken, self.wire = self.wire[:size_bytes], self.wire[size_bytes:]
        return taken

    def run(self):
        intact, ready, large, damaged = b"", b"", None, 0
        while True:
            before = damaged
            # An exact copy lets a sanitizer see a read past the end.
            used_bytes, checked_bytes, coming_bytes, received, received_bytes, damaged, _, *answer = (
                self.native.parse(self.stream, given := bytearray(ready))
            )
            ready, intact = ready[used_bytes:], intact + given[:checked_bytes]
            if used_bytes and large is not None:
                intact, large = intact + (large if damaged == before else b""), None
            assert received_bytes == len(intact)
            is_large = READ_BYTES < coming_bytes <= len(ready) + len(self.wire)
            if used_bytes and is_large:
                self.wire, ready = ready + self.wire, b""
                large = self.receive_large(coming_bytes)
            elif not (used_bytes or self.wire) or (coming_bytes > READ_BYTES and large is None):
                return intact, received, damaged, tuple(answer)
            elif not used_bytes:
                ready += self.take()

    def receive_large(self, size_bytes):
        body = b""
        while len(body) < size_bytes:
            if self.draw.random() < 0.3:
                body += self.pump_some(len(body), size_bytes)
            else:
                self.native.add(self.stream, stretch := self.take(size_bytes - len(body)))
                body += stretch
            assert self.native.landed(self.stream) == len(body)
        return body

    def pump_some(self, landed_bytes, size_bytes):
        """The job finishes, meets the end of the stream, or is ended while a thread may be reading."""
        near, far = socket.socketpair()
        buffer, word = bytearray(size_bytes - landed_bytes), memoryview(bytearray(8)).cast("q")
        with near, far:
            self.native.fill(self.pump, self.stream, near.fileno(), buffer, 0, 0, word, landed_bytes)
            far.setblocking(False)
            with suppress(BlockingIOError):
                for _ in range(3):
                    self.wire = self.wire[far.send(self.wire[: self.draw.choice(SIZES)]) :]
            far.close()
            if self.draw.random() < 0.5:
                while self.stream not in self.native.finished(self.pump):
                    select.select([self.finished_fd], [], [])
            filled_bytes, tail, error = self.native.end(self.pump, self.stream)
            self.wire = bytes(tail) + near.makefile("rb").read() + self.wire
        assert (error, word[0]) == (0, landed_bytes + filled_bytes)
        return bytes(buffer[:filled_bytes])


def fuzz(native, seeds):
    assert native.use_openssl(openssl.functions())
    pump, totals = native.start(), [0, 0]
    for seed in seeds:
        wire = draw_wire(draw := random.Random(seed))
        expected = model(wire)
        assert Receiver(native, pump, draw, wire).run() == expected, f"seed {seed}"
        totals = [totals[0] + expected[1], totals[1] + expected[2]]
    print(f"{totals[0]} intact and {totals[1]} damaged segments")
    assert min(totals) > len(seeds)


if __name__ == "__main__":
    spec = importlib.util.spec_from_file_location("_receiver", sys.argv[1])
    spec.loader.exec_module(module := importlib.util.module_from_spec(spec))
    fuzz(module, range(int(sys.argv[2])))
