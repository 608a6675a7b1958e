"""Results as pandas and xarray objects, with a row for each step. Both need the `tables` extra."""

import dataclasses
from collections.abc import Iterable, Iterator, Mapping
from typing import TYPE_CHECKING, Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

if TYPE_CHECKING:
    import pandas as pd
    import xarray as xr

    from tailrace.client.job import Result

_LABELS = ("step", "time", "status", "reason")


class _Column(NamedTuple):
    dims: tuple[str, ...] | None
    cells: dict[int, Any]
    """By row. A step without a value has no cell."""


def to_pandas(results: Iterable["Result"]) -> "pd.DataFrame":
    """A frame indexed by step, with a column for each field of the value. An array stays in one cell."""
    import pandas as pd

    rows = list(results)
    frame = pd.DataFrame(_labels(rows))
    for name, column in _columns(rows).items():
        cells = pd.Series(column.cells)
        # Nullable types keep counts whole and flags boolean on the steps that have no value.
        frame[name] = cells.convert_dtypes() if cells.dtype.kind in "biu" else cells
    return frame.set_index("step")


def to_xarray(results: Iterable["Result"]) -> "xr.Dataset":
    """A dataset along `step`, with a variable for each field of the value.

    A missing number is NaN. A missing flag is False, since NaN would count as true.
    """
    import xarray as xr

    rows = list(results)
    labels = _labels(rows)
    variables = {}
    for name, column in _columns(rows).items():
        stack = _stack(name, column, rows)
        dims = column.dims or [f"{name}_dim_{axis}" for axis in range(stack.ndim - 1)]
        steps = labels["step"][list(column.cells)]
        present = xr.DataArray(stack, {"step": steps}, ("step", *dims))
        missing = False if stack.dtype == bool else np.nan
        variables[name] = present.reindex(step=labels["step"], fill_value=missing)
    return xr.Dataset(variables, {name: ("step", label) for name, label in labels.items()})


def _labels(rows: list["Result"]) -> dict[str, NDArray[Any]]:
    types = (np.int64, np.float64, np.str_, np.str_)
    labels = [(row.step, row.time, row.status, row.reason) for row in rows]
    return {name: np.array([row[i] for row in labels], types[i]) for i, name in enumerate(_LABELS)}


def _columns(rows: list["Result"]) -> dict[str, _Column]:
    columns: dict[str, _Column] = {}
    for position, row in enumerate(rows):
        for path, dims, cell in _leaves(row.value, (), None):
            name = ".".join(path) or "value"
            name = f"value.{name}" if name in _LABELS else name
            columns.setdefault(name, _Column(dims, {})).cells[position] = cell
    return columns


def _leaves(
    value: Any, path: tuple[str, ...], dims: tuple[str, ...] | None
) -> Iterator[tuple[tuple[str, ...], tuple[str, ...] | None, Any]]:
    if dataclasses.is_dataclass(value):
        for field in dataclasses.fields(value):
            yield from _leaves(getattr(value, field.name), (*path, field.name), field.metadata.get("dims"))
    elif isinstance(value, Mapping):
        for key, part in value.items():
            yield from _leaves(part, (*path, str(key)), None)
    elif isinstance(value, tuple | list) and any(map(np.ndim, value)):
        for key, part in zip(getattr(value, "_fields", range(len(value))), value, strict=True):
            yield from _leaves(part, (*path, str(key)), None)
    elif value is not None:
        yield path, dims, value[()] if isinstance(value, np.ndarray) else value


def _stack(name: str, column: _Column, rows: list["Result"]) -> NDArray[Any]:
    steps_by_shape = {np.shape(cell): rows[position].step for position, cell in column.cells.items()}
    if len(steps_by_shape) > 1:
        (shape, step), (other_shape, other_step), *_ = steps_by_shape.items()
        raise ValueError(
            f"{name!r} has the shape {shape} on step {step} and {other_shape} on step {other_step}, "
            "but xarray needs one shape; use to_pandas, which keeps each array as it is"
        )
    return np.array(list(column.cells.values()))
