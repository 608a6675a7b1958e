"""The retained results, and the analysts who read them.

Readers pull, and each has at most one question open, so one that never reads costs nothing.
"""

from bisect import bisect_left, bisect_right, insort
from dataclasses import dataclass, field

from tailrace.protocol import memory
from tailrace.protocol import messages as m
from tailrace.protocol.jobs import KEEPER
from tailrace.protocol.machine import BEAT_TICKS, Link, Machine, Payload
from tailrace.protocol.placement import Head, Lane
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
        self._view = view
        kept = {lane.id for lane in view.lanes.values() if view.me in lane.keepers}
        self._logs = {lane: log for lane, log in self._logs.items() if lane in kept and self._is_whole(lane)}
        # Running analyses share one half of the room, and those of stopped jobs the other.
        half_bytes = memory.divide(view.workers[view.me].memory_limit_bytes).result_bytes // 2
        self._budget_bytes = half_bytes // max(
            1, sum(view.me in each.lane.keepers for each in view.analyses.values())
        )
        unlisted = kept - self._logs.keys()
        for key in sorted(key for key in self._replicas.results if key.lane in unlisted):
            if item := self._replicas.get(key):
                self.added(item)
        stopped = [lane for lane in view.lanes if lane not in view.analyses and lane in self._logs]
        excess_bytes = sum(self._logs[lane].size_bytes for lane in stopped) - half_bytes
        latest = {
            lane.id
            for job in [j for j in view.placement.jobs if j.state != "running"][-1:]
            for lane in job.lanes
        }
        for lane in stopped:
            while excess_bytes > 0 and len(self._logs[lane].starts) > (lane in latest):
                excess_bytes -= self._drop_oldest(lane)

    def heads(self) -> dict[int, Head]:
        latest = {lane: self._item(lane, log.starts[-1]) for lane, log in self._logs.items() if log.starts}
        return {lane: item.copy.record.head for lane, item in latest.items() if item.copy.record}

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
            self._drop_oldest(key.lane)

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
            if answer.is_news(poll.step) or answer.doubt or self._machine.ticks - asked_at >= BEAT_TICKS:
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

    def _is_whole(self, lane: int) -> bool:
        """False if the new epoch has voided the log's last records."""
        last = self._logs[lane].starts[-1:]
        return all(m.Key(m.Kind.RESULT, start, KEEPER, lane) in self._replicas.results for start in last)

    def _drop_oldest(self, lane: int) -> int:
        log = self._logs[lane]
        old = self._item(lane, log.starts.pop(0))
        assert old.copy.record
        log.size_bytes -= len(old.payload)
        log.oldest = max(log.oldest, old.copy.record.head.step)
        self._replicas.drop(old.copy.key)
        return len(old.payload)

    def _item(self, lane: int, start: int) -> Item:
        return self._replicas.results[m.Key(m.Kind.RESULT, start, KEEPER, lane)]
