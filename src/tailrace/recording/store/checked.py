"""Reads a store against its checksums, so that no damaged or missing cell passes for a value.

Opening a store checks its labels, its axes and each variable's last cells, which a copy lacks if it was taken
during a run. The cells that are found damaged then read as missing. Any other raises when it is read.
"""

import logging
from collections.abc import Iterator
from contextlib import suppress
from math import prod
from pathlib import Path
from typing import Any, TypeAlias

import numpy as np
import zarr
from numpy.typing import NDArray
from zarr.abc.store import Store
from zarr.storage import LocalStore, StorePath

from tailrace.formats import recordings
from tailrace.formats.versioned import DamagedError
from tailrace.recording import stores
from tailrace.recording.manifest import CHECKSUM, DAMAGED_ROWS, MISSED, ROW, SUPERSEDED
from tailrace.recording.store import checksums, shards

logger = logging.getLogger("tailrace")

BATCH_BYTES = 32 << 20
"""Whole rows are read in order to check them, and about this much of them at a time."""
Array: TypeAlias = "zarr.Array[Any]"
Rows: TypeAlias = NDArray[np.intp]
"""Numbers of rows, in ascending order. One may come more than once."""


def open_array(store: Store, key: str, metadata: dict[str, Any]) -> Array:
    """The array as a commit describes it. It writes every chunk, so that each cell comes back bit for bit."""
    return zarr.Array.from_dict(StorePath(store, key), metadata).with_config({"write_empty_chunks": True})


def dims_of(array: Array) -> list[str]:
    assert array.metadata.zarr_format == 3
    return [str(dim) for dim in array.metadata.dimension_names or ()]


