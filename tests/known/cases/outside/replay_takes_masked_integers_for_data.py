"""netCDF's fill values must be NaN in a replay, or the file be refused.

netCDF4 stores a masked cell as the type's default fill value, and declares no _FillValue unless it is
asked to. `replay` masks that value only in unscaled floats. The control declares the same value as
_FillValue.
"""

import netCDF4
import numpy as np
from common import CONTROL, run
from extra import replayed, values


def case(folder):
    with netCDF4.Dataset(folder / "run.nc", "w") as file:
        file.createDimension("time", None), file.createDimension("x", 4)
        sst = file.createVariable("sst", "i2", ("time", "x"), fill_value=-32767 if CONTROL else None)
        sst.scale_factor = 0.01
        sst[:] = np.ma.masked_array(np.full((3, 4), 15.0), [[False, False, False, True]] * 3)
        assert sst[0].mean() == 15
    code, said, results = replayed(folder / "run.nc", lambda arrays: {"x": np.nanmean(arrays["sst"], axis=1)})
    is_refused = code == 1 and "fill" in said.lower() and not CONTROL
    return (
        values(results) == [15] * 3 or is_refused,
        "the mean 15, as netCDF4 reads it",
        values(results) or said,
    )


run(case)
