"""Times in "seconds since" a date must survive a replay, however short the steps.

They pass through dates, which count whole nanoseconds, or microseconds before the year 1678. So steps of
2.5 us become 3, 2, 3, and a derivative is 17 to 25% off, as `ok`. The control has the unit "s".
"""

import netCDF4
import numpy as np
from common import CONTROL, run
from extra import rate, replayed, values


def case(folder):
    t = 2.5e-6 * np.arange(5)
    with netCDF4.Dataset(folder / "run.nc", "w") as file:
        file.createDimension("time", None), file.createDimension("x", 4)
        times = file.createVariable("time", "f8", ("time",))
        times.units, times[:] = "s" if CONTROL else "seconds since 0001-01-01 00:00:00", t
        file.createVariable("phi", "f8", ("time", "x"))[:] = 3 * t[:, None] * np.ones(4)
    _, said, results = replayed(folder / "run.nc", rate)
    rates = [round(value, 6) if isinstance(value, float) else value for value in values(results)[1:]]
    return rates == [3] * 4, "the derivative 3", rates or said


run(case)
