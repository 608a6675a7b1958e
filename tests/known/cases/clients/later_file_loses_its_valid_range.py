"""The analyst opens a run's two files as one dataset, and leaves out a transient that fills the first.

A dead cell holds -999, outside the `valid_range`. In the control the crop begins within the first file.
With the argument `group`, the array is in a group instead, and the root has another of that name.
With `rewritten`, its file is written anew after it was loaded.
"""

import sys

import numpy as np
import xarray as xr
from common import CONTROL, run

import tailrace


def part(start):
    values = np.float32([[1 + step, 3 + step, -999] for step in (start, start + 1)])
    variable = ("time", "r"), values, {"valid_range": np.float32([0, 100])}
    return xr.Dataset({"Te": variable}, {"time": [start + 0.5, start + 1.5]})


def case(folder):
    part(0).to_netcdf(folder / "a.nc")
    if "rewritten" in sys.argv:
        part(10).to_netcdf(folder / "b.nc")
        dataset = xr.load_dataset(folder / "b.nc")
        (part(10) + (not CONTROL) * 0.5).to_netcdf(folder / "b.nc")
    elif "group" in sys.argv:
        part(10).to_netcdf(folder / "a.nc", mode="w" if CONTROL else "a", group="edge")
        dataset = xr.open_dataset(folder / "a.nc", group="edge")
    else:
        part(10).to_netcdf(folder / "b.nc")
        dataset = xr.open_mfdataset([folder / "a.nc", folder / "b.nc"])
        dataset = dataset.sel(time=slice(1 if CONTROL else 5, None))
    results = tailrace.evaluate(lambda arrays: {"mean": np.nanmean(arrays["Te"], axis=1)}, dataset)
    expected, got = [12.0, 13.0], [float(result.value) for result in results["mean"]][-2:]
    return got == expected, expected, got


run(case)
