"""The retained results, and the analysts who read them.

Readers pull, and each has at most one question open, so one that never reads costs nothing.
"""

from bisect import bisect_left, bisect_right, insort
from dataclasses import dataclass, field

from tailrace.protocol import messages as m
from tailrace.protocol.jobs import KEEPER
from tailrace.protocol.machine import BEAT_TICKS, Link, Machine, Payload
from tailrace.protocol.placement import RESULT_SHARE, Head, Lane
from tailrace.worker.replicas import Item, Replicas
from tailrace.worker.view import View

RETAINED_RECORDS = 4096
BATCH_RECORDS = 256
BATCH_BYTES = 4 << 20


@dataclass(slots=True)
class _Log:
    starts: list[int] = field(default_factory=list)
    size_bytes: int = 0
    oldest: int = 0


class Results:
    def __init__(self, machine: Machine, replicas: Replicas, view: View) -> None:
        self._machine, self._replicas, self._view = machine, replicas, view
        self._logs: dict[int, _Log] = {}
        self._budget_bytes = 0
        self._polls: dict[Link, tuple[m.Poll, int]] = {}

    def install(self, view: View) -> None:
        self._view, self._logs = view, {}
        kept = sum(view.me in lane.keepers for lane in view.lanes.values())
        limit_bytes = view.workers[view.me].memory_limit_bytes or 0
        self._budget_bytes = int(RESULT_SHARE * limit_bytes / max(1, kept))
        for key in sorted(self._replicas.results):
            if item := self._replicas.get(key):
                self.added(item)

    def heads(self) -> dict[int, Head]:
        latest: dict[int, Head] = {}
        for key, item in self._replicas.results.items():
            assert item.copy.record
            if item.copy.record.head.step > latest.get(key.lane, Head()).step:
                latest[key.lane] = item.copy.record.head
        return latest

    def added(self, item: Item) -> None:
        key, record = item.copy.key, item.copy.record
        assert record
        if self._view.me not in self._view.holders(key):
            return
        log = self._logs.setdefault(key.lane, _Log())
        insort(log.starts, record.start)
        log.size_bytes += len(item.payload)
        log.oldest = max(log.oldest, record.oldest)
        while log.starts and log.starts[0] < log.oldest:
            old = self._item(key.lane, log.starts.pop(0))
            log.size_bytes -= len(old.payload)
            self._replicas.drop(old.copy.key)

    def oldest_to_keep(self, lane: Lane) -> int:
        """The keeper decides what is dropped, and its records tell the other holder."""
        log = self._logs.setdefault(lane.id, _Log())
        committed = bisect_left(log.starts, self._view.ledger.tracks[lane.id].head.step)
        place, size_bytes = 0, log.size_bytes
        while place < committed - 1 and (
            size_bytes > self._budget_bytes or len(log.starts) - place >= RETAINED_RECORDS
        ):
            size_bytes -= len(self._item(lane.id, log.starts[place]).payload)
            place += 1
        return log.starts[place] if place else log.oldest

    def visible(self, lane: Lane, step: int) -> tuple[m.Record, Payload] | None:
        """The committed record that covers the step. A blank replaces one of which no copy is left."""
        log = self._logs.setdefault(lane.id, _Log())
        place = bisect_right(log.starts, step)
        item = self._item(lane.id, log.starts[place - 1]) if place else None
        record = item.copy.record if item else None
        if item and record and step < record.head.step:
            return (record, item.payload) if self._replicas.is_secure(item.copy.key) else None
        if step < lane.resume.step and self._view.ledger.complete:
            start = record.head.step if record else log.oldest
            head = Head(min([lane.resume.step, *log.starts[place : place + 1]]), lane.resume.base)
            blank = m.Record(start, head, None)
            copy = m.Copy(m.Key(m.Kind.RESULT, start, KEEPER, lane.id), record=blank)
            self._replicas.add(copy, b"", shared=True, fresh=True)
        return None

    def poll(self, link: Link, poll: m.Poll) -> None:
        self._polls[link] = (poll, self._machine.ticks)

    def closed(self, link: Link) -> None:
        self._polls.pop(link, None)

    def answer(self, running: bool, doubt: bool) -> None:
        for link, (poll, asked_at) in list(self._polls.items()):
            lane = self._view.lanes.get(poll.lane)
            if lane and lane.keepers[0] != self._view.me:
                answer, payload = m.Records(poll.step, doubt=True), b""
            elif lane and running:
                answer, payload = self._read(lane, poll.step)
            else:
                answer, payload = m.Records(poll.step), b""
            urgent = answer.records or answer.ended or answer.doubt or answer.step != poll.step
            if urgent or answer.oldest > answer.step >= 0 or self._machine.ticks - asked_at >= BEAT_TICKS:
                answer.doubt = answer.doubt or doubt or lane is None
                del self._polls[link]
                self._machine.send(link, answer, payload)

    def _read(self, lane: Lane, step: int) -> tuple[m.Records, bytes]:
        ledger = self._view.ledger
        if lane.span:
            first = lane.span[0]
        elif track := ledger.tracks.get(lane.id):
            first = track.first
        else:
            return m.Records(step), b""
        log, end = self._logs.setdefault(lane.id, _Log()), ledger.end_of(lane)
        if step < 0:
            latest = self._item(lane.id, log.starts[-1]).copy.record if log.starts else None
            step = max(log.oldest, (latest.head.step if latest else first) + step * lane.steps.stride)
        answer = m.Records(max(step, first), oldest=log.oldest)
        step = answer.step
        values: list[Payload] = []
        while log.oldest <= step < end and len(values) < BATCH_RECORDS and sum(answer.sizes) < BATCH_BYTES:
            if (found := self.visible(lane, step)) is None:
                break
            answer.records.append(found[0])
            answer.sizes.append(len(found[1]))
            values.append(found[1])
            step = found[0].head.step
        answer.ended = step >= end
        return answer, b"".join(values)

    def _item(self, lane: int, start: int) -> Item:
        return self._replicas.results[m.Key(m.Kind.RESULT, start, KEEPER, lane)]
