"""A saved capture: a Zarr store with the variable `value`, and the coordinates `step` and `time`.

A table has a variable for each column in the place of `value`.
A moving window adds a coordinate with its shifts, such as `z_shift`.
"""

import os
import shutil
import stat
import tempfile
import threading
import warnings
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from math import prod
from pathlib import Path
from typing import Any
from urllib.parse import unquote

import dask.array as da
import numpy as np
import xarray as xr
import zarr
from zarr.codecs import Crc32cCodec
from zarr.storage import LocalStore

from tailrace import storage
from tailrace.client.captures import checksums
from tailrace.client.captures.shards import Sink, place
from tailrace.client.columns import Axes, fixed_attribute
from tailrace.formats import captures, versioned
from tailrace.protocol.arrays import shifts
from tailrace.protocol.control.jobs import Part, Timestamp
from tailrace.protocol.state.captures import ShardPlan
from tailrace.protocol.state_machine import Payload

CHUNK_BYTES = 8 << 20


@contextmanager
def writing(path: Path, plan: ShardPlan, event_step: int, steps: Sequence[int]) -> Iterator[Sink]:
    """Yields a sink that writes a capture's shards to a new Zarr store.

    The store appears at `path` only once it is complete, and never replaces existing files.
    """
    path = path.expanduser()
    if storage.exists(path) and (not os.path.isdir(path) or os.listdir(path)):
        raise FileExistsError(f"{path} exists: remove it, or save the capture under another name")
    storage.make_folders(path.parent)
    folder = Path(tempfile.mkdtemp(".partial", f"{path.name}.", path.parent))
    try:
        draft, marker = folder / "store", folder / "begun"
        marker.touch()
        _lay_out(draft, plan, event_step, steps)
        values = {name: _opened(draft / storage.file_name(_variable(name))) for name in plan.arrays}
        by_step: dict[int, Timestamp] = {}
        lock = threading.Lock()  # Two shards of the capture may write to one of Zarr's chunks.

        def sink(timestamp: Timestamp, parts: list[Part], payload: Payload) -> None:
            by_step[timestamp.step] = timestamp
            with lock:
                place(values, steps, timestamp, parts, payload)

        yield sink
        _opened(draft / "time")[:] = np.array([by_step[step].time for step in steps])
        _add_shifts(draft, [by_step[step].shift for step in steps])
        checksums.write(draft)
        for written in (*draft.rglob("*"), draft):
            if (mode := written.stat().st_mode) & stat.S_IWOTH:
                written.chmod(mode & ~stat.S_IWOTH)
            storage.sync(written)
        marker.unlink()  # This fails if a later recorder swept the draft, and Zarr made part of it again.
        draft.rename(path)
        storage.sync(path.parent)
    finally:
        # After an error Zarr's threads may still be writing here. That must not hide the error.
        shutil.rmtree(folder, ignore_errors=True)


def open_capture(path: str | os.PathLike[str]) -> xr.Dataset:
    """Checks all files of a saved capture, and opens it. Raises ValueError naming one that is damaged."""
    store = Path(path).expanduser()
    if list_path := checksums.find_list(store):
        checksums.verify(store, list_path)
    capture: xr.Dataset = xr.open_zarr(LocalStore(store, read_only=True))
    if not list_path and (expected := captures.list_of(capture.attrs)):
        raise versioned.DamagedError(f"{store / expected} is missing")
    return _with_true_names(capture)


def _with_true_names(stored: xr.Dataset) -> xr.Dataset:
    """Undoes the escapes in the arrays' names. An old capture has no attribute with the original."""
    variables: dict[str, xr.Variable] = {}
    coords: dict[str, xr.Variable] = {}
    for key, variable in stored.variables.items():
        name = variable.attrs.pop(storage.TRUE_NAME, key if key in stored.dims else unquote(str(key)))
        (coords if key in stored.coords else variables)[name] = variable
    return xr.Dataset(variables, coords, stored.attrs)


