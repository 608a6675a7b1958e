"""Writing a link's segments in the native thread, which needs no GIL, and does not copy large payloads.

So a state does not hold up a store's loop. A rank leaves even more to that thread: see `channel.py`.
"""

from __future__ import annotations

import asyncio
import errno
from collections.abc import Callable, Iterable
from typing import Protocol
from weakref import WeakValueDictionary

from tailrace.errors import ClusterError
from tailrace.net import _sender
from tailrace.net.stream import openssl
from tailrace.net.stream.segments import OVERHEAD_BYTES, Segments
from tailrace.net.system import pages
from tailrace.protocol.state_machine import Payload


class Collector(Protocol):
    def collect(self) -> None: ...


collectors = WeakValueDictionary[int, Collector]()
"""By the name of its channel: who takes what the thread has read."""


class BulkWriter:
    def __init__(self, fd: int, segments: Segments, may_lend: Callable[[Payload], bool]) -> None:
        """The socket borrows the pages of the bodies that `may_lend` allows, and copies the others."""
        self._segments, self._may_lend = segments, may_lend
        start_thread()
        self.queue = _sender.create(segments.tagger.key)
        try:
            _sender.attach(self.queue, fd)
        except OSError as error:
            raise ClusterError(f"this process cannot start sending: {error.strerror}") from None

    def write(self, bodies: list[Payload]) -> int:
        """Returns how many bytes will be written."""
        header_for = self._segments.header_for
        _sender.push([(self.queue, header_for(body), body, self._may_lend(body), 0.0) for body in bodies])
        return sum(OVERHEAD_BYTES + len(body) for body in bodies)

    def release(self) -> None:
        """Lets go of the bodies that have been written."""
        _sender.release(self.queue)

    def close(self, unconfirmed: Iterable[Payload]) -> None:
        retire(filter(has_own_pages, unconfirmed))
        _sender.close(self.queue)


def start_thread() -> None:
    """Starts it if need be, and has the running loop take its news."""
    openssl.functions()
    try:
        asyncio.get_running_loop().add_reader(_sender.start(), take_news)
    except OSError as error:
        raise ClusterError(f"this process cannot start sending: {error.strerror}") from None


def first_error(queue: _sender.Queue) -> int:
    """The number of the socket's first error if a write met it, and otherwise 0.

    The kernel reports an error only once, so the reader may have seen just the end of the stream.
    """
    error, _ = _sender.state(queue)
    return 0 if error == errno.EPIPE else error  # A send gets EPIPE after any earlier error.


def has_own_pages(body: Payload) -> bool:
    return len(body) >= pages.BORROW_BYTES and pages.behind(body) is not None


def retire(lent: Iterable[Payload]) -> None:
    """Keeps these bodies' pages from being used again, since a closed socket may still have them."""
    for body in lent:
        if mapping := pages.behind(body):
            mapping.is_retired = True


def take_news() -> None:
    """Takes all there is. A rank that ticks while its mail lies unread would blame its primary for that."""
    names: dict[int, None] = {}
    while batch := _sender.news():
        names |= dict.fromkeys(memoryview(batch).cast("l"))
    for name in names:
        if collector := collectors.get(name):
            collector.collect()
