"""What every directory that Tailrace writes to needs, on any file system that a site may have."""

from pathlib import Path
from typing import Self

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
