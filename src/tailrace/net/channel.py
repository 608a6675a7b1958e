"""A rank's links to its holders, which the native thread runs once the handshake has passed.

So pieces go out, are sent again after damage, and obey the worker's grants while the solver holds the GIL.
Python is woken only for messages. While it *rests*, the thread also answers heartbeats, and sends the steps
that were prepared for it.
"""

from __future__ import annotations

import asyncio
from collections.abc import Sequence
from itertools import count
from typing import Any

from tailrace.errors import ClusterError
from tailrace.net import _sender, frames, sockets
from tailrace.net.connection import Connection
from tailrace.net.frames import FrameReader
from tailrace.net.stream import bulk, gates
from tailrace.net.stream.parsing import Reader
from tailrace.net.stream.segments import MAX_BODY_BYTES, UNLIMITED, take_bodies
from tailrace.net.stream.tags import LinkKeys
from tailrace.protocol.state_machine import Message, Payload, Use

USES = (Use.CONTROL_LINK, Use.BULK)

_names = count()


class _EarlyBytes(Reader):
    """Keeps what has come behind the handshake in the same read."""

    kept = b""

    def _parse(self, ready: memoryview) -> int:
        self.kept += ready
        return len(ready)


class Channel(Connection):
    """The dialling end of a control link or a bulk link."""

    queue: _sender.Queue
    """It exists once the link is `proven`."""

    def __init__(self, *arguments: Any, **keywords: Any) -> None:
        super().__init__(*arguments, **keywords)
        self._gated: list[tuple[bytes, Payload]] = []
        """The head and the payload of each frame with a gate, until `drain`."""

    @property
    def damaged_frames(self) -> int:
        return _sender.state(self.queue)[1] if self.proven else 0

    def segments(self, head: Payload, payload: Payload, delay_s: float) -> list[_sender.Segment]:
        """Those of one frame. They copy nothing, so the payload may still change."""
        bodies = [head, *[payload[at : at + MAX_BODY_BYTES] for at in range(0, len(payload), MAX_BODY_BYTES)]]
        segments, gate = self._segments_of(bodies, delay_s), gates.gate_of(payload)
        return segments if gate is None else [(*segment, gate) for segment in segments]

    def send(self, message: Message, payload: Payload = b"", offset: int = frames.INLINE) -> None:
        if gates.gate_of(payload) is None:
            super().send(message, payload, offset)
        else:
            self.traffic.messages_out += 1
            self._gated.append((frames.head(message, len(payload)), payload))

    def drain(self, delay_s: float = 0.0) -> None:
        delay_s = delay_s if self._use is Use.BULK else 0.0
        super().drain(delay_s)
        while self._gated and self.proven:
            _sender.push(self.segments(*self._gated.pop(0), delay_s))

    def hasten(self) -> None:
        """Ends the delay of what has been sent."""
        if self.proven:
            _sender.hasten(self.queue)

    def close(self) -> None:
        if self.proven:
            bulk.retire(_sender.unconfirmed(self.queue))
            _sender.close(self.queue)
        self._gated.clear()
        super().close()

    def buffer_updated(self, nbytes: int) -> None:
        super().buffer_updated(nbytes)
        if isinstance(early := self._reader, _EarlyBytes) and self._transport and not self._is_closing():
            self._transport.pause_reading()
            try:
                _sender.attach(self.queue, self._fd, early.kept)
            except OSError as error:
                self.fail(f"this process cannot start sending: {error.strerror}")

    def _secure(self, keys: LinkKeys, name: str, token: str) -> Reader:
        self._loop, self._frames = asyncio.get_running_loop(), FrameReader(self._deliver, self._allocate)
        self._inner_readers = [self._frames]
        bulk.start_thread()
        number, granted_bytes = next(_names), 0 if self._use is Use.BULK else UNLIMITED
        self.queue = _sender.create(keys.sending, (keys.receiving, keys.mark, number, granted_bytes))
        bulk.collectors[number] = self
        if self._use is Use.BULK:
            sockets.retry_promptly(self._socket)
        return _EarlyBytes(0)

    def _write(self, bodies: list[Payload], delay_s: float) -> None:
        while self._unsent:  # A gate may open between two pushes, so each has to end with a whole frame.
            bodies += take_bodies(self._unsent)
        _sender.push(self._segments_of(bodies, delay_s))

    def _segments_of(self, bodies: Sequence[Payload], delay_s: float) -> list[_sender.Segment]:
        is_bulk = self._use is Use.BULK
        return [(self.queue, b"", body, is_bulk and bulk.has_own_pages(body), delay_s) for body in bodies]

    def _deliver(self, message: Message, payload: Payload) -> None:
        """The thread hands several messages over at once, so an error in one must not drop the others."""
        try:
            super()._deliver(message, payload)
        except ClusterError:
            raise
        except Exception as error:
            words = f"Tailrace has failed to act on a {type(message).__name__}"
            self._loop.call_exception_handler({"message": words, "exception": error})

    def collect(self) -> None:
        """Delivers what the thread has read, and then the link's end if that has come."""
        if asyncio.get_running_loop() is not self._loop:
            self._loop.call_soon_threadsafe(self.collect)
            return
        mail, ending = _sender.collect(self.queue)
        try:
            self._frames.feed(mail)
        except ClusterError as error:
            self.fail(str(error))
        if ending < 0 or self._is_closing():
            return
        number = bulk.first_error(self.queue) or ending
        self._end(sockets.ending_of_error(number) if number else sockets.ending_of_stream(self._socket))
