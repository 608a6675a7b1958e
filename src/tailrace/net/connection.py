"""One authenticated stream of frames.

Its timeouts count checks by the event loop, and not seconds. A rank's loop does not run while the solver
holds the GIL, and must not blame the peer for that.
"""

import asyncio
import errno
import socket
from bisect import bisect_right
from collections import deque
from collections.abc import Sequence
from dataclasses import dataclass
from itertools import accumulate
from math import inf
from time import perf_counter
from typing import Protocol, cast

from tailrace.errors import ClusterError
from tailrace.net import _sender, contact, frames, handshake, sockets
from tailrace.net.filling import Filled, Fillers
from tailrace.net.signing import Signing
from tailrace.net.system import hosts, pages
from tailrace.protocol.state_machine import TICK_S, Ending, Message, Payload, Use

CHECK_S = 0.5
CONNECT_TIMEOUT_S = 3.0
HANDSHAKE_TIMEOUT_S = 20.0
JOIN_BYTES = 16 << 10
"""Payloads up to this size are copied into one write with their neighbours."""
WRITE_BYTES = 256 << 20
"""The most in one write, and about the most that waits in the transport. At 2 GiB uvloop closes the link."""
BEHIND_BYTES = 64 << 10
"""With more than this waiting in the transport, a message that a later one may replace is held back."""
REJECTED = "the peer hung up in the handshake, as one with another token does"


class Listener(Protocol):
    def received(self, message: Message, payload: Payload) -> None: ...

    def opened(self) -> None:
        """The handshake has passed."""

    def lost(self, reason: str, ending: Ending) -> None: ...


@dataclass
class Traffic:
    messages_in: int = 0
    messages_out: int = 0
    bytes_in: int = 0
    bytes_out: int = 0


