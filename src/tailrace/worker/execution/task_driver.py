"""One analysis on one worker: gives its executor the inputs, and passes on what comes out.

The executor holds nothing that the store does not, so a new one can always take over.
"""

from bisect import bisect_left
from collections import Counter
from collections.abc import Callable, Iterator, Set
from functools import cache, partial
from itertools import zip_longest
from math import ceil
from typing import NamedTuple

from tailrace.protocol.control import clocks, memory
from tailrace.protocol.control.jobs import COORDINATOR, LENDER_ENDED, ResultStatus, Timestamp
from tailrace.protocol.control.placement import PEEK_PRIORITY, Watermark
from tailrace.protocol.control.run_state import RunState
from tailrace.protocol.control.steering import Numbers
from tailrace.protocol.state.fresh_copies import Copies
from tailrace.protocol.state_machine import ENGINE, TICK_S, Link, Machine, Message, Payload
from tailrace.protocol.wire import messages as m
from tailrace.protocol.wire import states, tasks
from tailrace.worker.execution.engines import Engines, ExecutorLink
from tailrace.worker.execution.helpers import HelperManager
from tailrace.worker.ingest.ranks import Ranks
from tailrace.worker.ingest.timestamps import Timestamps
from tailrace.worker.storage.programs import Programs
from tailrace.worker.storage.replicas import Item, Replicas
from tailrace.worker.view import Analysis, View

TRIES = 2
RELOAD_TICKS = 50
"""A program that did not load is tried again after this long, since its module may have been installed."""


class Services(NamedTuple):
    machine: Machine
    replicas: Replicas
    ranks: Ranks
    programs: Programs
    helpers: HelperManager
    timestamps: Timestamps
    tell: Callable[[int, Message, Payload], None]
    """Sends to a worker, which may be this one."""
    engines: Engines


