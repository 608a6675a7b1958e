"""Where the scheduler is, found without ever making an event loop wait for a file system."""

import asyncio
import random
import time
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from pathlib import Path

from tailrace.errors import ClusterError
from tailrace.net import contact, threads
from tailrace.net.contact import Contact

FIRST_PAUSE_S = 0.2
PAUSE_GROWTH = 1.3
LONGEST_PAUSE_S = 10.0
"""At this pause between reads, 4,096 ranks without a scheduler open the file about 550 times a second."""
READ_PATIENCE_S = 2.0
WATCH_S = 2.0
"""Between two reads while all seems well. A scheduler that is paused or cut off closes no link."""

_random = random.SystemRandom()  # Ranks often seed the shared generator alike.


class Locator:
    """Remembers the last contact, and reads the file again once that has failed, or if it is watched.

    It reads in a daemon thread, one read at a time, so a stalled file system holds up nothing, not even exit.
    """

    def __init__(self, address: str, longest_pause_s: float = LONGEST_PAUSE_S) -> None:
        self._address = address
        self.longest_pause_s = longest_pause_s
        self.present_address: Callable[[], str] = lambda: address
        """It is called before each read, in that thread, and may raise ClusterError."""
        self.known: Contact | None = None
        self.others: list[str] = []
        """The addresses at which a scheduler may lead, as the cluster has last named them."""
        self.on_workers: Callable[[list[str]], None] | None = None
        """If this is set, the workers' addresses are read too, and it is called when they have changed."""
        self._workers: list[str] = []
        self._last_read: Contact | None = None
        """Only a change of this replaces `known`, since the file may lag behind what peers have said."""
        self._unreadable = ""
        """Why the last read failed, if it did."""
        self._reading: asyncio.Future[None] | None = None
        self._pause_s = FIRST_PAUSE_S
        self._next_read = self._read_at = 0.0

    async def find(self) -> Contact:
        """The last known contact. Only if there is none does it wait for a read, or raise ClusterError."""
        return self.known or await self.find_again()

    async def find_again(self) -> Contact:
        """Like `find`, but first waits a little for a new read, if one is due."""
        self.failed()
        if self._reading:
            await asyncio.wait([self._reading], timeout=READ_PATIENCE_S)
        if self.known:
            return self.known
        raise ClusterError(self._unreadable or f"the file system has not answered for {self._address}")

    def hear_of(self, address: str) -> None:
        """Notes that the scheduler has said where it is."""
        if self.known and self.known.address != address:
            self.known = self.known.at(address)

    def pass_over(self, unreached: Contact | None) -> None:
        """Goes on to the next address, since the file may be stale or a copy, or there may be none."""
        if unreached and self._last_read and unreached == self.known:
            addresses = list(dict.fromkeys([self._last_read.address, *self.others, unreached.address]))
            following = addresses[addresses.index(unreached.address) + 1 :]
            self.known = self._last_read.at(following[0]) if following else self._last_read

    def is_given(self, tried: Contact | None) -> bool:
        """Whether this is the address that the user gave, so that its trouble is the one to tell of."""
        return not (tried and self._last_read) or tried.address == self._last_read.address

    def reached(self) -> None:
        """Notes that the scheduler was reached, so that the next failure leads to a read at once."""
        self._pause_s, self._next_read = FIRST_PAUSE_S, 0.0

    def failed(self) -> None:
        """The contact led nowhere. Starts a read, unless one is under way or the last is too recent."""
        if not self._reading and time.monotonic() >= self._next_read:
            loop = asyncio.get_running_loop()
            threads.daemons.run(partial(self._read, loop))
            self._reading = loop.create_future()

    def watch(self) -> None:
        """Starts a read if the last one is older than `WATCH_S`."""
        if time.monotonic() - self._read_at >= WATCH_S:
            self.failed()

    def explain(self, reason: str) -> str:
        """Adds to the reason why a dial failed that the address came from a file."""
        if "://" in self._address or not self.known:
            return reason
        if self._unreadable:
            return f"{reason}, and {self._unreadable}"
        return f"{reason}. Is the contact file {self._address} left over from a scheduler that has ended?"

    def _read(self, loop: asyncio.AbstractEventLoop) -> None:
        address = self._address
        try:
            found, unreadable = contact.read(address := self.present_address()), ""
        except (ClusterError, ValueError) as error:
            found, unreadable = None, str(error)
        if found and contact.lies_in_a_copy(found, Path(address)):  # It leads to the original cluster.
            found = None
            unreadable = f"{address} lies in a copy of a cluster's folder, where no scheduler has started"
        workers = contact.read_workers(found) if found and found.path and self.on_workers else []
        with suppress(RuntimeError):  # The loop has been closed meanwhile.
            loop.call_soon_threadsafe(self._finish, found, unreadable, workers)

    def _finish(self, found: Contact | None, unreadable: str, workers: list[str]) -> None:
        assert self._reading
        if found and found.is_out_of_reach and self.known and not self.known.is_out_of_reach:
            found = None  # A cluster on another machine uses the same file, and replaces nothing here.
        if found and found != self._last_read:
            is_awaited = self.known != self._last_read and self.known == found.at(found.address)
            self.known, self._last_read = self.known if is_awaited else found, found
        self._unreadable = unreadable
        self._pause_s = min(self.longest_pause_s, self._pause_s * PAUSE_GROWTH)
        self._read_at = time.monotonic()
        self._next_read = self._read_at + self._pause_s * _random.uniform(0.5, 1)
        self._reading.set_result(None)
        self._reading = None
        if self.on_workers and workers != self._workers:
            self._workers = workers
            self.on_workers(workers)
