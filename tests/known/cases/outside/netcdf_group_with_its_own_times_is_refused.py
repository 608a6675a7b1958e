"""`replay --array phi` must play a netCDF-4 file in which a group has an axis `time` of its own.

netCDF lets a group define an axis again, as for probes that are sampled more often. xarray's DataTree does
not, and so the whole file is refused. The control gives the group's axis another name.
"""

import numpy as np
import xarray as xr
from common import CONTROL, run
from extra import rate, replayed, values


def case(folder):
    t, axis = np.arange(4) / 2, "sample" if CONTROL else "time"
    xr.Dataset({"phi": (("time", "x"), 3 * t[:, None] * np.ones(5))}, {"time": t}).to_netcdf(
        folder / "run.nc"
    )
    probes = xr.Dataset({"signal": (axis, np.ones(16))}, {axis: np.arange(16) / 8})
    probes.to_netcdf(folder / "run.nc", mode="a", group="probes")
    code, said, results = replayed(folder / "run.nc", rate, "--array", "phi")
    return values(results)[1:] == [3] * 3, "the derivative 3", values(results) or f"exit code {code}: {said}"


run(case)
