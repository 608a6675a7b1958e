"""The scheduler's process."""

import asyncio
import logging
import os
import secrets
import socket
import time
from contextlib import closing, suppress
from pathlib import Path

from msgspec.structs import replace

from tailrace import storage
from tailrace.errors import ClusterError
from tailrace.net import contact, loops
from tailrace.net.calls import PATIENCE_S, Caller
from tailrace.net.connection import Connection, Traffic
from tailrace.net.contact import TOKEN_VARIABLE, Contact
from tailrace.net.shell import Shell
from tailrace.net.system import hosts
from tailrace.protocol.state_machine import SCHEDULER, TICK_S, Ending, Link, Message, Payload
from tailrace.protocol.wire.messages import Count, Counted, Join, Wait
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
    """Runs a scheduler until SIGTERM or SIGINT.

    The token is TAILRACE_TOKEN, else that of the contact file which is being replaced, so that a
    restarted scheduler is known to its workers, else a new one.
    """
    token = os.environ.get(TOKEN_VARIABLE) or _earlier_token(contact_file)
    file_limit = loops.raise_file_limit()

    async def main(stop: asyncio.Event) -> None:
        predecessor = await _find_predecessor(contact_file) if contact_file else Predecessor.NONE
        listener = loops.listen(host, port)
        reachable = hosts.advertised(host, socket.gethostname())
        own = Contact(reachable, listener.getsockname()[1], token)
        machine = Scheduler(
            time.time_ns() // 1_000_000,
            None if lost_timeout_s is None else round(lost_timeout_s / TICK_S),
            round(rank_timeout_s / TICK_S),
        )
        machine.predecessor = predecessor
        shell = _SchedulerShell(machine, token, file_limit)
        shell.start()
        server = await asyncio.get_running_loop().create_server(
            shell.accept, sock=listener, backlog=loops.BACKLOG
        )
        if contact_file:
            contact.write(contact_file, own)
        logger.info("listening at %s", own.address)
        await stop.wait()
        server.close()
        shell.stop()

    loops.serve(main)


async def _find_predecessor(contact_file: Path) -> Predecessor:
    """Raises ClusterError if it is alive: taking its file would split its users between two clusters."""
    if not storage.exists(contact_file):
        return Predecessor.NONE
    address = str(contact_file.absolute())
    try:
        with closing(Caller(address)) as caller:
            await caller.ask(SCHEDULER, Count(), Counted)
    except (ClusterError, ValueError):
        return Predecessor.SILENT if _is_silent(address) else Predecessor.ENDED
    raise ClusterError(
        f"the scheduler of {contact_file} is still running: stop it, or choose another contact file"
    )


def _is_silent(contact_file: str) -> bool:
    """Whether the machine that the file names neither takes a connection nor refuses it."""
    try:
        earlier = contact.read(contact_file)
        socket.create_connection((earlier.host, earlier.port), PATIENCE_S).close()
    except (ClusterError, ValueError, ConnectionRefusedError, socket.gaierror):
        return False
    except OSError:
        return True
    return False


def _earlier_token(contact_file: Path | None) -> str:
    if contact_file is None:
        raise ClusterError(f"nobody could learn the token: set {TOKEN_VARIABLE}, or name a contact file")
    with suppress(OSError, ClusterError):
        found = contact_file.stat()
        if found.st_uid == os.getuid() and not found.st_mode & 0o077:
            return contact.read(contact_file).token
    return secrets.token_urlsafe(32)


class _SchedulerShell(Shell[Scheduler]):
    def __init__(self, machine: Scheduler, token: str, file_limit: int) -> None:
        super().__init__(machine, token=token)
        self._file_limit = file_limit
        self._traffic = Traffic()
        self._audit = AuditLog(machine)
        self._said = ""

    def connect(self, link: Link, token: str | None, *, dialled: bool) -> Connection:
        made = super().connect(link, token, dialled=dialled)
        made.traffic = self._traffic
        return made

    def received(self, link: Link, message: Message, payload: Payload) -> None:
        if isinstance(message, Join):
            needed = message.size + len(self.machine.membership.workers) + SPARE_FILES
            if needed > self._file_limit:
                reason = f"the scheduler's `ulimit -n` is {self._file_limit}, and this run needs {needed}"
                self._say(reason)
                self.machine.send(link, Wait(reason, fatal=True))
                return
        self._audit.received(link, message, payload)
        super().received(link, message, payload)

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
