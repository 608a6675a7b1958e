"""Runs the tasks of one analysis on one worker, for several steps at once, with no I/O.

`Load` installs the tasks of the partitions that this worker is the primary of. Each step then has a
countdown for each task: of its inputs, and of the one arrival (a piece, a timestamp or a carry) that it may
need. Ready tasks run last in, first out, so one piece's intermediate values are gone before the next
piece is begun. A piece that can be read in place needs no turn of its own: its view is made on arrival.
Nor does a task that is one native pass over such views, which waits for a scan (see `engine.scan`).
Native code does the counting and makes those views (see `engine.flow`).
"""

from collections import Counter
from collections.abc import Callable, Sequence
from contextlib import nullcontext, suppress
from copy import deepcopy
from dataclasses import dataclass, field, replace
from functools import partial
from itertools import count
from operator import attrgetter
from typing import Any, Literal, Protocol, TypeAlias, cast

import numpy as np

from tailrace.executor import failures, nested, outcomes, packing, pieces, program, remote_calls
from tailrace.executor.copies.opened import Opened
from tailrace.executor.engine import _flow, scan
from tailrace.executor.engine.flow import Tables, ViewRule, Wiring
from tailrace.executor.engine.landings import Starts
from tailrace.executor.engine.translating import CodeOrders
from tailrace.executor.kernels import intervals
from tailrace.executor.kernels.elementwise import same
from tailrace.executor.kernels.reducers import contiguous
from tailrace.executor.kernels.scanning import Pending, Scannable
from tailrace.executor.kernels.summaries import Summed
from tailrace.executor.own_code import noise
from tailrace.executor.own_code.changes import CopyWatcher
from tailrace.executor.program import (
    ABSENT,
    ALWAYS,
    CALL,
    PADDED_STEPS,
    PIECE,
    PUBLISH,
    RECALL,
    REMARK,
    SAVE,
    SHARD,
    STEPS,
    TIMESTAMP,
)
from tailrace.executor.reads.imports import ImportChangedError, ImportReads
from tailrace.executor.reads.watcher import TaskReads
from tailrace.protocol.arrays.shifts import Shift
from tailrace.protocol.control import steering
from tailrace.protocol.control.jobs import COORDINATOR, Part, Timestamp
from tailrace.protocol.restarts import import_pins
from tailrace.protocol.state import fresh_copies
from tailrace.protocol.state_machine import Payload
from tailrace.protocol.wire import states as wire_states
from tailrace.protocol.wire.states import PackedState
from tailrace.protocol.wire.tasks import (
    Arrived,
    Begin,
    Carried,
    Carry,
    Finished,
    Input,
    Load,
    Loaded,
    Outcome,
    Output,
    Pins,
    ProgramTable,
    Retain,
    ShardMade,
    Value,
)
from tailrace.simd.compiler import Uncompiled, only_known_code
from tailrace.simd.loops import Nest

BATCH_TASKS = 128
BATCH_BYTES = 4 << 20
"""One call of `work` stops at either limit, so that its caller soon hears of earlier steps' inputs."""
LEAST_IN_PLACE = 0.75
"""A task waits for a scan only if this share of its inputs' bytes lies in the store's memory."""
RIM_BYTES = 64 << 10
"""What a neighbour reads of a piece is copied as it arrives, if it is no larger."""
KEPT_VALUE_BYTES = 16 << 10
"""No plan counts the values that are kept from step to step, so they must be small."""
UNPLANNED_BYTES = 4 << 20
"""Later steps wait while uncommitted ones have emitted this much that no plan has made room for.

That is what their results, and their values for other workers, take beyond the compiler's estimates.
The limit is `Load.spare_bytes` if that is more.
"""

UNSENT_STATE_BYTES = 32 << 20
"""New states leave together once all ranks' are made, or have this size. Their copying can then begin."""

EARLIER_TIMES = 16
"""The times of this many steps are remembered beyond the lease, by which a derivative knows a stray one."""

SPENT = -1
"""Among the values for another worker, in the place of a task's number: the step's `spent_ticks`."""
READS = -2
"""Likewise: what the observed tasks have read so far. So it all comes to the executor that publishes."""
REQUEST = -3
"""Likewise: the number and the inputs of a task that a caller is to run. See `remote_calls`."""
IMPORTS = -4
"""Likewise: what the imports behind those values have read. See `protocol.restarts.import_pins`."""
COPIES = -5
"""Likewise: the copies of functions behind those values. See `protocol.state.fresh_copies`."""
LEAST_SPENT_TICKS = 0.1
"""Less is not worth sending."""

Emitted: TypeAlias = list[tuple[Output, Payload]]
_Arrival: TypeAlias = tuple[int, int]
"""PIECE, TIMESTAMP or RECALL, and a step. One of those comes for each rank, for 0, or for each partition."""
_Need: TypeAlias = tuple[int, int | None]
"""The same, with a lag in place of the step. That of a static piece is None."""


class Stopwatch(Protocol):
    """Times the step that is being worked on, for its deadline."""

    def count_from(self, spent_ticks: float) -> None: ...

    def exact_ticks(self) -> float: ...


@dataclass(slots=True)
class _Task:
    number: int
    slot: int
    partition: int
    kind: int
    details: tuple[Any, ...]
    inputs: tuple[int, ...]
    """Their slots."""
    nbytes: int
    """The estimated size of its value, and of the pieces that it reads."""
    leaves_partition: bool
    workers: set[int]
    is_observed: bool
    function: Callable[..., Any] | None = None
    """What it calls with its inputs alone, as long as that may be a pass for a scan."""
    binding: scan.Binding | None = None
    waits_for_scan: bool = False
    is_light: bool = False
    """Whether it takes no time, whatever its size."""
    need: _Need | None = None
    static_value: Any = None
    """Of a pass over static pieces alone, which gives the same on every step."""


