"""Which axis of some saved arrays is time, and which times it has. What is not evident is refused."""

from collections.abc import Iterable, Mapping
from typing import Any

import numpy as np
from numpy.typing import NDArray

from tailrace.protocol.arrays import dlpack

NETCDF_FILL = np.float64(9.969209968386869e36)
"""What netCDF gives for a float that was never written. xarray masks it only if the file declares it."""
_USUAL_NAMES = ("time", "t", "step")
_TIME_ARRAYS = ("time", "times", "Time", "t", "t_array", "XTIME", "sim_time", "time_whole")
"""What a file calls its steps' times. The last four are those of BOUT++, WRF, Dedalus and Exodus."""


def is_xarray(array: Any) -> bool:
    return hasattr(array, "coords") and hasattr(array, "variable")


def axis_names(array: Any) -> tuple[Any, ...] | None:
    """Those of an xarray array or a netCDF variable. The `dims` of h5py are not names."""
    names = getattr(array, "dims", None) or getattr(array, "dimensions", None)
    return names if isinstance(names, tuple) else None


def find_time_dim(arrays: Iterable[Any]) -> Any:
    """The name of the time axis among arrays that name their axes."""
    arrays = list(arrays)
    names = list(dict.fromkeys(name for array in arrays for name in axis_names(array) or ()))
    if usual := [name for name in _USUAL_NAMES if name in names]:
        return usual[0]
    evident = [
        name
        for name in names
        if "time" in str(name).lower() or any(_time_coordinates(array, name) for array in arrays)
    ]
    # xarray calls the first axis `dim_0` if it was given no names, and then time comes first.
    if len(found := evident or [name for name in names if name == "dim_0"]) != 1:
        raise ValueError(f"cannot tell which of the axes {found or names} is time: name it with `time_dim`")
    return found[0]


def could_be_times(name: Any, array: Any) -> bool:
    if str(name).rpartition("/")[2] not in _TIME_ARRAYS or len(getattr(array, "shape", ())) != 1:
        return False
    # h5py shows a netCDF axis that has no coordinates as an array of zeros.
    is_bare_axis = "not a netCDF variable" in str(getattr(array, "attrs", {}).get("NAME"))
    return not is_bare_axis and np.asarray(array[:1]).dtype.kind in "iufMm"


def find_times_among(arrays: Mapping[Any, Any]) -> str | None:
    """The name of the array that has the steps' times, in a file that has no coordinates for them."""
    found = [name for name, array in arrays.items() if could_be_times(name, array)]
    if len(found) > 1:
        raise ValueError(f"each of {found} could have the steps' times: pass one as `time`")
    return found[0] if found else None


def _time_coordinates(array: Any, dim: Any) -> list[Any]:
    """The coordinates along an axis that hold dates, or that the CF conventions mark as time."""
    return [
        coordinate
        for coordinate in (array.coords.values() if is_xarray(array) else ())
        if coordinate.dims == (dim,)
        and (
            hasattr(coordinate, "dt")
            or coordinate.attrs.get("axis") == "T"
            or coordinate.attrs.get("standard_name") == "time"
        )
    ]


def coordinate_of(array: Any, dim: Any) -> Any:
    """The array's own times, or None. A table of results has a `time` for each `step`."""
    if not is_xarray(array):
        return None
    for name in "time", dim:
        if name in array.coords and array.coords[name].dims == (dim,):
            return array.coords[name]
    first, *others = _time_coordinates(array, dim) or [None]
    if others:
        raise ValueError(f"several coordinates of the axis {dim!r} could be its times: pass one as `time`")
    return first


def as_numbers(given: Any, steps: int) -> NDArray[np.float64]:
    """Dates of any calendar become the seconds since the first, and durations become seconds."""
    if np.ma.is_masked(given := given[...] if axis_names(given) else given):
        raise ValueError("`time` has masked elements")
    times: NDArray[Any] = np.arange(steps) if given is None else np.asarray(dlpack.readable(given))
    if times.shape == (steps,) and steps:
        if times.dtype.kind == "M" or hasattr(times[0], "year"):
            times = times - times[0]
        if times.dtype.kind == "m":
            times = times / np.timedelta64(1, "s")
        elif hasattr(times[0], "total_seconds"):
            times = np.array([time.total_seconds() for time in times])
    if times.shape != (steps,) or times.dtype.kind not in "iuf":
        raise ValueError(
            f"`time` must have one real number for each of the {steps} steps, "
            f"but has the shape {times.shape} and the type {times.dtype}"
        )
    return np.where(times == NETCDF_FILL, np.nan, times.astype(np.float64))
