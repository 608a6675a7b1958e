"""One analysis' results as a Zarr group that only grows, with a row for each result.

Nothing is ever removed from it. A recorder that starts again overwrites whatever lies beyond the last commit.
The only committed rows that change are `missed` ones, which are filled in if their results come after all.
"""

import hashlib
import json
import logging
from collections.abc import Container, Mapping, Sequence
from itertools import groupby, takewhile
from math import prod
from pathlib import Path
from typing import Any, TypeAlias

import msgspec
import numpy as np
import zarr
from numpy.typing import NDArray
from zarr.abc.buffer import Buffer
from zarr.storage import LocalStore, WrapperStore

from tailrace import storage
from tailrace.client import Result
from tailrace.client.columns import ROW_LABELS, Axes, ColumnAxis, ValueField, fields_of, row_labels
from tailrace.protocol.arrays import shifts
from tailrace.protocol.arrays.labels import Labels
from tailrace.protocol.state.formats import DamagedError
from tailrace.protocol.state.schemas import ResultSchema
from tailrace.recording import manifest, schemas, shards, stores, values
from tailrace.recording.manifest import (
    BLANK_ROWS,
    DEFINITION,
    ITEMS,
    LARGE,
    MISSED,
    OLDER_ROWS,
    ORDER,
    ROW,
    SHIFT,
    SUPERSEDED,
    RecordedRun,
)
from tailrace.recording.stores import Commit
from tailrace.recording.values import TEXT, missing

logger = logging.getLogger("tailrace")

CHUNK_ROWS = 1024
CHUNK_BYTES = 1 << 20
"""An append writes the last chunk again, so a chunk is small."""
SHARDED_ROW_BYTES = 8 << 10
"""Rows larger than this are appended to shards, since too few of them would fit in a chunk's file."""
MOST_FORMS = 16
"""A field gets a variable for each shape, type and set of coordinates that it takes, up to this many.

One more variable has its values of any other form, as text.
"""
REDEFINED = "the analysis has another definition than in the rows before"

_ANY_FORM = "text"
_LABEL_TYPES: dict[str, Any] = {
    name: TEXT if kind is np.str_ else kind for name, kind in ROW_LABELS.items()
} | {
    SUPERSEDED: bool,
    DEFINITION: TEXT,
}
_RESERVED = {ROW, *_LABEL_TYPES}
_Array: TypeAlias = "zarr.Array[Any]"


class _FencedStore(WrapperStore[LocalStore]):
    """Makes Zarr's changes through the directory's lock."""

    def __init__(self, lock: storage.WriterLock, path: Path) -> None:
        super().__init__(LocalStore(path))
        self._lock, self._path = lock, path

    async def set(self, key: str, value: Buffer) -> None:
        self.set_sync(key, value)

    def set_sync(self, key: str, value: Buffer) -> None:
        for folder in reversed(Path(key).parents[:-1]):  # A store that is gone is not made again.
            self._lock.make_folder(self._path / folder)
        self._lock.replace_file(self._path / key, value.to_bytes())

    async def set_if_not_exists(self, key: str, value: Buffer) -> None:
        if not storage.exists(self._path / key):
            await self.set(key, value)

    async def delete(self, key: str) -> None:
        self.delete_sync(key)

    def delete_sync(self, key: str) -> None:
        self._lock.remove(self._path / key)

    async def delete_dir(self, prefix: str) -> None:
        await self.delete(prefix)


