"""How a result is split into named columns, and how their axes are named, in tables and in recordings."""

import dataclasses
from collections import Counter
from collections.abc import Container, Iterator, Mapping, Sequence
from typing import Any, NamedTuple

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from tailrace.client.result import Result
from tailrace.protocol.arrays import shifts
from tailrace.protocol.arrays.labels import FREQUENCY, Coordinates, Labels
from tailrace.protocol.arrays.row_tables import RowTable

ROW_LABELS = {
    "step": np.int64,
    "time": np.float64,
    "status": np.str_,
    "reason": np.str_,
    "run": np.str_,
    "since": np.float64,
}
"""A missing `time` or `since` is NaN."""
FIXED_AXES = "fixed_axes"
EXACT_IN_FLOATS = 2**53
"""A float64 holds every integer up to this size."""


class ValueField(NamedTuple):
    """One number, array or other object inside a result's value."""

    name: str
    value: Any
    labels: Labels | None


class ColumnAxis(NamedTuple):
    size: int
    coords: Coordinates = ()
    units: str | None = None

    @property
    def attrs(self) -> dict[str, Any]:
        return {"units": self.units} if self.units else {}


class Axes:
    """The dimensions of one dataset. Variables share a dimension only if its size and coordinates agree."""

    def __init__(self) -> None:
        self.known: dict[str, ColumnAxis] = {}

    def name(
        self, variable: str, shape: tuple[int, ...], labels: Labels | None, reserved: Container[str]
    ) -> list[str]:
        """The variable's dimensions. One whose name is taken gets the variable's name in front."""
        if labels is None or len(labels.dims) != len(shape):
            labels = Labels((None,) * len(shape))
        names = []
        for number, (dim, size) in enumerate(zip(labels.dims, shape, strict=True)):
            name = dim or f"{variable}_dim_{number}"
            axis = ColumnAxis(size, labels.coords.get(name, ()), labels.coord_units.get(name))
            while name in reserved or self.known.setdefault(name, axis) != axis:
                name = f"{variable}_{name}"
            names.append(name)
        return names


def fixed_attribute(dims: Sequence[str], labels: Labels | None) -> dict[str, list[str]]:
    """A variable's attribute that names those of its dimensions which no shift is added to, if it has any."""
    fixed = (
        [dim for dim, own in zip(dims, labels.dims, strict=False) if own in labels.fixed] if labels else []
    )
    return {FIXED_AXES: fixed} if fixed else {}


def unmasked(value: Any) -> Any:
    """A masked array of numbers as a plain one, with NaN for each masked element. Anything else stays."""
    if not (np.ma.is_masked(value) and value.dtype.kind in "biufc"):
        return value
    return np.where(np.ma.getmaskarray(value), np.nan, value.data)[()]


def shift_of(row: Result, axis: str) -> float:
    """A step that was put without a shift has not moved. Of one without a time, nothing is known."""
    return row.shift.get(axis, np.nan if row.time is None else 0.0)


def row_labels(rows: Sequence[Result]) -> dict[str, NDArray[Any]]:
    labels: dict[str, NDArray[Any]] = {
        name: np.array([getattr(row, name) for row in rows], kind) for name, kind in ROW_LABELS.items()
    }
    for axis in dict.fromkeys(axis for row in rows for axis in row.shift):
        labels[shifts.column_name(axis)] = np.array([shift_of(row, axis) for row in rows])
    return labels


def fields_of(value: Any, labels: Mapping[str, Labels]) -> Iterator[ValueField]:
    """Nested keys are joined by dots. A value that has no parts is called `value`.

    Fields that would get one name are called as Python would reach them, such as `value[1]` and `value['1']`.
    A spectrum's frequencies are no field, but the coordinates of the others, which are left out without them.
    """
    leaves = list(_leaves(value, (), None))
    keys = [".".join(map(str, path)) for path, _, _ in leaves]
    names = [f"value.{key}" if key in ROW_LABELS else key or "value" for key in keys]
    counts, given = Counter(names), set(names)
    axes = {
        key: leaf for key, (_, _, leaf) in zip(keys, leaves, strict=True) if _is_axis(key, labels.get(key))
    }
    for (path, dims, leaf), key, name in zip(leaves, keys, names, strict=True):
        unique, own = name, labels.get(key, Labels(dims) if dims else None)
        if own and (along := {dim: axes[dim] for dim in own.dims if dim in axes}):
            if key in axes or any(np.isnan(values).any() for values in along.values()):
                continue
            own = replace(own, coords=own.coords | {dim: tuple(along[dim].tolist()) for dim in along})
        if counts[name] > 1:
            unique = "value" + "".join(f"[{key!r}]" for key in path)
            while unique in given:
                unique += "_"
            given.add(unique)
        yield ValueField(unique, leaf, own)


def _is_axis(key: str, labels: Labels | None) -> bool:
    return key == FREQUENCY and labels == Labels((FREQUENCY,))


def _leaves(
    value: Any, path: tuple[Any, ...], dims: tuple[str, ...] | None
) -> Iterator[tuple[tuple[Any, ...], tuple[str, ...] | None, Any]]:
    if dataclasses.is_dataclass(value) and not isinstance(value, type):
        for field in dataclasses.fields(value):
            yield from _leaves(getattr(value, field.name), (*path, field.name), field.metadata.get("dims"))
    elif isinstance(value, Mapping):
        for key, part in (value.padded() if isinstance(value, RowTable) else value).items():
            yield from _leaves(part, (*path, key), None)
    elif isinstance(value, tuple | list) and (any(map(_has_parts, value)) or _would_round(value)):
        for key, part in zip(getattr(value, "_fields", range(len(value))), value, strict=True):
            yield from _leaves(part, (*path, key), None)
    elif value is not None:
        yield path, dims, value[()] if isinstance(value, np.ndarray) else value
        for name, labels in _own_labels(value).items():
            yield (*path, name), None, np.asarray(labels)[()]


def _own_labels(value: Any) -> Mapping[Any, Any]:
    """The labels of a pandas or xarray object. They may change from step to step, so they are fields too."""
    if hasattr(value, "coords") and hasattr(value, "variable"):
        return dict(value.coords)
    if hasattr(value, "axes") and hasattr(value, "iloc"):
        axes = zip(("index", "columns"), value.axes, strict=False)
        return {name: axis for name, axis in axes if list(axis) != list(range(len(axis)))}
    return {}


def exceeds_floats(array: NDArray[Any]) -> bool:
    """Whether it has integers that a float64 would round."""
    return array.dtype.kind in "iu" and bool(((array > EXACT_IN_FLOATS) | (array < -EXACT_IN_FLOATS)).any())


def _would_round(numbers: Sequence[Any]) -> bool:
    """Whether one array of these would be of floats, which cannot hold one of their integers."""
    is_large = (isinstance(n, int | np.integer) and abs(int(n)) > EXACT_IN_FLOATS for n in numbers)
    return any(is_large) and np.asarray(numbers).dtype.kind in "fc"


def _has_parts(value: Any) -> bool:
    """NumPy cannot count the axes of a ragged list."""
    return isinstance(value, tuple | list) or np.ndim(value) > 0
