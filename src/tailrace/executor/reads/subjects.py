"""Picks the analyst's reads from a log of events, and leaves out what libraries do for themselves."""

import ctypes
import glob
import os
import re
import sys
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from contextlib import suppress
from dataclasses import dataclass, field
from functools import cache, lru_cache
from importlib.util import find_spec
from pathlib import Path
from typing import NamedTuple, cast

from tailrace.executor.copies.ownership import files_of_small_package, is_library
from tailrace.executor.reads.events import ReadEvent, ReadKind
from tailrace.executor.reads.fingerprints import FROM_START, IN_TEMPORARY, batch_folders
from tailrace.protocol.restarts import reads
from tailrace.protocol.restarts.reads import Subject

_MACHINE_FOLDERS = "/proc/", "/sys/", "/etc/", "/dev/"
_SYSTEM_FOLDERS = (
    *_MACHINE_FOLDERS,
    *("/bin/", "/sbin/", "/lib/", "/lib64/", "/usr/sbin/", "/usr/libexec/", "/var/cache/"),
    *(
        os.path.join(prefix, part, "")
        for prefix in ("/usr", sys.prefix, sys.base_prefix)
        for part in ("bin", "etc", "lib", "lib64", "share")
    ),
    *(
        os.path.expanduser(f"~/{part}/")
        for part in (".cache/fontconfig", ".config/dask", ".config/matplotlib")
    ),
)
_USERS_CACHE = Path(os.path.expanduser("~/.cache"))
_PYTHONS_LANDMARK = re.compile(r"pyvenv\.cfg|python\d+t?\.zip|os\.pyc?")
"""A Python that a step starts looks for these to find its own installation."""
_FORTRAN_RUNTIMES = "libgfortran", "libifcore", "libflang"
"""These ask for an environment variable in the name of the code that calls them."""
_FORTRAN_SETTINGS = "GFORTRAN_", "FOR_", "FORT"
"""So begin the names of the variables that they need for themselves."""


class _FieldUse(NamedTuple):
    """Some code has taken a size or a date from a `stat`."""

    field: reads.Kind
    file: str
    """Its device and its inode."""
    is_in_own_python: bool


@dataclass
class Observed:
    subjects: set[Subject] = field(default_factory=set)
    written: set[Subject] = field(default_factory=set)
    """The files that were also made, replaced or appended to."""
    dates_at_opening_ns: dict[int, int] = field(default_factory=dict)
    """By inode, for the files that were opened for updating."""
    incidental: set[Subject] = field(default_factory=set)
    """What may matter too, but seldom does: variables that libraries ask for, and installed data files."""
    is_complete: bool = True
    """False if the code has asked another program, of which only the paths are seen."""


