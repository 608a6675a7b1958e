"""Calling back the step that free ranks have put into their sockets, if their path has suddenly become slow.

No grant reaches those bytes, and TCP would keep the path's queue full until the last of them had come.
Summaries and heartbeats would wait there for as long. Only a reset empties a socket. The rank then dials
again, and sends what is missing as it is granted. So each link is reset at most once while it is slow.
A rank whose solver holds the GIL is spared, since its step would then wait for two more puts.

Pieces also come slowly if either end lacks a core, and a reset would then only waste what has come. So the
evidence is a late acknowledgement: it comes from the rank's kernel, and through the same queue.
"""

from collections.abc import Callable, Iterable

from tailrace.net.connection import Connection
from tailrace.worker.ingest.budget import LEAST_GRANT_BYTES
from tailrace.worker.ingest.grants import QUICK_S, Grants


class Floods:
    def __init__(self, grants: Grants, clock: Callable[[], float]) -> None:
        self._grants, self._clock = grants, clock
        self._loose: list[Connection] = []
        """The links that have been free while the present pieces were on their way."""
        self._probes: dict[Connection, Callable[[], bool]] = {}
        self._probed = 0.0, 0
        """When those were sent, and the bytes of pieces that had come by then."""

    def tick(self, links: Iterable[Connection], busy_since: float | None, total_bytes: int) -> None:
        """Pieces have been on their way since `busy_since` without a break, if any are."""
        now = self._clock()
        if busy_since is None:
            self._loose, self._probes = [], {}
            return
        if self._grants.is_free:
            self._loose = [link for link in links if link.is_ranks_bulk_link and not link.peer_holds_gil]
        self._probes = {
            link: is_acknowledged for link, is_acknowledged in self._probes.items() if not is_acknowledged()
        }
        waited_s, patience_s = now - self._probed[0], self._grants.budget.patience_s
        if late := [link for link in self._probes if waited_s > patience_s + link.least_round_trip_s]:
            for link in late:
                link.reset("its pieces fill a queue")
            self._grants.take_control(max(LEAST_GRANT_BYTES, total_bytes - self._probed[1]) / waited_s)
        elif not self._probes and now - busy_since > QUICK_S:
            self._probes, self._probed = {link: link.probe() for link in self._loose}, (now, total_bytes)
