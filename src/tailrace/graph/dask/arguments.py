"""Fixes the arguments of a NumPy call inside `map` or `scan` as the call is made.

Dask keeps some of them as they are, and runs the call later. By then the function may have changed them.
"""

from collections.abc import Callable
from typing import Any

import numpy as np

from tailrace.executor import nested
from tailrace.graph.dask.tracing import LAZY
from tailrace.graph.rules import foreign
from tailrace.graph.rules.freezing import frozen


def as_they_are(value: Any) -> Any:
    """If a function of the analyst's is among them, all go into one copy, since it may share their arrays."""
    if not any(callable(leaf) and _is_analysts(leaf) for leaf in nested.split(value, object)[1]):
        return nested.apply(_copy, value)
    skeleton, collections = nested.split(value, LAZY)
    return nested.fill(frozen(skeleton), *collections)


def with_copies(method: Callable[..., Any], /, *args: Any, **options: Any) -> Any:
    """Calls an operator or an index with copies of its NumPy arrays."""
    args, options = nested.apply(_copy, (args, options))
    return method(*args, **options)


def _is_analysts(function: Any) -> bool:
    return not isinstance(function, LAZY) and foreign.is_analysts(function)


def _copy(leaf: Any) -> Any:
    return leaf.copy(order="K") if isinstance(leaf, np.ndarray) and leaf.flags.writeable else leaf