class Picker:
    def __init__(self) -> None:
        self._folders = batch_folders()
        self._used: set[Path] = set()
        """The files that have been read so far, and their folders."""
        self._asked: dict[Path, Subject] = {}
        """The folders whose presence the analyst's code has asked about."""

    def pick(self, events: Iterable[ReadEvent]) -> Observed:
        observed, counts = Observed(), Counter(events)
        by_kind: dict[ReadKind, dict[Path, ReadEvent]] = {kind: {} for kind in ReadKind}
        uses: list[_FieldUse] = []
        for event, count in counts.items():
            if event.kind is ReadKind.EXTERNAL:
                observed.is_complete = False
            elif event.kind is ReadKind.UPDATE:
                observed.dates_at_opening_ns.setdefault(int(event.name), int(event.context))
            elif event.kind in (ReadKind.FIELD, ReadKind.STATUS_IN_C):
                uses += _field_uses(event)
            elif event.kind in (ReadKind.VARIABLE, ReadKind.VARIABLE_AT_IMPORT, ReadKind.VARIABLE_IN_C):
                _add_variable(observed, event)
            elif event.kind is ReadKind.MODULE or count > counts[event._replace(kind=ReadKind.HOUSEKEEPING)]:
                if path := _analysts_path(event):
                    by_kind[event.kind][path] = event
                elif event.kind is ReadKind.READ and _may_be_data(event.name):
                    observed.incidental.add(self._subject("file", event))
        for path, event in by_kind[ReadKind.READ].items():
            observed.subjects.add(subject := self._subject("file", event))
            if path in by_kind[ReadKind.WRITE]:
                observed.written.add(subject)
            if path not in self._used and len(self._used) < 10 * reads.MOST_COMPARED:
                self._used |= {path, *path.parents}
        observed.subjects |= {self._subject("module", event) for event in by_kind[ReadKind.MODULE].values()}
        observed.subjects |= {self._subject("link", event) for event in by_kind[ReadKind.LINK].values()}
        self._add_listings(observed, "listing", [*by_kind[ReadKind.GLOB].values()])
        entries = [
            *by_kind[ReadKind.GLOB_WITH_HIDDEN].values(),
            *map(_as_pattern, by_kind[ReadKind.LIST].values()),
        ]
        self._add_listings(observed, "entries", entries)
        self._add_presences(observed, by_kind)
        if uses:
            self._add_fields(observed, uses, by_kind)
        return observed

    def _add_listings(self, observed: Observed, kind: reads.Kind, listings: list[ReadEvent]) -> None:
        observed.subjects |= {subject for event in listings for subject in self._narrowed(kind, event)}
        observed.incidental |= {self._subject(kind, event) for event in listings}

    def _add_presences(self, observed: Observed, by_kind: dict[ReadKind, dict[Path, ReadEvent]]) -> None:
        for path in by_kind[ReadKind.EXISTS].keys() - by_kind[ReadKind.READ].keys():
            subject, is_folder = (
                self._subject("presence", by_kind[ReadKind.EXISTS][path]),
                os.path.isdir(path),
            )
            # Python looks for modules and their sources, and any code for folders on its way to a file.
            if (is_folder or path.suffix == ".py") and path not in by_kind[ReadKind.OWN_EXISTS]:
                continue
            if is_folder and len(self._asked) < reads.MOST_COMPARED:
                self._asked[path] = subject
            if not (path in by_kind[ReadKind.WRITE] or path.name.startswith("<")):
                observed.subjects.add(subject)
        # A folder that the code makes or writes to is its output.
        for folder in self._asked.keys() & {
            x for path in by_kind[ReadKind.WRITE] for x in (path, *path.parents)
        }:
            observed.subjects.add(self._asked[folder])
            observed.written.add(self._asked[folder])

    def _add_fields(
        self, observed: Observed, uses: list[_FieldUse], by_kind: dict[ReadKind, dict[Path, ReadEvent]]
    ) -> None:
        """The result of a `stat` has no path, so its file is looked for among those that the code named.

        Other code than the analyst's Python takes a size or a date to read a file or to cache it. So its use
        counts only for a file that is never opened.
        """
        by_file = defaultdict(list)
        for use in uses:
            by_file[use.file].append(use)
        for path, event in (by_kind[ReadKind.READ] | by_kind[ReadKind.EXISTS]).items():
            is_unopened = path not in self._used and self._subject("presence", event) in observed.subjects
            with suppress(OSError):
                status = path.stat()
                for use in by_file[f"{status.st_dev} {status.st_ino}"]:
                    if use.is_in_own_python or is_unopened:
                        observed.subjects.add(subject := self._subject(use.field, event))
                        if path in by_kind[ReadKind.WRITE]:
                            observed.written.add(subject)

    def _subject(self, kind: reads.Kind, event: ReadEvent) -> Subject:
        """A relative path stays relative, since the next run's workers may start in another folder."""
        folders = *self._folders, event.context
        start, temporary, folder = map(glob.escape, folders) if kind == "listing" else folders
        path = Path(folder, event.name)
        if path.is_relative_to(start):
            return Subject(kind, f"{'' if folder == start else start + FROM_START}{path.relative_to(start)}")
        if temporary and path.is_relative_to(temporary):
            return Subject(kind, f"{IN_TEMPORARY}{path.relative_to(temporary)}")
        return Subject(kind, str(path))

    def _narrowed(self, kind: reads.Kind, listing: ReadEvent) -> Iterator[Subject]:
        """Code that lists all names, and opens only those with some endings, depends on those alone.

        So a log that appears among its tables is no change. Nor is a hidden file with another ending.
        """
        pattern = os.path.join(glob.escape(listing.context), listing.name)
        entries = [*map(Path, glob.glob(pattern, recursive=True))] if Path(pattern).name == "*" else []
        endings = {entry.suffix for entry in entries if entry in self._used}
        is_choosy = endings and any(entry.suffix not in endings for entry in entries)
        if not is_choosy:
            yield self._subject("listing" if endings else kind, listing)
        for ending in endings if is_choosy or kind == "entries" else ():
            yield self._subject(kind, listing._replace(name=listing.name + glob.escape(ending)))


