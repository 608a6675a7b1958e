"""Fixes the arguments of a NumPy call inside `map` or `scan` as the call is made.

Dask keeps some of them as they are, and runs the call later. By then the function may have changed them.
"""

from functools import partial
from types import CellType, FunctionType
from typing import Any

import numpy as np

from tailrace.executor import nested


def as_they_are(value: Any) -> Any:
    """Local functions keep what their variables now refer to, as one that is made in a loop needs.

    Arrays are copied only in a call without functions, since a function may share one with its arguments.
    """
    if nested.split(value, FunctionType)[1]:
        return nested.apply(partial(_twin, {}), value)
    return nested.apply(_copy, value)


def _copy(leaf: Any) -> Any:
    return leaf.copy(order="K") if isinstance(leaf, np.ndarray) and leaf.flags.writeable else leaf


def _twin(cells: dict[int, CellType], leaf: Any) -> Any:
    """A local function with variables of its own. `cells` has those made so far, by their originals' ids."""
    if type(leaf) is not FunctionType or "<locals>" not in leaf.__qualname__:
        return leaf
    own = tuple(_own_cell(cells, cell) for cell in leaf.__closure__ or ())
    twin = FunctionType(leaf.__code__, leaf.__globals__, leaf.__name__, leaf.__defaults__, own)
    for name in ("__kwdefaults__", "__qualname__", "__module__", "__dict__"):
        setattr(twin, name, getattr(leaf, name))
    return twin


def _own_cell(cells: dict[int, CellType], cell: CellType) -> CellType:
    if cell == CellType():  # A variable that is yet to be defined stays shared with the original.
        return cell
    if id(cell) not in cells:
        cells[id(cell)] = own = CellType()
        own.cell_contents = _twin(cells, cell.cell_contents)
    return cells[id(cell)]
