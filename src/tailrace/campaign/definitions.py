"""Digests of what an analysis computes, which are equal in every process and under every decomposition.

A library's function counts by its name, so the built-in analyses keep their digests under another Python.
An analyst's function counts by its bytecode, and by the constants and variables that it uses.
"""

import hashlib
import sys
import sysconfig
from collections.abc import Iterable
from contextlib import suppress
from functools import cached_property, partial
from types import BuiltinFunctionType, CodeType, FunctionType, MethodType, ModuleType
from typing import Any

import dask.array as da
import numpy as np
from dask.delayed import Delayed

from tailrace.graph import VirtualArray
from tailrace.graph.expressions import Elementwise, Field, Selection
from tailrace.graph.fields import Source

_INSTALLED = tuple(sysconfig.get_path(name) for name in ("stdlib", "purelib", "platlib"))
_LITERALS = (type(None), bool, int, float, complex, str, bytes, range, type(...))


class Digests:
    def __init__(self) -> None:
        self._known: dict[int, tuple[Any, str]] = {}
        """By `id`, each object and its digest. The object is kept alive, so that no other takes its id."""

    def of(self, value: Any) -> str:
        if type(value) in _LITERALS:
            return repr(value)
        if id(value) not in self._known:
            self._known[id(value)] = (value, "itself")  # A recursive function meets this.
            parts = repr([self.of(part) for part in _parts(value)])
            self._known[id(value)] = (value, hashlib.sha256(parts.encode()).hexdigest()[:32])
        return self._known[id(value)][1]


def _parts(value: Any) -> Iterable[Any]:
    match value:
        case Field() if value.definition:
            return "traced", value.definition
        case Source():
            return "source", value.layout.name, value.layout.shape, value.dtype
        case Field():
            kind = type(value)
            own = {
                name: item
                for name, item in vars(value).items()
                if name.startswith("_") and not isinstance(getattr(kind, name, None), cached_property)
            }
            return kind.__name__, value.dtype, getattr(value, "arguments", ()), *sorted(own.items())
        case Selection():
            return "view", value.field, value.ranges, value.axes, value.lag
        case Elementwise():
            return "elementwise", value.function, value.operands, value.dtype
        case VirtualArray():
            return "array", value.step
        case da.Array():
            return "dask", value.shape, value.dtype
        case Delayed():
            return ("delayed",)
    return _parts_of_data(value)


def _parts_of_data(value: Any) -> Iterable[Any]:
    match value:
        case np.ndarray() | np.generic():
            data = np.ascontiguousarray(value)
            content = (
                data.tolist()
                if data.dtype.hasobject
                else hashlib.sha256(data.view(np.uint8).data).hexdigest()
            )
            return "ndarray", value.shape, value.dtype, content
        case np.dtype():
            return "dtype", str(value)
        case tuple() | list():
            return "sequence", *value
        case dict():
            return "dict", *value.items()
        case set() | frozenset():
            return "set", *sorted(map(Digests().of, value))
        case slice():
            return "slice", value.start, value.stop, value.step
    return _parts_of_code(value)


def _parts_of_code(value: Any) -> Iterable[Any]:
    match value:
        case partial():
            return "partial", value.func, value.args, value.keywords
        case MethodType():
            return "method", value.__func__, value.__self__
        case CodeType():
            return "code", value.co_code, value.co_consts, value.co_names
        case FunctionType() if _is_library(value.__module__):
            return "function", value.__qualname__, _closure(value)
        case FunctionType():
            used = {
                name: value.__globals__[name] for name in _names(value.__code__) if name in value.__globals__
            }
            return value.__code__, value.__defaults__, value.__kwdefaults__, _closure(value), used
        case type() if not _is_library(value.__module__):
            own = {
                name: item
                for name, item in vars(value).items()
                if isinstance(item, (FunctionType, *_LITERALS))
            }
            return (
                "class",
                value.__bases__,
                [own[name] for name in sorted(own) if _is_written(name, own[name])],
            )
        case type() | ModuleType() | BuiltinFunctionType() | np.ufunc():
            return "name", value.__name__
    try:
        reduced = value.__reduce_ex__(4)
    except TypeError:  # Pickle cannot look inside it either.
        return "object", type(value)
    return ("name", reduced) if isinstance(reduced, str) else ("object", *reduced[:3])


def _is_written(name: str, item: Any) -> bool:
    """Whether a class attribute is its author's own.

    Python adds others, such as the module and the line number, which say nothing about what the class does.
    """
    return isinstance(item, FunctionType) or not name.startswith("__")


def _is_library(module: str | None) -> bool:
    if module is None:
        return False
    if module.partition(".")[0] in ("tailrace", *sys.stdlib_module_names):
        return True
    # In an errand, `__main__` is Tailrace's own command, and not the analyst's script.
    return module != "__main__" and (getattr(sys.modules.get(module), "__file__", "") or "").startswith(
        _INSTALLED
    )


def _closure(function: FunctionType) -> list[Any]:
    values = []
    for cell in function.__closure__ or ():
        with suppress(ValueError):  # The variable has no value yet.
            values.append(cell.cell_contents)
    return values


def _names(code: CodeType) -> list[str]:
    inner = (name for each in code.co_consts if isinstance(each, CodeType) for name in _names(each))
    return sorted({*code.co_names, *inner})
