"""The columns of particles, and how a contract names them.

To the cluster, a kind of particle is an array with one cell for each rank. The cell holds that rank's rows,
however many those are on a step. So contracts, tiles and leases treat particles as they treat any array.
"""

from collections.abc import Callable, Iterator
from functools import reduce
from operator import iand
from typing import Any, Literal, Self, TypeAlias

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

GRANTED_ROWS = 1024
"""An offer has room for this many rows from each rank. A tile with more waits on its rank for room."""

_NUMBER_BYTES = {np.dtype(code).name: np.dtype(code).itemsize for code in "?bhiqBHIQefdFD"}

Relation: TypeAlias = Literal["less", "less_equal", "greater", "greater_equal", "equal", "not_equal"]
"""The name of one of NumPy's functions."""


class ColumnSpec(Struct, frozen=True, order=True, array_like=True):
    name: str
    dtype: str
    unit: str | None = None


Column = ColumnSpec
"""The name under which a `Particles` that 0.7.0 has pickled, as in a solver's checkpoint, looks for it."""


class Comparison(Struct, frozen=True, order=True, array_like=True):
    """A comparison of a column with a number. The number keeps its type, which decides how NumPy rounds."""

    column: str
    relation: Relation
    dtype: str
    packed: bytes

    @classmethod
    def of(cls, column: str, relation: Relation, number: np.generic) -> Self:
        return cls(column, relation, number.dtype.name, number.tobytes())

    @property
    def has_number(self) -> bool:
        """Whether its bytes are one number of its type."""
        return _NUMBER_BYTES.get(self.dtype) == len(self.packed)

    @property
    def number(self) -> Any:
        return np.frombuffer(self.packed, self.dtype)[0]


Filter: TypeAlias = tuple[Comparison, ...]
"""Picks the rows for which all of these comparisons hold."""


def passing(where: Filter, column: Callable[[str], NDArray[Any]]) -> NDArray[np.bool_]:
    """The mask of the rows that pass a filter with at least one comparison. `column` looks one up by name."""
    masks: Iterator[NDArray[np.bool_]] = (
        getattr(np, test.relation)(column(test.column), test.number) for test in where
    )
    return reduce(iand, masks)


class ColumnRead(Struct, frozen=True, order=True, array_like=True):
    """One column of the rows that pass a filter. With no name and the type "V0", it only counts them."""

    name: str
    dtype: str
    where: Filter = ()

    def size_bytes(self, rows: int) -> int:
        return rows * np.dtype(self.dtype).itemsize

    @property
    def granted_bytes(self) -> int:
        """What the plan of memory counts for it. That is never 0, which would stand for a summary."""
        return max(1, self.size_bytes(GRANTED_ROWS))
