"""A recording as xarray datasets."""

import logging
import os
from pathlib import Path
from typing import TYPE_CHECKING, Any

import numpy as np

from tailrace import storage
from tailrace.recording import manifest, stores
from tailrace.recording.manifest import BLANK_ROWS, DEFINITION, LARGE, ROW, SUPERSEDED
from tailrace.recording.values import has_large_integers, missing

if TYPE_CHECKING:
    import xarray as xr

logger = logging.getLogger("tailrace")


def open_results(directory: str | os.PathLike[str], superseded: bool = False) -> dict[str, "xr.Dataset"]:
    """Each analysis' recorded results so far, along `step`. Values are read from disk when they are used.

    With `superseded=True` the datasets also have the results that a later run went back over. A step can then
    occur twice, so they lie along `row`, in the order in which they were recorded.
    """
    from tailrace.recording import gaps, widths  # They import xarray.

    datasets = read_datasets(directory := Path(directory).expanduser(), gaps_as_nan=True)
    paths = stores.by_analysis(directory)
    for analysis, stored in datasets.items():
        stored.update(_exact_values(stored, paths[analysis]))
        stored.update(widths.completed(stored))
        data = datasets[analysis] = stored if superseded else _surviving(stored)
        data.update(gaps.flags_with_gaps(data))
        # xarray cannot mask NumPy's own strings, so one text would make `where` fail for the whole dataset.
        data.update(
            {name: variable.astype(object) for name, variable in data.items() if variable.dtype.kind == "T"}
        )
        known = (data[DEFINITION].values != "") & (data["status"].values == "ok")
        definitions, steps = data[DEFINITION].values[known], data["step"].values[known]
        if changes := steps[1:][definitions[1:] != definitions[:-1]].tolist():
            logger.warning(
                "The definition of %r changed at step %s. Its rows are told apart by `definition`.",
                analysis,
                ", ".join(map(str, changes)),
            )
    return datasets


def _exact_values(data: "xr.Dataset", path: Path) -> dict[str, "xr.Variable"]:
    """The integers that xarray would round to floats. They are Python's objects if a value is missing."""
    import zarr

    exact, keys = {}, stores.read_commit(path).keys_by_name()
    for name, variable in data.items():
        variable.attrs.pop(BLANK_ROWS, None)
        is_large = variable.attrs.pop(LARGE, False)
        if is_large or (variable.ndim == 1 and np.dtype(variable.encoding.get("dtype", float)).kind in "iu"):
            array = zarr.open_array(
                zarr.storage.LocalStore(path, read_only=True), path=keys[str(name)], mode="r"
            )
            if has_large_integers(stored := np.asarray(array[: data.sizes[ROW]])):
                is_missing = stored == missing(stored.dtype)
                cells = np.where(is_missing, np.nan, stored.astype(object)) if is_missing.any() else stored
                exact[str(name)] = variable.variable.copy(data=cells)
    return exact


def read_datasets(directory: Path, *, gaps_as_nan: bool) -> dict[str, "xr.Dataset"]:
    """All stored rows. `gaps_as_nan` makes floats of the integers, which otherwise have a `_FillValue`."""
    manifest.read(directory)
    datasets = {}
    for analysis, path in stores.by_analysis(directory).items():
        try:
            datasets[analysis] = _open_store(path, gaps_as_nan)
        except (ValueError, RuntimeError) as error:  # The second is what Zarr's decompressor raises.
            logger.warning("%s is damaged, and is left out: %s", path, error)
    return datasets


def _surviving(data: "xr.Dataset") -> "xr.Dataset":
    return data.isel({ROW: ~data[SUPERSEDED].values}).drop_vars(SUPERSEDED).swap_dims({ROW: "step"})


def _open_store(path: Path, gaps_as_nan: bool) -> "xr.Dataset":
    """The store's rows, in the latest format and under the names that the analyst gave."""
    import xarray as xr
    import zarr

    # A bare path with `::` would be taken for a URL. xarray takes a store, though its types do not say so.
    store: Any = zarr.storage.LocalStore(path, read_only=True)
    data = xr.open_dataset(
        store,
        engine="zarr",
        consolidated=True,
        decode_times=False,
        decode_timedelta=False,
        mask_and_scale=gaps_as_nan,
    )
    variables: dict[str, xr.Variable] = {}
    coords: dict[str, xr.Variable] = {}
    for name, key in stores.read_commit(path).keys_by_name().items():
        if key in data.variables:
            variable = data.variables[key]
            variable.attrs.pop(storage.TRUE_NAME, None)
            if storage.TIME_UNITS in variable.attrs:
                variable.attrs["units"] = variable.attrs.pop(storage.TIME_UNITS)
            (coords if key in data.coords or ROW not in variable.dims else variables)[name] = variable
        elif key in data.dims:  # Format 1 put the coordinates of an axis like `r/a` in a group of their own.
            array = zarr.open_array(store, path=key, mode="r")
            coords[name] = xr.Variable([key], array[:], dict(array.attrs))
    unknown = {"since": np.array(np.nan), DEFINITION: np.array("", np.dtypes.StringDType())}
    # Without `fastpath`, xarray imports Dask to see whether these are its arrays.
    rows = data.sizes[ROW]
    blank = {
        name: xr.Variable([ROW], np.repeat(value, rows), fastpath=True) for name, value in unknown.items()
    }
    data.attrs.pop(storage.TRUE_NAME, None)
    coords[SUPERSEDED].load()  # This shows most damage here, where the store can be named.
    return xr.Dataset(variables, blank | coords, data.attrs)
