"""`replay` must play an HDF5 file whose time is attached to its field as a dimension scale.

Any scale makes it hand the file to the netCDF library, which cannot open an array with scales on only some
axes. The control attaches no scale.
"""

import h5py
import numpy as np
from common import CONTROL, run
from extra import rate, replayed, values


def case(folder):
    t = np.arange(4) / 2
    with h5py.File(folder / "run.h5", "w") as file:
        file["phi"], file["time"] = 3 * t[:, None] * np.ones(5), t
        if not CONTROL:
            file["time"].make_scale("time")
            file["phi"].dims[0].attach_scale(file["time"])
    code, said, results = replayed(folder / "run.h5", rate)
    return values(results)[1:] == [3] * 3, "the derivative 3", values(results) or f"exit code {code}: {said}"


run(case)
