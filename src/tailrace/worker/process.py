"""The store's process: its sockets, its shared memory and its executors."""

import asyncio
import gc
import logging
import mmap
import os
import secrets
import signal
import socket
import time
from collections import deque
from contextlib import suppress
from functools import partial
from typing import Any

import numpy as np
import psutil
from msgspec.structs import replace

from tailrace.errors import ClusterError
from tailrace.net import contact, loops
from tailrace.net.connection import Connection
from tailrace.net.frames import INLINE
from tailrace.net.locator import Locator
from tailrace.net.pulses import PulseCounter
from tailrace.net.pump import Pump, Turn
from tailrace.net.shell import Shell
from tailrace.net.system import hosts, limits
from tailrace.net.system.proc_files import ProcFile
from tailrace.net.threads import ThreadPool
from tailrace.preload import ONE_THREAD
from tailrace.protocol.control import memory
from tailrace.protocol.control.jobs import COORDINATOR, Timestamp
from tailrace.protocol.control.placement import Member
from tailrace.protocol.control.progress_report import ProgressReport
from tailrace.protocol.control.run_state import RunState, Schedule
from tailrace.protocol.state_machine import (
    ENGINE,
    EXECUTOR,
    STAND_IN,
    TICK_S,
    Ending,
    Link,
    Message,
    Payload,
    Use,
)
from tailrace.protocol.timeouts import TIMEOUTS
from tailrace.protocol.wire import tasks
from tailrace.protocol.wire.campaign_messages import HELPER, Fragment, Order, Recorded
from tailrace.protocol.wire.messages import (
    Assignment,
    Attach,
    Beat,
    CouldLead,
    Died,
    Dismissed,
    Got,
    Hello,
    ItemCopy,
    Join,
    Kind,
    Leading,
    Padding,
    Poll,
    Probe,
    RankStatus,
    Records,
    Register,
    Routed,
    Seal,
    ShardCopy,
    StateCopies,
    Stop,
    Stuck,
    TileCopy,
    Upload,
    Wait,
    WorkerStats,
)
from tailrace.protocol.wire.states import Blob
from tailrace.worker.cluster import stand_in_process
from tailrace.worker.execution import cpu_shares, executors, landings, memory_shares, scratch, starting
from tailrace.worker.execution.deposits import Deposits
from tailrace.worker.execution.executors import Executor
from tailrace.worker.execution.task_driver import TaskDriver
from tailrace.worker.execution.translator import translator
from tailrace.worker.ingest.door import FILES_NEEDED, Door
from tailrace.worker.ingest.intake import LARGE_BYTES, Intake
from tailrace.worker.ingest.link_test import PADDING, LinkTest
from tailrace.worker.ingest.link_timer import LinkTimer
from tailrace.worker.meter import Meter
from tailrace.worker.state_machine import Store
from tailrace.worker.step_timer import StepTimer
from tailrace.worker.storage.arena import Arena
from tailrace.worker.view import Analysis

logger = logging.getLogger("tailrace")

PATIENCE_S = 3.0
"""A handover says what it waits for after this long, and only then does another signal cut it short.

A batch system signals a worker and its parent, which passes the signal on. So the first often comes twice.
"""
RETIRE = signal.SIGRTMIN
"""A pool retires its workers with this. It counts neither as a first signal nor as a second one."""
MEMORY_CHECK_TICKS = 10
REUSED_STATE_BYTES = 1 << 20
MAPPED_BYTES = 8 << 20
"""A result or an intermediate value of this size gets its own mapping, since `malloc` keeps what is freed."""
_COMMONEST_SENDS = frozenset(
    [Got, Timestamp, ProgressReport, Routed, Records, tasks.Seat, tasks.Value, tasks.Retain]
)
_COMMONEST_ARRIVALS = frozenset(
    [*_COMMONEST_SENDS, Blob, RankStatus, Poll, Leading, CouldLead, tasks.Outcome, tasks.Finished]
)
"""The shell only passes these on, so they skip the checks for all the other kinds."""
_PERIODIC = (Poll, Probe, Recorded, Leading, CouldLead)
_MAY_BE_SHARED = tasks.Arrived | Blob | tasks.Ingredient | tasks.ProgramTable
"""An executor reads the payloads of these in the shared memory, if they lie there."""


