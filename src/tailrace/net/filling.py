"""Receiving a large payload in a thread, so that a store copies on several cores and its loop stays free."""

import asyncio
import os
import select
import socket
import time
from collections.abc import Callable

from tailrace.net.threads import Pool

LEAST_BYTES = 16 << 20
"""The event loop receives less than this by itself, since a thread would cost more than it saves."""
CACHED_BYTES = 512 << 10
"""The most that is read at once, so that it is checked while it is in the core's own cache."""
THREADS = 3
WAKE_BYTES = 1 << 20
POLL_TIMEOUT_MS = 10
"""A thread gives the socket back to the event loop if `WAKE_BYTES` take longer than this to come."""
LONGEST_HOLD_S = 0.05
"""The longest that a thread keeps a socket, so that the loop can soon pause or close the link."""


class Fillers:
    def __init__(self) -> None:
        self._threads = Pool(THREADS, "tailrace-intake").started()
        self._busy = 0

    def fill(
        self,
        fd: int,
        buffer: memoryview,
        note_read: Callable[[int], None],
        done: Callable[[OSError | None], None],
    ) -> bool:
        """Starts to fill the buffer, if it is large and a thread is free. It may stop short.

        The thread calls `note_read` with the size of each read. `done` gets the socket's error, if there was
        one. The kernel reports that only once, so the event loop will not see it.
        """
        if len(buffer) < LEAST_BYTES or self._busy == THREADS:
            return False
        try:
            own = socket.socket(fileno=os.dup(fd))  # The connection may close its descriptor meanwhile.
        except OSError:
            return False

        def finish(future: asyncio.Future[OSError | None]) -> None:
            self._busy -= 1
            done(future.result())

        self._busy += 1
        loop = asyncio.get_running_loop()
        loop.run_in_executor(self._threads, _receive, own, buffer, note_read).add_done_callback(finish)
        return True


def _receive(own: socket.socket, buffer: memoryview, note_read: Callable[[int], None]) -> OSError | None:
    filled, poll, deadline = 0, select.poll(), time.monotonic() + LONGEST_HOLD_S
    with own:
        poll.register(own, select.POLLIN)
        own.setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, WAKE_BYTES)
        try:
            while (
                len(buffer) - filled >= WAKE_BYTES
                and time.monotonic() < deadline
                and poll.poll(POLL_TIMEOUT_MS)
            ):
                if not (size_bytes := own.recv_into(buffer[filled:][:CACHED_BYTES])):
                    break
                filled += size_bytes
                note_read(size_bytes)
        except BlockingIOError:
            pass
        except OSError as error:
            return error
        finally:
            own.setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, 1)
    return None
