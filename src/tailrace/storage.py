"""What every directory that Tailrace writes to needs, on any file system that a site may have."""

import errno
import hashlib
import logging
import math
import os
import secrets
import shutil
import stat
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from itertools import takewhile
from pathlib import Path
from typing import BinaryIO, Self, TypeVar

logger = logging.getLogger("tailrace")
T = TypeVar("T")

TRUE_NAME = "tailrace_name"
"""The attribute of a Zarr array or group that has the name from which its `file_name` was made."""
TIME_UNITS = "tailrace_units"
"""The attribute that has the units in place of `units`, if xarray would take those for a calendar's."""
MOST_FILE_NAME_BYTES = 200
MISTAKES = {
    *(errno.ENOENT, errno.EEXIST, errno.ENOTEMPTY, errno.ENOTDIR, errno.EISDIR, errno.ENXIO, errno.ENODATA),
    *(errno.ELOOP, errno.ENAMETOOLONG, errno.EILSEQ, errno.EACCES, errno.EPERM),
    *(errno.EINVAL, errno.EXDEV, errno.ENOTSUP, errno.ENOSYS),
}
"""The errors by which a working file system says that a path or a request is wrong.

Any other is a fault of the disk, since every network file system has numbers of its own for those.
"""
FOLDER_MODE, FILE_MODE = 0o775, 0o664
"""The most that is allowed, whatever the umask, so that what Tailrace makes passes `check_guarded`."""
PRIVATE_MODE = 0o600
"""That of a submitted recipe, which holds the analyst's variables and runs as code."""
RETRY_S = 1.0
LEASE_S = 10.0
"""How long a writer on another machine must have been silent before its directory is taken over."""
RENEWAL_S = 1.0
_EDITING = "editing"
_unreleased: dict[Path, Callable[[], None]] = {}
"""By path: how to release a lease that this process has given up, and that a failing disk has kept."""


class LockedError(OSError):
    """Another process is the directory's writer."""


def exists(path: Path) -> bool:
    """Raises if the file system cannot tell, where `Path.exists` says False from Python 3.14 on."""
    try:
        path.stat()
    except FileNotFoundError:
        return False
    return True


def check_guarded(*paths: Path) -> None:
    """Raises ValueError if any user may have put something into one of these files or folders.

    It is for those whose contents run as code, as a pickle does. One that does not exist passes.
    """
    for path in paths:
        with suppress(FileNotFoundError):
            own, above = path.stat(), path.parent.stat()
            if own.st_mode & stat.S_IWOTH:
                raise _unguarded(path)
            # Without the sticky bit, anybody may exchange an entry of an open folder for one of their own.
            is_replaceable = above.st_mode & (stat.S_IWOTH | stat.S_ISVTX) == stat.S_IWOTH
            if is_replaceable and own.st_uid not in (0, os.getuid(), above.st_uid):
                raise _unguarded(path.parent)


def check_private(file: BinaryIO) -> None:
    """Raises ValueError unless only this user can have written the open file, whose contents run as code."""
    found = os.fstat(file.fileno())
    if found.st_uid != os.getuid() or found.st_mode & (stat.S_IWGRP | stat.S_IWOTH):
        raise ValueError(f"another user may have written {file.name}, and it would run as code")


def _unguarded(path: Path) -> ValueError:
    return ValueError(
        f"everybody may write to {path}, and resuming would run what it holds as code: "
        f"if you trust its contents, run `chmod -R o-w {path}`"
    )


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


def unit_attributes(units: str | None) -> dict[str, str]:
    return {TIME_UNITS if "since" in units else "units": units} if units else {}


@contextmanager
def durable(path: Path, mode: int = FILE_MODE) -> Iterator[BinaryIO]:
    """Opens a new file, whose contents are on disk once the context has ended."""
    with open(path, "wb", opener=lambda name, flags: os.open(name, flags, mode)) as file:
        yield file
        file.flush()
        os.fsync(file.fileno())


