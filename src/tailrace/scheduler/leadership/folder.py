"""The leadership log's files: a hidden folder beside the contact file, with one numbered file for each entry.

An append is a compare-and-swap. It links a finished draft to the next number, and `link` fails if that name
exists. The file server decides that, so a stale cache can only make a reader try a number that is taken.
No name is ever removed, or a scheduler that wakes from a pause could take it again. Old files are emptied.

Every call here may block for as long as the file system stalls.
"""

import os
import tempfile
from contextlib import suppress
from pathlib import Path

import msgspec

from tailrace.errors import ClusterError
from tailrace.net import contact
from tailrace.scheduler.leadership.entries import Entry

KEPT_ENTRIES = 16


class LogFolder:
    def __init__(self, contact_file: Path) -> None:
        self.path = contact.log_folder(contact_file)

    def read(self, *expected: int) -> Entry | None:
        """Returns the latest entry, if there is one. `expected` has numbers that a stale listing may lack."""
        try:
            numbers = sorted({*expected, *self.list_numbers()}, reverse=True)
            content = next((found for found in map(self.read_file, numbers) if found is not None), None)
            return None if content is None else msgspec.json.decode(content, type=Entry)
        except (OSError, msgspec.DecodeError) as error:
            raise ClusterError(f"the log {self.path} cannot be read: {error}") from None

    def catch_up(self, known: Entry) -> Entry:
        """Returns the latest entry, which is the known one unless another follows it."""
        found = self.read(known.number, known.number + 1)
        return found if found and found.follows(known) else known

    def append(self, known: Entry | None, entry: Entry) -> Entry:
        """Appends the entry if the known one is still the latest. Returns the latest entry afterwards.

        Only that result tells who has won. NFS repeats a `link` whose answer was lost, and then reports that
        the name exists. For the same reason, a caller may repeat an append that has raised ClusterError.
        """
        if known and (found := self.catch_up(known)) != known:
            return found
        try:
            self.link_file(entry.number, msgspec.json.encode(entry))
        except FileExistsError:
            if (winner := self.read(entry.number)) and winner.number >= entry.number:
                return winner
            raise ClusterError(f"the file system does not yet show the end of the log {self.path}") from None
        except OSError as error:
            raise ClusterError(f"the log {self.path} cannot be written: {error.strerror}") from None
        self.empty_file(entry.number - KEPT_ENTRIES)
        return entry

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
            os.truncate(self.path / str(number), 0)
