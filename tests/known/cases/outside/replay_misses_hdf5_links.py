"""An HDF5 file's `time` must give the steps' times, also if that name is a link.

`replay` walks the file with `visititems`, which skips soft and external links, and gives an object with
two hard links only one name. So the steps' numbers silently stand in for the times. The control stores a
copy.
"""

import h5py
import numpy as np
from common import CONTROL, run
from extra import rate, replayed, values


def case(folder):
    t = np.arange(4) / 1024
    with h5py.File(folder / "run.h5", "w") as file:
        file["phi"], file["solver/clock"] = 3 * t[:, None] * np.ones(5), t
        file["time"] = t if CONTROL else h5py.SoftLink("/solver/clock")
    code, said, results = replayed(folder / "run.h5", rate)
    is_refused = code == 1 and "time" in said and not CONTROL
    return values(results)[1:] == [3] * 3 or is_refused, "the derivative 3", values(results) or said


run(case)
