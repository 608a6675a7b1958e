"""Notices that a module which workers import has read another file than it did when its job began.

Nobody has observed the analyst's own import, so there is no fingerprint of what that read. Two signs together
stand for one: the import reads a file that is newer than the job, and the module's variables are not shown to
be as they were. A file may merely have been touched, and the analyst may have changed a variable by hand.
"""

import os
import sys
import time
from collections.abc import Iterable, Iterator
from contextlib import contextmanager, suppress
from importlib import import_module
from typing import Any

from tailrace.campaign.identity.digests import Digests, is_own_class
from tailrace.campaign.identity.meanings import TaskDigests, may_be_unloaded
from tailrace.executor import own_modules
from tailrace.executor.reads.events import Event, event_log
from tailrace.executor.reads.fingerprints import locate
from tailrace.executor.reads.subjects import Observed, Picker
from tailrace.executor.reads.watcher import birth_ns, is_open
from tailrace.protocol.restarts.reads import Subject

_events_at_import: dict[str, list[Event]] = {}
"""By module: what this process has done while it imported that from its text."""


class ImportInputs:
    def __init__(self, modules: Iterable[str]) -> None:
        self._began_ns = time.time_ns()
        self._variables = {module: _digest_of_variables(module) for module in modules}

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
            newer = next((file for file in files if self._began_ns < _changed_at_ns(file, observed)), None)
            known = (module for module in modules if module in self._variables and module in sys.modules)
            return None if newer is None or all(map(self._is_as_it_was, known)) else newer

    def _is_as_it_was(self, module: str) -> bool:
        return self._variables[module] == _digest_of_variables(module) != ""


def observe_imports() -> None:
    """This must come before the process imports any of the modules."""
    own_modules.AROUND_IMPORTS.add(_observed)


@contextmanager
def _observed(module: str) -> Iterator[None]:
    earlier = len(log.read()) if (log := event_log()) else 0
    yield
    _events_at_import[module] = log.read()[earlier:] if log else []


def _changed_at_ns(file: Subject, observed: Observed) -> int:
    """A file that the module keeps open shows each write at once, so only a new one in its place counts."""
    with suppress(OSError):
        status = os.stat(path := locate(file.name))
        is_live = is_open(file) or status.st_ino in observed.dates_at_opening_ns
        linked_at_ns = os.lstat(path).st_ctime_ns if os.path.islink(path) else 0
        return max(linked_at_ns, birth_ns(path) if is_live else status.st_ctime_ns)
    return 0


class _VariableDigests(TaskDigests):
    """Nothing is loaded or computed for these, since they are made at each submit."""

    def parts(self, value: Any) -> Iterable[Any]:
        if may_be_unloaded(value):
            raise ValueError("its data may not be in memory")
        if is_own_class(value):
            return Digests.parts(self, value)
        return super().parts(value)


def _digest_of_variables(module: str) -> str:
    """It is empty if the module has not been imported, or has something that cannot be compared."""
    with suppress(Exception):  # Digesting runs the analyst's code.
        variables = vars(sys.modules[module])
        digests = _VariableDigests({})
        found = digests.of({name: variables[name] for name in sorted(variables) if not name.startswith("__")})
        return "" if digests.doubt else found
    return ""