def file_of(store: Path, array: Array, row: int) -> Path:
    place = (row // (array.shards or array.chunks)[0], *[0] * (array.ndim - 1))
    return store / array.path / array.metadata.encode_chunk_key(place)


def load(store: Path, array: Array, rows: Rows) -> tuple[NDArray[Any], NDArray[np.bool_]]:
    """Returns the cells of these rows, unchecked, and which of them cannot be decoded. Those are blank."""
    is_broken = np.zeros(len(rows), bool)
    for number in np.unique(rows // array.shards[0]) if array.shards else ():
        assert array.shards
        first = int(number) * array.shards[0]
        is_broken |= np.isin(rows - first, shards.cut_off(file_of(store, array, first), array.shards[0]))
    if len(rows) and not is_broken.any():
        with suppress(RuntimeError, ValueError):  # Zarr's decoders have no error of their own.
            return _select(array, rows), is_broken
    block, chunks = (
        np.full((len(rows), *array.shape[1:]), array.fill_value, array.dtype),
        rows // array.chunks[0],
    )
    for chunk in np.unique(chunks[~is_broken]):
        own = slice(*np.searchsorted(chunks, [chunk, chunk + 1]))
        try:
            block[own] = _select(array, rows[own])
        except (RuntimeError, ValueError):
            is_broken[own] = True
    return block, is_broken


def _select(array: Array, rows: Rows) -> NDArray[Any]:
    """Zarr reads a slice several times faster than a list."""
    is_slice = (np.diff(rows) == 1).all()
    return np.asarray(array[int(rows[0]) : int(rows[-1]) + 1] if is_slice else array.oindex[rows])


class CheckedStore:
    def __init__(self, path: Path) -> None:
        """Raises ValueError if the store's description is damaged."""
        self.path, self.commit = path, stores.read_commit(path)
        store = LocalStore(path, read_only=True)
        self.arrays = {
            name: open_array(store, key, self.commit.members[key])
            for name, key in self.commit.keys_by_name().items()
        }
        self.rows: int = self.arrays["step"].shape[0] if self.arrays else 0
        self.damage: dict[str, dict[int, Path]] = {}
        """By variable and row: the file that should have had the cell, or its checksum."""
        self.labels: dict[str, NDArray[Any]] = {}
        self.axes: dict[str, NDArray[Any]] = {}
        """The coordinates of each axis, unless they are damaged."""
        if self.arrays:
            self._check_labels()
        for name, array in self.arrays.items():
            if dims_of(array)[0] != ROW:
                self._check_axis(name, array)
            elif name not in (*self.labels, SUPERSEDED):
                self._check_noted_rows(name)
                self._check_last_rows(name)

    def read(self, name: str, rows: Rows) -> Iterator[NDArray[Any]]:
        """Yields a variable's cells in batches. Raises DamagedError for damage that was not known so far."""
        for batch in self._batches(name, rows):
            block, is_damaged = self._checked(name, batch, *load(self.path, self.arrays[name], batch))
            if new := [row for row in batch[is_damaged].tolist() if row not in self.damage.get(name, ())]:
                file, steps = file_of(self.path, self.arrays[name], new[0]), self.labels["step"][new]
                raise DamagedError(
                    f"{file} is damaged or missing, so {name!r} cannot be read at {len(new)} steps from "
                    f"{steps.min()} to {steps.max()}: restore it, or select other steps"
                )
            yield block

    def check(self, name: str, rows: Rows) -> None:
        """Adds the damage in these rows of a variable to `damage`."""
        for batch in self._batches(name, rows):
            _, is_damaged = self._checked(name, batch, *load(self.path, self.arrays[name], batch))
            self._note(name, batch[is_damaged])

    def damaged_rows(self) -> dict[int, Path]:
        """By row: one of the files that lack a part of it."""
        return {row: file for files in self.damage.values() for row, file in files.items()}

    def warn(self) -> None:
        for file in sorted({file for files in self.damage.values() for file in files.values()}):
            logger.warning("%s is damaged, incomplete or missing. The rows that it lacks are not `ok`.", file)

    def _batches(self, name: str, rows: Rows) -> Iterator[Rows]:
        array = self.arrays[name]
        count = 1 + BATCH_BYTES // max(1, prod(array.shape[1:]) * array.dtype.itemsize)
        return (rows[start : start + count] for start in range(0, max(1, len(rows)), count))

    def _checked(
        self, name: str, rows: Rows, block: NDArray[Any], is_broken: NDArray[np.bool_]
    ) -> tuple[NDArray[Any], NDArray[np.bool_]]:
        """Returns the cells that `load` has given, and which of them are damaged. Those are blank."""
        array = self.arrays[name]
        expected = self._checksums[array.path][rows]
        # A `missed` row may be half filled in, so only its step and its run count.
        counts = ~self._is_missed[rows] | (name in ("step", "run"))
        is_checked = self._has_checksums[rows] & counts
        is_blank = is_checked & (expected == checksums.NO_CELL)
        is_damaged = counts & ~is_blank & (is_broken | (is_checked & (checksums.of_rows(block) != expected)))
        block[is_damaged | is_blank] = array.fill_value
        return block, is_damaged

    def _note(self, name: str, rows: Rows) -> None:
        for row in rows.tolist():
            self.damage.setdefault(name, {})[row] = file_of(self.path, self.arrays[name], row)

    def _check_labels(self) -> None:
        rows, keys = np.arange(self.rows), str(self.commit.attributes["coordinates"]).split()
        names = [name for name, array in self.arrays.items() if array.path in keys and name != SUPERSEDED]
        # A recorder that fills a row in writes its status last, so that is read first.
        loaded = {
            name: load(self.path, self.arrays[name], rows) for name in dict.fromkeys(["status", *names])
        }
        self._is_missed = loaded["status"][0] == MISSED
        self._checksums = checksums.read(self.path, self.rows)
        self._unchecked_rows = recordings.unchecked_rows(self.commit.attributes, self.rows)
        needs_checksums = rows >= self._unchecked_rows
        self._has_checksums = needs_checksums & (self._checksums["step"] != checksums.NO_CELL)
        for row in rows[needs_checksums & ~self._has_checksums].tolist():
            self.damage.setdefault("step", {})[row] = checksums.page_path(self.path, row)
        for name, (block, is_broken) in loaded.items():
            self.labels[name], is_damaged = self._checked(name, rows, block, is_broken)
            if name in ("step", "run", "status"):  # Every row has these, which shows even without checksums.
                is_damaged |= block == self.arrays[name].fill_value
            self._note(name, rows[is_damaged])
            self._check_noted_rows(name)

    def _check_axis(self, name: str, array: Array) -> None:
        coords, is_broken = load(self.path, array, np.arange(array.shape[0]))
        if is_broken.any() or array.attrs.get(CHECKSUM) not in (None, axis_checksum(coords)):
            logger.warning("%s is damaged, so that axis has no coordinates.", self.path / array.path)
        else:
            self.axes[name] = coords

    def _check_noted_rows(self, name: str) -> None:
        """A recorder has found these damaged. They may have been restored since."""
        for start, stop in self.commit.attributes.get(DAMAGED_ROWS, {}).get(self.arrays[name].path, ()):
            self._check_without_checksums(name, np.arange(start, min(stop, self._unchecked_rows)))
            self.check(name, np.arange(max(start, self._unchecked_rows), stop))

    def _check_without_checksums(self, name: str, rows: Rows) -> None:
        """A chunk is restored if it decodes, unless it is blank and may be gone or have been made anew."""
        array = self.arrays[name]
        chunks = rows // array.chunks[0]
        for own in (rows[chunks == chunk] for chunk in np.unique(chunks)):
            block, is_broken = load(self.path, array, own)
            blank = np.full(block.shape, array.fill_value, block.dtype)
            file = file_of(self.path, array, int(own[0]))
            may_be_new = self.rows > self._unchecked_rows and file == file_of(
                self.path, array, self._unchecked_rows
            )
            is_blank = (checksums.of_rows(block) == checksums.of_rows(blank)).all()
            self._note(name, own if is_blank and (may_be_new or not file.exists()) else own[is_broken])

    def _check_last_rows(self, name: str) -> None:
        """Goes back from the variable's last cell until it meets one that is whole."""
        array = self.arrays[name]
        may_have_cell = self._checksums[array.path] != checksums.NO_CELL
        may_have_cell[: self._unchecked_rows] = True
        rows = np.flatnonzero(may_have_cell & ~self._is_missed)
        while len(rows):
            rows, last = rows[: -array.chunks[0]], rows[-array.chunks[0] :]
            self.check(name, last)
            if last[0] not in self.damage.get(name, ()):
                return


def axis_checksum(coords: NDArray[Any]) -> str:
    return f"{checksums.of_rows(coords[np.newaxis])[0]:016x}"
