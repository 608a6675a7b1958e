"""The arrays of xarray and Zarr that have yet to be read. Their pickles only name a file, which may change.

So a copy takes their values, or is refused. The arrays of h5py and netCDF4 have no pickle, and need no code
here. Nor does a memory map, whose pickle has its values.
"""

import io
import pickle
import sys
from collections.abc import Iterator
from contextlib import contextmanager
from importlib import import_module
from math import prod
from types import MethodType
from typing import Any

import numpy as np

MOST_BYTES = 256 << 20
"""The most that one copy reads. A small selection may stand for a dataset that would fill the memory."""
_XARRAYS_STORE = "xarray.backends.common", "AbstractDataStore"
_OR_OPEN = "or open the file inside the function, which then sees what it has at each step"


class InFileError(TypeError):
    """Its message has the way out."""


class LazyArrays:
    """Those of one copy."""

    def __init__(self, are_operands: bool) -> None:
        """Unlike a function's variables, the operands of Tailrace's own calls are never written to."""
        self._room_bytes, self._are_operands = MOST_BYTES, are_operands

    def reduce(self, item: Any) -> tuple[Any, ...] | None:
        """None for an object that has nothing to do with files. Raises InFileError if it cannot be read."""
        if type(item) is MethodType and item.__name__ == "close" and is_a(item.__self__, *_XARRAYS_STORE):
            return _closer, ()  # The copy of a dataset has no file to close.
        if is_a(item, "xarray.core.indexing", "CopyOnWriteArray"):
            # xarray wraps every variable of an opened file in one of these, also inside a Dask graph.
            is_read = type(item.array).__name__ == "NumpyIndexingAdapter"
            return None if is_read else (_xarray, (self._values(item),))
        if _is_unwrapped(item):
            return _xarray, (self._values(item),)
        if is_in_zarr_store(item):
            if is_a(item, "zarr", "Array") and (item.read_only or self._are_operands):
                return _zarr, (item.metadata, item.path, self._values(item))
            raise InFileError(
                "it is a Zarr group, or an array that is open for writing, whose store may change. "
                f"Use the array of zarr.open_array(path, mode='r'), {_OR_OPEN}"
            )
        if is_a(item, *_XARRAYS_STORE) or is_a(item, "xarray.backends.common", "BackendArray"):
            raise InFileError(f"it is a file that xarray has opened. Call .load() on its arrays, {_OR_OPEN}")
        return None

    def _values(self, item: Any) -> Any:
        self._room_bytes -= prod(item.shape) * item.dtype.itemsize
        if self._room_bytes < 0:
            raise InFileError(
                f"its arrays in files have more than the {MOST_BYTES >> 20} MiB that a call reads. "
                f"Select what you need and load it first, as in dataset['w'][:100].load(), {_OR_OPEN}"
            )
        try:
            return _read_whole(item)
        except Exception as error:  # Each library has errors of its own.
            raise InFileError(
                f"its array in a file cannot be read: {error}. "
                f"Load the array while the file is there, {_OR_OPEN}"
            ) from error


def is_a(item: Any, module: str, name: str) -> bool:
    kind = getattr(sys.modules.get(module), name, None)
    return isinstance(kind, type) and issubclass(type(item), kind)


def _is_unwrapped(item: Any) -> bool:
    """Whether it is a view of a file's array that has lost its `CopyOnWriteArray`, as a transpose does."""
    inner = item
    while is_a(inner, "xarray.core.indexing", "ExplicitlyIndexed") and hasattr(inner, "array"):
        if is_a(inner := inner.array, "xarray.core.indexing", "CopyOnWriteArray"):
            return False
    return inner is not item and is_a(inner, "xarray.backends.common", "BackendArray")


def is_in_zarr_store(item: Any) -> bool:
    """A store in memory is copied with its values."""
    is_zarrs = any(is_a(item, "zarr", name) for name in ("Array", "AsyncArray", "Group", "AsyncGroup"))
    return is_zarrs and not is_a(item.store, "zarr.storage", "MemoryStore")


def _read_whole(item: Any) -> Any:
    whole = (slice(None),) * len(item.shape)
    with duplicated(pickle.dumps(item)) as duplicate:
        if is_a(item, "zarr", "Array"):
            return np.asarray(duplicate[whole])
        if not is_a(item, "xarray.core.indexing", "CopyOnWriteArray"):
            return np.array(duplicate.get_duck_array())
        return np.array(duplicate[import_module("xarray.core.indexing").BasicIndexer(whole)].get_duck_array())


@contextmanager
def duplicated(pickled: bytes) -> Iterator[Any]:
    """Lazy arrays to read in the place of the originals, since reading fills caches that digests see.

    A file that was closed is closed again, or HDF5's lock would keep other programs from writing to it.
    """
    arrays = (unpickler := pickle.Unpickler(io.BytesIO(pickled))).load()
    files: list[Any] = [
        part for part in unpickler.memo.copy().values() if type(part).__name__ == "CachingFileManager"
    ]
    closed_files = [file for file in files if file._key not in file._cache]
    try:
        yield arrays
    finally:
        for file in closed_files:
            file.close()


def _closer() -> Any:
    return tuple  # Calling it does nothing.


def _xarray(values: Any) -> Any:
    indexing = import_module("xarray.core.indexing")
    return indexing.CopyOnWriteArray(indexing.LazilyIndexedArray(values.view(_LikeFile)))


class _LikeFile(np.ndarray[Any, Any]):
    """Each read gives a new array, which the reader may change."""

    def __getitem__(self, key: Any) -> Any:
        return np.array(self.view(np.ndarray)[key])


def _zarr(metadata: Any, path: str, values: Any) -> Any:
    import zarr
    from zarr.storage import MemoryStore, StorePath

    chunks: dict[str, Any] = {}
    zarr.Array(zarr.AsyncArray(metadata, StorePath(MemoryStore(chunks), path)))[...] = values
    return zarr.Array(zarr.AsyncArray(metadata, StorePath(MemoryStore(chunks, read_only=True), path)))
