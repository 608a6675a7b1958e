"""Reads a recorded flag as missing on the steps that have no value. Its store holds False there."""

from typing import Any

import numpy as np
import xarray as xr
from xarray.backends import BackendArray
from xarray.core import indexing

from tailrace.client.tables import FLAG_ENCODING, with_gaps

MOST_READ_AT_ONCE = 1 << 24
"""A variable with more flags than this, such as a mask of a picture, is read only where it is indexed."""


class _Gapped(BackendArray):
    def __init__(self, stored: xr.Variable, is_missing: xr.Variable) -> None:
        self._stored = stored
        self._is_missing = is_missing.set_dims(stored.sizes)  # type: ignore[no-untyped-call]
        self.shape, self.dtype = stored.shape, np.dtype(object)

    def __getitem__(self, key: indexing.ExplicitIndexer) -> Any:
        return indexing.explicit_indexing_adapter(key, self.shape, indexing.IndexingSupport.OUTER, self.read)

    def read(self, key: tuple[Any, ...]) -> Any:
        return np.asanyarray(with_gaps(self._stored[key].values, self._is_missing[key].values))


def flags_with_gaps(data: xr.Dataset) -> dict[str, xr.Variable]:
    is_missing, gapped = data["status"].variable != "ok", {}
    for name, stored in data.items() if is_missing.any() else ():
        if stored.dtype == bool:
            lazy = _Gapped(stored.variable, is_missing)
            values = (
                indexing.LazilyIndexedArray(lazy) if stored.size > MOST_READ_AT_ONCE else lazy.read((...,))
            )
            gapped[str(name)] = xr.Variable(stored.dims, values, stored.attrs, FLAG_ENCODING)
    return gapped
