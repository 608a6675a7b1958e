"""Which axis of some saved arrays is time, and which times it has. What is not evident is refused."""

import posixpath
import re
from collections.abc import Callable, Collection, Mapping
from typing import Any

import numpy as np
from numpy.typing import NDArray

from tailrace.datasets.stored import Described, PlainArray

_TIME_ARRAYS = ("time", "times", "Time", "t", "t_array", "XTIME", "sim_time", "time_whole")
"""What a file calls its steps' times. The last four are those of BOUT++, WRF, Dedalus and Exodus."""
_UNITS = {
    "days?|d": 86400.0,
    "hours?|hrs?|h": 3600.0,
    "minutes?|mins?": 60.0,
    "seconds?|secs?|s": 1.0,
    "milliseconds?|millisecs?|msecs?|ms": 1e-3,
    "microseconds?|microsecs?|us": 1e-6,
    "nanoseconds?|ns": 1e-9,
    "common_years?": 365 * 86400.0,
}
"""The seconds in each unit of time, by its spellings."""
_NOT_OF_TIME = re.compile(r"(?i:deg|kelvin|celsius|rad|[km]?ev$)|\N{DEGREE SIGN}|[CFKJm]$")
_OF_TIME = re.compile(r"^.?s$|(?i:second|year|yr|time|tau|period|omega|code|norm)|^t_|/")
"""The other units that make an array `t` the times. A code's own is often a quotient, such as `a/cs`."""
_COUNTERS = re.compile(r"(?i:step|iter|cycle)")


def find_time_dim(arrays: Collection[PlainArray]) -> str | None:
    """The name of the time axis, or None if no named axis could be it."""
    names = list(dict.fromkeys(name for array in arrays for name in array.dims if name))
    if plain := sorted((name for name in names if name.lower() == "time"), reverse=True):
        return plain[0]
    coordinates = [coordinate for array in arrays for coordinate in array.coords.values()]
    marked = {name for name in names for other in coordinates if other.dims == (name,) and _is_marked(other)}
    found = (
        sorted(marked.union([name for name in ("t", "step") if name in names][:1]))
        or [name for name in names if "time" in name.lower() or name in _TIME_ARRAYS]
        # xarray calls the first axis `dim_0` if it was given no names, and then time comes first.
        or [name for name in names if name == "dim_0"]
    )
    if len(found) > 1:
        raise unknown_axis(found)
    return found[0] if found else None


def unknown_axis(names: Collection[str | None]) -> ValueError:
    return ValueError(f"cannot tell which of the axes {list(names)} is time: name it with `time_dim`")


def are_times(path: str, array: PlainArray) -> bool:
    """Whether its attributes or its name say so. Only its unit tells if `t` is a temperature or an angle."""
    name, unit = posixpath.basename(path), str(array.attrs.get("units", "s"))
    is_named = name in _TIME_ARRAYS and not (name == "t" and _NOT_OF_TIME.match(unit))
    return array.is_series and (is_named or _is_marked(array))


def find_times(
    array: PlainArray | None,
    axis: int,
    file: Mapping[str, PlainArray],
    steps: int,
    whole_file: Callable[[], Mapping[str, PlainArray]],
) -> tuple[str, PlainArray] | None:
    """The times along an array's axis, with their name. It is None if nothing in the file could be them.

    If `file` is only a group, `whole_file` lists the arrays around it too. Those may belong to another
    series of steps, so they are named in a refusal and never taken.
    """
    dim = array.dims[axis] if array and array.dims else None

    def along_time(arrays: Mapping[str, PlainArray]) -> dict[str, PlainArray]:
        series = {path: other for path, other in arrays.items() if other.is_series}
        return {path: x for path, x in series.items() if dim is None or dim in x.dims or not any(x.dims)}

    attached, others = along_time(array.coords if array and dim else {}), along_time(file)
    own = (dim, (others | attached)[dim]) if dim and dim in others | attached else None
    if "time" in attached:
        return "time", attached["time"]
    # An axis' own coordinate has its times, unless it only counts the steps.
    if own and (dim == "time" or _is_marked(own[1]) or not _is_whole(own[1])):
        return own
    for arrays in attached, others:
        evident = {path: other for path, other in arrays.items() if path != dim and are_times(path, other)}
        if own:
            evident = _rivals_of(*own, evident)
        if evident and not all(_has_strange_unit(*found) for found in evident.items()):
            return _only_one(evident, steps)
    if own and (are_times(*own) or not _is_count(*own)):
        return own
    possible = [
        path
        for path, other in (others | attached).items()
        if path != dim
        and isinstance(other, Described)
        and np.prod(other.shape) == steps
        and _could_be_times(path, other)
    ] or [
        f"/{path}"
        for path, other in whole_file().items()
        if other.is_series
        and np.prod(other.shape) == steps
        and (are_times(path, other) or _could_be_times(path, other))
    ]
    if possible:
        raise ValueError(
            f"{possible} could have the steps' times: pass one as `time`, or else `time=range({steps})`"
        )
    return own


def _only_one(evident: Mapping[str, PlainArray], steps: int) -> tuple[str, PlainArray]:
    """Links and copies count once. If none fits, it returns one for `as_numbers` to refuse."""
    fitting = {path: x for path, x in evident.items() if np.prod(x.shape) == steps and not _is_text(x)}
    (path, first), *others = [*fitting.items()] or [*evident.items()][:1]
    if not all(np.array_equal(as_numbers(first, steps), as_numbers(other, steps)) for _, other in others):
        raise ValueError(f"each of {list(fitting)} could have the steps' times: pass one as `time`")
    return path, first