class Connection(asyncio.BufferedProtocol):
    """A link to one peer. It belongs to one event loop, and writes through that loop's transport."""

    def __init__(
        self,
        listener: Listener,
        token: str | None,
        *,
        dialled: bool,
        use: Use = Use.PLAIN,
        allocate: frames.Allocate = frames.allocate,
    ) -> None:
        self.token = token
        """The cluster's token, which may be changed until `open`. None only on a socket pair with a child."""
        self.names: Sequence[str] = ()
        """The names that the accepting end goes by, if not its socket's address. `open` sets a dialler's."""
        self.heard = False
        """Set by every byte from a proven peer, for the owner to clear."""
        self.proven = False
        """Whether the handshake has passed."""
        self.greeted_at = -inf
        """When the latest bytes of the handshake were read, by `perf_counter`."""
        self.traffic = Traffic()
        self.fillers: Fillers | None = None
        """Set it to have large payloads received in threads."""
        self._held = self._filling = False
        self._listener: Listener | None = listener
        self._dialled, self._use = dialled, use
        self._allocate = allocate
        self._transport: asyncio.Transport | None = None
        self._reader: frames.FrameReader | None = None
        self._signing: Signing | None = None
        self._backed_up = False
        self._queue: list[Payload] = []
        self._latest: dict[type[Message], Message] = {}
        """Messages that come after all of the queue, and that a later one of their kind still replaces."""
        self._fd = -1
        self._forks_before = _sender.forks()
        self._timer: asyncio.TimerHandle | None = None

    async def open(self, address: str, name: str = "") -> None:
        """Dials the address, which is also the peer's name by default.

        A failure is not raised, but reported to the listener like any later one.
        """
        self.names = [name or address]
        connecting = asyncio.create_task(self._connect(address))
        try:
            for _ in range(round(CONNECT_TIMEOUT_S / CHECK_S)):
                if (await asyncio.wait([connecting], timeout=CHECK_S))[0]:
                    connecting.result()
                    return
            if not self._transport:
                self.fail(f"{address} cannot be reached: timed out")
            else:
                await connecting
        finally:
            connecting.cancel()

    async def adopt(self, sock: socket.socket) -> None:
        await asyncio.get_running_loop().create_unix_connection(lambda: self, sock=sock)

    def send(self, message: Message, payload: Payload = b"", offset: int = frames.INLINE) -> None:
        """Queues a frame until `drain`. The payload must not change while anyone refers to it."""
        if self._latest:
            self._queue_latest()
        self.traffic.messages_out += 1
        self._queue.append(frames.head(message, len(payload), offset))
        if offset == frames.INLINE:
            self._queue += (payload[at : at + WRITE_BYTES] for at in range(0, len(payload), WRITE_BYTES))

    def send_latest(self, message: Message) -> None:
        """Like `send`, but replaces an unsent message of the same kind, so that these never pile up."""
        self._latest.pop(type(message), None)
        self._latest[type(message)] = message

    def drain(self, delay_s: float = 0.0) -> None:
        """Starts writing what has been sent. Only a BulkConnection heeds the delay."""
        transport = self._transport
        if not (self.proven and transport) or transport.is_closing():
            return
        if self._latest and transport.get_write_buffer_size() <= BEHIND_BYTES:
            self._queue_latest()
        elif self._latest and not self._timer:
            self._timer = asyncio.get_running_loop().call_later(TICK_S, self._drain_again)
        while self._queue and not self._backed_up and not transport.is_closing():
            totals = list(accumulate(map(len, self._queue)))
            count = max(1, bisect_right(totals, WRITE_BYTES))
            batch, self._queue = self._queue[:count], self._queue[count:]
            self.traffic.bytes_out += totals[count - 1]
            if self._signing:
                batch = [*self._signing.sign(batch)]
            if max(map(len, batch)) <= JOIN_BYTES:
                transport.write(b"".join(batch))
            else:
                transport.writelines(batch)

    def make_control_link(self) -> None:
        """Gives the socket a control link's options, once the accepting side knows the link's use."""
        sockets.make_control_link(self._socket)

    def limit_retries(self) -> None:
        sockets.limit_retries(self._socket)

    def keep_probing(self) -> None:
        sockets.keep_probing(self._socket)

    @property
    def is_in_transfer(self) -> bool:
        """Whether a payload has partly come over the network."""
        return self.token is not None and self._reader is not None and self._reader.is_in_payload

    def limit_window(self, bytes_per_s: float) -> None:
        """Keeps a peer that can send at this rate from filling the network's queues."""
        if not self._is_closing():
            sockets.limit_window(self._socket, bytes_per_s)

    @property
    def is_unanswered(self) -> bool:
        """Whether the machine at the other end has stopped answering, after `keep_probing`."""
        return not self._is_closing() and sockets.is_unanswered(self._socket)

    def hold(self, held: bool) -> None:
        """Stops reading for the time being, or goes on."""
        self._held = held
        self._pause_or_resume()

    def close(self) -> None:
        """Drops whatever is unsent, and tells the listener nothing more."""
        self._listener = None
        self._queue.clear()
        self._latest.clear()
        self._cancel_timer()
        if self._reader:
            self._reader.stopped = True
        if self._transport:
            self._transport.abort()

    def fail(self, reason: str, ending: Ending = Ending.UNKNOWN) -> None:
        """Closes, and tells the listener why."""
        listener = self._listener
        self.close()
        if listener:
            listener.lost(reason, ending)

    # The event loop calls the next seven methods.

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self._fd = self._socket.fileno()
        _sender.own(self._fd)
        if self._use is Use.CONTROL_LINK and _sender.forks() != self._forks_before:
            # The child has the socket too, so this link would not close when this process dies.
            self.fail("the process forked while it was connecting")
        if self._listener is None:
            self._transport.abort()
            return
        self._transport.set_write_buffer_limits(WRITE_BYTES)
        self._reader = frames.FrameReader(self._parse(self._transport))

    def connection_lost(self, exc: Exception | None) -> None:
        self._end(sockets.ending_of_error(exc.errno if isinstance(exc, OSError) else None))
        self._reader = None  # It refers back to this object, and may hold a half-filled buffer.

    def eof_received(self) -> None:
        self._end(sockets.ending_of_stream(self._socket))

    def pause_writing(self) -> None:
        self._backed_up = True

    def resume_writing(self) -> None:
        self._backed_up = False
        self.drain()

    def get_buffer(self, sizehint: int) -> memoryview:
        assert self._reader
        return self._reader.room()

    def buffer_updated(self, nbytes: int) -> None:
        self._count(nbytes)
        self._digest(nbytes)

    def _count(self, size_bytes: int) -> None:
        """Notes bytes that have come. Whoever reads the socket calls it: the event loop, or else a thread."""
        self.heard = self.proven
        if not self.proven:
            self.greeted_at = perf_counter()
        self.traffic.bytes_in += size_bytes

    def _digest(self, size_bytes: int) -> None:
        """Parses what has come, and has a thread receive the rest if that is a large payload."""
        assert self._reader
        try:
            self._reader.filled(size_bytes)
        except ClusterError as error:
            self.fail(str(error))
        if self.fillers and not (self._held or self._is_closing()):
            self._filling = self.fillers.fill(self._fd, self._reader.room(), self._count, self._filled)
            if self._filling:
                self._pause_or_resume()

    def _filled(self, filled: Filled) -> None:
        """A thread has received more of a large payload, and gives the socket back."""
        self._filling = False
        if self._is_closing():
            return
        if filled.error:
            self._end(sockets.ending_of_error(filled.error.errno))
            return
        self._pause_or_resume()
        if filled.size_bytes:
            self._digest(filled.size_bytes)

    def _pause_or_resume(self) -> None:
        if self._transport and not self._transport.is_closing():
            paused = self._held or self._filling
            (self._transport.pause_reading if paused else self._transport.resume_reading)()

    @property
    def _socket(self) -> socket.socket:
        assert self._transport
        return cast(socket.socket, self._transport.get_extra_info("socket"))

    async def _connect(self, address: str) -> None:
        """Tries each of the host's addresses. It counts as a refusal only if all answer with a reset."""
        loop, errors, targets = asyncio.get_running_loop(), list[OSError](), list[str]()
        host, port = contact.split(address)
        try:
            for target in (targets := await hosts.resolve(host)):
                try:
                    await loop.create_connection(lambda: self, target, port)
                    return
                except OSError as error:
                    errors.append(error)
        except OSError as error:
            errors.append(error)
        other = next((each for each in errors if not isinstance(each, ConnectionRefusedError)), None)
        cause = (other or errors[0]).strerror or "timed out"
        is_refused = not other and all([await sockets.answers_with_reset(each, port) for each in targets])
        self.fail(f"{address} cannot be reached: {cause}", Ending.REFUSED if is_refused else Ending.UNKNOWN)

    def _parse(self, transport: asyncio.Transport) -> frames.Parser:
        if self.token is not None:
            sockets.tune(self._socket)
            self._await_handshake(round(HANDSHAKE_TIMEOUT_S / CHECK_S))
            names = self.names or [contact.join(*self._socket.getsockname()[:2])]
            self._signing = yield from handshake.shake(
                self.token.encode(), transport.write, names, dialled=self._dialled
            )
            self._cancel_timer()
        if self._use is Use.CONTROL_LINK:
            sockets.make_control_link(self._socket)
        elif self._use is Use.SCHEDULER_LINK:
            sockets.limit_retries(self._socket)
        self.proven = True
        self._start_writing()
        if self._listener:
            self._listener.opened()
        parser = frames.parse(self._deliver, self._allocate, borrowing=self._borrowing)
        yield from self._signing.check(parser) if self._signing else parser

    def _borrowing(self, is_return: bool) -> None:
        if is_return:
            self._take_back()
        else:
            self._queue.append(frames.RETURN)
            self.drain()

    def _take_back(self) -> None:
        raise ClusterError("the peer returned a payload that it had not borrowed")

    def _await_handshake(self, checks_left: int) -> None:
        if checks_left:
            self._timer = asyncio.get_running_loop().call_later(
                CHECK_S, self._await_handshake, checks_left - 1
            )
        else:
            self.fail("the peer did not finish the handshake")

    def _start_writing(self) -> None:
        self.drain()

    def _deliver(self, message: Message, payload: Payload) -> None:
        self.traffic.messages_in += 1
        if self._listener:
            self._listener.received(message, payload)

    def _end(self, ending: Ending) -> None:
        if not self.proven:
            self.fail(REJECTED)
        else:
            self.fail("the connection closed" if ending is Ending.CLOSED else "the connection broke", ending)

    def _queue_latest(self) -> None:
        latest, self._latest = self._latest, {}
        for message in latest.values():
            self.send(message)

    def _drain_again(self) -> None:
        self._timer = None
        self.drain()

    def _cancel_timer(self) -> None:
        if self._timer:
            self._timer.cancel()
            self._timer = None

    def _is_closing(self) -> bool:
        return not self._transport or self._transport.is_closing()


