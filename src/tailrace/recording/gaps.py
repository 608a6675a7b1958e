"""Reads a recorded flag as missing on the steps that have no value. Its store holds False there."""

from functools import partial
from typing import Any

import numpy as np
import xarray as xr

from tailrace.client.tables import FLAG_ENCODING, with_gaps
from tailrace.recording.store.lazy import lazy_array

MOST_READ_AT_ONCE = 1 << 24
"""A variable with more flags than this, such as a mask of a picture, is read only where it is indexed."""


def _read_with_gaps(stored: xr.Variable, is_missing: xr.Variable, key: tuple[Any, ...]) -> Any:
    return np.asanyarray(with_gaps(stored[key].values, is_missing[key].values))


def flags_with_gaps(data: xr.Dataset) -> dict[str, xr.Variable]:
    is_missing, gapped = data["status"].variable != "ok", {}
    for name, stored in data.items() if is_missing.any() else ():
        if stored.dtype == bool:
            lacking = is_missing.set_dims(stored.sizes)  # type: ignore[no-untyped-call]
            read, is_large = (
                partial(_read_with_gaps, stored.variable, lacking),
                stored.size > MOST_READ_AT_ONCE,
            )
            values = lazy_array(read, stored.shape, np.dtype(object)) if is_large else read((...,))
            gapped[str(name)] = xr.Variable(stored.dims, values, stored.attrs, FLAG_ENCODING)
    return gapped
