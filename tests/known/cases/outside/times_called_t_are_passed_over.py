"""A file's array `t` must give the steps' times (language.md), also where xarray has saved it as a
coordinate.

The axis is `step`, and `t` lies along it. Only a coordinate called `time` is looked at, and `t` only among
the data variables, so the steps' numbers silently stand in for the times. The control saves `t` as a data
variable.
"""

import numpy as np
import xarray as xr
from common import CONTROL, run
from extra import rate, replayed, values


def case(folder):
    t = np.arange(4) / 1024
    saved = xr.Dataset({"phi": (("step", "x"), 3 * t[:, None] * np.ones(4))}, {"t": ("step", t)})
    (saved.reset_coords() if CONTROL else saved).to_netcdf(folder / "run.nc")
    code, said, results = replayed(folder / "run.nc", rate)
    is_refused = code == 1 and "--time" in said and not CONTROL
    return values(results)[1:] == [3] * 3 or is_refused, "the derivative 3", values(results) or said


run(case)
