"""Gathers the reads of the code that feeds a state."""

import ctypes
import glob
import os
import struct
import time
from collections.abc import Callable
from contextlib import suppress
from functools import cached_property

from tailrace.executor.reads.events import EventLog, event_log
from tailrace.executor.reads.fingerprints import STAT_ATTRIBUTES, Fingerprints, locate
from tailrace.executor.reads.subjects import Observed, Picker
from tailrace.protocol.restarts import reads
from tailrace.protocol.restarts.reads import DATA, OUTPUT, Subject

_STATX_BTIME = 0x800
MOST_SKEW_NS = 10**9
"""A date that lies further ahead comes from another clock, and says nothing of when its file was made."""


class Watcher:
    """Observes the code that runs in its `with` blocks."""

    def __init__(self, *, is_in_run: bool = True) -> None:
        """Only during a run is a new file data. Before that, the recipe may have saved it for its steps."""
        self._log: EventLog | None = event_log()
        self._is_in_run = is_in_run
        self._picker, self._began_ns = Picker(), time.time_ns()
        self._first_seen: dict[Subject, str] = {}
        """The fingerprint that each had at first, or DATA once it has had another."""
        self._updatable: set[int] = set()
        """The inodes of the older files that were opened for updating, which HDF5 dates anew."""
        self._held: set[Subject] = set()
        """Those of them that the code keeps open, and so may write to with no further event."""
        self._files: set[Subject] = set()
        """The files that count one by one."""
        self._folders: dict[Subject, str] = {}
        """The fingerprints that stand for all further files."""
        self.fingerprints = Fingerprints()

    def __enter__(self) -> None:
        if self._log:
            self._log.turn(on=True)

    def __exit__(self, *exception: object) -> None:
        if self._log:
            self._log.turn(on=False)

    def take(self) -> Observed | None:
        """What has been observed since the last call, if anything."""
        if self._log is None:
            return Observed(is_complete=False)
        if not (events := self._log.take()):
            return None
        with self._log.turned(on=False):
            return self._picker.pick(events)

    def packed(self, observed: Observed | None) -> bytes:
        """The observed reads, in the form in which a state keeps them."""
        if not (self._log and (observed or self._held)):
            return b""
        observed = observed or Observed()
        for inode, date_ns in observed.dates_at_opening_ns.items():
            if date_ns <= self._began_ns:
                self._updatable.add(inode)
        found: dict[Subject, str] = {}
        with self._log.turned(on=False):
            held, self._held = self._held, set()
            for subject in sorted(observed.subjects.union(filter(is_open, held))):
                # While a disk fails, the analyst's code has not read the file either.
                with suppress(OSError):
                    found |= self._entry(subject, self._fingerprint(subject, subject in observed.written))
        return reads.pack(found)

    def _entry(self, subject: Subject, fingerprint: str) -> dict[Subject, str]:
        """Once there are too many files, a new one counts with all of its folder's that have its ending."""
        if subject.kind != "file" or not reads.is_compared(fingerprint):
            return {subject: fingerprint}
        if subject in self._files or len(self._files) < reads.MOST_FILES:
            self._files.add(subject)
            return {subject: fingerprint}
        folder, name = os.path.split(subject.name)
        alike = Subject("files", os.path.join(folder, f"*{glob.escape(os.path.splitext(name)[1])}"))
        if alike not in self._folders:
            self._folders[alike] = self.fingerprints.of(alike)
        return {alike: self._folders[alike]}

    def _fingerprint(self, subject: Subject, is_written: bool) -> str:
        is_folder = subject.kind == "presence" and os.path.isdir(locate(subject.name))
        if is_folder and is_written:
            return OUTPUT
        changes_with_writes = is_folder or subject.kind in ("file", *STAT_ATTRIBUTES)
        try:
            is_new = changes_with_writes and self._began_ns < os.stat(locate(subject.name)).st_mtime_ns
        except OSError:
            is_new = is_written
        if is_new and is_written:
            return OUTPUT
        if not (changes_with_writes and self._is_in_run):
            return self.fingerprints.of(subject)
        first = self._first_seen.get(subject)
        if first == DATA or (is_new and first is None and self._was_made_in_run(locate(subject.name))):
            return DATA
        fingerprint = self.fingerprints.of(subject)
        if first or len(self._first_seen) < reads.MOST_COMPARED:
            self._first_seen[subject] = fingerprint if first in (None, fingerprint) else DATA
        if is_new and subject.kind == "file" and os.stat(locate(subject.name)).st_ino in self._updatable:
            self._held.add(subject)
        return fingerprint

    def _was_made_in_run(self, path: str) -> bool:
        """For a file with a new date. Making it has given its folder one too, which a `touch` does not."""
        if os.path.isdir(path):  # Each new entry gives a folder a new date.
            return self._began_ns < birth_ns(path)
        status, folder = os.stat(path), os.stat(os.path.dirname(os.path.realpath(path)))
        is_plausible = status.st_mtime_ns < time.time_ns() + MOST_SKEW_NS
        return is_plausible and self._began_ns < folder.st_mtime_ns and status.st_ino not in self._updatable


def birth_ns(path: str) -> int:
    """It is 0 if the file system keeps no such date. Python has no call of its own for this on Linux."""
    status = ctypes.create_string_buffer(256)
    ctypes.CDLL(None).statx(0, os.fsencode(os.path.abspath(path)), 0, _STATX_BTIME, status)
    known, seconds, nanoseconds = struct.unpack_from("=I76xqI", status.raw)
    return int(seconds * 10**9 + nanoseconds) if known & _STATX_BTIME else 0


def is_open(file: Subject) -> bool:
    for descriptor in os.listdir("/proc/self/fd"):
        with suppress(OSError):  # The listing's own descriptor is closed by now.
            if os.path.samefile(int(descriptor), locate(file.name)):
                return True
    return False


class TaskReads:
    """What an executor knows of the reads of its pipeline's observed tasks, on any worker.

    It outlasts steps and epochs, since a function may keep what it has read in a step that came to nothing.
    """

    def __init__(self) -> None:
        self.packed = b""

    def observe(self, is_observed: bool, work: Callable[..., None], *arguments: object) -> None:
        if not is_observed:
            return work(*arguments)
        try:
            with self._watcher:
                return work(*arguments)
        finally:
            self.add(self._watcher.packed(self._watcher.take()))

    def add(self, packed: bytes) -> None:
        if packed:
            self.packed = reads.merged(self.packed, packed)

    @cached_property
    def _watcher(self) -> Watcher:
        """An executor with no observed task is spared Python's hooks."""
        return Watcher()
