"""Notices that a module which workers import has read another file than it did when its job began.

Nobody has observed the analyst's own import, so there is no fingerprint of what that read. Two signs together
stand for one: the import reads a file that is newer than the job, and the module's variables are not shown to
be as they were. A file may merely have been touched, and the analyst may have changed a variable by hand.
"""

import hashlib
import io
import marshal
import os
import sys
import time
from collections.abc import Iterable, Iterator
from contextlib import contextmanager, suppress
from functools import cache
from importlib import import_module
from types import FunctionType
from typing import Any, NamedTuple

import numpy as np

from tailrace.campaign.identity.digests import Digests, is_own_class
from tailrace.campaign.identity.meanings import TaskDigests, may_be_unloaded
from tailrace.executor import own_modules
from tailrace.executor.copies.ownership import is_library
from tailrace.executor.copies.pickler import LOCKS
from tailrace.executor.namespaces import closure_of
from tailrace.executor.reads.events import Event, event_log
from tailrace.executor.reads.fingerprints import locate
from tailrace.executor.reads.subjects import Observed, Picker
from tailrace.executor.reads.watcher import birth_ns, is_open
from tailrace.protocol.restarts.reads import Subject

MOST_VALUES = 20_000
"""A variable with more parts is not compared, since that would slow each submit."""
FILE_CLOCK = 5
"""Linux dates files by this clock, CLOCK_REALTIME_COARSE, for which Python has no name."""
_HANDLES = (io.IOBase, np.lib.npyio.NpzFile, *LOCKS)
"""These hold no value of their own, and nor do the objects of `_FILE_LIBRARIES`."""
_FILE_LIBRARIES = "h5py", "h5netcdf", "netCDF4", "_csv"
_events_at_import: dict[str, list[Event]] = {}
"""By module: what this process has done while it imported that from its text."""


class ImportInputs:
    def __init__(self, modules: Iterable[str]) -> None:
        self._began_ns = time.time_ns()
        self._variables = {module: _digests_of_variables(module) for module in modules}

    def changed_file(self, name: str, modules: list[str]) -> Subject | None:
        """One that the named module's import reads. `modules` are all that this import may run."""
        log = event_log() if _observed in own_modules.AROUND_IMPORTS else None
        if log is None or name not in self._variables:
            return None
        with log.turned(on=True), suppress(Exception):  # Whatever needs the module reports the error.
            import_module(name)
        with log.turned(on=False):
            observed = Picker().pick(
                event for module in modules for event in _events_at_import.get(module, ())
            )
            files = sorted(read for read in observed.subjects - observed.written if read.kind == "file")
            dates = {file: _dates_of(file, observed) for file in files}
            # A file that is newer than this process' imports is one that they write themselves.
            newer = [
                file for file in files if self._began_ns < dates[file].changed_ns < _observing_since_ns()
            ]
            pairs = [*self._digests_then_and_now(modules)] if newer else []
        if any(then != now for then, now in pairs if then and now):
            return newer[0]
        is_unknown = not all(then and now for then, now in pairs)
        return next((file for file in newer if is_unknown and self._began_ns < dates[file].renewed_ns), None)

    def _digests_then_and_now(self, modules: list[str]) -> Iterator[tuple[str, str]]:
        for module in (module for module in modules if module in self._variables and module in sys.modules):
            then, now = self._variables[module], _digests_of_variables(module)
            yield from ((then.get(name, ""), now[name]) for name in now)


@cache
def _observing_since_ns() -> int:
    return time.clock_gettime_ns(FILE_CLOCK)


def observe_imports() -> None:
    """This must come before the process imports any of the modules."""
    _observing_since_ns()
    own_modules.AROUND_IMPORTS.add(_observed)


@contextmanager
def _observed(module: str) -> Iterator[None]:
    earlier = len(log.read()) if (log := event_log()) else 0
    yield
    _events_at_import[module] = log.read()[earlier:] if log else []


class _Dates(NamedTuple):
    changed_ns: int = 0
    """When its contents may last have changed. That is enough if a variable is seen to differ."""
    renewed_ns: int = 0
    """When it was written or made. A write to a file that the module keeps open does not count."""


def _dates_of(file: Subject, observed: Observed) -> _Dates:
    with suppress(OSError):
        status = os.stat(path := locate(file.name))
        is_live = is_open(file) or status.st_ino in observed.dates_at_opening_ns
        written_ns = observed.dates_at_opening_ns.get(
            status.st_ino, min(status.st_mtime_ns, status.st_ctime_ns)
        )
        made_ns = max(birth_ns(path), os.lstat(path).st_mtime_ns if os.path.islink(path) else 0)
        # An older file that is moved here keeps its other dates.
        moved_ns = min(status.st_ctime_ns, os.stat(os.path.dirname(os.path.realpath(path))).st_mtime_ns)
        return _Dates(max(made_ns, written_ns, moved_ns), made_ns if is_live else max(made_ns, written_ns))
    return _Dates()


class _VariableDigests(TaskDigests):
    """Nothing is loaded or computed for these, since they are made at each submit."""

    _values_left = MOST_VALUES

    def of(self, value: Any) -> str:
        self._values_left -= 1
        if self._values_left < 0:
            raise ValueError("it has too many parts")
        return super().of(value)

    def parts(self, value: Any) -> Iterable[Any]:
        if type(value) in (dict, list, tuple) and len(value) > MOST_VALUES // 100:
            with suppress(ValueError):  # It holds more than plain data.
                # This version of the format does not show which parts are the same object.
                return ("plain", hashlib.sha256(marshal.dumps(value, 2)).hexdigest())
        if isinstance(value, _HANDLES) or str(type(value).__module__).partition(".")[0] in _FILE_LIBRARIES:
            return ("handle",)
        if may_be_unloaded(value):
            raise ValueError("its data may not be in memory")
        if isinstance(value, FunctionType) and not is_library(value.__code__.co_filename):
            # Its global variables have digests of their own.
            return value.__qualname__, closure_of(value), value.__defaults__, value.__kwdefaults__
        if is_own_class(value):
            return Digests.parts(self, value)
        return super().parts(value)


def _digests_of_variables(module: str) -> dict[str, str]:
    """By name. There are none if the module has not been imported."""
    variables = dict(getattr(sys.modules.get(module), "__dict__", {}))
    return {name: _digest_of(value) for name, value in variables.items() if not name.startswith("__")}


def _digest_of(value: Any) -> str:
    """It is empty if the value cannot be compared."""
    with suppress(Exception):  # Digesting runs the analyst's code.
        found = (digests := _VariableDigests({})).of(value)
        return "" if digests.doubt else found
    return ""
