"""Reduces the elements of a chunk that have the same label."""

from dataclasses import dataclass
from math import prod
from typing import Any

import numpy as np

from tailrace.executor.kernels.reducers import Array
from tailrace.executor.kernels.tiles import TILE_ELEMENTS, tiles

MOST_GROUPS = 1 << 22
"""Each chunk's partial result has an entry for every group."""


@dataclass(frozen=True)
class ByLabel:
    """`ufunc` is `np.add`, `np.maximum` or `np.minimum`. Without `groups`, the largest label decides."""

    ufunc: np.ufunc
    dtype: np.dtype[Any]
    groups: int | None

    def is_bincount(self, values: np.dtype[Any], labels: np.dtype[Any]) -> bool:
        """Whether a kernel that adds up in float64 gives its totals."""
        is_exact = self.dtype == np.float64 or values.kind == "b"
        return self.ufunc is np.add and is_exact and np.can_cast(labels, np.int64)

    def start(self, labels: Array, values: Array) -> Array:
        """The labels lie along the last axes of the values, which become one axis of groups."""
        highest = int(labels.max())
        if highest >= (most := self.groups or MOST_GROUPS):
            raise ValueError(f"groupby met the label {highest}, and takes only those below {most}")
        leading = values.shape[: values.ndim - labels.ndim]
        totals = self._empty((prod(leading), (self.groups or max(0, highest + 1)) + 1))
        # `at` takes its fast loop only for NumPy's own instance of a dtype, and not for an unpickled one.
        own_dtype = np.dtype(self.dtype.type)
        for tile in tiles(labels.shape, TILE_ELEMENTS):
            # Negative labels all go to one more entry, which is cheaper than leaving their elements out.
            places = np.maximum(labels[tile].astype(np.intp, copy=False), -1).ravel()
            within: tuple[Any, ...] = (..., *tile)
            lines = values[within].reshape(len(totals), -1)
            for row, line in zip(totals.view(own_dtype), lines, strict=True):
                self.ufunc.at(row, places, line.astype(own_dtype, copy=False).view(own_dtype))
        return totals[:, :-1].reshape(*leading, totals.shape[1] - 1)

    def merge(self, *partials: Array) -> Array:
        totals = self._empty(max(partial.shape for partial in partials))
        for partial in partials:
            known = totals[..., : partial.shape[-1]]
            self.ufunc(known, partial, out=known)
        return totals

    def _empty(self, shape: tuple[int, ...]) -> Array:
        return np.full(shape, {"maximum": -np.inf, "minimum": np.inf}.get(self.ufunc.__name__, 0), self.dtype)


def require_exact(extremes: Array) -> Array:
    """The extremes of integers are floats, since an unused label has NaN. No float may be a rounded one."""
    if (np.isfinite(extremes) & (np.abs(extremes) >= 2**53)).any():
        raise ValueError(
            "groupby gives the min and max as float64, which would round integers from 2**53 on: subtract "
            "an offset first, or take one label's with x.max(axis, where=labels == i, initial=0)"
        )
    return extremes
