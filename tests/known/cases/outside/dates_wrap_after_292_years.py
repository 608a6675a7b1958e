"""Dates must count in seconds from the first.

A run from 1850 to 2200 fits NumPy's nanosecond dates, but their difference does not, and wraps around
silently. The control ends in 2100.
"""

import netCDF4
import numpy as np
from common import CONTROL, run
from extra import rate, replayed


def case(folder):
    days = 18262.0 * np.arange(6 if CONTROL else 8)
    with netCDF4.Dataset(folder / "run.nc", "w") as file:
        file.createDimension("time", None), file.createDimension("x", 4)
        times = file.createVariable("time", "f8", ("time",))
        times.units, times[:] = "days since 1850-01-01", days
        file.createVariable("phi", "f8", ("time", "x"))[:] = days[:, None] * np.ones(4)
    _, said, results = replayed(folder / "run.nc", rate)
    got = [round(result.time / 86400) for result in results]
    return got == days.tolist(), f"the days {days.astype(int).tolist()}", got or said


run(case)
