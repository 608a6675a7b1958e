"""Writing a link's segments in the native thread, which needs no GIL, and does not copy large payloads.

So a rank's pieces go out even while the solver holds the GIL, and a state does not hold up a store's loop.
"""

import asyncio
import errno
from collections.abc import Callable, Iterable

from tailrace.errors import ClusterError
from tailrace.net import _sender
from tailrace.net.stream import openssl
from tailrace.net.stream.segments import Segments
from tailrace.net.system import pages
from tailrace.protocol.state_machine import Payload


class BulkWriter:
    def __init__(self, fd: int, segments: Segments, may_lend: Callable[[Payload], bool]) -> None:
        """The socket borrows the pages of the bodies that `may_lend` allows, and copies the others."""
        self._segments, self._may_lend = segments, may_lend
        openssl.functions()
        self._queue = _sender.create(segments.tagger.key)
        try:
            asyncio.get_running_loop().add_reader(_sender.start(), _sender.release)
            _sender.attach(self._queue, fd)
        except OSError as error:
            raise ClusterError(f"this process cannot start sending: {error.strerror}") from None

    @property
    def error(self) -> int:
        """The number of the socket's first error if a write met it, and otherwise 0.

        The kernel reports an error only once, so the event loop may have seen just the end of the stream.
        """
        error = _sender.error(self._queue)
        return 0 if error == errno.EPIPE else error  # A send gets EPIPE after any earlier error.

    def write(self, bodies: list[Payload], delay_s: float) -> int:
        """Returns how many bytes will be written."""
        batch = [(self._segments.header_for(body), body, self._may_lend(body)) for body in bodies]
        return _sender.push(self._queue, batch, delay_s)

    def release(self) -> None:
        """Lets go of the bodies that have been written."""
        _sender.release(self._queue)

    def close(self, unconfirmed: Iterable[Payload]) -> None:
        for body in filter(has_own_pages, unconfirmed):
            if mapping := pages.behind(body):
                mapping.is_retired = True
        _sender.close(self._queue)


def has_own_pages(body: Payload) -> bool:
    return len(body) >= pages.BORROW_BYTES and pages.behind(body) is not None
