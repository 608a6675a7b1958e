"""A replay must offer the radii R(y, x) of a curved grid, as a static array.

CF files name such variables in the attribute `coordinates`, and xarray then lists them apart from the
data. `replay` offers them neither as labels nor as arrays, and says of `--array R` that there is none. The
control saves R as data.
"""

import numpy as np
import xarray as xr
from common import CONTROL, run
from extra import replayed, values


def case(folder):
    saved = xr.Dataset(
        {"phi": (("time", "y", "x"), np.ones((2, 3, 4)))}, {"R": (("y", "x"), np.full((3, 4), 2.0))}
    )
    (saved.reset_coords() if CONTROL else saved).to_netcdf(folder / "run.nc")
    _, said, results = replayed(
        folder / "run.nc",
        lambda a: {"x": (a["phi"] * a["R"]).sum(axis=(1, 2))},
        "--array",
        "phi",
        "--array",
        "R",
    )
    return values(results) == [24, 24], "the integrals [24, 24]", values(results) or said


run(case)
