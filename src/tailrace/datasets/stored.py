"""One view of an array, whichever library has opened it: its axes, its coordinates and its decoded values."""

import base64
import posixpath
from collections.abc import Mapping
from contextlib import suppress
from functools import cached_property
from pathlib import PurePosixPath
from typing import Any

import numpy as np
from numpy.typing import NDArray

from tailrace.datasets import hdf5_sources, netcdf
from tailrace.datasets.groups import HDF5_ERRORS
from tailrace.protocol.arrays import dlpack


class PlainArray:
    """An array that says nothing about itself, such as one of NumPy or Dask."""

    def __init__(self, array: Any) -> None:
        self._array = array

    @cached_property
    def array(self) -> Any:
        array = dlpack.readable(self._array)
        is_sliceable = hasattr(array, "shape") and not hasattr(array, "iloc")
        return array if is_sliceable else np.ma.asarray(array)  # The steps of a list may have masks.

    @property
    def shape(self) -> tuple[int, ...]:
        return tuple(self.array.shape)

    @property
    def has_numbers(self) -> bool:
        kind = getattr(getattr(self._array, "dtype", None), "kind", "f")
        return kind in "biufc" and not isinstance(self._array, Mapping)

    @property
    def is_series(self) -> bool:
        """Whether it has one axis, or is a single row or column, as MATLAB saves a vector."""
        shape = getattr(self._array, "shape", ())
        return len(shape) == 1 or (len(shape) == 2 and 1 in shape)

    @cached_property
    def dims(self) -> tuple[str | None, ...]:
        """Each axis' name, or None where it has none. It is empty if the library has no names."""
        return ()

    @cached_property
    def attrs(self) -> Mapping[str, Any]:
        return {}

    @cached_property
    def coords(self) -> Mapping[str, "PlainArray"]:
        """The arrays that the file attaches to this one's axes."""
        return {}

    @property
    def time_encoding(self) -> Mapping[str, Any]:
        """The attributes that may say that its numbers are dates or durations."""
        return self.attrs

    def chunk_length(self, axis: int) -> int:
        chunks = getattr(self.array, "chunks", None)
        return int(np.max(chunks[axis])) if chunks else 1

    def require_whole(self) -> None:
        """Raises if its file is truncated in a way that its library would not notice."""

    @property
    def dtype(self) -> np.dtype[Any]:
        """The type of the decoded values."""
        return self.decoded(tuple(0 if length else slice(0) for length in self.shape)).dtype

    def decoded(self, key: tuple[int | slice, ...]) -> NDArray[Any]:
        return _computed(self.array[*key, ...])

    def marked(self, values: NDArray[Any]) -> NDArray[Any]:
        """Some decoded values, with NaN for those that are missing."""
        return values

    def load(self) -> NDArray[Any]:
        return self.marked(self.decoded(()))

    def _coordinate_names(self) -> list[str]:
        return [*filter(None, self.dims), *str(self.attrs.get("coordinates", "")).split()]


class Described(PlainArray):
    """An array with attributes, which are read by the CF conventions. Its missing values are NaN."""

    is_netcdf = False

    @cached_property
    def encoding(self) -> dict[str, Any]:
        """The attributes that say how its values are stored."""
        # Outside netCDF, the `scale_factor` of floats more often means the expansion of the universe.
        may_be_packed = self.is_netcdf or self.stored_dtype.kind in "iu"
        keys = netcdf.MASKING_KEYS + (netcdf.PACKING_KEYS if may_be_packed else ())
        return {key: self.attrs[key] for key in keys if key in self.attrs}

    @property
    def stored_dtype(self) -> np.dtype[Any]:
        dtype: np.dtype[Any] = np.dtype(self.array.dtype).newbyteorder("=")
        return dtype

    @property
    def unwritten(self) -> Any:
        """What the library reads where nothing was written, if the attributes do not declare that."""
        return netcdf.default_fill(self.stored_dtype, self.encoding, self.is_netcdf)

    @cached_property
    def _missing(self) -> netcdf.Missing:
        return netcdf.Missing(self.stored_dtype, self.encoding, self.unwritten, self.attrs)

    def marked(self, values: NDArray[Any]) -> NDArray[Any]:
        return self._missing.as_nan(values) if values.dtype.kind in "iuf" else values

    def decoded(self, key: tuple[int | slice, ...]) -> NDArray[Any]:
        return netcdf.decoded(self._raw(key), self.encoding if self.has_numbers else {})

    def _raw(self, key: tuple[int | slice, ...]) -> NDArray[Any]:
        return super().decoded(key)


