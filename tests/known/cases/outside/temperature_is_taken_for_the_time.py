"""The times are the time axis' coordinate, and only otherwise an array such as `t` (language.md).

Here the coordinate `Time` counts whole seconds, and `t` is a temperature in K. An integer coordinate is
passed over unless it is called `time`, so the temperatures become the times. The control stores the
coordinate as floats.
"""

import numpy as np
import xarray as xr
from common import CONTROL, run
from extra import rate, replayed


def case(folder):
    seconds = 60 * np.arange(4, dtype="f8" if CONTROL else "i4")
    arrays = {"phi": (("Time", "x"), np.ones((4, 5))), "t": ("Time", [300.0, 301, 303, 304], {"units": "K"})}
    xr.Dataset(arrays, {"Time": ("Time", seconds, {"units": "s", "axis": "T"})}).to_netcdf(folder / "run.nc")
    code, said, results = replayed(folder / "run.nc", rate)
    got, is_refused = [result.time for result in results], code == 1 and "--time" in said and not CONTROL
    return got == [0, 60, 120, 180] or is_refused, "the times [0, 60, 120, 180]", got or said


run(case)
