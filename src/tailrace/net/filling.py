"""Receiving a large payload in a thread, so that a store copies on several cores and its loop stays free."""

import asyncio
import os
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from tailrace.net import _receiver
from tailrace.net.stream.parsing import Reader

LEAST_BYTES = 2 << 20
"""Less than this is received sooner by the event loop itself."""
THREADS = 4
"""There is one for each of the pieces that are read at once, and one for a peer's states."""
WAKE_BYTES = 1 << 20
TURN_MS = 10
"""A thread gives the socket back to the event loop if `WAKE_BYTES` take longer than this to come."""
LONGEST_HOLD_S = 0.05
"""The longest that a thread keeps a socket, so that the loop can soon pause or close the link."""


class Fillers:
    def __init__(self) -> None:
        self._threads = ThreadPoolExecutor(THREADS, "tailrace-intake")
        self._busy = 0

    def fill(
        self, fd: int, reader: Reader, note_read: Callable[[int], None], done: Callable[[int], None]
    ) -> bool:
        """Starts to fill the reader's buffer, if it is large and a thread is free. It may stop short.

        The thread calls `note_read` with the bytes of each turn. `done` gets the number of the socket's
        error, or 0. The kernel reports that only once, so the event loop will not see it.
        """
        if len(reader.room()) < LEAST_BYTES or self._busy == THREADS:
            return False
        try:
            own = os.dup(fd)  # The connection may close its descriptor meanwhile.
        except OSError:
            return False

        def finish(future: asyncio.Future[int]) -> None:
            self._busy -= 1
            done(future.result())

        self._busy += 1
        loop = asyncio.get_running_loop()
        loop.run_in_executor(self._threads, _receive, own, reader, note_read).add_done_callback(finish)
        return True


def _receive(fd: int, reader: Reader, note_read: Callable[[int], None]) -> int:
    """Returns the number of the socket's error, or 0. It closes the descriptor."""
    size_bytes, error, deadline = WAKE_BYTES, 0, time.monotonic() + LONGEST_HOLD_S
    try:
        while reader.unfilled and size_bytes >= WAKE_BYTES and not error and time.monotonic() < deadline:
            size_bytes, error = _receiver.receive(
                fd, reader.unfilled, reader.running_checksum, WAKE_BYTES, TURN_MS
            )
            if size_bytes:
                note_read(size_bytes)
                reader.advance(size_bytes)
    finally:
        os.close(fd)
    return error