class _Xarray(Described):
    def __init__(self, array: Any) -> None:
        super().__init__(array)
        self.is_netcdf = "dtype" in array.encoding and "chunks" not in array.encoding  # Zarr has `chunks`.

    @cached_property
    def dims(self) -> tuple[str | None, ...]:
        return tuple(map(netcdf.axis_name, self.array.dims))

    @cached_property
    def attrs(self) -> Mapping[str, Any]:
        return {key: value for key, value in self.array.attrs.items() if not str(key).startswith("valid_")}

    @cached_property
    def _outside_range(self) -> netcdf.Missing:
        return netcdf.Missing(self.stored_dtype, self.encoding, None, self.array.attrs)

    def marked(self, values: NDArray[Any]) -> NDArray[Any]:
        """xarray applies no valid range, and keeps one through maths and joins, after which it is untrue."""
        values = super().marked(values)
        if values.dtype.kind in "iuf" and (outside := self._outside_range.first_in(values)) is not None:
            raise ValueError(
                f"it holds {outside}, outside the valid range in its attributes, and xarray does not say "
                "whether that still applies. If it does, mask such values with `where`. If not, delete "
                "`valid_range`, `valid_min` and `valid_max` from the array's `attrs`"
            )
        return values

    def load(self) -> NDArray[Any]:
        """Coordinates and times have no missing values, so there a range can only be out of date."""
        return super().marked(self.decoded(()))

    @cached_property
    def coords(self) -> Mapping[str, PlainArray]:
        return {str(name): _Xarray(coordinate) for name, coordinate in self.array.coords.items()}

    @property
    def time_encoding(self) -> Mapping[str, Any]:
        """Times that xarray has left as numbers are those that the analyst wanted so."""
        return {}

    @cached_property
    def encoding(self) -> dict[str, Any]:
        own = self.array.encoding
        return {
            key: own[key] for key in netcdf.MASKING_KEYS + netcdf.PACKING_KEYS if own.get(key) is not None
        }

    @property
    def stored_dtype(self) -> np.dtype[Any]:
        dtype: np.dtype[Any] = np.dtype(self.array.encoding.get("dtype", self.array.dtype)).newbyteorder("=")
        return dtype

    @property
    def unwritten(self) -> Any:
        return _zarr_fill(self.array.encoding.get("fill_value")) or super().unwritten

    def chunk_length(self, axis: int) -> int:
        if self.array.chunks:
            return super().chunk_length(axis)
        return int(self.array.encoding.get("preferred_chunks", {}).get(self.array.dims[axis], 1))

    def require_whole(self) -> None:
        """Of a series of files, xarray names only the first. The others are in Dask's graph."""
        from xarray.backends import NetCDF4DataStore

        places = set()
        for task in self.array.data.dask.values() if self.array.chunks else [self.array.variable._data]:
            source = getattr(task, "value", task)
            while hasattr(source, "array"):
                source = source.array
            if isinstance(store := getattr(source, "datastore", None), NetCDF4DataStore):
                places.add((store.ds.filepath(), posixpath.join(store.ds.path, source.variable_name)))
        if (named := self.array.encoding.get("source", "")) not in dict(places):
            _require_whole_in(named, str(self.array.name), self.array.encoding.get("original_shape"))
        for path, name in sorted(places):
            _require_whole_in(path, name)

    @property
    def dtype(self) -> np.dtype[Any]:
        dtype: np.dtype[Any] = self.array.dtype
        return dtype

    def decoded(self, key: tuple[int | slice, ...]) -> NDArray[Any]:
        return _computed(self.array.variable[*key, ...].data)


def _require_whole_in(path: str, name: str, shape: tuple[int, ...] | None = None) -> None:
    """For a variable of a netCDF file, which is either of the classic format or of HDF5."""
    netcdf.require_whole(path)
    hdf5_sources.require_whole_in(path, name, shape)


