"""Checks the other files that hold an HDF5 array's values. The library reads what they lack as a fill."""

import os
import posixpath
from contextlib import ExitStack
from importlib.util import find_spec
from math import prod
from pathlib import Path
from typing import Any

import numpy as np

from tailrace.datasets import netcdf
from tailrace.datasets.groups import HDF5_ERRORS


def require_whole(array: Any) -> None:
    """Raises ValueError if a raw file of an h5py dataset is too short, or a virtual source is missing."""
    _require_raw_files(array)
    # With NaN for a fill value, the library itself marks what is missing.
    if array.is_virtual and not (array.dtype.kind in "fc" and np.isnan(array.fillvalue)):
        for mapping in array.virtual_sources():
            _require_sources(array, mapping)


def require_whole_in(path: str, name: str, shape: tuple[int, ...] | None = None) -> None:
    """The same for an array that another library has opened.

    With the `shape` that it has in the file, the name may lack its group, or be a later one.
    """
    if not Path(path).is_file():
        return
    if not find_spec("h5py"):
        netcdf.refuse_outside_values(path, name, shape)
        return
    import h5py

    try:
        file = h5py.File(path)
    except HDF5_ERRORS:  # It has another format, or is open for writing.
        return
    with file:
        for array in [file.get(name)] if shape is None else _candidates(file, name, shape):
            if isinstance(array, h5py.Dataset):
                require_whole(array)


def _candidates(file: Any, name: str, shape: tuple[int, ...]) -> list[Any]:
    """The arrays of that shape and name, in any group. If there is none, all of that shape."""
    paths: list[str] = []
    file.visit(paths.append)
    alike = [array for array in map(file.get, paths) if getattr(array, "shape", None) == shape]
    return [array for array in alike if posixpath.basename(array.name) == name] or alike


def _require_raw_files(array: Any) -> None:
    left_bytes = array.nbytes
    for name, offset, size_bytes in array.external or ():
        path = Path(os.fsdecode(array.id.get_access_plist().get_efile_prefix()), name)
        needed_bytes = min(size_bytes, left_bytes)
        left_bytes -= needed_bytes
        if needed_bytes and not (path.is_file() and path.stat().st_size >= offset + needed_bytes):
            raise ValueError(f"{array.name!r} has its values in {path}, which is missing or truncated")


def _require_sources(array: Any, mapping: Any) -> None:
    """`%b` in a name stands for a series, with a numbered source for each block that lies in the array."""
    import h5py

    names, cells = (mapping.file_name, mapping.dset_name), None
    numbers = range(1)
    if any("%b" in text.replace("%%", "") for text in names):
        starts, strides, counts, blocks = mapping.vspace.get_regular_hyperslab()
        axis = counts.index(h5py.h5s.UNLIMITED)
        numbers = range(len(range(starts[axis], array.shape[axis], strides[axis])))
        cells = prod(blocks) * prod(counts[:axis] + counts[axis + 1 :])
    for number in numbers:
        file_name, name = (
            "%".join(part.replace("%b", str(number)) for part in text.split("%%")) for text in names
        )
        _require_source(array, mapping, file_name, name, cells)


def _require_source(array: Any, mapping: Any, file_name: str, name: str, cells: int | None) -> None:
    """`cells` is the size of a source in a series."""
    import h5py

    what = f"the virtual dataset {array.name!r} has values in {name!r} of {file_name}"
    with ExitStack() as stack:
        try:
            file = array.file if file_name == "." else stack.enter_context(h5py.File(_find(array, file_name)))
            source = file[name]
        except HDF5_ERRORS as error:
            raise ValueError(f"{what}, which cannot be opened: {error}") from None
        if _is_short(source, array, mapping, cells):
            raise ValueError(f"{what}, whose shape {source.shape} is too small for that")
        require_whole(source)


def _is_short(source: Any, array: Any, mapping: Any, cells: int | None) -> bool:
    import h5py

    if cells is None and _is_unlimited(mapping.vspace):  # The array is then as long as its longest source.
        return _cells_within(mapping.src_space, source.shape) < _cells_within(mapping.vspace, array.shape)
    if mapping.src_space.get_select_type() == h5py.h5s.SEL_HYPERSLABS:
        _, last = mapping.src_space.get_select_bounds()
        if any(index >= length for index, length in zip(last, source.shape, strict=False)):
            return True
    return bool(source.size < (cells or mapping.vspace.get_select_npoints()))


def _cells_within(space: Any, shape: tuple[int, ...]) -> int:
    """How many cells of an array of that shape an unlimited selection has."""
    return prod(
        sum(min(block, length - first) for first in range(start, length, stride)[:count])
        for start, stride, count, block, length in zip(*space.get_regular_hyperslab(), shape, strict=False)
    )


def _is_unlimited(space: Any) -> bool:
    import h5py

    is_regular = space.get_select_type() == h5py.h5s.SEL_HYPERSLABS and space.is_regular_hyperslab()
    return bool(is_regular and any(h5py.h5s.UNLIMITED in part for part in space.get_regular_hyperslab()))


def _find(array: Any, file_name: str) -> Path:
    """Looks for a source file where the library does, and in its order."""
    path, own = Path(file_name), Path(array.file.filename)
    folders: list[str | Path] = [
        *filter(None, os.environ.get("HDF5_VDS_PREFIX", "").split(":")),
        *filter(None, [os.fsdecode(array.id.get_access_plist().get_virtual_prefix())]),
        own.parent,
        "",
        own.resolve().parent,
    ]
    places = [Path(folder, path.name if path.is_absolute() else path) for folder in folders]
    return next(filter(Path.is_file, [path, *places] if path.is_absolute() else places), path)
