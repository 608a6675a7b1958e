"""An executor's process: runs the tasks of one pipeline, or of an engine's, on the store's shared memory."""

import ctypes
import gc
import mmap
import os
import resource
import select
import socket
import threading
import time
from collections.abc import Callable, Iterable, Sequence
from concurrent.futures import Future
from contextlib import AbstractContextManager, nullcontext, suppress
from functools import lru_cache
from itertools import groupby
from pathlib import Path
from typing import Any, NoReturn, TypeAlias, TypeVar, cast

import numpy as np
import psutil

from tailrace.executor import children, failures, packing
from tailrace.executor.copies import tables
from tailrace.executor.engine import scan
from tailrace.executor.engine.landings import Landings
from tailrace.executor.engine.seats import Seats
from tailrace.executor.engine.timesheets import Clocks, Timesheet
from tailrace.executor.engine.translating import CodeOrders
from tailrace.executor.kernels import guards
from tailrace.executor.peaks import Peaks
from tailrace.executor.reads.imports import ImportReads
from tailrace.executor.runner import UNPLANNED_BYTES, Runner
from tailrace.net import frames
from tailrace.net.activity import IDLE, LOADING, SPOILED_STATUS, Activity
from tailrace.net.system import shared_pages
from tailrace.protocol.state_machine import Message, Payload
from tailrace.protocol.wire import tasks
from tailrace.protocol.wire.states import Blob
from tailrace.protocol.wire.tasks import DEPOSIT_BYTES
from tailrace.simd import compiler

UNTOUCHED_BYTES = 104 << 20
"""The margin added to an executor's memory limit.

The kernel limits address space, of which BLAS and thread stacks reserve more than they use.
"""
TASK_STACK_BYTES = min(max(64 << 20, resource.getrlimit(resource.RLIMIT_STACK)[0]), 4 << 30)
"""The stack of the thread that runs the tasks follows `ulimit -s`, and is added to the limit."""
STACK_BYTES = 8 << 20
"""The stacks of the threads that a task starts.

They count against the limit whole, so they cannot follow `ulimit -s`, which sites set to gigabytes.
"""
NICENESS = 2
"""Executors run at a lower priority than their store, since a silent store is taken for a failed one."""
BATCH_S = 0.05
"""No more tasks join a batch after this long, so a batch that lasts much longer is one long task."""
HOLD_NS = 3_000_000
"""Outputs wait this long at most for the turns of other pipelines, going by what those took last time.

They then share a write. Each write wakes the store, which is likely to take this very core for a millisecond.
"""
GATHERED_BYTES = 2 << 20
"""An engine lets small pieces gather up to this size, since a round costs more than their tasks."""
ENGINE_GARBAGE = 50_000
"""An engine looks for cycles only after so many new objects. A step makes thousands, and leaves no cycle."""
CODE_LOOK_MS = 2
"""The time between two looks for the code that an idle engine has ordered."""
M_MMAP_THRESHOLD, M_TRIM_THRESHOLD = -3, -1
"""Options of `mallopt`: the size from which a block has its own mapping, and what a heap may keep free."""
INBOX_BYTES = 256 << 10
JOIN_BYTES = 64 << 10
"""Payloads up to this size are copied into one write with their neighbours."""
MOST_UNUSED_SHARE = 1 / 32
"""A state keeps a piece's whole buffer only if it needs all but this share of it."""
NAME_PREFIX = "tr:"

Answer = TypeVar("Answer", bound=Message)
_Input: TypeAlias = tasks.Input | tasks.AboutSeats | tasks.Landing