def _rivals_of(dim: str, own: PlainArray, evident: Mapping[str, PlainArray]) -> dict[str, PlainArray]:
    """What may have the times in place of an axis' own whole numbers. In doubt, those are among it."""
    named = {path: other for path, other in evident.items() if posixpath.basename(path) in _TIME_ARRAYS}
    if not _is_count(dim, own):
        declared = {path: other for path, other in evident.items() if _is_declared(other)}
        return declared or ({} if are_times(dim, own) else named)
    if evident and are_times(dim, own):
        return {path: other for path, other in named.items() if dim in other.dims} or {dim: own, **evident}
    return dict(evident)


def _has_strange_unit(path: str, array: PlainArray) -> bool:
    """Whether it is a `t` that only its name speaks for."""
    unit = str(array.attrs.get("units", "s"))
    is_known = unit in ("", "1") or _seconds_in(unit) or _OF_TIME.search(unit) or _is_marked(array)
    return posixpath.basename(path) == "t" and not is_known


def _is_count(dim: str, whole: PlainArray) -> bool:
    """Floats such as 0, 10 and 20 are round times, unless the axis' name says otherwise."""
    is_integer = getattr(whole, "stored_dtype", whole.dtype).kind in "iu"
    return is_integer or bool(_COUNTERS.search(dim) or (np.diff(whole.load().ravel()) == 1).all())


def _is_whole(array: PlainArray) -> bool:
    values, unit = array.load(), str(array.attrs.get("units", ""))
    has_unit = _seconds_in(unit) or (_OF_TIME.search(unit) and not _COUNTERS.search(unit))
    return not has_unit and values.dtype.kind in "iuf" and np.array_equal(values, np.round(values))


def _is_text(array: PlainArray) -> bool:
    return not (array.has_numbers or _is_marked(array))


def _is_marked(array: PlainArray) -> bool:
    """Whether it holds dates or durations, or the CF conventions mark it as time."""
    attrs = array.attrs
    return (
        getattr(array.array.dtype, "kind", "") in ("M", "m")
        or (not array.has_numbers and hasattr(array.array, "dt"))
        or _is_declared(array)
        or " since " in str(attrs.get("units"))
        or str(attrs.get("dtype")).startswith("timedelta64")
    )


def _is_declared(array: PlainArray) -> bool:
    return str(array.attrs.get("axis")) == "T" or str(array.attrs.get("standard_name")) == "time"


def _could_be_times(path: str, array: PlainArray) -> bool:
    has_unit = _seconds_in(str(array.attrs.get("units"))) is not None
    return has_unit or bool(re.search(r"(?i:time|clock)|^t$", posixpath.basename(path)))


def _seconds_in(unit: str) -> float | None:
    return next((seconds for names, seconds in _UNITS.items() if re.fullmatch(names, unit)), None)


def as_numbers(stored: PlainArray, steps: int) -> NDArray[np.float64]:
    """Dates of any calendar become the seconds since the first, and durations become seconds."""
    if np.ma.is_masked(times := stored.load()):
        raise ValueError("`time` has masked elements")
    times = np.asarray(times).ravel() if stored.is_series else np.asarray(times)
    if times.shape == (steps,) and steps:
        is_numbers = times.dtype.kind in "iuf"
        times = _encoded_in_seconds(times, stored.time_encoding) if is_numbers else _in_seconds(times)
    if times.shape != (steps,) or times.dtype.kind not in "iuf":
        raise ValueError(
            f"`time` must have one real number for each of the {steps} steps, "
            f"but has the shape {times.shape} and the type {times.dtype}"
        )
    return times.astype(np.float64)


def _in_seconds(times: NDArray[Any]) -> NDArray[Any]:
    if times.dtype.kind == "M":
        # A difference in nanoseconds would overflow after 292 years.
        whole = times.astype("M8[s]")
        fraction = times - whole
        return np.asarray(_in_seconds(whole - whole[0]) + _in_seconds(fraction - fraction[0]))
    if times.dtype.kind == "m":
        return np.asarray(times / np.timedelta64(1, "s"))
    times = times - times[0] if hasattr(times[0], "year") else times
    return np.array([time.total_seconds() for time in times]) if hasattr(times[0], "total_seconds") else times


def _encoded_in_seconds(numbers: NDArray[Any], attrs: Mapping[str, Any]) -> NDArray[Any]:
    """The numbers never become dates, which would round them. Any other times stay as they are."""
    unit, _, origin = (part.strip() for part in str(attrs.get("units")).lower().partition(" since "))
    are_dates = bool(re.match(r"[-+]?\d", origin))
    if not (are_dates or str(attrs.get("dtype")).startswith("timedelta64")):
        return numbers
    is_even_month = unit in ("month", "months") and attrs.get("calendar") == "360_day"
    if (unit_s := 30 * 86400.0 if is_even_month else _seconds_in(unit)) is None:
        raise ValueError(f"the times are in {unit}, which have no fixed length: pass plain numbers as `time`")
    # Python's integers neither wrap nor round. xarray saves a missing date as the least integer.
    exact = np.where(numbers == np.iinfo(np.int64).min, np.nan, numbers.astype(object))
    elapsed = exact - exact[0] if are_dates else exact
    return np.asarray(elapsed * unit_s if unit_s >= 1 else elapsed / round(1 / unit_s), np.float64)
