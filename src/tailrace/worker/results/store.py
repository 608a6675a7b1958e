"""The retained results of the analyses that this worker coordinates, and which of them a reader may see.

A reader must never see a result that a later epoch could replace. The coordinator shows a record once the
standby coordinator has confirmed it. The standby coordinator shows it once the run state says that the
coordinator has committed it.

When the room for results is full, the oldest are dropped. But those that a recorder has yet to write stay,
and their analysis waits instead.
"""

from collections.abc import Container, Iterable, Iterator
from itertools import takewhile

from msgspec.structs import replace

from tailrace.protocol.control import memory
from tailrace.protocol.control.endings import NO_REASON, EndReason
from tailrace.protocol.control.jobs import COORDINATOR, FOREVER
from tailrace.protocol.control.placement import Pipeline, Watermark
from tailrace.protocol.state.captures import Event
from tailrace.protocol.state_machine import Link, Machine, Payload
from tailrace.protocol.timeouts import TIMEOUTS
from tailrace.protocol.wire import messages as m
from tailrace.protocol.wire.campaign_messages import Recorded
from tailrace.worker.results.log import ResultLog
from tailrace.worker.results.readers import Readers
from tailrace.worker.storage.replicas import Item, Replicas
from tailrace.worker.view import View

STOPPED_SHARE = 0.1
"""Stopped jobs keep this much of the room when it is full, so that their readers can finish."""
UNRECORDED_SHARE = 0.9
"""Results that wait for a recorder may take this much of the room."""
LEFT_TO_OTHERS = 1 / 8
"""An analysis waits once the room left for those results is only this share of what it holds itself.

So the one with the largest results waits first, and small ones go on for long.
"""
UNDECLARED_SHARE = 1 / 4
"""The latest results that no plan knew the size of may take this much of a worker's memory limit."""
REPORTED_BYTES = 4 << 20
"""The scheduler hears of the results' memory in whole units of this size, since each change is a new plan."""


