"""Notes which files lie around some modules when a job begins, so that a later leg can compare them.

A client has not seen what an import read, and a second import could take long. So it notes the files in the
working folder, in and above each module's folder, and in the folders that the modules name.
"""

import os
import re
import sys
from collections.abc import Iterator, Mapping
from contextlib import suppress
from itertools import islice
from pathlib import PurePath
from typing import NamedTuple

from tailrace.executor.own_modules import Text
from tailrace.executor.reads.fingerprints import Fingerprints
from tailrace.executor.reads.watcher import is_open
from tailrace.protocol.restarts.reads import Subject

MOST_FOLDERS = 32
MOST_ENTRIES = 5000
"""No more of a folder is listed. All of these limits keep a submit quick."""
MOST_FILES = 500
MOST_HASHED_BYTES = 16 << 20
LONGEST_PATH = 4096
_QUOTED = re.compile(rb"""["']([^"'\n]+)(?=["'])""")


class Version(NamedTuple):
    """What tells one file from another. A new mode or a hard link changes none of it."""

    inode: int
    size_bytes: int
    written_ns: int
    contents: str = ""
    """A hash, if one was made."""

    @classmethod
    def of(cls, status: os.stat_result) -> "Version":
        return cls(status.st_ino, status.st_size, status.st_mtime_ns)

    def is_at(self, path: str) -> bool:
        if self.contents:
            return self.contents == _contents(path)
        return self == Version.of(os.stat(path))


class NearbyFiles:
    def __init__(self, texts: Mapping[str, Text]) -> None:
        """The files that the modules name come first, and only those are opened."""
        self._versions: dict[str, Version] = {}
        strings = {string for module, text in texts.items() for string in _strings_in(module, text)}
        strings |= {value for variable, value in os.environ.items() if variable in strings}
        names = {name for string in strings for name in string.split("/")}
        entries = sorted(_files_in(_folders(texts, strings), names), key=lambda file: file.name not in names)
        room_bytes = MOST_HASHED_BYTES
        for entry in entries[:MOST_FILES]:
            with suppress(OSError):
                version = Version.of(entry.stat())
                is_hashed = entry.name in names and 0 < version.size_bytes <= room_bytes
                # Closing a file would release the locks that this process holds on it.
                if is_hashed and not is_open(Subject("file", entry.path)):
                    room_bytes -= version.size_bytes
                    version = version._replace(contents=_contents(entry.path))
                self._versions[entry.path] = version

    def version_at(self, path: str) -> Version | None:
        """None if no file was noted there."""
        folder, name = os.path.split(path)
        return self._versions.get(os.path.join(os.path.realpath(folder), name))


def _contents(path: str) -> str:
    return Fingerprints().of(Subject("file", path), is_sampled=True)


def _strings_in(module: str, text: Text) -> Iterator[str]:
    yield from map(os.fsdecode, _QUOTED.findall(text.source))
    for name, value in dict(getattr(sys.modules.get(module), "__dict__", {})).items():
        if issubclass(type(value), str | PurePath) and not name.endswith("__"):
            yield str(value)[:LONGEST_PATH]


def _folders(texts: Mapping[str, Text], strings: set[str]) -> list[str]:
    own = sorted({os.path.dirname(text.file) for text in texts.values()})
    paths = sorted(string for string in strings if string.startswith(("/", "~/", "../")))
    named = [
        path if os.path.isdir(path) else os.path.dirname(path)
        for path in map(os.path.expanduser, paths[:MOST_FILES])
    ]
    return [*dict.fromkeys([os.curdir, *own, *named, *map(os.path.dirname, own)])] if own else []


def _files_in(folders: list[str], names: set[str]) -> Iterator[os.DirEntry[str]]:
    """It also enters the folders within them that have one of the names."""
    listed: set[str] = set()
    while folders and len(listed) < MOST_FOLDERS:
        with suppress(OSError, ValueError):  # A string may only look like a path.
            if (folder := os.path.realpath(folders.pop(0))) in listed:
                continue
            with os.scandir(folder) as entries:
                listed.add(folder)
                for entry in islice(entries, MOST_ENTRIES):
                    if entry.name in names and os.path.isdir(entry):
                        folders.append(entry.path)
                    elif not entry.is_dir(follow_symlinks=False):
                        yield entry