def _field_uses(event: ReadEvent) -> list[_FieldUse]:
    if event.kind is ReadKind.FIELD:
        name, file = event.name.split(maxsplit=1)
        return [_FieldUse(cast(reads.Kind, name), file, not is_library(event.context))]
    # Nothing shows which fields machine code takes.
    return [_FieldUse("size", event.name, False), _FieldUse("mtime", event.name, False)]


def _as_pattern(listing: ReadEvent) -> ReadEvent:
    return listing._replace(name=os.path.join(glob.escape(listing.name), "*"))


@lru_cache(4 * reads.MOST_COMPARED)
def _analysts_path(event: ReadEvent) -> Path | None:
    """None if it belongs to the system, to Python or to an installed package."""
    path = Path(event.context, event.name)
    is_systems = f"{path}/".startswith(_SYSTEM_FOLDERS) and not path.is_relative_to("/dev/shm")
    is_installed = path.name and (is_library(str(path)) or _is_in_librarys_cache(path))
    is_pythons = "__pycache__" in path.parts or (event.kind is not ReadKind.LIST and event.name in sys.path)
    is_landmark = _PYTHONS_LANDMARK.fullmatch(path.name)
    return None if is_systems or is_installed or is_pythons or is_landmark else path


def _is_in_librarys_cache(path: Path) -> bool:
    """A large package has a folder of its name in the user's cache. Other folders there hold data."""
    name = path.relative_to(_USERS_CACHE).parts[0] if _USERS_CACHE in path.parents else ""
    with suppress(ValueError):  # A module that was made by hand has no spec.
        if name.isidentifier() and (package := find_spec(name)) and package.origin:
            return not may_be_analysts(package.origin)
    return False


def _may_be_data(path: str) -> bool:
    """Whether a file of the system or of a package is neither code nor a description of this machine."""
    is_code = "__pycache__" in path or not {".py", ".so"}.isdisjoint(Path(path).suffixes)
    return not (is_code or ".dist-info/" in path or path.startswith(_MACHINE_FOLDERS))


def _add_variable(observed: Observed, event: ReadEvent) -> None:
    subject = Subject("variable", event.name)
    if event.name == "TMPDIR":  # What the code reads in that folder counts in its place.
        if event.kind is ReadKind.VARIABLE:
            observed.incidental.add(subject)
    elif event.kind is ReadKind.VARIABLE_IN_C:
        if not event.name.startswith(_FORTRAN_SETTINGS) and _is_own_machine_code(event.context):
            observed.subjects.add(subject)
    elif event.kind is ReadKind.VARIABLE:
        (observed.subjects if may_be_analysts(event.context) else observed.incidental).add(subject)
    elif may_be_analysts(event.context):
        observed.incidental.add(subject)


@cache
def may_be_analysts(file: str) -> bool:
    """Whether a module is the analyst's, or in an installed package that is small enough to be."""
    if not is_library(file):
        return True
    path = Path(file)
    inits = [folder / "__init__.py" for folder in path.parents]
    first = next((init for init in reversed(inits) if init.exists()), path)
    name = first.parent.name if first.name == "__init__.py" else first.name.partition(".")[0]
    return path.is_absolute() and name not in sys.stdlib_module_names and _is_small(str(first))


@cache
def _is_small(package: str) -> bool:
    return files_of_small_package(package) is not None


@cache
def _is_own_machine_code(address: str) -> bool:
    """A site's HDF5 or MPI may lie anywhere, but unlike an analyst's library it has a version in its name."""
    info = (ctypes.c_char_p * 4)()
    ctypes.CDLL(None).dladdr(ctypes.c_void_p(int(address, 16)), info)
    file = os.fsdecode(info[0] or b"")
    is_own = file.endswith(".so") and _analysts_path(ReadEvent(ReadKind.READ, os.getcwd(), file))
    return bool(is_own) or os.path.basename(file).startswith(_FORTRAN_RUNTIMES)
