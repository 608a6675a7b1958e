"""Rows of particles as an analysis publishes them."""

from math import nan
from typing import Any

import numpy as np
from numpy.typing import NDArray

FOUND = "found"
"""The name of the column that tells real rows from those that only fill a fixed shape."""


def no_value(dtype: np.dtype[Any]) -> np.generic:
    """What stands for a particle that is not there. An integer has no NaN, and a float would round it."""
    value: np.generic = dtype.type(nan if dtype.kind in "fc" else 0)
    return value


class RowTable(dict[str, NDArray[Any]]):
    """A dict of equally long columns, whose length may differ from step to step."""

    def __init__(self, columns: Any = (), most: int = 0) -> None:
        super().__init__(columns)
        self.most = most
        """No step's table has more rows than this."""

    @property
    def rows(self) -> int:
        return max(map(len, self.values()), default=0)

    def padded(self) -> dict[str, NDArray[Any]]:
        """The columns in the one shape that xarray and recordings need, and a column `found`."""
        return {name: self.padded_column(name) for name in (*self, FOUND)}

    def padded_column(self, name: str) -> NDArray[Any]:
        values = np.ones(self.rows, bool) if name == FOUND and name not in self else self[name]
        return np.append(values, np.full(max(0, self.most - len(values)), no_value(values.dtype)))
