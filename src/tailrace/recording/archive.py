"""One analysis' results as a Zarr group that only grows, with a row for each result.

Zarr replaces each file atomically. The group's consolidated metadata is one file that holds the length of
every array, and it is written last, so it commits the new rows. Readers see no row beyond it, and a recorder
that starts again overwrites whatever lies beyond it.
"""

import hashlib
import logging
import shutil
import warnings
from collections.abc import Mapping, Sequence
from math import prod
from pathlib import Path
from typing import Any, TypeAlias

import msgspec
import numpy as np
import zarr
from numpy.typing import NDArray

from tailrace.client import Result
from tailrace.client.columns import ROW_LABELS, Axes, ColumnAxis, ValueField, fields_of, row_labels
from tailrace.protocol.labels import Labels
from tailrace.recording import manifest
from tailrace.recording.manifest import ROW, SUPERSEDED, RecordedRun

logger = logging.getLogger("tailrace")

CHUNK_ROWS = 1024
CHUNK_BYTES = 256 << 10
"""An append writes the last chunk again, so a chunk is small, or holds one row."""
MOST_FORMS = 16
"""A field gets a variable for each shape, type and set of coordinates that it takes, up to this many."""

_TEXT = np.dtypes.StringDType()
_LABEL_TYPES = {name: _TEXT if kind is np.str_ else kind for name, kind in ROW_LABELS.items()} | {
    SUPERSEDED: bool
}
_RESERVED = {ROW, *_LABEL_TYPES, "zarr.json"}
_Array: TypeAlias = "zarr.Array[Any]"


class Archive:
    def __init__(self, path: Path) -> None:
        self._path = path
        if not path.exists():
            _create(path)
        committed = dict(zarr.open_group(path, mode="r", use_consolidated=True).arrays())
        self.rows = committed["step"].shape[0]
        for leftover in [each for each in path.iterdir() if each.name not in (*committed, "zarr.json")]:
            shutil.rmtree(leftover) if leftover.is_dir() else leftover.unlink()
        self._group = zarr.open_group(path, mode="r+", use_consolidated=False)
        self._arrays = dict(self._group.arrays())
        for array in self._along_rows().values():
            if array.shape[0] != self.rows:
                array.resize((self.rows, *array.shape[1:]))
        self._axes = Axes()
        self._left_out: set[str] = set()
        for array in self._arrays.values():
            for dim, size in zip(_dims(array), array.shape, strict=True):
                coords = self._arrays.get(dim)
                self._axes.known[dim] = ColumnAxis(size) if coords is None else _axis(coords)

    def next_step(self, run: str) -> int:
        """The step after the last that is recorded of this run, which must be the latest run."""
        if self.rows and self._read("run", self.rows - 1)[0] == run:
            return int(self._read("step", self.rows - 1)[0]) + 1
        return 0

    def last_surviving_step(self) -> int | None:
        steps = self._read("step")[~self._read(SUPERSEDED)]
        return int(steps[-1]) if len(steps) else None

    def supersede(self, runs: Sequence[RecordedRun]) -> None:
        """Flags each row that a later run has gone back over."""
        limits = manifest.surviving(runs)
        flags = self._read("step") >= np.array([limits.get(run, 0) for run in self._read("run")], np.int64)
        if (flags != self._read(SUPERSEDED)).any():
            self._arrays[SUPERSEDED][: self.rows] = flags

    def append(self, results: Sequence[Result], labels: Mapping[str, Labels]) -> None:
        cells = {name: dict(enumerate(column)) for name, column in row_labels(results).items()}
        for row, result in enumerate(results):
            fields = list(fields_of(result.value, labels))
            for field in fields:
                value = _storable(field.value)
                if name := self._variable(field._replace(value=value), {each.name for each in fields}):
                    cells.setdefault(name, {})[row] = value
                else:
                    cells["reason"][row] = self._leave_out(field.name)
        for name, array in self._along_rows().items():
            _extend(array, self.rows, len(results), cells.get(name, {}))
        _commit(self._path)
        self.rows += len(results)

    def _along_rows(self) -> dict[str, _Array]:
        return {name: array for name, array in self._arrays.items() if _dims(array)[0] == ROW}

    def _read(self, name: str, start: int = 0) -> NDArray[Any]:
        return np.asarray(self._arrays[name][start : self.rows])

    def _variable(self, field: ValueField, siblings: set[str]) -> str | None:
        """The name of the variable that can hold the field without loss. It is made if there is none."""
        form = hashlib.sha256(msgspec.msgpack.encode((field.value.shape, field.labels))).hexdigest()[:16]
        base = manifest.escape(field.name)
        base = f"value.{base}" if base in _RESERVED or base.startswith((".", "__")) else base
        for name in [base, *(f"{base}#{number}" for number in range(2, MOST_FORMS + 1))]:
            array = self._arrays.get(name)
            if array is None and name not in self._axes.known:
                self._add_variable(name, field, form, siblings)
                return name
            if array is not None and array.attrs.get("tailrace_form") == form and _holds(array, field.value):
                return name
        return None

    def _add_variable(self, name: str, field: ValueField, form: str, siblings: set[str]) -> None:
        value, labels = field.value, field.labels
        reserved = {name, *_RESERVED, *self._along_rows(), *siblings}
        dims = self._axes.name(name, value.shape, labels, reserved)
        for dim in dims:
            if (axis := self._axes.known[dim]).coords and dim not in self._arrays:
                data = _storable(axis.coords)
                self._arrays[dim] = self._group.create_array(
                    dim, data=data, dimension_names=[dim], attributes=axis.attrs
                )
        attributes: dict[str, Any] = {"tailrace_form": form}
        if labels and labels.units:
            attributes["units"] = labels.units
        if value.dtype.kind in "iu":  # xarray then shows a missing integer as NaN.
            attributes["_FillValue"] = _missing(value.dtype)
        self._arrays[name] = _add_rows(self._group, name, value.dtype, value.shape, dims, attributes)

    def _leave_out(self, field: str) -> str:
        reason = (
            f"{field!r} is not recorded, as it has had over {MOST_FORMS} shapes or types: give it one shape"
        )
        if field not in self._left_out:
            self._left_out.add(field)
            logger.warning("%s: %s", self._path, reason)
        return reason


