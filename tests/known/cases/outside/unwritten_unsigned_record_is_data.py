"""A netCDF record that a killed model never wrote must not be published as data (bug 2482).

That fix knows only signed integers. In a uint16 variable the last record is all 65535, as `ok`. The
control uses int16.
"""

import netCDF4
import xarray as xr
from common import CONTROL, run
from extra import values

import tailrace


def case(folder):
    with netCDF4.Dataset(folder / "run.nc", "w") as file:
        file.createDimension("time", None), file.createDimension("x", 4)
        file.createVariable("time", "f8", ("time",))[:] = [0, 1, 2]
        file.createVariable("counts", "i2" if CONTROL else "u2", ("time", "x"))[:2] = 7
    with xr.open_dataset(folder / "run.nc") as saved:
        try:
            got = values(tailrace.evaluate(lambda a: {"x": a["counts"].mean(axis=1)}, saved)["x"])
        except ValueError as error:
            return "counts" in str(error), "a refusal or NaN", error
    return not any(isinstance(value, float) and value > 7 for value in got), "a refusal or NaN", got


run(case)
