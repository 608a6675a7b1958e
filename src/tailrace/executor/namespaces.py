"""Mends what cloudpickle does with the global variables of the functions and modules that it copies."""

import dis
import sys
from collections.abc import Iterable, Iterator
from contextlib import suppress
from functools import lru_cache
from types import CellType, CodeType, FunctionType, ModuleType
from typing import Any
from weakref import WeakSet

import cloudpickle

COPIES: WeakSet[ModuleType] = WeakSet()
"""The modules that came to this process in a pickle."""


class Pickler(cloudpickle.Pickler):  # type: ignore[misc]
    """The copy of a module has the same variables as the copies of its functions, as the original does."""

    def __init__(self, *arguments: Any) -> None:
        super().__init__(*arguments)
        self._namespaces: dict[int, _Namespace] = {}
        self._cells: dict[int, tuple[CellType, CellType]] = {}
        """By its id: each variable of an enclosing function, and the empty cell that loads as its copy."""

    def reducer_override(self, item: Any) -> Any:
        if type(item) is ModuleType and is_copied(item):
            variables = {name: value for name, value in vars(item).items() if name != "__builtins__"}
            return _same, (self._namespace(vars(item)).module,), variables
        reduced = super().reducer_override(item)
        if not isinstance(item, FunctionType) or reduced is NotImplemented:
            return reduced
        make, (code, scope, *arguments, _), (attributes, slots), *rest = reduced
        variables = item.__globals__
        slots["__globals__"] |= {name: variables[name] for name in read_in_classes(code) if name in variables}
        used = [*slots["__globals__"].values(), *closure_of(item).values()]
        slots["_cloudpickle_submodules"] += _submodules(used, names_in(code))
        if _belongs_to_a_copy(variables):
            scope = self._namespace(variables)
        cells = tuple(map(self._copy_of, item.__closure__ or ()))
        return make, (code, scope, *arguments, cells or None), (attributes, slots), *rest

    def _copy_of(self, cell: CellType) -> CellType:
        """Cloudpickle would give each function cells of its own, and so cut the ties of `nonlocal`."""
        return self._cells.setdefault(id(cell), (cell, CellType()))[1]

    def _namespace(self, variables: dict[str, Any]) -> "_Namespace":
        return self._namespaces.setdefault(id(variables), _Namespace(variables))


class _Blank:
    """Loads as an empty module."""

    def __init__(self, name: str) -> None:
        self._name = name

    def __reduce__(self) -> tuple[Any, ...]:
        return blank_module, (self._name,)


class _Namespace:
    """Loads as the variables of `module`. Only those arrive that its functions use, unless it is sent too."""

    def __init__(self, variables: dict[str, Any]) -> None:
        self.module, self._variables = _Blank(variables["__name__"]), variables

    def __reduce__(self) -> tuple[Any, ...]:
        names = ("__package__", "__path__", "__file__")
        known = [(name, self._variables[name]) for name in names if name in self._variables]
        return vars, (self.module,), None, None, iter(known)


def blank_module(name: str) -> ModuleType:
    """Saved states may name this function and `_same`, so both must keep their names."""
    COPIES.add(module := ModuleType(name))
    return module


def _same(module: ModuleType) -> ModuleType:
    return module


def is_copied(module: ModuleType) -> bool:
    """Whether a pickle holds the module's variables, and not just its name."""
    registered = tuple(f"{name}." for name in cloudpickle.list_registry_pickle_by_value())
    return module in COPIES or f"{module.__name__}.".startswith(registered)


def _belongs_to_a_copy(variables: dict[str, Any]) -> bool:
    modules = [sys.modules.get(variables.get("__name__", "")), *COPIES]
    return any(type(each) is ModuleType and vars(each) is variables and is_copied(each) for each in modules)


def nested_code(code: CodeType) -> Iterator[CodeType]:
    """The code itself, and that of all the functions that are written inside it."""
    yield code
    for constant in code.co_consts:
        if isinstance(constant, CodeType):
            yield from nested_code(constant)


def names_in(code: CodeType) -> set[str]:
    return {name for inner in nested_code(code) for name in inner.co_names}


@lru_cache(1 << 10)
def read_in_classes(code: CodeType) -> list[str]:
    """The global variables that the bodies of a function's local classes read, which cloudpickle misses."""
    read = set()
    for inner in nested_code(code):
        own = {"__name__", "__annotations__"}
        for each in dis.get_instructions(inner):
            if each.opname == "STORE_NAME":
                own.add(each.argval)
            elif each.opname in ("LOAD_NAME", "LOAD_FROM_DICT_OR_GLOBALS") and each.argval not in own:
                read.add(each.argval)
    return sorted(read)


def closure_of(function: FunctionType) -> dict[str, Any]:
    values = {}
    for name, cell in zip(function.__code__.co_freevars, function.__closure__ or (), strict=True):
        with suppress(ValueError):  # The variable has no value yet.
            values[name] = cell.cell_contents
    return values


def _submodules(values: Iterable[Any], names: set[str]) -> Iterator[ModuleType]:
    """Those that code with these names may reach through a package, where only an import puts them."""
    for package in values:
        if isinstance(package, ModuleType) and "__path__" in vars(package):
            found = (sys.modules.get(f"{package.__name__}.{name}") for name in sorted(names))
            inner = [each for each in found if each and each.__name__.startswith(f"{package.__name__}.")]
            yield from (*inner, *_submodules(inner, names))