def _create(path: Path) -> None:
    """The store gets its name only once it can be opened."""
    draft = path.with_name(f"{path.name}.partial")
    attributes: dict[str, Any] = {"tailrace_format": manifest.FORMAT, "coordinates": " ".join(_LABEL_TYPES)}
    group = zarr.open_group(draft, mode="w", zarr_format=3, attributes=attributes)
    for name, kind in _LABEL_TYPES.items():
        _add_rows(group, name, np.dtype(kind), (), [], {})
    _commit(draft)
    draft.rename(path)


def _add_rows(
    group: zarr.Group,
    name: str,
    dtype: np.dtype[Any],
    shape: tuple[int, ...],
    dims: list[str],
    attributes: dict[str, Any],
) -> _Array:
    cell = [max(1, size) for size in shape]
    chunk_rows = min(CHUNK_ROWS, max(1, CHUNK_BYTES // (prod(cell) * dtype.itemsize)))
    return group.create_array(
        name,
        shape=(0, *shape),
        dtype=dtype,
        chunks=(chunk_rows, *cell),
        fill_value=_missing(dtype),
        dimension_names=[ROW, *dims],
        attributes=attributes,
    )


def _extend(array: _Array, rows: int, count: int, cells: Mapping[int, Any]) -> None:
    """Puts `count` rows after the first `rows`. Those without a cell hold the missing value."""
    array.resize((rows + count, *array.shape[1:]))
    chunk_rows = array.chunks[0]
    # A row that is a chunk of its own need not be written to be missing.
    for start in cells if chunk_rows == 1 else range(0, count, chunk_rows):
        block = np.full((min(chunk_rows, count - start), *array.shape[1:]), array.fill_value, array.dtype)
        for row in range(len(block)):
            if start + row in cells:
                block[row, ...] = cells[start + row]
        array[rows + start : rows + start + len(block)] = block


def _commit(path: Path) -> None:
    with warnings.catch_warnings():
        warnings.filterwarnings("ignore", "Consolidated metadata is currently not part")
        zarr.consolidate_metadata(path)


def _storable(value: Any) -> NDArray[Any]:
    """Numbers stay numbers, and anything else becomes text. Integers widen, to leave room for `_missing`."""
    array = np.asarray(value)
    if array.dtype != np.uint64 and array.dtype.kind in "iu":
        return array.astype(np.int64)
    return array if np.can_cast(array.dtype, np.complex128) else array.astype(_TEXT)


def _holds(array: _Array, value: NDArray[Any]) -> bool:
    return array.dtype == value.dtype or (array.dtype.kind in "fc" and np.can_cast(value.dtype, array.dtype))


def _missing(dtype: np.dtype[Any]) -> Any:
    """What a row without a value holds."""
    if dtype.kind in "iu":
        return np.iinfo(dtype).min if dtype.kind == "i" else np.iinfo(dtype).max
    return {"b": False, "T": ""}.get(dtype.kind, np.nan)


def _dims(array: _Array) -> list[str]:
    assert array.metadata.zarr_format == 3
    return [str(dim) for dim in array.metadata.dimension_names or ()]


def _axis(coords: _Array) -> ColumnAxis:
    units = coords.attrs.get("units")
    return ColumnAxis(coords.shape[0], tuple(np.asarray(coords[:]).tolist()), str(units) if units else None)
