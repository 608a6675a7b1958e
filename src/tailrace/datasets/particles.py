"""Saved particles: a sequence with each step's table, as `Bridge.put` takes one."""

from collections.abc import Iterable, Mapping, Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from tailrace.protocol.arrays import dlpack


def are_particles(stored: Any) -> bool:
    """Whether its steps are dicts of columns, or structured arrays."""
    return isinstance(stored, Sequence) and len(stored) > 0 and bool(_names_in(stored[0]))


def _names_in(table: Any) -> Sequence[str]:
    return (
        list(table)
        if isinstance(table, Mapping)
        else getattr(getattr(table, "dtype", None), "names", ()) or ()
    )


class SavedParticles:
    """The sequence may have the attributes `times`, for each step, and `units` and `dtypes`, by column."""

    def __init__(self, name: str, steps: Sequence[Any]) -> None:
        self.name, self._steps = name, steps
        self.times, self.units = getattr(steps, "times", None), getattr(steps, "units", None)
        self.dtypes: dict[str, np.dtype[Any]] = getattr(steps, "dtypes", {})
        if self.dtypes:
            return
        # An empty list has no type, so the first step that has rows decides.
        for step in range(len(steps)):
            columns = self.read(step, _names_in(steps[0]))
            if any(map(len, columns.values())):
                break
        self.dtypes = {name: values.dtype.newbyteorder("=") for name, values in columns.items()}

    def read(self, step: int, names: Iterable[str]) -> dict[str, NDArray[Any]]:
        table, columns = self._steps[step], {}
        for name in names:
            what = f"the column {name!r} of {self.name!r} at step {step}"
            if name not in _names_in(table):
                raise ValueError(f"{what} is missing")
            values = np.asanyarray(dlpack.readable(table[name]))
            dtype = self.dtypes.get(name, values.dtype)
            if values.ndim != 1 or np.ma.is_masked(values):
                raise ValueError(f"{what} must be a flat array without masked elements")
            if len(values) and not np.can_cast(values.dtype, dtype, "equiv"):
                raise ValueError(f"{what} is {values.dtype}, and was {dtype} before")
            columns[name] = np.asarray(values, dtype)
        if len({*map(len, columns.values())}) > 1:
            raise ValueError(f"the columns of {self.name!r} differ in length at step {step}")
        return columns
