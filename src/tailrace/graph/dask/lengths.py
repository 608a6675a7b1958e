"""Counts the elements of a selection such as `a[a > 1]`, whose shape Dask gives as NaN."""

import sys
from math import isnan, prod
from threading import get_ident
from typing import Any

import dask.array as da
import numpy as np
from numpy.lib.array_utils import normalize_axis_tuple

_EXPECT_NAN = ("dask", "xarray", "numpy", "tailrace")
"""The packages whose code looks for Dask's NaN."""


def counted(dasks: Any, thread: int, array: da.Array) -> Any:
    """An array's `shape` or `size`. The analyst gets a lazy count where Dask has NaN, as for `a[a > 1]`."""
    known = dasks.__get__(array, type(array))
    lengths = known if isinstance(known, tuple) else (known,)
    if not any(map(isnan, lengths)) or get_ident() != thread:
        return known
    if str(sys._getframe(1).f_globals.get("__name__")).partition(".")[0] in _EXPECT_NAN:
        return known
    return shape(array) if isinstance(known, tuple) else size(array)


def shape(a: Any) -> tuple[Any, ...]:
    return tuple(_count_along(a, n) if isnan(length) else length for n, length in enumerate(a.shape))


def size(a: Any, axis: Any = None) -> Any:
    lengths = shape(a)
    return prod(lengths if axis is None else (lengths[n] for n in normalize_axis_tuple(axis, a.ndim)))


def _count_along(array: Any, axis: int) -> Any:
    line = array.blocks[tuple(slice(None) if n == axis else 0 for n in range(array.ndim))]
    chunks = [(1,) * count for count in line.numblocks]
    return line.map_blocks(_block_length, axis, chunks=chunks, dtype=int).sum()


def _block_length(block: Any, axis: int) -> Any:
    return np.full((1,) * block.ndim, block.shape[axis])
