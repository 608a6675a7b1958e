"""Reads a field whole although some of its rows are stored as wider floats.

A float32 extreme is float64 on a step where float32 cannot hold it. A recording then starts another variable.
"""

from typing import Any

import numpy as np
import xarray as xr
from xarray.backends import BackendArray
from xarray.core import indexing


class _Merged(BackendArray):
    """Two variables, of which each row is missing in at least one. They are read when they are indexed."""

    def __init__(self, narrow: xr.Variable, wide: xr.Variable) -> None:
        self._narrow, self._wide, self.shape, self.dtype = narrow, wide, wide.shape, wide.dtype

    def __getitem__(self, key: indexing.ExplicitIndexer) -> Any:
        return indexing.explicit_indexing_adapter(key, self.shape, indexing.IndexingSupport.OUTER, self._read)

    def _read(self, key: tuple[Any, ...]) -> Any:
        narrow = self._narrow[key].values
        return np.where(np.isnan(narrow), self._wide[key].values, narrow)


def completed(data: xr.Dataset) -> dict[str, xr.Variable]:
    """Each variable that goes on in a wider one of the same shape and labels, with those rows filled in."""
    merged: dict[str, xr.Variable] = {}
    for name in map(str, data.data_vars):
        own, field = data.variables[name], _field(name)
        for other in map(str, data.data_vars):
            if other != field == _field(other) and _is_wider(wide := data.variables[other], own):
                lazy: Any = indexing.LazilyIndexedArray(_Merged(merged.get(name, own), wide))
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