def serve(
    address: contact.Address,
    *,
    host: str | None = None,
    port: int = 0,
    memory_limit_bytes: int | None = None,
    machine: str | None = None,
    rack: str | None = None,
    run_stand_in: stand_in_process.Runner = stand_in_process.run,
) -> None:
    """Runs a worker until its cluster is stopped, or it has retired after SIGTERM or SIGINT.

    It raises `ClusterError` if a second signal makes it leave with what may be the last copy of something.
    `host` defaults to the local address that leads to the scheduler, and `machine` to the host name.
    """
    scheduler = contact.check(address)
    if (limit := loops.raise_file_limit()) < FILES_NEEDED:
        raise ClusterError(f"`ulimit -n` is {limit}, and a worker needs {FILES_NEEDED}")
    os.environ.update(ONE_THREAD)

    async def main(signalled: asyncio.Event) -> None:
        loop, stop = asyncio.get_running_loop(), asyncio.Event()
        loop.add_signal_handler(RETIRE, stop.set)
        first_signal = asyncio.create_task(signalled.wait())
        first_signal.add_done_callback(lambda _: stop.set())
        loop.set_default_executor(ThreadPool(thread_name_prefix="tailrace-pool"))
        await asyncio.to_thread(executors.prepare)
        while not stop.is_set():
            await serve_one_cluster(stop, signalled)
            gc.collect()  # That unmaps the old store's memory.

    async def serve_one_cluster(stop: asyncio.Event, signalled: asyncio.Event) -> None:
        route = host if host and host not in hosts.WILDCARDS else await _route_to(scheduler, stop)
        if not route or stop.is_set():
            return
        listener, reserved = loops.listen(host or route, port), loops.reserve(host or route, 0)
        advertised = hosts.advertised(host or route, route)
        own = contact.join(advertised, listener.getsockname()[1])
        member = Member(
            secrets.token_hex(8),
            own,
            machine or socket.gethostname(),
            psutil.virtual_memory().total,
            memory_limit_bytes,
            limits.ceilings(),
            rack=rack or "",
            stand_in=contact.join(advertised, reserved.getsockname()[1]),
        )
        shell = _StoreShell(Store(member), host or route, scheduler=scheduler, token=secrets.token_hex())
        shell.names, shell.run_stand_in = [own], run_stand_in
        shell.pulse_counter = PulseCounter(listener)
        shell.start()
        shell.door.listen(listener)
        logger.info("listening at %s", own)
        stopping: asyncio.Future[Any] = asyncio.create_task(stop.wait())
        await asyncio.wait([stopping, shell.cluster_ended], return_when=asyncio.FIRST_COMPLETED)
        stopping.cancel()
        failure = await shell.hand_over(signalled) if stop.is_set() else ""
        reserved.close()
        shell.stop()
        if shell.cluster_ended.done() and isinstance(shell.cluster_ended.result(), Stop):
            stop.set()
        if error := shell.machine.refusal or failure:
            raise ClusterError(error)

    loops.serve(main)


async def _route_to(scheduler: str, stop: asyncio.Event) -> str | None:
    said, locator = "", Locator(scheduler)
    while not stop.is_set():
        try:
            found = await locator.find_again()
            return hosts.route_to(found.host, found.port)
        except (ClusterError, OSError) as error:
            if said != (said := str(error)):
                logger.info("waiting for the scheduler: %s", said)
        await asyncio.sleep(2 * TICK_S)
    return None


