"""Lists the arrays of a file or group, whichever library has opened it."""

from collections.abc import Iterator, Mapping
from contextlib import suppress
from typing import Any

import numpy as np

from tailrace.datasets import netcdf

HDF5_ERRORS = (KeyError, OSError, RuntimeError, ValueError)
"""What h5py raises for a link or a reference that leads nowhere."""


def is_group(given: Any) -> bool:
    return isinstance(given, Mapping) or hasattr(given, "variables") or hasattr(given, "members")


def members(group: Any) -> dict[str, Any]:
    """The arrays of a file and of all its groups, by their paths."""
    if hasattr(group, "visititems"):
        return dict(_hdf5_members(group, ()))
    if isinstance(group, Mapping):
        return {str(name): array for name, array in group.items()}
    if hasattr(group, "variables"):
        return dict(group.variables) | {
            f"{name}/{path}": array
            for name, inner in getattr(group, "groups", {}).items()
            for path, array in members(inner).items()
        }
    return {path: array for path, array in sorted(group.members(max_depth=None)) if not is_group(array)}


def members_of_whole_file(group: Any) -> dict[str, Any]:
    """The arrays of the file that a group lies in. It is empty for a file itself, and for a plain dict."""
    root = group
    while (parent := _parent_of(root)) is not None:
        root = parent
    if root is group:
        return {}
    # A node of xarray's DataTree lists its children, and not their arrays.
    if hasattr(type(root), "subtree"):
        return {
            f"{node.path}/{name}".lstrip("/"): array
            for node in root.subtree
            for name, array in node.to_dataset(inherit=False).variables.items()
        }
    return members(root)


def _parent_of(group: Any) -> Any:
    if hasattr(type(group), "store_path"):  # A group of Zarr knows only its store, and its path in that.
        with suppress(OSError, ValueError):  # The store's root need not be a group.
            return type(group).open(group.store) if group.path else None
    is_hdf5_root = hasattr(group, "visititems") and group.name == "/"
    return None if is_hdf5_root or not hasattr(type(group), "parent") else group.parent


def _hdf5_members(group: Any, outer: tuple[Any, ...]) -> Iterator[tuple[str, Any]]:
    """It follows links. One that leads nowhere, or to no values, gives an array that has no numbers."""
    for name in group:
        member = None
        with suppress(*HDF5_ERRORS):
            member = group[name]
        if isinstance(member, Mapping):
            if member not in (inside := (*outer, group)):
                yield from ((f"{name}/{path}", array) for path, array in _hdf5_members(member, inside))
        elif getattr(member, "shape", None) is None:
            yield name, np.empty(0, object)
        elif not netcdf.is_bare_axis(member):
            yield name, member