class TaskDriver:
    is_caller = False
    turns = 1
    """Its executor works on one step in this many."""
    _starts_from: Watermark
    """The latest known watermark, whose state version the next step starts from."""
    _first: int | None
    """The analysis' first step, once the run state has it."""
    _held: set[int]
    """The steps that the pipeline leases, or that are on offer to it."""
    _windows: dict[int, list[int]]
    """The steps that have begun, each with its lagged steps."""
    _retained: tasks.Retain
    _pins: bytes
    """Those that the executor was given."""
    _carried: int | None
    """The latest step whose starting state the executor was given."""
    _unchanged: set[int]
    """The partitions whose state after that step the executor still has, just as it is stored."""
    _in_use: dict[int, list[Item | None]]
    """By step: the states that it starts from. The executor reads their blobs in this process' memory."""

    def __init__(self, services: Services, view: View, analysis: Analysis) -> None:
        self._machine, self._replicas, self._ranks = services.machine, services.replicas, services.ranks
        self._programs, self._helpers = services.programs, services.helpers
        self._all_timestamps, self._tell = services.timestamps, services.tell
        self._sit_in(services.engines.executor_for(analysis))
        self.loaded = False
        self.error = ""
        """Why this worker cannot load the program. The scheduler then moves the steps, or has them fail."""
        self.is_unfit = False
        """Whether its latest try to load the program has failed. Unlike `error`, it lasts through a retry."""
        self._loaded_in = 0
        """The latest epoch whose share of the program the executor has loaded."""
        self._reload_at = 0
        self.fetching = False
        """Whether it waits for fragments of the program."""
        self.stuck = False
        self.has_work = True
        """Whether any of the pipeline's partitions is on this worker."""
        self.lacks_data = False
        """Whether something is missing that another worker may yet bring."""
        self._tables: dict[int, Payload] = {}
        """Those that the executor was given. It reads them in this process' memory."""
        self._incoming = states.Incoming()
        self._crashes: Counter[int | None] = Counter()
        self.install(view, analysis)

    def _sit_in(self, executor: ExecutorLink) -> None:
        self.executor, self.seat = executor, executor.take_seat()
        self.link: Link = executor.link
        self._send = partial(executor.send, self.seat)

    def leave(self) -> None:
        """Has the executor forget the pipeline. That ends the process, unless it runs others too."""
        self.executor.leave(self.seat)

    @property
    def is_loading(self) -> bool:
        """An earlier epoch's share proves nothing, since it may have had none of the analyst's code."""
        return (self.is_unfit or self.is_untried) and not self._fails_steps

    @property
    def is_untried(self) -> bool:
        return not self.is_unfit and self._loaded_in != self._view.epoch

    @property
    def refuses_job(self) -> bool:
        """Whether `error` is a reason to refuse the job, if that has yet to start.

        A dict's analyst is there to hear of it. A recipe must serve its runs while any worker can load it.
        """
        if not self.error:
            return False
        recipes = (job for job in self._view.placement.jobs if not job.is_from_analyst)
        is_recipe = any(pipeline.id == self._pipeline.id for job in recipes for pipeline in job.pipelines)
        return self._fails_steps or not is_recipe

    @property
    def _fails_steps(self) -> bool:
        return bool(self.error) and self._pipeline.id in self._view.run_state.unloadable

    @property
    def _run_state(self) -> RunState:
        return self._view.run_state.seen_by(self._pipeline)

    def install(self, view: View, analysis: Analysis) -> None:
        self._view, self.analysis, pipeline = view, analysis, analysis.pipeline
        self._pipeline = pipeline
        reads = analysis.spec.reads
        self._reads = {rank: reads[rank] for rank in view.ranks_of(pipeline) if rank in reads}
        self._timestamps = self._all_timestamps.of(pipeline)
        loan = analysis.spec.loan
        self.state_pipeline = loan.pipeline if loan else pipeline.id
        """The pipeline whose state its steps start from."""
        partitions = loan.partitions if loan else analysis.spec.state_bytes
        own = [*[COORDINATOR] * (view.primary(COORDINATOR, pipeline) == view.me), *view.ranks_of(pipeline)]
        self._state_partitions = [partition for partition in own if partition in partitions]
        self._starts_from = view.pipelines.get(self.state_pipeline, pipeline).resume
        self.tile_bytes: dict[tuple[int, int], int] = {}
        """By rank and tile: the size of the latest that the executor was given, or should have been."""
        self.excess_bytes: dict[tuple[int, int], int] = {}
        """The same for what those take of the room for particles."""
        self.overrunning_s = 0.0
        """For how long in this epoch one executor after another has overrun the deadline."""
        self._first_overran_at: int | None = None
        self.overruns: dict[int, str] = {}
        """The steps that may yet be tried on another machine, each with the reason for failing it here."""
        self._finished: set[int] = set()
        self._values: dict[int, list[Payload]] = {}
        self._load()

    def amend(self, analysis: Analysis) -> None:
        """Another job has come or gone, which changes how many steps this one may have under way."""
        self.analysis, self._pipeline = analysis, analysis.pipeline

    def follow_run_state(self) -> None:
        """Tells the executor which steps it may drop, and begins those that the run state has admitted."""
        run_state, pipeline = self._run_state, self._pipeline
        self._held = set(run_state.steps_of(pipeline.id))
        if self.fetching or (cursor := self._view.cursor(pipeline.id)) is None:
            return
        if self._first is None:
            self._first = cursor.first
            for turn in max(cursor.watermark, pipeline.resume, key=lambda watermark: watermark.step).turns:
                self._send(Timestamp(turn.step, turn.time))
            for timestamp in self._timestamps.values():
                self.on_timestamp(timestamp)
            for item in self._replicas.tiles_for(pipeline.id):
                self.give_tile(item)
        if (pins := run_state.watermark_of(pipeline).imports) != self._pins:
            self._pins = pins
            self._send(tasks.Pins(pins))
        start = max(cursor.watermark.step, pipeline.resume.step)
        used = cursor.leased
        retain = tasks.Retain(start, [step for step in used if step < start][::-1][: pipeline.depth])
        if retain != self._retained:
            self._retained = retain
            self._send(retain)
            self._windows = {step: window for step, window in self._windows.items() if step >= start}
            self._values = {step: values for step, values in self._values.items() if step >= start}
            self._in_use = {step: items for step, items in self._in_use.items() if step >= start}
            self._finished = {step for step in self._finished if step >= start}
        decided = run_state.decided_for(pipeline)
        done = bisect_left(used, start)
        for place, step in enumerate(used[done : done + pipeline.at_once], done):
            if step < decided and step not in self._windows:
                self._windows[step] = used[max(0, place - pipeline.depth) : place][::-1]
                if not self.error and step not in self._finished:
                    self._send(tasks.Begin(step, self._windows[step]))
        self._fail_if_unloadable()
        for step in sorted(self.overruns):
            if step < start:
                del self.overruns[step]
            elif step <= self._view.run_state.overdue.get(pipeline.id, -1):
                self._end(step, "failed", self.overruns.pop(step))
        self.carry()

    def takes(self, copy: m.TileCopy, size_bytes: int) -> bool:
        """Whether the executor is to get this tile, which is for this pipeline. Notes its size if so."""
        key = copy.key
        if self.error or key.partition not in self._reads or not self._uses(key.step):
            return False
        known_bytes = self.tile_bytes.get((key.partition, copy.tile))
        if known_bytes == size_bytes and not key.particle_tile:
            return True
        if (
            known_bytes is None
            and self.analysis.spec.sum_programs
            and copy.counts[key.readers.index(self._pipeline.id)] == 1
        ):
            # The rank may have sent elements in another tile, for the sake of a job that has since gone.
            self.tile_bytes = {tile: n for tile, n in self.tile_bytes.items() if tile[0] != key.partition}
        self.tile_bytes[key.partition, copy.tile] = size_bytes
        if key.particle_tile:
            self.excess_bytes[key.partition, copy.tile] = copy.excess_bytes
        return True

    def give_tile(self, item: Item) -> None:
        """Passes the tile to the executor, if that reads it."""
        copy, key, pipeline = item.copy, item.copy.key, self._pipeline.id
        assert isinstance(copy, m.TileCopy)
        if key.step == self.analysis.static_step and key.partition in self._reads:
            self._send(tasks.Arrived(key.step, key.partition, copy.parts), item.payload)
        elif key.step >= 0 and self.takes(copy, len(item.payload)):
            tiles = copy.counts[key.readers.index(pipeline)]
            self._send(tasks.Arrived(key.step, key.partition, copy.parts, copy.tile, tiles), item.payload)

    def on_timestamp(self, timestamp: Timestamp) -> None:
        """Passes the timestamp to the executor, unless it is another run's or its step is not used."""
        if self._timestamps.get(timestamp.step) is timestamp and self._uses(timestamp.step):
            self._send(timestamp)
            if self.analysis.spec.states.follows_clock:
                self.carry()

    def value(self, step: int, payload: Payload) -> None:
        if step >= self._retained.first and step not in self._finished:
            self._values.setdefault(step, []).append(payload)
            self._send(tasks.Value(self._view.epoch, step, self._view.me), payload)

    def start_from(self, watermark: Watermark) -> None:
        """Takes the coordinator's word on which state the next step starts from."""
        self._starts_from = max(self._starts_from, watermark, key=lambda mark: mark.step)
        self.carry()
        self._report_lost_state()

    def receive(self, message: tasks.Output, payload: Payload) -> None:
        match message:
            case tasks.Loaded():
                self.loaded = self.loaded or not message.error
                if not message.error:
                    self.is_unfit, self._loaded_in = False, message.epoch
                self._break(message.error)
            case states.Blob():
                self._incoming.add(message, payload)
            case _ if message.epoch != self._view.epoch:
                pass
            case tasks.Value():
                routed = m.Routed(self._pipeline.id, message.step, message.worker, message.is_for_caller)
                self._tell(self._view.me, routed, payload)
            case tasks.Carried():
                self._save(message, payload)
            case tasks.ShardMade():
                key = m.Key(m.Kind.SHARD, message.step, message.partition, self._pipeline.id)
                self._replicas.add(
                    m.ShardCopy(key, message.parts, message.time, message.shift),
                    payload,
                    shared=True,
                    fresh=True,
                )
            case tasks.Outcome():
                self._end(
                    message.step,
                    message.status,
                    message.reason,
                    payload,
                    message.numbers,
                    message.is_behind,
                    message.reads,
                    message.imports,
                    message.copies,
                )
            case tasks.Finished():
                if not self.is_caller:  # It may be asked for another call of the same step.
                    self._finished.add(message.step)
                self._values.pop(message.step, None)
                self._crashes.pop(message.step, None)
                self._crashes.pop(None, None)
                self.overrunning_s, self._first_overran_at = 0.0, None

    def died(self, death: m.Died) -> None:
        """Handles the executor's death. A step gets a second try, in case the cause lay elsewhere."""
        if death.step is not None and death.has_overrun:
            if self._first_overran_at is None:
                self._first_overran_at = self._machine.ticks
            self.overrunning_s = (self._machine.ticks - self._first_overran_at) * TICK_S
        self._crashes[death.step] += 1
        between_tasks = death.step is None and self.loaded
        if not death.has_overrun and self._crashes[death.step] < TRIES + between_tasks:
            return
        del self._crashes[death.step]
        if not self.loaded:
            self._break(f"loading the analysis {death.cause}")
            return
        # An executor that keeps dying between tasks cannot take its inputs, so the earliest step fails.
        reached = self._run_state.schedule.reached
        open_steps = [step for step in self._windows if step < reached and step not in self._finished]
        for step in open_steps[:1] if death.step is None else [death.step]:
            self._values.pop(step, None)
            if death.has_overrun and self._may_move(step):
                self.overruns[step] = f"the analysis {death.cause}"
                self._finished.add(step)
            else:
                self._end(step, "failed", f"the analysis {death.cause}")

    def _may_move(self, step: int) -> bool:
        view = self._view
        is_decided = step <= view.run_state.overdue.get(self._pipeline.id, -1)
        has_choice = len({member.machine for member in view.placement.members}) > 1
        return has_choice and not is_decided and self.analysis.priority != PEEK_PRIORITY

    def restart(self) -> None:
        """Goes on apart, in a new executor."""
        self.leave()
        self._sit_in(ExecutorLink(self._machine, is_engine=False))
        self.stuck = False
        self._load()

    def load_if_due(self) -> None:
        """Goes on with a program whose fragments were missing, or that failed to load. Runs on each tick."""
        if self.error and self._machine.ticks >= self._reload_at:
            self.error, self.loaded = "", False
            self.restart()
        elif self.fetching:
            self._load()

    def report_losses(self, can_all_supply: Callable[[int], bool]) -> None:
        """Ends each step for which an input will never come, up to the first that it can still work on.

        Steps are settled in order, so a later loss holds nothing up until then.
        """
        self.lacks_data, reached, why_missing = False, self._run_state.schedule.reached, None
        for step in sorted(step for step in self._windows if step < reached):
            reason = ""
            if self._pipeline.draining or not all(map(can_all_supply, [step, *self._windows[step]])):
                why_missing = why_missing or self._loss_finder()
                reason = next(filter(None, map(why_missing, self._inputs(step))), "")
            if reason:
                self._end(step, "lost", reason)
            elif step not in self._finished:
                break
        self._report_lost_state()

    def _loss_finder(self) -> Callable[[m.Key], str]:
        pieces = cache(partial(self._replicas.pieces_coming, self._pipeline.id))
        return cache(partial(self._why_missing, pieces))

    def _report_lost_state(self) -> None:
        run_state, due = self._run_state, self._due()
        if (
            due is not None
            and due != self._carried
            and not self._helpers.is_resuming(self.state_pipeline)
            and due < run_state.schedule.reached
            and not all(map(self._replicas.is_coming, self._states(due)))
            and self._is_lost()
        ):
            reason = "no copy is left of the carried state, which starts again after this step"
            self._tell(
                self._view.me,
                m.StepEnded(self._pipeline.id, due, "lost", reason, restart=True),
                b"",
            )

    def _why_missing(self, pieces: Callable[[int], Set[int]], key: m.Key) -> str:
        """Why an input will never come. Empty if it is here, or may yet come."""
        reason = f"no copy is left of rank {key.partition}'s data for the step"
        if not (draining := self._pipeline.draining):
            if self._ranks.never_put(key.partition, key.step):
                reason = f"rank {key.partition} closed before it put the step"
            elif not self._ranks.cannot_supply(key.partition, key.step):
                return ""
        if draining and key.kind is m.Kind.TIMESTAMP:
            is_coming = key.step in self._timestamps
        elif key.kind is m.Kind.PIECE and key.step >= 0:
            is_coming = key.partition in pieces(key.step)
        else:
            is_coming = self._replicas.is_coming(key)
        return reason if not is_coming and self._is_lost(key) else ""

    def _is_lost(self, key: m.Key | None = None) -> bool:
        """Whether no other worker can have this missing input, or else a missing state. Sets `lacks_data`."""
        run_state = self._run_state
        is_lost = run_state.complete
        if key and not (is_lost or self._pipeline.draining):
            is_lost = key.step >= run_state.rerouted or self._ranks.never_put(key.partition, key.step)
        self.lacks_data |= not is_lost
        return is_lost

    def _inputs(self, step: int) -> Iterator[m.Key]:
        layouts, spec, window = (
            self._view.run_of(self._pipeline).layouts,
            self.analysis.spec,
            self._windows[step],
        )
        timed, steps = (
            [step, *(window[lag - 1] for lag in lags if lag <= len(window))]
            for lags in (spec.time_lags, spec.piece_lags)
        )
        if self._view.me == self._view.primary(0, self._pipeline):
            yield from (m.Key(m.Kind.TIMESTAMP, step, 0) for step in timed)
        if step in self._finished and step not in self.overruns:  # It needs none of its pieces any more.
            return
        for rank, reads in self._reads.items():
            static = {layouts[read.array].static for read in reads}
            if False in static:
                yield from (m.Key(m.Kind.PIECE, step, rank) for step in steps)
            if True in static:
                yield m.Key(m.Kind.PIECE, self.analysis.static_step, rank)

    def _load(self) -> None:
        """Sends the program to the executor, and then everything that it needs for the steps in progress."""
        view, analysis = self._view, self.analysis
        self._first, self._windows = None, {}
        self._retained, self._pins = tasks.Retain(0, []), b""
        self._carried, self._unchanged, self._in_use = None, set(), {}
        if not self.error:
            share = self._programs.share_of(analysis)
            self.fetching = share is None
            if share is None:
                return
            program, tables = share
            for number, contents in tables.items():
                self._send(tasks.ProgramTable(number), self._tables.setdefault(number, contents))
            in_turn, ranks = (
                view.placement.primaries_in_turn(self._pipeline.ranks),
                view.run_of(self._pipeline).size,
            )
            primaries = [
                *(in_turn * ceil(ranks / len(in_turn)))[:ranks],
                view.primary(COORDINATOR, self._pipeline),
            ]
            # Every worker's executors may send what they make to one and the same coordinator.
            shares = memory.divide(view.workers[primaries[COORDINATOR]].memory_limit_bytes)
            spare_bytes = shares.result_bytes // (len(view.placement.members) * max(1, len(view.analyses)))
            load = tasks.Load(
                view.epoch,
                view.me,
                primaries,
                analysis.static_step,
                analysis.spec.result_bytes,
                spare_bytes,
                b"" if analysis.spec.program.is_built_in else analysis.spec.states.observed_tasks,
                view.placement.callers(self._pipeline),
                self.is_caller,
                ENGINE if self.executor.is_engine else analysis.spec.name,
                self._pipeline.id,
            )
            self._send(load, program)
        for step, values in self._values.items():
            for payload in values:
                self._send(tasks.Value(view.epoch, step, view.me), payload)
        self.follow_run_state()

    def _break(self, error: str) -> None:
        """Stops the executor after an error in loading."""
        if error and not self.error:
            self.error = f"worker {self._view.workers[self._view.me].name} cannot load it: {error}"
            self._reload_at = self._machine.ticks + RELOAD_TICKS
            self.leave()
            self.is_unfit = True
            self._fail_if_unloadable()

    def _fail_if_unloadable(self) -> None:
        if self._fails_steps:
            for step in sorted(self._windows.keys() - self._finished):
                self._end(step, "failed", self.error)

    def _uses(self, step: int) -> bool:
        return self._first is not None and step in self._held

    def _due(self) -> int | None:
        """Returns the next step whose starting state is known.

        That news comes down the relay tree or in the coordinator's `NextState`, whichever arrives first.
        """
        cursor = self._view.cursor(self._pipeline.id)
        if cursor and cursor.watermark.step > self._starts_from.step:
            self._starts_from = cursor.watermark
        return min((step for step in self._windows if step >= self._starts_from.step), default=None)

    def _starting_state(self, step: int) -> tuple[int | None, list[int]]:
        timestamp = self._timestamps.get(step)
        past = self._view.pipelines.get(self.state_pipeline, self._pipeline).past
        return clocks.starting_state(self._starts_from, past, self.analysis.spec.states, timestamp)

    def _states(self, step: int) -> list[m.Key]:
        state_version, _ = self._starting_state(step)
        return (
            []
            if state_version is None
            else [
                m.Key(m.Kind.STATE, state_version, partition, self.state_pipeline)
                for partition in self._state_partitions
            ]
        )

    def carry(self) -> None:
        """Gives the executor the state that the next step starts from, once all of it is here."""
        step = self._due() if self._state_partitions else None
        if step is None or step == self._carried or step in self._finished:
            return
        if self.analysis.spec.states.follows_clock and step not in self._timestamps:
            return
        if all(map(self._can_build_on, keys := self._states(step))):
            version, afresh = self._starting_state(step)
            unchanged = self._unchanged if self._carried == version else set()
            self._carried, self._unchanged = step, set()
            self._in_use[step] = [*map(self._replicas.get, keys)]
            given: dict[bool, dict[int, states.PackedState]] = {False: {}, True: {}}
            for partition, item in zip_longest(self._state_partitions, self._in_use[step]):
                again = partition in unchanged
                packed = item.payload if item and not again else b""
                given[again][partition] = states.PackedState(packed, item.blobs if item else {})
            for again, some in given.items():
                listing = partial(tasks.Carry, step, again=again, afresh=afresh)
                for message, payload in states.messages(listing, some, version if again else None):
                    self._send(message, payload)

    def _can_build_on(self, key: m.Key) -> bool:
        """Whether a step may start from this state.

        A state with blobs must be on both of its workers first, because the next state is sent without the
        blobs that the two share.
        """
        item = self._replicas.get(key)
        return item is not None and (not item.blobs or self._replicas.is_replicated(key))

    def _save(self, carried: tasks.Carried, payload: Payload) -> None:
        """A state that builds on an obsolete one is left out. Its step has been settled without it."""
        pipeline, step = self._pipeline.id, carried.step
        # An analyst's code may keep the standby's executor busy for long, and the commit would wait for that.
        recipes = self._incoming.recipes if self.analysis.spec.program.is_built_in else {}
        made = self._incoming.claim(carried.states, payload, partial(self._replicas.blobs_of, pipeline))
        keyed = {m.Key(m.Kind.STATE, step, partition, pipeline): state for partition, state in made.items()}
        if step == self._carried:
            self._unchanged.update(key.partition for key in keyed if not self._replicas.get(key))
        self._replicas.add_fresh_states(keyed, recipes)

    def _end(
        self,
        step: int,
        status: ResultStatus,
        reason: str,
        payload: Payload = b"",
        numbers: Numbers | None = None,
        is_behind: bool = False,
        reads: bytes = b"",
        imports: bytes = b"",
        copies: Copies | None = None,
    ) -> None:
        if not self.has_work:  # No step depends on an executor that is only kept for later.
            return
        if status == "failed":
            self._finished.add(step)
        ended = m.StepEnded(
            self._pipeline.id,
            step,
            status,
            reason,
            numbers=numbers,
            is_behind=is_behind,
            reads=reads,
            imports=imports,
            copies=copies,
        )
        self._tell(self._view.me, ended, payload)


