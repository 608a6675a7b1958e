"""The checksum of each cell of a store, which is what one variable has in one row.

Zarr's own checksums cover a chunk's bytes. They miss a chunk that is gone, or that a backup copied before its
last rows were written, and both read as NaN. These are kept in pages of `PAGE_ROWS` rows. A page is a
MessagePack map from an array's key to its cells' checksums, followed by a checksum of that map.
"""

from collections import defaultdict
from collections.abc import Mapping
from pathlib import Path
from typing import Any, TypeAlias

import msgspec
import numpy as np
from numpy.typing import NDArray
from xxhash import xxh3_64_digest, xxh3_64_intdigest

from tailrace import storage

PAGE_ROWS = 1024
NO_CELL = 0
"""This stands in place of a checksum where a row has no value in a variable."""
_TYPE = np.dtype("<u8")
Checksums: TypeAlias = dict[str, NDArray[np.uint64]]
"""By an array's key, with an element for each row."""


def of_rows(block: NDArray[Any]) -> NDArray[np.uint64]:
    """The checksum of each cell along the first axis."""
    cells: Any = block.reshape(len(block), block.size // max(1, len(block)))
    if block.dtype.kind == "T":
        cells = map(msgspec.msgpack.encode, cells.tolist())
    else:
        cells = np.ascontiguousarray(cells, block.dtype.newbyteorder("<")).view(np.uint8)
    return np.fromiter(map(xxh3_64_intdigest, cells), _TYPE, len(block))


def page_path(store: Path, row: int) -> Path:
    """Pages lie in an array's folder, because Zarr warns of a strange file in a group's."""
    return store / "step" / f"checksums.{row // PAGE_ROWS}"


def read(store: Path, rows: int) -> Checksums:
    """The checksums of the store's first rows. A damaged or missing page has no cell, not even of `step`."""
    found: Checksums = defaultdict(np.zeros(rows, _TYPE).copy)
    for first in range(0, rows, PAGE_ROWS):
        for key, own in _read_page(page_path(store, first)).items():
            found[key][first : first + PAGE_ROWS] = own[: rows - first]
    return found


def write(
    lock: storage.WriterLock, store: Path, rows: range, cells: Mapping[str, Mapping[int, NDArray[Any]]]
) -> None:
    """Sets all checksums of these rows. `cells` has their values, by an array's key and by row."""
    for first in range(rows.start - rows.start % PAGE_ROWS, rows.stop, PAGE_ROWS):
        own = range(max(first, rows.start), min(first + PAGE_ROWS, rows.stop))
        page = _read_page(path := page_path(store, first))
        for key in page.keys() | cells.keys():
            given = cells.get(key, {})
            page.setdefault(key, np.zeros(PAGE_ROWS, _TYPE))[own.start - first : own.stop - first] = [
                of_rows(given[row][np.newaxis])[0] if row in given else np.uint64(NO_CELL) for row in own
            ]
        packed = msgspec.msgpack.encode(
            {key: np.trim_zeros(page[key], "b").tobytes() for key in sorted(page)}
        )
        lock.replace_file(path, packed + xxh3_64_digest(packed))


def _read_page(path: Path) -> Checksums:
    try:
        contents = path.read_bytes()
    except FileNotFoundError:
        return {}
    packed, checksum = contents[: -_TYPE.itemsize], contents[-_TYPE.itemsize :]
    if xxh3_64_digest(packed) != checksum:
        return {}
    return {
        key: np.frombuffer(own.ljust(PAGE_ROWS * _TYPE.itemsize, b"\0"), _TYPE)
        for key, own in msgspec.msgpack.decode(packed, type=dict[str, bytearray]).items()
    }
