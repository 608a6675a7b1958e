"""`replay` must play the plain arrays of a netCDF-4 file that also defines a type: a complex number or an
enum.

HDF5 stores such a type as an object that has a `dtype`, which `replay` takes for a dataset. The control
leaves the complex variable out.
"""

import numpy as np
import xarray as xr
from common import CONTROL, run
from extra import rate, replayed, values


def case(folder):
    t = np.arange(4) / 2
    saved = xr.Dataset({"phi": (("time", "x"), 3 * t[:, None] * np.ones(5))}, {"time": t})
    (saved if CONTROL else saved.assign(mode=1j * saved.phi)).to_netcdf(folder / "run.nc", auto_complex=True)
    _, said, results = replayed(folder / "run.nc", rate, "--array", "phi")
    return values(results)[1:] == [3] * 3, "the derivative 3", values(results) or said


run(case)