class CallDriver(TaskDriver):
    """The task driver of a caller (see `executor/remote_calls.py`), whose only inputs are requests."""

    is_caller = True

    def _load(self) -> None:
        self._reads, self._state_partitions = {}, []
        self.turns = max(1, len(self._view.placement.callers(self._pipeline)))
        super()._load()


class PeekDriver(TaskDriver):
    """The task driver of a peek that needs the state of a running analysis, its *lender*.

    Each of its steps starts from the very state that the lender starts that step from, and saves none. It
    holds no lease on that state, so the lender never waits. If it comes too late for a step, or has missed
    one that its lags need, it tries the next.
    """

    def _due(self) -> int | None:
        """Returns the step that may start now, and ends the steps whose starting state is gone."""
        lender = self.state_pipeline
        if (cursor := self._view.cursor(lender)) and cursor.watermark.step > self._starts_from.step:
            self._starts_from = cursor.watermark
        for step in sorted(self._windows.keys() - self._finished) if self._state_partitions else ():
            if self._carried is not None and step <= self._carried:
                continue
            if lender not in self._view.analyses or (cursor and step >= cursor.end):
                self._end(step, "failed", LENDER_ENDED)
            elif step < self._starts_from.step:
                self._give_up(step, "the job whose state it needs had moved on")
            elif not cursor or any(other < step for other in cursor.uncommitted(self._starts_from)):
                return None
            elif not self._lags_as_lender(step, cursor.leased):
                self._give_up(step, "it has missed a step that the job whose state it needs was given")
            else:
                return step
        return None

    def _lags_as_lender(self, step: int, leased: list[int]) -> bool:
        """Whether it lags to the lender's steps. Before those that the lender leases, it may miss none."""
        lenders = [earlier for earlier in leased if earlier < step]
        for earlier in self._windows[step]:
            if earlier != (lenders.pop() if lenders else step - self._pipeline.steps.stride):
                return False
            step = earlier
        return True

    def _give_up(self, step: int, reason: str) -> None:
        self._finished.add(step)
        self._tell(self._view.me, m.StepEnded(self._pipeline.id, step, "lost", reason), b"")
