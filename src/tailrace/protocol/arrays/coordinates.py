"""Checks the labels that a rank declares, and joins the ranks' shares of each axis' coordinates.

The blocks that start at 0 on all other axes cover an axis exactly once, so only they send its coordinates.
Every block sends a digest of its own share, by which the scheduler tells whether the ranks agree.
"""

from collections.abc import Mapping, Sequence
from typing import Any, TypeAlias
from zlib import crc32

import numpy as np

from tailrace.protocol.arrays import dlpack
from tailrace.protocol.arrays.labels import MOST_COORDINATES, TIME_DIM, Coordinates

Digest: TypeAlias = tuple[float, float, float, float]
"""The first coordinate of a share, the last one, and two sums with scattered weights of either sign.

Rounding errors cancel in those sums, and other differences are most unlikely to in both.
"""

ROUNDING = 1e-6
"""Ranks that compute the same coordinate may differ by this share of the axis' extent."""


def checked_dims(dims: Any, ndim: int) -> tuple[str, ...]:
    names = (dims,) if isinstance(dims, str) else tuple(dims)
    if not all(isinstance(name, str) and name for name in names):
        raise TypeError(f"`dims` must be the axes' names, as in ('r', 'theta'), not {dims!r}")
    if TIME_DIM in names:
        raise ValueError(f"leave {TIME_DIM!r} out of `dims`: a block is one step, and has no time axis")
    if len(names) != ndim or len(set(names)) != ndim:
        raise ValueError(f"`dims` must have a different name for each of the {ndim} axes, not {names}")
    return tuple(map(str, names))


def checked_units(units: Any) -> dict[str, str]:
    """By axis name, and under "" or the array's own name for its values."""
    by_name = {"": units} if isinstance(units, str) else units
    if not isinstance(by_name, Mapping) or not all(isinstance(s, str) for s in [*by_name, *by_name.values()]):
        raise TypeError(
            f'`units` is text, as in "V", or a dict, as in {{"phi": "V", "r": "m"}}, not {units!r}'
        )
    return {str(name): str(unit) for name, unit in by_name.items()}


def unpacked(name: str, given: Any) -> tuple[Any, str | None]:
    """The values and the unit in any of xarray's spellings: values, a DataArray, (dim, values, attrs)."""
    attributes = getattr(given, "attrs", {})
    if isinstance(given, tuple) and len(given) in (2, 3) and np.ndim(dlpack.readable(given[1])):
        if given[0] not in (name, (name,), [name]):
            raise ValueError(f"the coordinates of {name!r} must lie along that axis, not along {given[0]!r}")
        given, attributes = given[1], given[2] if given[2:] else {}
    return given, unit_in(attributes)


def unit_in(attributes: Mapping[str, Any]) -> str | None:
    """The unit among xarray's attributes, as text. A netCDF file may have bytes there, or the number 1."""
    unit = attributes.get("units")
    if isinstance(unit, bytes):
        return unit.decode(errors="replace")
    return None if unit is None else str(unit)


def own_share(name: str, given: Any, length: int, span: slice) -> Coordinates:
    """`given` has the coordinates of the whole axis, whose length is `length`, or those of the `span`."""
    if length > MOST_COORDINATES:
        raise ValueError(
            f"the axis {name!r} has {length:,} points, and only {MOST_COORDINATES:,} can have coordinates: "
            "leave it out of `coords`, and declare them as a static array"
        )
    masked = np.asanyarray(dlpack.readable(given))
    values, own_length = np.asarray(masked), span.stop - span.start
    if values.shape not in ((length,), (own_length,)):
        raise ValueError(
            f"the coordinates of {name!r} have the shape {values.shape}: give {length} for the whole axis or "
            f"{own_length} for this block, without ghost cells; a mesh of several axes is a static array"
        )
    values = canonical(values[span] if len(values) == length else values)
    numeric = values.dtype.kind in "iuf" and np.isfinite(values).all() and not np.ma.is_masked(masked)
    if not numeric and values.dtype.kind != "U":
        raise ValueError(f"the coordinates of {name!r} must all be finite real numbers, or all be text")
    return tuple(values.tolist())


def canonical(given: Any) -> np.ndarray[Any, Any]:
    """Coordinates in the form in which they are kept: text as `str`, and floats as float64."""
    values = np.asarray(given)
    if values.dtype.kind in "SOT" and all(isinstance(value, str | bytes) for value in values):
        return np.array(values.tolist(), str)
    if values.dtype.kind == "f" and values.itemsize != 8:
        return values.astype(str).astype(float)  # A float32 0.9 must match the 0.9 that an analyst writes.
    return values


def digest(share: Sequence[Any]) -> Digest:
    numbers = [crc32(value.encode(errors="replace")) if isinstance(value, str) else value for value in share]
    weights = np.exp(1j * np.arange(1.0, len(share) + 1) ** 2) / (2 * np.sqrt(len(share)))
    total = complex((np.array(numbers, float) * weights).sum())
    return float(numbers[0]), float(numbers[-1]), total.real, total.imag


def slack(axis: Sequence[Any]) -> float:
    """How far apart two digests of the same share of this axis may be."""
    if isinstance(axis[0], str):
        return 1e-3
    return float(ROUNDING * (max(axis) - min(axis)) + 1e-12 * abs(axis[0]))