class ResultStore:
    def __init__(self, machine: Machine, replicas: Replicas, view: View) -> None:
        self._machine, self._replicas, self._view = machine, replicas, view
        self._logs: dict[int, ResultLog] = {}
        self._streams: list[int] = []
        self._grown: set[int] = set()
        """The pipelines whose logs have yet to be packed and fitted into the room."""
        self.followed: dict[int, int] = {}
        """The priority of each pipeline that a recorder reads, even one that is away."""
        self._senders: dict[int, set[tuple[int, int]]] = {}
        """By worker: the coordinators and priorities of those that run, and whose results it holds."""
        self._ended_recorders: set[str] = set()
        self._readers = Readers(machine, self._find, self._is_dropped)

    def install(self, view: View) -> None:
        self._view = view
        kept = {pipeline.id for pipeline in view.pipelines.values() if view.me in pipeline.coordinators}
        self._logs = {pipeline: log for pipeline, log in self._logs.items() if pipeline in kept}
        for log in self._logs.values():
            log.forget_voided()
        unlisted = kept - self._logs.keys()
        self._logs |= {pipeline: ResultLog(self._replicas, self._machine.ticks) for pipeline in unlisted}
        for key in sorted(key for key in self._replicas.results if key.pipeline in unlisted):
            if item := self._replicas.get(key):
                self.added(item)
        self._grown = kept
        self._streams = [pipeline for pipeline in kept if view.pipelines[pipeline].readers]
        self._find_followed()

    def _find_followed(self) -> None:
        view = self._view
        self.followed, self._senders = view.placement.recorded_pipelines(self._ended_recorders), {}
        for pipeline in (view.pipelines[pipeline] for pipeline in self.followed if pipeline in view.analyses):
            for worker in pipeline.coordinators:
                sender = (pipeline.coordinators[0], self.followed[pipeline.id])
                self._senders.setdefault(worker, set()).add(sender)

    def note_recorded(self, message: Recorded) -> None:
        if message.ended:
            self._ended_recorders.add(message.ended)
            self._find_followed()
        for pipeline, (rows, captures) in message.positions.items():
            if log := self._logs.get(pipeline):
                # A record of skipped steps may end beyond the last of them that has a row.
                log.note_recorded(next(iter(self._view.pipelines[pipeline].steps.between(rows)), FOREVER))
                log.captured[message.reader] = max(log.captured[message.reader], captures)
                log.heard_at = log.readers_heard_at[message.reader] = self._machine.ticks

    def recorded(self, pipeline: Pipeline) -> int:
        """Records carry this too, so that a new holder knows which of them it may drop."""
        return self._logs[pipeline.id].recorded

    def present_readers(self) -> frozenset[tuple[int, int]]:
        """As `PipelineSummary.readers`."""
        return frozenset(
            (pipeline, reader)
            for pipeline in self._streams
            for reader, heard_at in self._logs[pipeline].readers_heard_at.items()
            if self._machine.ticks - heard_at < TIMEOUTS.reader
        )

    def recorder_heard_at(self, pipeline: Pipeline) -> int:
        return self._logs[pipeline.id].heard_at

    def awaits_recorder(self, pipeline: Pipeline, unsent_bytes: int, displaced: Iterable[Event]) -> bool:
        """Whether the pipeline's next result would cost a result or a capture that is not yet on disk.

        `displaced` has the captures that it would drop. A pipeline whose results are all on disk may add one,
        so that running jobs never wait for each other, unless what stopped jobs have left fills the room.
        """
        displaces_unread = any(event.step >= self._first_unread(pipeline) for event in displaced)
        if pipeline.id not in self.followed:
            return displaces_unread and pipeline.readers > 0
        if displaces_unread:
            return True
        view, log, priority = self._view, self._logs[pipeline.id], self.followed[pipeline.id]
        if not (own_bytes := log.unrecorded_bytes + unsent_bytes):
            stopped = (other for other in self._logs if other not in view.analyses)
            return sum(map(self._pinned_bytes, stopped)) > UNRECORDED_SHARE * self._room_bytes(view.me)
        others = (n for n in self._logs if n != pipeline.id and self.followed.get(n) == priority)
        taken_bytes = own_bytes + sum(
            self._pinned_bytes(other)
            for other in others
            if other not in view.analyses or view.pipelines[other].coordinators[0] == view.me
        )
        free_bytes = min(map(self._unrecorded_room_bytes, pipeline.coordinators)) - taken_bytes
        return free_bytes < LEFT_TO_OTHERS * own_bytes

    def _first_unread(self, pipeline: Pipeline) -> int:
        """The step before which its recorder, or each of its readers, has all the captures."""
        return min(self._logs[pipeline.id].captured[reader] for reader in range(pipeline.readers or 1))

    def watermarks(self) -> dict[int, Watermark]:
        return {pipeline: watermark for pipeline, log in self._logs.items() if (watermark := log.watermark)}

    def needed_bytes(self) -> dict[int, int]:
        """By pipeline with large results: what they may take here, however little room there is.

        Each keeps its latest result, and a running one's next result arrives beside that.
        """
        running = self._view.analyses
        return {
            pipeline: units * REPORTED_BYTES
            for pipeline, log in self._logs.items()
            if 2 * log.largest_bytes >= REPORTED_BYTES
            if (size_bytes := 2 * log.largest_bytes if pipeline in running else log.latest_bytes)
            and (units := size_bytes // REPORTED_BYTES)
        }

    def added(self, item: Item) -> None:
        if log := self._logs.get(item.copy.key.pipeline):
            log.add(item)
            self._grown.add(item.copy.key.pipeline)

    def oldest_to_keep(self, pipeline: Pipeline) -> int:
        """The oldest retained step. Records carry it, so that the standby coordinator drops the same ones."""
        return self._logs[pipeline.id].oldest

    def visible(self, pipeline: Pipeline, step: int) -> tuple[m.Record, Payload] | None:
        """The record that covers the step, if readers may see it."""
        return next(self._visible_from(pipeline, step), None)

    @property
    def owes_answer(self) -> bool:
        return self._readers.is_any_due

    def poll(self, link: Link, poll: m.Poll) -> None:
        self._readers.poll(link, poll)

    def closed(self, link: Link) -> None:
        self._readers.closed(link)

    def answer(self, running: bool, ask_elsewhere: bool, pipelines: Container[int] | None = None) -> None:
        """Answers the readers of these pipelines, or of all, and then tidies the logs."""
        self._readers.answer(running, ask_elsewhere, pipelines)
        if running and self._grown:
            grown, self._grown = self._grown, set()
            for pipeline in sorted(grown):
                self._tidy(self._view.pipelines[pipeline])
            self._make_room()
            self._thin_out_latest()

    def _visible_from(self, pipeline: Pipeline, step: int) -> Iterator[tuple[m.Record, Payload]]:
        log = self._logs[pipeline.id]
        if pipeline.coordinators[0] != self._view.me:
            committed = self._committed(pipeline)
            return takewhile(lambda found: found[0].watermark.step <= committed, log.read(step))
        if self._view.run_state.complete and (gap := log.gap_at(step, pipeline.resume.step)):
            # No copy of these results is left, so a record without a status stands in for them.
            blank = m.Record(gap.start, replace(pipeline.resume, step=gap.stop), None)
            copy = m.ResultCopy(m.Key(m.Kind.RESULT, gap.start, COORDINATOR, pipeline.id), blank)
            self._replicas.add(copy, b"", shared=True, fresh=True)
        return log.read(step)

    def _find(self, poll: m.Poll) -> tuple[m.Records, Iterator[tuple[m.Record, Payload]]]:
        """An answer that says where the reader stands, and the records that it may see from there."""
        nothing: Iterator[tuple[m.Record, Payload]] = iter(())
        if poll.pipeline not in self._logs:
            return m.Records(poll.step, ask_elsewhere=True), nothing
        pipeline, log = self._view.pipelines[poll.pipeline], self._logs[poll.pipeline]
        if (first := self._view.run_state.first_of(pipeline)) is None:
            return m.Records(poll.step, latest=0), nothing
        end, committed = self._view.run_state.end_of(pipeline), self._committed(pipeline)
        latest = min(end, max(committed, log.watermark.step if log.watermark else first))
        asked = poll.step if poll.step >= 0 else max(log.oldest, latest + poll.step * pipeline.steps.stride)
        step = max(first, asked)
        answer = m.Records(step, oldest=log.oldest, ended=step >= end, latest=latest, end=end)
        answer.epoch, answer.is_from_coordinator = self._view.epoch, pipeline.coordinators[0] == self._view.me
        if cursor := self._view.run_state.cursors.get(pipeline.id):
            answer.is_hung = cursor.is_hung
        if pipeline.ended or pipeline.draining:
            job = self._view.placement.job_with(pipeline)
            answer.aborted = job.aborted
            version = self._view.placement.job_version(job.version) if job.is_from_analyst else None
            goes_on = version is not None and not version.is_one_program
            answer.has_next_leg = goes_on or job.run.is_other_leg(self._view.placement.run)
        elif end != FOREVER or answer.ended:
            answer.aborted = self._why_aborted(pipeline)
        if not log.oldest <= step < end:
            return answer, nothing
        # Only the coordinator can say that a result is gone for good.
        answer.ask_elsewhere = pipeline.coordinators[0] != self._view.me and bool(log.gap_at(step, committed))
        return answer, takewhile(lambda found: found[0].start < end, self._visible_from(pipeline, step))

    def _why_aborted(self, pipeline: Pipeline) -> EndReason:
        """A job that was cancelled or replaced before its run's end has not been cut short."""
        run_state = self._view.run_state
        return (
            run_state.schedule.aborted if run_state.cursors[pipeline.id].end >= run_state.end else NO_REASON
        )

    def _is_dropped(self, pipeline: int, step: int) -> bool:
        return pipeline not in self._logs or step < self._logs[pipeline].oldest

    def _committed(self, pipeline: Pipeline) -> int:
        """The step before which the run state vouches for every result."""
        cursor = self._view.run_state.cursors.get(pipeline.id)
        return pipeline.ended.end if pipeline.ended else cursor.watermark.step if cursor else 0

    def _tidy(self, pipeline: Pipeline) -> None:
        log, committed = self._logs[pipeline.id], self._committed(pipeline)
        while log.drop_oldest(keep_step=min(log.oldest, committed)):
            pass
        if (
            pipeline.coordinators[0] == self._view.me
            and (first := self._view.run_state.first_of(pipeline)) is not None
        ):
            log.pack(pipeline, first, committed)

    def _room_bytes(self, worker: int) -> int:
        return memory.divide(self._view.workers[worker].memory_limit_bytes).result_bytes

    def _unrecorded_room_bytes(self, worker: int) -> float:
        """What each priority of each coordinator may fill on the worker, whatever the others have sent."""
        return UNRECORDED_SHARE * self._room_bytes(worker) / len(self._senders[worker])

    def _pinned_bytes(self, pipeline: int) -> int:
        """What a log holds for a recorder, besides a running job's latest result, which stays in any case."""
        log = self._logs[pipeline]
        latest_bytes = log.latest_bytes if pipeline in self._view.analyses else 0
        return max(0, log.unrecorded_bytes - latest_bytes) if pipeline in self.followed else 0

    def _make_room(self) -> None:
        """Drops the oldest results of the largest log until all fit. Stopped jobs give way first.

        A log that can give no more is left out of the sum, so one huge result cannot wipe out the others.
        What it holds for a recorder still counts.
        """
        view = self._view
        sizes = {pipeline: log.size_bytes for pipeline, log in self._logs.items()}
        room_bytes, pinned_bytes = self._room_bytes(view.me), 0
        while sum(sizes.values()) + min(pinned_bytes, UNRECORDED_SHARE * room_bytes) > room_bytes:
            stopped = {pipeline: size for pipeline, size in sizes.items() if pipeline not in view.analyses}
            givers = stopped if sum(stopped.values()) > STOPPED_SHARE * room_bytes else sizes
            largest = max(givers, key=givers.__getitem__)
            log, keep_step = self._logs[largest], self._step_to_keep(view.pipelines[largest])
            if log.drop_oldest(min(keep_step, log.recorded) if largest in self.followed else keep_step):
                sizes[largest] = log.size_bytes
            else:
                pinned_bytes += self._pinned_bytes(largest)
                del sizes[largest]

    def _thin_out_latest(self) -> None:
        """Drops even the latest results, oldest first, if those of no declared size take too much.

        Second copies go first, since readers ask the coordinator. One that can only go after its commit costs
        no result of its own step, or of a later one.
        """
        view, undeclared = self._view, []
        for pipeline, analysis in view.analyses.items():
            log = self._logs.get(pipeline)
            if log and log.watermark and log.latest_bytes > analysis.spec.result_bytes + REPORTED_BYTES:
                is_needed = analysis.pipeline.coordinators[0] == view.me or pipeline in self.followed
                undeclared.append((is_needed, log.watermark.step, pipeline, log))
        room_bytes = UNDECLARED_SHARE * (view.workers[view.me].memory_limit_bytes or FOREVER)
        for is_needed, step, pipeline, log in sorted(undeclared)[:-1]:
            counted = (other for needs, at, _, other in undeclared if needs or not is_needed or at > step)
            if sum(other.latest_bytes for other in counted) <= room_bytes:
                return
            committed = self._committed(view.pipelines[pipeline])
            while log.drop_oldest(min(committed, log.recorded) if pipeline in self.followed else committed):
                pass

    def _step_to_keep(self, pipeline: Pipeline) -> int:
        """Running jobs, and the one that stopped last, keep their latest result whatever its size."""
        if pipeline.readers:
            return min(self._first_unread(pipeline), self._committed(pipeline) - 1)
        stopped = [job for job in self._view.placement.jobs if job.state != "running"]
        last = [job for job in stopped if not job.is_peek][-1:]
        if any(other.id == pipeline.id for job in stopped if job not in last for other in job.pipelines):
            return FOREVER
        # Commits go on while the scheduler is away, but it has yet to hear of any steering value among them.
        announced, analyses = self._view.committed.get(pipeline.id), self._view.analyses
        if announced and pipeline.id in analyses and not analyses[pipeline.id].spec.steers:
            return max(announced.step, self._committed(pipeline)) - 1
        return self._committed(pipeline) - 1
