"""The lazy arrays of a recipe's own copy. They only name their files, which each run reads anew.

Such an array holds part of its file from when that was opened: how its values are stored, and its
coordinates. With the values of another file, those would give numbers that neither file has. And Zarr reads
zeros from a store that is not there. So the copy notes those *headers*, and each run compares them first.
"""

import pickle
from collections.abc import Iterator, Mapping
from contextlib import suppress
from functools import partial
from hashlib import sha256
from importlib import import_module
from types import MethodType
from typing import Any, NamedTuple

import numpy as np

from tailrace.executor.copies.installed.lazy_arrays import duplicated, is_a, is_in_zarr_store


class Headers(NamedTuple):
    """Those of some lazy arrays."""

    arrays: bytes = b""
    digests: tuple[str, ...] = ()

    def check(self) -> None:
        """Raises ValueError if a file no longer fits its array."""
        if not self.arrays:
            return
        with duplicated(self.arrays) as arrays:
            for array, then, now in zip(arrays, self.digests, _digests(arrays), strict=True):
                if now == then != "" or not (now or _zarr_array(array) is not None):
                    continue  # A read of any other missing file raises an error by itself.
                change = "has other coordinates, attributes or storage than" if now else "is not found as"
                raise ValueError(
                    f"the recipe holds a lazy array of {_place(array)}, which {change} at the submit. "
                    "Open the file inside the recipe's function, by a path that the workers can reach, "
                    "or load the array first"
                )


class NamedFiles:
    """Notes the lazy arrays that one pickle meets."""

    def __init__(self) -> None:
        self._arrays: list[Any] = []
        self._unread: list[Any] = []
        """What xarray's Zarr stores hold. A dataset keeps its store to close it, even once it is loaded."""

    def reduce(self, item: Any) -> None:
        """Each keeps its own pickle."""
        store: Any = item.__self__ if type(item) is MethodType else None
        if is_a(store, "xarray.backends.zarr", "ZarrStore"):
            self._unread += [store.zarr_group, *getattr(store, "_members", {}).values()]
        is_xarrays = is_a(item, "xarray.backends.common", "BackendArray") and hasattr(item, "variable_name")
        if is_in_zarr_store(item) and any(item is unread for unread in self._unread):
            return
        if is_xarrays or _zarr_array(item) is not None:
            self._arrays.append(item)
        elif is_a(item, "zarr", "Group") and item.metadata.consolidated_metadata:  # It has all their headers.
            for _, member in item.members():
                self.reduce(member)

    def headers(self) -> Headers:
        if not self._arrays:
            return Headers()
        with duplicated(pickled := pickle.dumps(self._arrays)) as arrays:
            return Headers(pickled, tuple(_digests(arrays)))


def _zarr_array(item: Any) -> Any:
    """The Zarr array that it is, or that xarray reads it from. None if there is none, or it is in memory."""
    array = item.get_array() if is_a(item, "xarray.backends.zarr", "ZarrArrayWrapper") else item
    return array if is_a(array, "zarr", "Array") and is_in_zarr_store(array) else None


def _place(item: Any) -> str:
    if (array := _zarr_array(item)) is not None:
        return repr(str(array.store_path))
    manager = getattr(item.datastore, "_manager", None)
    return repr(getattr(manager, "_args", [item.variable_name])[0])


def _digests(arrays: list[Any]) -> Iterator[str]:
    """Empty for one whose file cannot be opened. A file may have grown beyond its array's shape."""
    files: dict[int, Mapping[str, Any]] = {}
    for item in arrays:
        header = None
        with suppress(Exception):  # Each library has errors of its own.
            if _zarr_array(item) is not None:
                header = _zarr_header(item)
            else:
                if id(item.datastore) not in files:
                    files[id(item.datastore)] = item.datastore.get_variables()
                header = _xarray_header(item, files[id(item.datastore)])
        yield "" if header is None else sha256(repr(header).encode()).hexdigest()


def _xarray_header(item: Any, variables: Mapping[str, Any]) -> list[Any]:
    if (now := variables.get(item.variable_name)) is None:
        return []
    attributes = {name: np.asarray(value).tolist() for name, value in sorted(now.attrs.items())}
    axes = [*zip(now.dims, item.shape, strict=False)]
    coordinates = [variables[axis][:length].values.tolist() for axis, length in axes if axis in variables]
    return [now.dims, str(now.dtype), [*map(min, now.shape, item.shape)], attributes, coordinates]


def _zarr_header(item: Any) -> list[Any]:
    held = _zarr_array(item)
    opened = partial(import_module("zarr").open_array, held.store, zarr_format=held.metadata.zarr_format)
    now = opened(path=held.path, mode="r")
    header = [now.metadata.to_dict() | {"shape": [*map(min, now.shape, held.shape)]}]
    if held is not item:  # Only xarray has read coordinates, which lie beside the array.
        axes = getattr(now.metadata, "dimension_names", None) or now.attrs.get("_ARRAY_DIMENSIONS", ())
        group = held.path.rpartition("/")[0]
        for axis, length in zip(axes, held.shape, strict=False):
            with suppress(FileNotFoundError):
                header.append(opened(path=f"{group}/{axis}", mode="r")[:length].tolist())
    return header