class Archive:
    def __init__(self, lock: storage.WriterLock, path: Path) -> None:
        """Raises DamagedError if a file that it would have to add to cannot be read."""
        try:
            self._open(lock, path)
        except (ValueError, KeyError, RuntimeError, FileNotFoundError) as error:
            # Zarr's decompressor has no error of its own.
            if not lock.is_held() or (isinstance(error, RuntimeError) and "Zstd" not in str(error)):
                raise
            raise DamagedError(f"{path} is damaged ({error})") from None

    def _open(self, lock: storage.WriterLock, path: Path) -> None:
        self._lock, self._path, self._store = lock, path, _FencedStore(lock, path)
        self._attributes, self._members = commit = stores.read_commit(path)
        keys = commit.keys_by_name()
        self._arrays = {name: zarr.open_array(self._store, path=key, mode="r+") for name, key in keys.items()}
        self.rows: int = self._members[keys["step"]]["shape"][0] if keys else 0
        if older_rows := manifest.older_rows(self._attributes, self.rows):
            self._attributes[OLDER_ROWS] = older_rows
        for array in self._along_rows().values():
            if array.shape[0] != self.rows:
                array.resize((self.rows, *array.shape[1:]))
        if lacking := [name for name in _LABEL_TYPES if name not in keys]:  # It is new, or of format 1.
            for name in lacking:
                self._add_rows(name, np.dtype(_LABEL_TYPES[name]), (), [], {})
            self._commit()
        self._definition: str | None = None
        """That of the last surviving row with a value, once it has been looked up."""
        self._axes = Axes()
        self._schema: ResultSchema | None = None
        self._runs: list[RecordedRun] = []
        self._stops: dict[str, int] = {}
        """As `manifest.surviving` gives them for those runs."""
        self._last_steps: dict[str, int] = {}
        """By run."""
        self._missed_rows: dict[tuple[str, int], int] = {}
        """By run and step."""
        labels = {name: self._read(name).tolist() for name in _LABEL_TYPES}
        for row, (run, step, status) in enumerate(
            zip(labels["run"], labels["step"], labels["status"], strict=True)
        ):
            self._note_row(row, run, step, status)
        for name in self._along_rows():
            self._read(name, max(0, self.rows - 1))
        for array in self._arrays.values():
            for dim, size in zip(_dims(array), array.shape, strict=True):
                coords = None if dim in _RESERVED else self._arrays.get(dim)
                self._axes.known[dim] = ColumnAxis(size) if coords is None else _axis(coords)

    @classmethod
    def create(cls, lock: storage.WriterLock, path: Path, analysis: str) -> "Archive":
        """The store gets its name only once it can be opened."""
        draft = lock.new_draft()
        draft.mkdir()
        stores.write_commit(lock, draft, Commit({storage.TRUE_NAME: analysis}, {}))
        cls(lock, draft)
        draft.rename(path)
        storage.sync(path.parent)
        return cls(lock, path)

    def note_schema(self, schema: ResultSchema) -> None:
        if schema != self._schema:
            schemas.note(self._lock, self._path, self.rows, schema)
            self._schema = schema

    def last_step(self, run: str) -> int | None:
        return self._last_steps.get(run)

    def first_missed_step(self, run: str) -> int | None:
        return min((step for own, step in self._missed_rows if own == run), default=None)

    def supersede(self, runs: list[RecordedRun]) -> None:
        """Flags each row that a later run has gone back over, and does the same for the rows to come."""
        if runs == self._runs:
            return
        stops = manifest.surviving(runs)
        flags = self._read("step") >= np.array([stops.get(run, 0) for run in self._read("run")], np.int64)
        if (flags != self._read(SUPERSEDED)).any():
            self._arrays[SUPERSEDED][: self.rows] = flags
            self._lock.sync()
        self._runs, self._stops, self._definition = runs, stops, None

    def is_open_for(self, run: str) -> bool:
        """Whether no later run has a row, so that the rows of this one can be appended in order."""
        later = takewhile(lambda other: other.id != run, reversed(self._runs))
        return all(other.id not in self._last_steps for other in later)

    def append(self, results: Sequence[Result], labels: Mapping[str, Labels], definition: str) -> None:
        rows = range(self.rows, self.rows + len(results))
        cells = self._cells(results, labels, definition)
        for name, array in self._along_rows().items():
            array.resize((rows.stop, *array.shape[1:]))
            self._write(array, rows, cells.get(name, {}))
        self._commit()
        self.rows = rows.stop
        for row, result in zip(rows, results, strict=True):
            self._note_row(row, result.run, result.step, result.status)
        if missed := [result for result in results if result.status == MISSED]:
            first, last = missed[0], missed[-1]
            message = "%s: %d steps from %d to %d are recorded as missed: %s"
            logger.warning(message, self._path, len(missed), first.step, last.step, first.reason)

    def fill_in(self, results: Sequence[Result], labels: Mapping[str, Labels], definition: str) -> None:
        """Gives the results to their rows, where those are `missed`. The status is written last."""
        late = [
            (self._missed_rows[result.run, result.step], result)
            for result in results
            if result.status != MISSED and (result.run, result.step) in self._missed_rows
        ]
        for _, group in groupby(enumerate(late), lambda item: item[1][0] - item[0]):
            places, own = zip(*(result for _, result in group), strict=True)
            rows, self._definition = range(places[0], places[-1] + 1), definition
            cells = self._cells(own, labels, definition)
            for name in cells.keys() - {"status"}:
                self._write(self._arrays[name], rows, cells[name])
            self._commit()
            self._write(self._arrays["status"], rows, cells["status"])
            self._lock.sync()
            self._definition = None
            for missed in own:
                del self._missed_rows[missed.run, missed.step]

    def _note_row(self, row: int, run: str, step: int, status: str) -> None:
        self._last_steps[run] = step
        if status == MISSED:
            self._missed_rows[run, step] = row

    def _cells(
        self, results: Sequence[Result], labels: Mapping[str, Labels], definition: str
    ) -> dict[str, dict[int, Any]]:
        """By variable and by the result's place. It makes the variables that are lacking."""
        cells = {
            name: dict(enumerate(column))
            for name, column in row_labels(results).items()
            if name in _LABEL_TYPES
        }
        cells[DEFINITION] = {row: definition for row, result in enumerate(results) if result.status != MISSED}
        cells[SUPERSEDED] = {
            row: result.step >= self._stops.get(result.run, 0) for row, result in enumerate(results)
        }
        for row, result in enumerate(results):
            for axis, distance in result.shift.items():
                cells.setdefault(self._shifts_variable(axis), {})[row] = distance
            remarks = [result.reason]
            if result.status == "ok" and self.last_definition() != definition:
                if self._definition and definition:
                    remarks.insert(0, REDEFINED)
                self._definition = definition
            try:
                cells_of_row = self._cells_of_value(result.value, labels)
            except OSError:
                raise
            except Exception as error:  # An analyst's object may raise anything.
                cells_of_row = {}
                remarks.append(f"the value is not recorded: {error!r}")
                logger.warning("%s: at step %d, %s", self._path, result.step, remarks[-1])
            for name, cell in cells_of_row.items():
                cells.setdefault(name, {})[row] = cell
            cells["reason"][row] = values.as_text("; ".join(filter(None, remarks)))
        return cells

    def _shifts_variables(self) -> dict[str, str]:
        """By axis: the name of the variable that has each row's shift along it."""
        return {str(array.attrs[SHIFT]): name for name, array in self._arrays.items() if SHIFT in array.attrs}

    def _shifts_variable(self, axis: str) -> str:
        if (name := self._shifts_variables().get(axis)) is None:
            name = shifts.column_name(axis)
            while name in self._arrays or name in self._axes.known:
                name += "_"
            self._add_rows(name, np.dtype(np.float64), (), [], {SHIFT: axis})
        return name

    def _cells_of_value(self, value: Any, labels: Mapping[str, Labels]) -> dict[str, NDArray[Any]]:
        siblings, cells = list(fields_of(value, labels)), dict[str, NDArray[Any]]()
        for field in siblings:
            stored = values.storable(field.value)
            name = self._variable(field._replace(value=stored), siblings, cells)
            array = self._arrays[name]
            cells[name] = values.as_text(field.value) if array.attrs["tailrace_form"] == _ANY_FORM else stored
            if values.has_large_integers(cells[name]) and LARGE not in array.attrs:
                array.attrs[LARGE] = True
        return cells

    def last_definition(self) -> str:
        if self._definition is None:
            with_value = self._read(DEFINITION)[~self._read(SUPERSEDED) & (self._read("status") == "ok")]
            self._definition = str(with_value[-1]) if len(with_value) else ""
        return self._definition

    def _commit(self) -> None:
        for array in self._arrays.values():
            self._members[array.path] = json.loads((self._path / array.path / stores.METADATA).read_bytes())
        labels = " ".join(
            self._arrays[name].path for name in (*_LABEL_TYPES, *self._shifts_variables().values())
        )
        attributes = self._attributes | {"tailrace_format": manifest.FORMAT, "coordinates": labels}
        stores.write_commit(self._lock, self._path, Commit(attributes, self._members))

    def _along_rows(self) -> dict[str, _Array]:
        return {name: array for name, array in self._arrays.items() if _dims(array)[0] == ROW}

    def _read(self, name: str, start: int = 0) -> NDArray[Any]:
        return np.asarray(self._arrays[name][start : self.rows])

    def _variable(self, field: ValueField, siblings: list[ValueField], taken: Container[str]) -> str:
        """The name of the variable that can hold the field without loss. It is made if there is none."""
        form = hashlib.sha256(msgspec.msgpack.encode((field.value.shape, field.labels))).hexdigest()[:16]
        # Format 1 gave these names a prefix too, and its variables are continued.
        is_reserved = field.name in (*_RESERVED, stores.METADATA) or field.name.startswith((".", "__"))
        base = f"value.{field.name}" if is_reserved else field.name
        number = 0
        while True:
            number += 1
            name = f"{base}#{number}" if number > 1 else base
            if number > MOST_FORMS:
                field, form = ValueField(field.name, values.as_text(""), None), _ANY_FORM
            array = self._arrays.get(name)
            if array is None and name not in self._axes.known:
                self._add_variable(name, field, form, siblings)
                return name
            fits = array is not None and array.attrs.get("tailrace_form") == form
            if fits and array is not None and name not in taken and values.holds(array.dtype, field.value):
                return name

    def _add_variable(self, name: str, field: ValueField, form: str, siblings: list[ValueField]) -> None:
        value, labels = field.value, field.labels
        names = [sibling.name for sibling in siblings]
        reserved = {name, *_RESERVED, *self._along_rows(), *names}
        dims = self._axes.name(name, value.shape, labels, reserved)
        for dim in dims:
            if (axis := self._axes.known[dim]).coords and dim not in self._arrays:
                data = values.storable(axis.coords)
                self._add_array(dim, [dim], storage.unit_attributes(axis.units), data=data)
        attributes: dict[str, Any] = {"tailrace_form": form}
        if place := names.index(field.name):
            attributes[ORDER] = place
        if isinstance(given := siblings[place].value, tuple) and form != _ANY_FORM:
            attributes[ITEMS] = list(map(str, getattr(given, "_fields", range(len(given)))))
        attributes |= storage.unit_attributes(labels.units if labels else None)
        if value.dtype.kind in "iu":  # xarray then shows a missing integer as NaN.
            attributes["_FillValue"] = missing(value.dtype)
        self._add_rows(name, value.dtype, value.shape, dims, attributes)

    def _add_rows(
        self,
        name: str,
        dtype: np.dtype[Any],
        shape: tuple[int, ...],
        dims: list[str],
        attributes: dict[str, Any],
    ) -> None:
        cell = [max(1, size) for size in shape]
        row_bytes = prod(cell) * dtype.itemsize
        layout: dict[str, Any] = {"chunks": (min(CHUNK_ROWS, max(1, CHUNK_BYTES // row_bytes)), *cell)}
        if attributes.get("tailrace_form") == _ANY_FORM:  # Such a text may be as large as any array.
            layout = {"chunks": (1,)}
        elif row_bytes > SHARDED_ROW_BYTES and dtype != TEXT and all(shape):
            layout = shards.layout(cell)
        options = {"shape": (self.rows, *shape), "dtype": dtype, "fill_value": missing(dtype)}
        self._add_array(name, [ROW, *dims], attributes, **options, **layout)

    def _add_array(self, name: str, dims: list[str], attributes: dict[str, Any], **options: Any) -> None:
        key = storage.file_name(name)
        while key in self._members or any(array.path == key for array in self._arrays.values()):
            key += "_"
        self._arrays[name] = zarr.create_array(
            self._store,
            name=key,
            dimension_names=dims,
            attributes=attributes | {storage.TRUE_NAME: name},
            chunk_key_encoding={"name": "default", "separator": "."},  # A slash costs a folder for each axis.
            overwrite=True,
            **options,
        )

    def _write(self, array: _Array, rows: range, cells: Mapping[int, Any]) -> None:
        """Sets these rows. `cells` counts from the first, and a row without a cell is missing."""
        if "#" in str(array.attrs.get(storage.TRUE_NAME)) and array.dtype.kind in "bfc":
            _note_blank_rows(array, {rows.start + row: cell for row, cell in cells.items()})
        file_rows = (array.shards or array.chunks)[0]
        for first in range(rows.start - rows.start % file_rows, rows.stop, file_rows):
            own = range(max(first, rows.start), min(first + file_rows, rows.stop))
            given = {row: cells[row - rows.start] for row in own if row - rows.start in cells}
            if array.shards:
                key = array.metadata.encode_chunk_key((first // file_rows, *[0] * (array.ndim - 1)))
                arrays = {row - first: np.asarray(cell, array.dtype) for row, cell in given.items()}
                places = range(own.start - first, own.stop - first)
                shards.append(self._lock, self._path / array.path / key, places, arrays, self.rows - first)
            elif given or file_rows > 1:  # A row that has a file to itself is missing if the file is.
                block = np.full((len(own), *array.shape[1:]), array.fill_value, array.dtype)
                for row, cell in given.items():
                    block[row - own.start, ...] = cell
                array[own.start : own.stop] = block


def _note_blank_rows(array: _Array, cells: Mapping[int, Any]) -> None:
    """Nothing else would tell a reader which of a field's variables has such a row's value."""
    blank = [row for row, cell in cells.items() if (~cell if array.dtype == bool else np.isnan(cell)).all()]
    if blank:
        spans: Any = array.attrs.get(BLANK_ROWS, [])
        for row in blank:
            start = spans[-1][0] if spans and spans[-1][1] == row else row
            spans = [*(spans if start == row else spans[:-1]), [start, row + 1]]
        array.attrs[BLANK_ROWS] = spans


def _dims(array: _Array) -> list[str]:
    assert array.metadata.zarr_format == 3
    return [str(dim) for dim in array.metadata.dimension_names or ()]


def _axis(coords: _Array) -> ColumnAxis:
    units = coords.attrs.get("units", coords.attrs.get(storage.TIME_UNITS))
    return ColumnAxis(coords.shape[0], tuple(np.asarray(coords[:]).tolist()), str(units) if units else None)
