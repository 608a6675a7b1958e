"""The analysts' open polls on one worker, and how much each is sent at a time.

Readers pull, and each has at most one poll open, so one that never reads costs nothing. A large value goes
out in slices, one for each poll, which are views of the stored value. Only a few large answers leave after
each batch of events, so that the store's other work and the small results pass between them.
"""

from collections.abc import Callable, Container, Iterator
from dataclasses import dataclass
from itertools import islice

from tailrace.protocol.control.jobs import MAX_RESULT_BYTES
from tailrace.protocol.state_machine import Link, Machine, Payload
from tailrace.protocol.timeouts import TIMEOUTS
from tailrace.protocol.wire import messages as m

BATCH_RECORDS = 256
SLICE_BYTES = 512 << 10
"""The largest payload of one answer."""
SMALL_BYTES = 16 << 10
"""An answer of up to this size is always sent at once."""
LARGE_ANSWERS = 2
"""The most large answers that are sent after one batch of events.

The readers' next polls start the next batch.
"""
ABANDONED_TICKS = 15
"""A transfer ends once no reader has asked for a slice of it for this long."""

Found = Iterator[tuple[m.Record, Payload]]


@dataclass(slots=True)
class _Transfer:
    """A value that some reader has a part of."""

    record: m.Record
    value: memoryview
    asked_at: int


class Readers:
    def __init__(
        self,
        machine: Machine,
        find: Callable[[m.Poll], tuple[m.Records, Found]],
        is_dropped: Callable[[int, int], bool],
    ) -> None:
        self._machine, self._find, self._is_dropped = machine, find, is_dropped
        self._polls: dict[Link, tuple[m.Poll, int]] = {}
        """By link, the open poll and the tick on which it came."""
        self._queued: set[Link] = set()
        """The readers whose answer is known to be large, and waits for a later batch."""
        self._transfers: dict[tuple[int, int], _Transfer] = {}
        """The large values that are being read in slices, by pipeline and step, oldest first."""

    @property
    def is_any_due(self) -> bool:
        """Whether a reader is owed an answer, even if there is no new result."""
        asked_by = self._machine.ticks - TIMEOUTS.beat
        return bool(self._queued) or any(asked_at <= asked_by for _, asked_at in self._polls.values())

    def poll(self, link: Link, poll: m.Poll) -> None:
        self.closed(link)
        self._polls[link] = (poll, self._machine.ticks)
        if poll.offset and (transfer := self._transfers.get((poll.pipeline, poll.step))):
            transfer.asked_at = self._machine.ticks
            self._queued.add(link)

    def closed(self, link: Link) -> None:
        self._polls.pop(link, None)
        self._queued.discard(link)

    def answer(self, running: bool, ask_elsewhere: bool, pipelines: Container[int] | None) -> None:
        """Answers the polls that are due, of these pipelines or of all.

        Readers who are furthest into a value go first, so that some finish if not all can.
        """
        self._end_transfers()
        large_left = LARGE_ANSWERS
        for link, (poll, asked_at) in sorted(self._polls.items(), key=lambda item: -item[1][0].offset):
            if pipelines is not None and poll.pipeline not in pipelines and link not in self._queued:
                continue
            is_due = self._machine.ticks - asked_at >= TIMEOUTS.beat
            answer = m.Records(poll.step)
            payload: Payload = b""
            if running and (large_left or link not in self._queued):
                found, values = self._read(poll)
                is_large = sum(map(len, values)) > SMALL_BYTES
                if is_large and not large_left:
                    self._queued.add(link)
                else:
                    large_left -= is_large
                    answer, payload = found, values[0] if len(values) == 1 else b"".join(values)
                    is_due = is_due or answer.is_news(poll.step) or answer.ask_elsewhere or not poll.wait
            if is_due:
                answer.ask_elsewhere = answer.ask_elsewhere or ask_elsewhere
                self.closed(link)
                self._machine.send(link, answer, payload)

    def _read(self, poll: m.Poll) -> tuple[m.Records, list[Payload]]:
        if poll.offset and (transfer := self._transfers.get((poll.pipeline, poll.step))):
            answer = m.Records(poll.step, [transfer.record], [len(transfer.value)])
            return answer, [transfer.value[poll.offset :][:SLICE_BYTES]]
        answer, found = self._find(poll)
        values: list[Payload] = []
        size_bytes = 0
        for record, value in islice(found, BATCH_RECORDS):
            size_bytes += len(value)
            if values and size_bytes > SLICE_BYTES:
                break
            answer.records.append(record)
            answer.sizes.append(len(value))
            answer.ended = record.watermark.step >= answer.end
            if size_bytes > SLICE_BYTES:
                transfer = _Transfer(record, memoryview(value), self._machine.ticks)
                self._transfers[poll.pipeline, record.watermark.step - 1] = transfer
                return answer, [transfer.value[poll.offset :][:SLICE_BYTES]]
            values.append(value)
        return answer, values

    def _end_transfers(self) -> None:
        """Drops the transfers that are abandoned or take too much memory.

        A value that is being read stays after its record is dropped, but all such values together get only
        `MAX_RESULT_BYTES`.
        """
        spare_bytes = MAX_RESULT_BYTES
        for place, transfer in list(self._transfers.items()):
            size_bytes = len(transfer.value) if self._is_dropped(*place) else 0
            if size_bytes > spare_bytes or self._machine.ticks - transfer.asked_at > ABANDONED_TICKS:
                del self._transfers[place]
            else:
                spare_bytes -= size_bytes
