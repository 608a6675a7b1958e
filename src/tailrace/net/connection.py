"""One authenticated stream of frames.

Its timeouts count checks by the event loop, and not seconds. A rank's loop does not run while the solver
holds the GIL, and must not blame the peer for that.
"""

import asyncio
import socket
from collections.abc import Callable, Generator, Iterator, Sequence
from contextlib import suppress
from dataclasses import dataclass
from functools import partial
from math import inf
from time import perf_counter
from typing import Protocol, cast

from tailrace.errors import ClusterError
from tailrace.net import _sender, contact, frames, handshake, loops, powers, pump, sockets
from tailrace.net.frames import FrameReader
from tailrace.net.gateway import Gateway
from tailrace.net.handshake import HandshakeReader, Purpose
from tailrace.net.pump import Pump, Turn
from tailrace.net.stream import bulk, segments
from tailrace.net.stream.parsing import READ_BYTES, Reader
from tailrace.net.stream.segments import Segments
from tailrace.net.stream.tags import LinkKeys
from tailrace.net.stream.tls import HandshakeError, Tls
from tailrace.protocol.state_machine import SCHEDULER, TICK_S, Ending, Message, Payload, Use

CHECK_S = 0.5
CONNECT_TIMEOUT_S = 3.0
HANDSHAKE_TIMEOUT_S = 20.0
BACKLOG_BYTES = 256 << 20
"""About the most that waits in the transport. At 2 GiB uvloop closes the link."""
BEHIND_BYTES = 64 << 10
"""With more than this waiting in the transport, a message that a later one may replace is held back."""
CACHED_BYTES = 512 << 10
"""The most that the event loop reads at once, so that it is checked while it is in the core's own cache."""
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
        self.pump: Pump | None = None
        """Set it to have large payloads received in threads."""
        self.turn = Turn()
        """The place in the pump's order of the payload that is coming."""
        self.asks: Callable[[Connection], None] | None = None
        """It is called while the peer is in the middle of a payload, unless its grant is unlimited."""
        self.peer_holds_gil = False
        """As in the latest `Beat`."""
        self.shared: Callable[[int, int], memoryview] | None = None
        """Set it before `adopt` if the peer leaves payloads in shared memory. See `FrameReader`."""
        self.may_lend: Callable[[Payload], bool] | None = None
        """Set it to have the payloads that it allows written by a thread, and without a copy."""
        self.gateway: Gateway | None = None
        """Set it at the accepting end to have analysts put through to workers."""
        self.dials_gateway = False
        """Set it before `open`, whose address is then the scheduler's, and whose name a worker's."""
        self._held = self._is_paused = self._awaits_grant = False
        self._pumped_bytes: int | None = None
        """While the pump has the link: how much of the body `traffic` has counted."""
        self._listener: Listener | None = listener
        self._dialled, self._use = dialled, use
        self._allowed: set[type[Message]] = set()
        """The kinds of message that the peer has sent, and was allowed to."""
        self._allocate = allocate
        self._transport: asyncio.Transport | None = None
        self._writer: bulk.BulkWriter | None = None
        """Once there is one, it writes everything in the transport's place."""
        self._reader: Reader | None = None
        """It takes what the socket brings."""
        self._segments: Segments | None = None
        """It checks the bytes, unless the link is a socket pair, which crosses no network."""
        self._tls: Tls | None = None
        self._inner_readers: list[Reader] = []
        """These take what has been checked, and what has been decrypted."""
        self._backed_up = False
        self._queue: list[Payload] = []
        """The parts of the frames that wait for `drain`."""
        self._drained_bytes: int | None = None
        """The total of the parts that have left the queue, if this end obeys grants."""
        self._unsent: list[Payload] = []
        """What has been drained, or is to be sent again, and waits for room in the transport."""
        self._latest: dict[type[Message], Message] = {}
        """Messages that come after all of the queue, and that a later one of their kind still replaces."""
        self._fd = -1
        self._forks_before = _sender.forks()
        self._timer: asyncio.TimerHandle | None = None
        self._address = ""
        self._second_dial: asyncio.Task[None] | None = None

    async def open(self, address: str, name: str = "") -> None:
        """Dials the address, which is also the peer's name by default.

        A failure is not raised, but reported to the listener like any later one.
        """
        self._address, self.names = address, [name or address]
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
        if payload and offset == frames.INLINE:
            self._queue.append(payload if self._drained_bytes is None else memoryview(payload))

    def send_latest(self, message: Message) -> None:
        """Like `send`, but replaces an unsent message of the same kind, so that these never pile up."""
        self._latest.pop(type(message), None)
        self._latest[type(message)] = message

    def drain(self, delay_s: float = 0.0) -> None:
        """Starts writing what has been sent. Only a rank's bulk link heeds the delay."""
        transport = self._transport
        if not (self.proven and transport) or transport.is_closing():
            return
        if self._latest and transport.get_write_buffer_size() <= BEHIND_BYTES:
            self._queue_latest()
        elif self._latest and not self._timer:
            self._timer = asyncio.get_running_loop().call_later(TICK_S, self._drain_again)
        if self._drained_bytes is not None:
            self._drain_granted()
        elif not self._tls:
            self._unsent += self._queue
            self._queue.clear()
        while self._queue and self._tls and self._tls.is_ready:
            self._tls.encrypt(segments.take_bodies(self._queue))
        if self._segments and self._segments.owes_header and not self._unsent:
            self._unsent.append(b"")
        while self._unsent and not self._backed_up and not transport.is_closing():
            self._write(segments.take_bodies(self._unsent), delay_s)

    def make_control_link(self) -> None:
        """Gives the socket a control link's options, once the accepting side knows the link's use."""
        sockets.make_control_link(self._socket)

    def limit_retries(self) -> None:
        sockets.limit_retries(self._socket)

    def keep_probing(self) -> None:
        sockets.keep_probing(self._socket)

    @property
    def damaged_frames(self) -> int:
        """How often bytes were damaged on their way, in either direction, and so were sent again."""
        return self._segments.damaged if self._segments else 0

    @property
    def is_hopeless(self) -> bool:
        """Whether the same bytes have come damaged several times, and not yet whole."""
        return self._segments is not None and self._segments.is_hopeless

    @property
    def is_stranger(self) -> bool:
        """Whether it is open, and the peer has yet to prove the token, or to say which run it looks for."""
        is_unannounced = self._use is Use.LOOKUP and not self.traffic.messages_in
        return self._listener is not None and (is_unannounced or not self.proven)

    @property
    def is_ranks_bulk_link(self) -> bool:
        """Whether it is the worker's end of one."""
        return self._use is Use.BULK and not self._dialled

    @property
    def is_in_transfer(self) -> bool:
        """Whether a payload has partly come over the network."""
        return self.token is not None and self._reader is not None and self._reader.unfilled is not None

    @property
    def has_payload(self) -> bool:
        """For `allocate` to ask: whether the payload has come over the network with its message."""
        return bool(self._inner_readers) and cast(FrameReader, self._inner_readers[0]).has_payload

    @property
    def asked_bytes(self) -> int:
        return self._segments.asked_bytes if self._segments else 0

    @property
    def taken_bytes(self) -> int:
        return self._segments.taken_bytes if self._segments else 0

    def use_grants(self, asks: Callable[["Connection"], None]) -> None:
        """Has large payloads wait for grants, both ways. Each end calls it before it sends anything."""
        self.asks, self._drained_bytes = asks, 0
        if self._segments:
            self._segments.granted = 0

    def grant(self, total_bytes: int) -> None:
        """Lets the peer send this many bytes of bodies on the link, counted from its beginning."""
        if self._segments and self._segments.granted != total_bytes:
            self._segments.granted, self._segments.owes_header = total_bytes, True
            self.drain()

    def limit_window(self, bytes_per_s: float) -> None:
        """Keeps a peer that can send at this rate from filling the network's queues."""
        if not self._is_closing():
            sockets.limit_window(self._socket, bytes_per_s)

    def probe(self) -> Callable[[], bool]:
        """Sends a header. Returns a test of whether the machine at the other end has acknowledged it."""
        self._send_header()
        written_bytes = self.traffic.bytes_out

        def is_acknowledged() -> bool:
            if not self._transport or self._transport.is_closing():
                return True
            pending_bytes = self._transport.get_write_buffer_size() + sockets.unacknowledged_bytes(
                self._socket
            )
            return self.traffic.bytes_out - pending_bytes >= written_bytes

        return is_acknowledged

    @property
    def least_round_trip_s(self) -> float:
        return 0.0 if self._is_closing() else sockets.round_trip_s(self._socket)

    def reset(self, reason: str) -> None:
        """Fails, and so has the peer's kernel drop all that it has yet to deliver."""
        if not self._is_closing():
            sockets.discard_on_close(self._socket)
        self.fail(reason)

    @property
    def is_unanswered(self) -> bool:
        """Whether the machine at the other end has stopped answering, after `keep_probing`."""
        return not self._is_closing() and sockets.is_unanswered(self._socket)

    def hold(self, held: bool) -> None:
        """Stops reading for the time being, or goes on. The pump first finishes a body that it has begun."""
        self._held = held
        self._choose_reader()

    def publish(self, word: memoryview, size_bytes: int) -> None:
        """For `allocate` to call, with 8 aligned bytes. They then show the payload's `PayloadProgress`."""
        assert self._segments
        self._segments.publish(word, size_bytes)

    def count_pumped(self) -> None:
        """Brings `heard` and `traffic` up to date with what the pump has read, or has yet to."""
        if self._pumped_bytes is not None and self.pump and self._segments:
            before_bytes, self._pumped_bytes = self._pumped_bytes, self._segments.landed_bytes
            if self._pumped_bytes > before_bytes or self.pump.is_backed_up(self._segments.stream):
                self._count(self._pumped_bytes - before_bytes)

    def close(self) -> None:
        """Drops whatever is unsent, and tells the listener nothing more."""
        self._listener = None
        # Requests on these links are made again on a new one, so none may take effect behind a later request.
        if self._dialled and self._use in (Use.SCHEDULER_LINK, Use.ANALYST) and not self._is_closing():
            sockets.discard_on_close(self._socket)
        if self._writer:
            self._writer.close([*(self._segments.unconfirmed if self._segments else ()), *self._unsent])
        self._queue.clear()
        self._unsent.clear()
        self._latest.clear()
        if self._segments:
            self._segments.unconfirmed.clear()
        self._abort()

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
        self._transport.set_write_buffer_limits(BACKLOG_BYTES)
        if self.token is None:
            self._begin(FrameReader(self._deliver, self._allocate, self.shared, READ_BYTES))
        else:
            self._reader = HandshakeReader(self._shake_hands(self.token, self._transport))

    def connection_lost(self, exc: Exception | None) -> None:
        if outcome := self._stop_pump():
            self._pumped(*outcome)
        if self._deserves_second_dial:
            self._transport = None
            self._cancel_timer()
            self._second_dial = asyncio.create_task(self.open(self._address, self.names[0]))
        else:
            self._end(sockets.ending_of_error(exc.errno if isinstance(exc, OSError) else None))
        # These refer back to this object, and may hold a half-filled buffer.
        self._reader, self._segments, self._inner_readers = None, None, []

    def eof_received(self) -> None:
        self._end(sockets.ending_of_stream(self._socket))

    def pause_writing(self) -> None:
        self._backed_up = True

    def resume_writing(self) -> None:
        self._backed_up = False
        self.drain()

    def get_buffer(self, sizehint: int) -> memoryview:
        assert self._reader
        return self._reader.room()[:CACHED_BYTES]

    def buffer_updated(self, nbytes: int) -> None:
        assert self._reader
        self._count(nbytes)
        self._digest(self._reader.filled, nbytes)

    def _count(self, size_bytes: int) -> None:
        self.heard = self.proven and not (self._segments and self._segments.is_hopeless)
        if not self.proven:
            self.greeted_at = perf_counter()
        self.traffic.bytes_in += size_bytes

    def _digest(self, parse: Callable[..., None], *arguments: object) -> None:
        if self._writer:
            self._writer.release()  # The peer may have confirmed a payload, whose buffer is then free.
        try:
            parse(*arguments)
        except HandshakeError as error:
            self.drain()
            self._give_up(str(error))
        except ClusterError as error:
            self._give_up(str(error))
        if self._segments and (self._segments.owes_header or self._tls or self._awaits_grant):
            self.drain()
        if self.asks and self._segments and self._segments.is_asking:
            self.asks(self)
        if self._is_paused or (self.pump and self._segments and self._segments.unfilled):
            self._choose_reader()

    def _choose_reader(self, *, may_pump: bool = True) -> None:
        """Leaves the socket to the pump for a large body, and else to the event loop, unless it is held."""
        if not self._transport or self._transport.is_closing():
            return
        checker = self._segments
        is_large = may_pump and checker and checker.unfilled and len(checker.unfilled) >= pump.LEAST_BYTES
        if self.pump and checker and is_large and self._pumped_bytes is None and not self._held:
            landed_bytes, progress = checker.landed_bytes, checker.progress
            counter = (progress.word, checker.taken_bytes - progress.start) if progress else (None, 0)
            if self.pump.fill(checker.stream, self._fd, checker.room(), self.turn, self._pumped, *counter):
                self._pumped_bytes = landed_bytes
        if self._is_paused != (is_paused := self._held or self._pumped_bytes is not None):
            self._is_paused = is_paused
            (self._transport.pause_reading if is_paused else self._transport.resume_reading)()

    def _pumped(self, size_bytes: int, tail: bytes, error: int) -> None:
        """The pump gives the socket back. If the stream has ended, the event loop will find that too."""
        assert self._segments and self._pumped_bytes is not None
        new_bytes, self._pumped_bytes = self._segments.landed_bytes - self._pumped_bytes + len(tail), None
        if new_bytes:
            self._count(new_bytes)
        if error:  # The kernel reports it only once.
            self._end(sockets.ending_of_error(error))
        elif size_bytes or tail:
            self._digest(self._segments.pumped, size_bytes, tail)
        else:
            self._choose_reader(may_pump=False)

    def _stop_pump(self) -> tuple[int, bytes, int] | None:
        if self._pumped_bytes is not None and self.pump and self._segments:
            return self.pump.end(self._segments.stream)
        return None

    @property
    def _socket(self) -> socket.socket:
        assert self._transport
        return cast(socket.socket, self._transport.get_extra_info("socket"))

    async def _connect(self, address: str) -> None:
        """Tries each of the host's addresses. It counts as a refusal only if all answer with a reset."""
        loop, errors, targets = asyncio.get_running_loop(), list[OSError](), list[str]()
        host, port = contact.split(address)
        try:
            for target in (targets := await loops.resolve(host)):
                try:
                    await loop.create_connection(lambda: self, sock=await sockets.dial(target, port))
                    return
                except OSError as error:
                    errors.append(error)
        except OSError as error:
            errors.append(error)
        other = next((error for error in errors if not isinstance(error, ConnectionRefusedError)), None)
        cause = (other or errors[0]).strerror or "timed out"
        is_refused = not other and all([await sockets.answers_with_reset(target, port) for target in targets])
        self.fail(f"{address} cannot be reached: {cause}", Ending.REFUSED if is_refused else Ending.UNKNOWN)

    def _shake_hands(self, token: str, transport: asyncio.Transport) -> Generator[int, Payload, Reader]:
        sockets.tune(self._socket)
        self._await_handshake(round(HANDSHAKE_TIMEOUT_S / CHECK_S))
        shake = partial(handshake.shake, token.encode(), transport.write, dialled=self._dialled)
        if self.dials_gateway:
            yield from shake([Purpose(self.names[0], Use.GATEWAY)])
        keys, (name, self._use) = yield from shake(self._purposes())
        self._cancel_timer()
        if self.gateway and self._use is Use.GATEWAY:
            self.gateway.forward(self._fd, name)
            raise ClusterError(f"the peer has been put through to {name}")
        self._begin(checker := self._secure(keys, name, token))
        return checker

    def _secure(self, keys: LinkKeys, name: str, token: str) -> Reader:
        """Sets up the layers between the socket and the frames. Returns the outermost."""
        self._inner_readers = [FrameReader(self._deliver, self._allocate)]
        if self._use in powers.ENCRYPTED:
            self._tls = Tls(token, name, self._inner_readers[0], self._unsent, dialled=self._dialled)
            self._inner_readers.append(self._tls)
        self._segments = Segments(keys, self._inner_readers[-1], self._unsent)
        if self.asks:
            self._segments.granted = 0
        return self._segments

    def _begin(self, reader: Reader) -> None:
        """Opens the link for frames."""
        self._reader = reader
        if self._dialled and self._use is Use.CONTROL_LINK:
            sockets.make_control_link(self._socket)
        elif self._dialled and self._use is Use.SCHEDULER_LINK:
            sockets.limit_retries(self._socket)
        self.proven = True
        self.drain()
        if self._listener:
            self._listener.opened()
        if self.is_ranks_bulk_link and not self.traffic.bytes_out:  # The rank waits for its first grant.
            self._send_header()

    def _send_header(self) -> None:
        if self._segments:
            self._segments.owes_header = True
            self.drain()

    def _purposes(self) -> Iterator[Purpose]:
        for name in self.names or [contact.join(*self._socket.getsockname()[:2])]:
            served = powers.uses_under(name, is_scheduler=SCHEDULER in self.names)
            yield from (Purpose(name, use) for use in ([self._use] if self._dialled else served))
        if self.gateway:
            yield from (Purpose(address, Use.GATEWAY) for address in self.gateway.addresses())

    def _await_handshake(self, checks_left: int) -> None:
        if checks_left:
            self._timer = asyncio.get_running_loop().call_later(
                CHECK_S, self._await_handshake, checks_left - 1
            )
        else:
            self.fail("the peer did not finish the handshake")

    def _drain_granted(self) -> None:
        """Cuts a large payload where the peer's grant ends, so that this end's own grants can still pass."""
        assert self._segments and self._drained_bytes is not None
        count = 0
        for part in self._queue:  # Payloads are views. A message needs no grant, since it is the request.
            if isinstance(part, memoryview) and (self._awaits_grant or len(part) > segments.COPIED_BYTES):
                room_bytes = self._segments.peers_grant - self._drained_bytes
                if room_bytes > 0:  # A smaller cut would be joined to its message, which `publish` forbids.
                    room_bytes = max(room_bytes, segments.COPIED_BYTES + 1)
                self._awaits_grant = room_bytes < len(part)
                if self._awaits_grant:
                    if room_bytes > 0:
                        self._unsent.append(part[:room_bytes])
                        self._queue[count] = part[room_bytes:]
                        self._drained_bytes += room_bytes
                    break
            self._unsent.append(part)
            self._drained_bytes += len(part)
            count += 1
        del self._queue[:count]

    def _write(self, bodies: list[Payload], delay_s: float) -> None:
        assert self._transport
        # A writer can take over only once the transport has nothing left, or it would overtake that.
        if self.may_lend and self._segments and not (self._writer or self._transport.get_write_buffer_size()):
            with suppress(ClusterError):  # Without a file to spare, the transport goes on writing.
                self._writer = bulk.BulkWriter(self._fd, self._segments, self.may_lend)
                sockets.retry_promptly(self._socket)
        if self._writer:
            self.traffic.bytes_out += self._writer.write(bodies)
            return
        parts: list[Payload] = []
        for body in bodies:
            parts += self._segments.parts_for(body) if self._segments else [body]
        self.traffic.bytes_out += (size_bytes := sum(map(len, parts)))
        if size_bytes <= segments.COPIED_BYTES:
            self._transport.write(b"".join(parts))
        else:
            sockets.retry_promptly(self._socket)
            self._transport.writelines(parts)

    def _deliver(self, message: Message, payload: Payload) -> None:
        if type(message) not in self._allowed:
            if not (self._dialled or powers.may_send(self._use, type(message))):
                raise ClusterError(f"the peer may not send {type(message).__name__} on this link")
            self._allowed.add(type(message))
        self.traffic.messages_in += 1
        if self._listener:
            self._listener.received(message, payload)

    def _end(self, ending: Ending) -> None:
        if self._writer and (error := bulk.first_error(self._writer.queue)):
            ending = sockets.ending_of_error(error)
        if not self.proven:
            self._give_up(REJECTED)
        else:
            self.fail("the connection closed" if ending is Ending.CLOSED else "the connection broke", ending)

    @property
    def _deserves_second_dial(self) -> bool:
        """Whether to dial again after a failed handshake, which damage to its bytes may have caused.

        The loss of a plain link may count against the peer. Those of other uses are dialled again anyway.
        """
        is_first_handshake = bool(self._address) and not (self.proven or self._second_dial)
        return is_first_handshake and self._use is Use.PLAIN and self._listener is not None

    def _give_up(self, reason: str) -> None:
        if self._deserves_second_dial:
            self._abort()
        else:
            self.fail(reason)

    def _abort(self) -> None:
        self._cancel_timer()
        self._stop_pump()
        self._pumped_bytes = None
        if self._segments:
            self._segments.void_progress()
        for reader in filter(None, (self._reader, *self._inner_readers)):
            reader.stopped = True
        if self._transport:
            self._transport.abort()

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
