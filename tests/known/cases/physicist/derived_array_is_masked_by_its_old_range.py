"""An analyst turns kelvins into degrees Celsius in xarray, which keeps the attribute `valid_range`.

In the control the file declares no range.
"""

import numpy as np
import xarray as xr
from common import CONTROL, run

import tailrace


def case(folder):
    attrs = {} if CONTROL else {"valid_range": np.float32([150, 350])}
    kelvins = np.full((3, 4), 290, "f4")
    xr.Dataset({"air": (("time", "x"), kelvins, attrs)}).to_netcdf(folder / "air.nc")
    celsius = xr.open_dataset(folder / "air.nc")["air"] - 273
    results = tailrace.evaluate(lambda a: {"warm": (a["air"] > 10).sum(axis=1)}, {"air": celsius})
    got = [int(result.value) for result in results["warm"]]
    return got == [4, 4, 4], "[4, 4, 4] cells above 10 degrees", got


run(case)