def _variable(column: str) -> str:
    return f"value.{column}" if column in ("step", "time") else column or "value"


def _opened(path: Path) -> "zarr.Array[Any]":
    """An array to write to. It does not look for empty chunks, which is slow."""
    return zarr.open_array(LocalStore(path), mode="r+").with_config({"write_empty_chunks": True})


def _chunk_shape(plan: ShardPlan, dtype: str) -> list[int]:
    """Returns the store's chunk shape: a rank's block, halved until it is small enough.

    Chunks follow the blocks because a chunk that several blocks share is rewritten for each of them.
    """
    shape = list(plan.cell)
    while prod(shape) * np.dtype(dtype).itemsize > CHUNK_BYTES:
        longest = shape.index(max(shape))
        shape[longest] -= shape[longest] // 2
    return shape


def _add_shifts(path: Path, by_step: list[shifts.Shift]) -> None:
    """Only the shards tell which axes have moved, so these coordinates cannot be laid out ahead."""
    coords = {
        shifts.column_name(axis): (
            "step",
            [shifts.distance_along(axis, shift) for shift in by_step],
        )
        for axis in {axis for shift in by_step for axis, _ in shift}
    }
    if coords:
        _write(path, {}, coords, dict(zarr.open_group(LocalStore(path), mode="r").attrs), {})


def _lay_out(path: Path, plan: ShardPlan, event_step: int, steps: Sequence[int]) -> None:
    """Writes everything but the values and the times.

    Compression is off, because turbulent fields hardly compress. Each chunk has a checksum in its place.
    """
    axes, shape = Axes(), (len(steps), *plan.shape)
    arrays = {_variable(name): kept for name, kept in plan.arrays.items()}
    flat = {"name": "default", "separator": "."}  # A slash costs a folder for each axis.
    variables, layouts = {}, {}
    for name, kept in arrays.items():
        dims = axes.name("value", plan.shape, kept.labels, reserved={*arrays, "step", "time"})
        described = storage.unit_attributes(kept.labels.units) | fixed_attribute(dims, kept.labels)
        variables[name] = (("step", *dims), da.zeros(shape, dtype=kept.dtype, chunks=-1), described)
        layouts[name] = {"chunks": (1, *_chunk_shape(plan, kept.dtype)), "chunk_key_encoding": flat}
    coords: dict[str, Any] = {"step": ("step", list(steps)), "time": ("step", np.zeros(len(steps)))}
    for dim, axis in axes.known.items():
        if axis.coords:
            coords[dim] = (dim, list(axis.coords), storage.unit_attributes(axis.units))
    attributes = captures.ATTRIBUTES | {"event_step": event_step}
    _write(path, variables, coords, attributes, layouts)


def _escaped(arrays: dict[str, Any]) -> dict[str, xr.Variable]:
    """The arrays under names that a folder can have. An axis keeps its name, even if its array cannot."""
    escaped = {}
    for name, description in arrays.items():
        key = storage.file_name(name)
        escaped[key] = xr.Variable(*description)
        if key != name:
            escaped[key].attrs[storage.TRUE_NAME] = name
    return escaped


def _write(
    path: Path,
    variables: dict[str, Any],
    coords: dict[str, Any],
    attributes: dict[str, Any],
    layouts: dict[str, dict[str, Any]],
) -> None:
    """Adds the variables to the store, but for the values of Dask arrays. `layouts` is more encoding."""
    dataset = xr.Dataset(_escaped(variables), _escaped(coords), attributes)
    encoding = {
        storage.file_name(name): {"compressors": [Crc32cCodec()], **layouts.get(name, {})}
        for name in (*variables, *coords)
    }
    with warnings.catch_warnings():
        warnings.filterwarnings("ignore", "Consolidated metadata is currently not part")
        dataset.to_zarr(
            LocalStore(path), mode="a", zarr_format=3, encoding=encoding, compute=False, safe_chunks=False
        )
