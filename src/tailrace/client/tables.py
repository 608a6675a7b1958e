"""Results as pandas and xarray objects, with a row for each step. xarray needs the `tables` extra."""

from collections.abc import Callable, Iterable, Mapping
from enum import IntFlag
from typing import TYPE_CHECKING, Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from tailrace.client.columns import (
    Axes,
    exceeds_floats,
    fields_of,
    fixed_attribute,
    row_labels,
    unmasked,
)
from tailrace.client.result import Result
from tailrace.protocol.arrays.labels import Labels
from tailrace.protocol.arrays.row_tables import RowTable

if TYPE_CHECKING:
    import pandas as pd
    import xarray as xr


class _TableColumn(NamedTuple):
    labels: Labels | None
    cells: dict[int, Any]
    """By row. A step without a value has no cell."""

    @property
    def has_large_integers(self) -> bool:
        """Whether it has integers that a float64 would round."""
        return any(exceeds_floats(np.asarray(x)) for x in self.cells.values() if not isinstance(x, float))


FLAG_ENCODING = {"dtype": "float32"}
"""Files cannot hold None, so xarray writes flags that have gaps as 0, 1 and NaN."""


class Flag(IntFlag):
    """Equal to a `bool`. But `~` negates it, unlike Python's, and a sum counts it, unlike NumPy's."""

    FALSE = 0
    TRUE = 1

    def __repr__(self) -> str:
        return repr(bool(self))


class _Flags(np.ndarray[Any, Any]):
    def __getitem__(self, key: Any) -> Any:
        """A selection that misses no value is an ordinary mask again.

        NumPy gives this class to whatever is computed from the flags too, and those numbers must stay.
        """
        taken = super().__getitem__(key)
        has_only_flags = self.dtype == object and set(map(type, np.asarray(taken, object).flat)) <= {Flag}
        return np.asarray(taken, bool)[()] if has_only_flags else taken


def with_gaps(flags: NDArray[np.bool_], is_missing: NDArray[np.bool_]) -> Any:
    """Booleans of which some may be missing, in a form that xarray can hold.

    NumPy's `bool` has no third value, and NaN counts as true. So these are objects, with None for a gap.
    journal/bugs/320-values-recorded-wrongly.md compares the other ways.
    """
    if not is_missing.any():
        return flags[()]
    choices = np.array([Flag.FALSE, Flag.TRUE, None], object)
    return choices[np.where(is_missing, 2, flags), ...].view(_Flags)


def to_pandas(results: Iterable[Result]) -> "pd.DataFrame":
    """A frame indexed by step, with a column for each field of the value. An array stays in one cell."""
    import pandas as pd

    rows = list(results)
    frame = pd.DataFrame(row_labels(rows))
    for name, column in _columns(rows, None).items():
        cells = pd.Series(column.cells)
        if cells.dtype.kind in "fc" and column.has_large_integers:
            cells = pd.Series(column.cells, dtype=object)
        # Nullable types keep counts whole and flags boolean on the steps that have no value.
        frame[name] = cells.convert_dtypes() if cells.dtype.kind in "biu" else cells
    return frame.set_index("step")


def to_xarray(
    results: Iterable[Result], labels_by_run: Mapping[str, Mapping[str, Labels]] | None = None
) -> "xr.Dataset":
    """A dataset along `step`, with a variable for each field of the value.

    A missing number is NaN. A missing flag is None, since NaN would count as true. A field whose labels
    differ from run to run goes on as `value#2`, as in a recording.
    """
    import xarray as xr

    rows = list(results)
    along_step = row_labels(rows)
    columns = _columns(rows, lambda run: (labels_by_run or {}).get(run, {}))
    axes, variables = Axes(), {}
    for name, column in columns.items():
        stack = _stack(name, column, rows)
        dims = axes.name(name, stack.shape[1:], column.labels, reserved={*along_step, *columns})
        steps = along_step["step"][list(column.cells)]
        units = {"units": column.labels.units} if column.labels and column.labels.units else {}
        present = xr.DataArray(
            stack, {"step": steps}, ("step", *dims), attrs=units | fixed_attribute(dims, column.labels)
        )
        every = variables[name] = present.reindex(step=along_step["step"])
        if stack.dtype == bool and every.isnull().any():
            variables[name] = every.copy(data=with_gaps(every.values == 1, every.isnull().values))
            variables[name].encoding = FLAG_ENCODING
    coords = {dim: (dim, list(axis.coords), axis.attrs) for dim, axis in axes.known.items() if axis.coords}
    return xr.Dataset(variables, {name: ("step", label) for name, label in along_step.items()} | coords)


def _columns(
    rows: list[Result], labels_in: Callable[[str], Mapping[str, Labels]] | None
) -> dict[str, _TableColumn]:
    """Without `labels_in`, which gives a run's labels, each field has one column, and nothing is padded."""
    columns: dict[str, _TableColumn] = {}
    longest = max((row.value.rows for row in rows if isinstance(row.value, RowTable)), default=0)
    for position, row in enumerate(rows):
        if isinstance(value := row.value, RowTable):
            value = RowTable(value, longest) if labels_in else dict(value)
        for field in fields_of(value, labels_in(row.run) if labels_in else {}):
            name, number, labels = field.name, 1, field.labels if labels_in else None
            while name in columns and (position in columns[name].cells or columns[name].labels != labels):
                number += 1
                name = f"{field.name}#{number}"
            columns.setdefault(name, _TableColumn(labels, {})).cells[position] = unmasked(field.value)
    return columns


def _stack(name: str, column: _TableColumn, rows: list[Result]) -> NDArray[Any]:
    steps_by_shape = {np.shape(cell): rows[position].step for position, cell in column.cells.items()}
    if len(steps_by_shape) > 1:
        (shape, step), (other_shape, other_step), *_ = steps_by_shape.items()
        raise ValueError(
            f"{name!r} has the shape {shape} on step {step} and {other_shape} on step {other_step}, "
            "but xarray needs one shape; use to_pandas, which keeps each array as it is"
        )
    stack = np.array(cells := list(column.cells.values()))
    becomes_float = stack.dtype.kind in "fc" or (stack.dtype.kind in "iu" and len(cells) < len(rows))
    if becomes_float and column.has_large_integers:
        return np.array([np.asarray(cell).tolist() for cell in cells], object)
    return stack
