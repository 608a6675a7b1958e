"""Asks HDF5 which parts of an openPMD series it stores, since openPMD's library calls all of it written.

HDF5 knows that only of whole chunks. An unwritten cell in a stored chunk cannot be told from a 0.
"""

import re
from collections.abc import Sequence
from math import prod
from pathlib import Path
from typing import Any

import h5py

Block = tuple[Sequence[int], Sequence[int]]
"""An offset and an extent."""


def file_of(path: Path, number: int) -> Path:
    """The file of an iteration, where `path` may have a pattern such as `%06T`, and `%E` for its ending."""
    if path.exists():
        return path
    name = re.sub(r"%(0\d+)T", lambda width: f"{number:{width[1]}}", path.name).replace("%E", "h5")
    pattern = re.escape(name).replace("%T", f"0*{number}")
    return next((file for file in path.parent.iterdir() if re.fullmatch(pattern, file.name)), path)


def stored_blocks(file: Path, name: str) -> list[Block] | None:
    """None if no part of the dataset is known to be unwritten."""
    with h5py.File(file) as opened:
        dataset = opened.get(name)
        if not isinstance(dataset, h5py.Dataset) or dataset.is_virtual or dataset.external:
            return None
        if dataset.id.get_create_plist().fill_value_defined() == h5py.h5d.FILL_VALUE_USER_DEFINED:
            return None  # Its writer has said what the other cells hold.
        return _chunks(dataset) if dataset.chunks else None if dataset.id.get_storage_size() else []


def _chunks(dataset: Any) -> list[Block] | None:
    count = dataset.id.get_num_chunks()
    if count == prod(
        -(-length // chunk) for length, chunk in zip(dataset.shape, dataset.chunks, strict=True)
    ):
        return None
    return [(dataset.id.get_chunk_info(index).chunk_offset, dataset.chunks) for index in range(count)]
