"""The arrays of xarray and Zarr that have yet to be read. Their pickles only name a file, which may change.

So a copy takes their values. One that has no room takes a sample, which the file must then match.
A Zarr array that is open for writing stays as it is, since a function may save its results in it.
So does an array of a closed file, since HDF5's lock would keep other programs from writing to that.
"""

import io
import pickle
from contextlib import suppress
from dataclasses import dataclass
from importlib import import_module
from math import prod
from typing import Any, NoReturn

import numpy as np

from tailrace.executor.copies.tables import number_for

ROOM_BYTES = 8 << 20
"""For the values in one call's copy. A function may use only a small part of a large dataset."""
MOST_SAMPLED = 16
"""So many further arrays are sampled. A series of files has an array for each file and variable."""
SAMPLE_SIZE = 4096


class LazyArrays:
    """Those of one copy."""

    def __init__(self, room_bytes: int) -> None:
        self._room_bytes, self._samples_left = room_bytes, MOST_SAMPLED
        self.has_values = False

    def reduce(self, item: Any) -> tuple[Any, ...] | None:
        """None for any other object. It reads a duplicate, since reading fills caches that digests see."""
        if not (_is_xarrays(item) or _is_zarrs(item)):
            return None
        with suppress(Exception):  # Its file cannot be read, which matters only if the function uses it.
            duplicate, closed_files = _loaded(pickled := pickle.dumps(item))
            if closed_files:
                return None
            if (nbytes := prod(item.shape) * item.dtype.itemsize) <= self._room_bytes:
                values = _read(duplicate, (slice(None),) * len(item.shape))
                self._room_bytes, self.has_values = self._room_bytes - nbytes, True
                return (
                    (_xarray, (values,)) if _is_xarrays(item) else (_zarr, (item.metadata, item.path, values))
                )
            if self._samples_left:
                self._samples_left -= 1
                return _unchanged, (pickled, _sample_of(duplicate))
        return None


def _loaded(pickled: bytes) -> tuple[Any, list[Any]]:
    """The array, and xarray's managers of those of its files that this process does not have open."""
    item = (unpickler := pickle.Unpickler(io.BytesIO(pickled))).load()
    files: list[Any] = [
        part for part in unpickler.memo.copy().values() if type(part).__name__ == "CachingFileManager"
    ]
    return item, [file for file in files if file._key not in file._cache]


def _is_xarrays(item: Any) -> bool:
    """xarray wraps every variable of an opened file in one of these, also inside a Dask graph."""
    kind = type(item)
    if (kind.__name__, kind.__module__) != ("CopyOnWriteArray", "xarray.core.indexing"):
        return False
    return type(item.array).__name__ != "NumpyIndexingAdapter"


def _is_zarrs(item: Any) -> bool:
    kind = type(item)
    return (kind.__name__, kind.__module__) == ("Array", "zarr.core.array") and item.read_only


def _read(item: Any, key: tuple[slice, ...]) -> Any:
    if not _is_xarrays(item):
        return np.asarray(item[key])
    from xarray.core.indexing import BasicIndexer

    return np.asarray(item[BasicIndexer(key)].get_duck_array())


def _sample_of(item: Any) -> int:
    """A digest of a box in its middle, since its edges are often blank."""
    side = int(SAMPLE_SIZE ** (1 / max(1, len(item.shape))))
    values = _read(item, tuple(slice(length // 2, length // 2 + side) for length in item.shape))
    return number_for(repr(values.tolist()).encode())


def _unchanged(pickled: bytes, sample: int) -> Any:
    item, found = pickle.loads(pickled), sample
    duplicate, closed_files = _loaded(pickled)
    with suppress(Exception):  # A function that uses it will say so.
        found = _sample_of(duplicate)
    for file in closed_files:
        file.close()
    if found == sample:
        return item
    changed = _Changed(item.shape, item.dtype, len(item.shape))
    return _lazy_variable(changed) if _is_xarrays(item) else changed


def _lazy_variable(source: Any) -> Any:
    indexing = import_module("xarray.core.indexing")
    return indexing.CopyOnWriteArray(indexing.LazilyIndexedArray(source))


def _xarray(values: Any) -> Any:
    return _lazy_variable(values.view(_LikeFile))


class _LikeFile(np.ndarray[Any, Any]):
    """Each read gives a new array, which the reader may change."""

    def __getitem__(self, key: Any) -> Any:
        return np.array(self.view(np.ndarray)[key])


@dataclass
class _Changed:
    """Stands for an array whose values are gone. Only the code that asks for them fails."""

    shape: tuple[int, ...]
    dtype: np.dtype[Any]
    ndim: int

    def __getitem__(self, *_: object, **__: object) -> NoReturn:
        raise RuntimeError(
            f"the file of an array of shape {self.shape} has changed since the call was written. "
            "Put the file back, or load the array before the call"
        )

    __array__ = __array_function__ = __getitem__


def _zarr(metadata: Any, path: str, values: Any) -> Any:
    import zarr
    from zarr.storage import MemoryStore, StorePath

    chunks: dict[str, Any] = {}
    zarr.Array(zarr.AsyncArray(metadata, StorePath(MemoryStore(chunks), path)))[...] = values
    return zarr.Array(zarr.AsyncArray(metadata, StorePath(MemoryStore(chunks, read_only=True), path)))
