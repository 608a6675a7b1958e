"""The places where functions keep their variables and their code."""

from collections.abc import Iterator
from contextlib import suppress
from types import CodeType, FunctionType, ModuleType
from typing import Any
from weakref import WeakSet

COPIES: WeakSet[ModuleType] = WeakSet()
"""The modules that came to this process in a pickle."""


def blank_module(name: str) -> ModuleType:
    """Saved states may name this function and `_same`, so both must keep their names."""
    COPIES.add(module := ModuleType(name))
    return module


def _same(module: ModuleType) -> ModuleType:
    return module


def nested_code(code: CodeType) -> Iterator[CodeType]:
    """The code itself, and that of all the functions that are written inside it."""
    yield code
    for constant in code.co_consts:
        if isinstance(constant, CodeType):
            yield from nested_code(constant)


def closure_of(function: FunctionType) -> dict[str, Any]:
    values = {}
    for name, cell in zip(function.__code__.co_freevars, function.__closure__ or (), strict=True):
        with suppress(ValueError):  # The variable has no value yet.
            values[name] = cell.cell_contents
    return values
