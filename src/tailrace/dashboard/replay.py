"""Turns the rows of a recording back into the results that they came from."""

import dataclasses
import math
import re
from collections.abc import Iterable, Iterator
from typing import TYPE_CHECKING, Any

import numpy as np
from numpy.typing import NDArray

from tailrace.analyses.values import PCA, Alert
from tailrace.client import Result
from tailrace.client.columns import FIXED_AXES
from tailrace.dashboard.views.axes import Legend
from tailrace.formats.recordings import older_rows
from tailrace.formats.versioned import DamagedError
from tailrace.protocol.arrays.labels import Labels
from tailrace.recording.manifest import BLANK_ROWS, ITEMS, ORDER, ROW, SHIFT
from tailrace.recording.reading import surviving_rows
from tailrace.recording.schemas import SchemaChange

if TYPE_CHECKING:
    import xarray as xr

BATCH_ROWS = 2048
BATCH_BYTES = 16 << 20
_PCA_ARRAYS = ("components", "mean")
_REQUIRED_FIELDS = {
    kind: {field.name for field in dataclasses.fields(kind) if field.default is dataclasses.MISSING}
    - {*_PCA_ARRAYS, "coords"}
    for kind in (Alert, PCA)
}
"""The variables that every value of the type has. A PCA may lack its arrays."""
UNKNOWN_SHAPE = "all NaN, in a shape that was not recorded"
_NO_FLAGS = np.empty(0, bool)
_OTHER_FORM = re.compile(r"(.+)#\d+", re.DOTALL)
"""The name of a variable for a field's second or later shape."""


