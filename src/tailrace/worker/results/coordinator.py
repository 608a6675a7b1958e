"""The worker that settles an analysis' steps, one after the other, and writes their records.

A step's record is written once its carried state is on two workers, or is sure to reach the standby before
the record does. It is committed, and visible, once the record is on two workers as well.

Records must reach the standby in order, because a new epoch resumes after the last one that it holds.
"""

from bisect import bisect_left
from collections import deque
from math import isfinite

from msgspec.structs import replace

from tailrace.protocol.arrays import shifts
from tailrace.protocol.control import clocks
from tailrace.protocol.control.jobs import COORDINATOR, ResultStatus
from tailrace.protocol.control.placement import (
    FORFEIT,
    NO_COPY_LEFT,
    RESUMED,
    Checkpoint,
    Placement,
    TimeReversal,
    Watermark,
)
from tailrace.protocol.control.run_state import Cursor, RunState
from tailrace.protocol.control.steering import Numbers, Setting
from tailrace.protocol.restarts import first_copies, import_pins, reads
from tailrace.protocol.state import fresh_copies, side_states
from tailrace.protocol.state.captures import CaptureIndex, explain_drops
from tailrace.protocol.state.coverage import Coverage
from tailrace.protocol.state.snapshots import RestoreSource, Times, joined_remarks, wanted_places
from tailrace.protocol.state_machine import Payload
from tailrace.protocol.timeouts import TIMEOUTS
from tailrace.protocol.wire import messages as m
from tailrace.worker.cluster.peers import channel_for
from tailrace.worker.execution.task_driver import Services
from tailrace.worker.results.commit_tree import CommitTree
from tailrace.worker.results.log import ITEM_BYTES
from tailrace.worker.results.store import ResultStore
from tailrace.worker.view import Analysis, View

MOST_TURNS = 16
"""A watermark lists no more than these, since every record carries it."""


def _with_reads(watermark: Watermark, past: RestoreSource, step_reads: bytes) -> Watermark:
    """Adds what the executors have read to the state's reads, with a remark on any that have become data."""
    before = watermark.reads or (past.origin.signature.reads if past.origin else b"")
    after = reads.merged(reads.merged(before, past.signature.reads), step_reads)
    remark = joined_remarks(watermark.remark, reads.remark(before, after))
    return replace(watermark, reads=after, remark=remark)


def _noting_outcome(watermark: Watermark, step: int) -> Watermark:
    """A step that has made no state is listed, for the lags of a job that goes on from the state before."""
    coverage = watermark.coverage
    if watermark.state_version != step:
        return replace(watermark, coverage=coverage.with_failed([step]))
    return replace(watermark, coverage=coverage.with_taken([step])._replace(failed=(), went_back=None))


def _noting_gap(watermark: Watermark, step: int, stride: int) -> Watermark:
    """Has later values name a step that the state lacks, and whose own result may not say so."""
    coverage = watermark.coverage
    if coverage.has_gap_from(step - stride):
        return replace(watermark, coverage=coverage.with_last_gap_up_to(step))
    return replace(watermark, coverage=coverage.without(range(step, step + 1)))


