"""One analysis' results as a Zarr group that only grows, with a row for each result.

Nothing is ever removed from it. A recorder that starts again overwrites whatever lies beyond the last commit.
The only committed rows that change are `missed` ones, which are filled in if their results come after all.
A damaged row stays as it is, and its step counts as not recorded.
"""

import hashlib
import json
import logging
from collections.abc import Container, Iterable, Mapping, Sequence
from functools import lru_cache
from itertools import takewhile
from math import prod
from pathlib import Path
from typing import Any

import msgspec
import numpy as np
import zarr
from numpy.typing import NDArray
from zarr.abc.buffer import Buffer
from zarr.codecs import ZstdCodec
from zarr.storage import LocalStore, WrapperStore

from tailrace import storage
from tailrace.client import Result
from tailrace.client.columns import (
    ROW_LABELS,
    Axes,
    ColumnAxis,
    ValueField,
    fields_of,
    fixed_attribute,
    row_labels,
    shift_of,
)
from tailrace.formats import recordings
from tailrace.formats.versioned import DamagedError
from tailrace.protocol.arrays import shifts
from tailrace.protocol.arrays.labels import Labels
from tailrace.protocol.state import shown
from tailrace.protocol.state.schemas import ResultSchema
from tailrace.recording import manifest, schemas, stores, values
from tailrace.recording.manifest import (
    BLANK_ROWS,
    CHECKSUM,
    DAMAGED_ROWS,
    DEFINITION,
    ITEMS,
    LARGE,
    MISSED,
    ORDER,
    REDEFINED,
    ROW,
    SHIFT,
    SUPERSEDED,
    RecordedRun,
)
from tailrace.recording.store import checked, checksums, chunks, shards
from tailrace.recording.store.checked import Array, CheckedStore, dims_of
from tailrace.recording.store.steps import RecordedSteps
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

_ANY_FORM = "text"
_LABEL_TYPES: dict[str, Any] = {
    name: TEXT if kind is np.str_ else kind for name, kind in ROW_LABELS.items()
} | {
    SUPERSEDED: bool,
    DEFINITION: TEXT,
}
_RESERVED = {ROW, *_LABEL_TYPES}


