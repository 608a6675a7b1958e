"""Finds the variables that a function can read in those of the analyst's modules that travel by name."""

import dis
import gc
import logging
import sys
from collections.abc import Iterable
from contextlib import suppress
from functools import lru_cache
from importlib.util import resolve_name
from types import CodeType, FunctionType, MethodType, ModuleType
from typing import Any

from tailrace.executor import namespaces
from tailrace.executor.variables import DEFAULTS, Variable, is_found_by_name, is_special, plain_table
from tailrace.graph.rules.libraries import is_library

_LEAVES = {type(None), bool, int, float, complex, bytes}
_BINDINGS = {"ctypes", "_ctypes", "cffi", "_cffi_backend"}
_LOADS = {"LOAD_GLOBAL", "LOAD_NAME", "LOAD_DEREF", "LOAD_CLASSDEREF", "LOAD_FROM_DICT_OR_GLOBALS"}


class Reach:
    """All the analyst's code behind some values.

    An item counts as imported if the workers get it from their own import of a module, and not from a pickle.
    """

    def __init__(self, values: Iterable[Any]) -> None:
        self.variables: set[Variable] = set()
        self.classes: dict[type, None] = {}
        self.functions: set[FunctionType] = set()
        self.names: set[str] = set()
        """The names and the strings in that code and its data, any of which may be looked up in an object."""
        self.imports: set[str] = set()
        """The names of the modules that its functions import as they run."""
        self.packages: set[str] = set()
        """The installed packages that the code uses. What goes on in those is not followed."""
        self.has_compiled_code = False
        """Whether it calls C or Fortran of the analyst's, whose handles are of no use in another process."""
        self.entries: set[str] = set()
        """The names of those packages' functions and classes that were met."""
        self.bound: set[str] = set()
        """The names of the bound methods."""
        self._holders: set[tuple[Any, bool]] = set()
        """The modules, classes and functions in which any of the names may be looked up."""
        self._stack = [(value, False) for value in values]
        seen: dict[tuple[int, bool], Any] = {}
        while self._stack:
            item, is_imported = self._stack.pop()
            if type(item) not in _LEAVES and (id(item), is_imported) not in seen:
                seen[id(item), is_imported] = item
                self._visit(item, is_imported)
            if not self._stack:
                for holder, is_imported in self._holders:
                    for name in self.names & vars(holder).keys():
                        self._look_up(holder, name, is_imported)
                self._stack = [each for each in self._stack if (id(each[0]), each[1]) not in seen]
                self._stack = [each for each in self._stack if type(each[0]) not in _LEAVES]
        self.objects = [*{id(each): each for each in seen.values() if type(each) in self.classes}.values()]
        """The instances of `classes`."""

    def _is_followed(self, module: ModuleType) -> bool:
        if not (is_followed := is_own(module)):
            self.packages.add(package := str(getattr(module, "__name__", "")).partition(".")[0])
            file = str(getattr(module, "__dict__", {}).get("__file__"))
            self.has_compiled_code |= package in _BINDINGS or (file.endswith(".so") and not is_library(file))
        return is_followed

    def _visit(self, item: Any, is_imported: bool) -> None:
        kind, parts = type(item), []
        if kind is str:
            self.names.add(item)
        elif issubclass(kind, ModuleType):
            if self._is_followed(item):
                self._holders.add((item, is_imported))
        elif kind is FunctionType:
            self._visit_function(item, is_imported or travels_by_name(item))
        elif issubclass(kind, type):
            if (home := sys.modules.get(item.__module__)) is None or self._is_followed(home):
                is_imported |= travels_by_name(item)
                self.classes[item] = None
                self._holders.add((item, is_imported))
                parts = [*item.__bases__, *(each for each in vars(item).values() if _is_method(each))]
            else:
                self.entries.add(item.__name__)
        elif not (issubclass(kind, logging.Logger) or plain_table(item)):  # A logger's handlers stay behind.
            if kind is MethodType:
                self.bound.add(getattr(item, "__name__", ""))
            is_imported |= hasattr(kind, "cache_info") and is_found_by_name(item)  # It is never copied.
            parts = [kind, *gc.get_referents(item)]
        self._stack += [(each, is_imported) for each in parts]

    def _visit_function(self, function: FunctionType, is_imported: bool) -> None:
        scope = function.__globals__
        home = sys.modules.get(scope.get("__name__", ""))
        if home and not self._is_followed(
            home
        ):  # A library's decorator may wrap a function of the analyst's.
            self._stack.append((vars(function).get("__wrapped__"), is_imported))
            self.entries.update(function.__qualname__.split("."))
            return
        home = home if home and vars(home) is scope and home.__name__ != "__main__" else None
        is_imported &= home is not None
        self.functions.add(function)
        self._holders.add((function, is_imported))
        for name in DEFAULTS:
            self._look_up(function, name, is_imported)
        closure = namespaces.closure_of(function)
        # From Python 3.14 on, the function behind a class' annotations has that class' own dictionary.
        closure.pop("__classdict__", None)
        chains, imports, names = _uses_of(function.__code__)
        self.names |= names
        for name, *attributes in chains:
            if name in closure:
                if not issubclass(type(closure[name]), type | FunctionType | ModuleType):
                    self._note(function, f"<{name}>", is_imported)
                self._follow(closure[name], attributes, is_imported)
            elif home and is_imported:
                self._follow(home, [name, *attributes], is_imported)
            elif name in scope:
                self._follow(scope[name], attributes, is_imported)
        for name in imports:
            with suppress(ImportError):
                whole = resolve_name(name, scope.get("__package__"))
                self.imports |= (found := {whole, whole.partition(".")[0]})
                self._stack += [(sys.modules.get(each), True) for each in found]

    def _follow(self, item: Any, attributes: list[str], is_imported: bool) -> None:
        """Goes along an expression such as `lib.gains.GAIN`, which reads no other variable of its modules."""
        if not (attributes and issubclass(type(item), ModuleType)):
            self._stack.append((item, is_imported))
        elif self._is_followed(item) and attributes[0] in vars(item):
            is_imported = self._note(item, attributes[0], is_imported)
            self._follow(vars(item)[attributes[0]], attributes[1:], is_imported)

    def _look_up(self, holder: Any, name: str, is_imported: bool) -> None:
        if name in DEFAULTS or not is_special(name):
            value = getattr(holder, name) if name in DEFAULTS else vars(holder)[name]
            self._stack.append((value, self._note(holder, name, is_imported)))

    def _note(self, holder: Any, name: str, is_imported: bool) -> bool:
        """Returns whether the variable is imported."""
        if isinstance(holder, ModuleType):
            is_imported = _is_importable(holder) and (is_imported or not namespaces.is_copied(holder))
            if is_imported and not is_special(name):
                self.variables.add(Variable(holder.__name__, "", name))
        elif is_imported and is_found_by_name(holder) and is_own(sys.modules[holder.__module__]):
            self.variables.add(Variable(holder.__module__, holder.__qualname__, name))
        return is_imported


