"""Notices that a module which workers import has read another file than it did when its job began.

Two signs together show that: the import reads a file that has changed since, and the module's variables are
not shown to be as they were. An edit may not concern the module, and the analyst may have set a variable.
A file is compared with what `nearby_files` has noted of it. For any other, its dates must serve.
"""

import io
import os
import posix
import sys
import time
from collections.abc import Iterable, Iterator, Mapping
from contextlib import contextmanager, suppress
from functools import cache
from importlib import import_module
from pathlib import Path
from types import FunctionType
from typing import Any, NamedTuple

import numpy as np

from tailrace.campaign.identity.digests import Digests, is_own_class
from tailrace.campaign.identity.meanings import TaskDigests, may_be_unloaded, plain_parts
from tailrace.campaign.imports.nearby_files import NearbyFiles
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
_setting_environment: set[str] = set()
"""The modules that have set environment variables, and so keep values outside their own."""


class ImportInputs:
    def __init__(self, modules: Mapping[str, own_modules.Text]) -> None:
        self._began_ns = time.time_ns()
        self._nearby = NearbyFiles(modules)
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
            files = sorted(
                Subject("file", read.name) for read in observed.subjects - observed.written if _is_input(read)
            )
            dates = {file: _dates_of(file, observed, self._nearby) for file in files}
            # A file that is newer than this process' imports is one that they write themselves.
            newer = [
                file for file in files if self._began_ns < dates[file].changed_ns < _observing_since_ns()
            ]
            pairs = [*self._digests_then_and_now(modules)] if newer else []
        if any(then != now for then, now in pairs if then and now):
            return newer[0]
        is_unknown = not all(map(all, pairs)) or _setting_environment.intersection(modules)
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
    environment = dict(posix.environ)  # Unlike `os.environ`, this is not observed.
    yield
    # Libraries set variables of their own as they are imported.
    if environment != posix.environ and b"environ" in _source_of(module):
        _setting_environment.add(module)
    _events_at_import[module] = log.read()[earlier:] if log else []


def _source_of(module: str) -> bytes:
    return getattr(getattr(sys.modules.get(module), "__loader__", None), "source", b"")


def _is_input(read: Subject) -> bool:
    """Whether it is a file that the import has opened, or has looked for in vain."""
    if read.kind == "presence":  # A module may ask about its own source, which it no longer needs.
        return not (read.name.endswith(".py") or os.path.exists(locate(read.name)))
    return read.kind == "file"


class _Dates(NamedTuple):
    changed_ns: int = 0
    """When its contents may last have changed. That is enough if a variable is seen to differ."""
    renewed_ns: int = 0
    """When it was written, made or removed. A write does not count if the module keeps it open."""


def _dates_of(file: Subject, observed: Observed, nearby: NearbyFiles) -> _Dates:
    """They are 0 for a file that is known to be as it was."""
    noted = nearby.version_at(path := locate(file.name))
    with suppress(OSError):
        if noted and not os.path.exists(path):
            # The folder has an old date if only the client's machine has ever had the file.
            folder = next(filter(os.path.exists, Path(os.path.realpath(path)).parents))
            removed_ns = min(folder.stat().st_ctime_ns, _observing_since_ns() - 1)
            return _Dates(removed_ns, removed_ns)
        if noted and noted.is_at(path):
            return _Dates()
        status = os.stat(path)
        at_opening_ns = observed.dates_at_opening_ns.get(status.st_ino)
        written_ns = at_opening_ns or (
            status.st_ctime_ns if noted else min(status.st_mtime_ns, status.st_ctime_ns)
        )
        made_ns = max(birth_ns(path), os.lstat(path).st_mtime_ns if os.path.islink(path) else 0)
        # An older file that is moved here keeps its other dates.
        moved_ns = min(status.st_ctime_ns, os.stat(os.path.dirname(os.path.realpath(path))).st_mtime_ns)
        if noted and noted.inode != status.st_ino:
            made_ns = max(made_ns, moved_ns)
        is_live = at_opening_ns or is_open(file)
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
        if plain := plain_parts(value):
            return plain
        if isinstance(value, io.StringIO | io.BytesIO) and not value.closed:
            return ("buffer", value.getvalue())
        if isinstance(value, _HANDLES) or str(type(value).__module__).partition(".")[0] in _FILE_LIBRARIES:
            return ("handle",)
        if may_be_unloaded(value):
            raise ValueError("its data may not be in memory")
        if isinstance(value, FunctionType) and not is_library(value.__code__.co_filename):
            # Its global variables have digests of their own.
            return (
                value.__qualname__,
                closure_of(value),
                value.__defaults__,
                value.__kwdefaults__,
                vars(value),
            )
        if is_own_class(value):
            return Digests.parts(self, value)
        return super().parts(value)


def _digests_of_variables(module: str) -> dict[str, str]:
    """By name. There are none if the module has not been imported."""
    variables = dict(getattr(sys.modules.get(module), "__dict__", {}))
    return {name: _digest_of(value) for name, value in variables.items() if not name[:2] == name[-2:] == "__"}


def _digest_of(value: Any) -> str:
    """It is empty if the value cannot be compared."""
    with suppress(Exception):  # Digesting runs the analyst's code.
        found = (digests := _VariableDigests({})).of(value)
        return "" if digests.doubt else found
    return ""
