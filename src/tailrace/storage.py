"""What every directory that Tailrace writes to needs, on any file system that a site may have."""

import errno
import hashlib
import logging
import math
import time
from collections.abc import Callable
from pathlib import Path
from typing import Self, TypeVar

logger = logging.getLogger("tailrace")
T = TypeVar("T")

TRUE_NAME = "tailrace_name"
"""The attribute of a Zarr array or group that has the name from which its `file_name` was made."""
MOST_FILE_NAME_BYTES = 200
PASSING_FAULTS = {errno.ENOSPC, errno.EDQUOT, errno.EFBIG, errno.EIO, errno.ESTALE}
RETRY_S = 1.0
LEASE_S = 10.0
"""How long a writer on another machine must have been silent before its directory is taken over."""
RENEWAL_S = 1.0


class LockedError(OSError):
    """Another process is the directory's writer."""


def exists(path: Path) -> bool:
    """Raises if the file system cannot tell, where `Path.exists` says False from Python 3.14 on."""
    try:
        path.stat()
    except FileNotFoundError:
        return False
    return True


def file_name(name: str) -> str:
    """A user's name as one component of a path. Different names give different ones.

    What a file system, Zarr or xarray would read a meaning into is written as in a URL.
    """
    is_special = name.startswith((".", "__")) or name == "zarr.json"
    escaped = "".join(
        "".join(f"%{byte:02X}" for byte in char.encode(errors="surrogatepass"))
        if char in "/\\%:" or not char.isprintable() or (is_special and place == 0)
        else char
        for place, char in enumerate(name)
    ).encode()
    if 0 < len(escaped) <= MOST_FILE_NAME_BYTES:
        return escaped.decode()
    return f"{escaped[:64].decode(errors='ignore')}%-{hashlib.sha256(escaped).hexdigest()[:16]}"


def replace_file(path: Path, contents: bytes) -> None:
    """Readers see the old contents or the new, whenever the writer dies."""
    draft = path.with_name(f"{path.name}.partial")
    draft.write_bytes(contents)
    draft.replace(path)


def despite_disk_faults(action: Callable[[], T], meanwhile: str, patience_s: float = math.inf) -> T:
    """Calls `action` again for as long as the disk is full or fails. It logs `meanwhile` once."""
    give_up_at = None
    while True:
        try:
            return action()
        except OSError as error:
            if error.errno not in PASSING_FAULTS or (give_up_at and time.monotonic() >= give_up_at):
                raise
            if give_up_at is None:
                logger.warning("%s: %s. It is tried again every %g s.", meanwhile, error, RETRY_S)
                give_up_at = time.monotonic() + patience_s
        time.sleep(RETRY_S)


class WriterLock:
    """Makes this process the only writer of a directory.

    It is a lease on a file, because many parallel file systems have no `flock`, or one that holds within a
    machine only. A dead holder on this machine gives way at once, and any other after `LEASE_S`.
    """

    def __init__(self, path: Path, wait: bool) -> None:
        """Without `wait`, it raises LockedError if the holder shows that it is alive."""
        import filelock

        self._lease = filelock.SoftFileLease(
            path, lease_duration=LEASE_S, heartbeat_interval=RENEWAL_S, thread_local=False
        )
        try:
            self._lease.acquire(timeout=-1 if wait else LEASE_S + 2 * RENEWAL_S)
        except filelock.Timeout:
            raise LockedError(f"another process is writing to {path.parent}") from None

    def is_held(self) -> bool:
        """A writer that was paused may have been taken for dead, so it asks this before it changes a file."""
        owner = self._lease.owner
        return owner is not None and owner.token == self._lease.token and not self._lease.compromise

    def release(self) -> None:
        self._lease.release()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.release()