@lru_cache(1 << 10)
def _uses_of(code: CodeType) -> tuple[list[list[str]], list[str], set[str]]:
    """The outer variables that code reads, each with the attributes after it, its imports, and its names."""
    chains: list[list[str]] = []
    imports, names = [], namespaces.names_in(code)
    for inner in namespaces.nested_code(code):
        chain, instructions = (
            [],
            [each for each in dis.get_instructions(inner) if each.opname != "EXTENDED_ARG"],
        )
        for place, each in enumerate(instructions):
            if each.opname in _LOADS:
                chains.append(chain := [each.argval])
            elif each.opname in ("LOAD_ATTR", "LOAD_METHOD"):
                chain.append(each.argval)
            else:
                chain = []
            if each.opname == "IMPORT_NAME":
                imports.append("." * instructions[place - 2].argval + each.argval)
        names |= {each for each in inner.co_consts if type(each) is str}
    return chains, imports, names


def _is_method(member: Any) -> bool:
    return hasattr(type(member), "__get__")


def travels_by_name(item: Any) -> bool:
    return is_found_by_name(item) and not namespaces.is_copied(sys.modules[item.__module__])


def _is_importable(module: ModuleType) -> bool:
    return module.__name__ != "__main__" and sys.modules.get(module.__name__) is module


def is_own(module: ModuleType) -> bool:
    variables = vars(module) if issubclass(type(module), ModuleType) else {}
    if variables.get("__name__") == "__main__":
        return True
    file = variables.get("__file__") or next((f"{each}/.py" for each in variables.get("__path__", ())), "")
    return str(file).endswith(".py") and not is_library(file)
