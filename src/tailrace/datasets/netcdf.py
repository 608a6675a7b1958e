"""What the CF conventions and the netCDF format say of stored numbers: which are data, and what they mean."""

import ctypes
import mmap
import os
import posixpath
import sys
from collections.abc import Iterator, Mapping
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

CLASSIC_MAGIC = b"CDF"
MASKING_KEYS = ("_FillValue", "missing_value")
PACKING_KEYS = ("scale_factor", "add_offset", "_Unsigned", "dtype")
ATTRIBUTES = (
    *MASKING_KEYS,
    *PACKING_KEYS,
    *("valid_range", "valid_min", "valid_max", "units", "calendar", "axis", "standard_name", "coordinates"),
)
_HDF5_VIRTUAL = 3
"""The number of that layout in HDF5's interface."""
_FLOAT_FILL = 9.969209968386869e36
_INTEGER_FILLS = {
    "int16": 1 - 2**15,
    "int32": 1 - 2**31,
    "int64": 2 - 2**63,
    "uint16": 2**16 - 1,
    "uint32": 2**32 - 1,
    "uint64": 2**64 - 2,
}
"""The format's defaults. Bytes have too few values to spare one."""


def is_netcdf_4(hdf5_file: Any) -> bool:
    return "_NCProperties" in hdf5_file.attrs or "_nc3_strict" in hdf5_file.attrs


def is_bare_axis(hdf5_dataset: Any) -> bool:
    """h5py shows a netCDF axis that has no coordinates as an array of zeros."""
    return "not a netCDF variable" in str(hdf5_dataset.attrs.get("NAME"))


def axis_name(dim: Any) -> str | None:
    """The netCDF library makes up names for the axes of plain HDF5."""
    return None if str(dim).startswith("phony_dim_") else str(dim)


def refuse_outside_values(path: str, name: str, shape: tuple[int, ...] | None) -> None:
    """Raises ValueError if a variable of that name, or of that shape, has its values in other files."""
    if "netCDF4" not in sys.modules:
        return
    try:
        dataset = sys.modules["netCDF4"].Dataset(path)
    except OSError:  # It has another format.
        return
    with dataset:
        groups = [dataset] if dataset.disk_format == "HDF5" else []
        for group in groups:
            groups += group.groups.values()
            for own, variable in group.variables.items():
                whole_name = posixpath.join(group.path, own)
                if (whole_name == name or variable.shape == shape) and _lies_outside(path, whole_name):
                    raise ValueError(
                        f"{whole_name!r} of {path} is a virtual dataset, or has its values in a raw file: "
                        "install h5py, so that Tailrace can check that none of them is missing"
                    )


def _lies_outside(path: str, name: str) -> bool:
    """netCDF4 does not say that, so this asks the HDF5 library that it is linked with."""
    hdf5, handle = ctypes.PyDLL(sys.modules["netCDF4._netCDF4"].__file__), ctypes.c_int64
    if not hasattr(hdf5, "H5Fopen"):
        return False
    hdf5.H5Fopen.restype = hdf5.H5Dopen2.restype = hdf5.H5Dget_create_plist.restype = handle
    file = handle(hdf5.H5Fopen(os.fsencode(path), 0, handle(0)))
    array = handle(hdf5.H5Dopen2(file, name.encode(), handle(0)))
    creation = handle(hdf5.H5Dget_create_plist(array))
    lies_outside = hdf5.H5Pget_layout(creation) == _HDF5_VIRTUAL or hdf5.H5Pget_external_count(creation) > 0
    hdf5.H5Pclose(creation), hdf5.H5Dclose(array), hdf5.H5Fclose(file)
    return bool(lies_outside)


def require_whole(path: str) -> None:
    """The netCDF library reads zeros beyond the end of a classic file, but raises beyond that of a buffer."""
    if not Path(path).is_file() or "netCDF4" not in sys.modules:
        return
    with open(path, "rb") as file:
        if file.read(len(CLASSIC_MAGIC)) != CLASSIC_MAGIC:
            return
        content = mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ)
    try:
        dataset = sys.modules["netCDF4"].Dataset(path, memory=content)
    except OSError:  # The library reads a header in large blocks, which a tiny file does not fill.
        return
    with dataset:
        for name, variable in dataset.variables.items():
            try:
                variable[(slice(-1, None),) * variable.ndim or ...]
            except RuntimeError:
                raise ValueError(f"{path} is truncated: the end of {name!r} is missing") from None


