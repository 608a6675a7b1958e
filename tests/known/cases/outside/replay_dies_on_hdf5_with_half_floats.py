"""`replay` must play an HDF5 file with dimension scales and a float16 array, or say why not.

The scales make it hand the file to the netCDF library, which has no such type, and the process dies of
SIGSEGV or SIGABRT. The control has no scales.
"""

import h5py
import numpy as np
from common import CONTROL, run
from extra import rate, replayed, values


def case(folder):
    t = np.arange(4) / 2
    with h5py.File(folder / "run.h5", "w") as file:
        file["phi"], file["time"], file["x"] = (3 * t[:, None] * np.ones(5)).astype("f2"), t, np.arange(5.0)
        for axis, name in enumerate([] if CONTROL else ["time", "x"]):
            file[name].make_scale(name)
            file["phi"].dims[axis].attach_scale(file[name])
    code, said, results = replayed(folder / "run.h5", rate, "--array", "phi")
    is_right = values(results)[1:] == [3] * 3 or (code == 1 and "phi" in said and not CONTROL)
    return is_right, "the derivative 3", values(results) or f"exit code {code} {said}"


run(case)
