"""The analyst turns keV into eV with `*=`, in datasets from Zarr, from a netCDF group and from SciPy's
reader.

Each has a `valid_range`. In the control it is `dataset["Te"] = dataset["Te"] * 1000`.
"""

import warnings

import numpy as np
import xarray as xr
from common import CONTROL, run

import tailrace


def peak(dataset):
    if CONTROL:
        dataset["Te"] = dataset["Te"] * 1000
    else:
        dataset["Te"] *= 1000
    try:
        results = tailrace.evaluate(lambda arrays: {"peak": np.nanmax(arrays["Te"], axis=1)}, dataset)
    except ValueError:
        return "refused"
    return float(results["peak"][0].value)


def case(folder):
    warnings.simplefilter("ignore")
    variable = ("time", "r"), np.float32([[0.0625, 2, 3], [0.0625, 5, 6]]), {"valid_range": [0.0, 100.0]}
    saved = xr.Dataset({"Te": variable}, {"time": [0, 0.5]})
    saved.to_zarr(folder / "run.zarr")
    saved.to_netcdf(folder / "group.nc", group="edge")
    saved.to_netcdf(folder / "classic.nc", engine="scipy")
    got = {
        "Zarr": peak(xr.open_zarr(folder / "run.zarr")),
        "group": peak(xr.load_dataset(folder / "group.nc", group="edge")),
        "SciPy": peak(xr.load_dataset(folder / "classic.nc", engine="scipy")),
    }
    return {*got.values()} == {3000}, "a peak of 3000 in each", got


run(case)
