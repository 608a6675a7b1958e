"""The results that one worker retains of one analysis.

A record on its own costs about a kilobyte of Python objects, and a place in the exchange that follows each
failover. So the coordinator packs small, committed records into pages. A page is an item like any other: it
goes to the standby coordinator, and on both it takes the place of the records that it holds.
"""

from bisect import bisect_left, bisect_right
from collections import Counter
from collections.abc import Iterator
from itertools import pairwise

from msgspec import msgpack
from msgspec.structs import astuple, replace

from tailrace.protocol.control.jobs import COORDINATOR
from tailrace.protocol.control.placement import Pipeline, Watermark
from tailrace.protocol.state_machine import Payload
from tailrace.protocol.wire import messages as m
from tailrace.worker.storage.replicas import Item, Replicas

ITEM_BYTES = 1400
"""The memory that an item takes beyond its payload and its reason."""
PAGE_RECORDS = 128
PAGE_BYTES = 1 << 20
"""Records whose values add up to more than this stay on their own."""

_READERS_FIELDS = Watermark.__struct_fields__.index("since") + 1
_decode_page = msgpack.Decoder(list[tuple[m.Record, memoryview]]).decode


class ResultLog:
    def __init__(self, replicas: Replicas, ticks: int) -> None:
        self.size_bytes = 0
        self.largest_bytes = 0
        """The size of the largest value that it has had."""
        self.oldest = 0
        """The results of earlier steps have been dropped."""
        self.recorded = 0
        """A recorder has the results of earlier steps on disk."""
        self.captured: Counter[int] = Counter()
        """By reader of a stream: it has the captures of earlier events. A recorder counts as reader 0."""
        self.unrecorded_bytes = 0
        self.readers_heard_at: dict[int, int] = {}
        """By reader of a stream: the tick of its latest message."""
        self.heard_at = ticks
        """The tick of that recorder's latest message, or of the log's beginning."""
        self._replicas = replicas
        self._items: list[Item] = []
        """Records and pages in step order. There are gaps while copies are on their way."""
        self._packed_until = 0

    @property
    def watermark(self) -> Watermark | None:
        return _record(self._items[-1]).watermark if self._items else None

    @property
    def latest_bytes(self) -> int:
        return _size_bytes(self._items[-1]) if self._items else 0

    def note_recorded(self, step: int) -> None:
        if step > self.recorded:
            passed = self._items[max(0, self._place(self.recorded) - 1) : self._place(step)]
            before, self.recorded = sum(map(self._unrecorded_bytes, passed)), step
            self.unrecorded_bytes -= before - sum(map(self._unrecorded_bytes, passed))

    def add(self, item: Item) -> None:
        record = _record(item)
        self.note_recorded(record.recorded)
        self.oldest = max(self.oldest, record.oldest)
        place = bisect_right(self._items, record.start, key=_start)
        before = self._items[place - 1] if place else None
        if before and before.copy.key.page and record.watermark.step <= _record(before).watermark.step:
            self._replicas.drop(item.copy.key)
            return
        if item.copy.key.page:
            place = self._place(record.start)
            for _ in range(self._place(record.watermark.step) - place):
                self._drop(place)
        self._items.insert(place, item)
        self.largest_bytes = max(self.largest_bytes, len(item.payload))
        self.size_bytes += _size_bytes(item)
        self.unrecorded_bytes += self._unrecorded_bytes(item)

    def forget_voided(self) -> None:
        """Leaves out the items that a new epoch has taken away."""
        self._items = [item for item in self._items if self._replicas.get(item.copy.key) is item]
        self.size_bytes = sum(map(_size_bytes, self._items))
        self.unrecorded_bytes = sum(map(self._unrecorded_bytes, self._items))

    def read(self, step: int) -> Iterator[tuple[m.Record, Payload]]:
        """The records from the one that covers `step`, up to the first that is missing or has one copy."""
        while (item := self._covering(step)) and self._replicas.is_replicated(item.copy.key):
            if item.copy.key.page:
                yield from (
                    record for record in _decode_page(item.payload) if step < record[0].watermark.step
                )
            else:
                yield _record(item), item.payload
            step = _record(item).watermark.step

    def gap_at(self, step: int, limit: int) -> range:
        """The steps around `step`, and before `limit`, that no record covers. Empty if one covers `step`."""
        if step >= limit or self._covering(step):
            return range(0)
        place = bisect_right(self._items, step, key=_start)
        start = _record(self._items[place - 1]).watermark.step if place else self.oldest
        return range(start, min([limit, *map(_start, self._items[place : place + 1])]))

    def drop_oldest(self, keep_step: int) -> bool:
        """Drops the first item, unless it reaches `keep_step` or another worker may yet ask for it."""
        if not self._items or not self._replicas.is_replicated(self._items[0].copy.key):
            return False
        if (stop := _record(self._items[0]).watermark.step) > keep_step:
            return False
        self.oldest = max(self.oldest, stop)
        self._drop(0)
        return True

    def pack(self, pipeline: Pipeline, first: int, committed: int) -> None:
        """Makes the next page, if its records are committed. `first` is the analysis' first step.

        Pages begin at fixed steps, so that two coordinators who make a page with one key give it the same
        records.
        """
        width = PAGE_RECORDS * pipeline.steps.stride
        while (low := self._place(self._packed_until)) < len(self._items):
            boundary = (_start(self._items[low]) // width + 1) * width
            high = self._place(boundary)
            if high == len(self._items) or _start(self._items[high]) >= committed:
                return
            items = self._items[low:high]
            if not all(self._replicas.is_replicated(item.copy.key) for item in items):
                return
            self._packed_until = boundary
            follows = _record(self._items[low - 1]).watermark.step if low else max(first, self.oldest)
            if _start(items[0]) <= follows and _can_be_a_page(items, self._items[high]):
                self._add_page(pipeline, items)
                return

    def _add_page(self, pipeline: Pipeline, items: list[Item]) -> None:
        """The key has the step of the last record, so the page is void if any of its records is."""
        key = m.Key(m.Kind.RESULT, _start(items[-1]), COORDINATOR, pipeline.id, page=True)
        extent = m.Record(_start(items[0]), _record(items[-1]).watermark, None, oldest=self.oldest)
        encoded = msgpack.encode([(_for_readers(_record(item)), item.payload) for item in items])
        self._replicas.add(m.ResultCopy(key, extent), encoded, shared=True, fresh=True)

    def _covering(self, step: int) -> Item | None:
        place = bisect_right(self._items, step, key=_start)
        return (
            self._items[place - 1]
            if place and step < _record(self._items[place - 1]).watermark.step
            else None
        )

    def _place(self, step: int) -> int:
        """The index of the first item that starts at `step` or later."""
        return bisect_left(self._items, step, key=_start)

    def _drop(self, place: int) -> None:
        item = self._items.pop(place)
        self.size_bytes -= _size_bytes(item)
        self.unrecorded_bytes -= self._unrecorded_bytes(item)
        self._replicas.drop(item.copy.key)

    def _unrecorded_bytes(self, item: Item) -> int:
        return _size_bytes(item) if _record(item).watermark.step > self.recorded else 0


def _for_readers(record: m.Record) -> m.Record:
    """Cuts a committed record's watermark off after `since`. It is decoded with defaults for the rest."""
    return replace(record, watermark=astuple(record.watermark)[:_READERS_FIELDS])


def _can_be_a_page(items: list[Item], following: Item) -> bool:
    """Whether these are several small records with no gap between them or after them."""
    return (
        len(items) > 1
        and not any(item.copy.key.page for item in items)
        and sum(len(item.payload) for item in items) <= PAGE_BYTES
        and all(_record(one).watermark.step == _start(other) for one, other in pairwise([*items, following]))
    )


def _record(item: Item) -> m.Record:
    assert isinstance(item.copy, m.ResultCopy)
    return item.copy.record


def _start(item: Item) -> int:
    return _record(item).start


def _size_bytes(item: Item) -> int:
    record = _record(item)
    return (
        ITEM_BYTES
        + len(item.payload)
        + len(record.reason)
        + len(record.watermark.reads) * (1 + len(record.watermark.checkpoints))
        + len(record.watermark.imports)
        + len(record.numbers.data if record.numbers else b"")
    )
