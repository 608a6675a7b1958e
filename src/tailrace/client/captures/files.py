"""A saved capture: a Zarr store with the variable `value`, and the coordinates `step` and `time`.

A table has a variable for each column in the place of `value`.
A moving window adds a coordinate with its shifts, such as `z_shift`.
"""

import os
import shutil
import tempfile
import threading
import warnings
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from math import prod
from pathlib import Path
from typing import Any

import dask.array as da
import numpy as np
import xarray as xr
import zarr
from zarr.codecs import Crc32cCodec
from zarr.storage import LocalStore

from tailrace import storage
from tailrace.client.captures import checksums
from tailrace.client.captures.shards import Sink, place
from tailrace.client.columns import Axes
from tailrace.protocol.arrays import shifts
from tailrace.protocol.control.jobs import Part, Timestamp
from tailrace.protocol.state import formats
from tailrace.protocol.state.captures import ShardPlan
from tailrace.protocol.state_machine import Payload

FORMAT = 4
CHUNK_BYTES = 8 << 20


@contextmanager
def writing(path: Path, plan: ShardPlan, event_step: int, steps: Sequence[int]) -> Iterator[Sink]:
    """Yields a sink that writes a capture's shards to a new Zarr store.

    The store appears at `path` only once it is complete, and never replaces existing files.
    """
    path = path.expanduser()
    if storage.exists(path) and (not os.path.isdir(path) or os.listdir(path)):
        raise FileExistsError(f"{path} exists: remove it, or save the capture under another name")
    path.parent.mkdir(parents=True, exist_ok=True)
    folder = Path(tempfile.mkdtemp(".partial", f"{path.name}.", path.parent))
    try:
        draft, marker = folder / "store", folder / "begun"
        marker.touch()
        _lay_out(draft, plan, event_step, steps)
        values = {name: _opened(draft / _variable(name)) for name in plan.arrays}
        by_step: dict[int, Timestamp] = {}
        lock = threading.Lock()  # Two shards of the capture may write to one of Zarr's chunks.

        def sink(timestamp: Timestamp, parts: list[Part], payload: Payload) -> None:
            by_step[timestamp.step] = timestamp
            with lock:
                place(values, steps, timestamp, parts, payload)

        yield sink
        _opened(draft / "time")[:] = np.array([by_step[step].time for step in steps])
        _add_shifts(draft, [by_step[step].shift for step in steps])
        checksums.write(draft, FORMAT)
        for written in (*draft.rglob("*"), draft):
            storage.sync(written)
        marker.unlink()  # This fails if a later recorder swept the draft, and Zarr made part of it again.
        draft.rename(path)
        storage.sync(path.parent)
    finally:
        shutil.rmtree(folder)


def open_capture(path: str | os.PathLike[str]) -> xr.Dataset:
    """Checks all files of a saved capture, and opens it. Raises ValueError naming one that is damaged."""
    store = Path(path).expanduser()
    if is_listed := storage.exists(store / checksums.LIST):
        checksums.verify(store, FORMAT)
    capture: xr.Dataset = xr.open_zarr(LocalStore(store, read_only=True))
    if not is_listed and capture.attrs.get("tailrace_capture_format") != 1:  # Format 1 has no checksums.
        raise formats.DamagedError(f"{store / checksums.LIST} is missing")
    return capture


def _variable(column: str) -> str:
    """A column's name in the store."""
    return storage.file_name(f"value.{column}" if column in ("step", "time") else column or "value")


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
        storage.file_name(shifts.column_name(axis)): (
            "step",
            [shifts.distance_along(axis, shift) for shift in by_step],
        )
        for axis in {axis for shift in by_step for axis, _ in shift}
    }
    if coords:
        dataset = xr.Dataset(coords=coords, attrs=dict(zarr.open_group(LocalStore(path), mode="r").attrs))
        _write(dataset, path, {})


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
        units = storage.unit_attributes(kept.labels.units)
        variables[name] = (("step", *dims), da.zeros(shape, dtype=kept.dtype, chunks=-1), units)
        layouts[name] = {"chunks": (1, *_chunk_shape(plan, kept.dtype)), "chunk_key_encoding": flat}
    coords: dict[str, Any] = {"step": list(steps), "time": ("step", np.zeros(len(steps)))}
    for dim, axis in axes.known.items():
        if axis.coords:  # The axis keeps its name, even if the array of its coordinates cannot have it.
            coords[storage.file_name(dim)] = (dim, list(axis.coords), storage.unit_attributes(axis.units))
    attributes = {"tailrace_capture_format": FORMAT, "event_step": event_step}
    _write(xr.Dataset(variables, coords, attributes), path, layouts)


def _write(dataset: xr.Dataset, path: Path, layouts: dict[Any, dict[str, Any]]) -> None:
    """Adds the variables to the store, but for the values of Dask arrays. `layouts` is more encoding."""
    encoding = {name: {"compressors": [Crc32cCodec()], **layouts.get(name, {})} for name in dataset.variables}
    with warnings.catch_warnings():
        warnings.filterwarnings("ignore", "Consolidated metadata is currently not part")
        dataset.to_zarr(
            LocalStore(path), mode="a", zarr_format=3, encoding=encoding, compute=False, safe_chunks=False
        )
