"""The process of a scheduler that somebody starts, and that of a worker's stand-in."""

import asyncio
import ipaddress
import logging
import os
import secrets
import socket
from functools import partial
from pathlib import Path

from msgspec.structs import replace

from tailrace.errors import ClusterError
from tailrace.net import contact, loops
from tailrace.net.contact import Contact
from tailrace.net.system import hosts
from tailrace.protocol import paths
from tailrace.protocol.control.placement import Member
from tailrace.protocol.state_machine import TICK_S
from tailrace.scheduler.leadership import succession
from tailrace.scheduler.leadership.entries import Entry, Leader
from tailrace.scheduler.leadership.folder import LogFolder
from tailrace.scheduler.leadership.recipes import RecipeFiles
from tailrace.scheduler.leadership.stand_in import ReplacedScheduler, WorkersStandIn
from tailrace.scheduler.shell import SchedulerShell, StandInShell
from tailrace.scheduler.state_machine import Scheduler

logger = logging.getLogger("tailrace")

WORKER_LINK = 1


def serve(
    *,
    host: str = "127.0.0.1",
    port: int = 0,
    contact_file: Path,
    lost_timeout_s: float | None = None,
    rank_timeout_s: float = 5.0,
    all_workers: int = 0,
) -> None:
    """Runs a scheduler until it is told to stop. Raises ClusterError once another takes the contact file."""
    # A link on the way may later lead to another cluster's folder, so the real path is used.
    path = contact_file.parent.resolve() / contact_file.name
    succession.await_mending(path)
    predecessor = earlier = succession.read_earlier(path)
    if earlier and succession.is_copy(path, earlier):
        logger.warning("%s is a copy of %s, so this is a new, empty cluster", path, earlier.path)
        predecessor = None
    token = succession.choose_token(path, predecessor)

    async def main(stop: asyncio.Event) -> None:
        if predecessor:
            await succession.check_vacant(path)
        with loops.reserve(host, port) as reserved:
            leader = Leader(
                secrets.token_hex(8),
                contact.join(hosts.advertised(host, socket.gethostname()), reserved.getsockname()[1]),
                None if lost_timeout_s is None else round(lost_timeout_s / TICK_S),
                round(rank_timeout_s / TICK_S),
                contact_file=paths.text_of(path),
                all_workers=all_workers,
            )
            claim = await loops.in_daemon_thread(partial(succession.claim, path, earlier, leader))
            latest = await _lead(claim, host, path, token, stop, is_first=True)
            if stop.is_set():
                return
            replaced = ReplacedScheduler(claim, latest)
            shell = StandInShell(replaced, path, token, stop)
            shell.start()
            await _stand_by(shell, host, path, stop)
        if replaced.is_over:
            successor = replaced.log.latest.leader
            raise ClusterError(f"the scheduler at {successor.address} has taken over {contact_file}")

    loops.serve(main)


def stand_in_for(worker: Member, link_fd: int, host: str, contact_files: list[str]) -> None:
    """Runs a worker's stand-in until the link to that worker closes. It takes no notice of SIGTERM.

    `contact_files` has the scheduler's name for that file, and then the worker's.
    """
    files = [paths.path_of(name) for name in contact_files]
    writable = [path for path in files if os.access(LogFolder(path).path, os.W_OK)]
    if not writable:
        logger.warning("this machine cannot write beside %s, so it cannot replace a lost scheduler", files[0])
    path = (writable or files)[0]
    loops.raise_file_limit()

    async def main(_: asyncio.Event) -> None:
        ended = asyncio.Event()
        stand_in = WorkersStandIn(worker, WORKER_LINK, can_write=bool(writable))
        shell = StandInShell(stand_in, path, secrets.token_hex(), ended)
        shell.start()
        await shell.connect(WORKER_LINK, None, dialled=False).adopt(socket.socket(fileno=link_fd))
        await _stand_by(shell, host, path, ended)

    loops.serve(main)


async def _stand_by(shell: StandInShell, host: str, path: Path, ended: asyncio.Event) -> None:
    """Leads whenever the shell's stand-in has claimed the cluster."""
    claim = None
    while claim := await shell.next_claim(claim):
        logger.warning("taking over as the scheduler")
        await _lead(claim, host, path, shell.token, ended, is_first=False)
        shell.machine.log.read_soon()
    shell.stop()


async def _lead(
    claim: Entry, host: str, path: Path, token: str, ended: asyncio.Event, *, is_first: bool
) -> Entry:
    """Runs a scheduler from this claim. Returns the log's latest entry when that has ended."""
    listener = loops.listen(host, port := contact.split(claim.leader.address)[1])
    loopback = hosts.own_loopback() if ipaddress.ip_address(listener.getsockname()[0]).is_loopback else ""
    own = Contact(host, port, token, cluster=claim.cluster, loopback=loopback, path=paths.text_of(path))
    own = replace(own.at(claim.leader.address), epoch=claim.epoch)
    recipes, kept = RecipeFiles(path, claim), None
    if is_first:  # Any other only updates the file, and does so without waiting for the file system.
        kept = recipes.read()
        contact.write(path, own)
    await SchedulerShell(scheduler := Scheduler(claim, kept), own, recipes, ended).lead(listener)
    if scheduler.is_deposed:
        logger.info("the scheduler at %s leads now", scheduler.log.latest.leader.address)
    return scheduler.log.latest
