"""The scheduler's process."""

import asyncio
import ipaddress
import logging
import socket
import time
from pathlib import Path

from msgspec.structs import replace

from tailrace import storage
from tailrace.errors import ClusterError
from tailrace.net import contact, loops
from tailrace.net.connection import Connection, Traffic
from tailrace.net.contact import Contact
from tailrace.net.shell import Shell
from tailrace.net.system import hosts
from tailrace.protocol.state_machine import SCHEDULER, TICK_S, Ending, Link, Message, Payload
from tailrace.protocol.timeouts import TIMEOUTS
from tailrace.protocol.wire.messages import Answer, Counted, Join, Stop, Wait
from tailrace.scheduler import history, succession
from tailrace.scheduler.audit import AuditLog
from tailrace.scheduler.recovery.takeover import Predecessor
from tailrace.scheduler.state_machine import Scheduler

logger = logging.getLogger("tailrace")

SPARE_FILES = 64


def serve(
    *,
    host: str = "127.0.0.1",
    port: int = 0,
    contact_file: Path | None = None,
    lost_timeout_s: float | None = None,
    rank_timeout_s: float = 5.0,
) -> None:
    """Runs a scheduler until it is told to stop. Raises ClusterError once another takes the contact file."""
    earlier = succession.read_earlier(contact_file)
    begins_empty = contact_file is not None and not storage.exists(contact_file)
    token = succession.choose_token(contact_file, earlier)
    file_limit = loops.raise_file_limit()

    async def main(stop: asyncio.Event) -> None:
        predecessor = (
            await succession.find_predecessor(contact_file) if contact_file and earlier else Predecessor.NONE
        )
        listener = loops.listen(host, port)
        reachable = hosts.advertised(host, socket.gethostname())
        own = succession.succeed(earlier, reachable, listener.getsockname()[1], token)
        if ipaddress.ip_address(listener.getsockname()[0]).is_loopback:
            own = replace(own, loopback=hosts.own_loopback())
        machine = Scheduler(
            own.epoch,
            None if lost_timeout_s is None else round(lost_timeout_s / TICK_S),
            round(rank_timeout_s / TICK_S),
        )
        machine.predecessor, machine.cluster, machine.begins_empty = predecessor, own.cluster, begins_empty
        if contact_file:
            own = replace(own, path=str(contact_file.parent.resolve() / contact_file.name))
            machine.ended_clusters = history.add(own, found_no_file=begins_empty)
        shell = _SchedulerShell(machine, own, file_limit, stop)
        # Those who have no contact file cannot know its name.
        shell.names = [own.name, own.address, SCHEDULER]
        shell.start()
        server = await asyncio.get_running_loop().create_server(
            shell.accept, sock=listener, backlog=loops.BACKLOG
        )
        successor = asyncio.Future[Contact]()
        if contact_file:
            shell.note_led_at(time.monotonic())
            contact.write(contact_file, own)
            # A link on the way may later lead to another cluster's folder, so the real path is watched.
            successor = asyncio.create_task(
                succession.await_successor(Path(own.path), own, shell.note_led_at)
            )
            successor.add_done_callback(lambda _: stop.set())
        logger.info("listening at %s", own.address)
        await stop.wait()
        server.close()
        shell.stop()
        if successor.done():
            raise ClusterError(f"the scheduler at {successor.result().address} has taken over {contact_file}")

    loops.serve(main)


class _SchedulerShell(Shell[Scheduler]):
    def __init__(self, machine: Scheduler, own: Contact, file_limit: int, ended: asyncio.Event) -> None:
        super().__init__(machine, token=own.token)
        self._own, self._file_limit, self._ended = own, file_limit, ended
        self._traffic = Traffic()
        self._audit = AuditLog(machine)
        self._said = ""

    def note_led_at(self, time_s: float) -> None:
        self.machine.led_at = time_s

    def connect(self, link: Link, token: str | None, *, dialled: bool) -> Connection:
        made = super().connect(link, token, dialled=dialled)
        made.traffic = self._traffic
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
        for _ in range(TIMEOUTS.failover):
            for link in self.machine.membership.workers:
                self.machine.send(link, Stop())
            self.flush()
            await asyncio.sleep(TICK_S)
            if not self.machine.membership.workers:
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