def write_whole(path: Path, contents: bytes, mode: int = FILE_MODE) -> None:
    """Replaces a file that has no `WriterLock`. Readers see the old contents or the new, whatever fails."""
    draft = path.with_name(f".draft-{secrets.token_hex(8)}")
    try:
        with durable(draft, mode) as file:
            file.write(contents)
        draft.replace(path)
    finally:
        _discard(draft)
    sync(path.parent)


def sync(path: Path) -> None:
    """Returns once a file's contents, or the names in a folder, are on disk."""
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    except OSError as error:
        if error.errno != errno.EINVAL:  # Some network file systems cannot sync a folder, and need not.
            raise
    finally:
        os.close(descriptor)


def make_folders(path: Path) -> None:
    """Makes a folder and its parents, so that they would survive a loss of power."""
    lacking = list(takewhile(lambda folder: not exists(folder), (path, *path.parents)))
    for folder in reversed(lacking or [path]):
        folder.mkdir(FOLDER_MODE, exist_ok=True)
    for folder in lacking:
        sync(folder.parent)


def is_passing_fault(error: BaseException) -> bool:
    """Whether it says that the disk is full or fails, which may change without a new command."""
    return isinstance(error, OSError) and error.errno is not None and error.errno not in MISTAKES


def despite_disk_faults(
    action: Callable[[], T],
    meanwhile: str,
    patience_s: float = math.inf,
    may_pass: Callable[[OSError], bool] = is_passing_fault,
) -> T:
    """Calls `action` again while the disk is full or fails, up to `patience_s`. It logs `meanwhile` once."""
    has_warned, give_up_at = False, time.monotonic() + patience_s
    while True:
        try:
            return action()
        except OSError as error:
            if not may_pass(error) or time.monotonic() >= give_up_at:
                raise
            if not has_warned:
                logger.warning("%s: %s. It is tried again every %g s.", meanwhile, error, RETRY_S)
            has_warned = True
        time.sleep(RETRY_S)


def _renewed_ns(lease: Path) -> int | None:
    try:
        return lease.stat().st_mtime_ns
    except FileNotFoundError:
        return None


def _discard(draft: Path) -> None:
    """Part of a file would keep a full disk full. A failure here must not hide the one that led to it."""
    with suppress(OSError):
        draft.unlink()


