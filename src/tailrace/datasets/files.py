"""Opens HDF5, netCDF, Zarr and openPMD output, each through its own library. They need the `files` extra."""

from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import Any

from tailrace.datasets import groups, netcdf

_OPENPMD_SUFFIXES = (".bp", ".bp4", ".bp5")


@contextmanager
def open_arrays(path: Path) -> Iterator[dict[str, Any]]:
    """The arrays by name. Their values are read when they are indexed."""
    with ExitStack() as stack:
        try:
            arrays = groups.members(_open(path, stack))
        except ImportError as error:
            raise ValueError(
                f"reading {path} needs {error.name}: install Tailrace's `files` extra"
            ) from error
        except Exception as error:  # Each library has errors of its own for a damaged file.
            raise ValueError(f"{path} cannot be read: {error}") from error
        yield arrays


def _open(path: Path, stack: ExitStack) -> Any:
    import h5py

    if path.suffix in _OPENPMD_SUFFIXES or ("%" in path.name and not path.exists()):
        return _open_series(path, stack)
    if path.is_dir():
        import zarr

        root = zarr.open(zarr.storage.LocalStore(path, read_only=True), mode="r", use_consolidated=False)
        return root if isinstance(root, zarr.Group) else {path.stem: root}
    with path.open("rb") as stream:
        is_classic = stream.read(len(netcdf.CLASSIC_MAGIC)) == netcdf.CLASSIC_MAGIC
    if not is_classic:
        if not h5py.is_hdf5(path):
            raise ValueError("it is not HDF5, netCDF, Zarr or openPMD")
        file = stack.enter_context(h5py.File(path))
        if "openPMD" in file.attrs:
            return _open_series(path, stack)
        if not netcdf.is_netcdf_4(file):
            return file
        file.close()
    import netCDF4

    return stack.enter_context(netCDF4.Dataset(path.absolute()))


def _open_series(path: Path, stack: ExitStack) -> dict[str, Any]:
    from tailrace.datasets import openpmd

    return stack.enter_context(openpmd.open_series(path))
