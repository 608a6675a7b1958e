"""The leadership log's files: a hidden folder beside the contact file, with one numbered file for each entry.

An append is a compare-and-swap. It links a finished draft to the next number, and `link` fails if that name
exists. The file server decides that, so a stale cache can only make a reader try a number that is taken.
No name is ever removed, or a scheduler that wakes from a pause could take it again. Old files are replaced
by empty ones. No file is changed in place, since a backup may share it by a hard link.

A restored backup may leave older entries at the end of the log. Their epochs show that they are older, and
the log goes on behind them. So it does behind another cluster's entries and truncated files.

Every call here may block for as long as the file system stalls.
"""

import errno
import os
import tempfile
from contextlib import suppress
from pathlib import Path

import msgspec
from msgspec.structs import replace

from tailrace.errors import ClusterError
from tailrace.net import contact
from tailrace.scheduler.leadership.entries import Entry

KEPT_ENTRIES = 16
TRIAL_OFFSET = 4095
"""A byte this far into a file cannot be kept in its inode, and so needs room on the disk."""


class LogFolder:
    def __init__(self, contact_file: Path) -> None:
        self.path = contact.log_folder(contact_file)

    def read(self, *expected: int) -> Entry | None:
        """Returns the latest entry, if there is one. `expected` has numbers that a stale listing may lack."""
        return self._read_end(*expected)[1]

    def _read_end(self, *expected: int) -> tuple[int, Entry | None]:
        """Returns the number of the last file, and its entry unless the file has been cut short."""
        try:
            for number in sorted({*expected, *self.list_numbers()}, reverse=True):
                if (content := self.read_file(number)) is None:
                    continue
                if (entry := _decode(content)) is None and self.read_file(number + 1) is not None:
                    raise self._lagging()  # It is an old file, which a later append has emptied.
                return number, entry
        except (OSError, msgspec.ValidationError) as error:
            raise ClusterError(f"the log {self.path} cannot be read: {error}") from None
        return 0, None

    def catch_up(self, known: Entry) -> Entry:
        """Returns the latest entry, which is the known one unless another follows it."""
        found = self.read(known.number, known.number + 1)
        return found if found and found.follows(known) else known

    def append(self, known: Entry | None, entry: Entry) -> Entry:
        """Appends the entry if the known one is still the latest. Returns the latest entry afterwards.

        Only that result tells who has won. NFS repeats a `link` whose answer was lost, and then reports that
        the name exists. For the same reason, a caller may repeat an append that has raised ClusterError.
        """
        last_number, found = self._read_end(*((known.number, known.number + 1) if known else ()))
        if found and (known is None or found.follows(known)):
            return found
        entry = replace(entry, number=max(entry.number, last_number + 1))
        try:
            self._link_making_room(entry.number, msgspec.json.encode(entry))
        except FileExistsError:
            winner = self.read(entry.number)
            if winner and winner.number >= entry.number and (known is None or winner.follows(known)):
                return winner
            raise self._lagging() from None
        except OSError as error:
            raise self._unwritable(error) from None
        self.empty_file(entry.number - KEPT_ENTRIES)
        return entry

    def _link_making_room(self, number: int, content: bytes) -> None:
        """On a full disk, a new entry takes the room of older ones. Only the latest of those is needed."""
        for spare in range(max(1, number - KEPT_ENTRIES), number - 1):
            try:
                return self.link_file(number, content)
            except OSError as error:
                if error.errno not in (errno.ENOSPC, errno.EDQUOT):
                    raise
            self.empty_file(spare)
        return self.link_file(number, content)

    def restore(self, entry: Entry) -> Entry:
        """Puts the leader's latest entry back if the log has lost it. Returns the latest entry afterwards."""
        found = self.read(entry.number, entry.number + 1)
        if found is None or entry.follows(found) or entry.is_unrelated_to(found):
            return self.append(found, entry)
        return found

    def check_writable(self) -> None:
        """Raises ClusterError if the file system says that it is read-only or full. It writes nothing."""
        try:
            usage = os.statvfs(self.path)
            if not os.access(self.path, os.W_OK):
                raise _os_error(errno.EROFS if usage.f_flag & os.ST_RDONLY else errno.EACCES)
            if usage.f_blocks and not (usage.f_bavail if os.geteuid() else usage.f_bfree):
                raise _os_error(errno.ENOSPC)
        except OSError as error:
            raise self._unwritable(error) from None

    def try_write(self) -> None:
        """Raises ClusterError if an append would fail now. Only a write shows that a quota is used up."""
        try:
            with tempfile.TemporaryFile(dir=self.path, prefix="draft-") as draft:
                os.pwrite(draft.fileno(), b"1", TRIAL_OFFSET)
        except OSError as error:
            raise self._unwritable(error) from None

    def _lagging(self) -> ClusterError:
        return ClusterError(f"the file system does not yet show the end of the log {self.path}")

    def _unwritable(self, error: OSError) -> ClusterError:
        return ClusterError(f"the log {self.path} cannot be written: {error.strerror}")

    def list_numbers(self) -> list[int]:
        with suppress(FileNotFoundError):
            if self.path.lstat().st_uid != os.getuid():
                raise PermissionError("it belongs to another user")
            return [int(name) for name in os.listdir(self.path) if name.isdecimal()]
        return []

    def read_file(self, number: int) -> bytes | None:
        with suppress(FileNotFoundError):
            return (self.path / str(number)).read_bytes()
        return None

    def link_file(self, number: int, content: bytes) -> None:
        self.path.mkdir(0o700, parents=number > 1, exist_ok=True)  # A site's cleaner may have removed it.
        with tempfile.NamedTemporaryFile(dir=self.path, prefix="draft-") as draft:
            draft.write(content)
            draft.flush()
            os.fsync(draft.fileno())
            os.link(draft.name, self.path / str(number))

    def empty_file(self, number: int) -> None:
        with suppress(OSError):
            if (old := self.path / str(number)).exists():
                (empty := self.path / f"draft-empty-{number}").touch(0o600)
                empty.replace(old)


def _decode(content: bytes) -> Entry | None:
    """Returns None for a file that has been cut short. A whole one that is no entry raises an error."""
    try:
        whole = msgspec.json.decode(content, type=msgspec.Raw)
    except msgspec.DecodeError:
        return None
    return msgspec.json.decode(whole, type=Entry)


def _os_error(code: int) -> OSError:
    return OSError(code, os.strerror(code))
