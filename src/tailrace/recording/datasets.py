"""One store as an xarray dataset, in the latest format and under the names that the analyst gave."""

import logging
from collections.abc import Mapping, Sequence
from functools import partial
from typing import Any

import numpy as np
import xarray as xr
from numpy.typing import NDArray
from xarray.backends import InMemoryDataStore

from tailrace import storage
from tailrace.formats.recordings import UNCHECKED_ROWS
from tailrace.recording import gaps, manifest
from tailrace.recording.manifest import (
    CHECKSUM,
    DAMAGED_ROWS,
    DEFINITION,
    LARGE,
    MISSED,
    ROW,
    SIMULATION,
    SUPERSEDED,
    RecordedRun,
)
from tailrace.recording.store.checked import Array, CheckedStore, dims_of, load
from tailrace.recording.store.lazy import lazy_array
from tailrace.recording.values import TEXT, has_large_integers, missing

logger = logging.getLogger("tailrace")

SMALL_BYTES = 1 << 20
"""A variable of up to this size is checked whole as its store is opened."""


def _read_checked(store: CheckedStore, name: str, key: tuple[Any, ...]) -> NDArray[Any]:
    """Reads and checks the rows of a variable that the key selects."""
    count = store.arrays[name].shape[0]
    rows = np.arange(*key[0].indices(count)) if isinstance(key[0], slice) else np.asarray(key[0])
    blocks = []
    for block in store.read(name, np.atleast_1d(rows)):
        selected = block
        for axis in reversed(range(1, len(key))):
            selected = selected[(slice(None),) * axis + (key[axis],)]
        blocks.append(selected.copy() if selected.size < block.size else selected)
    return np.concatenate(blocks) if rows.ndim else blocks[0][0, ...]


def dataset_of(
    store: CheckedStore,
    runs: Sequence[RecordedRun],
    histories: Mapping[str, Mapping[str, int]],
    gaps_as_nan: bool,
) -> xr.Dataset:
    """All of its rows. One that is known to be damaged is `missed`, and its `reason` names the file.

    The rows that are in none of the `histories` are superseded.
    """
    for name, array in store.arrays.items():
        if dims_of(array)[0] == ROW and name not in (*store.labels, SUPERSEDED) and _is_read_at_once(array):
            store.check(name, np.arange(store.rows))
    store.warn()
    loaded = store.axes | _labels(store, runs, histories)
    stored = {}
    for name, array in store.arrays.items():
        if name in loaded or dims_of(array)[0] == ROW:
            cells = loaded.get(
                name, lazy_array(partial(_read_checked, store, name), array.shape, array.dtype)
            )
            # Without `fastpath`, xarray imports Dask to see whether these are its arrays.
            stored[name] = xr.Variable(dims_of(array), cells, _shown(dict(array.attrs)), fastpath=True)
            stored[name].encoding["preferred_chunks"] = dict(zip(dims_of(array), array.chunks, strict=True))
    for name, unknown in {"since": np.array(np.nan), DEFINITION: np.array("", TEXT)}.items():
        if name not in stored:  # The oldest stores lack these.
            loaded[name] = np.repeat(unknown, store.rows)
            stored[name] = xr.Variable([ROW], loaded[name], fastpath=True)
    if len(histories) > 1 and SIMULATION not in stored:
        places = manifest.places_of(histories.values(), loaded["run"], loaded["step"])
        own = {run.id: run.simulation or "" for run in runs}
        names = np.array([own.get(run, "") for run in loaded["run"].tolist()], TEXT)
        loaded[SIMULATION] = np.where(places < 0, names, np.array([*histories], TEXT)[places])
        stored[SIMULATION] = xr.Variable([ROW], loaded[SIMULATION], fastpath=True)
    data = xr.open_dataset(
        InMemoryDataStore(stored, _shown(store.commit.attributes)),  # type: ignore[no-untyped-call]
        engine="store",
        decode_times=False,
        decode_timedelta=False,
        mask_and_scale=gaps_as_nan,
    ).set_coords(list(loaded))
    if gaps_as_nan:
        data.update(_exact_values(data, store))
    return data


def _is_read_at_once(array: Array) -> bool:
    is_few_flags = array.dtype == bool and array.size <= gaps.MOST_READ_AT_ONCE
    is_small = array.nbytes <= SMALL_BYTES and (array.dtype != TEXT or array.chunks[0] > 1)
    return is_few_flags or is_small or _may_be_rounded(array)


def _may_be_rounded(array: Array) -> bool:
    return LARGE in array.attrs or (array.ndim == 1 and array.dtype.kind in "iu")


def _shown(attributes: dict[str, Any]) -> dict[str, Any]:
    """The attributes of an array or a store, without those that only serve to read it."""
    hidden = (storage.TRUE_NAME, CHECKSUM, UNCHECKED_ROWS, DAMAGED_ROWS, "coordinates")
    return {
        "units" if name == storage.TIME_UNITS else name: value
        for name, value in attributes.items()
        if name not in hidden
    }


def _labels(
    store: CheckedStore, runs: Sequence[RecordedRun], histories: Mapping[str, Mapping[str, int]]
) -> dict[str, NDArray[Any]]:
    """The list of runs decides which rows are superseded. The stored flags count only if they are newer."""
    labels, damaged = dict(store.labels), store.damaged_rows()
    worth = np.where(labels["status"] == MISSED, 0, 2)
    for row, file in damaged.items():
        labels["status"][row], worth[row] = MISSED, 1
        labels["reason"][row] = f"{file.relative_to(store.path.parent)} is damaged, incomplete or missing"
    places = manifest.places_of(histories.values(), labels["run"], labels["step"])
    flags = places < 0
    if set(labels["run"].tolist()) - {"", *(run.id for run in runs)}:
        logger.warning("%s is older than %s, and lacks some of its runs.", manifest.FILE_NAME, store.path)
        flags = load(store.path, store.arrays[SUPERSEDED], np.arange(store.rows))[0] | (labels["step"] < 0)
        places[:] = 0
    # A step whose row is damaged may have been given another. The better of the two counts.
    rows = np.flatnonzero(~flags)
    rows = rows[np.lexsort((worth[rows], labels["step"][rows], places[rows]))]
    flags[rows[:-1][(np.diff(labels["step"][rows]) == 0) & (np.diff(places[rows]) == 0)]] = True
    return labels | {SUPERSEDED: flags}


def _exact_values(data: xr.Dataset, store: CheckedStore) -> dict[str, xr.Variable]:
    """The integers that xarray would round to floats. They are Python's objects if a value is missing."""
    exact = {}
    for name in (name for name in map(str, data) if _may_be_rounded(store.arrays[name])):
        if has_large_integers(stored := _read_checked(store, name, (slice(None),))):
            is_missing = stored == missing(stored.dtype)
            cells = np.where(is_missing, np.nan, stored.astype(object)) if is_missing.any() else stored
            exact[name] = data.variables[name].copy(data=cells)
    return exact
