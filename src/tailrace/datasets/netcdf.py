"""Finds what the libraries pass off as data in a netCDF file: unwritten values, and undecoded ones."""

import mmap
import sys
from collections.abc import Mapping
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

CLASSIC_MAGIC = b"CDF"


def require_whole(stored: Any) -> None:
    """The netCDF library reads zeros beyond the end of a classic file, but raises beyond that of a buffer."""
    source = (
        stored.group().filepath()
        if hasattr(stored, "chunking")
        else getattr(stored, "encoding", {}).get("source")
    )
    if not source or not Path(source).is_file() or "netCDF4" not in sys.modules:
        return
    with open(source, "rb") as file:
        if file.read(len(CLASSIC_MAGIC)) != CLASSIC_MAGIC:
            return
        content = mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ)
    try:
        dataset = sys.modules["netCDF4"].Dataset(source, memory=content)
    except OSError:  # The library reads a header in large blocks, which a tiny file does not fill.
        return
    with dataset:
        for name, variable in dataset.variables.items():
            try:
                variable[(slice(-1, None),) * variable.ndim or ...]
            except RuntimeError:
                raise ValueError(f"{source} is truncated: the end of {name!r} is missing") from None


def heeding_attributes(name: str, attributes: Mapping[str, Any], values: NDArray[Any]) -> NDArray[Any]:
    """h5py and Zarr give the numbers as they are stored. This masks missing ones, and refuses packed ones."""
    # For floats, `scale_factor` more often means the expansion of the universe.
    if values.dtype.kind in "iu" and ("scale_factor" in attributes or "add_offset" in attributes):
        raise ValueError(f"{name!r} holds packed integers: open its file with xarray, which unpacks them")
    for key in "_FillValue", "missing_value":
        fill = np.asarray(attributes.get(key, ()))
        if fill.size and fill.dtype.kind in "iuf" and (is_missing := np.isin(values, fill)).any():
            values = np.ma.masked_where(is_missing, values)
    return values


def is_unwritten(stored: Any, values: NDArray[Any]) -> bool:
    """Whether xarray has read nothing but the default fill value of an integer, which it does not mask.

    Among others such a value may be data, since packing uses the whole range of the type.
    """
    encoding = getattr(stored, "encoding", {})
    dtype = np.dtype(encoding.get("dtype", float))
    if "source" not in encoding or dtype.kind != "i" or dtype.itemsize == 1:
        return False
    scale = encoding.get("scale_factor", 1)
    fill = (np.iinfo(dtype).min + 1) * scale + encoding.get("add_offset", 0)
    return bool(abs(float(values.flat[0]) - fill) < abs(scale) / 2 and (values == values.flat[0]).all())