class RecordedResults:
    """One analysis' results that no later run has superseded. Rows are counted among those."""

    def __init__(self, data: "xr.Dataset", changes: list[SchemaChange]) -> None:
        self._stored_rows = surviving_rows(data)
        self._labels = {
            name: data[name].values[self._stored_rows]
            for name in ("step", "time", "status", "reason", "run", "since")
        }
        self._shifts = {
            column.attrs[SHIFT]: column.values[self._stored_rows]
            for column in data.coords.values()
            if SHIFT in column.attrs
        }
        self.steps: NDArray[np.int64] = self._labels["step"]
        self.statuses = self._labels["status"]
        self.rows_with_value = np.flatnonzero(self.statuses == "ok")
        names = sorted(map(str, data.data_vars), key=lambda name: data[name].attrs.get(ORDER, 0))
        self._variables = {name: data[name].variable for name in names}
        self._fields = {
            name: match[1] if (match := _OTHER_FORM.fullmatch(name)) and match[1] in names else name
            for name in names
        }
        self._over_time = [
            name for name, variable in self._variables.items() if _is_number_or_curve(variable)
        ]
        self._change_rows = [change.first_row for change in changes]
        self._legends = [_inferred_legend(data), *(Legend.of(change.schema) for change in changes)]
        self._may_be_alert, self._may_be_pca = _holds(Alert, names), _holds(PCA, names)
        if self._may_be_pca:  # Nothing of a PCA is drawn over time, and its mean may be large.
            self._over_time = [name for name in names if self._fields[name] not in _PCA_ARRAYS]
        self._items = {name: variable.attrs.get(ITEMS, ()) for name, variable in self._variables.items()}
        self._blank_rows = {
            name: variable.attrs.get(BLANK_ROWS, []) for name, variable in self._variables.items()
        }
        self._older_rows = older_rows(data.attrs, data.sizes[ROW])
        self._members = {field: self._member(field) for field in self._fields.values()}
        row_bytes = sum(8 * math.prod(self._variables[name].shape[1:]) for name in self._over_time)
        self.batch_rows = min(BATCH_ROWS, 1 + BATCH_BYTES // max(1, row_bytes))

    def extends(self, earlier: "RecordedResults") -> bool:
        """Whether rows were only added. A restore may change them, and so does a result that comes late."""
        pairs = [(self._labels[name], earlier._labels[name]) for name in ("run", "step", "status")]
        pairs.append((self._stored_rows, earlier._stored_rows))
        return all(np.array_equal(now[: len(before)], before) for now, before in pairs)

    def read(self, rows: range, whole: bool) -> Iterator[tuple[Result, Legend]]:
        """Unless `whole` is set, the values have only the members that are drawn over time."""
        stored = self._stored_rows[rows.start : rows.stop]
        names = self._variables if whole else self._over_time
        # Zarr reads a slice several times faster than a list.
        key = slice(stored[0], stored[-1] + 1) if (np.diff(stored) == 1).all() else stored
        try:
            columns = {name: _cells(self._variables[name].isel({ROW: key})) for name in names}
        except DamagedError as error:
            yield from self._read_around(error, rows, whole)
            return
        labels = (column[rows.start : rows.stop].tolist() for column in self._labels.values())
        changes = np.searchsorted(self._change_rows, stored, "right").tolist()
        for place, (step, time, status, reason, run, since) in enumerate(zip(*labels, strict=True)):
            legend = self._legends[changes[place]]
            value = None
            if status == "ok":
                value = self._value(
                    {name: column[place] for name, column in columns.items()}, stored[place], legend
                )
            time, since = None if math.isnan(time) else time, None if math.isnan(since) else int(since)
            distances = {axis: float(column[rows[place]]) for axis, column in self._shifts.items()}
            shift = {axis: distance for axis, distance in distances.items() if not math.isnan(distance)}
            yield Result(step, time, status, value, reason, run, since, shift), legend

    def _read_around(self, damage: DamagedError, rows: range, whole: bool) -> Iterator[tuple[Result, Legend]]:
        """Reads rows of which some are damaged. Those are shown as failed."""
        if len(rows) > 1:
            yield from self.read(rows[: len(rows) // 2], whole)
            yield from self.read(rows[len(rows) // 2 :], whole)
        else:
            step, run = int(self.steps[rows[0]]), str(self._labels["run"][rows[0]])
            yield Result(step, None, "failed", reason=str(damage), run=run), self._legends[-1]

    def _of_unknown_shape(self, row: dict[str, Any]) -> list[str]:
        """The fields that are NaN in variables of several shapes, and have a value in none."""
        forms: dict[str, list[NDArray[Any]]] = {}
        for name, cell in row.items():
            if cell is not None:
                forms.setdefault(self._fields[name], []).append(np.asarray(cell))
        return [
            field
            for field, cells in forms.items()
            if len({cell.shape for cell in cells}) > 1
            and all(cell.dtype.kind in "fc" and cell.size and np.isnan(cell).all() for cell in cells)
        ]

    def _value(self, row: dict[str, Any], stored_row: int, legend: Legend) -> Any:
        cells: dict[str, Any] = {}
        items = {}
        for name, cell in row.items():
            field = self._fields[name]
            # A row has its value in only one of a field's variables.
            is_noted = any(start <= stored_row < stop for start, stop in self._blank_rows[name])
            if cell is not None and (
                field not in cells or (_evidence(cell), is_noted) > (_evidence(cells[field]), False)
            ):
                cells[field], items[field] = cell, self._items[name]
        if legend.captures:
            return cells.get("value")
        if self._may_be_alert and _holds(Alert, cells):
            return _alert(cells)
        if self._may_be_pca and _holds(PCA, cells):
            fields: dict[str, Any] = {field.name: cells.get(field.name) for field in dataclasses.fields(PCA)}
            fields["feature_shape"] = tuple(cells["feature_shape"].tolist())
            return PCA(**fields)
        for field in self._of_unknown_shape(row) if stored_row < self._older_rows else ():
            cells[field], items[field] = UNKNOWN_SHAPE, ()
        members = {
            self._members[field]: dict(zip(items[field], cell, strict=True)) if items[field] else cell
            for field, cell in cells.items()
        }
        return _with_alerts(members, {self._members[field]: cell for field, cell in cells.items()})

    def _member(self, field: str) -> str:
        """The name that a field has in the result. The recorder put `value.` before one that was taken."""
        if set(self._fields.values()) == {"value"}:
            return ""
        return bare if (bare := field.removeprefix("value.")) in self._labels else field


def _cells(variable: "xr.Variable") -> list[Any]:
    """A cell for each row, or None where the row certainly has no value in this variable."""
    column = variable.values
    within_cell = tuple(range(1, column.ndim))
    if column.dtype.kind in "TO" and not within_cell:
        return [text or None for text in column]
    if "_FillValue" not in variable.attrs or column.dtype.kind not in "iu":
        return list(column)
    gaps = (column == variable.attrs["_FillValue"]).any(within_cell)
    return [None if gap else cell for cell, gap in zip(column, gaps, strict=True)]


def _is_number_or_curve(variable: "xr.Variable") -> bool:
    return sum(length > 1 for length in variable.shape[1:]) <= 1


def _evidence(cell: Any) -> tuple[bool, bool]:
    """Ranks a field's cells in one row: a value first, then an empty array, and NaN or False last."""
    array = np.asarray(cell)
    if array.dtype.kind in "iu":
        return array.size > 0, array.size == 0
    given = ~np.isnan(array) if array.dtype.kind in "fc" else array.astype(bool)
    return bool(given.any()), array.size == 0


def _holds(kind: type[Alert] | type[PCA], names: Iterable[str]) -> bool:
    """Whether variables of these names came from a value of that type."""
    return _REQUIRED_FIELDS[kind].issubset(names)


def _with_alerts(members: dict[str, Any], cells: dict[str, Any]) -> dict[str, Any]:
    """Puts the fields of each alert that a dict or a tuple held together again."""
    for key in [name.removesuffix(".fired") for name in members if name.endswith(".fired")]:
        start = f"{key}."
        own = {name.removeprefix(start): cell for name, cell in cells.items() if name.startswith(start)}
        if _holds(Alert, own):
            members = {key if name.startswith(start) else name: member for name, member in members.items()}
            members[key] = _alert(own)
    return members


def _alert(cells: dict[str, Any]) -> Alert:
    coords = {
        name.removeprefix("coords."): np.asarray(cell).item()
        for name, cell in cells.items()
        if name.startswith("coords.")
    }
    index, is_global = (
        tuple(map(int, cells["index"].tolist())),
        tuple(cells.get("is_global", _NO_FLAGS).tolist()),
    )
    fired, count, peak = bool(cells["fired"]), int(cells["count"]), float(cells["peak"])
    return Alert(fired, count, peak, index, is_global, float(cells.get("excess", 0)), coords)


def _inferred_legend(data: "xr.Dataset") -> Legend:
    """What the variables themselves tell, for rows of format 1, which has no schemas.

    It has a capture as the text of its handle. An axis that had no name ends in `_dim_` and a number.
    """
    labels = {}
    for name, variable in data.data_vars.items():
        dims = [str(dim) for dim in variable.dims[1:]]
        coords = {dim: variable[dim] for dim in dims if dim in variable.coords}
        labels["" if name == "value" else str(name)] = Labels(
            tuple(None if dim.rstrip("0123456789").endswith("_dim_") else dim for dim in dims),
            {dim: tuple(values.values.tolist()) for dim, values in coords.items()},
            variable.attrs.get("units"),
            {dim: values.attrs["units"] for dim, values in coords.items() if "units" in values.attrs},
            tuple(variable.attrs.get(FIXED_AXES, ())),
        )
    is_text = list(data.data_vars) == ["value"] and data["value"].dtype.kind in "TO"
    captures = is_text and any(str(cell).startswith("Capture(step=") for cell in data["value"].values.flat)
    return Legend(labels, captures=captures)