@dataclass(slots=True)
class _Recipients:
    """The tasks that need the same arrival, and what `_flow.supply` does for them."""

    tasks: list[_Task]
    rules: list[tuple[Any, ...]] = field(default_factory=list)
    parts: pieces.PartIndex | None = None
    """Those of the pieces for which the rules hold."""
    others: Sequence[_Task] = ()
    """The tasks that have no rule, since they read a summary, a sum or a column."""


@dataclass(slots=True)
class _Step:
    number: int
    tables: Tables
    counts: memoryview
    ready: list[_Task]
    state_uses: dict[int, int]
    passes: scan.Passes[_Task]
    window: list[int] | None = None
    inbox: list[Payload] = field(default_factory=list)
    awaited: int = 0
    """How many pieces it still waits for."""
    received: set[int] = field(default_factory=set)
    outbox: dict[int, dict[int, Any]] = field(default_factory=dict)
    estimates: dict[int, int] = field(default_factory=dict)
    """By worker: the estimated size of the values in `outbox`."""
    has_handout: bool = False
    """Whether `outbox` has a value of the coordinator's, without which other workers may be idle."""
    states: dict[int, dict[int, Any]] = field(default_factory=dict)
    opened: dict[int, PackedState] = field(default_factory=dict)
    """By partition: the packed state that it started from, until the new state is packed."""
    unsent: dict[int, PackedState] = field(default_factory=dict)
    """By partition: the new states that wait for the others."""
    recipes: dict[int, dict[wire_states.BlobId, wire_states.Recipe]] = field(default_factory=dict)
    unsent_bytes: int = 0
    saved_ranks: int = 0
    calls: remote_calls.RemoteCalls = field(default_factory=remote_calls.RemoteCalls)
    called: set[int] = field(default_factory=set)
    """The numbers of those tasks in `Runner._in_order` that have run."""
    held_back: list[_Task] = field(default_factory=list)
    """Those that have their inputs, and wait for their call of an earlier step."""
    remark: str = ""
    imports: bytes = b""
    """What the imports of the executors that have worked on it so far have read."""
    copies: fresh_copies.Copies | None = None
    """Those that other executors have called for it."""
    spent_ticks: float = 0
    """The longest chain of work that has led to here, on any workers. Waiting for inputs does not count."""

    @property
    def unfinished(self) -> int:
        return self.counts[0]

    @unfinished.setter
    def unfinished(self, tasks: int) -> None:
        self.counts[0] = tasks

    @property
    def is_outbox_due(self) -> bool:
        """Values wait until no task is ready, so that they share one message to each worker.

        The coordinator's leave before any rank's task runs, or the other workers would start only once this
        one had finished.
        """
        if self.ready:
            return self.has_handout and self.ready[-1].partition != COORDINATOR
        return self.has_handout or not self.passes.waiting

    @property
    def needs_turn(self) -> bool:
        return bool(self.ready or self.inbox or not self.unfinished or (self.outbox and self.is_outbox_due))