class _StoreShell(Shell[Store]):
    longest_pause_s = 0.8  # A new scheduler waits only a few seconds for the workers that know the jobs.

    def __init__(self, machine: Store, host: str, *, scheduler: str, token: str) -> None:
        super().__init__(machine, scheduler=scheduler, token=token)
        member, self._host = machine.member, host
        self.cluster_ended = asyncio.Future[Dismissed | Stop]()
        """Done once the cluster is stopped, or the scheduler of another has dismissed this worker."""
        self._arena = Arena(limits.arena_span_bytes(member.memory_limit_bytes or member.most_bytes))
        self._page_counts, self._private_bytes = ProcFile("/proc/self/statm"), 0
        self._measure_store()
        self._started_bytes = self._private_bytes
        self.pump: Pump = Pump()
        self._intake = Intake(self.connections, working_s=self.pump.working_s)
        self._link_timer = LinkTimer(self._intake, self._test_link, machine.view)
        self._landings = landings.LandingTiles(self._arena, self.connections)
        self._deposits = Deposits(self._arena, self._make_room_and_take)
        self._executors: dict[Link, Executor] = {}
        self._step_timer = StepTimer(self._link_timer, machine.pipelines, self._executors)
        self._meter = Meter(machine, self._intake, self._executors)
        self._scratch = scratch.Scratch(self._executors)
        self._unstarted: dict[Link, Died] = {}
        """The links for which no process could be made. The state machine hears of them on the next tick."""
        self._priorities: dict[Link, int] = {}
        """The priority of each executor and helper process."""
        self._contenders: dict[Executor, cpu_shares.Contender] = {}
        """What the executors' present shares of the CPU were worked out from."""
        self._sized: tuple[object, list[int]] = None, []
        """The sizes of this worker's pieces, after what they follow from. Most epochs leave that alone."""
        self._obstacle = ""
        """Why the scheduler last could not take this worker on."""
        self._has_stirred = True
        """Whether anything but heartbeats and polls has come since it last looked after the worker."""
        self._tiles: deque[tuple[Link, TileCopy, Payload]] = deque()
        """Those that have come in this turn of the event loop, and that the state machine has yet to get."""
        self.door = Door(self)
        self.run_stand_in: stand_in_process.Runner = stand_in_process.run
        self._executor_bytes = 0
        """The memory of all the executors, as last measured."""

    @property
    def _limit_bytes(self) -> int:
        view, member = self.machine.view, self.machine.member
        return (view.workers[view.me].memory_limit_bytes if view.workers else None) or member.most_bytes

    @property
    def _shares(self) -> memory.Shares:
        return memory.divide(self._limit_bytes)

    @property
    def _arena_room_bytes(self) -> int:
        """Idle buffers are given back above this, so that they take no memory that another process needs."""
        # Executors can fill their share between two measurements.
        task_bytes = max(self._executor_bytes, min(self._shares.task_bytes, memory.AMPLE_MARGIN_BYTES))
        other_bytes = task_bytes + self._unmeasured_bytes + memory.HELPER_BYTES
        return min(self._shares.data_bytes, self._shares.common_bytes - other_bytes)

    @property
    def _unmeasured_bytes(self) -> int:
        """What a stand-in takes, and the pages that executors have copied."""
        stand_in_bytes = memory.STAND_IN_BYTES * self.machine.stand_in.is_running
        return stand_in_bytes + len(self._executors) * memory.EXECUTOR_COPIED_BYTES

    @property
    def _idle_room_bytes(self) -> int:
        """Spare buffers stay out of the executors' share, which can fill up between two measurements.

        They also leave each executor room for its start, since the plan counts only the least that it takes.
        What the store holds elsewhere, such as restored states, comes out of the same room.
        """
        task_bytes = self._shares.task_bytes + len(self._executors) * memory.EXECUTOR_BASE_BYTES
        room_bytes = min(self._arena_room_bytes, self._shares.common_bytes - task_bytes)
        return room_bytes - max(0, self._private_bytes - self._started_bytes - self._shares.result_bytes)

    @property
    def _is_idle(self) -> bool:
        is_receiving = self.pump.is_busy or self._intake.is_busy
        if self._has_stirred or is_receiving or self._unstarted or not self.machine.is_between_steps:
            return False
        return all(executor.is_idle for executor in self._executors.values())

    async def hand_over(self, signalled: asyncio.Event) -> str:
        """Waits until the store may leave, or a second signal comes. Returns what went wrong, if anything."""
        store = self.machine
        store.leave()
        await self._until_free(signalled)  # After `RETIRE`, the first signal has yet to come.
        with suppress(TimeoutError):
            await asyncio.wait_for(self._until_free(asyncio.Event()), PATIENCE_S)
        if not self._is_free:
            signalled.clear()
            logger.warning(
                "waiting for other workers to take %s; use `tailrace stop` to end the whole cluster, "
                "or signal again to stop at once",
                store.last_copies or "this one's data",
            )
            await self._until_free(signalled)
        if self.cluster_ended.done() or not store.last_copies:
            return ""
        return "stopped before other workers had taken its data, of which it may have held the only copies"

    @property
    def _is_free(self) -> bool:
        return self.machine.may_leave or self.cluster_ended.done()

    async def _until_free(self, stop: asyncio.Event) -> None:
        while not (self._is_free or stop.is_set()):
            await asyncio.sleep(TICK_S / 2)

    def allocate(self, link: Link, message: Message, size_bytes: int) -> memoryview:
        if isinstance(message, TileCopy):
            key = message.key
            if size_bytes < mmap.PAGESIZE and message.is_summary:  # Copying it costs less than sharing it.
                self._intake.begin(link, key, size_bytes)
                return memoryview(bytearray(size_bytes))
            if not (connection := self.connections[link]).has_payload:
                connection.turn = Turn(self.machine.view.priority_of(key), key.step)
            self._intake.begin(link, key, size_bytes)
            buffer = self._take_buffer(link, size_bytes)
            if size_bytes >= landings.LEAST_BYTES and key.step >= 0:
                self._landings.begin(link, buffer, self.machine.pipelines.arrivals(message, size_bytes))
            return buffer
        self.connections[link].turn = Turn()
        if isinstance(message, Blob | tasks.Rebuilt):
            return self._take_buffer(link, size_bytes)
        if size_bytes < REUSED_STATE_BYTES:
            return super().allocate(link, message, size_bytes)
        is_state = isinstance(message, tasks.Carried | tasks.ShardMade | StateCopies | ShardCopy)
        may_be_table = isinstance(message, Upload | Fragment) or (
            isinstance(message, ItemCopy) and message.key.kind is Kind.PROGRAM
        )
        if is_state or may_be_table:
            return self._take_buffer(link, size_bytes)
        if size_bytes >= MAPPED_BYTES:
            self._measure_store()
            self._arena.trim(self._idle_room_bytes - size_bytes)
            return memoryview(mmap.mmap(-1, size_bytes, mmap.MAP_PRIVATE))
        return super().allocate(link, message, size_bytes)

    def received(self, link: Link, message: Message, payload: Payload) -> None:
        if type(message) is Beat:  # Whatever comes of it can wait for the next flush, or else the tick's.
            if connection := self.connections.get(link):
                connection.peer_holds_gil = message.holds_gil
            if message.shared_s:
                self._intake.grants.budget.hear_clock(message.shared_s)
            self.machine.deliver(link, message, payload)
            return
        self._has_stirred |= type(message) not in _PERIODIC
        if type(message) is TileCopy:
            self._intake.end(link)
            self._landings.end(link, payload)
            self._tiles.append((link, message, payload))
            self.flush_soon()
            return
        self._deliver_tiles()
        if type(message) in _COMMONEST_ARRIVALS:
            super().received(link, message, payload)
        else:
            self._receive_other(link, message, payload)

    def _deliver_tiles(self) -> None:
        """Each read of a rank's tiles pushes the state machine out of the cache, so it gets them together.

        They go before a tick, the end of a link, and any later message but a heartbeat. As with any message,
        an error costs only the link that has brought it.
        """
        while self._tiles:
            link, tile, payload = self._tiles.popleft()
            try:
                self.machine.deliver(link, tile, payload)
            except Exception as error:
                logger.exception("a connection is given up")
                self._fail(link, str(error))

    def _receive_other(self, link: Link, message: Message, payload: Payload) -> None:
        if isinstance(message, tasks.Borrow | tasks.Repaid) and link in self._executors:
            self._hear_of_scratch(link, message)
            return
        if isinstance(message, tasks.Allocate) and link in self._executors:
            self.spawn(self._answer_allocate(self.connections[link], self._executors[link], message))
            return
        if isinstance(message, Join) and not (self._is_running(message) or self.door.has_room_to_wait()):
            self._send_away(last := self.machine.lobby.last_in_line(link, message, self._is_running))
            if last == link:
                return
        if isinstance(message, Wait) and message.fatal:
            signal.raise_signal(signal.SIGTERM)
        elif isinstance(message, Wait) and message.reason != self._obstacle:
            self._obstacle = message.reason
            logger.warning("waiting, because %s", message.reason)
        elif isinstance(message, Dismissed) and not self.cluster_ended.done():
            logger.warning("the scheduler leads a new cluster, so this worker starts again, empty")
            self.cluster_ended.set_result(message)
        elif isinstance(message, Stop) and not self.cluster_ended.done():
            logger.info("the cluster is stopped")
            self.cluster_ended.set_result(message)
        elif isinstance(message, Probe) and self.machine.is_summoned_by(message):
            self._locator.hear_of(message.scheduler)
            self.follow_contact()
        elif isinstance(message, Seal):
            self._intake.grants.budget.hear_clock(message.time_of_day)
        if isinstance(message, Hello) and message.channel.has_grants:
            self.connections[link].use_grants(self._intake.hear_request)
        elif isinstance(message, Attach) and not message.bulk:
            self.connections[link].make_control_link()
            self.watch_peers_machine(link)
        elif isinstance(message, Join):
            self.watch_peers_machine(link)
            self.connections[link].limit_retries()  # Keepalive never runs while a reminder is unanswered.
        if payload and isinstance(message, ItemCopy):
            self._intake.end(link)
        if isinstance(message, Padding):
            self.connections[link].send(message, PADDING)
            self.connections[link].drain()
        placement, serving = self.machine.view.placement, self.machine.view.serving
        super().received(link, message, payload)
        if isinstance(message, RunState):  # A commit ends a claim.
            self._lend_scratch()
        # Any message may bring a new placement into force, since that can wait for a download from a peer.
        if (view := self.machine.view).placement is not placement:
            if serving != view.serving:
                logger.info("benched" if serving else "serving")
            self._locator.others = view.placement.schedulers
            if self._sized[0] != (share := (view.terms, view.ranks)):
                self._sized = share, view.piece_sizes()
            self._intake.expect(sizes := self._sized[1])
            self.spawn(self._arena.prepare(sizes, view.steps_kept, self._idle_room_bytes))

    def _is_running(self, join: Join) -> bool:
        """Whether the rank belongs to the present run, even if it has yet to hear of that."""
        run = self.machine.view.run
        return run is not None and (join.cohort.is_same_run(run.id) or run.has_rank(join.rank, join.instance))

    def _send_away(self, link: Link) -> None:
        connection = self.connections[link]
        connection.send(Wait("a worker with a file to spare: raise `ulimit -n` there", is_crowded=True))
        connection.drain()
        connection.fail("the worker has too few files left")

    async def _answer_allocate(self, to: Connection, executor: Executor, request: tasks.Allocate) -> None:
        to.send(await self._deposits.allocate(executor, request))
        to.drain()

    def opened(self, link: Link) -> None:
        if link == self._scheduler_link:
            self._close_links_of_old_tokens()
        super().opened(link)

    def accepted(self, link: Link) -> None:
        if (connection := self.connections.get(link)) and connection.is_ranks_bulk_link:
            self._intake.attach(link)

    def dial(self, link: Link, address: str, use: Use) -> None:
        if address == HELPER:
            self._fork(link, None, executors.HELPER_MODULE)
        elif address == STAND_IN:
            self._start_stand_in(link)
        elif address not in (EXECUTOR, ENGINE):
            super().dial(link, address, use)
        elif seats := self.machine.pipelines.seated.get(link):
            self._fork(link, next(iter(seats.values())).analysis.deadline_s, executors.MODULE)

    def _start_stand_in(self, link: Link) -> None:
        own_end, its_end = socket.socketpair()
        self.spawn(self.connect(link, None, dialled=True).adopt(own_end))
        contact_files = [self.machine.view.placement.contact_file, self._scheduler]
        run = partial(self.run_stand_in, its_end, self.machine.member, self._host, contact_files)
        self.spawn(loops.in_daemon_thread(run))

    def _fork(self, link: Link, deadline_s: float | None, module: str) -> None:
        try:
            executor = Executor(self._arena.fd, self._shares.task_bytes, deadline_s, module)
        except OSError as error:
            self._unstarted[link] = executors.not_started(error)
            return
        self._executors[link] = executor
        connection = self.connect(link, None, dialled=True)
        connection.shared = partial(self._deposits.collect, executor)
        self.spawn(connection.adopt(executor.socket))
        self.spawn(executor.start())

    def send(self, link: Link, to: Connection, message: Message, payload: Payload) -> None:
        if (
            isinstance(message, _MAY_BE_SHARED)
            and link in self._executors
            and isinstance(payload, memoryview)
        ):
            offset = self._arena.offset(payload)
            to.send(self._landings.vouched(message, offset), payload, offset)
        elif type(message) in _COMMONEST_SENDS:
            to.send(message, payload)
        elif isinstance(message, Schedule):
            to.send_latest(message)
        elif isinstance(message, Beat) and message.sent_at is not None:
            to.send_latest(replace(message, shared_s=self._intake.grants.budget.shared_s))
        elif isinstance(message, Beat):
            to.send_latest(replace(message, intake_s=self._intake.slowest_s))
        elif isinstance(message, Blob | ItemCopy | StateCopies) and self._may_lend(payload):
            to.may_lend = self._may_lend
            to.send(message, payload)
        elif isinstance(message, Hello) and message.channel.has_grants:
            to.use_grants(self._intake.hear_request)
            to.send(message)
        elif isinstance(message, Order):
            self._priorities[link] = memory_shares.priority_of(message, self.machine.view.placement)
            to.send(message, payload)
        elif isinstance(message, tasks.Load | tasks.Begin) and link in self._executors:
            task_bytes = self._shares.task_bytes
            self._executors[link].allow(task_bytes, self._scratch.allowance_bytes(task_bytes))
            to.send(message, payload)
        elif isinstance(message, Register) and (known := self._locator.known):
            to.send(replace(message, cluster_in_file=known.cluster))
        elif isinstance(message, Assignment):
            to.send(replace(message, intake_s=self._intake.slowest_s))
        elif isinstance(message, WorkerStats):
            stats = replace(self._meter.fill_in(message), link_bytes_per_s=self._link_timer.bytes_per_s)
            to.send(replace(stats, memory_bytes=self._memory_bytes(), damaged_frames=self.damaged_frames))
        else:
            to.send(message, payload)

    def drain(self, link: Link, to: Connection) -> None:
        """While the pump is busy it has the other core, and the store's own is the first to be free."""
        executor = self._executors.get(link)
        if executor and not self.pump.is_busy and self.machine.pipelines.is_engine(link):
            executor.wake_elsewhere(to.drain)
        else:
            to.drain()

    def flush(self) -> None:
        """What the events have called for leaves first, since an alert may wait for it."""
        if self._timer:
            self._deliver_tiles()
            self.machine.publish()
            self.carry_out(self.machine.take_actions())
        super().flush()
        self._landings.forget_landed()

    def hangup(self, link: Link) -> None:
        super().hangup(link)
        self._unstarted.pop(link, None)
        if link in self._executors:
            self._executors.pop(link).kill()

    def lost(self, link: Link, reason: str, ending: Ending) -> None:
        self._deliver_tiles()
        if link in self._executors:
            self._executors[link].disconnect()  # The machine is told on a tick, with the cause.
        else:
            super().lost(link, reason, ending)

    def tick_delay_s(self) -> float:
        """Keeps the ticks in phase with the wall clock, by moving the next by up to half a tick."""
        now = time.time()
        return (round(now / TICK_S) + 1) * TICK_S - now

    def set_phase(self) -> None:
        self.machine.phase_ticks = round(time.time() / TICK_S) - self.machine.ticks

    def tick(self) -> None:
        """Each tick finds the caches cold. So between steps, most of this waits for the next heartbeat."""
        self._deliver_tiles()
        self.door.tick()
        self.set_phase()
        if (self.machine.ticks + 1) % TIMEOUTS.beat and self._is_idle:
            super().tick()
            return
        self._has_stirred = False
        for connection in self.connections.values() if self.pump.is_busy else ():
            connection.count_pumped()
        self._intake.grants.is_repairing = not self.machine.view.run_state.complete
        self._intake.tick()
        self._intake.limit_windows(self._link_timer.bytes_per_s)
        self._step_timer.tick(time.monotonic(), self.machine.view)
        self._meter.tick()
        self.follow_contact()
        self.machine.waiting_links = self._intake.waiting_workers()
        self.machine.hopeless_links = {link for link, made in self.connections.items() if made.is_hopeless}
        super().tick()
        if self.machine.ticks % TIMEOUTS.beat == 0 or not self.machine.timings.stages:
            self.machine.timings = self._step_timer.summary(self.machine.view)
        self._deposits.release_abandoned()
        resident_bytes = self._arena.resident_bytes
        self._arena.tick(self._arena_room_bytes, self.machine.ticks)
        self._measure_store()
        self._arena.trim(self._idle_room_bytes)
        self._has_stirred |= self._arena.resident_bytes < resident_bytes  # There may be more to give back.
        for link, executor in list(self._executors.items()):
            executor.watch()
            if executor.is_dead:
                self.connections[link].close()
                self._report_death(link, self._executors.pop(link).death())
        while self._unstarted:
            self._report_death(*self._unstarted.popitem())
        if self.machine.ticks % executors.CHECK_TICKS == 0:
            if any(executor.is_starting for executor in self._executors.values()):
                starting.wake_fork_server()
            else:  # A start reaps too, in another thread, and only one of the two could read an exit status.
                starting.reap()
        self._share_cpu()
        self._report_stuck()
        if self.machine.ticks % MEMORY_CHECK_TICKS == 0:
            self._check_memory()
        self._scratch.watch()
        self._lend_scratch()

    def stop(self) -> None:
        self.door.close()
        super().stop()
        self.pump.close()
        for executor in self._executors.values():
            executor.kill()
        self._arena.close()

    def _close_links_of_old_tokens(self) -> None:
        """Whoever dialled in with a replaced token must prove the new one. Ranks stay, to lose no step."""
        for link, connection in list(self.connections.items()):
            if link > 0 and connection.token != self.token and not self.machine.leads_to_rank(link):
                connection.fail("the token has been replaced")

    def _check_memory(self) -> None:
        """Kills some executors if the worker is over its limit, and they take more than their share."""
        drivers = self.machine.pipelines.drivers.values()
        self._priorities = {link: self._priorities.get(link, 0) for link in self._executors}
        self._priorities |= {driver.link: driver.analysis.priority for driver in drivers}
        usages = {
            executor: memory_shares.Usage(self._priorities[link], executor.own_bytes())
            for link, executor in self._executors.items()
        }
        for link, executor in self._executors.items():
            self._scratch.note_held(link, usages[executor].size_bytes)
        self._executor_bytes, shares = sum(usage.size_bytes for usage in usages.values()), self._shares
        data_bytes = min(shares.data_bytes, self._arena.resident_bytes - self._arena.idle_bytes)
        share_bytes = min(shares.task_bytes, shares.common_bytes - data_bytes)
        if self._executor_bytes > share_bytes:
            if self._memory_bytes() > self._limit_bytes:
                self._arena.release_idle()
            # Idle buffers are no reason to kill, even if there are more than one call gives back.
            store_bytes = self._store_bytes() - self._arena.idle_bytes
            left_bytes = self._limit_bytes - store_bytes
            for executor in memory_shares.victims(usages, max(share_bytes, left_bytes)):
                executor.kill(f"ran out of memory at {usages[executor].size_bytes >> 20} MiB")

    def _hear_of_scratch(self, link: Link, message: tasks.Borrow | tasks.Repaid) -> None:
        if isinstance(message, tasks.Repaid):
            self._scratch.end_loan(link, message.next_bytes)
        elif seats := self.machine.pipelines.seated.get(link):
            driver = seats.get(message.seat) or next(iter(seats.values()))
            analysis, pipeline = (
                driver.analysis,
                driver.analysis.pipeline.id * (-1 if driver.is_caller else 1),
            )
            waiting_bytes = self._waiting_bytes(analysis) if message.size_bytes is None else 0
            turn = scratch.StepTurn(message.step, pipeline, analysis.priority)
            self._scratch.ask(link, scratch.ScratchRequest(turn, message.size_bytes, waiting_bytes))
        self._lend_scratch()

    def _waiting_bytes(self, analysis: Analysis) -> int:
        """The most that a step's waiting values take on any worker, so that all give it the same claim."""
        spec, primaries = analysis.spec, self.machine.view.placement.primaries
        by_worker = np.bincount(primaries, spec.scratch_bytes.by_rank(len(primaries))[: len(primaries)])
        return int(by_worker.max(initial=0)) + spec.scratch_bytes.get(COORDINATOR, 0) + spec.result_bytes

    def _turns(self) -> dict[Link, scratch.StepTurn]:
        """An engine has no place in that order, since it could wait for a claim that needs it to go on."""
        return {
            driver.link: scratch.StepTurn(step, pipeline, driver.analysis.priority)
            for pipeline, driver in self.machine.pipelines.drivers.items()
            if not driver.executor.is_engine
            if (cursor := self.machine.view.cursor(pipeline)) and not (cursor.suspended or cursor.is_held_up)
            for step in cursor.uncommitted()[:1]
        }

    def _lend_scratch(self) -> None:
        for link in self._scratch.lend(
            lambda: self._limit_bytes - self._store_bytes(),
            self._shares.task_bytes,
            self._turns,
            self.machine.view.run_state.unreserved_bytes,
        ):
            # A loan that is alone is granted whatever it needs, so idle buffers make way for it.
            if (free_bytes := self._limit_bytes - self._store_bytes() - self._scratch.promised_bytes()) < 0:
                self._arena.trim(self._arena.resident_bytes + free_bytes)
            if connection := self.connections.get(link):
                connection.send(tasks.Lent())
                connection.drain()

    def _report_death(self, link: Link, death: Died) -> None:
        logger.warning("an executor %s", death.cause)
        self.received(link, death, b"")
        super().lost(link, death.cause, Ending.CLOSED)

    def _take_buffer(self, link: Link, size_bytes: int) -> memoryview:
        """Returns a buffer for a payload, and pauses the link while a thread faults its pages in.

        A gigabyte of fresh pages can take seconds, which would block the event loop.
        """
        needs_pages = size_bytes >= LARGE_BYTES and not self._arena.has_idle(size_bytes)
        buffer = self._make_room_and_take(size_bytes)
        if needs_pages:
            self._intake.hold_until(link, asyncio.ensure_future(self._arena.fault_in(buffer)))
        return buffer

    def _may_lend(self, payload: Payload) -> bool:
        """Whether a socket may read this payload in place, until the peer confirms it or the link closes.

        If a peer reads it after that, and the buffer has been used again, its tag no longer fits.
        """
        is_large = len(payload) >= REUSED_STATE_BYTES
        return is_large and isinstance(payload, memoryview) and self._arena.offset(payload) != INLINE

    def _make_room_and_take(self, size_bytes: int) -> memoryview:
        if not self._arena.has_idle(size_bytes):
            self._arena.trim(self._idle_room_bytes - size_bytes)
        return self._arena.take(size_bytes)

    def _test_link(self, address: str) -> LinkTest:
        test = LinkTest(self._intake, self.token)
        self.spawn(test.connection.open(address))
        return test

    def _occupied(self) -> list[tuple[Executor, list[TaskDriver]]]:
        seated = self.machine.pipelines.seated.items()
        return [
            (self._executors[link], [*seats.values()]) for link, seats in seated if link in self._executors
        ]

    def _report_stuck(self) -> None:
        for executor, (driver, *_) in self._occupied():
            limit_ticks = executors.STUCK_ENGINE_TICKS if driver.executor.is_engine else TIMEOUTS.stuck
            if (stuck := executor.stuck_s() >= limit_ticks * TICK_S) != driver.stuck:
                self.received(driver.link, Stuck(stuck), b"")

    def _share_cpu(self) -> None:
        cursors = self.machine.view.run_state.cursors
        suspended = {pipeline for pipeline, cursor in cursors.items() if cursor.suspended}
        contenders = {
            executor: cpu_shares.Contender(
                drivers[0].analysis.priority,
                sum(executor.seat(driver.seat).account.cost_s() for driver in drivers),
                executor.stuck_s(),
                executor.is_demoted,
                all(not driver.has_work or driver.analysis.pipeline.id in suspended for driver in drivers),
            )
            for executor, drivers in self._occupied()
        }
        if contenders == self._contenders:
            return
        self._contenders = contenders
        for executor, demotion in zip(contenders, cpu_shares.demotions([*contenders.values()]), strict=True):
            executor.demote(demotion)

    def _memory_bytes(self) -> int:
        return self._store_bytes() + sum(executor.own_bytes() for executor in self._executors.values())

    def _measure_store(self) -> None:
        _, resident, shared, *_ = self._page_counts.numbers()
        self._private_bytes = (resident - shared) * mmap.PAGESIZE

    def _store_bytes(self) -> int:
        self._measure_store()
        store_bytes = max(0, self._private_bytes - self._started_bytes) + self._arena.resident_bytes
        return memory.BASE_BYTES + store_bytes + self._unmeasured_bytes + translator().size_bytes
