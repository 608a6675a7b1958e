"""Follows a copy's functions into installed packages, to list the variables there that they may read."""

import sys
from collections import Counter, defaultdict, deque
from collections.abc import Iterable, Iterator, Sequence
from contextlib import suppress
from functools import cache, cached_property
from importlib.util import resolve_name
from types import CodeType, FunctionType, MethodType, ModuleType
from typing import Any

from tailrace.executor.copies.installed.writes import written_by
from tailrace.executor.copies.names import names_in
from tailrace.executor.copies.ownership import (
    files_of_small_package,
    is_compiled,
    is_library,
    is_own,
    marks_of,
)
from tailrace.executor.copies.variables import module_of
from tailrace.executor.namespaces import closure_of

MOST_FUNCTIONS = 100
"""So many are followed in a large package, the nearest first. All are in a small one."""
COMMON_LIBRARIES = {"dask", "matplotlib", "numba", "numpy", "pandas", "scipy", "skimage", "sklearn", "xarray"}
"""In these, only a function that the analyst names is followed."""


class Reachable:
    """What some functions may run and read. A method counts if any of that code spells its name."""

    def __init__(self, copied: Sequence[FunctionType], by_name: Iterable[Any]) -> None:
        self.variables: dict[tuple[str, str], Any] = {}
        """Those of installed packages, by their module and their dotted name in it."""
        self.modules: set[str] = set()
        self.words: set[str] = set()
        """All names and strings in the code."""
        self._spellers: dict[str, list[CodeType]] = defaultdict(list)
        """By the name of a variable or an attribute: the code that has it."""
        self._seen: set[int] = set(map(id, copied))
        self._unvisited, self._followed = deque(copied), Counter[str]()
        self._members: dict[str, list[type]] = defaultdict(list)
        """By a name that no code has spelt so far: the classes that have such a member."""
        for item in by_name:
            self._meet(item, is_direct=True)
        while self._unvisited or self._members.keys() & self.words:
            if self._unvisited:
                self._visit(self._unvisited.popleft())
                continue
            for name in sorted(self._members.keys() & self.words):
                for kind in self._members.pop(name):
                    if not name.startswith("_"):
                        self.variables[kind.__module__, f"{kind.__qualname__}.{name}"] = vars(kind)[name]
                    self._meet(vars(kind)[name])

    def writes(self, name: str) -> bool:
        """Whether the code itself changes a variable or an attribute of this name, as it does a memo."""
        return any(name in written_by(code) for code in self._spellers[name])

    def _visit(self, function: FunctionType) -> None:
        code, home = function.__code__, module_of(function.__globals__)
        names, enclosing = names_in(code), closure_of(function)
        self.words |= names.words | names.strings
        for word in names.words:
            self._spellers[word].append(code)
        imported = dict(self._imports(function, is_installed := is_compared(home)))
        for variable, path, is_global in names.reads:
            value: Any = (function.__globals__ if is_global else enclosing).get(variable)
            if variable in imported:
                value, path = imported[variable][0], (*imported[variable][1:], *path)
            elif is_global and is_installed:
                value, path = home, (variable, *path)
            for name in path:
                if not issubclass(type(value), ModuleType) or name not in vars(value):
                    break
                self.modules.add(value.__name__)
                if is_compared(value):
                    self.variables[value.__name__, name] = vars(value)[name]
                value = vars(value)[name]
            self._meet(value, is_direct=not is_installed)

    def _imports(self, function: FunctionType, is_installed: bool) -> Iterator[tuple[str, tuple[Any, ...]]]:
        """Each variable that an import inside the function binds, with a module and perhaps a name in that.

        Workers import a module to compare it. That could start MPI, or load what a package never uses.
        """
        package = function.__globals__.get("__package__")
        for found in names_in(function.__code__).imports:
            with suppress(ImportError, KeyError):  # A module that is not imported here has not been changed.
                top = (name := resolve_name(found.module, package)).partition(".")[0]
                self.modules.add(name)
                module = sys.modules[top if found.binds_top else name]
                if not (is_compiled(module) or (is_installed and top != str(package).partition(".")[0])):
                    yield found.variable, (module, found.item) if found.item else (module,)

    def _meet(self, item: Any, is_direct: bool = False) -> None:
        """Follows a function, the members of a class or of an object's class, and a table of functions."""
        kind = type(item)
        if id(item) in self._seen or issubclass(kind, ModuleType):
            return
        self._seen.add(id(item))
        if kind is FunctionType:
            self._follow(item, is_direct)
        elif issubclass(kind, type):
            self._add_members(item)
        for inner in _code_in(item):
            self._meet(inner)

    def _follow(self, function: FunctionType, is_direct: bool) -> None:
        self.modules.add(str(function.__module__))
        if (home := module_of(function.__globals__)) and is_compared(home):
            self._followed[package := home.__name__.partition(".")[0]] += 1
            has_room = is_small(package) or self._followed[package] <= MOST_FUNCTIONS
            if is_direct or (has_room and package not in COMMON_LIBRARIES):
                self._unvisited.append(function)

    def _add_members(self, kind: type) -> None:
        self.modules.add(module := str(kind.__module__))
        if is_compared(sys.modules.get(module)) and module.partition(".")[0] not in COMMON_LIBRARIES:
            for name, member in [*vars(kind).items()]:
                if name.startswith("__"):
                    self._meet(member)
                else:
                    self._members[name].append(kind)


def _code_in(item: Any) -> Iterable[Any]:
    """It runs none of the item's own code, since a proxy may do anything if asked for an attribute."""
    kind = type(item)
    if issubclass(kind, type):
        return item.__bases__  # type: ignore[no-any-return]
    if kind in (staticmethod, classmethod, MethodType):
        return [item.__func__]
    if kind in (property, cached_property):
        return [item.fget if kind is property else item.func]
    if kind in (dict, list, tuple):
        return [*filter(callable, [*item.values()] if kind is dict else item)]
    return [kind, attributes_of(item).get("__wrapped__")]


def attributes_of(item: Any) -> dict[str, Any]:
    with suppress(AttributeError, TypeError):
        return dict(object.__getattribute__(item, "__dict__"))
    return {}


def is_compared(module: Any) -> bool:
    """Whether it lies in an installed package whose values the analyst has not left to the workers."""
    if not issubclass(type(module), ModuleType):
        return False
    package = module.__name__.partition(".")[0]
    if package == "tailrace" or package in sys.stdlib_module_names:
        return False
    file = vars(module).get("__file__")
    return bool(file and is_library(file)) and not (is_own(module) or marks_of(module.__name__))


def is_small(package: str) -> bool:
    file = attributes_of(sys.modules.get(package)).get("__file__")
    return bool(file) and _has_few_files(file)


@cache
def _has_few_files(file: str) -> bool:
    return files_of_small_package(file) is not None
