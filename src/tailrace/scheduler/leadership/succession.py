"""A scheduler that somebody starts, and its contact file: claiming the cluster, and announcing that.

The log decides who leads. The contact file only tells the others where that scheduler is, and hands on the
token. A leader puts both back if they are removed or overwritten. So a contact file that stays away means
that the cluster is gone, and the next scheduler begins an empty one.
"""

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
from tailrace.net import contact
from tailrace.net.calls import Caller
from tailrace.net.contact import Contact
from tailrace.net.handshake import OTHER_VERSION
from tailrace.net.locator import WATCH_S
from tailrace.protocol import paths
from tailrace.protocol.state_machine import SCHEDULER, TICK_S
from tailrace.protocol.wire.messages import AskCounts, Counted
from tailrace.scheduler.leadership.entries import Entry, Leader
from tailrace.scheduler.leadership.folder import LogFolder

logger = logging.getLogger("tailrace")

MENDING_S = 3 * WATCH_S
"""A living leader has put its contact file back within this time."""


def read_earlier(contact_file: Path) -> Contact | None:
    """Returns what the file says, or None if no scheduler has written it.

    A file that cannot be read raises ClusterError, because replacing it would lock its cluster out.
    """
    with suppress(contact.MalformedError):
        return contact.read(contact_file) if storage.exists(contact_file) else None
    return None


def await_mending(contact_file: Path) -> None:
    """If the contact file is missing while the log's leader still listens, waits for it to come back."""
    if storage.exists(contact_file) or (latest := LogFolder(contact_file).read()) is None:
        return
    try:
        socket.create_connection(contact.split(latest.leader.address), WATCH_S).close()
    except OSError:
        return
    deadline = time.monotonic() + MENDING_S
    while not storage.exists(contact_file) and time.monotonic() < deadline:
        time.sleep(TICK_S)


def is_copy(contact_file: Path, earlier: Contact) -> bool:
    """Whether the file and its log are copies of a cluster's own, which are still where they were.

    A claim in such a log would stop none of that cluster's schedulers.
    """
    folder, original = LogFolder(contact_file), _original_log(earlier)
    if original is None or (latest := folder.read()) is None:
        return False
    return latest.cluster == earlier.cluster and not contact.is_same_folder(folder.path, original)


def _original_log(earlier: Contact) -> Path | None:
    """The log beside the file that the scheduler wrote, if this machine sees it."""
    if earlier.path and os.path.exists(folder := contact.log_folder(paths.path_of(earlier.path))):
        return folder
    return None


async def check_vacant(contact_file: Path) -> None:
    """Raises ClusterError if the scheduler that the file names answers.

    A stand-in gives way, but only to a claim in the very log that it reads.
    """
    try:
        with closing(Caller(str(contact_file))) as caller:
            await caller.ask(SCHEDULER, AskCounts(), Counted)
    except ClusterError as error:
        if OTHER_VERSION not in str(error):
            return
    if (latest := LogFolder(contact_file).read()) and latest.leader.is_stand_in:
        if _original_log(earlier := contact.read(contact_file)):
            return
        raise ClusterError(
            f"{contact_file} may be a copy of {earlier.path}, whose cluster is still running: "
            "start the scheduler with that path, or choose another contact file"
        )
    raise ClusterError(
        f"the scheduler of {contact_file} is still running: stop it, or choose another contact file"
    )


def choose_token(contact_file: Path, earlier: Contact | None) -> str:
    """Returns TAILRACE_TOKEN, else the earlier scheduler's if it has stayed private, else a new one."""
    if token := contact.chosen_token():
        return token
    if earlier and len(earlier.token) < contact.LEAST_TOKEN_LENGTH:
        logger.warning(
            "the token in %s could be guessed, so the cluster goes on with a new one", contact_file
        )
    elif earlier:
        found = contact_file.stat()
        if found.st_uid == os.getuid() and not found.st_mode & 0o077:
            return earlier.token
        logger.warning("others had access to %s, so the cluster goes on with a new token", contact_file)
    return secrets.token_urlsafe(32)


def claim(contact_file: Path, earlier: Contact | None, leader: Leader) -> Entry:
    """Appends the entry from which this scheduler leads, and returns it.

    A new cluster's first epoch is the time in microseconds. Epochs pass far more slowly than those, so the
    entries of an earlier cluster are older than all of this one's, even if they come from another log.
    """
    folder, new_cluster, first_epoch = LogFolder(contact_file), secrets.token_hex(8), time.time_ns() // 1000
    latest = folder.read()
    begins_empty = not storage.exists(contact_file) or (earlier and is_copy(contact_file, earlier))
    while latest is None or latest.leader != leader:
        if latest is None:
            epoch = max(earlier.epoch + 1 if earlier else 0, first_epoch)
            entry = Entry(1, (earlier and earlier.cluster) or new_cluster, leader, epoch)
            entry = replace(entry, first_epoch=(earlier and earlier.epoch) or epoch)
        elif begins_empty:
            entry = latest.emptied_by(leader, new_cluster, first_epoch)
        else:
            entry = latest.claimed_by(leader)
        latest = folder.append(latest, entry)
    return latest


def lacks_folder(own: Contact) -> bool:
    return not os.path.isdir(paths.path_of(own.path).parent)


def mend(own: Contact, entry: Entry) -> None:
    """Puts the log's latest entry and the contact file back, as long as the entry's leader still leads.

    A successor claims the cluster before it writes the file, so the file is read before the log.
    """
    path = paths.path_of(own.path)
    with suppress(ClusterError, OSError):  # The next call tries again.
        path.parent.mkdir(parents=True, exist_ok=True)
        is_wrong = read_earlier(path) != own
        if LogFolder(path).restore(entry).leader == entry.leader and is_wrong:
            contact.write(path, own, is_update=True)
