"""Observes what the imports of an analyst's modules read in an executor. See `protocol.restarts.import_pins`.

Those are the modules of `import_on_workers`, and any others of the analyst's that are not copied.
"""

import os
import time
from collections.abc import Callable
from contextlib import nullcontext, suppress
from importlib import import_module
from importlib.machinery import ModuleSpec
from types import ModuleType

from tailrace.executor.copies.ownership import is_library, marks_of
from tailrace.executor.reads.events import EventLog, event_log
from tailrace.executor.reads.fingerprints import Fingerprints, locate
from tailrace.executor.reads.subjects import Observed, Picker
from tailrace.executor.reads.watcher import Watcher, is_open
from tailrace.protocol.restarts import import_pins, reads
from tailrace.protocol.restarts.reads import Subject

_UNPINNED = "mtime", "ctime"
"""These kinds of read are no contents, and a file's copy has its own dates."""


class ImportChangedError(Exception):
    """A step must not rest on what this executor, or one that has sent it values, has imported."""


class ImportReads:
    """What the imports of one executor have read."""

    def __init__(self) -> None:
        self.packed = b""
        self.pins = b""
        """As far as the executor has heard of them. The coordinator has the last word."""
        self._torn: Subject | None = None
        """A file that was written while an import had it open, so that no fingerprint stands for that."""
        self._kept_open: dict[Subject, os.stat_result] = {}
        """The files that imports have left open or mapped, through which a step would see an edit."""
        self._has_refused = False
        self._is_importing = False

    def observe(self) -> None:
        """Takes the place of the function through which Python runs every module that it has found."""
        machinery = vars(import_module("importlib._bootstrap"))
        load: Callable[[ModuleSpec], ModuleType] = machinery["_load_unlocked"]

        def load_observed(spec: ModuleSpec) -> ModuleType:
            if self._is_importing or not _is_analysts(spec) or (log := event_log()) is None:
                return load(spec)
            return self._load(load, spec, log)

        machinery["_load_unlocked"] = load_observed

    def check(self, received: bytes) -> None:
        """Raises ImportChangedError if a step must fail. `received` has the imports behind its values."""
        if refusal := self.refusal(received):
            raise ImportChangedError(refusal)

    def refusal(self, received: bytes) -> str:
        for read in [*filter(self._was_edited, self._kept_open)]:
            if read.kind == "writable":
                self.packed = import_pins.merged(self.packed, reads.pack({read: reads.DATA}))
                del self._kept_open[read]
            else:
                self._torn = self._torn or read
        if self._torn:
            self._has_refused = True
            return f"{self._torn} was written while a module that the workers import had it open"
        return import_pins.refusal(self.pins, self.packed) or import_pins.refusal(self.pins, received)

    def calls_for_a_new_process(self) -> bool:
        """Whether this executor can serve no step, and a new import is likely to do better."""
        if self._torn:
            return self._has_refused
        if not (changed := import_pins.conflicts(self.pins, self.packed)):
            return False
        pinned, fingerprints = reads.unpack(self.pins), Fingerprints()
        with suppress(OSError):  # A disk is failing.
            return all(fingerprints.of(subject) == pinned[subject] for subject in changed)
        return False

    def _was_edited(self, read: Subject) -> bool:
        """A file that has been removed or replaced stays as it was for whoever has it open."""
        log = event_log()
        with log.turned(on=False) if log else nullcontext(), suppress(OSError):
            before, now = self._kept_open[read], os.stat(locate(read.name))
            if now.st_ino == before.st_ino and now.st_ctime_ns != before.st_ctime_ns:
                self._kept_open[read] = now
                return Fingerprints().of(read) != reads.unpack(self.packed)[read]
        return False

    def _load(self, load: Callable[[ModuleSpec], ModuleType], spec: ModuleSpec, log: EventLog) -> ModuleType:
        """An import that raises counts too, since the modules that it has imported so far stay."""
        earlier, began_ns, is_watched = len(log.read()), time.time_ns(), log.is_on
        self._is_importing = True
        try:
            with log.turned(on=True):
                return load(spec)
        finally:
            with log.turned(on=False):
                # A state's own watcher takes the events later.
                self._note(Picker().pick(log.read(empties=not is_watched)[earlier:]), began_ns)
            self._is_importing = False

    def _note(self, observed: Observed, began_ns: int) -> None:
        inputs = observed.subjects - observed.written
        # A later import may ask whether a file is there, and open nothing if it is not.
        inputs |= {Subject("presence", read.name) for read in inputs if read.kind == "file"}
        inputs = set(filter(_is_pinned, inputs))
        for read in (read for read in observed.subjects if read.kind == "file"):
            with suppress(OSError):
                status = os.stat(locate(read.name))
                # A file that the import itself has written is its output.
                is_unwritten = read in observed.written and status.st_mtime_ns <= began_ns
                if is_unwritten or status.st_ino in observed.dates_at_opening_ns:
                    inputs.add(Subject("writable", read.name))
        self.packed = import_pins.merged(self.packed, Watcher(is_in_run=False).packed(Observed(inputs)))
        noted = reads.unpack(self.packed)
        for read in (read for read in sorted(inputs) if read.kind in ("file", "writable", "module")):
            with suppress(OSError):
                status = os.stat(locate(read.name))
                # HDF5 gives a file a new date as it opens it for updating.
                is_updatable = status.st_ino in observed.dates_at_opening_ns
                if (
                    began_ns < status.st_mtime_ns <= time.time_ns()
                    and not is_updatable
                    and read.kind != "writable"
                ):
                    self._torn = read
                is_watched = read.kind == "writable" or (read.kind == "file" and not is_updatable)
                if is_watched and read in noted and (is_open(read) or _is_mapped(read)):
                    self._kept_open.setdefault(read, status)


def _is_mapped(file: Subject) -> bool:
    with open("/proc/self/maps", "rb") as maps:
        return b" " + os.fsencode(os.path.realpath(locate(file.name))) + b"\n" in maps.read()


def _is_analysts(spec: ModuleSpec) -> bool:
    if marks_of(spec.name):
        return True
    # Looking at the file is no read of the code that imports it. Without a log yet, none is made for this.
    log = event_log() if event_log.cache_info().currsize else None
    with log.turned(on=False) if log else nullcontext():
        return bool(spec.has_location and spec.origin and not is_library(spec.origin))


def _is_pinned(read: Subject) -> bool:
    """A module may ask about its own source, which an executor that has the text no longer needs."""
    return read.kind not in _UNPINNED and not (read.kind == "presence" and read.name.endswith(".py"))