class Coordinator:
    def __init__(
        self, services: Services, results: ResultStore, view: View, analysis: Analysis, tree: CommitTree
    ) -> None:
        self.committed: Watermark | None = None
        self.setting: Setting | None = None
        """Its latest committed steering value, until the run state has that.

        The ADIOS2 engine acts on the first true value, so for its runs no later one replaces that.
        """
        self._steers_engine = bool(view.run and view.run.listener)
        self._steers, self._shards = analysis.spec.steers, analysis.spec.shards
        self.error = ""
        """Why every step fails, if the analysis can no longer run at all."""
        self._services, self._results, self._view = services, results, view
        self._pipeline, self._tree = analysis.pipeline, tree
        self._timestamps = services.timestamps.of(self._pipeline)
        if self._pipeline.draining and not (view.run and view.run.is_steered_by(view.run_of(self._pipeline))):
            self._steers = ""  # It must not steer another start of the simulation.
        self._has_state = bool(analysis.spec.state_bytes)
        self._has_scans = bool(self._has_state and analysis.spec.states.slots)
        self._states, self._fixed_axes = analysis.spec.states, analysis.spec.fixed_axes
        self._follows_clock = self._has_scans and analysis.spec.states.follows_clock
        self._remark = analysis.spec.remark
        self._written = self._pipeline.resume
        self._unsent: deque[tuple[m.Record, Payload]] = deque()
        """The records that are written, and that have yet to be stored and sent to the standby."""
        self._channel = m.PeerChannel.CONTROL
        """The channel that the latest record was sent on."""
        self._outcomes: dict[int, tuple[m.StepEnded, Payload]] = {}
        self._losses: dict[int, m.StepEnded] = {}
        self._judged_in: Placement | None = None
        """The placement by which it last judged its first copies of the analyst's functions."""
        self._held_up_at: int | None = None
        """The tick since which the next result has been waiting for a recorder."""
        self._wanted_places = wanted_places(analysis.spec.state_bytes.total)
        self._unsaved = 0, 0
        """The oldest checkpoint for whose save it has had to wait, and the tick at which that began."""
        self._awaits_saved_state = False
        """Whether its state is lost. It then writes no record, until the next epoch brings a saved state."""

    def receive(self, message: m.StepEnded, payload: Payload) -> None:
        if message.step < self._written.step:
            return
        if message.status != "lost":
            self._outcomes.setdefault(message.step, (message, payload))
        elif message.restart or message.step not in self._losses:
            self._losses[message.step] = message

    @property
    def standing(self) -> tuple[Watermark | None, Setting | None, bool]:
        """What `advance` can change of the worker's progress report."""
        return self.committed, self.setting, self.is_held_up

    @property
    def has_stopped(self) -> bool:
        """Whether its job is cancelled, and every record that it has written is committed."""
        is_committed = self.committed is None or self.committed.step >= self._written.step
        return self._pipeline.id not in self._view.analyses and is_committed

    @property
    def is_recalling(self) -> bool:
        """Whether it awaits a saved state, and the scheduler knows at which step."""
        if not self._awaits_saved_state:
            return False
        return self._view.run_state.watermark_of(self._pipeline).step == self._written.step

    @property
    def is_held_up(self) -> bool:
        """Whether its next result waits until a recorder has written earlier ones."""
        return self._held_up_at is not None

    @property
    def is_stuck(self) -> bool:
        """Whether that wait, or the recorder's silence, has lasted as long as a task that hangs."""
        if self._held_up_at is None:
            return False
        since = min(self._held_up_at, self._results.recorder_heard_at(self._pipeline))
        return self._services.machine.ticks - since >= TIMEOUTS.stuck

    def advance(self) -> None:
        """Writes the records that can now be written, and moves `committed` past those on two workers."""
        cursor = self._view.run_state.cursors.get(self._pipeline.id)
        if cursor is None:
            return
        if self._written.step < cursor.first:
            self._written = cursor.watermark
        while self._pipeline.id in self._view.analyses and self._write_next(cursor):
            pass
        self.committed = self.committed or cursor.watermark
        while self.committed.step < self._written.step:
            self._send_records(self.committed.step)
            # Records may have been dropped that were committed while the scheduler was away.
            oldest = min(self._results.oldest_to_keep(self._pipeline), self._pipeline.resume.step - 1)
            if (found := self._results.visible(self._pipeline, max(self.committed.step, oldest))) is None:
                break
            record = found[0]
            self.committed = record.watermark
            quick, step = self._view.summary_readers, record.watermark.step - 1
            if self._pipeline.id in quick and self._view.readers_of(step) - quick:
                self._services.tell(self._view.me, m.Concluded(self._pipeline.id, step), b"")
            is_stopping = self._steers_engine and self.setting and self.setting.numbers.is_true
            if record.numbers and self._steers and not is_stopping:
                self.setting = Setting(step, self._steers, record.numbers)
        if self.setting and self.setting.step < cursor.watermark.step:
            self.setting = None

    @property
    def _run_state(self) -> RunState:
        return self._view.run_state.seen_by(self._pipeline)

    @property
    def _past(self) -> RestoreSource | None:
        return self._view.pipelines[self._pipeline.id].past

    def _write_next(self, cursor: Cursor) -> bool:
        """Writes the next record if its outcome is known, and returns whether it did."""
        run_state, watermark = self._run_state, self._written
        schedule, end = run_state.schedule, run_state.end_of(self._pipeline)
        if watermark.step >= end or self._pipeline.silent_coordinators or self._view.is_tentative:
            return False
        if self._awaits_saved_state:
            return False
        asked = self._pipeline.steps.between(watermark.step, end)
        if not asked:
            self._write(replace(watermark, step=end), "skipped")
        elif asked[0] in cursor.leased:
            is_own = not self._view.may_be_taken_over(self._pipeline.id, asked[0])
            return is_own and asked[0] not in cursor.provisional and self._settle(asked[0], cursor)
        elif asked[0] < (known := min(schedule.reached, run_state.decided_for(self._pipeline))):
            stop = min(known, end, *cursor.uncommitted(watermark))
            if asked[0] < schedule.unknown_before:
                self._write(replace(watermark, step=min(stop, schedule.unknown_before)), None)
            else:
                reason, until = run_state.why_skipped(asked[0], self._pipeline.id)
                self._write(replace(watermark, step=min(stop, until)), "skipped", reason)
        else:
            return False
        return True

    def _settle(self, step: int, cursor: Cursor) -> bool:
        """Writes an admitted step's record once it has failed, is lost or is replicated, and says if so."""
        state_version, timestamp = self._written.state_version, self._timestamps.get(step)
        time, shift = (timestamp.time, timestamp.shift) if timestamp else (None, ())
        ended, payload = self._outcomes.get(step, (None, b""))
        if ended and shift and (refusal := self._refusal_of(shift)):
            ended, payload = m.StepEnded(self._pipeline.id, step, "failed", refusal), b""
        view, imports = self._view, ended.imports if ended else b""
        pins = import_pins.to_judge_by(
            view.placement, view.run_state, self._pipeline, self._written.imports, imports
        )
        if pins is None:
            return False
        if refusal := import_pins.refusal(pins, imports):
            ended, payload = m.StepEnded(self._pipeline.id, step, "failed", refusal), b""
        unsure = False
        if ended and time is not None and ended.status == "failed":
            if self._follows_clock and self._past and self._past.awaits:  # Its time may have gone back.
                return False
        elif ended and time is not None and self._is_safe(ended, payload):
            if self._past and self._past.awaits:  # Only its origin can say which steps the state covers.
                return False
            state_version = step if self._has_state else None
        elif self.error and step < self._run_state.schedule.reached:
            ended, payload = m.StepEnded(self._pipeline.id, step, "failed", self.error), b""
        elif step in self._losses:
            ended, payload = self._losses[step], b""
            if ended.restart and self._may_recall(step):
                self._awaits_saved_state = True
                return False
            # Coordinators that are gone may have published a value for it, which must not turn into `lost`.
            run_state, forfeited = self._run_state, self._pipeline.forfeited
            unsure_before = max(min(forfeited, run_state.rerouted), run_state.schedule.unknown_before)
            unsure = forfeited > 0 and step < unsure_before
            state_version = None if ended.restart and not unsure else state_version
        else:
            return False
        if self._may_contradict(ended):  # The state takes the step in, but its result is missed.
            unsure, payload = True, b""
            ended = replace(ended, status="lost", reason="")
        capture_index, reason = self._index_capture(ended)
        if self._awaits_recorder(capture_index, self._awaits_save(step, cursor)):
            return False
        for waiting in (self._outcomes, self._losses):
            waiting.pop(step, None)
        watermark = self._noting_checkpoints(replace(self._written, step=step), step)
        if imports:
            pins, varied = import_pins.after_step(pins, ended.imports, ended.status == "ok")
            watermark = replace(watermark, imports=pins)
            reason = "; ".join(filter(None, [reason, varied]))
        if ended.copies:
            known = self._known_copies(cursor, ended.copies)
            copies = fresh_copies.after_step(known, ended.copies, self._pipeline.forfeited)
            watermark = replace(watermark, copies=copies)
        if self._has_scans and state_version == step:
            watermark = self._with_past(watermark)
            if ended.status == "warmup" and self._states.lags_feed_scans:
                watermark = self._noting_warm_up(watermark, ended)
        turn = clocks.reversal(self._written, self._past, timestamp) if self._follows_clock else None
        if turn is not None and state_version == step:
            assert time is not None
            watermark = clocks.after_first_step(watermark, self._states, step, time, turn)
        else:
            if self._follows_clock and (turn is not None or ended.is_behind):
                watermark = clocks.after_failure(watermark, step if turn is None else turn)
            watermark = self._with_state_version(watermark, state_version, time)
        if state_version == step and self._written.since is None and self._must_tell_of_no_place():
            watermark = replace(watermark, remark=joined_remarks(watermark.remark, side_states.NO_PLACE))
        if watermark.state_version is not None:
            watermark = _noting_outcome(watermark, step)
        if unsure and self._has_scans and state_version not in (None, FORFEIT, step):
            watermark = _noting_gap(watermark, step, self._pipeline.steps.stride)
        if self._past and state_version == step:
            watermark = _with_reads(watermark, self._past, ended.reads)
        if ended.status == "ok":
            watermark, reason = watermark.after_value("; ".join(filter(None, [reason, self._remark])))
        watermark = replace(
            watermark, step=step + 1, capture_index=capture_index, turns=self._turns(step, cursor)
        )
        watermark = self._noting_checkpoints(watermark, step)
        status = None if unsure else ended.status
        self._write(watermark, status, reason, time, payload, ended.numbers if self._steers else None, shift)
        self._services.tell(self._view.me, m.NextState(self._pipeline.id, self._written), b"")
        return True

    def _may_contradict(self, ended: m.StepEnded) -> bool:
        """Whether lost coordinators may have published the step, from a fuller state than this one."""
        pipeline, first = self._pipeline, self._pipeline.forfeited_from
        if ended.step >= min(pipeline.forfeited, self._run_state.rerouted):
            return False
        if self._past is None or not self._view.directory_of(pipeline):
            return False
        if not self._has_scans:
            return ended.status == "warmup"
        state = self._with_past(self._written)
        is_afresh = state.since is None or state.since >= first
        return is_afresh or state.coverage.has_gap_from(first - pipeline.steps.stride)

    def _may_recall(self, step: int) -> bool:
        """Whether a saved state could take the place of the lost one. A damaged file is not tried again.

        The steps that an earlier scheduler may have decided pass first, since it may have had those saved.
        """
        past = self._past
        if past is None or step < self._run_state.schedule.unknown_before:
            return False
        is_from_file = self._written.state_version == RESUMED and past.origin and not past.origin.held
        return bool(self._view.directory_of(self._pipeline)) and not is_from_file

    def _known_copies(self, cursor: Cursor, behind_step: fresh_copies.Copies) -> fresh_copies.Copies:
        """Those before the step. An earlier job may still be at work, so a doubt is weighed again."""
        placement, known = self._view.placement, self._written.copies
        is_open = known and known.is_in_doubt and not known.was_announced and known.since == known.first_step
        if known and not (is_open and placement is not self._judged_in):
            return known
        self._judged_in = placement
        return first_copies.judged(placement, self._pipeline, cursor.first, known or behind_step)

    def _turns(self, step: int, cursor: Cursor) -> tuple[TimeReversal, ...]:
        """The watermark's turns after the step, which ends the lease of the earliest step that it lags to."""
        turns, depth, timestamps = self._written.turns, self._pipeline.depth, self._timestamps
        if not depth:
            return ()
        place = bisect_left(cursor.leased, step)
        before, now = timestamps.get(cursor.leased[place - 1]) if place else None, timestamps.get(step)
        if before and now and now.time < before.time:
            turns = (*turns, TimeReversal(before.step, before.time, now.time))[-MOST_TURNS:]
        if not turns:
            return ()
        lagged = cursor.leased[max(0, place + 1 - depth) : place + 1]
        times = {timestamps[step].time for step in lagged if step in timestamps}
        return tuple(turn for turn in turns if turn.next_time in times)

    def _awaits_save(self, step: int, cursor: Cursor) -> bool:
        """Whether the step could cost the state of a wanted checkpoint.

        A save that takes as long as a hang is no longer waited for, so a failing disk suspends nothing.
        """
        if len(cursor.wanted) <= self._wanted_places or step not in self._timestamps:
            return False
        marks = [mark.step for mark in self._written.checkpoints]
        marks += [n + 1 for n in self._timestamps[step].checkpoints if max(marks, default=0) <= n <= step]
        older = marks[: -self._view.pipelines[self._pipeline.id].checkpoint_places]
        if len(unsaved := [mark for mark in older if mark in cursor.wanted]) <= self._wanted_places:
            return False
        ticks = self._services.machine.ticks
        if self._unsaved[0] != unsaved[0]:
            self._unsaved = unsaved[0], ticks
        return ticks - min(self._unsaved[1], self._results.recorder_heard_at(self._pipeline)) < TIMEOUTS.stuck

    def _awaits_recorder(self, capture_index: CaptureIndex | None, awaits_save: bool) -> bool:
        """Whether the step's result has to wait, given the capture index after it. Notes since when."""
        before = (self._written.capture_index or CaptureIndex()).events
        kept = {event.step for event in (capture_index or CaptureIndex()).events}
        displaced = [event for event in before if event.step not in kept]
        unsent_bytes = sum(ITEM_BYTES + len(value) for _, value in self._unsent)
        if not (awaits_save or self._results.awaits_recorder(self._pipeline, unsent_bytes, displaced)):
            self._held_up_at = None
        elif self._held_up_at is None:
            self._held_up_at = self._services.machine.ticks
        return self.is_held_up

    def _with_past(self, watermark: Watermark) -> Watermark:
        """Takes over what is known of the origin, when the first step makes a state of it."""
        if (past := self._past) is None or watermark.since is not None:
            return watermark
        watermark = replace(watermark, remark=watermark.remark or past.remark)
        if past.origin is None or watermark.state_version != RESUMED:
            return watermark
        times = Times(past.origin.times.first, watermark.times.last)
        return replace(
            watermark, since=past.origin.since, times=times, coverage=past.covering(watermark.coverage)
        )

    def _must_tell_of_no_place(self) -> bool:
        """A state that comes from an earlier leg has said so already."""
        pipeline = self._view.pipelines[self._pipeline.id]
        origin, run = pipeline.past and pipeline.past.origin, self._view.placement.job_with(pipeline).run
        return pipeline.lacks_place and not (origin and origin.run.is_other_leg(run))

    def _noting_warm_up(self, watermark: Watermark, ended: m.StepEnded) -> Watermark:
        """Leaves the step out, if the scans' lags have lost their past and are filling up again.

        That happens after a gap. If it happens for another cause, the first such step has that as its reason.
        """
        coverage, latest, past = watermark.coverage, watermark.state_version, self._past
        if latest == RESUMED and past and past.origin:
            latest = past.origin.state_version
        if latest is not None and coverage.has_gap_from(latest):
            coverage = coverage.with_last_gap_up_to(ended.step)
        elif ended.reason:
            coverage = coverage.without(range(ended.step, ended.step + 1))
        return replace(watermark, coverage=coverage)

    def _with_state_version(
        self, watermark: Watermark, state_version: int | None, time: float | None
    ) -> Watermark:
        """Gives the watermark another state version, and notes which steps that state covers."""
        if not self._has_scans or state_version == watermark.state_version:
            return replace(watermark, state_version=state_version)
        watermark = replace(watermark, state_version=state_version)
        if state_version is None:
            return replace(watermark, since=None, remark=NO_COPY_LEFT, times=Times(), coverage=Coverage())
        time = time if time is not None and isfinite(time) else None
        if watermark.since is None:
            return replace(watermark, since=state_version, times=Times(time, time))
        return replace(watermark, times=Times(watermark.times.first, time))

    def _is_safe(self, ended: m.StepEnded, value: Payload) -> bool:
        """Whether all that the step has made will be on two workers by the time that its record is.

        The coordinator's own state goes to the same standby as the record. Waiting for it to be confirmed
        would add a round trip to every step, and steps with state cannot overlap.
        A step has shards only if its outcome has numbers.
        """
        own = m.Key(m.Kind.STATE, ended.step, COORDINATOR, self._pipeline.id)
        ahead = [COORDINATOR] if self._services.replicas.goes_ahead_of(own, value) else []
        are_shards_safe = not ended.numbers or self._tree.is_saved(ended.step, m.Kind.SHARD)
        return are_shards_safe and self._tree.is_saved(ended.step, m.Kind.STATE, ahead)

    def _index_capture(self, ended: m.StepEnded) -> tuple[CaptureIndex | None, str]:
        """The capture index after the step, and the reason for the step's record."""
        capture_index, room = self._written.capture_index, self._pipeline.room
        if not (self._shards and room and ended.numbers):
            return capture_index, ended.reason
        is_true = any(ended.numbers.data) if ended.status == "ok" else None
        before = capture_index or CaptureIndex()
        capture_index = before.advanced(ended.step, is_true, self._shards)
        if not before.events:
            capture_index = capture_index.displacing(room)
        capture_index = capture_index.within(room.quota, room.events)
        # A stream drops only what has been read, which needs no explanation.
        event = None if self._pipeline.readers else capture_index.event_at(ended.step)
        return capture_index, explain_drops(event, room) if event else ended.reason

    def _noting_checkpoints(self, watermark: Watermark, step: int) -> Watermark:
        """Records the watermark's state for each checkpoint at which it is current.

        The step's timestamp lists the checkpoints.
        """
        places = self._view.pipelines[self._pipeline.id].checkpoint_places
        state_version, noted = watermark.state_version, watermark.checkpoints
        if not places or state_version is None or state_version == FORFEIT:
            return watermark
        first = max(state_version, noted[-1].step if noted else 0)
        named = self._timestamps[step].checkpoints if step in self._timestamps else ()
        state = watermark.since, watermark.remark, watermark.times, watermark.reads, watermark.coverage
        marked = [
            Checkpoint(step + 1, state_version, *state) for step in named if first <= step < watermark.step
        ]
        if not marked and len(noted) <= places:
            return watermark
        marks, wanted = (*noted, *marked), self._run_state.cursors[self._pipeline.id].wanted
        older = [mark for mark in marks[:-places] if mark.step in wanted][: self._wanted_places]
        return replace(watermark, checkpoints=(*older, *marks[-places:]))

    def _refusal_of(self, shift: shifts.Shift) -> str:
        layouts = self._view.run_of(self._pipeline).layouts.values()
        return shifts.misnamed(layouts, shift) or shifts.refusal(self._fixed_axes, shift)

    def _write(
        self,
        watermark: Watermark,
        status: ResultStatus | None,
        reason: str = "",
        time: float | None = None,
        value: Payload = b"",
        numbers: Numbers | None = None,
        shift: shifts.Shift = (),
    ) -> None:
        start, self._written = self._written.step, watermark
        oldest, recorded = (
            self._results.oldest_to_keep(self._pipeline),
            self._results.recorded(self._pipeline),
        )
        record = m.Record(start, watermark, status, reason, time, oldest, numbers, recorded, shift)
        self._unsent.append((record, value))

    def _send_records(self, committed: int) -> None:
        """A record for another link could overtake those before it, so it waits until they are committed."""
        while self._unsent:
            record, value = self._unsent[0]
            if channel_for(value) is not self._channel and committed < record.start:
                return
            self._unsent.popleft()
            self._channel = channel_for(value)
            key = m.Key(m.Kind.RESULT, record.start, COORDINATOR, self._pipeline.id)
            self._services.replicas.add(m.ResultCopy(key, record), value, shared=True, fresh=True)
