"""Compares the constants of small installed packages, which travel by name, with a worker's own import."""

import dis
import os
import sys
from collections.abc import Iterable, Iterator, Sequence
from functools import cache, lru_cache
from types import CodeType, FunctionType, ModuleType
from typing import Any, NamedTuple

import numpy as np

from tailrace.executor.copies.names import names_in
from tailrace.executor.copies.ownership import files_of_small_package, is_library, is_own, marks_of
from tailrace.executor.copies.variables import module_of
from tailrace.executor.namespaces import closure_of, nested_code


class Setting(NamedTuple):
    module: str
    name: str
    value: Any


def settings_behind(copied: Sequence[FunctionType], by_name: Iterable[Any]) -> list[Setting]:
    """The plain values that this code, and the code that it names, reads and never assigns."""
    unvisited = [*copied, *(function for item in by_name for function in _functions_in(item))]
    seen, assigned, found = set(unvisited), set[str](), dict[tuple[str, str], Any]()
    while unvisited:
        function = unvisited.pop()
        assigned |= _assigned_by(function.__code__)
        for module, name, value in _variables_read_by(function):
            if _is_plain(value) and not name.startswith("__"):
                found[module, name] = value
            unvisited += (new := set(_functions_in(value)) - seen)
            seen |= new
    return [Setting(*key, found[key]) for key in sorted(found) if key[1] not in assigned]


def compare(settings: Iterable[Setting]) -> None:
    """Raises if this process has another value than the analyst's had."""
    for module, name, value in settings:
        own = getattr(sys.modules.get(module), name, value)
        if _is_plain(own) and repr(own) != repr(value) and not np.array_equal(own == value, True):
            package = module.partition(".")[0]
            raise RuntimeError(
                f"{module}.{name} was {value!r} where the call was written, but is {own!r} on the workers, "
                f"which import that package. To send your values, call "
                f"cloudpickle.register_pickle_by_value({package}) first. To use the workers' values, call "
                f"tailrace.import_on_workers({package})"
            )


def _variables_read_by(function: FunctionType) -> Iterator[tuple[str, str, Any]]:
    """The module, the name and the value of those that lie in small installed packages."""
    home, enclosing = module_of(function.__globals__), closure_of(function)
    is_installed = _is_compared(home)
    for variable, path, is_global in names_in(function.__code__).reads:
        value: Any = (function.__globals__ if is_global else enclosing).get(variable)
        if is_global and is_installed:
            value, path = home, (variable, *path)
        for name in path:
            if not _is_compared(value) or name not in vars(value):
                break
            yield value.__name__, name, (value := vars(value)[name])


def _functions_in(item: Any) -> Iterator[FunctionType]:
    """A function itself, or the methods of a class, if they belong to a small installed package."""
    is_class = issubclass(type(item), type)
    for member in [x for base in item.__mro__ for x in vars(base).values()] if is_class else [item]:
        inner: Any = member.fget if type(member) is property else member
        inner = inner.__func__ if type(inner) in (staticmethod, classmethod) else inner
        if type(inner) is FunctionType and _is_compared(module_of(inner.__globals__)):
            yield inner


@lru_cache(1 << 12)
def _assigned_by(code: CodeType) -> set[str]:
    steps = (step for inner in nested_code(code) for step in dis.get_instructions(inner))
    return {step.argval for step in steps if step.opname in ("STORE_GLOBAL", "STORE_ATTR")}


def _is_compared(module: Any) -> bool:
    if type(module) is not ModuleType:
        return False
    package = module.__name__.partition(".")[0]
    if package == "tailrace" or package in sys.stdlib_module_names:
        return False
    file = getattr(sys.modules.get(package), "__file__", None)
    return bool(file and _is_small_and_installed(file)) and not (is_own(module) or marks_of(module.__name__))


@cache
def _is_small_and_installed(file: str) -> bool:
    return is_library(file) and files_of_small_package(file) is not None


def _is_plain(value: Any) -> bool:
    """A path is left out, since it may differ between machines for no harm."""
    kind = type(value)
    if kind is tuple:
        return all(map(_is_plain, value))
    if kind is str:
        return os.sep not in value
    return kind in (type(None), bool, int, float, complex) or issubclass(kind, np.number)
