"""The shells of a scheduler that leads, and of one that stands by. Both also run the log's operations."""

import asyncio
import logging
import socket
import time
from functools import partial
from pathlib import Path
from typing import TypeVar

from msgspec.structs import replace

from tailrace.errors import ClusterError
from tailrace.net import contact, loops
from tailrace.net.connection import Connection, Traffic
from tailrace.net.contact import Contact
from tailrace.net.gateway import Gateway
from tailrace.net.locator import WATCH_S
from tailrace.net.pulses import PulseCounter
from tailrace.net.shell import Shell
from tailrace.protocol import paths
from tailrace.protocol.state_machine import (
    SCHEDULER,
    TICK_S,
    DeferredTask,
    Ending,
    Link,
    Machine,
    Message,
    Payload,
)
from tailrace.protocol.timeouts import TIMEOUTS
from tailrace.protocol.wire.messages import Counted, Describe, Reply, Seal, Stop
from tailrace.scheduler.audit import AuditLog
from tailrace.scheduler.leadership import succession
from tailrace.scheduler.leadership.entries import Entry
from tailrace.scheduler.leadership.folder import LogFolder
from tailrace.scheduler.leadership.heartbeats import Heartbeats
from tailrace.scheduler.leadership.log import LogOperation
from tailrace.scheduler.leadership.recipes import RecipeFiles
from tailrace.scheduler.leadership.stand_in import StandIn
from tailrace.scheduler.state_machine import Scheduler

logger = logging.getLogger("tailrace")


AnyMachine = TypeVar("AnyMachine", bound=Machine)
M = TypeVar("M", bound=Scheduler | StandIn)


class _RestingShell(Shell[AnyMachine]):
    """While its machine only has heartbeats to send, it wakes once for each, and runs the ticks together."""

    _ticks_due = 1

    @property
    def may_rest(self) -> bool:
        return True

    def schedule_tick(self) -> None:
        for _ in range(self._ticks_due - 1):
            self.tick()
        self._ticks_due = TIMEOUTS.beat if self.may_rest else 1
        self._timer = self._loop.call_later(self._ticks_due * TICK_S, self._tick)

    def flush(self) -> None:
        super().flush()
        if self._timer and self._ticks_due > 1 and not self.may_rest:
            self._timer.cancel()
            self._ticks_due = 1  # The ticks of the rest must not count against what begins now.
            self.schedule_tick()


class _LogShell(_RestingShell[M]):
    def __init__(self, machine: M, contact_file: Path, token: str) -> None:
        super().__init__(machine, scheduler=str(contact_file), token=token)
        self._folder = LogFolder(contact_file)
        self._flushed = asyncio.Event()

    def flush(self) -> None:
        super().flush()
        self._flushed.set()
        if self._timer and (operation := self.machine.log.take_operation()):
            self.spawn(self._run_on_log(operation))

    async def _next_flush(self) -> None:
        """Waits for a tick at most, and wakes the process no more often than it wakes anyway."""
        self._flushed.clear()
        await self._flushed.wait()

    async def _run_on_log(self, operation: LogOperation) -> None:
        self.machine.log.finish(await loops.in_daemon_thread(partial(operation.run, self._folder)))
        self.flush()


class StandInShell(_LogShell[StandIn]):
    def __init__(self, machine: StandIn, contact_file: Path, token: str, ended: asyncio.Event) -> None:
        """`ended` is set once the process should end."""
        super().__init__(machine, contact_file, token)
        self._ended = ended

    @property
    def may_rest(self) -> bool:
        return not self.machine.wants_to_lead()

    def opened(self, link: Link) -> None:
        """A stand-in leads only with a token that a worker has accepted."""
        self.token = self.connections[link].token or self.token
        super().opened(link)

    async def next_claim(self, last: Entry | None) -> Entry | None:
        """Returns the next claim that it wins, or None if the process should end."""
        while not self._ended.is_set():
            if self.machine.won not in (None, last):
                return self.machine.won
            await self._next_flush()
        return None

    def tick(self) -> None:
        self._locator.watch()  # A scheduler that somebody starts may change the token.
        super().tick()

    def flush(self) -> None:
        super().flush()
        if self.machine.is_over:
            self._ended.set()


