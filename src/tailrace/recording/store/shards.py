"""Appends rows to a sharded Zarr array in place. Zarr's own writer would copy the whole shard for each row.

A shard here is Zarr's, and no part of a capture. It is one file, which begins with an index of the offset and
the size of each row's compressed bytes. An append changes neither the bytes nor the entries of earlier rows,
so it cannot damage a committed row.
"""

import os
import struct
from collections.abc import Mapping
from pathlib import Path
from typing import Any, BinaryIO

from numcodecs import Zstd  # type: ignore[import-untyped]
from numpy.typing import NDArray
from zarr.codecs import BytesCodec, ShardingCodec, ZstdCodec

from tailrace import storage

SHARD_ROWS = 1024
_ENTRY = struct.Struct("<QQ")
_NOWHERE = 2**64 - 1
_NO_ROW = _ENTRY.pack(_NOWHERE, _NOWHERE)
_LOST_ROW = _ENTRY.pack(0, 1)
"""The entry of a row that was cut off. No reader can decode it, so none takes it for a missing value."""


def layout(row_shape: list[int]) -> dict[str, Any]:
    """The arguments of `create_array` for an array that `append` can write."""
    codec = ShardingCodec(
        chunk_shape=(1, *row_shape),
        codecs=[BytesCodec(endian="little"), ZstdCodec(checksum=True)],
        index_codecs=[BytesCodec(endian="little")],  # A checksum would change with every row.
        index_location="start",
    )
    return {"chunks": (SHARD_ROWS, *row_shape), "serializer": codec, "compressors": None}


def cut_off(path: Path, shard_rows: int) -> list[int]:
    """The places whose entries or bytes lie beyond the shard's end, or once did."""
    try:
        with path.open("rb") as file:
            return [place for place, entry in enumerate(_entries(file, shard_rows)) if entry == _LOST_ROW]
    except FileNotFoundError:
        return []


def _entries(file: BinaryIO, count: int) -> list[bytes]:
    """The first entries of the index. Those of the rows that the file is too short for are `_LOST_ROW`."""
    index = file.read(count * _ENTRY.size)
    size_bytes, entries = file.seek(0, os.SEEK_END), [_LOST_ROW] * count
    for place in range(len(index) // _ENTRY.size):
        entry = index[place * _ENTRY.size : (place + 1) * _ENTRY.size]
        if entry == _NO_ROW or sum(_ENTRY.unpack(entry)) <= size_bytes:
            entries[place] = entry
    return entries


def append(
    lock: storage.WriterLock, path: Path, places: range, rows: Mapping[int, NDArray[Any]], committed: int
) -> None:
    """Sets places that have no committed value to the given rows, or to missing.

    `committed` counts the rows that the store has from the shard's first on.
    """
    if not storage.exists(path):
        lock.replace_file(path, _NO_ROW * SHARD_ROWS)
    with lock.editing(path) as file:
        earlier = b"".join(_entries(file, min(max(committed, places.start), SHARD_ROWS)))
        ends = [offset + size for offset, size in _ENTRY.iter_unpack(earlier) if offset != _NOWHERE]
        file.seek(0)  # No entry may point to where the new rows will lie.
        file.write(earlier.ljust(SHARD_ROWS * _ENTRY.size, _NO_ROW[:1]))
        file.truncate(max([SHARD_ROWS * _ENTRY.size, *ends]))  # A failed append may have left bytes.
        entries = dict.fromkeys(places, _NO_ROW)
        for place, row in rows.items():
            data = Zstd(checksum=True).encode(row.astype(row.dtype.newbyteorder("<"), copy=False).tobytes())
            entries[place] = _ENTRY.pack(file.seek(0, os.SEEK_END), len(data))
            file.write(data)
        file.flush()
        os.fsync(file.fileno())  # No entry may reach the disk before its bytes.
        file.seek(places.start * _ENTRY.size)
        file.write(b"".join(entries.values()))
