"""Booleans of which some are missing, in a form that xarray can hold.

NumPy's `bool` has no third value, and NaN counts as true. So these are Python objects, with None for a step
that has no value. journal/bugs/320-values-recorded-wrongly.md compares the other ways.
"""

from enum import IntFlag
from typing import Any

import numpy as np
from numpy.typing import NDArray


class Flag(IntFlag):
    """Equal to a `bool`. But `~` negates it, unlike Python's, and a sum counts it, unlike NumPy's."""

    FALSE = 0
    TRUE = 1

    def __repr__(self) -> str:
        return repr(bool(self))


class _Flags(np.ndarray[Any, Any]):
    def __getitem__(self, key: Any) -> Any:
        """A selection that misses no value is an ordinary mask again."""
        taken = np.asarray(self)[key]
        return taken if taken is None else with_gaps(np.asarray(taken, bool), np.equal(taken, None))  # type: ignore[call-overload]


def with_gaps(flags: NDArray[np.bool_], is_missing: NDArray[np.bool_]) -> Any:
    if not is_missing.any():
        return flags[()]
    choices = np.array([Flag.FALSE, Flag.TRUE, None], object)
    return choices[np.where(is_missing, 2, flags), ...].view(_Flags)
