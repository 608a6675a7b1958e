"""With netCDF4's variables, the times must be the time axis' coordinate, and dates count in seconds
(language.md).

`evaluate` takes "days since" as bare numbers, and the steps' numbers for a coordinate of another name,
such as `ocean_time`. Refusing either would do too. The control opens the same files with xarray.
"""

import netCDF4
import numpy as np
import xarray as xr
from common import CONTROL, run
from extra import rate, values

import tailrace


def case(folder):
    seconds, got = 21600.0 * np.arange(3), {}
    for axis, unit, length in ("time", "days", 86400), ("ocean_time", "seconds", 1):
        with netCDF4.Dataset(path := folder / f"{axis}.nc", "w") as file:
            file.createDimension(axis, None), file.createDimension("x", 4)
            times = file.createVariable(axis, "f8", (axis,))
            times.units, times[:] = f"{unit} since 2020-01-01", seconds / length
            file.createVariable("phi", "f8", (axis, "x"))[:] = 3 * seconds[:, None] * np.ones(4)
        with (xr.open_dataset if CONTROL else netCDF4.Dataset)(path) as file:
            try:
                got[axis] = values(tailrace.evaluate(rate, file if CONTROL else file.variables)["x"])[-1]
            except ValueError as error:
                got[axis] = "refused" if "time" in str(error) else error
    return set(got.values()) <= {3, "refused"}, "the derivative 3 in both files", got


run(case)