class _NetCDF(Described):
    is_netcdf = True

    @property
    def has_numbers(self) -> bool:
        return type(self.array.datatype).__name__ != "VLType" and self.stored_dtype.kind in "biufc"

    @property
    def stored_dtype(self) -> np.dtype[Any]:
        """The format has no complex numbers, so xarray saves them as pairs."""
        dtype = super().stored_dtype
        return np.result_type(dtype["r"], np.complex64) if dtype.names == ("r", "i") else dtype

    @cached_property
    def dims(self) -> tuple[str | None, ...]:
        return tuple(map(netcdf.axis_name, self.array.dimensions))

    @cached_property
    def attrs(self) -> Mapping[str, Any]:
        return {name: self.array.getncattr(name) for name in self.array.ncattrs()}

    @cached_property
    def coords(self) -> Mapping[str, PlainArray]:
        """As in xarray, what one variable calls a coordinate is one for its whole group."""
        found: dict[str, PlainArray] = {}
        group, names = self.array.group(), self._coordinate_names()
        while group is not None:
            names += " ".join(getattr(other, "coordinates", "") for other in group.variables.values()).split()
            found = {
                name: _NetCDF(group.variables[name]) for name in names if name in group.variables
            } | found
            group = group.parent
        return found

    def chunk_length(self, axis: int) -> int:
        return int(chunks[axis]) if isinstance(chunks := self.array.chunking(), list) else 1

    def require_whole(self) -> None:
        group = self.array.group()
        _require_whole_in(group.filepath(), posixpath.join(group.path, self.array.name))

    def _raw(self, key: tuple[int | slice, ...]) -> NDArray[Any]:
        variable = self.array
        masks, scales = variable.mask, variable.scale
        variable.set_auto_maskandscale(False)
        try:
            values = super()._raw(key)
        finally:
            variable.set_auto_mask(masks)
            variable.set_auto_scale(scales)
        return np.asarray(values["r"] + 1j * values["i"]) if values.dtype.names == ("r", "i") else values


class _NetCDFSeries(PlainArray):
    """A variable of `netCDF4.MFDataset`, which decodes each file's values by that file's own attributes."""

    @cached_property
    def dims(self) -> tuple[str | None, ...]:
        return tuple(self.array.dimensions)

    @cached_property
    def attrs(self) -> Mapping[str, Any]:
        return {name: getattr(self.array, name) for name in self.array.ncattrs()}

    @cached_property
    def coords(self) -> Mapping[str, PlainArray]:
        variables = self.array._dset.variables
        return {name: describe(variables[name]) for name in self._coordinate_names() if name in variables}

    @property
    def time_encoding(self) -> Mapping[str, Any]:
        units = {str(getattr(part, "units", "")) for part in self.array._recVar}
        if len(units) > 1 and type(self.array).__name__ != "MFTime":
            raise ValueError("the files' times have different units: pass a `netCDF4.MFTime` as `time`")
        return self.attrs

    def require_whole(self) -> None:
        for part in self.array._recVar:
            _NetCDF(part).require_whole()

    @cached_property
    def dtype(self) -> np.dtype[Any]:
        """A file whose scale is 1, or that has none, gives integers, where the others give floats."""
        packing = {
            np.result_type(getattr(part, key, False))
            for part in self.array._recVar
            for key in ("scale_factor", "add_offset")
        }
        return np.result_type(super().dtype, *packing)

    def marked(self, values: NDArray[Any]) -> NDArray[Any]:
        values = values.astype(self.dtype, casting="same_kind", copy=False)
        return np.ma.filled(values, np.nan) if values.dtype.kind == "f" else values


class _SciPy(Described):
    is_netcdf = True

    @cached_property
    def array(self) -> Any:
        return self._array.data

    @property
    def has_numbers(self) -> bool:
        return self.stored_dtype.kind in "iuf"

    @cached_property
    def dims(self) -> tuple[str | None, ...]:
        return tuple(self._array.dimensions)

    @cached_property
    def attrs(self) -> Mapping[str, Any]:
        return _plain_attributes(self._array._attributes)


