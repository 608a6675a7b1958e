"""How a value of any type becomes arrays that a Zarr store holds without loss."""

import sys
from typing import Any

import numpy as np
from numpy.typing import NDArray

from tailrace.client.columns import exceeds_floats

TEXT = np.dtypes.StringDType()


def storable(value: Any) -> NDArray[Any]:
    """Numbers stay numbers, and anything else becomes text. A masked element is missing."""
    if isinstance(value, bytes | bytearray):
        return as_text(value)
    if isinstance(value, np.ndarray | np.generic) and value.dtype.kind in "SVO":
        cells = [_text(item) for item in value.ravel().tolist()]  # A masked element becomes None.
        return np.array(cells, TEXT).reshape(value.shape)
    try:
        array = np.asarray(value)
        if array.dtype != np.uint64 and array.dtype.kind in "iu":
            array = array.astype(np.int64)  # This leaves room for `missing`.
        if array.dtype.kind in "iu" and (array == missing(array.dtype)).any():
            array = array.astype(TEXT)
        elif array.dtype.kind in "SVO":
            return storable(array)
        elif not np.can_cast(array.dtype, np.complex128):
            array = array.astype(TEXT)
    except (ValueError, TypeError):  # It is ragged, or has characters that cannot be encoded.
        return as_text(value)
    if np.ma.is_masked(value):
        array = array.astype(float if array.dtype == bool else array.dtype)
        array[np.ma.getmaskarray(value)] = missing(array.dtype)
    return array


def as_text(value: Any) -> NDArray[Any]:
    """The whole value as one text, as Python would write it."""
    return np.array(_text(value.tolist() if isinstance(value, np.ndarray) else value), TEXT)


def _text(value: Any) -> str:
    with np.printoptions(threshold=sys.maxsize, floatmode="unique"):
        return str(value).encode(errors="backslashreplace").decode()


def holds(dtype: np.dtype[Any], value: NDArray[Any]) -> bool:
    """Whether a variable of this type can take the value without changing it."""
    if dtype == value.dtype:
        return True
    if value.dtype.kind in "iu" and (has_large_integers(value) or (value == missing(value.dtype)).any()):
        return False
    return dtype.kind in "fc" and np.can_cast(value.dtype, dtype)


def has_large_integers(array: NDArray[Any]) -> bool:
    """Whether it has integers that a float64 would round, beside the one that marks a missing value."""
    return array.dtype.kind in "iu" and exceeds_floats(array[array != missing(array.dtype)])


def missing(dtype: np.dtype[Any]) -> Any:
    """What a row without a value holds."""
    if dtype.kind in "iu":
        return np.iinfo(dtype).min if dtype.kind == "i" else np.iinfo(dtype).max
    return {"b": False, "T": ""}.get(dtype.kind, np.nan)