class MemoryLimit:
    """Keeps the kernel's limit on this process at what the store allows, which changes with its share."""

    def __init__(self, activity: Activity) -> None:
        self._activity, self._applied_bytes = activity, -1
        self._base_bytes: int = psutil.Process().memory_info().data + TASK_STACK_BYTES + UNTOUCHED_BYTES
        self._site_bytes, self._hard_bytes = resource.getrlimit(resource.RLIMIT_DATA)
        self._mapped_bytes = 0
        self.has_sufficed = False
        """Whether the process has got through a step, which may have left it fuller than a new one."""
        self.peaks = Peaks()

    def calls_for_a_new_process(self) -> bool:
        """After each step: whether it ran out of something that may have leaked.

        A process that is far from full, and has yet to get through a step, is no worse than a new one.
        """
        if not failures.shortage.is_set():
            self.has_sufficed = True
            return False
        failures.shortage.clear()
        if self.has_sufficed:
            return True
        with suppress(OSError):  # It may have no file left to find that out with.
            taken_bytes: int = psutil.Process().memory_info().data - self._base_bytes
            return taken_bytes > self._applied_bytes // 2
        return True

    def allow_mappings(self, size_bytes: int) -> None:
        """Leaves this much of the store's memory out of the count, which the calls map for their tables."""
        self._base_bytes += size_bytes - self._mapped_bytes
        self._mapped_bytes, self._applied_bytes = size_bytes, -1
        self.follow()

    def follow(self) -> None:
        if (limit_bytes := self._activity.limit_bytes()) != self._applied_bytes:
            self._applied_bytes, allowed = limit_bytes, self._base_bytes + limit_bytes
            if self._site_bytes != resource.RLIM_INFINITY:
                allowed = min(allowed, self._site_bytes)
            resource.setrlimit(resource.RLIMIT_DATA, (allowed, self._hard_bytes))


def main(store: socket.socket, translator: socket.socket, arena_fd: int, activity_fd: int) -> None:
    orders = set_up_after_fork(translator, activity := Activity(activity_fd))
    arena = shared_pages.map_file(arena_fd, mmap.PROT_READ).data.toreadonly()
    inbox, limit = Inbox(store, arena), MemoryLimit(activity)
    loop = _TaskLoop(StoreSender(store, inbox, arena_fd), inbox, activity, limit, orders)
    tables.host = tables.Host(arena_fd, arena, limit.allow_mappings)
    loop.imports.observe()
    guards.around_apply = activity.applying
    with suppress(ConnectionError):  # The store has hung up.
        while True:
            _in_new_thread(loop.run)


def set_up_after_fork(translator: socket.socket, activity: Activity) -> CodeOrders:
    """Prepares a process that a store has started, which is an executor or a helper process."""
    gc.freeze()  # A full collection would walk all of Dask, and copy the pages that it shares.
    children.adopt()
    translator.set_inheritable(False)
    compiler.translate = (orders := CodeOrders(translator, activity)).translate
    threading.stack_size(STACK_BYTES)
    os.nice(NICENESS)
    np.random.seed()  # Forked from one process, all executors would draw the same numbers.
    return orders


def _in_new_thread(work: Callable[[], None]) -> None:
    """Waits for the work, and raises what it raises.

    A thread pool would not do: a `multiprocessing` child that is forked from its thread exits with status 1.
    """
    done = Future[None]()

    def run() -> None:
        threading.stack_size(STACK_BYTES)
        try:
            work()
            done.set_result(None)
        except BaseException as error:
            children.end_if_forked(error)
            done.set_exception(error)

    threading.stack_size(TASK_STACK_BYTES)
    (thread := threading.Thread(target=run, name="tailrace-tasks")).start()
    thread.join()
    done.result()


class _Pipeline:
    """One seat's runner, and its times."""

    def __init__(self, seat: int, runner: Runner, sheet: Timesheet) -> None:
        self.seat, self.runner, self.sheet, self.receive = seat, runner, sheet, runner.receive
        self.id = 0


_Turn: TypeAlias = tuple[_Pipeline, int]
"""A pipeline that has tasks ready, and the step that those belong to."""