class BulkConnection(Connection):
    """Writes through the native sender, which needs no GIL. Any thread may call `send` and `drain`."""

    def __init__(
        self, listener: Listener, token: str, *, allocate: frames.Allocate = frames.allocate
    ) -> None:
        super().__init__(listener, token, dialled=True, allocate=allocate)
        self._native = _sender.create()
        self._frames: list[tuple[bytes, Payload, bool]] = []
        self._borrowed: deque[tuple[Payload, pages.Pages]] = deque()
        """The payloads whose pages the kernel may still read, oldest first."""

    def send(self, message: Message, payload: Payload = b"", offset: int = frames.INLINE) -> None:
        self.traffic.messages_out += 1
        mapping = pages.behind(payload) if len(payload) >= pages.BORROW_BYTES else None
        if mapping:
            self._borrowed.append((payload, mapping))
        head = frames.head(message, len(payload), frames.BORROWED if mapping else frames.INLINE)
        self._frames.append((head, payload, mapping is not None))

    def send_latest(self, message: Message) -> None:
        self.send(message)

    def drain(self, delay_s: float = 0.0) -> None:
        """Has what was sent written after the delay, behind all that was drained before."""
        self.traffic.bytes_out += _sender.push(self._native, self._frames, delay_s)

    def close(self) -> None:
        super().close()
        for _, mapping in self._borrowed:
            mapping.is_retired = True
        self._borrowed.clear()
        self._frames.clear()
        _sender.close(self._native)

    def _take_back(self) -> None:
        if not self._borrowed:
            super()._take_back()
        self._borrowed.popleft()
        _sender.release()

    def _start_writing(self) -> None:
        try:
            asyncio.get_running_loop().add_reader(_sender.start(), _sender.release)
            _sender.attach(self._native, self._fd)
        except OSError as error:
            raise ClusterError(f"this process cannot start sending: {error.strerror}") from None
        self.drain()

    def _end(self, ending: Ending) -> None:
        """Ends the link, with the native sender's error if it has one.

        The kernel reports an error only once, so the event loop may have seen just the end of the stream.
        """
        error = _sender.error(self._native)
        is_first = error not in (0, errno.EPIPE)  # A send gets EPIPE after any earlier error.
        super()._end(sockets.ending_of_error(error) if is_first else ending)


def dial(listener: Listener, token: str, use: Use, allocate: frames.Allocate) -> Connection:
    """The kind of connection that suits the use. It is not open yet."""
    if use is Use.BULK:
        return BulkConnection(listener, token, allocate=allocate)
    return Connection(listener, token, dialled=True, use=use, allocate=allocate)
