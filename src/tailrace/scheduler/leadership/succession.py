"""A scheduler that somebody starts, and its contact file: claiming the cluster, and announcing that.

The log decides who leads. The contact file only tells the others where that scheduler is, and hands on the
token. Its absence is how an operator asks for an empty cluster.
"""

import logging
import os
import secrets
from contextlib import closing, suppress
from pathlib import Path

from tailrace import storage
from tailrace.errors import ClusterError
from tailrace.net import contact
from tailrace.net.calls import Caller
from tailrace.net.contact import TOKEN_VARIABLE, Contact
from tailrace.net.handshake import OTHER_VERSION
from tailrace.protocol import paths
from tailrace.protocol.state_machine import SCHEDULER
from tailrace.protocol.wire.messages import Count, Counted
from tailrace.scheduler.leadership.entries import Entry, Leader
from tailrace.scheduler.leadership.folder import LogFolder

logger = logging.getLogger("tailrace")

LOG_EPOCHS = 1 << 24
"""A new log begins at a random multiple of this, so that no two logs share an epoch."""
LOG_ORIGINS = 1 << 20


def read_earlier(contact_file: Path) -> Contact | None:
    """Returns what the file says, or None if no scheduler has written it.

    A file that cannot be read raises ClusterError, because replacing it would lock its cluster out.
    """
    with suppress(contact.MalformedError):
        return contact.read(contact_file) if storage.exists(contact_file) else None
    return None


async def check_vacant(contact_file: Path) -> None:
    """Raises ClusterError if the scheduler that the file names answers, unless it is a stand-in."""
    try:
        with closing(Caller(str(contact_file))) as caller:
            await caller.ask(SCHEDULER, Count(), Counted)
    except ClusterError as error:
        if OTHER_VERSION not in str(error):
            return
    if (latest := LogFolder(contact_file).read()) and latest.leader.is_stand_in:
        return
    raise ClusterError(
        f"the scheduler of {contact_file} is still running: stop it, or choose another contact file"
    )


def choose_token(contact_file: Path, earlier: Contact | None) -> str:
    """Returns TAILRACE_TOKEN, else the earlier scheduler's if it has stayed private, else a new one."""
    if token := os.environ.get(TOKEN_VARIABLE):
        return token
    if earlier:
        found = contact_file.stat()
        if found.st_uid == os.getuid() and not found.st_mode & 0o077:
            return earlier.token
        logger.warning("others had access to %s, so the cluster goes on with a new token", contact_file)
    return secrets.token_urlsafe(32)


def claim(contact_file: Path, earlier: Contact | None, leader: Leader) -> Entry:
    """Appends the entry from which this scheduler leads, and returns it."""
    folder, new_cluster = LogFolder(contact_file), secrets.token_hex(8)
    latest, begins_empty = folder.read(), not storage.exists(contact_file)
    while latest is None or latest.leader != leader:
        if latest is None:
            epoch = (earlier.epoch if earlier else 0) + (1 + secrets.randbelow(LOG_ORIGINS)) * LOG_EPOCHS
            entry = Entry(1, (earlier and earlier.cluster) or new_cluster, leader, epoch)
        else:
            entry = latest.emptied_by(leader, new_cluster) if begins_empty else latest.claimed_by(leader)
        latest = folder.append(latest, entry)
    return latest


def mend(own: Contact, entry: Entry) -> None:
    """Writes the file again if it names another scheduler, although the entry's leader still leads.

    A successor claims the cluster before it writes the file, so the file is read before the log.
    """
    path = paths.path_of(own.path)
    with suppress(ClusterError, OSError):  # The next call tries again.
        is_wrong = storage.exists(path) and read_earlier(path) != own
        if is_wrong and LogFolder(path).catch_up(entry).leader == entry.leader:
            contact.write(path, own, is_update=True)