class _FencedStore(WrapperStore[LocalStore]):
    """Makes Zarr's changes through the directory's lock."""

    def __init__(self, lock: storage.WriterLock, path: Path) -> None:
        super().__init__(LocalStore(path))
        self._lock, self._path = lock, path

    async def set(self, key: str, value: Buffer) -> None:
        self.set_sync(key, value)

    def set_sync(self, key: str, value: Buffer) -> None:
        self.write(Path(key), value.to_bytes())

    def write(self, key: Path, contents: bytes) -> None:
        for folder in reversed(key.parents[:-1]):  # A store that is gone is not made again.
            self._lock.make_folder(self._path / folder)
        self._lock.replace_file(self._path / key, contents)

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
        """Raises DamagedError if the store's description cannot be read."""
        self._lock, self._path, self._store = lock, path, _FencedStore(lock, path)
        found = CheckedStore(path)
        found.warn()
        self._attributes = recordings.upgraded(found.commit.attributes, found.rows)
        self._members = found.commit.members
        keys = found.commit.keys_by_name()
        self._arrays = {
            name: checked.open_array(self._store, key, self._members[key]) for name, key in keys.items()
        }
        self.rows = found.rows
        """How many are committed."""
        self._staged: list[Result] = []
        self._staged_cells: dict[str, dict[int, NDArray[Any]]] = {}
        """The rows that wait for `commit`, and their cells as `_stored_cells` gives them."""
        self._damaged_rows = found.damaged_rows()
        if found.damage:  # Readers look for damage only at the end, and new rows will come after these.
            spans = {keys[name]: _with_rows([], sorted(rows)) for name, rows in found.damage.items()}
            self._attributes[DAMAGED_ROWS] = spans
        lacking = [name for name in _LABEL_TYPES if name not in keys]  # It is new, or very old.
        for name in lacking:
            self._add_rows(name, np.dtype(_LABEL_TYPES[name]), (), [], {})
        if lacking or found.damage:
            self._write_description()
        for file in self._undecodable_chunks(self.rows - 1, self.rows) if self.rows else ():
            stores.set_aside(file)
        self._definition: str | None = None
        """The definition of the last surviving row with a value, once it has been looked up."""
        self._axes = Axes()
        self._schema: ResultSchema | None = None
        self._runs: list[RecordedRun] = []
        self._histories: list[dict[str, int]] = []
        """As `manifest.histories` gives them for those runs."""
        self.steps = RecordedSteps()
        labels = [found.labels[name].tolist() for name in ("run", "step", "status") if self.rows]
        for row, (run, step, status) in enumerate(zip(*labels, strict=True)):
            if row not in self._damaged_rows:
                self._note_row(row, run, step, status)
        for array in self._arrays.values():
            for dim, size in zip(dims_of(array), array.shape, strict=True):
                is_labelled = dim in found.axes
                self._axes.known[dim] = (
                    _axis(self._arrays[dim], found.axes[dim]) if is_labelled else ColumnAxis(size)
                )

    @classmethod
    def create(cls, lock: storage.WriterLock, path: Path, analysis: str) -> "Archive":
        """The store gets its name only once it can be opened."""
        draft = lock.new_draft()
        draft.mkdir(storage.FOLDER_MODE)
        stores.write_commit(lock, draft, Commit({storage.TRUE_NAME: analysis}, {}))
        cls(lock, draft)
        draft.rename(path)
        storage.sync(path.parent)
        return cls(lock, path)

    def is_current(self) -> bool:
        """Whether the store is as this object has left it. A user may have put an older copy in its place."""
        try:
            return bool(stores.read_commit(self._path).members["step"]["shape"] == [self.rows])
        except DamagedError:  # The next commit mends that, unless the whole store is gone.
            return storage.exists(self._path)

    def has_committed(self, results: Iterable[tuple[str, int]]) -> bool:
        """Whether the store on disk has these runs' steps. Another thread may be appending meanwhile."""
        has_all = all(self.steps.has_result(run, step) for run, step in results)
        rows = self.rows  # It grows only after a commit.
        return has_all and bool(stores.read_commit(self._path).members["step"]["shape"][0] >= rows)

    def note_schema(self, schema: ResultSchema) -> None:
        if schema != self._schema:
            schemas.note(self._lock, self._path, self.rows + len(self._staged), schema)
            self._schema = schema

    def supersede(self, runs: list[RecordedRun]) -> None:
        """Flags each row that a later run has gone back over, and does the same for the rows to come."""
        if runs == self._runs:
            return
        histories = _histories_of(tuple(runs))
        if self._shows_the_same_rows(histories):
            self._runs, self._histories = runs, histories
            return
        self.commit()
        flags = manifest.places_of(histories, self._read("run"), self._read("step")) < 0
        flags[list(self._damaged_rows)] = True  # That hides them from readers who check nothing.
        stored, is_broken = checked.load(self._path, self._arrays[SUPERSEDED], np.arange(self.rows))
        if (is_broken | (flags != stored)).any():
            self._arrays[SUPERSEDED][: self.rows] = flags
            self._lock.sync()
        self._runs, self._histories, self._definition = runs, histories, None

    def _shows_the_same_rows(self, histories: list[dict[str, int]]) -> bool:
        """Whether the histories have changed only beyond the rows, as they do with each new leg."""
        return 0 < len(histories) == len(self._histories) and all(
            (last := self.steps.last(run)) is None or last < min(old.get(run, 0), new.get(run, 0))
            for old, new in zip(self._histories, histories, strict=True)
            for run, _ in old.items() ^ new.items()
        )

    def is_open_for(self, run: str) -> bool:
        """Whether no later run has a row, so that the rows of this one can be appended in order."""
        later = takewhile(lambda other: other.id != run, reversed(self._runs))
        return all(self.steps.last(other.id) is None for other in later)

    def append(self, results: Sequence[Result], labels: Mapping[str, Labels], definition: str) -> None:
        """Adds rows, which reach the disk with the next `commit`."""
        first = self.rows + len(self._staged)
        rows = range(first, first + len(results))
        for key, cells in self._stored_cells(rows, self._cells(results, labels, definition)).items():
            self._staged_cells.setdefault(key, {}).update(cells)
        self._staged += results
        for row, result in zip(rows, results, strict=True):
            self._note_row(row, result.run, result.step, result.status)

    def commit(self) -> None:
        """Writes the appended rows. That takes about as long for a thousand small ones as for one."""
        results, cells = self._staged, self._staged_cells
        if not results:
            return
        rows = range(self.rows, self.rows + len(results))
        for name in self._along_rows():
            array = self._grow(name, rows.stop)
            self._write(array, rows, cells.get(array.path, {}))
        self._write_checksums(rows, cells)
        self._write_description()
        self.rows, self._staged, self._staged_cells = rows.stop, [], {}
        if missed := [result for result in results if result.status == MISSED]:
            first, last = missed[0], missed[-1]
            message = "%s: %d steps from %d to %d are recorded as missed: %s"
            logger.warning(message, self._path, len(missed), first.step, last.step, first.reason)

    def _grow(self, name: str, rows: int) -> Array:
        """Does what Zarr's `resize` does, without a trip through its event loop."""
        old = self._arrays[name]
        described = _described(old) | {"shape": [rows, *old.shape[1:]]}
        self._store.write(Path(old.path, stores.METADATA), json.dumps(described).encode())
        array = self._arrays[name] = checked.open_array(self._store, old.path, described)
        return array

    def add_late(self, results: Sequence[Result], labels: Mapping[str, Labels], definition: str) -> None:
        """Records results that later ones have overtaken, unless they are recorded already.

        Each fills in its `missed` row, or else gets a new row at the end.
        """
        by_row, others = {}, []
        for result in results:
            row = self.steps.missed_rows.get((result.run, result.step))
            if row is not None and result.status != MISSED:
                by_row[row] = result
            elif not self.steps.has_row(result.run, result.step):
                others.append(result)
        if not (by_row or others):
            return
        self.commit()
        self._definition = definition  # No late row is the first of another definition.
        for start, stop in _with_rows([], sorted(by_row)):
            own = [by_row[row] for row in range(start, stop)]
            if self._undecodable_chunks(start, stop):
                others += own
            else:
                self._fill_in(range(start, stop), own, labels, definition)
        if others:
            self.append(others, labels, definition)
            self.commit()
        self._definition = None

    def _fill_in(
        self, rows: range, results: Sequence[Result], labels: Mapping[str, Labels], definition: str
    ) -> None:
        """The status is written last, since readers check nothing else of a row that is `missed`."""
        cells, status = (
            self._stored_cells(rows, self._cells(results, labels, definition)),
            self._arrays["status"],
        )
        for array in self._along_rows().values():
            if array.path in cells and array is not status:
                self._write(array, rows, cells[array.path])
        self._write_checksums(rows, cells)
        self._write_description()
        self._write(status, rows, cells[status.path])
        self._lock.sync()
        for result in results:
            del self.steps.missed_rows[result.run, result.step]
            self.steps.note_status(result.run, result.step, result.status)

    def _undecodable_chunks(self, start: int, stop: int) -> set[Path]:
        """The files with these rows that Zarr would fail to add to. A shard's other rows are never read."""
        rows, files = np.arange(start, stop), set()
        for array in (array for array in self._along_rows().values() if not array.shards):
            _, is_broken = checked.load(self._path, array, rows)
            files |= {checked.file_of(self._path, array, row) for row in rows[is_broken].tolist()}
        return files

    def _note_row(self, row: int, run: str, step: int, status: str) -> None:
        if status != MISSED:
            self.steps.missed_rows.pop((run, step), None)
        elif not self.steps.has_result(run, step):
            self.steps.missed_rows[run, step] = row
        self.steps.add(run, step)
        self.steps.note_status(run, step, status)

    def _stored_cells(
        self, rows: range, cells: dict[str, dict[int, Any]]
    ) -> dict[str, dict[int, NDArray[Any]]]:
        """What `_cells` gives, by an array's key and by row, and in that array's type."""
        return {
            array.path: {rows[place]: np.asarray(cell, array.dtype) for place, cell in cells[name].items()}
            for name, array in self._arrays.items()
            if name in cells
        }

    def _write_checksums(self, rows: range, cells: dict[str, dict[int, NDArray[Any]]]) -> None:
        lasting = {key: own for key, own in cells.items() if key != SUPERSEDED}
        checksums.write(self._lock, self._path, rows, lasting)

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
            row: shown.place_of(self._histories, result.run, result.step) < 0
            for row, result in enumerate(results)
        }
        for axis in sorted(set(self._shifts_variables()).union(*(result.shift for result in results))):
            cells[self._shifts_variable(axis)] = dict(enumerate(shift_of(result, axis) for result in results))
        for row, result in enumerate(results):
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
            # The window had not moved in the rows that are already there.
            self._add_rows(name, np.dtype(np.float64), (), [], {SHIFT: axis}, fill_value=0.0)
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
            rows = np.flatnonzero(~self._read(SUPERSEDED) & (self._read("status") == "ok"))
            steps = self._read("step")[rows]
            places = manifest.places_of(self._histories, self._read("run")[rows], steps)
            last = rows[np.lexsort((steps, places))[-1:]]
            self._definition = "".join(checked.load(self._path, self._arrays[DEFINITION], last)[0].tolist())
        return self._definition

    def _write_description(self) -> None:
        for array in self._arrays.values():
            self._members[array.path] = _described(array)
        labels = " ".join(
            self._arrays[name].path for name in (*_LABEL_TYPES, *self._shifts_variables().values())
        )
        attributes = self._attributes | {"coordinates": labels}
        stores.write_commit(self._lock, self._path, Commit(attributes, self._members))

    def _along_rows(self) -> dict[str, Array]:
        return {name: array for name, array in self._arrays.items() if dims_of(array)[0] == ROW}

    def _read(self, name: str) -> NDArray[Any]:
        return checked.load(self._path, self._arrays[name], np.arange(self.rows))[0]

    def _variable(self, field: ValueField, siblings: list[ValueField], taken: Container[str]) -> str:
        """The name of the variable that can hold the field without loss. It is made if there is none."""
        form = _form_of(field)
        # The oldest stores gave these names a prefix too, and their variables are continued.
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
                about = storage.unit_attributes(axis.units) | {CHECKSUM: checked.axis_checksum(data)}
                self._add_array(dim, [dim], about, data=data)
        attributes: dict[str, Any] = {"tailrace_form": form, **fixed_attribute(dims, labels)}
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
        **given: Any,
    ) -> None:
        cell = [max(1, size) for size in shape]
        row_bytes = prod(cell) * dtype.itemsize
        layout: dict[str, Any] = {"chunks": (min(CHUNK_ROWS, max(1, CHUNK_BYTES // row_bytes)), *cell)}
        if attributes.get("tailrace_form") == _ANY_FORM:  # Such a text may be as large as any array.
            layout = {"chunks": (1,)}
        elif row_bytes > SHARDED_ROW_BYTES and dtype != TEXT and all(shape):
            layout = shards.layout(cell)
        options = {"shape": (self.rows, *shape), "dtype": dtype, "fill_value": missing(dtype)} | given
        self._add_array(name, [ROW, *dims], attributes, **options, **layout)

    def _add_array(self, name: str, dims: list[str], attributes: dict[str, Any], **options: Any) -> None:
        key = storage.file_name(name)
        while key in self._members or any(array.path == key for array in self._arrays.values()):
            key += "_"
        options.setdefault("compressors", ZstdCodec(checksum=True))
        self._arrays[name] = zarr.create_array(
            self._store,
            name=key,
            dimension_names=dims,
            attributes=attributes | {storage.TRUE_NAME: name},
            chunk_key_encoding={"name": "default", "separator": "."},  # A slash costs a folder for each axis.
            overwrite=True,
            config={"write_empty_chunks": True},
            **options,
        )

    def _write(self, array: Array, rows: range, cells: Mapping[int, NDArray[Any]]) -> None:
        """Sets these rows. One without a cell is missing."""
        if "#" in str(array.attrs.get(storage.TRUE_NAME)) and array.dtype.kind in "bfc":
            _note_blank_rows(array, cells)
        file_rows = (array.shards or array.chunks)[0]
        for first in range(rows.start - rows.start % file_rows, rows.stop, file_rows):
            own = range(max(first, rows.start), min(first + file_rows, rows.stop))
            given = {row - first: cells[row] for row in own if row in cells}
            file, places = (
                checked.file_of(self._path, array, first),
                range(own.start - first, own.stop - first),
            )
            if array.shards:
                shards.append(self._lock, file, places, given, self.rows - first)
            elif (given or file_rows > 1) and all(array.shape[1:]):
                self._store.write(file.relative_to(self._path), chunks.with_rows(array, file, places, given))
            else:  # A row that has a file to itself is missing if the file is.
                self._lock.remove(file)


def _described(array: Array) -> dict[str, Any]:
    """Its metadata, as a reader of the JSON gets it."""
    return dict(json.loads(json.dumps(array.metadata.to_dict())))


@lru_cache(maxsize=1)
def _histories_of(runs: tuple[RecordedRun, ...]) -> list[dict[str, int]]:
    """All stores of a recording share the answer."""
    return list(manifest.histories(runs).values())


def _note_blank_rows(array: Array, cells: Mapping[int, Any]) -> None:
    """Nothing else would tell a reader which of a field's variables has such a row's value."""
    blank = [row for row, cell in cells.items() if (~cell if array.dtype == bool else np.isnan(cell)).all()]
    if blank:
        spans: Any = array.attrs.get(BLANK_ROWS, [])
        array.attrs[BLANK_ROWS] = _with_rows(spans, blank)


def _with_rows(spans: list[list[int]], rows: Iterable[int]) -> list[list[int]]:
    """Adds rows to a list of ranges, each of which is a start and a stop."""
    spans = list(spans)
    for row in rows:
        start = spans.pop()[0] if spans and spans[-1][1] == row else row
        spans.append([start, row + 1])
    return spans


def _form_of(field: ValueField) -> str:
    """A digest of its shape and labels. Stores hold it, so every release must make it in the same way."""
    names = "dims", "coords", "units", "coord_units"
    labels = field.labels and {name: getattr(field.labels, name) for name in names}
    return hashlib.sha256(msgspec.msgpack.encode((field.value.shape, labels))).hexdigest()[:16]


def _axis(array: Array, coords: NDArray[Any]) -> ColumnAxis:
    units = array.attrs.get("units", array.attrs.get(storage.TIME_UNITS))
    return ColumnAxis(len(coords), tuple(coords.tolist()), str(units) if units else None)
