"""A rank's link for its pieces, which go out even while the solver holds the GIL."""

import asyncio
import ctypes
import errno

from xxhash import _xxhash  # type: ignore[attr-defined]

from tailrace.errors import ClusterError
from tailrace.net import _sender, frames, sockets
from tailrace.net.connection import Connection, Listener
from tailrace.net.system import pages
from tailrace.protocol.state_machine import Ending, Payload, Use

_NATIVE_CHECKSUM = ctypes.cast(ctypes.CDLL(_xxhash.__file__).XXH3_64bits, ctypes.c_void_p).value
"""The address of the C function behind `segments.checksum`."""


class BulkConnection(Connection):
    """Writes through the native sender, which computes the checksums too, and needs no GIL for either."""

    def __init__(
        self, listener: Listener, token: str, *, allocate: frames.Allocate = frames.allocate
    ) -> None:
        super().__init__(listener, token, dialled=True, use=Use.BULK, allocate=allocate)
        self._native = _sender.create()

    def close(self) -> None:
        unconfirmed = self._segments.unconfirmed if self._segments else ()
        for mapping in filter(None, map(_pages_to_lend, [*unconfirmed, *self._unsent])):
            mapping.is_retired = True
        super().close()
        _sender.close(self._native)

    def _write(self, bodies: list[Payload], delay_s: float) -> None:
        assert self._segments
        batch = [(self._segments.header_for(body), body, _pages_to_lend(body) is not None) for body in bodies]
        self.traffic.bytes_out += _sender.push(self._native, batch, delay_s)

    def _digest(self, size_bytes: int) -> None:
        _sender.release(self._native)  # The peer may have confirmed a piece, whose buffer is then free.
        super()._digest(size_bytes)

    def _start_writing(self) -> None:
        sockets.retry_promptly(self._socket)
        try:
            asyncio.get_running_loop().add_reader(_sender.start(_NATIVE_CHECKSUM), _sender.release)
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


def _pages_to_lend(body: Payload) -> pages.Pages | None:
    return pages.behind(body) if len(body) >= pages.BORROW_BYTES else None


def dial(listener: Listener, token: str, use: Use, allocate: frames.Allocate) -> Connection:
    """The kind of connection that suits the use. It is not open yet."""
    if use is Use.BULK:
        return BulkConnection(listener, token, allocate=allocate)
    return Connection(listener, token, dialled=True, use=use, allocate=allocate)