class Runner:
    def __init__(
        self,
        stopwatch: Stopwatch | None = None,
        imports: ImportReads | None = None,
        orders: CodeOrders | None = None,
    ) -> None:
        """With `orders`, it has no work while a kernel for a scan is being compiled, in place of waiting."""
        self._orders, self._ordered = orders, cast(Nest | None, None)
        self._stopwatch, self._reads = stopwatch, TaskReads()
        self.imports = imports or ImportReads()
        self._reloader, self._bindings = program.Reloader(), scan.Bindings()
        self._emitted: Emitted = []
        self._tables: dict[int, Payload] = {}
        self._times: dict[int, float] = {}
        """By step. Unlike the arrivals, they outlast an epoch and go back beyond the lease."""
        self._forget_tasks()
        self._forget_steps(Load(-1, -1, [], -1))

    def receive(self, message: Input, payload: Payload = b"") -> None:
        """The payload of a `Carry` or a `Value` is the runner's to keep, and to overwrite if it can."""
        match message:
            case Arrived():
                self._add_tile(message, payload)
            case Timestamp(step, time):
                self._times[step] = time
                self._arrive((TIMESTAMP, step), 0, message)
            case wire_states.Blob():
                self._incoming.add(message, payload)
            case Carry():
                self._take_states(message, payload)
            case Value(epoch, step):
                if epoch == self._load.epoch and (running := self._step(step)):
                    running.inbox.append(payload)
                    self._wake(running)
            case Begin(step, window) if not self._load.is_caller:
                if (running := self._step(step)) and running.window is None:
                    self._begin(running, window)
            case Retain(first, lagged):
                self._retain(first, lagged)
            case Pins(imports):
                self.imports.pins = imports
            case ProgramTable(number):
                self._tables[number] = payload
            case Load():
                self._take_load(message, payload)

    def take(self) -> Emitted:
        emitted, self._emitted = self._emitted, []
        return emitted

    @property
    def is_overdrawn(self) -> bool:
        """Whether uncommitted steps have emitted more than any plan has made room for."""
        return self._unplanned_bytes > max(UNPLANNED_BYTES, self._load.spare_bytes)

    def next_step(self) -> int | None:
        """The step that `work` would run tasks of."""
        if self._ordered and self._orders and self._ordered in self._orders.pending:
            return None
        step, self._ordered = min(self._runnable, default=None), None
        if step is not None and self.is_overdrawn and step > min(self._unplanned):
            return None
        return step

    def work(self, out_of_time: Callable[[], bool] = lambda: False) -> Emitted:
        """Runs a small batch of one step's tasks, and a scan of its own. Returns what to emit."""
        if (number := self.next_step()) is not None:
            self.take_turn(number, out_of_time)
            if passes := self.passes(number):
                scan.run([passes])
                self.take_scanned(number)
        return self.take()

    def passes(self, number: int) -> scan.Passes[_Task] | None:
        """Those of the step, if any wait for a scan. `take_scanned` must follow that."""
        step = self._steps.get(number)
        return step.passes if step and step.passes.waiting else None

    def has_passes(self, passes: scan.Passes[_Task]) -> bool:
        return passes.step in self._steps and self._steps[passes.step].passes is passes

    def awaited(self) -> int | None:
        """How many pieces the earliest step with work to do still waits for, if there is such a step."""
        return self._steps[min(self._runnable)].awaited if self._runnable else None

    def spent_ticks(self, number: int) -> float:
        return self._steps[number].spent_ticks

    def head_starts(self, tile: Arrived, tiles: int, payload: Payload) -> Starts:
        """The passes that lack only this tile, which has yet to arrive.

        Python reads a pass' single numbers before it begins, so none of those may lie in the tile.
        """
        arrival, index, starts = (PIECE, tile.step), self._parts.get(tile.rank), Starts()
        if tile.rank in self._arrivals.get(arrival, ()):
            return starts
        others = self._tiles.get(arrival, {}).get(tile.rank, {})
        held = sorted((others | {tile.tile: (tile.parts, payload)}).items())
        if len(held) < tiles or not index or index.tiles != [parts for _, (parts, _) in held]:
            return starts
        payloads = [data for _, (_, data) in held]
        for number, by_rank in self._waiting.get(arrival, ()):
            if (step := self._steps.get(number)) is None or (recipients := by_rank.get(tile.rank)) is None:
                continue
            views = {task.slot: task.details[0].view(index, payloads) for task in recipients.tasks}
            for user in [user for slot in views for user in self._users(slot)]:
                if user.function is contiguous and user.slot in self._in_place:
                    views[user.slot] = views[user.inputs[0]]
            users = {user.slot: user for slot in views for user in self._users(slot)}
            for user in users.values():
                inputs = [views[slot] if slot in views else step.tables.values[slot] for slot in user.inputs]
                if (
                    user.binding
                    and user.waits_for_scan
                    and not any(user.inputs[place] in views for place in user.binding.singles)
                    and (start := step.passes.head_start(user, user.binding, inputs))
                ):
                    starts.append((step.passes, start))
        return starts

    def take_scanned(self, number: int, spent_ticks: float = 0) -> None:
        step = self._steps[number]
        step.spent_ticks += spent_ticks
        for task, value in step.passes.done:
            if value is scan.REDO:
                step.ready.append(replace(task, function=None, binding=None))
                continue
            if task.inputs:  # A pending value's task has taken them.
                _flow.take_inputs(step.tables, task.slot)
                if self._static.issuperset(task.inputs) and _is_small(value):
                    task.static_value = value.copy("K")
                    stays = not task.workers and value.flags.forc
                    self._wiring.rules[task.slot] = task.static_value if stays else None
            self._hand_on(step, task, value)
        step.passes.done, step.passes.spent_ns = [], 0
        if not (step.needs_turn or step.passes.waiting):
            self._runnable.remove(number)

    def needs_turn(self, number: int) -> bool:
        return self._steps[number].needs_turn

    def take_turn(self, number: int, out_of_time: Callable[[], bool]) -> None:
        """Runs a small batch of the step's tasks. `out_of_time` is asked after each, and ends it early."""
        step = self._steps[number]
        try:
            with np.errstate(all="ignore"), noise.in_step(number):
                self._advance(step, out_of_time)
        except ImportChangedError as error:
            self._emit(Outcome(self._load.epoch, number, "failed", str(error), imports=step.imports))
            step.unfinished = 0
        except (Exception, SystemExit) as error:
            is_behind = isinstance(error, failures.ClockError)
            reason = failures.explain(error)
            # Other contents are the likely cause of whatever their module raises.
            reason = self.imports.refusal(step.imports) or reason
            self._emit(Outcome(self._load.epoch, number, "failed", reason, is_behind=is_behind))
            step.unfinished = 0
        if not (step.unfinished and (step.ready or step.passes.waiting)):
            self._runnable.remove(number)
        if not step.unfinished:
            del self._steps[number]
            self._release_held_back()
            if not self._load.is_caller:  # A caller may be asked for another call of the same step.
                self._finished.add(number)
            self._emit(Finished(self._load.epoch, number))

    def _emit(self, message: Output, payload: Payload = b"") -> None:
        self._emitted.append((message, payload))

    def _forget_tasks(self) -> None:
        self._usable = False
        self._exits: list[tuple[_Task, tuple[int, ...]]] = []
        """The tasks whose values other partitions use, each with those partitions."""
        self._copies: list[Opened] = []
        self._changes = CopyWatcher()
        self._external: dict[_Need, dict[int, _Recipients]] = {}
        self._sources: list[_Task] = []
        self._constants: set[int] = set()
        """The slots of the analyst's own arrays, as far as those stay on this worker."""
        self._remote: dict[int, _Task] = {}
        """By number, the tasks that callers run."""
        self._in_order: set[int] = set()
        """The numbers of the tasks that run for one step after another."""
        self._static: set[int] = set()
        self._in_place: set[int] = set()
        """The slots of constants and of views of the store's memory, which cost none while they wait."""
        self._wiring = Wiring[_Task]([], [], [])
        self._slots: dict[int, int] = {}
        """By the number of the task that makes the value."""
        self._state_uses: dict[int, int] = {}
        self._saving_ranks = 0
        self._parts: dict[int, pieces.PartIndex] = {}
        """By rank: those of its latest piece. Readers know by the same object that nothing has changed."""

    def _forget_steps(self, load: Load) -> None:
        self._load, self._turns = load, count()
        self._last_state: dict[int, tuple[int, PackedState, dict[int, Any]]] = {}
        """By partition: the latest step that saved, its state without the new blobs, and the caches."""
        self._incoming = wire_states.Incoming()
        self._steps: dict[int, _Step] = {}
        self._runnable: set[int] = set()
        self._finished: set[int] = set()
        self._unplanned: dict[int, int] = {}
        """For each step that is not known to be committed: its part of `UNPLANNED_BYTES`."""
        self._unplanned_bytes = 0
        self._arrivals: dict[_Arrival, dict[int, Any]] = {}
        self._tiles: dict[_Arrival, dict[int, dict[int, tuple[list[Part], Payload]]]] = {}
        """By rank and number, the tiles of each piece that is not whole yet."""
        self._waiting: dict[_Arrival, list[tuple[int, dict[int, _Recipients]]]] = {}
        self._retained = Retain(0, [])

    def _take_load(self, load: Load, payload: Payload) -> None:
        """Most workers keep their ranks in a new epoch, and with them a built-in program's bound tasks."""
        self._forget_steps(load)
        own = load.partitions
        if self._usable and not load.callers and self._reloader.has(payload, own) and self._reroute(load):
            self._forget_static_views()
            self._emit(Loaded(load.epoch))
        else:
            self._reads.observe(bool(load.observed_tasks), self._install, load, own, payload)
            self._changes = CopyWatcher(self._copies)

    def _reroute(self, load: Load) -> bool:
        """Returns whether the same values leave this worker as before, which the tasks' rules rest on."""
        for task, targets in self._exits:
            before, task.workers = task.workers, load.other_workers(targets)
            if bool(before) != bool(task.workers):
                return False
        return True

    def _forget_static_views(self) -> None:
        """The store sends the static pieces again, and they may then lie elsewhere in its memory."""
        for (_, lag), by_origin in self._external.items():
            for recipients in by_origin.values() if lag is None else ():
                recipients.parts, recipients.rules = None, []

    def _install(self, load: Load, own: list[int], payload: Payload) -> None:
        self._forget_tasks()
        if not self._reloader.keeps_program:
            self._bindings = scan.Bindings()
        tasks = {}
        try:
            for partition, record in self._reloader.load(payload, own, self._tables, self._copies):
                number, kind, details, inputs, targets, nbytes = record
                workers = load.other_workers(targets)
                if kind == PIECE:
                    details = pieces.reader(*details[:-1]), details[-1]
                is_observed = program.has_bit(load.observed_tasks, number)
                tasks[number] = _Task(
                    number, -1, partition, kind, details, inputs, nbytes, bool(targets), workers, is_observed
                )
                if targets:
                    self._exits.append((tasks[number], targets))
        except (Exception, SystemExit) as error:
            self._emit(Loaded(load.epoch, failures.explain(error)))
            return
        self._in_order = {n for n, task in tasks.items() if remote_calls.is_in_order(task.details)}
        if load.callers:
            self._remote = {n: task for n, task in tasks.items() if remote_calls.most_callers(task.details)}
        if load.is_caller:
            tasks = self._remote
            for task in tasks.values():
                task.leaves_partition, task.workers = True, {load.primaries[COORDINATOR]}
        self._slots = slots = {number: slot for slot, number in enumerate(tasks)}
        functions: dict[Any, Any] = {}
        for task in tasks.values():
            if task.kind == CALL and task.inputs and task.number not in self._remote:
                task.function = _sole_function(task.details, functions)
            task.is_light = task.kind == RECALL or (task.kind == CALL and program.is_light(task.details[0]))
            task.nbytes += sum(tasks[n].nbytes for n in task.inputs if n in tasks and tasks[n].kind == PIECE)
            task.slot, task.inputs = (
                slots[task.number],
                tuple([slots.setdefault(n, len(slots)) for n in task.inputs]),
            )
            if task.kind not in (CALL, ALWAYS, STEPS, PUBLISH, SHARD):
                task.need = _need_of(task)
                by_origin = self._external.setdefault(task.need, {})
                by_origin.setdefault(_origin_of(task), _Recipients([])).tasks.append(task)
            elif not task.inputs:
                self._sources.append(task)
        listed = [*tasks.values()]
        arrivals = [bool(task.need) or load.is_caller for task in listed]  # A caller's wait for requests.
        self._wiring = Wiring(listed, [task.inputs for task in listed], arrivals)
        self._state_uses = dict(
            Counter(task.partition for task in tasks.values() if task.kind in (RECALL, SAVE))
        )
        self._saving_ranks = sum(task.kind == SAVE and task.partition >= 0 for task in tasks.values())
        self._static = {task.slot for task in listed if task.need and task.need[1] is None}
        self._constants = {
            task.slot
            for task in self._sources
            if task.kind == CALL and task.details[0] is same and not task.leaves_partition
        }
        self._in_place = self._constants.copy()
        self._usable = True
        self._emit(Loaded(load.epoch))

    def _step(self, number: int) -> _Step | None:
        if not self._usable or number < self._retained.first or number in self._finished:
            return None
        if number not in self._steps:
            tables = self._wiring.tables()
            counts, passes = memoryview(tables.counts).cast("i"), scan.Passes[_Task](number, tables)
            self._steps[number] = _Step(number, tables, counts, tables.ready, self._state_uses.copy(), passes)
            if self._load.is_caller:
                self._steps[number].unfinished = 0
        return self._steps[number]

    def _retain(self, first: int, lagged: list[int]) -> None:
        self._retained = Retain(first, lagged)
        oldest = min(lagged, default=first)
        for step in sorted(step for step in self._times if step < oldest)[:-EARLIER_TIMES]:
            del self._times[step]
        self._steps = {number: step for number, step in self._steps.items() if number >= first}
        self._runnable &= self._steps.keys()
        self._release_held_back()
        self._unplanned = {number: size for number, size in self._unplanned.items() if number >= first}
        self._unplanned_bytes = sum(self._unplanned.values())
        self._finished = {number for number in self._finished if number >= first}
        for table in (self._arrivals, self._tiles, self._waiting):
            for arrival in [key for key in table if key[1] < first and not self._is_kept(key)]:
                del table[arrival]
        for waiting in self._waiting.values():
            waiting[:] = [pair for pair in waiting if pair[0] in self._steps]

    def _is_kept(self, arrival: _Arrival) -> bool:
        kind, step = arrival
        if step >= self._retained.first:
            return True
        return kind != RECALL and (step in self._retained.lagged or step == self._load.static_step)

    def _take_states(self, carry: Carry, payload: Payload) -> None:
        last = {listed.partition: self._last_state.pop(listed.partition, None) for listed in carry.states}
        kept = {partition: state for partition, state in last.items() if state and carry.again}
        given = self._incoming.claim(carry.states, payload, lambda n: [kept[n][1].blobs] if kept else ())
        for partition in last:
            _, emitted, caches = kept[partition] if carry.again else (0, given[partition], {})
            state = PackedState(emitted.packed, given[partition].blobs)
            self._arrive((RECALL, carry.step), partition, (state, carry.afresh, caches))

    def _users(self, slot: int) -> list[_Task]:
        return [self._wiring.tasks[user] for user in self._wiring.users[slot]]

    def _add_tile(self, message: Arrived, payload: Payload) -> None:
        arrival, rank = (PIECE, message.step), message.rank
        if rank in self._arrivals.get(arrival, ()):
            return
        if message.step < self._retained.first and not self._is_kept(arrival):
            return
        if type(payload) is not memoryview or not payload.readonly:
            payload = memoryview(payload).toreadonly()
        parts = [message.parts]
        payloads: list[Payload] = [payload]
        if message.tiles > 1:
            tiles = self._tiles.setdefault(arrival, {}).setdefault(rank, {})
            tiles.setdefault(message.tile, (message.parts, payload))
            if len(tiles) < message.tiles:
                return
            parts, payloads = [], []
            for tile in sorted(self._tiles[arrival].pop(rank)):
                parts.append(tiles[tile][0])
                payloads.append(tiles[tile][1])
        index = self._parts.get(rank)
        if index is None or index.tiles != parts:
            index = self._parts[rank] = pieces.PartIndex(parts)
        self._keep(arrival, rank, (index, payloads))

    def _arrive(self, arrival: _Arrival, origin: int, value: Any) -> None:
        if origin not in self._arrivals.get(arrival, ()) and self._is_kept(arrival):
            self._keep(arrival, origin, value)

    def _keep(self, arrival: _Arrival, origin: int, value: Any) -> None:
        self._arrivals.setdefault(arrival, {})[origin] = value
        for number, by_origin in self._waiting.get(arrival, ()):
            if (recipients := by_origin.get(origin)) and (step := self._steps.get(number)):
                step.awaited -= arrival[0] == PIECE
                self._supply(step, recipients, value)
                if number not in self._runnable:
                    self._wake(step)

    def _begin(self, step: _Step, window: list[int]) -> None:
        step.window = window
        self._changes.begin(step.number)
        for need, by_origin in reversed(self._external.items()):
            if (arrival := self._arrival_for(step, need)) is None:
                slots = [
                    (task.slot,) for recipients in reversed(by_origin.values()) for task in recipients.tasks
                ]
                _flow.supply(step.tables, slots, [])
                continue
            arrived = self._arrivals.get(arrival, {})
            for origin in (origins := sorted(arrived.keys() & by_origin.keys(), reverse=True)):
                self._supply(step, by_origin[origin], arrived[origin])
            if missing := len(by_origin) - len(origins):
                self._waiting.setdefault(arrival, []).append((step.number, by_origin))
                step.awaited += missing * (arrival[0] == PIECE)
        step.ready.sort(key=attrgetter("slot"), reverse=True)  # One rank's tasks run before the next one's.
        step.ready[:0] = self._sources
        self._wake(step)

    def _supply(self, step: _Step, recipients: _Recipients, arrived: Any) -> None:
        if recipients.tasks[0].kind != PIECE:
            _flow.supply(step.tables, [(task.slot,) for task in reversed(recipients.tasks)], [])
            return
        parts, payloads = arrived
        if parts is not recipients.parts:
            rules = [(task, self._view_rule(task, parts, payloads)) for task in reversed(recipients.tasks)]
            recipients.parts, recipients.rules = parts, [rule for _, rule in rules if rule]
            recipients.others = [task for task, rule in rules if not rule]
        _flow.supply(step.tables, recipients.rules, payloads)
        for task in recipients.others:
            view = task.details[0].view(parts, payloads)
            _flow.supply(step.tables, [(task.slot,) if view is None else (task.slot, view)], [])

    def _view_rule(self, task: _Task, parts: pieces.PartIndex, payloads: list[Payload]) -> tuple[Any, ...]:
        """It is empty if the task's reader has to look at each piece."""
        reader, lag = task.details
        if task.workers or (view := reader.view(parts, payloads)) is None:
            return (task.slot,)
        is_plain = type(view) is np.ndarray and isinstance(reader, pieces.BoxReader) and view.size
        if task.leaves_partition and not (is_plain and view.flags.forc):
            is_rim = is_plain and view.nbytes <= RIM_BYTES
            return ViewRule.of(task.slot, view, payloads, _order_as_sent(view)) if is_rim else (task.slot,)
        self._in_place.add(task.slot)
        for user in self._users(task.slot) if is_plain and view.flags.forc else ():
            if user.function is contiguous and not user.leaves_partition:
                self._in_place.add(user.slot)
                self._wiring.rules[user.slot] = True
        if lag is None:
            return task.slot, view
        return ViewRule.of(task.slot, view, payloads) if is_plain else ()

    def _wake(self, step: _Step) -> None:
        if step.number in self._runnable or (step.window is None and not self._load.is_caller):
            return
        if step.passes.waiting or step.needs_turn:
            self._runnable.add(step.number)

    def _arrival_for(self, step: _Step, need: _Need) -> _Arrival | None:
        """None for a lag that reaches back too far."""
        kind, lag = need
        if not lag:
            return kind, self._load.static_step if lag is None else step.number
        return (kind, step.window[lag - 1]) if step.window and lag <= len(step.window) else None

    def _advance(self, step: _Step, out_of_time: Callable[[], bool]) -> None:
        while step.inbox:
            values = packing.unpack(step.inbox.pop())
            _rest_on(step, values.pop(IMPORTS, b""))
            for number, value in values.items():
                if number == SPENT:
                    step.spent_ticks = max(step.spent_ticks, value)
                elif number == READS:
                    self._reads.add(value)
                elif number == COPIES:
                    step.copies = fresh_copies.together(step.copies, fresh_copies.Copies(*value))
                elif number == REQUEST:
                    self._take_request(step, *value)
                elif number not in step.received:
                    step.received.add(number)
                    self._take_value(step, number, value)
        if self._stopwatch:
            self._stopwatch.count_from(step.spent_ticks)
        tasks = nbytes = 0
        while step.ready and tasks < BATCH_TASKS and nbytes < BATCH_BYTES:
            task = step.ready.pop()
            if task.number in self._remote and self._awaits_caller(step, task):
                continue
            if task.number in self._in_order and self._awaits_earlier_step(step, task):
                continue
            if task.function and not task.binding and self._binds(step, task):
                if self._ordered:
                    break
                continue
            if task.is_observed:
                self._reads.observe(True, self._run, step, task)
            else:
                self._run(step, task)
            tasks += 1
            nbytes += 0 if task.is_light else task.nbytes
            if out_of_time() or (step.has_handout and step.is_outbox_due):
                break
        if self._stopwatch:
            step.spent_ticks = self._stopwatch.exact_ticks()
        if step.is_outbox_due:
            step.has_handout = False
            for worker in list(step.outbox):
                size_bytes = self._send(step, worker, step.outbox.pop(worker))
                self._charge(step, size_bytes - step.estimates.pop(worker))

    def _rest_on_own_imports(self, step: _Step) -> bytes:
        """Returns the step's imports. This precedes all that it emits, since any task may import a module.

        A step is begun before it is put, so an earlier check would fail it though the file is back in time.
        """
        self.imports.check(step.imports)
        _rest_on(step, self.imports.packed)
        return step.imports

    def _send(self, step: _Step, worker: int, values: dict[int, Any]) -> int:
        """Returns how many bytes that took."""
        if imports := self._rest_on_own_imports(step):
            values[IMPORTS] = imports
        if step.spent_ticks >= LEAST_SPENT_TICKS:
            values[SPENT] = step.spent_ticks
        if copies := fresh_copies.together(step.copies, self._changes.report()):
            values[COPIES] = tuple(copies)
        if self._reads.packed:
            values[READS] = self._reads.packed
        packed = packing.pack(values, "a value that goes to another worker")
        self._emit(Value(self._load.epoch, step.number, worker, REQUEST in values), packed)
        return len(packed)

    def _take_request(self, step: _Step, number: int, inputs: list[Any]) -> None:
        if number not in step.received:
            step.received.add(number)
            step.ready.append(task := self._remote[number])
            for slot, value in zip(task.inputs, inputs, strict=True):
                step.tables.values[slot] = value
            step.unfinished += 1

    def _take_value(self, step: _Step, number: int, value: Any) -> None:
        if number in self._remote:
            calls = step.calls
            step.ready += (self._remote[waiting] for waiting in calls.waiting)
            calls.returned[number], calls.caller, calls.waiting = value, None, []
        elif number in self._slots:
            _flow.provide(step.tables, self._slots[number], value)

    def _awaits_earlier_step(self, step: _Step, task: _Task) -> bool:
        """After a fault, a later step's inputs may come first. Its result would have to wait in any case."""
        earlier = (other for other in self._steps.values() if other.number < step.number)
        if any(other.window is not None and task.number not in other.called for other in earlier):
            step.held_back.append(task)
            return True
        step.called.add(task.number)
        self._release_held_back()
        return False

    def _release_held_back(self) -> None:
        """Each of those tasks looks again whether it has to wait."""
        for step in self._steps.values() if self._in_order else ():
            if step.held_back:
                step.ready += step.held_back
                step.held_back.clear()
                self._wake(step)

    def _awaits_caller(self, step: _Step, task: _Task) -> bool:
        """Whether the task's value has yet to come from a caller, which is asked as soon as may be."""
        calls, inputs = step.calls, [step.tables.values[slot] for slot in task.inputs]
        if self._load.is_caller or task.number in calls.returned:
            return False
        calls.waiting.append(task.number)
        if calls.caller is None:
            callers = self._load.callers[: remote_calls.most_callers(task.details)]
            under_way = (other.calls for other in self._steps.values())
            calls.caller = remote_calls.least_busy(callers, under_way, next(self._turns))
            self._send(step, calls.caller, {REQUEST: (task.number, inputs)})
        return True

    def _charge(self, step: _Step, size_bytes: int) -> None:
        if size_bytes > 0:
            self._unplanned[step.number] = self._unplanned.get(step.number, 0) + size_bytes
            self._unplanned_bytes += size_bytes

    def _binds(self, step: _Step, task: _Task) -> bool:
        """Looks for the task's kernel. Returns whether it now waits, for a scan or for its code.

        One that reads other tasks' large values or makes one does not wait, since those would pile up.
        """
        inputs = [step.tables.values[slot] for slot in task.inputs]
        is_passed_over = any(x is ABSENT or type(x) is Summed for x in inputs)
        if task.function is None or task.function is contiguous or is_passed_over:
            return False
        with suppress(Exception):  # The ordinary call raises it again.
            try:
                with only_known_code() if self._orders else nullcontext():
                    found = self._bindings.find(task.function, inputs)
                    task.binding = found and self._with_turned_constants(task, found, inputs)
            except Uncompiled as lacking:
                assert self._orders
                self._orders.order(*lacking.args)
                (self._ordered,) = lacking.args
                step.ready.append(task)
                return True
        if task.binding is None:
            task.function = None
            return False
        sizes = dict(zip(task.inputs, [x.nbytes for x in inputs], strict=True))
        own_bytes = sum(size for slot, size in sizes.items() if slot not in self._in_place)
        is_small = own_bytes <= KEPT_VALUE_BYTES and task.partition != COORDINATOR
        task.waits_for_scan = is_small or own_bytes < (1 - LEAST_IN_PLACE) * sum(sizes.values())
        task.waits_for_scan &= task.binding.output_bytes <= max(RIM_BYTES, task.binding.read_bytes // 4)
        self._wiring.rules[task.slot] = task.binding.rule(task) if task.waits_for_scan else None
        return task.waits_for_scan and step.passes.add(task, task.binding, inputs)

    def _with_turned_constants(self, task: _Task, binding: scan.Binding, inputs: list[Any]) -> scan.Binding:
        """An analyst's arrays come in C order. One that only this pass reads takes its pieces' order.

        No bit changes, since the pass keeps the order of its walk. It updates the `inputs` too.
        """
        own = {slot: x for slot, x in zip(task.inputs, inputs, strict=True) if slot in self._constants}
        others = [x for slot, x in zip(task.inputs, inputs, strict=True) if slot not in own]
        if not (own and others and task.function) or _order_as_sent(max(others, key=np.size)) == "C":
            return binding
        turned = {
            slot: packing.read_only(np.asfortranarray(x))
            for slot, x in own.items()
            if x.nbytes > KEPT_VALUE_BYTES
            and not x.flags.f_contiguous
            and {*self._wiring.users[slot]} == {task.slot}
        }
        given = [turned.get(slot, x) for slot, x in zip(task.inputs, inputs, strict=True)]
        if not (
            turned and (better := self._bindings.find(task.function, given)) and better.walks_as(binding)
        ):
            return binding
        for slot, values in turned.items():
            self._wiring.tasks[slot].details = same, values
            for step in self._steps.values():
                if step.tables.values[slot] is not None:
                    step.tables.values[slot] = values
        inputs[:], self._reloader = given, program.Reloader()  # Its records would keep the old arrays.
        return better

    def _run(self, step: _Step, task: _Task) -> None:
        inputs, absent = _flow.take_inputs(step.tables, task.slot), False
        for value in inputs:
            absent |= value is ABSENT
        if task.kind == CALL and absent:
            value = ABSENT
        elif task.static_value is not None:
            value = task.static_value.copy("K")
        elif task.number in step.calls.returned:
            value = step.calls.returned.pop(task.number)
        elif task.binding and (value := step.passes.run_now(task, task.binding, inputs)) is not scan.REDO:
            pass
        elif task.kind in (CALL, ALWAYS):
            if task.binding:  # Its inputs may have other layouts from now on.
                task.binding = self._wiring.rules[task.slot] = None
            value = task.details[0](*task.details[1:], *inputs)
            if type(value) is Pending:
                self._leave_to_scan(step, task, value)
                return
        else:
            value = self._exchange(step, task, inputs, absent)
        self._hand_on(step, task, value)

    def _leave_to_scan(self, step: _Step, task: _Task, pending: Pending) -> None:
        """Its users go with it, if they are passes that lack nothing else."""
        step.passes.add_pending(replace(task, inputs=()), pending)  # It has taken its inputs.
        task.is_light = True
        for user in self._users(task.slot):
            is_next = step.counts[1 + user.slot] == user.inputs.count(task.slot)
            if user.binding and is_next and user.partition == task.partition:
                inputs = [pending.value if n == task.slot else step.tables.values[n] for n in user.inputs]
                if step.passes.add_behind(pending, user, user.binding, inputs):
                    step.counts[1 + user.slot] = 0  # So no count down releases it again.

    def _hand_on(self, step: _Step, task: _Task, value: Any) -> None:
        if task.leaves_partition:
            if type(value) is not np.ndarray or not value.flags.forc:
                value = nested.apply(_as_if_sent, value)
            for worker in task.workers:
                step.outbox.setdefault(worker, {})[task.number] = value
                step.estimates[worker] = step.estimates.get(worker, 0) + task.nbytes
                step.has_handout |= task.partition == COORDINATOR
        _flow.provide(step.tables, task.slot, value)

    def _exchange(self, step: _Step, task: _Task, inputs: list[Any], absent: bool) -> Any:
        """Runs a task that takes something from the store, or gives something to it."""
        if task.kind == PUBLISH:
            as_numbers, shards = task.details
            if absent:
                has_shards = shards > 0 and all(shard is not ABSENT for shard in inputs[-shards:])
                # Any numbers on a warm-up say that the step belongs in a capture.
                numbers = steering.encode(False) if has_shards else None
                return self._emit(self._outcome(step, "warmup", step.remark, numbers))
            return self._publish(step, inputs[0], as_numbers)
        if task.kind == SHARD:
            return ABSENT if absent else self._shard(step, task, *inputs)
        if task.kind == STEPS:
            return step.number, *(step.window or ())
        arrival = task.need and self._arrival_for(step, task.need)
        if arrival is None:
            return ABSENT
        arrived = self._arrivals[arrival][_origin_of(task)]
        if task.kind == PIECE:
            return task.details[0].read(*arrived)
        if task.kind == TIMESTAMP:
            return self._of_timestamp(task.details[0], arrived)
        if task.partition not in step.states:
            opened, afresh, caches = arrived
            slots = packing.unpack(opened.packed, opened.blobs.values()) if opened.packed else {}
            for slot, cache in caches.items():
                slots[slot].cache = cache
            step.remark += slots.pop(REMARK, "")
            if (left := slots.pop(PADDED_STEPS, 0)) > 1:
                slots[PADDED_STEPS] = left - 1
            step.states[task.partition] = (
                {slot: slots[slot] for slot in slots.keys() - afresh} if afresh else slots
            )
            step.opened[task.partition], self._arrivals[arrival][task.partition] = opened, None
        step.state_uses[task.partition] -= 1
        state = (
            step.states[task.partition]
            if step.state_uses[task.partition]
            else step.states.pop(task.partition)
        )
        if task.kind == RECALL:
            slot, initial = task.details
            if absent:
                return ABSENT
            return state[slot] if slot in state else deepcopy(program.evaluate(initial, *inputs))
        updates = {
            slot: value
            for (slot, gates), value in zip(task.details, inputs, strict=False)
            if value is not ABSENT and all(inputs[gate] is not ABSENT for gate in gates)
        }
        return self._save(step, task.partition, state | updates)

    def _save(self, step: _Step, partition: int, slots: dict[int, Any]) -> None:
        opened = step.opened.pop(partition)
        packed, blobs = step.unsent[partition] = packing.pack_state(slots, opened, step.number)
        step.recipes[partition] = packing.recipes_for(slots.values(), opened.blobs, blobs, step.number)
        older = {name: blob for name, blob in blobs.items() if name[0] != step.number}
        if step.number > self._last_state.get(partition, (-1,))[0]:
            caches = {slot: value.cache for slot, value in slots.items() if isinstance(value, packing.Cached)}
            self._last_state[partition] = step.number, PackedState(packed, older), caches
        step.unsent_bytes += len(packed) + sum(map(len, blobs.values())) - sum(map(len, older.values()))
        step.saved_ranks += partition >= 0
        is_last = step.saved_ranks == self._saving_ranks
        if is_last or partition == COORDINATOR or step.unsent_bytes >= UNSENT_STATE_BYTES:
            self._rest_on_own_imports(step)
            listing = partial(Carried, self._load.epoch, step.number)
            self._emitted += wire_states.messages(listing, step.unsent, step.number, step.recipes)
            step.unsent, step.unsent_bytes = {}, 0

    def _of_timestamp(self, wanted: object, now: Timestamp) -> Any:
        if wanted == "shift":
            return now.shift
        if wanted == "rise":
            return now.rise
        if wanted != "before":
            return np.float64(now.time)
        earlier = sorted(step for step in self._times if step < now.step)
        times = [self._times[step] for step in earlier]
        return intervals.doubtful_time(times or [np.nan], max(earlier, default=now.step), now.rise)

    def _shard(self, step: _Step, task: _Task, time: float, shift: Shift, *chunks: Any) -> None:
        self._rest_on_own_imports(step)
        parts, payload = packing.pack_shard(task.details, chunks)
        self._emit(
            ShardMade(self._load.epoch, step.number, task.partition, float(time), parts, shift), payload
        )

    def _publish(self, step: _Step, value: Any, as_numbers: bool) -> None:
        payload = outcomes.pickled(value)
        self._charge(step, len(payload) - self._load.result_bytes)
        numbers = steering.encode(value) if as_numbers else None
        self._emit(self._outcome(step, "ok", "", numbers), payload)

    def _outcome(
        self, step: _Step, status: Literal["ok", "warmup"], reason: str, numbers: steering.Numbers | None
    ) -> Outcome:
        imports, reads = self._rest_on_own_imports(step), self._reads.packed
        copies = fresh_copies.together(step.copies, self._changes.report())
        return Outcome(
            self._load.epoch,
            step.number,
            status,
            reason,
            numbers,
            reads=reads,
            imports=imports,
            copies=copies,
        )


def _rest_on(step: _Step, imports: bytes) -> None:
    """Two workers can disagree before the analysis has any pins."""
    if imports and imports != step.imports:
        if refusal := import_pins.refusal(step.imports, imports):
            raise ImportChangedError(refusal)
        step.imports = import_pins.merged(step.imports, imports)


def _is_small(value: Any) -> bool:
    return type(value) is np.ndarray and value.nbytes <= KEPT_VALUE_BYTES


def _need_of(task: _Task) -> _Need:
    return (RECALL, 0) if task.kind in (RECALL, SAVE) else (task.kind, task.details[-1])


def _origin_of(task: _Task) -> int:
    return 0 if task.kind == TIMESTAMP else task.partition


def _sole_function(details: tuple[Any, ...], known: dict[Any, Any]) -> Callable[..., Any] | None:
    """What a call does with its inputs alone. Calls of a `Scannable` with equal constants share one.

    A native pass raises nothing, so `attempt` adds nothing to it.
    """
    function, *constants = details[1:] if details[0] is outcomes.attempt else details
    if constants and isinstance(getattr(function, "__self__", None), Scannable):
        return known.setdefault((id(function), *constants), partial(function, *constants))  # type: ignore[no-any-return]
    return None if constants else function


def _as_if_sent(value: Any) -> Any:
    """Gives an array the memory layout that it would have after being sent to another worker.

    Sums round differently in different layouts, and a result must not depend on which partitions share a
    worker. A slice of a Fortran array keeps that order, as it does when it arrives as a part of its own.
    """
    if not isinstance(value, np.ndarray) or value.flags.forc:
        return value
    return value.copy(_order_as_sent(value))


def _order_as_sent(array: Any) -> Literal["C", "F"]:
    strides = [abs(stride) for stride in array.squeeze().strides]
    return "F" if strides == sorted(strides) else "C"
