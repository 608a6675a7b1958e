"""The readers of each stream that has yet to start.

A reader counts for as long as its `Submit` is open. So one that dies is forgotten with its link, and a new
scheduler hears from them all again.
"""

from typing import NamedTuple

from tailrace.protocol.state.legs import Leg
from tailrace.protocol.state_machine import Link
from tailrace.protocol.wire import messages as m

NAMED_READERS = 8
"""A reader that waits is told of no more than this many others."""


class _StreamReader(NamedTuple):
    link: Link
    job: int
    seat: m.ReaderSeat


class Gatherings:
    def __init__(self) -> None:
        self._streams: dict[tuple[Leg, str], dict[int, _StreamReader]] = {}
        """By the stream's run and name, and then by the reader's number."""
        self._seats: dict[Link, m.ReaderSeat] = {}

    def enter(self, link: Link, request: m.Submit) -> str:
        """Notes the request if it is for a stream. Returns why it cannot join the other readers, if so."""
        if seat := request.seat:
            earlier = self._streams.get((seat.run, seat.stream), {}).get(seat.reader)
            if earlier and earlier.job == request.job:  # The same reader has dialled again.
                self.leave(earlier.link)
            present = self._streams.setdefault((seat.run, seat.stream), {})
            if seat.reader in present:
                return f"another reader has shard {seat.reader}. Give each reader a number of its own."
            if present and (other := present[min(present)].seat).digest != seat.digest:
                return (
                    f"the reader of shard {other.reader} has asked for something else. All must give the "
                    "same arrays of the same run, with the same maths and the same constants, and also the "
                    "same priority and number of shards."
                )
            present[seat.reader], self._seats[link] = _StreamReader(link, request.job, seat), seat
        return ""

    def leave(self, link: Link) -> None:
        if seat := self._seats.pop(link, None):
            del self._streams[seat.run, seat.stream][seat.reader]
            if not self._streams[seat.run, seat.stream]:
                del self._streams[seat.run, seat.stream]

    def due(self, open_run: Leg) -> list[list[Link]]:
        """For each stream to which no more readers will come: their links, in the order of their numbers.

        Either all are there, or the stream's run or leg is over.
        """
        due = (
            present for (run, _), present in self._streams.items() if run != open_run or not _missing(present)
        )
        return [[present[number].link for number in sorted(present)] for present in due]

    def missing_readers(self) -> dict[int, list[int]]:
        """As in `Overview`."""
        return {
            reader.job: missing[:NAMED_READERS]
            for present in self._streams.values()
            if (missing := _missing(present))
            for reader in present.values()
        }


def _missing(present: dict[int, _StreamReader]) -> list[int]:
    return [number for number in range(present[min(present)].seat.readers) if number not in present]
