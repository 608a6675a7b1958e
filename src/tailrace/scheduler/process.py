"""The scheduler's process."""

import asyncio
import ipaddress
import logging
import secrets
import socket
import time
from functools import partial
from pathlib import Path

from msgspec.structs import replace

from tailrace import storage
from tailrace.errors import ClusterError
from tailrace.net import contact, loops
from tailrace.net.connection import Connection, Traffic
from tailrace.net.contact import Contact
from tailrace.net.gateway import Gateway
from tailrace.net.locator import WATCH_S
from tailrace.net.shell import Shell
from tailrace.net.system import hosts
from tailrace.protocol.state_machine import SCHEDULER, TICK_S, Ending, Link, Message, Payload
from tailrace.protocol.timeouts import TIMEOUTS
from tailrace.protocol.wire.messages import Answer, Counted, Join, Stop, Wait
from tailrace.scheduler.audit import AuditLog
from tailrace.scheduler.leadership import succession
from tailrace.scheduler.leadership.entries import Leader
from tailrace.scheduler.leadership.folder import LogFolder
from tailrace.scheduler.leadership.log import Operation
from tailrace.scheduler.state_machine import Scheduler

logger = logging.getLogger("tailrace")

SPARE_FILES = 64


def serve(
    *,
    host: str = "127.0.0.1",
    port: int = 0,
    contact_file: Path,
    lost_timeout_s: float | None = None,
    rank_timeout_s: float = 5.0,
) -> None:
    """Runs a scheduler until it is told to stop. Raises ClusterError once another takes the contact file."""
    # A link on the way may later lead to another cluster's folder, so the real path is used.
    path = contact_file.parent.resolve() / contact_file.name
    earlier = succession.read_earlier(path)
    token = succession.choose_token(path, earlier)

    async def main(stop: asyncio.Event) -> None:
        if earlier:
            await succession.check_vacant(path)
        listener = loops.listen(host, port)
        bound_host, bound_port = listener.getsockname()[:2]
        leader = Leader(
            secrets.token_hex(8),
            contact.join(hosts.advertised(host, socket.gethostname()), bound_port),
            None if lost_timeout_s is None else round(lost_timeout_s / TICK_S),
            round(rank_timeout_s / TICK_S),
        )
        claim = await loops.in_daemon_thread(partial(succession.claim, path, earlier, leader))
        loopback = hosts.own_loopback() if ipaddress.ip_address(bound_host).is_loopback else ""
        own = Contact(host, port, token, cluster=claim.cluster, loopback=loopback, path=storage.text_of(path))
        own = replace(own.at(leader.address), epoch=claim.epoch)
        shell = _SchedulerShell(machine := Scheduler(claim), own, stop)
        # Those who have no contact file cannot know its name.
        shell.names = [own.name, own.address, SCHEDULER]
        contact.write(path, own)
        shell.start()
        server = await asyncio.get_running_loop().create_server(
            shell.accept, sock=listener, backlog=loops.BACKLOG
        )
        logger.info("listening at %s", own.address)
        await stop.wait()
        server.close()
        shell.stop()
        if machine.is_deposed:
            successor = machine.log.latest.leader
            raise ClusterError(f"the scheduler at {successor.address} has taken over {contact_file}")

    loops.serve(main)


class _SchedulerShell(Shell[Scheduler]):
    def __init__(self, machine: Scheduler, own: Contact, ended: asyncio.Event) -> None:
        super().__init__(machine, token=own.token)
        self._own, self._ended, self._file_limit = own, ended, loops.raise_file_limit()
        self._traffic = Traffic()
        self._gateway = Gateway(
            lambda: [worker.member.address for worker in machine.membership.workers.values()]
        )
        self._audit = AuditLog(machine)
        self._said = ""

    def start(self) -> None:
        super().start()
        self.spawn(self._keep_contact_file())

    def flush(self) -> None:
        super().flush()
        if self.machine.is_deposed:
            self._ended.set()
        elif operation := self.machine.log.take_operation():
            self.spawn(self._run_on_log(operation))

    async def _run_on_log(self, operation: Operation) -> None:
        folder = LogFolder(storage.path_of(self._own.path))
        self.machine.log.finish(await loops.in_daemon_thread(partial(operation.run, folder)))
        self.flush()

    async def _keep_contact_file(self) -> None:
        while not self._ended.is_set():
            await loops.in_daemon_thread(partial(succession.mend, self._own, self.machine.log.latest))
            await asyncio.sleep(WATCH_S)

    def connect(self, link: Link, token: str | None, *, dialled: bool) -> Connection:
        made = super().connect(link, token, dialled=dialled)
        made.traffic, made.gateway = self._traffic, self._gateway
        return made

    def received(self, link: Link, message: Message, payload: Payload) -> None:
        if isinstance(message, Stop):
            self.machine.send(link, Answer())
            self.spawn(self._stop_cluster())
        if isinstance(message, Join):
            needed = message.size + len(self.machine.membership.workers) + SPARE_FILES
            if needed > self._file_limit:
                reason = f"the scheduler's `ulimit -n` is {self._file_limit}, and this run needs {needed}"
                self._say(reason)
                self.machine.send(link, Wait(reason, fatal=True))
                return
            self.watch_peers_machine(link)
            self.connections[link].limit_retries()  # Keepalive never runs while a reminder is unanswered.
        self._audit.received(link, message, payload)
        super().received(link, message, payload)

    async def _stop_cluster(self) -> None:
        """The scheduler goes last, so that no worker takes its end for a fault."""
        self.machine.is_stopping = True
        for _ in range(TIMEOUTS.failover):
            for link in self.machine.membership.workers:
                self.machine.send(link, Stop())
            self.flush()
            await asyncio.sleep(TICK_S)
            if not (self.machine.membership.workers or self.machine.log.pending):
                break
        self._ended.set()

    def lost(self, link: Link, reason: str, ending: Ending) -> None:
        self._audit.lost(link)
        super().lost(link, reason, ending)

    def send(self, link: Link, to: Connection, message: Message, payload: Payload) -> None:
        if isinstance(message, Counted):
            message = replace(message, statistics=replace(message.statistics, **vars(self._traffic)))
        self._audit.sent(link, message)
        to.send(message, payload)

    def tick(self) -> None:
        self.machine.unix_time = time.time()
        super().tick()
        self._audit.tick()
        while self.machine.membership.news:
            logger.warning("%s", self.machine.membership.news.pop(0))
        if self.machine.ticks % 10 == 1:
            waiting_for, workers = self.machine.waiting_for, len(self.machine.placement.members)
            self._say(f"waiting for {waiting_for}" if waiting_for else f"running on {workers} workers")

    def _say(self, text: str) -> None:
        if text != self._said:
            self._said = text
            logger.info("%s", text)