class WriterLock:
    """Makes this process the only writer of a directory, which it changes through the methods here.

    It is a lease on a file, because many parallel file systems have no `flock`, or one that holds within a
    machine only. A dead holder on this machine gives way at once, and any other after `LEASE_S`.

    A holder that was only paused may wake at any point, so it is fenced. Each change is a rename out of or
    into the holder's own folder of drafts. Its successor first takes that folder away, so the rename fails.
    """

    def __init__(self, path: Path, wait: bool) -> None:
        """Without `wait`, it raises LockedError if the holder shows that it is alive."""
        import filelock

        self._path, self.directory, self._prefix = path, path.parent, f"{path.name}.drafts-"
        self._drafts = self.directory / f"{self._prefix}{secrets.token_hex(8)}"
        self._unsynced: set[Path] = set()
        self._lease = filelock.SoftFileLease(
            path, lease_duration=LEASE_S, heartbeat_interval=RENEWAL_S, thread_local=False
        )
        if release_earlier := _unreleased.get(path):  # It is still renewed, and would pass for a rival's.
            release_earlier()
        while not self._lease.is_locked:
            renewed_ns = _renewed_ns(path)
            try:
                self._lease.acquire(timeout=LEASE_S + 2 * RENEWAL_S)
            except filelock.Timeout:
                # The library waits for ever if it cannot read the file, as when its holder died making it.
                if _renewed_ns(path) in (renewed_ns, None):
                    path.unlink(missing_ok=True)
                elif not wait:
                    raise LockedError(f"another process is writing to {self.directory}") from None
        try:
            self._drafts.mkdir(FOLDER_MODE)
            self._fence_predecessors()
        except BaseException:
            self.release()
            raise

    def is_held(self) -> bool:
        """A lease that cannot be read proves no successor, which would have taken the drafts away."""
        owner = self._lease.owner
        has_lease = owner.token == self._lease.token if owner else exists(self._path)
        return has_lease and not self._lease.compromise and exists(self._drafts)

    def has_successor(self) -> bool:
        """Whether another process is known to have taken the directory over. A failing disk proves none."""
        with suppress(OSError):
            return not exists(self._drafts)
        return False

    def new_draft(self) -> Path:
        """An unused path, at which a file or a folder can be made and then be renamed into the directory."""
        return self._drafts / secrets.token_hex(8)

    def replace_file(self, path: Path, contents: bytes) -> None:
        """Readers see the old contents or the new, whenever the writer dies or the power fails."""
        draft = self.new_draft()
        try:
            with durable(draft) as file:
                file.write(contents)
            draft.replace(path)
            self._unsynced.add(path.parent)
        except OSError:
            _discard(draft)
            raise

    def make_folder(self, path: Path) -> None:
        if not exists(path):
            path.mkdir(FOLDER_MODE)
            self._unsynced.add(path.parent)

    def sync(self) -> None:
        """Returns once every file that it has replaced would survive a loss of power."""
        for folder in filter(exists, self._unsynced):
            sync(folder)
        self._unsynced.clear()

    def remove(self, path: Path) -> None:
        """Removes a file or a folder, if there is one."""
        if exists(path):
            removed = path.rename(self.new_draft())
            (shutil.rmtree if removed.is_dir() else os.unlink)(removed)

    @contextmanager
    def editing(self, path: Path) -> Iterator[BinaryIO]:
        """Opens a file to change it in place. A note tells a successor that this file may still be open."""
        if path.stat().st_nlink > 1:  # A backup by hard links shares the file, and must not change with it.
            self._replace_by_copy(path)
        note = self._drafts / _EDITING
        self.replace_file(note, os.fsencode(path.relative_to(self.directory)))
        with path.open("r+b") as file:
            note.stat()  # If the note is still there, then the file is not yet a successor's.
            yield file
            file.flush()
            os.fsync(file.fileno())
        note.unlink()

    def _replace_by_copy(self, path: Path) -> None:
        copy = self.new_draft()
        try:
            sync(shutil.copyfile(path, copy))
            copy.replace(path)
            self._unsynced.add(path.parent)
        finally:
            _discard(copy)

    def release(self) -> None:
        shutil.rmtree(self._drafts, ignore_errors=True)
        if not self._try_to_release():
            _unreleased[self._path] = self._lease.release
            # The library goes on renewing such a lease, and would hang if the exit had to release it.
            threading.Thread(target=self._release_later, daemon=True).start()

    def _try_to_release(self) -> bool:
        try:
            self._lease.release()
        except OSError:
            return False
        return True

    def _release_later(self) -> None:
        while not self._try_to_release():
            time.sleep(RETRY_S)

    def _fence_predecessors(self) -> None:
        names = [name for name in os.listdir(self.directory) if name.startswith(self._prefix)]
        if not self.is_held():  # One of those folders may then be a successor's.
            raise OSError(errno.ESTALE, "its lock has lapsed")
        for drafts in {self.directory / name for name in names} - {self._drafts}:
            # The folder keeps its prefix, so that the next writer finishes this if need be.
            taken = self.directory / f"{self._prefix}{secrets.token_hex(8)}"
            with suppress(FileNotFoundError):
                drafts.rename(taken)
                # A copy takes the place of an open file, so that further writes go to one without a name.
                self._replace_by_copy(self.directory / os.fsdecode((taken / _EDITING).read_bytes()))
            shutil.rmtree(taken, ignore_errors=True)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.release()
