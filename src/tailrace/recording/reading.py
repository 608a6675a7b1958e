"""A recording as xarray datasets."""

import os
from pathlib import Path
from typing import TYPE_CHECKING

from tailrace.recording import manifest
from tailrace.recording.manifest import ROW, SUPERSEDED

if TYPE_CHECKING:
    import xarray as xr


def open_results(directory: str | os.PathLike[str], superseded: bool = False) -> dict[str, "xr.Dataset"]:
    """Each analysis' recorded results so far, along `step`. Values are read from disk when they are used.

    With `superseded=True` the datasets also have the results that a later run went back over. A step can then
    occur twice, so they lie along `row`, in the order in which they were recorded.
    """
    import xarray as xr

    directory = Path(directory).expanduser()
    manifest.read(directory)
    datasets = {}
    for analysis, path in manifest.stores(directory).items():
        data = xr.open_dataset(
            path, engine="zarr", consolidated=True, decode_times=False, decode_timedelta=False
        )
        if not superseded:
            data = data.isel({ROW: ~data[SUPERSEDED].values}).drop_vars(SUPERSEDED).swap_dims({ROW: "step"})
        datasets[analysis] = data
    return datasets
