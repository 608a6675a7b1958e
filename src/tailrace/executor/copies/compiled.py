"""Compiled code travels by name. The variables that f2py shows of it are the analyst's, and are copied."""

import re
import sys
from functools import cache
from types import BuiltinFunctionType, ModuleType
from typing import Any

import numpy as np

from tailrace.executor.copies.ownership import import_folder, is_compiled, marks_of


def is_fortran(item: object) -> bool:
    """Whether it is f2py's wrapper of a routine, a Fortran module or a common block."""
    return type(item).__name__ == "fortran"


@cache
def fortran_name(wrapper: Any) -> tuple[ModuleType, str] | None:
    """Its compiled module, and its dotted name in that. A wrapper knows neither, and has no pickle."""
    for module in filter(is_compiled, list(sys.modules.values())):
        for name, outer in vars(module).items():
            if outer is wrapper:
                return module, name
            for member, inner in vars(outer).items() if is_fortran(outer) else ():
                if inner is wrapper:
                    return module, f"{name}.{member}"
    return None


def own_compiled_module(item: Any) -> ModuleType | None:
    """The compiled module that the item is or comes from, unless that is installed."""
    module: Any = item
    if is_fortran(item):
        module, _ = fortran_name(item) or (None, "")
    elif issubclass(type(item), type | BuiltinFunctionType) or "cython" in type(item).__name__:
        module = sys.modules.get(item.__module__)
    return module if is_compiled(module) and import_folder(vars(module)) else None


def fortran_variables(module: ModuleType) -> dict[tuple[str, str], Any]:
    """Copies of the variables in its Fortran modules and common blocks. An unallocated one is None."""
    if not own_compiled_module(module) or marks_of(module.__name__):
        return {}
    return {
        (block, name): None if value is None else value.copy("K")
        for block, wrapper in vars(module).items()
        if is_fortran(wrapper)
        for name in _variable_names(wrapper)
        if isinstance(value := getattr(wrapper, name), np.ndarray | None)
    }


@cache
def _variable_names(wrapper: Any) -> list[str]:
    """An allocatable array may be listed only in the documentation that f2py writes."""
    documented = re.findall(r"^(\w+) : '.'-array", wrapper.__doc__ or "", re.MULTILINE)
    return sorted(name for name in {*vars(wrapper), *documented} if name[0] != "_" and hasattr(wrapper, name))


def set_fortran_variables(module: ModuleType, variables: dict[tuple[str, str], Any]) -> None:
    """It writes only what differs, since a Fortran `parameter` lies in read-only memory."""
    for (block, name), value in variables.items():
        present = getattr(wrapper := getattr(module, block), name)
        if _contents(present) != _contents(value):
            setattr(wrapper, name, value)


def _contents(array: Any) -> tuple[Any, ...]:
    return () if array is None else (array.shape, array.tobytes("F"))
