"""An array that xarray reads only where it is indexed."""

from collections.abc import Callable
from typing import Any

import numpy as np
from xarray.backends import BackendArray
from xarray.core import indexing


class _ReadOnDemand(BackendArray):
    def __init__(self, read: Callable[..., Any], shape: tuple[int, ...], dtype: np.dtype[Any]) -> None:
        self._read, self.shape, self.dtype = read, shape, dtype

    def __getitem__(self, key: indexing.ExplicitIndexer) -> Any:
        return indexing.explicit_indexing_adapter(key, self.shape, indexing.IndexingSupport.OUTER, self._read)


def lazy_array(read: Callable[..., Any], shape: tuple[int, ...], dtype: np.dtype[Any]) -> Any:
    """`read` is given a number, a slice or an array of indices for each axis."""
    return indexing.LazilyIndexedArray(_ReadOnDemand(read, shape, dtype))
