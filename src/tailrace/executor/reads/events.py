"""The log of what this process asks its surroundings for.

Most events come from `preload/observer.c`. Python's hooks add what only they can see: its own copy of the
environment, the pattern of a `glob`, a failed import, which fields of a `stat` are used, and who is asking.
Asking for the working folder counts as reading the variable `PWD`.

An event is a letter for its kind, a context and a name, each of the last two ending with a zero byte.
Threads and forked children write to the same log, and the programs that they start add their paths to it.
"""

import ctypes
import fcntl
import glob
import os
import posix
import stat
import sys
from collections.abc import Callable, Iterator, Sequence, Set
from contextlib import contextmanager, suppress
from enum import StrEnum
from functools import cache, wraps
from importlib.machinery import EXTENSION_SUFFIXES
from itertools import product, takewhile
from traceback import walk_stack
from types import CodeType, FrameType
from typing import Any, NamedTuple

from tailrace.executor.copies.ownership import is_library
from tailrace.executor.reads.branches import only_decides_on_mkdir
from tailrace.executor.replacements import replacement
from tailrace.net.system.memfd import memfd
from tailrace.protocol.restarts.reads import VARIABLE_NAMES


class ReadKind(StrEnum):
    """The context of a path is the folder that it starts from, if it is relative."""

    READ = "r"
    WRITE = "w"
    UPDATE = "u"
    """It has opened a file in a mode such as "r+". The name is its inode, and the context its date then."""
    EXISTS = "e"
    OWN_EXISTS = "p"
    """The analyst's code has asked whether this exists, and not an import or a walk along some path."""
    FIELD = "f"
    """It has used a size or a date from a `stat`. The context is the file of the code that did.

    The name has the field, the device and the inode, with spaces between them.
    """
    STATUS_IN_C = "s"
    """Machine code other than Python's has got a `stat`. The name has the device and the inode."""
    LIST = "l"
    GLOB = "g"
    GLOB_WITH_HIDDEN = "a"
    LINK = "k"
    """It has asked where a symbolic link leads."""
    MODULE = "m"
    """Python's import system has run this file."""
    HOUSEKEEPING = "h"
    """One READ or LIST of this path is Python's own, for an import, a traceback or a GLOB."""
    VARIABLE = "v"
    """Its context is the file of the code that asks."""
    VARIABLE_AT_IMPORT = "i"
    """The same, while a library is being imported."""
    VARIABLE_IN_C = "c"
    """Its context is the address of the code that asks."""
    EXTERNAL = "x"
    """The process has asked what is not fully observed: another program, a server, or its host's name."""


class ReadEvent(NamedTuple):
    kind: ReadKind
    context: str
    name: str


_HOUSEKEEPERS = {"importlib", "importlib_metadata", "pkgutil", "tokenize", "zipimport"}
_MODULE_PATTERNS = "*.py", "*.so", "*/__init__.py"
_STAT_FIELDS = {stat.ST_SIZE: "size", stat.ST_MTIME: "mtime", stat.ST_CTIME: "ctime"}
_GLOBBERS = {"glob", "pathlib"}
_PATH_TESTERS = {"genericpath", "posixpath", "pathlib"}
_QUESTIONS = {
    *("exists", "lexists", "isdir", "isfile", "islink"),
    *("is_dir", "is_file", "is_symlink", "stat"),
}
"""The functions of those modules that only ask about a path."""
_SOURCE_READERS = {"linecache", "tokenize"}
_VARIABLE_GETTERS = {"os", "posixpath", "pathlib", "collections"}
_STARTS_A_PROGRAM = {"subprocess.Popen", "os.system", "os.posix_spawn"}
_HAS_EFFECTS = {*_STARTS_A_PROGRAM, "os.remove", "os.rename", "os.rmdir", "os.symlink", "socket.connect"}
_AUDITED = {
    *("open", "os.listdir", "os.scandir", "glob.glob/2", "pathlib.Path.glob", "pathlib.Path.rglob"),
    *("import", "exec", "ctypes.dlopen", "socket.gethostname", *_HAS_EFFECTS),
}


