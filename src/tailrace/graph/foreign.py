"""The analyst's own functions, which would run at once in NumPy but here run later and elsewhere.

Each is copied when it is written, so that it keeps the values that its variables had then. On the workers
its arguments are copies or read-only, so that it cannot change what other tasks read.
"""

import gc
import pickle
from collections.abc import Callable
from types import BuiltinFunctionType, FunctionType, ModuleType
from typing import Any

import cloudpickle
import numpy as np
from dask.utils import methodcaller

_TRUSTED = {"builtins", "cytoolz", "dask", "functools", "numpy", "_operator", "operator", "tailrace", "toolz"}


def is_foreign(value: Any) -> bool:
    """Whether it is, or wraps, code from outside the libraries that only read their arguments."""
    seen, stack = set(), [value]
    while stack:
        if id(item := stack.pop()) in seen or isinstance(item, np.ufunc | ModuleType):
            continue
        seen.add(id(item))
        if isinstance(item, methodcaller):
            return True
        if not isinstance(item, type | FunctionType | BuiltinFunctionType):
            stack += [type(item), *gc.get_referents(item)]
        elif (item.__module__ or "builtins").partition(".")[0] not in _TRUSTED:
            return True
    return False


def sent(dump: Callable[[Any], bytes], value: Any, what: str) -> bytes:
    try:
        return dump(value)
    except (TypeError, pickle.PicklingError) as error:
        raise TypeError(
            f"{what} cannot be sent to the workers ({error}): "
            "functions must not refer to open files, locks or the client"
        ) from error


def frozen(value: Any) -> Any:
    return pickle.loads(
        sent(cloudpickle.dumps, value, repr(getattr(value, "__name__", type(value).__name__)))
    )