class _TaskLoop:
    """Takes the store's messages in, runs the tasks that they make ready, and sends what those emit."""

    def __init__(
        self,
        outbox: "StoreSender",
        inbox: "Inbox",
        activity: Activity,
        limit: MemoryLimit,
        orders: CodeOrders,
    ) -> None:
        self._code = orders
        self._outbox, self._inbox, self._activity, self._limit = outbox, inbox, activity, limit
        self.imports = ImportReads()
        """Those of a pipeline that runs apart. An engine imports nothing of an analyst's."""
        self._seats, self._landings = Seats(self._seat), Landings()
        self._outputs: list[tuple[Message, Payload]] = []
        self._held_at_ns, self._is_engine = 0, False
        self._gathered: set[int] = set()
        self._gathered_bytes = 0
        """The ranks of the tiles since the last round, and their size. Any other input counts as large."""

    def run(self) -> None:
        """Returns when the executor is promoted, because only a new thread can be less nice than this one."""
        activity, peaks = self._activity, self._limit.peaks
        activity.take_over()
        self._clocks = Clocks()
        for pipeline in self._seats.occupants.values():
            pipeline.sheet.follow_thread(self._clocks.scheduled_ns())
        while not activity.is_promoted():
            if idle := not self._turns():
                activity.mark(IDLE)
                self._gathered, self._gathered_bytes = set(), 0
            self._take_inputs(wait=idle)
            while idle and self._is_gathering():
                self._take_inputs(wait=True)
            if not (turns := self._turns()) or activity.is_promoted():
                continue
            if self.imports.calls_for_a_new_process():
                self._make_way()
            if borrows := activity.must_borrow(peaks.highest_bytes):
                activity.mark(IDLE)
                self._outbox.send([(tasks.Borrow(turns[0][1], peaks.highest_bytes, turns[0][0].seat), b"")])
                # The loan may have to wait for a commit, and that for a blob.
                self._inbox.await_answer(tasks.Lent, self._rebuild)
            if self._work_on(turns, has_loan=borrows):
                self._end_step()
            if borrows:
                peak_bytes = peaks.highest_bytes
                self._outbox.send(
                    [(tasks.Repaid(peak_bytes if activity.must_borrow(peak_bytes) else 0), b"")]
                )
        activity.step_down()

    def _seat(self, seat: int) -> _Pipeline:
        self._is_engine = seat != tasks.ONLY_SEAT
        if self._is_engine:
            gc.set_threshold(ENGINE_GARBAGE)
        runner = (
            Runner(self._activity, orders=self._code)
            if self._is_engine
            else Runner(self._activity, self.imports)
        )
        (sheet := Timesheet(self._activity.account(seat))).follow_thread(self._clocks.scheduled_ns())
        return _Pipeline(seat, runner, sheet)

    def _turns(self) -> list[_Turn]:
        """The cheapest come first."""
        pipelines = self._seats.occupants.values()
        turns = [
            (pipeline, step) for pipeline in pipelines if (step := pipeline.runner.next_step()) is not None
        ]
        return sorted(turns, key=lambda turn: turn[0].sheet.task_cpu_ns)

    def _is_gathering(self) -> bool:
        """Whether to wait for more small pieces. The batches shrink, so that the last piece waits for few."""
        if not self._is_engine or self._gathered_bytes >= GATHERED_BYTES:
            return False
        awaited = (pipeline.runner.awaited() for pipeline in self._seats.occupants.values())
        return all(pieces is None or pieces > 2 * len(self._gathered) for pieces in awaited)

    def _take_inputs(self, *, wait: bool) -> None:
        """Its return lets go of the payloads, which an idle executor would otherwise keep."""
        while True:
            if self._code.pending and self._code.collect():
                wait = False
            look_ms = CODE_LOOK_MS if self._code.pending else self._landings.look_ms
            if (inputs := self._inbox.take(look_ms if wait else 0)) or not wait or self._inbox.has_orders:
                break
            self._landings.advance(self._charge_head_starts)
        self._limit.follow()
        for message, payload in inputs:
            if type(message) is tasks.Arrived:
                self._gathered.add(message.rank)
                self._gathered_bytes += len(payload)
                if message.landing:
                    self._landings.confirm(message.landing)
            else:
                self._gathered_bytes = GATHERED_BYTES
            if isinstance(message, tasks.Landing):
                self._follow(message, payload)
                continue
            if type(message) is not tasks.Load:
                self._seats.receive(message, payload)
                continue
            self._activity.mark(LOADING, self._seats.addressed)
            _rename_process(NAME_PREFIX + message.name)
            self._seats.receive(message, payload)
            loaded = self._seats.occupants[self._seats.addressed]
            loaded.id = message.pipeline
            loaded.sheet.forget_steps()
            self._emit(loaded, loaded.runner.take())
        self._send()
        self._rebuild()

    def _follow(self, landing: tasks.Landing, payload: Payload) -> None:
        """The store may name a seat that it has yet to load."""
        tile, seated = landing.tile, self._seats.occupants
        runners = [(seated[seat].runner, tiles) for seat, tiles in tile.seats if seat in seated]
        starts = [start for runner, tiles in runners for start in runner.head_starts(tile, tiles, payload)]
        self._landings.begin(tile.landing, self._inbox.word(landing.progress), payload, starts)

    def _charge_head_starts(self, spent_ns: dict[scan.Passes[Any], int], wall_ns: int) -> None:
        for pipeline in self._seats.occupants.values():
            for passes in filter(pipeline.runner.has_passes, spent_ns):
                self._clocks.charge(pipeline.sheet, spent_ns[passes], passes.step, wall_ns)

    def _rebuild(self) -> None:
        for number, cpu_ns in self._outbox.rebuild().items():
            for pipeline in self._seats.occupants.values():
                if pipeline.id == number:
                    self._clocks.charge(pipeline.sheet, cpu_ns)

    def _work_on(self, turns: list[_Turn], *, has_loan: bool) -> bool:
        """Runs rounds for about `BATCH_S` at most, or until a step has ended. Returns whether one has.

        One loan covers them all, since each loan means a wait for the store. It goes on for longer while it
        holds what it has borrowed, or the store would lend that memory a second time.
        """
        is_out_of_time = _timer(BATCH_S, may_fork=not self._is_engine)
        while not self._run_round(turns, is_out_of_time):
            if has_loan and is_out_of_time() and self._activity.must_borrow(self._limit.peaks.held_bytes()):
                is_out_of_time = _timer(BATCH_S, may_fork=not self._is_engine)
            if is_out_of_time() or self._activity.is_promoted() or not self._turns():
                return False
            self._take_inputs(wait=False)
            before, turns = turns, self._turns()
            if not turns or not (self._is_engine or turns == before):
                return False
        return True

    def _run_round(self, turns: list[_Turn], is_out_of_time: Callable[[], bool]) -> bool:
        """Gives each pipeline one batch of tasks, and all one scan. Returns whether that has ended a step."""
        clocks, has_ended, scanned = self._clocks, False, []
        clocks.begin_round([pipeline.sheet for pipeline, _ in turns])
        for pipeline, step in turns:
            ends = pipeline.runner.needs_turn(step) and self._take_turn(pipeline, step, is_out_of_time)
            if passes := pipeline.runner.passes(step):
                scanned.append((pipeline, passes))
            else:
                clocks.leave_round(pipeline.sheet, step)
            if ends and pipeline.sheet.close(step, clocks.scheduled_ns()):
                self._shed(pipeline)
            has_ended |= ends
        self._send()
        if scanned:
            self._scan(scanned)
        return has_ended

    def _take_turn(self, pipeline: _Pipeline, step: int, is_out_of_time: Callable[[], bool]) -> bool:
        """Returns whether the step has ended."""
        runner, sheet, activity = pipeline.runner, pipeline.sheet, self._activity
        if self._outputs and time.monotonic_ns() + sheet.task_cpu_ns > self._held_at_ns + HOLD_NS:
            self._send()
        activity.mark(step, pipeline.seat)
        runner.take_turn(step, is_out_of_time)
        self._emit(pipeline, outputs := runner.take())
        has_ended, has_emitted = bool(outputs) and type(outputs[-1][0]) is tasks.Finished, bool(outputs)
        outputs.clear()
        if not self._is_engine or (has_emitted and runner.is_overdrawn):
            self._send()
        if has_emitted and runner.is_overdrawn:
            stop_keeping_freed_memory()
        self._clocks.end_turn(sheet)
        if activity.applying_ns:
            sheet.applying_ns[step] += activity.applying_ns
            activity.applying_ns = 0
        return has_ended

    def _scan(self, scanned: list[tuple[_Pipeline, scan.Passes[Any]]]) -> None:
        """Its time is divided by what each pipeline's kernels took."""
        first, passes = scanned[0]
        self._activity.mark(passes.step, first.seat)
        self._activity.count_from(first.runner.spent_ticks(passes.step))
        scan.run([passes for _, passes in scanned])
        total_ns, ticks = sum(passes.spent_ns for _, passes in scanned) or 1, self._activity.lap_ticks()
        shares = [(pipeline.sheet, passes.spent_ns / total_ns) for pipeline, passes in scanned]
        for (pipeline, passes), (_, share) in zip(scanned, shares, strict=True):
            pipeline.runner.take_scanned(passes.step, share * ticks)
        self._clocks.end_scan(shares)
        for pipeline, passes in scanned:
            self._clocks.leave_round(pipeline.sheet, passes.step)

    def _emit(self, pipeline: _Pipeline, outputs: Sequence[tuple[Message, Payload]]) -> None:
        if outputs:
            self._held_at_ns = self._held_at_ns if self._outputs else time.monotonic_ns()
            self._outputs += [*self._seats.announce(pipeline.seat), *outputs]

    def _send(self) -> None:
        """A step fails for a shortage only in a new process of its own. Any other ends, and it runs again."""
        if failures.shortage.is_set() and (self._is_engine or self._limit.has_sufficed):
            self._make_way()
        if self._outputs:
            outputs, self._outputs = self._outputs, []
            self._outbox.send(outputs)

    def _shed(self, pipeline: _Pipeline) -> None:
        if len(self._seats.occupants) > 1:
            self._emit(pipeline, [(tasks.Leave(), b"")])

    def _end_step(self) -> None:
        for sheet in self._clocks.crowding():
            for pipeline in self._seats.occupants.values():
                if pipeline.sheet is sheet:
                    self._shed(pipeline)
            self._send()
        self._limit.peaks.note_step()
        if self._activity.must_borrow(self._limit.peaks.highest_bytes):
            stop_keeping_freed_memory()
        if self._limit.calls_for_a_new_process():
            self._make_way()

    def _make_way(self) -> NoReturn:
        """Ends the process, so that the store starts another."""
        self._activity.mark(IDLE)
        os._exit(SPOILED_STATUS)


