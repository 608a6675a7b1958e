"""Fixes the arguments of a NumPy call inside `map` or `scan` as the call is made.

Dask keeps some of them as they are, and runs the call later. By then the function may have changed them.
"""

from functools import partial
from types import CellType, FunctionType
from typing import Any

import numpy as np

from tailrace.executor import nested


def as_they_are(value: Any, begun: frozenset[FunctionType] = frozenset()) -> Any:
    """A copy of the arrays in `value`, and of the variables of its local functions.

    `begun` has the functions that are being copied, since one may call itself.
    """
    return nested.apply(partial(_copy, begun), value)


def _copy(begun: frozenset[FunctionType], leaf: Any) -> Any:
    if isinstance(leaf, np.ndarray) and leaf.flags.writeable:
        return leaf.copy(order="K")
    if type(leaf) is not FunctionType or "<locals>" not in leaf.__qualname__ or leaf in begun:
        return leaf
    cells = tuple(
        cell if _is_empty(cell) else CellType(as_they_are(cell.cell_contents, begun | {leaf}))
        for cell in leaf.__closure__ or ()
    )
    twin = FunctionType(leaf.__code__, leaf.__globals__, leaf.__name__, leaf.__defaults__, cells)
    for name in ("__kwdefaults__", "__qualname__", "__module__", "__dict__"):
        setattr(twin, name, getattr(leaf, name))
    return twin


def _is_empty(cell: CellType) -> bool:
    """A variable that is yet to be defined stays shared with the original."""
    return cell == CellType()
