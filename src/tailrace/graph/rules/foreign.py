"""The analyst's own functions, which would run at once in NumPy but here run later and elsewhere.

On the workers their arguments are copies or read-only, so that they cannot change what other tasks read.
"""

import gc
from collections.abc import Callable
from dataclasses import dataclass
from types import BuiltinFunctionType, FunctionType, ModuleType
from typing import Any

import numpy as np
from dask.utils import methodcaller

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

    That lets it update a large state in place. It still gets a copy of what another task reads too, and the
    simulation's own data stays read-only.
    """
    # Without the copies, a stencil on 81 MB took 102 ms of CPU in place of 127. It is off unless asked for,
    # since a function that keeps or reuses an array could change what other steps read. Use it for a large
    # state that is updated in place. See journal/one-graph-for-all-steps.md.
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


def _module_of(code: Any) -> str:
    """A built-in method names none, and neither does a function that the analyst has made with `exec`."""
    return str(code.__module__ or ("__main__" if isinstance(code, FunctionType) else "builtins"))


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
        elif not _is_trusted(_module_of(item), ours):
            return True
    return False