def default_fill(dtype: np.dtype[Any], encoding: Mapping[str, Any], is_netcdf: bool) -> Any:
    """What netCDF stores where nothing was written. That of floats is no measurement in any format."""
    if dtype.kind == "f":
        return _FLOAT_FILL if dtype.itemsize > 2 else None
    return _INTEGER_FILLS.get(dtype.name) if is_netcdf and "_FillValue" not in encoding else None


def decoded(stored: NDArray[Any], encoding: Mapping[str, Any]) -> NDArray[Any]:
    """The values as xarray reads them: unpacked, and with NaN for those that are declared missing."""
    # Of the types that xarray notes, only this one is not about times.
    attributes = {key: value for key, value in encoding.items() if key != "dtype" or value == "bool"}
    if not attributes:
        return stored
    import xarray as xr

    for key in attributes.keys() & MASKING_KEYS if stored.dtype.kind == "f" else ():
        with np.errstate(over="ignore"):  # A float32 array cannot hold the double 1e20, but only its like.
            attributes[key] = np.asarray(attributes[key]).astype(stored.dtype)[()]
    variable = xr.Variable([f"axis{axis}" for axis in range(stored.ndim)], stored, attributes)
    values: NDArray[Any] = xr.decode_cf(xr.Dataset({"values": variable}))["values"].to_numpy()
    may_round = stored.dtype.kind in "iu" and stored.itemsize == 8 and values.dtype.kind == "f"
    is_packed = "scale_factor" in encoding or "add_offset" in encoding
    if may_round and not is_packed and (np.abs(values) >= 2**53).any():
        raise ValueError("it has a fill value, so it is read as floats, which cannot hold its large integers")
    return values


class Missing:
    """The values that xarray passes off as data: unwritten ones, and those outside the valid range."""

    def __init__(
        self,
        dtype: np.dtype[Any],
        encoding: Mapping[str, Any],
        unwritten: Any,
        attrs: Mapping[str, Any],
    ) -> None:
        """`dtype` and `unwritten` are as they are stored."""

        def as_read(stored: Any) -> Any:
            return decoded(np.array([stored], dtype), encoding)[0]

        def bound(end: Any) -> Any:
            """Floats may be meant for the unpacked values of integers. netCDF4 ignores those too."""
            kind = np.asarray(end).dtype.kind
            if kind in "iuf" and dtype.kind in "iu" and not encoding.keys() & {*PACKING_KEYS}:
                return end
            return as_read(np.asarray(end).astype(dtype)) if kind in f"iu{dtype.kind}" else None

        self._unwritten = None if unwritten is None else as_read(unwritten)
        ends = attrs.get("valid_min"), attrs.get("valid_max")
        ends = attrs["valid_range"] if np.shape(attrs.get("valid_range", ())) == (2,) else ends
        low, high = map(bound, ends)
        self._low, self._high = (high, low) if encoding.get("scale_factor", 1) < 0 else (low, high)

    def _masks(self, values: NDArray[Any]) -> Iterator[NDArray[np.bool_]]:
        for test, number in (np.equal, self._unwritten), (np.less, self._low), (np.greater, self._high):
            if number is not None and (is_missing := test(values, number)).any():
                yield is_missing

    def first_in(self, values: NDArray[Any]) -> Any:
        """One of the values that is missing, or None."""
        return next((values[is_missing][0] for is_missing in self._masks(values)), None)

    def as_nan(self, values: NDArray[Any]) -> NDArray[Any]:
        for is_missing in self._masks(values):
            if values.dtype.kind != "f":
                raise ValueError(
                    f"it holds {values[is_missing][0]}, which is its fill value or outside its valid range, "
                    "and an integer cannot be NaN: declare which value is missing with a `_FillValue`"
                )
            values = np.where(is_missing, np.nan, values)
        return values