class SchedulerShell(_LogShell[Scheduler]):
    def __init__(self, machine: Scheduler, own: Contact, recipes: RecipeFiles, ended: asyncio.Event) -> None:
        super().__init__(machine, paths.path_of(own.path), own.token)
        loops.raise_file_limit()
        self._own, self._recipes, self._ended = own, recipes, ended
        self._stoppers: dict[Link, Stop] = {}
        """The requests to stop the cluster. They are answered once no recipe can come back."""
        self._stop_trouble: str | None = None
        """Set once the stop is on disk, or cannot be put there. It then says why not."""
        self._traffic = Traffic()
        self._gateway = Gateway(
            lambda: [worker.member.address for worker in machine.membership.workers.values()]
        )
        self._audit = AuditLog(machine)
        self._said = ""
        self._clients: set[Link] = set()
        """The links that have asked for the cluster's jobs. They are told if it is stopped."""
        # Those who have no contact file cannot know its name.
        self.names = [own.name, own.address, SCHEDULER]

    @property
    def may_rest(self) -> bool:
        return False

    async def lead(self, listener: socket.socket) -> None:
        """Returns once the process should end, or another scheduler has claimed the cluster."""
        machine = self.machine
        heartbeats = _RestingShell(Heartbeats(machine, machine.log), token=self.token)
        loops.background().call_soon_threadsafe(heartbeats.start)
        self.pulse_counter = PulseCounter(listener)
        self.start()
        self.spawn(self._keep_contact_file())
        self.spawn(self._publish_workers())
        self.spawn(self._keep_recipes())
        server = await self._loop.create_server(self.accept, sock=listener, backlog=loops.BACKLOG)
        logger.info("listening at %s", self._own.address)
        while not (self._ended.is_set() or machine.is_deposed or machine.is_stopping):
            await self._next_flush()
        if machine.is_stopping:
            # A stand-in ends with its worker, so the workers go only once the stop is on disk.
            while self._stop_trouble is None and not self._ended.is_set():
                await self._next_flush()
            await self._stop_cluster()
        loops.background().call_soon_threadsafe(heartbeats.stop)
        server.close()
        self.stop()

    async def _keep_contact_file(self) -> None:
        """A missing folder is made again only at the second look, since it may just be being exchanged."""
        is_missing = False
        while self._timer:
            was_missing = is_missing
            is_missing = await loops.in_daemon_thread(partial(succession.lacks_folder, self._own))
            if was_missing or not is_missing:
                await loops.in_daemon_thread(partial(succession.mend, self._own, self.machine.log.latest))
            await asyncio.sleep(WATCH_S)

    async def _publish_workers(self) -> None:
        """Keeps the file from which ranks learn where to join. If it is out of date, they ask here."""
        published: list[str] = []
        while self._timer:
            await self._next_flush()
            if (addresses := self.machine.lobby_addresses) and addresses != published:
                try:
                    await loops.in_daemon_thread(partial(contact.write_workers, self._own, addresses))
                    published = addresses
                except ClusterError:
                    await asyncio.sleep(WATCH_S)

    async def _keep_recipes(self) -> None:
        """It also looks now and then while nothing changes, since the folder may have been removed."""
        machine, kept_revision, kept_at, trouble = self.machine, 0, 0.0, ""
        while self._timer and not machine.is_stopping:
            revision = machine.registry.table.revision
            is_due = revision != kept_revision or time.monotonic() - kept_at >= WATCH_S
            if is_due and machine.epochs and not machine.is_deposed:
                try:
                    await loops.in_daemon_thread(partial(self._recipes.keep, machine.recipes_to_keep()))
                    kept_revision, kept_at, trouble = revision, time.monotonic(), ""
                except OSError as error:
                    if trouble != (trouble := str(error.strerror)):
                        logger.warning("the recipes cannot be kept for a later cluster: %s", trouble)
                    await asyncio.sleep(WATCH_S)
                await asyncio.sleep(TICK_S)
            await self._next_flush()
        if machine.is_stopping:
            await self._record_stop()

    async def _record_stop(self) -> None:
        trouble = ""
        try:
            await loops.in_daemon_thread(self._recipes.keep_none)
        except OSError as error:
            trouble = (
                f"the cluster has stopped, but its recipes cannot be removed ({error.strerror}). "
                "Remove the contact file, or the next cluster will have them"
            )
            logger.warning("%s", trouble)
        self._stop_trouble = trouble
        self._answer_stoppers()

    def _answer_stoppers(self) -> None:
        while self._stoppers and self._stop_trouble is not None:
            link, request = self._stoppers.popitem()
            self.machine.send(link, Reply(self._stop_trouble if request.if_version is None else ""))

    def run_deferred(self, task: DeferredTask) -> None:
        """Slow work runs in a thread, so that the workers are still answered."""
        self.spawn(self._work_aside(task))

    async def _work_aside(self, task: DeferredTask) -> None:
        await loops.in_daemon_thread(task.work)
        self.flush_soon()

    def connect(self, link: Link, token: str | None, *, dialled: bool) -> Connection:
        made = super().connect(link, token, dialled=dialled)
        made.traffic, made.gateway = self._traffic, self._gateway
        return made

    def received(self, link: Link, message: Message, payload: Payload) -> None:
        if isinstance(message, Stop) and message.if_version not in (None, self.machine.placement.version):
            self.machine.send(link, Reply("a run, a job or a worker has come or gone since"))
        elif isinstance(message, Stop):
            self._stoppers[link], self.machine.is_stopping = message, True
            self._answer_stoppers()
            jobs = {job.id: job.name for job in self.machine.placement.jobs}
            for client in self._clients - {link}:
                self.machine.send(client, Stop(jobs))
        elif isinstance(message, Describe):
            self._clients.add(link)
        self._audit.received(link, message, payload)
        super().received(link, message, payload)

    async def _stop_cluster(self) -> None:
        """The scheduler goes last, so that no worker takes its end for a fault."""
        for _ in range(TIMEOUTS.failover):
            for link in self.machine.membership.workers:
                self.machine.send(link, Stop())
            self.flush()
            await asyncio.sleep(TICK_S)
            if not (self.machine.membership.workers or self.machine.log.pending):
                break
        self._ended.set()

    def lost(self, link: Link, reason: str, ending: Ending) -> None:
        if link in self.machine.applicants.probes and reason != self.trouble:
            self.trouble = reason
            logger.warning("a new worker cannot be called back: %s", reason)
        self._clients.discard(link)
        self._stoppers.pop(link, None)
        self._audit.lost(link)
        super().lost(link, reason, ending)

    def send(self, link: Link, to: Connection, message: Message, payload: Payload) -> None:
        if isinstance(message, Counted):
            message = replace(message, statistics=replace(message.statistics, **vars(self._traffic)))
        elif isinstance(message, Seal):
            message = replace(message, time_of_day=time.time())
        self._audit.sent(link, message)
        to.send(message, payload)

    def tick(self) -> None:
        self.machine.unix_time = time.time()
        super().tick()
        self._audit.tick()
        while self.machine.membership.news:
            logger.warning("%s", self.machine.membership.news.pop(0))
        while self.machine.balance.news:
            logger.warning("%s", self.machine.balance.news.pop(0))
        if self.machine.ticks % 10 == 1:
            waiting_for, workers = self.machine.waiting_for, len(self.machine.placement.members)
            self._say(f"waiting for {waiting_for}" if waiting_for else f"running on {workers} workers")

    def _say(self, text: str) -> None:
        if text != self._said:
            self._said = text
            logger.info("%s", text)
