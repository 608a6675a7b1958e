"""Opens HDF5, netCDF, Zarr and openPMD output, each through its own library. They need the `files` extra."""

from collections.abc import Collection, Iterator, Mapping
from contextlib import ExitStack, contextmanager
from pathlib import Path, PurePosixPath
from typing import Any

from tailrace.datasets.netcdf import CLASSIC_MAGIC

_OPENPMD_SUFFIXES = (".bp", ".bp4", ".bp5")


@contextmanager
def open_arrays(path: Path) -> Iterator[Mapping[Any, Any]]:
    """The arrays by name. Their values are read when they are indexed."""
    with ExitStack() as stack:
        try:
            arrays = _open(path, stack)
        except ImportError as error:
            raise ValueError(
                f"reading {path} needs {error.name}: install Tailrace's `files` extra"
            ) from error
        except Exception as error:  # Each library has errors of its own for a damaged file.
            raise ValueError(f"{path} cannot be read: {error}") from error
        yield arrays


def _open(path: Path, stack: ExitStack) -> Mapping[Any, Any]:
    import h5py
    import xarray as xr

    if path.suffix in _OPENPMD_SUFFIXES or ("%" in path.name and not path.exists()):
        return _open_series(path, stack)
    if path.is_dir():
        return _open_zarr(path)
    with path.open("rb") as stream:
        is_netcdf = stream.read(len(CLASSIC_MAGIC)) == CLASSIC_MAGIC
    if not is_netcdf:
        if not h5py.is_hdf5(path):
            raise ValueError("it is not HDF5, netCDF, Zarr or openPMD")
        file, datasets = stack.enter_context(h5py.File(path)), {}
        if "openPMD" in file.attrs:
            return _open_series(path, stack)
        file.visititems(lambda name, item: datasets.update({name: item} if hasattr(item, "dtype") else {}))
        if not _has_netcdf_axes(datasets.values()):
            return datasets
        file.close()
    groups = xr.open_groups(path, engine="netcdf4", cache=False, decode_timedelta=False)
    return _flattened({name: stack.enter_context(group) for name, group in groups.items()})


def _has_netcdf_axes(datasets: Collection[Any]) -> bool:
    """netCDF names axes by dimension scales, and looks for those only in an array's group and above it."""
    return any(dataset.is_scale for dataset in datasets) and all(
        PurePosixPath(dataset.name).is_relative_to(scale.parent.name)
        for dataset in datasets
        for axis in dataset.dims
        for scale in axis.values()
    )


def _open_series(path: Path, stack: ExitStack) -> Mapping[Any, Any]:
    from tailrace.datasets import openpmd

    return stack.enter_context(openpmd.open_series(path))


def _open_zarr(path: Path) -> Mapping[Any, Any]:
    import xarray as xr
    import zarr

    store: Any = zarr.storage.LocalStore(path, read_only=True)
    root = zarr.open(store, mode="r")
    members = dict(root.members(max_depth=None)) if isinstance(root, zarr.Group) else {path.stem: root}
    arrays = {name: member for name, member in members.items() if isinstance(member, zarr.Array)}
    has_names = (
        getattr(array.metadata, "dimension_names", None)
        or "_ARRAY_DIMENSIONS" in array.attrs
        or not array.ndim
        for array in arrays.values()
    )
    if isinstance(root, zarr.Array) or not all(has_names):
        return arrays
    return _flattened(
        xr.open_groups(store, engine="zarr", consolidated=False, cache=False, decode_timedelta=False)
    )


def _flattened(groups: Mapping[str, Any]) -> dict[str, Any]:
    """The variables of all groups, named by their paths. Each inherits the coordinates of those above it."""
    import xarray as xr

    return {
        f"{node.path}/{name}".lstrip("/"): variable
        for node in xr.DataTree.from_dict(groups).subtree
        for name, variable in node.dataset.items()
    }
