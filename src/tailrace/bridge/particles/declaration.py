"""What a simulation declares for one kind of particle."""

from collections.abc import Mapping
from typing import Any

import numpy as np
from numpy.typing import DTypeLike

from tailrace.protocol.arrays.declaration import Block, check_name, checked_dtype
from tailrace.protocol.arrays.particles import ColumnSpec


class Particles:
    """One kind of particle, by the names and types of its columns. It is put on every `every`-th step.

    Every rank declares it alike, and may put any number of rows on each step.
    """

    def __init__(
        self,
        columns: Mapping[str, DTypeLike] | np.dtype[Any],
        units: Mapping[str, str] | None = None,
        every: int = 1,
    ) -> None:
        if isinstance(columns, np.dtype):
            columns = {name: columns[name] for name in columns.names or ()}
        if not (isinstance(columns, Mapping) and columns and all(isinstance(n, str) and n for n in columns)):
            raise TypeError(
                'the columns of particles are a dict of types by name, as in {"x": "f8", "id": "u8"}, '
                f"or a structured dtype, not {columns!r}"
            )
        units = {} if units is None else units
        if not isinstance(units, Mapping) or not all(isinstance(unit, str) for unit in units.values()):
            raise TypeError(
                f'the `units` of particles are a dict by column, as in {{"x": "m"}}, not {units!r}'
            )
        if strange := [name for name in units if name not in columns]:
            raise ValueError(f"the units name {strange}, but the columns are {list(columns)}")
        for text in (*columns, *units.values()):
            check_name(text, "a column's name or unit")
        self.columns = tuple(
            ColumnSpec(str(name), checked_dtype(dtype).name, units.get(name))
            for name, dtype in columns.items()
        )
        self.every = every
        self.cell(0, 1)  # That checks `every`.

    def cell(self, rank: int, size: int) -> Block:
        """The block that stands for this rank's rows in the cluster."""
        return Block((size,), (rank,), (1,), "uint8", self.every, columns=self.columns)

    def __repr__(self) -> str:
        dtypes = {column.name: column.dtype for column in self.columns}
        return f"Particles({dtypes}, every={self.every})"
