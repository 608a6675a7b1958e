"""The analyst's own functions, which would run at once in NumPy but here run later and elsewhere.

Each is copied when it is written, so that it keeps the values that its variables had then. On the workers
its arguments are copies or read-only, so that it cannot change what other tasks read.
"""

import builtins
import dis
import gc
import io
import pickle
from collections.abc import Callable
from dataclasses import dataclass
from functools import lru_cache
from types import BuiltinFunctionType, CellType, CodeType, FunctionType, ModuleType
from typing import Any, TypeVar

import cloudpickle
import numpy as np
from dask.utils import methodcaller

from tailrace.graph.rules.axis_arrays import AxisArray

T = TypeVar("T")
_LIBRARIES = {"builtins", "cytoolz", "dask", "functools", "numpy", "_operator", "operator", "toolz"}
_COMPILER = ("tailrace.executor.", "tailrace.graph.", "tailrace.protocol.arrays.summaries")
"""With the libraries, the code that only reads its arguments. The built-in analyses are not part of it."""


@dataclass(frozen=True)
class _WithoutCopies:
    function: Callable[..., Any]

    def __call__(self, *args: Any, **keywords: Any) -> Any:
        return self.function(*args, **keywords)


def without_copies(function: Callable[..., Any]) -> Callable[..., Any]:
    """Marks a function for `map` or `scan` that is to get its arguments as they are, rather than copies.

    It must leave an argument unchanged unless every other task that reads it has led up to this one. That
    lets it update a large state in place. The simulation's own data stays read-only.
    """
    return _WithoutCopies(function)


def is_foreign(value: Any) -> bool:
    """Whether it is, or wraps, code from outside the libraries that only read their arguments."""
    return _holds_foreign_code(value, (np.ufunc, ModuleType))


def is_analysts(value: Any) -> bool:
    """Whether any of that code is not a built-in analysis, and so may answer otherwise on a second call."""
    return _holds_foreign_code(value, (np.ufunc, ModuleType), ours=("tailrace.",))


def needs_copies(value: Any) -> bool:
    """Whether any of that code lacks the mark of `without_copies`."""
    return _holds_foreign_code(value, (np.ufunc, ModuleType, _WithoutCopies))


def _is_trusted(module: str, ours: tuple[str, ...]) -> bool:
    is_library = module.partition(".")[0] in _LIBRARIES and not module.startswith("numpy.random")
    return is_library or module.startswith(ours)


def _holds_foreign_code(value: Any, passed_over: tuple[type, ...], ours: tuple[str, ...] = _COMPILER) -> bool:
    seen, stack = set(), [value]
    while stack:
        if id(item := stack.pop()) in seen or isinstance(item, passed_over):
            continue
        seen.add(id(item))
        if isinstance(item, methodcaller):
            return True
        if not isinstance(item, type | FunctionType | BuiltinFunctionType):
            stack += [type(item), *gc.get_referents(item)]
        elif not _is_trusted(item.__module__ or "builtins", ours):
            return True
    return False


def sent(dump: Callable[[Any], T], value: Any, what: str) -> T:
    try:
        return dump(value)
    except (TypeError, pickle.PicklingError) as error:
        raise TypeError(
            f"{what} cannot be sent to the workers ({error}): "
            "functions must not refer to open files, locks or the client"
        ) from error


def frozen(value: Any) -> Any:
    """A deep copy, except of classes and of functions that use a name which is yet to be defined.

    Loading a copy of a class would overwrite the methods of the analyst's own.
    """
    shared: list[Any] = []
    file = io.BytesIO()

    class Writer(cloudpickle.Pickler):  # type: ignore[misc]
        def persistent_id(self, item: Any) -> int | None:
            if isinstance(item, AxisArray):  # The workers, and the states that they keep, get plain arrays.
                shared.append(np.array(item))
            elif isinstance(item, type) or (isinstance(item, FunctionType) and is_unfinished(item)):
                shared.append(item)
            else:
                return None
            return len(shared) - 1

    class Reader(pickle.Unpickler):
        def persistent_load(self, number: int) -> Any:
            return shared[number]

    sent(Writer(file).dump, value, repr(getattr(value, "__name__", type(value).__name__)))
    file.seek(0)
    return Reader(file).load()


def is_unfinished(function: FunctionType) -> bool:
    return CellType() in (function.__closure__ or ()) or any(
        name not in function.__globals__ and not hasattr(builtins, name)
        for name in _globals_of(function.__code__)
    )


@lru_cache(1 << 10)
def _globals_of(code: CodeType) -> set[str]:
    own = {each.argval for each in dis.get_instructions(code) if each.opname == "LOAD_GLOBAL"}
    return own.union(*(_globals_of(inner) for inner in code.co_consts if isinstance(inner, CodeType)))
