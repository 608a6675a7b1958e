"""Reads a field whole although some of its rows are stored as wider floats.

A float32 extreme is float64 on a step where float32 cannot hold it. A recording then starts another variable.
"""

from functools import partial
from typing import Any

import numpy as np
import xarray as xr
from xarray.core import indexing

from tailrace.recording.store.lazy import lazy_array


def _read_merged(narrow: xr.Variable, wide: xr.Variable, key: tuple[Any, ...]) -> Any:
    """Each row is missing in at least one of the two variables."""
    values = narrow[key].values
    return np.where(np.isnan(values), wide[key].values, values)


def completed(data: xr.Dataset) -> dict[str, xr.Variable]:
    """Each variable that goes on in a wider one of the same shape and labels, with those rows filled in."""
    merged: dict[str, xr.Variable] = {}
    for name in map(str, data.data_vars):
        own, field = data.variables[name], _field(name)
        for other in map(str, data.data_vars):
            if other != field == _field(other) and _is_wider(wide := data.variables[other], own):
                lazy = lazy_array(partial(_read_merged, merged.get(name, own), wide), wide.shape, wide.dtype)
                editable = indexing.MemoryCachedArray(indexing.CopyOnWriteArray(lazy))  # type: ignore[no-untyped-call]
                merged[name] = xr.Variable(own.dims, editable, own.attrs, fastpath=True)
    return merged


def _field(name: str) -> str:
    field, mark, number = name.rpartition("#")
    return field if mark and number.isdigit() else name


def _is_wider(wide: xr.Variable, narrow: xr.Variable) -> bool:
    a, b = (np.dtype(variable.encoding.get("dtype", object)) for variable in (wide, narrow))
    is_alike = wide.attrs.get("tailrace_form") == narrow.attrs.get("tailrace_form")
    return is_alike and a.kind == b.kind and a.kind in "fc" and a.itemsize > b.itemsize
