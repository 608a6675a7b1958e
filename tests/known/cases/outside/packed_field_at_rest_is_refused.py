"""A packed netCDF variable whose first step is all zeros is data, and must be read.

The usual packing keeps -32768 as _FillValue and maps the least value to -32767. So a field that starts
from rest has a step of only -32767. That is refused as "never written", although the file declares another
fill value. The control starts with one wet cell.
"""

import netCDF4
import numpy as np
from common import CONTROL, run
from extra import replayed, values


def case(folder):
    rain = np.array([[0, 0, 0, 4.0 * CONTROL], [0, 1, 2, 5], [1, 3, 4, 8]])
    with netCDF4.Dataset(folder / "run.nc", "w") as file:
        file.createDimension("time", None), file.createDimension("x", 4)
        stored = file.createVariable("rain", "i2", ("time", "x"), fill_value=-32768)
        stored.scale_factor, stored.add_offset = np.ptp(rain) / (2**16 - 2), (rain.max() + rain.min()) / 2
        stored[:] = rain
    _, said, results = replayed(folder / "run.nc", lambda arrays: {"x": arrays["rain"].mean(axis=1)})
    is_right = len(results) == 3 and np.allclose(values(results), rain.mean(axis=1), atol=1e-3)
    return is_right, rain.mean(axis=1), values(results) or said


run(case)