class _HDF5(Described):
    def __init__(self, array: Any) -> None:
        super().__init__(array)
        self.is_netcdf = netcdf.is_netcdf_4(array.file)

    @cached_property
    def dims(self) -> tuple[str | None, ...]:
        if self.array.is_scale and self.array.ndim == 1 and self.is_netcdf:
            return (posixpath.basename(self.array.name),)
        named = zip(self.array.dims, self._scales, strict=True)
        return tuple(axis.label or next(iter(scales), None) for axis, scales in named)

    @cached_property
    def attrs(self) -> Mapping[str, Any]:
        return _plain_attributes(self.array.attrs)

    @cached_property
    def coords(self) -> Mapping[str, PlainArray]:
        found = {}
        for dim, scales in zip(self.dims, self._scales, strict=True):
            for name, scale in scales.items():
                if not netcdf.is_bare_axis(scale):
                    found[name] = _HDF5(scale)
                    found[name].dims = (dim,) if scale.ndim == 1 else ()
        return found

    def require_whole(self) -> None:
        hdf5_sources.require_whole(self.array)

    @cached_property
    def _scales(self) -> list[dict[str, Any]]:
        """For each axis: its dimension scales by name. Those of an array that was copied may be lost."""
        try:
            return [
                {posixpath.basename(scale.name): scale for scale in axis.values()} for axis in self.array.dims
            ]
        except HDF5_ERRORS:
            return [{}] * len(self.shape)


class _Zarr(Described):
    """Without names for its axes, an array's fill value is data, as that of `zarr.ones` is."""

    @cached_property
    def dims(self) -> tuple[str | None, ...]:
        names = getattr(self.array.metadata, "dimension_names", None)
        return tuple(names or self.attrs.get("_ARRAY_DIMENSIONS", ()))

    @cached_property
    def attrs(self) -> Mapping[str, Any]:
        return dict(self.array.attrs)

    @cached_property
    def encoding(self) -> dict[str, Any]:
        """Zarr 2 has xarray's `_FillValue` as its own fill value. Zarr 3 has that of floats in Base64."""
        encoding = super().encoding
        if any(self.dims):
            encoding |= {key: self.attrs[key] for key in netcdf.PACKING_KEYS if key in self.attrs}
            if self.array.metadata.zarr_format == 2 and self.array.fill_value is not None:
                encoding["_FillValue"] = self.array.fill_value
        if isinstance(fill := encoding.get("_FillValue"), str):
            encoding["_FillValue"] = _float_from_text(fill)
        elif isinstance(fill, list) and self.stored_dtype.kind == "c":
            encoding["_FillValue"] = complex(*map(_float_from_text, fill))
        return encoding

    @property
    def unwritten(self) -> Any:
        return (_zarr_fill(self.array.fill_value) if any(self.dims) else None) or super().unwritten

    @cached_property
    def coords(self) -> Mapping[str, PlainArray]:
        import zarr

        found = {}
        for group in reversed(PurePosixPath("/", self.array.path).parents):
            for name in self._coordinate_names():
                with suppress(FileNotFoundError, zarr.errors.NodeTypeValidationError):
                    found[name] = _Zarr(zarr.open_array(self.array.store, path=str(group / name), mode="r"))
        return found


def describe(array: Any) -> PlainArray:
    if hasattr(array, "coords") and hasattr(array, "variable"):
        return _Xarray(array)
    kinds = {
        "chunking": _NetCDF,
        "isrec": _SciPy,
        "ncattrs": _NetCDFSeries,
        "is_scale": _HDF5,
        "store_path": _Zarr,
    }
    # Each library is known by an attribute of its arrays, since none of them need be installed.
    known = (kind for name, kind in kinds.items() if hasattr(array, name) and hasattr(array, "shape"))
    return next(known, PlainArray)(array)


def _computed(values: Any) -> NDArray[Any]:
    """NumPy's own conversion of a Dask array would drop its mask."""
    loaded: NDArray[Any] = np.asanyarray(values.compute() if hasattr(values, "compute") else values)
    return loaded


def _plain_attributes(attributes: Mapping[str, Any]) -> dict[str, Any]:
    """The attributes of the CF conventions, with text for bytes, and a number for an array of one."""
    found = {key: np.asarray(attributes[key]).squeeze()[()] for key in netcdf.ATTRIBUTES if key in attributes}
    return {
        key: value.decode(errors="replace") if isinstance(value, bytes) else value
        for key, value in found.items()
    }


def _zarr_fill(value: Any) -> Any:
    """Zarr leaves out a chunk of zeros, so the default fill value does not show that nothing was written."""
    return value if value and np.asarray(value).dtype.kind in "iuf" and not np.isnan(value) else None


def _float_from_text(text: str) -> float:
    return float(np.frombuffer(base64.b64decode(text), "<f8")[0] if text.endswith("=") else text)
