"""A scheduler and its contact file: taking the file over, and giving way to the next scheduler that does.

The file decides which scheduler leads the cluster. It also hands on the cluster's id, its token, and the
epoch that the next scheduler must exceed.
"""

import asyncio
import hashlib
import logging
import os
import secrets
from collections.abc import Callable
from contextlib import closing, suppress
from pathlib import Path

from tailrace import storage
from tailrace.errors import ClusterError
from tailrace.net import contact
from tailrace.net.calls import Caller, RefusedError
from tailrace.net.contact import TOKEN_VARIABLE, Contact
from tailrace.net.handshake import OTHER_VERSION
from tailrace.net.locator import WATCH_S, Locator
from tailrace.protocol.state_machine import SCHEDULER
from tailrace.protocol.wire.messages import Count, Counted
from tailrace.scheduler import history
from tailrace.scheduler.recovery import epochs
from tailrace.scheduler.recovery.takeover import Predecessor

logger = logging.getLogger("tailrace")


def read_earlier(contact_file: Path | None) -> Contact | None:
    """Returns what the file says, or None if no scheduler has written it.

    A file that cannot be read raises ClusterError, because replacing it would end its cluster.
    """
    if contact_file is None or not storage.exists(contact_file):
        return None
    try:
        return contact.read(contact_file.absolute())
    except contact.MalformedError:
        return None


async def find_predecessor(contact_file: Path) -> Predecessor:
    """Asks the scheduler that the file names. Raises ClusterError if it answers, as it needs no successor."""
    if fate := await _fate_of(contact_file):
        return fate
    raise ClusterError(
        f"the scheduler of {contact_file} is still running: stop it, or choose another contact file"
    )


async def _fate_of(contact_file: Path) -> Predecessor | None:
    """Returns what became of the scheduler that the file names, or None if it answers."""
    try:
        with closing(Caller(str(contact_file.absolute()))) as caller:
            await caller.ask(SCHEDULER, Count(), Counted)
    except RefusedError:
        return Predecessor.ENDED
    except ClusterError as error:
        if OTHER_VERSION not in str(error):
            return Predecessor.SILENT
    return None


def choose_token(contact_file: Path | None, earlier: Contact | None) -> str:
    """Returns TAILRACE_TOKEN, else the earlier scheduler's if it has stayed private, else a new one."""
    if token := os.environ.get(TOKEN_VARIABLE):
        return token
    if contact_file is None:
        raise ClusterError(f"nobody could learn the token: set {TOKEN_VARIABLE}, or name a contact file")
    if earlier:
        found = contact_file.stat()
        if found.st_uid == os.getuid() and not found.st_mode & 0o077:
            return earlier.token
        logger.warning("others had access to %s, so the cluster goes on with a new token", contact_file)
    return secrets.token_urlsafe(32)


def succeed(earlier: Contact | None, host: str, port: int, token: str) -> Contact:
    """Returns the contact of a scheduler that takes the earlier one's place, or else begins a cluster."""
    return Contact(
        host,
        port,
        token,
        name=hashlib.sha256(contact.join(host, port).encode()).hexdigest()[:16],
        cluster=(earlier and earlier.cluster) or secrets.token_hex(8),
        epoch=epochs.new_term(earlier.epoch if earlier else 0, secrets.randbits(epochs.MARK_BITS)),
    )


async def await_successor(contact_file: Path, own: Contact, note_led_at: Callable[[float], None]) -> Contact:
    """Returns once another scheduler has taken the file. If a copy has replaced it, it is written again.

    A scheduler that is known to be a later one need not be in reach. Any other must answer, since the file
    may be an old copy. It may also be a newer cluster's, so it is left alone unless something rules that out.
    `note_led_at` is told of each time at which the file is known to have named this scheduler.
    """
    locator = Locator(str(contact_file.absolute()), longest_pause_s=0)
    locator.known = left_alone = own
    while True:
        await asyncio.sleep(WATCH_S)
        if (found := await locator.find_again()).epoch == own.epoch:
            note_led_at(locator.known_at)
            continue
        successors = await asyncio.to_thread(history.count_successors, own)
        if successors or (found.cluster == own.cluster and found.epoch > own.epoch):
            return found
        is_void = found.address == own.address or (found.path and found.is_unrelated_to(own))
        fate = Predecessor.ENDED if is_void else await _fate_of(contact_file)
        if await locator.find_again() != found:
            continue
        if fate is None and found.epoch:  # A file without an epoch is that of an older version.
            return found
        if fate is Predecessor.ENDED and (is_void or successors == 0 or found.cluster in ("", own.cluster)):
            logger.warning("%s named no successor to this scheduler, so it is written again", contact_file)
            with suppress(ClusterError):  # The next round tries again.
                await asyncio.to_thread(contact.write, contact_file, own)
        elif found != left_alone:
            left_alone = found
            logger.warning("%s names another scheduler; if it is an old copy, restart this one", contact_file)
