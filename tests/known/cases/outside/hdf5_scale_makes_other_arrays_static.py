"""In HDF5, an array that does not name its axes has time first (commands.md), whatever the other arrays have.

Here only `power` has the time as a dimension scale. The netCDF library then invents the name `phony_dim_1`
for the axis of `diagnostics/energy`, and `replay` puts its whole history as one static array. So each
result of energy / power has a value for every step. The control attaches no scale.
"""

import h5py
import numpy as np
from common import CONTROL, run
from extra import replayed, values


def case(folder):
    with h5py.File(folder / "run.h5", "w") as file:
        file["time"], file["power"], file["diagnostics/energy"] = np.arange(3.0), [1.0, 2, 4], [3.0, 6, 12]
        if not CONTROL:
            file["time"].make_scale("time")
            file["power"].dims[0].attach_scale(file["time"])
    code, said, results = replayed(folder / "run.h5", lambda a: {"x": a["diagnostics/energy"] / a["power"]})
    is_refused = code == 1 and "energy" in said and not CONTROL
    return values(results) == [3] * 3 or is_refused, "[3, 3, 3]", values(results) or said


run(case)