class EventLog:
    """A process has one, which `event_log` makes."""

    def __init__(self, switch: ctypes.c_int, is_read_only: ctypes.c_int) -> None:
        """The arguments are the observer's two variables."""
        self.is_read_only = is_read_only
        self._switch, self._file = switch, memfd("tailrace-events")
        fcntl.fcntl(self._file, fcntl.F_SETFL, os.O_APPEND)
        path = f"{os.path.realpath('/proc/self')}/fd/{self._file}"
        ctypes.CDLL(None).tailrace_follow_programs(path.encode())
        environ, log, self._getcwd = type(os.environ), self, os.getcwd

        class ObservedEnviron(environ):  # type: ignore[misc, valid-type]
            def __getitem__(self, name: str) -> Any:
                if switch.value >= 0:
                    log._note_variable(name)
                return super().__getitem__(name)

            def __iter__(self) -> Any:
                if switch.value >= 0:
                    log._note_variable(VARIABLE_NAMES.name)
                return super().__iter__()

        def audit(event: str, arguments: tuple[Any, ...]) -> None:
            if event in _AUDITED and switch.value >= 0:
                if is_read_only.value and event in _HAS_EFFECTS:
                    self._refuse(event, sys._getframe(1))
                # The call may be on a descriptor, or have a bad argument that Python is about to report.
                with suppress(OSError, TypeError, ValueError):
                    self._note_call(event, arguments, sys._getframe(1))

        os.environ.__class__ = os.environb.__class__ = ObservedEnviron
        os.getcwd = posix.getcwd = self._observed_getcwd(os.getcwd)
        os.getcwdb = posix.getcwdb = self._observed_getcwd(os.getcwdb)
        for name in "stat", "lstat", "access":
            vars(os)[name] = vars(posix)[name] = replacement(getattr(os, name), self._ask_about_file)
        self._observe_stat_fields()
        sys.addaudithook(audit)
        sys.meta_path.append(self)

    def _observed_getcwd(self, getcwd: Callable[[], Any]) -> Callable[[], Any]:
        @wraps(getcwd)
        def observed() -> Any:
            if self._switch.value >= 0:
                self._note_variable("PWD")
            return getcwd()

        return observed

    def _ask_about_file(
        self, ask: Callable[..., Any], start: FrameType | None, /, path: Any, *arguments: Any, **options: Any
    ) -> Any:
        if self._switch.value >= 0 and start and isinstance(path, str | bytes | os.PathLike):
            frames = (frame for frame, _ in walk_stack(start))
            testers = [*takewhile(lambda frame: _package_of(frame) in _PATH_TESTERS, frames)]
            is_question = not testers or testers[-1].f_code.co_name in _QUESTIONS
            if (is_question or str(path).endswith(".py")) and self._is_analysts(start, _PATH_TESTERS):
                asker = _first_outside(_PATH_TESTERS, start) or start
                if not only_decides_on_mkdir(asker.f_code, asker.f_lasti):
                    self._note_path(ReadKind.OWN_EXISTS, path)
        return ask(path, *arguments, **options)

    def _is_analysts(self, call: FrameType, through: Set[str]) -> bool:
        """Whether the analyst's code has made the call, by itself or through these packages."""
        with self.turned(on=False):
            caller = _first_outside(through, call)
            return caller is not None and not is_library(caller.f_code.co_filename)

    def _observe_stat_fields(self) -> None:
        """Every way to ask for a size or a date ends at `os.stat_result`, so the hooks go on that class."""

        def note(field: str, status: os.stat_result) -> None:
            if self._switch.value >= 0 and (caller := _first_outside({"genericpath"}, sys._getframe(2))):
                self._note(
                    ReadKind.FIELD, caller.f_code.co_filename, f"{field} {status.st_dev} {status.st_ino}"
                )

        def observe_attribute(name: str) -> None:
            original, field = getattr(os.stat_result, name), name.split("_")[1]

            def get(status: os.stat_result) -> Any:
                note(field, status)
                return original.__get__(status)

            setattr(os.stat_result, name, property(get))

        def get_item(status: os.stat_result, index: Any) -> Any:
            places = range(len(status))[index]
            for place in _STAT_FIELDS.keys() & (places if isinstance(places, range) else [places]):
                note(_STAT_FIELDS[place], status)
            return tuple.__getitem__(status, index)

        def iterate(status: os.stat_result) -> Iterator[Any]:
            for field in _STAT_FIELDS.values():
                note(field, status)
            return tuple.__iter__(status)

        for name in "st_size", "st_mtime", "st_mtime_ns", "st_ctime", "st_ctime_ns":
            observe_attribute(name)
        os.stat_result.__getitem__ = get_item  # type: ignore[method-assign, assignment]
        os.stat_result.__iter__ = iterate  # type: ignore[method-assign, assignment]

    def find_spec(self, name: str, folders: Sequence[str] | None, target: object = None) -> None:
        """Python asks this finder last. The import has failed, and counts as failed opens of its files."""
        if self._switch.value >= 0 and self._is_analysts(sys._getframe(1), {"importlib"}):
            for folder, suffix in product(folders or sys.path, ("", ".py", *EXTENSION_SUFFIXES)):
                self._note_path(ReadKind.READ, os.path.join(folder, name.rpartition(".")[2] + suffix))

    @property
    def is_on(self) -> bool:
        return self._switch.value >= 0

    def turn(self, *, on: bool) -> None:
        self._switch.value = self._file if on else -1

    @contextmanager
    def turned(self, *, on: bool) -> Iterator[None]:
        was_on = self.is_on
        self.turn(on=on)
        try:
            yield
        finally:
            self.turn(on=was_on)

    def _refuse(self, event: str, caller: FrameType) -> None:
        if not self._is_importing_a_library(caller):
            raise PermissionError(f"{event} is not allowed here")

    def take(self) -> list[ReadEvent]:
        """Empties the log."""
        return self.read(empties=True)

    def read(self, *, empties: bool = False) -> list[ReadEvent]:
        if not (size_bytes := os.lseek(self._file, 0, os.SEEK_END)):
            return []
        fields = os.fsdecode(os.pread(self._file, size_bytes, 0)).split("\0")
        if empties:
            os.ftruncate(self._file, 0)
        pairs = zip(fields[::2], fields[1::2], strict=False)
        return [ReadEvent(ReadKind(head[0]), head[1:], name) for head, name in pairs]

    def _note(self, kind: ReadKind, context: str, name: str) -> None:
        if "\0" not in name:
            os.write(self._file, os.fsencode(f"{kind}{context}\0{name}\0"))

    def _note_path(self, kind: ReadKind, path: Any) -> None:
        self._note(kind, "" if os.path.isabs(path) else self._getcwd(), os.fsdecode(path))

    def _note_call(self, event: str, arguments: tuple[Any, ...], caller: FrameType) -> None:
        package = _package_of(caller)
        match event, *arguments:
            case "open", path, *_ if package in _HOUSEKEEPERS and str(path).endswith((".py", ".pyc")):
                if not self._is_analysts(caller, _SOURCE_READERS):
                    self._note_path(ReadKind.HOUSEKEEPING, path)
            case "exec", CodeType(co_filename=path) if package == "importlib" and path.endswith(".py"):
                self._note_path(ReadKind.MODULE, path)
            case (("os.listdir" | "os.scandir"), int(descriptor)):
                if self._is_analysts(caller, {"os"}):
                    self._note_path(ReadKind.LIST, os.readlink(f"/proc/self/fd/{descriptor}"))
            case (("os.listdir" | "os.scandir"), path):
                is_for_pattern = package in _GLOBBERS and caller.f_code.co_name not in ("iterdir", "walk")
                if package in _HOUSEKEEPERS or is_for_pattern:
                    self._note_path(ReadKind.HOUSEKEEPING, path or ".")
                if package == "pkgutil" and self._is_analysts(caller, {"pkgutil"}):
                    for modules in _MODULE_PATTERNS:
                        self._note_path(ReadKind.GLOB, os.path.join(glob.escape(path), modules))
            case "glob.glob/2", pattern, _, folder, _:
                self._note_path(ReadKind.GLOB, os.path.join(glob.escape(folder or ""), os.fsdecode(pattern)))
            case "pathlib.Path.glob", folder, pattern:
                self._note_path(ReadKind.GLOB_WITH_HIDDEN, os.path.join(glob.escape(folder), pattern))
            case "pathlib.Path.rglob", folder, pattern:
                self._note_path(ReadKind.GLOB_WITH_HIDDEN, os.path.join(glob.escape(folder), "**", pattern))
            # The dynamic loader opens compiled code without the C library.
            case ("import", _, path, *_) | ("ctypes.dlopen", path) if path and "/" in os.fsdecode(path):
                self._note_path(ReadKind.READ, path)
            case _ if event in (*_STARTS_A_PROGRAM, "socket.gethostname"):
                if not self._is_importing_a_library(caller):
                    self._note(ReadKind.EXTERNAL, "", "")

    def _note_variable(self, name: object) -> None:
        if caller := _first_outside(_VARIABLE_GETTERS, sys._getframe(2)):
            kind = ReadKind.VARIABLE_AT_IMPORT if self._is_importing_a_library(caller) else ReadKind.VARIABLE
            self._note(
                kind, caller.f_code.co_filename, os.fsdecode(name) if isinstance(name, bytes) else str(name)
            )

    def _is_importing_a_library(self, caller: FrameType) -> bool:
        """Whether an import lies between that frame and the nearest code of the analyst's."""
        with self.turned(on=False):
            for frame, _ in walk_stack(caller):
                if not is_library(frame.f_code.co_filename):
                    break
                if _package_of(frame) == "importlib":
                    return True
        return False


def _first_outside(packages: Set[str], start: FrameType) -> FrameType | None:
    return next((frame for frame, _ in walk_stack(start) if _package_of(frame) not in packages), None)


def _package_of(frame: FrameType) -> str:
    return str(frame.f_globals.get("__name__")).partition(".")[0]


@cache
def event_log() -> EventLog | None:
    """None in a process that was started without the observer."""
    process, names = ctypes.CDLL(None), ("tailrace_event_log", "tailrace_is_read_only")
    if not hasattr(process, names[0]):
        return None
    return EventLog(*(ctypes.c_int.in_dll(process, name) for name in names))


@contextmanager
def read_only() -> Iterator[None]:
    """In this block, observed code fails if it tries to change a file or to reach another program."""
    if (log := event_log()) is None:
        raise RuntimeError("this process was started without the observer")
    log.is_read_only.value = True
    try:
        yield
    finally:
        log.is_read_only.value = False
