"""A classic netCDF file that was cut short must be refused (bug 2482), also as a later file of a series.

With `xarray.open_mfdataset`, only the first file is checked, and the missing end of the last is read as
data. In the control it is the first file that is cut.
"""

import numpy as np
import xarray as xr
from common import CONTROL, run
from extra import values

import tailrace


def case(folder):
    paths = [folder / f"part{number}.nc" for number in range(2)]
    for number, path in enumerate(paths):
        with_times = xr.Dataset(coords={"time": 2.0 * number + np.arange(2)})
        with_times.assign(phi=(("time", "x"), np.full((2, 4096), 280.0))).to_netcdf(
            path, format="NETCDF3_64BIT"
        )
    cut = paths[0 if CONTROL else 1]
    cut.write_bytes(cut.read_bytes()[: -8 * 2048])
    try:
        with xr.open_mfdataset(paths) as saved:
            got = values(tailrace.evaluate(lambda a: {"x": a["phi"].mean(axis=1)}, saved)["x"])
    except ValueError as error:
        return "truncated" in str(error), "a refusal", error
    return False, "a refusal", f"the means {got} of a field that is 280"


run(case)
