"""A netCDF record that a killed model never wrote must not be published as data (bug 2482).

That fix works only on arrays whose `encoding` has a `source`. Those of xarray's SciPy engine have none,
and it is the one that reads classic files where netCDF4 is not installed. The control uses the netCDF4
engine.
"""

import netCDF4
import xarray as xr
from common import CONTROL, run
from extra import values

import tailrace


def case(folder):
    with netCDF4.Dataset(folder / "run.nc", "w", format="NETCDF3_CLASSIC") as file:
        file.createDimension("time", None), file.createDimension("x", 4)
        file.createVariable("time", "f8", ("time",))[:] = [0, 1, 2]
        file.createVariable("phi", "f4", ("time", "x"))[:2] = 7
    with xr.open_dataset(folder / "run.nc", engine="netcdf4" if CONTROL else "scipy") as saved:
        try:
            got = values(tailrace.evaluate(lambda a: {"x": a["phi"].mean(axis=1)}, saved)["x"])
        except ValueError as error:
            return "phi" in str(error), "NaN or a refusal", error
    return not any(isinstance(value, float) and value > 7 for value in got), "NaN or a refusal", got


run(case)
