"""One authenticated stream of frames.

Both ends first prove the token, in blocks of fixed size, and nothing else is parsed until they have.
The token itself never crosses the wire. A large payload is received straight into its final place.
"""

import asyncio
import hmac
import os
import secrets
import socket
import struct
from bisect import bisect_right
from collections.abc import Callable, Generator
from dataclasses import dataclass
from itertools import accumulate
from typing import Protocol, TypeAlias, cast

import msgspec
import numpy as np

from tailrace import __version__
from tailrace.errors import ClusterError
from tailrace.net import contact, frames
from tailrace.protocol.machine import Message, Payload

GREETING = struct.Struct("<8s24s16s")
MAGIC = b"tailrace"
PROOF_BYTES = 32
CONNECT_TIMEOUT_S = 3.0
HANDSHAKE_TIMEOUT_S = 20.0
DEAD_PEER_S = 30
TCP_THIN_LINEAR_TIMEOUTS = 16
READ_BYTES = 16 << 10
JOIN_BYTES = 16 << 10
"""Payloads up to this size are copied into one write with their neighbours."""
WRITE_BYTES = 256 << 20
"""The most in one write, and about the most that waits in the transport. At 2 GiB uvloop closes the link."""

_Parser: TypeAlias = Generator[int | memoryview, Payload, None]
"""Yields a number of bytes to be given, or a buffer to be filled."""

_sockets: dict[asyncio.BaseTransport, int] = {}


class Listener(Protocol):
    def received(self, message: Message, payload: Payload) -> None: ...

    def lost(self, reason: str) -> None: ...


@dataclass
class Traffic:
    messages_in: int = 0
    messages_out: int = 0
    bytes_in: int = 0
    bytes_out: int = 0


def allocate(message: Message, size_bytes: int) -> memoryview:
    return np.empty(size_bytes, np.uint8).data


