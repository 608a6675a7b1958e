"""Arithmetic that rounds as float32 does, but has the range of float64."""

from collections.abc import Callable, Sequence
from contextlib import suppress
from typing import Any

import numpy as np

from tailrace.executor.kernels.tiles import ROW_ELEMENTS, TILE_ELEMENTS, tiles


def in_range(function: Callable[..., Any], types: Sequence[np.dtype[Any] | None], *operands: Any) -> Any:
    """One operation on float64 arrays that stand for narrower `types`. A plain number has None."""
    with suppress(FloatingPointError), np.errstate(over="raise", under="raise"):
        narrow = np.asarray(function(*_narrowed(operands, types)))
        if not any(
            _is_tiny(x, narrow.dtype) for x, dtype in zip(operands, types, strict=True) if dtype is None
        ):
            return narrow.astype(np.result_type(narrow.dtype, np.float64))
    given = _narrowed(operands, types)
    narrow, wide = np.asarray(function(*given)), function(*operands)
    are_in_range = np.True_
    for x, rounded, dtype in zip(operands, given, types, strict=True):
        are_in_range = are_in_range & (~_is_tiny(x, narrow.dtype) if dtype is None else rounded == x)
    # An operand that has underflowed may make no difference, as in a sum.
    is_same = narrow == np.asarray(wide).astype(narrow.dtype)
    return np.where(are_in_range | is_same, unless_out_of_range(narrow, wide), wide)


def stencil_in_range(
    stencil: Callable[..., Any], axis: int, dtype: np.dtype[Any], values: Any, *others: Any
) -> Any:
    """The same for a linear function of neighbours along an axis. The `values` stand for this narrower type.

    It takes a few lines along the axis at a time, since its temporaries are several times their size.
    """
    before, length, after = values.shape[:axis], values.shape[axis], values.shape[axis + 1 :]
    result = None
    for tile in tiles((*before, 1, *after), max(ROW_ELEMENTS, TILE_ELEMENTS // length), values.strides):
        lines = (*tile[:axis], slice(None), *tile[axis + 1 :])
        part = _lines_in_range(stencil, dtype, values[lines], *others)
        if result is None:
            result = np.empty_like(values, part.dtype, shape=(*before, part.shape[axis], *after))
        result[lines] = part
    return result


def _lines_in_range(stencil: Callable[..., Any], dtype: np.dtype[Any], values: Any, *others: Any) -> Any:
    given = values.astype(dtype)
    narrow, wide = stencil(given, *others), stencil(values, *others)
    kept = unless_out_of_range(narrow, wide)
    if (given == values).all():
        return kept
    # A value that has underflowed may make no difference beside a larger one.
    return np.where(stencil(given.astype(values.dtype), *others) == wide, kept, wide)


def _narrowed(operands: Sequence[Any], types: Sequence[np.dtype[Any] | None]) -> list[Any]:
    return [x if dtype is None else x.astype(dtype) for x, dtype in zip(operands, types, strict=True)]


def unless_out_of_range(narrow: Any, wide: Any) -> Any:
    """The narrow values, but the wide ones where those have overflowed or underflowed."""
    return np.where(np.isfinite(narrow) & ~_is_tiny(wide, narrow.dtype), narrow, wide)


def narrowed_if_in_range(dtype: np.dtype[Any], wide: Any) -> Any:
    """The values in this narrower type, unless any of them would overflow or underflow there."""
    narrow = np.asarray(wide, dtype)
    kept = unless_out_of_range(narrow, wide)
    return narrow if np.array_equal(kept, narrow, equal_nan=True) else kept


def _is_tiny(values: Any, dtype: np.dtype[Any]) -> Any:
    return np.not_equal(values, 0) & (np.abs(values) < float(np.finfo(dtype).tiny))
