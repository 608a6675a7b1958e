"""One analysis' results as a Zarr group that only grows, with a row for each result.

Nothing is ever removed from it. A recorder that starts again overwrites whatever lies beyond the last commit.
"""

import hashlib
import json
import logging
from collections.abc import Mapping, Sequence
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
from tailrace.protocol.arrays.labels import Labels
from tailrace.protocol.state.schemas import ResultSchema
from tailrace.recording import manifest, schemas, shards, stores
from tailrace.recording.manifest import DEFINITION, ITEMS, MISSED, ORDER, ROW, SUPERSEDED, RecordedRun
from tailrace.recording.stores import Commit

logger = logging.getLogger("tailrace")

CHUNK_ROWS = 1024
CHUNK_BYTES = 1 << 20
"""An append writes the last chunk again, so a chunk is small."""
SHARDED_ROW_BYTES = 8 << 10
"""Rows larger than this are appended to shards, since too few of them would fit in a chunk's file."""
MOST_FORMS = 16
"""A field gets a variable for each shape, type and set of coordinates that it takes, up to this many."""
REDEFINED = "the analysis has another definition than in the rows before"

_TEXT = np.dtypes.StringDType()
_LABEL_TYPES: dict[str, Any] = {
    name: _TEXT if kind is np.str_ else kind for name, kind in ROW_LABELS.items()
} | {
    SUPERSEDED: bool,
    DEFINITION: _TEXT,
}
_RESERVED = {ROW, *_LABEL_TYPES}
_Array: TypeAlias = "zarr.Array[Any]"


class _FencedStore(WrapperStore[LocalStore]):
    """Makes Zarr's changes through the directory's lock."""

    def __init__(self, lock: storage.WriterLock, path: Path) -> None:
        super().__init__(LocalStore(path))
        self._lock, self._path = lock, path

    async def set(self, key: str, value: Buffer) -> None:
        for folder in reversed(Path(key).parents[:-1]):  # A store that is gone is not made again.
            (self._path / folder).mkdir(exist_ok=True)
        self._lock.replace_file(self._path / key, value.to_bytes())

    async def set_if_not_exists(self, key: str, value: Buffer) -> None:
        if not storage.exists(self._path / key):
            await self.set(key, value)

    async def delete(self, key: str) -> None:
        self._lock.remove(self._path / key)

    async def delete_dir(self, prefix: str) -> None:
        await self.delete(prefix)