class Connection(asyncio.BufferedProtocol):
    def __init__(
        self,
        listener: Listener,
        token: str | None,
        *,
        dialled: bool,
        allocate: Callable[[Message, int], memoryview] = allocate,
    ) -> None:
        """`token` is None only on a socket pair with a child process."""
        self.heard = False
        """Set by every byte from a proven peer, for the owner to clear."""
        self.traffic = Traffic()
        self._listener: Listener | None = listener
        self._allocate = allocate
        self._transport: asyncio.Transport | None = None
        self._proven = self._backed_up = False
        self._queue: list[Payload] = []
        self._ending = "the connection closed"
        self._inbox = memoryview(bytearray(READ_BYTES))
        self._filled = 0
        self._parser = self._parse(token, dialled)
        self._need: int | memoryview = 0
        self._timer: asyncio.TimerHandle | None = None

    async def open(self, address: str) -> None:
        """A failure goes to the listener, like any later one."""
        try:
            async with asyncio.timeout(CONNECT_TIMEOUT_S):
                await asyncio.get_running_loop().create_connection(lambda: self, *contact.split(address))
        except OSError as error:
            self._fail(f"{address} cannot be reached: {error.strerror or 'timed out'}")

    async def adopt(self, sock: socket.socket) -> None:
        await asyncio.get_running_loop().create_unix_connection(lambda: self, sock=sock)

    def send(self, message: Message, payload: Payload = b"", offset: int = frames.INLINE) -> None:
        """Queues a frame until `drain`. The payload must not change while anyone refers to it."""
        self.traffic.messages_out += 1
        self._queue.append(frames.head(message, len(payload), offset))
        if offset == frames.INLINE:
            self._queue += (payload[at : at + WRITE_BYTES] for at in range(0, len(payload), WRITE_BYTES))

    def drain(self) -> None:
        transport = self._transport
        while (
            self._queue and self._proven and not self._backed_up and transport and not transport.is_closing()
        ):
            totals = list(accumulate(map(len, self._queue)))
            count = max(1, bisect_right(totals, WRITE_BYTES))
            batch, self._queue = self._queue[:count], self._queue[count:]
            self.traffic.bytes_out += totals[count - 1]
            if max(map(len, batch)) <= JOIN_BYTES:
                transport.write(b"".join(batch))
            else:
                transport.writelines(batch)

    def pause_writing(self) -> None:
        self._backed_up = True

    def resume_writing(self) -> None:
        self._backed_up = False
        self.drain()

    def hold(self, held: bool) -> None:
        """Stops reading for the time being, or goes on."""
        if self._transport and not self._transport.is_closing():
            (self._transport.pause_reading if held else self._transport.resume_reading)()

    def close(self) -> None:
        """Drops whatever is unsent, and tells the listener nothing more."""
        self._listener = None
        self._queue.clear()
        if self._timer:
            self._timer.cancel()
        if self._transport:
            _sockets.pop(self._transport, None)
            self._transport.abort()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        if self._listener is None:
            self._transport.abort()
            return
        self._transport.set_write_buffer_limits(WRITE_BYTES)
        _sockets[transport] = transport.get_extra_info("socket").fileno()
        self._timer = asyncio.get_running_loop().call_later(
            HANDSHAKE_TIMEOUT_S, self._fail, "the peer did not finish the handshake"
        )
        self._need = next(self._parser)

    def connection_lost(self, exc: Exception | None) -> None:
        self._fail(self._ending)
        self._parser.close()  # It refers back to this object, and may hold a half-filled buffer.
        self._need = 0

    def get_buffer(self, sizehint: int) -> memoryview:
        return self._inbox[self._filled :] if isinstance(self._need, int) else self._need

    def buffer_updated(self, nbytes: int) -> None:
        self.heard = self._proven
        self.traffic.bytes_in += nbytes
        try:
            if isinstance(self._need, int):
                self._filled += nbytes
            else:
                self._need = self._need[nbytes:]
            self._consume()
        except (ClusterError, msgspec.DecodeError) as error:
            self._fail(str(error))

    def _consume(self) -> None:
        used = 0
        while self._listener:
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

    def _parse(self, token: str | None, dialled: bool) -> _Parser:
        if token is not None:
            yield from self._handshake(token.encode(), dialled)
        assert self._timer
        self._timer.cancel()
        self._proven, self._ending = True, "the connection closed"
        self.drain()
        while True:
            yield from self._frame()

    def _frame(self) -> _Parser:
        message_bytes, payload_bytes, _ = frames.PREFIX.unpack((yield frames.PREFIX.size))
        if message_bytes > frames.MAX_MESSAGE_BYTES or payload_bytes > frames.MAX_PAYLOAD_BYTES:
            raise ClusterError(f"the peer sent an oversized frame ({message_bytes} + {payload_bytes} bytes)")
        if message_bytes <= READ_BYTES:
            message = frames.decode((yield message_bytes))
        else:
            yield (encoded := memoryview(bytearray(message_bytes)))
            message = frames.decode(encoded)
        payload: Payload = b""
        if payload_bytes:
            yield (payload := self._allocate(message, payload_bytes))
        self.traffic.messages_in += 1
        if self._listener:
            self._listener.received(message, payload)

    def _handshake(self, token: bytes, dialled: bool) -> _Parser:
        assert self._transport
        _tune(self._transport.get_extra_info("socket"))
        mine = GREETING.pack(MAGIC, __version__.encode(), secrets.token_bytes(16))
        self._transport.write(mine)
        theirs = bytes((yield GREETING.size))
        magic, version, _ = GREETING.unpack(theirs)
        if magic != MAGIC:
            raise ClusterError("the peer is not a Tailrace process")
        if version != GREETING.unpack(mine)[1]:
            named = version.rstrip(b"\0").decode(errors="replace")
            raise ClusterError(f"the peer runs Tailrace {named!r}, and this process {__version__!r}")
        self._ending = "the peer hung up in the handshake, as one with another token does"
        # The dialler goes first, so that a stranger who connects gets nothing to test guesses against.
        my_role, their_role = (b"dial", b"take") if dialled else (b"take", b"dial")
        proof = hmac.digest(token, my_role + mine + theirs, "sha256")
        if dialled:
            self._transport.write(proof)
        expected = hmac.digest(token, their_role + theirs + mine, "sha256")
        if not hmac.compare_digest(bytes((yield PROOF_BYTES)), expected):
            raise ClusterError("the peer has another token, so it belongs to another cluster")
        if not dialled:
            self._transport.write(proof)

    def _fail(self, reason: str) -> None:
        listener = self._listener
        self.close()
        if listener:
            listener.lost(reason)


def _tune(sock: socket.socket) -> None:
    # BBR, the default on some systems, paces bursts with timers, which doubles the sender's CPU time.
    sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"reno")
    # On a full link, a heartbeat is sent again every 0.2 s, and not after ever longer waits.
    sock.setsockopt(socket.IPPROTO_TCP, TCP_THIN_LINEAR_TIMEOUTS, 1)
    # A machine that loses power closes nothing, so the kernel has to notice.
    sock.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, DEAD_PEER_S // 2)
    sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPINTVL, DEAD_PEER_S // 6)
    sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPCNT, 3)


def _disown_sockets() -> None:
    """A forked child that kept them open would hide its parent's death from the peers."""
    with open(os.devnull, "rb") as nothing:
        while _sockets:
            transport, fd = _sockets.popitem()
            if not transport.is_closing():
                os.dup2(nothing.fileno(), fd, inheritable=False)


os.register_at_fork(after_in_child=_disown_sockets)
