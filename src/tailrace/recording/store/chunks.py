"""Sets rows in one chunk of a Zarr array without shards. Zarr's own writer takes ten times as long for that.

Such a chunk has whole rows, as little-endian bytes or as UTF-8 texts, and is compressed with Zstandard.
"""

from collections.abc import Mapping
from pathlib import Path
from typing import Any

import numpy as np
from numcodecs import VLenUTF8, Zstd  # type: ignore[import-untyped]
from numpy.typing import NDArray

from tailrace import storage
from tailrace.recording.store.checked import Array


def with_rows(array: Array, file: Path, places: range, rows: Mapping[int, NDArray[Any]]) -> bytes:
    """The chunk's new contents, in which these places have the given rows, or are missing."""
    is_text = array.dtype.kind == "T"
    block = np.full(array.chunks, array.fill_value, object if is_text else array.dtype.newbyteorder("<"))
    if len(places) < len(block) and storage.exists(file):
        data = Zstd().decode(file.read_bytes())
        cells = VLenUTF8().decode(data) if is_text else np.frombuffer(data, block.dtype)
        block[...] = cells.reshape(block.shape)
        block[places.start : places.stop] = array.fill_value
    for place, row in rows.items():
        block[place, ...] = row
    return bytes(Zstd(checksum=True).encode(VLenUTF8().encode(block) if is_text else block.tobytes()))