class Archive:
    def __init__(self, lock: storage.WriterLock, path: Path) -> None:
        self._lock, self._path, self._store = lock, path, _FencedStore(lock, path)
        self._attributes, self._members = commit = stores.read_commit(path)
        keys = commit.keys_by_name()
        self._arrays = {name: zarr.open_array(self._store, path=key, mode="r+") for name, key in keys.items()}
        self.rows: int = self._members[keys["step"]]["shape"][0] if keys else 0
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
        self._left_out: set[str] = set()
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
        return cls(lock, draft.rename(path))

    def note_schema(self, schema: ResultSchema) -> None:
        schemas.note(self._lock, self._path, self.rows, schema)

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

    def append(self, results: Sequence[Result], labels: Mapping[str, Labels], definition: str) -> None:
        cells = {name: dict(enumerate(column)) for name, column in row_labels(results).items()}
        cells[DEFINITION] = {row: definition for row, result in enumerate(results) if result.status != MISSED}
        for row, result in enumerate(results):
            if result.status == "ok" and self._last_definition() != definition:
                if self._definition and definition:
                    cells["reason"][row] = "; ".join(filter(None, [REDEFINED, result.reason]))
                self._definition = definition
            fields = list(fields_of(result.value, labels))
            for field in fields:
                value = _storable(field.value)
                if name := self._variable(field._replace(value=value), fields):
                    cells.setdefault(name, {})[row] = value
                else:
                    cells["reason"][row] = self._leave_out(field.name)
        for name, array in self._along_rows().items():
            self._extend(array, range(self.rows, self.rows + len(results)), cells.get(name, {}))
        self._commit()
        self.rows += len(results)
        if missed := [each for each in results if each.status == MISSED]:
            first, last = missed[0], missed[-1]
            message = "%s: %d steps from %d to %d are recorded as missed: %s"
            logger.warning(message, self._path, len(missed), first.step, last.step, first.reason)

    def _last_definition(self) -> str:
        if self._definition is None:
            with_value = self._read(DEFINITION)[~self._read(SUPERSEDED) & (self._read("status") == "ok")]
            self._definition = str(with_value[-1]) if len(with_value) else ""
        return self._definition

    def _commit(self) -> None:
        for array in self._arrays.values():
            self._members[array.path] = json.loads((self._path / array.path / stores.METADATA).read_bytes())
        labels = " ".join(self._arrays[name].path for name in _LABEL_TYPES)
        attributes = self._attributes | {"tailrace_format": manifest.FORMAT, "coordinates": labels}
        stores.write_commit(self._lock, self._path, Commit(attributes, self._members))

    def _along_rows(self) -> dict[str, _Array]:
        return {name: array for name, array in self._arrays.items() if _dims(array)[0] == ROW}

    def _read(self, name: str, start: int = 0) -> NDArray[Any]:
        return np.asarray(self._arrays[name][start : self.rows])

    def _variable(self, field: ValueField, siblings: list[ValueField]) -> str | None:
        """The name of the variable that can hold the field without loss. It is made if there is none."""
        form = hashlib.sha256(msgspec.msgpack.encode((field.value.shape, field.labels))).hexdigest()[:16]
        # Format 1 gave these names a prefix too, and its variables are continued.
        is_reserved = field.name in (*_RESERVED, stores.METADATA) or field.name.startswith((".", "__"))
        base = f"value.{field.name}" if is_reserved else field.name
        for name in [base, *(f"{base}#{number}" for number in range(2, MOST_FORMS + 1))]:
            array = self._arrays.get(name)
            if array is None and name not in self._axes.known:
                self._add_variable(name, field, form, siblings)
                return name
            if array is not None and array.attrs.get("tailrace_form") == form and _holds(array, field.value):
                return name
        return None

    def _add_variable(self, name: str, field: ValueField, form: str, siblings: list[ValueField]) -> None:
        value, labels = field.value, field.labels
        names = [each.name for each in siblings]
        reserved = {name, *_RESERVED, *self._along_rows(), *names}
        dims = self._axes.name(name, value.shape, labels, reserved)
        for dim in dims:
            if (axis := self._axes.known[dim]).coords and dim not in self._arrays:
                data = _storable(axis.coords)
                self._add_array(dim, [dim], axis.attrs, data=data)
        attributes: dict[str, Any] = {"tailrace_form": form}
        if place := names.index(field.name):
            attributes[ORDER] = place
        if isinstance(given := siblings[place].value, tuple):
            attributes[ITEMS] = list(map(str, getattr(given, "_fields", range(len(given)))))
        if labels and labels.units:
            attributes["units"] = labels.units
        if value.dtype.kind in "iu":  # xarray then shows a missing integer as NaN.
            attributes["_FillValue"] = _missing(value.dtype)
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
        if row_bytes > SHARDED_ROW_BYTES and dtype != _TEXT and all(shape):
            layout = shards.layout(cell)
        options = {"shape": (self.rows, *shape), "dtype": dtype, "fill_value": _missing(dtype)}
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

    def _extend(self, array: _Array, rows: range, cells: Mapping[int, Any]) -> None:
        """Adds these rows. `cells` counts from the first, and a row without a cell is missing."""
        array.resize((rows.stop, *array.shape[1:]))
        file_rows = (array.shards or array.chunks)[0]
        for first in range(rows.start - rows.start % file_rows, rows.stop, file_rows):
            own = range(max(first, rows.start), min(first + file_rows, rows.stop))
            given = {row: cells[row - rows.start] for row in own if row - rows.start in cells}
            if array.shards:
                key = array.metadata.encode_chunk_key((first // file_rows, *[0] * (array.ndim - 1)))
                values = {row - first: np.asarray(cell, array.dtype) for row, cell in given.items()}
                places = range(own.start - first, own.stop - first)
                shards.append(self._lock, self._path / array.path / key, places, values)
            elif given or file_rows > 1:  # A row that has a file to itself is missing if the file is.
                block = np.full((len(own), *array.shape[1:]), array.fill_value, array.dtype)
                for row, cell in given.items():
                    block[row - own.start, ...] = cell
                array[own.start : own.stop] = block

    def _leave_out(self, field: str) -> str:
        reason = (
            f"{field!r} is not recorded, as it has had over {MOST_FORMS} shapes or types: give it one shape"
        )
        if field not in self._left_out:
            self._left_out.add(field)
            logger.warning("%s: %s", self._path, reason)
        return reason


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