@lru_cache(1)
def _rename_process(name: str) -> None:
    """Names the process and the thread that runs its tasks. Linux keeps the first 15 bytes."""
    for path in ("/proc/self/comm", "/proc/thread-self/comm"):
        with suppress(OSError):  # An analysis may have left it no file.
            Path(path).write_bytes(name.encode())


def stop_keeping_freed_memory() -> None:
    """An executor keeps what it frees for its next task, which no plan allows for beside large values."""
    libc = ctypes.CDLL(None)
    with suppress(AttributeError):  # Only glibc keeps it.
        libc.mallopt(M_MMAP_THRESHOLD, UNPLANNED_BYTES)
        libc.mallopt(M_TRIM_THRESHOLD, UNPLANNED_BYTES)
        libc.malloc_trim(0)
        bytearray(UNPLANNED_BYTES // 4)  # The top of a thread's heap goes back only as a block is freed.


def _timer(seconds: float, *, may_fork: bool) -> Callable[[], bool]:
    """A test of whether that much time has passed, which the runner makes after each task."""
    deadline = time.monotonic() + seconds

    def has_passed() -> bool:
        if may_fork:
            children.end_if_forked()
        return time.monotonic() > deadline

    return has_passed


class Inbox:
    def __init__(self, store: socket.socket, arena: memoryview) -> None:
        self._store, self._arena, self._origin = store, arena, tables.address_of(arena)
        self._sizes_bytes: dict[int, int] = {}
        """By offset in the shared memory: the size of the latest payload that has come there."""
        self._poll = select.poll()
        self._poll.register(store, select.POLLIN)
        self._frames: list[tuple[Message, Payload]] = []
        self._ingredients: list[Payload] = []
        self._orders: list[tuple[tasks.Rebuild, list[Payload]]] = []
        self._reader = frames.FrameReader(self._add, shared=self._view, inbox_bytes=INBOX_BYTES)

    def take(self, wait_ms: int | None) -> list[tuple[_Input, Payload]]:
        """The frames that have arrived. It waits for so long, or with None for ever, for one or an order."""
        while self._poll.poll(0 if self._frames or self._orders else wait_ms):
            self._read()
        taken, self._frames = self._frames, []
        return cast(list[tuple[_Input, Payload]], taken)

    @property
    def has_orders(self) -> bool:
        return bool(self._orders)

    def word(self, offset: int) -> memoryview:
        return self._arena[offset : offset + 8].cast("q")

    def take_orders(self) -> list[tuple[tasks.Rebuild, list[Payload]]]:
        """The blobs to rebuild, each with its ingredients."""
        orders, self._orders = self._orders, []
        return orders

    def await_answer(self, kind: type[Answer], meanwhile: Callable[[], None] = lambda: None) -> Answer:
        """Waits for a message of this kind. What comes before it is kept for `take`."""
        meanwhile()
        while not (answers := [message for message, _ in self._frames if isinstance(message, kind)]):
            self._read()
            meanwhile()
        self._frames = [frame for frame in self._frames if not isinstance(frame[0], kind)]
        return answers[0]

    def offset_of(self, payload: Payload) -> int:
        """Where it lies in the shared memory, if it is nearly all of a payload there. Otherwise INLINE."""
        offset = tables.address_of(payload) - self._origin
        unused_bytes = self._sizes_bytes.get(offset, 0) - len(payload)
        return offset if 0 <= unused_bytes <= MOST_UNUSED_SHARE * len(payload) else frames.INLINE

    def writable(self, offset: int, size_bytes: int) -> AbstractContextManager[memoryview]:
        """A buffer that the store has allocated for this process, or one of its own for INLINE."""
        if offset == frames.INLINE:
            return nullcontext(np.empty(size_bytes, np.uint8).data)
        return shared_pages.writable(self._origin + offset, size_bytes)

    def _add(self, message: Message, payload: Payload) -> None:
        if type(message) is tasks.Ingredient:
            self._ingredients.append(payload)
        elif type(message) is tasks.Rebuild:
            self._orders.append((message, self._ingredients))
            self._ingredients = []
        else:
            self._frames.append((message, payload))

    def _view(self, offset: int, size_bytes: int) -> memoryview:
        self._sizes_bytes[offset] = size_bytes
        return self._arena[offset : offset + size_bytes]

    def _read(self) -> None:
        if (count := self._store.recv_into(self._reader.room())) == 0:
            raise SystemExit
        self._reader.filled(count)


class StoreSender:
    """Sends to the store, and leaves large states in its shared memory. See `worker.execution.deposits`."""

    def __init__(self, store: socket.socket, inbox: Inbox, arena_fd: int) -> None:
        self._store, self._inbox, self._arena_fd = store, inbox, arena_fd

    def send(self, outputs: Sequence[tuple[Message, Payload]]) -> None:
        offsets = {
            number: self._inbox.offset_of(payload)
            for number, (message, payload) in enumerate(outputs)
            if len(payload) >= DEPOSIT_BYTES and isinstance(message, Blob | tasks.Carried | tasks.ShardMade)
        }
        if new := [number for number, offset in offsets.items() if offset == frames.INLINE]:
            offsets.update(zip(new, self._deposit([outputs[number][1] for number in new]), strict=True))
        parts: list[Payload] = []
        for number, (message, payload) in enumerate(outputs):
            offset = offsets.get(number, frames.INLINE)
            parts += frames.head(message, len(payload), offset), payload if offset == frames.INLINE else b""
        _write(self._store, parts)

    def rebuild(self) -> dict[int, int]:
        """Carries out the orders that have come, and returns their CPU nanoseconds by pipeline.

        Each blob is computed straight into the store's memory.
        """
        spent_ns: dict[int, int] = {}
        while orders := self._inbox.take_orders():
            offsets = self._allocate([order.recipe.size_bytes for order, _ in orders])
            parts: list[Payload] = []
            for (order, ingredients), offset in zip(orders, offsets, strict=True):
                size_bytes, pipeline, began_ns = (
                    order.recipe.size_bytes,
                    order.answer.pipeline,
                    time.thread_time_ns(),
                )
                with self._inbox.writable(offset, size_bytes) as memory, np.errstate(all="ignore"):
                    packing.rebuild(order.recipe, ingredients, memory)
                spent_ns[pipeline] = spent_ns.get(pipeline, 0) + time.thread_time_ns() - began_ns
                parts += (
                    frames.head(order.answer, size_bytes, offset),
                    memory if offset == frames.INLINE else b"",
                )
            _write(self._store, parts)
        return spent_ns

    def _deposit(self, payloads: list[Payload]) -> list[int]:
        offsets = self._allocate([*map(len, payloads)])
        for payload, offset in zip(payloads, offsets, strict=True):
            if offset != frames.INLINE:
                written = 0
                while written < len(payload):
                    written += os.pwrite(self._arena_fd, memoryview(payload)[written:], offset + written)
        return offsets

    def _allocate(self, sizes_bytes: list[int]) -> list[int]:
        send_frame(self._store, [(tasks.Allocate(sizes_bytes), b"")])
        return self._inbox.await_answer(tasks.Allocated).offsets


def send_frame(store: socket.socket, outputs: Iterable[tuple[Message, Payload]]) -> None:
    _write(store, (part for message, load in outputs for part in (frames.head(message, len(load)), load)))


def _write(store: socket.socket, parts: Iterable[Payload]) -> None:
    children.end_if_forked()
    for large, run in groupby(parts, key=lambda part: len(part) > JOIN_BYTES):
        for data in run if large else [b"".join(run)]:
            store.sendall(data)
