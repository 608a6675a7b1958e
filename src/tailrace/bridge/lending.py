"""Sending a large piece with no copy, by lending its pages to the kernel.

The kernel reads them when the peer does, which may be long after the link was closed. So the buffer is barred
from its pool first, and only the peer's answer to that very frame lifts the bar. Without one it is never
written again: it is unmapped with its last view, and the kernel keeps the pages that it still needs.
"""

import mmap
import os
import socket
from collections import deque
from collections.abc import Callable
from contextlib import ExitStack, suppress
from typing import Any, NamedTuple

import numpy as np

from tailrace.bridge import _copy
from tailrace.net import frames
from tailrace.net.connection import WRITE_BYTES, Connection, sockets
from tailrace.net.pool import Buffer
from tailrace.protocol.machine import Message, Payload

LEND_BYTES = 8 << 20
"""A loan costs a thread, and holds up later frames for a round trip."""


def lendable(size_bytes: int) -> Buffer:
    """A mapping of its own if it may be lent, because `malloc` would hand freed memory to other writers."""
    if size_bytes < LEND_BYTES:
        return np.empty(size_bytes, np.uint8)
    pages = mmap.mmap(-1, size_bytes, mmap.MAP_PRIVATE)
    with suppress(OSError):  # Some kernels have none.
        pages.madvise(mmap.MADV_HUGEPAGE)
    return np.frombuffer(pages, np.uint8)


class _Loan(NamedTuple):
    socket: socket.socket
    """A duplicate, since the event loop may close its own descriptor under the thread."""
    pouring: int
    lift_bar: Callable[[], None]


class Lender(Connection):
    def __init__(self, bar: Callable[[memoryview], Callable[[], None] | None], *others: Any, **named: Any):
        """`bar` is that of a pool of `lendable` buffers."""
        super().__init__(*others, **named)
        self._bar = bar
        self._frames: deque[tuple[Message, Payload]] = deque()
        self._loan: _Loan | None = None

    def send(self, message: Message, payload: Payload = b"", offset: int = frames.INLINE) -> None:
        self._frames.append((message, payload))

    def drain(self) -> None:
        while self._frames and not self._loan:
            message, payload = self._frames[0]
            large = len(payload) >= LEND_BYTES
            if large and not self._clear_the_way():
                return
            self._frames.popleft()
            if not (large and self._lend(message, memoryview(payload))):
                super().send(message, payload)
        super().drain()

    def close(self) -> None:
        self._frames.clear()
        if self._loan:
            with suppress(OSError):  # The peer was first.
                self._loan.socket.shutdown(socket.SHUT_RDWR)
            self._end(self._loan)
        super().close()

    def _clear_the_way(self) -> bool:
        """Whether the kernel has all earlier frames. If not, `drain` is called again when it may have."""
        super().drain()
        if not (self._proven and self._transport) or self._transport.is_closing():
            return False
        self._transport.set_write_buffer_limits(0)
        if self._queue or self._transport.get_write_buffer_size():
            return False
        self._transport.set_write_buffer_limits(WRITE_BYTES)
        return True

    def _lend(self, message: Message, piece: memoryview) -> bool:
        assert self._transport
        if not (lift_bar := self._bar(piece)):
            return False
        try:
            with ExitStack() as undo:
                undo.callback(lift_bar)
                own = undo.enter_context(socket.socket(fileno=os.dup(self._fd)))
                pouring = _copy.pour(own.fileno(), frames.head(message, len(piece), frames.LENT), piece)
                undo.pop_all()
        except OSError:  # The host program has no descriptor or thread to spare.
            return False
        sockets[own.fileno()] = self._transport
        self._loan = _Loan(own, pouring, lift_bar)
        return True

    def _returned(self) -> None:
        if self._loan:
            self._loan.lift_bar()
            self._end(self._loan)
            self.drain()
        else:
            super()._returned()

    def _end(self, loan: _Loan) -> None:
        self._loan = None
        _copy.join(loan.pouring)
        del sockets[loan.socket.fileno()]
        loan.socket.close()
