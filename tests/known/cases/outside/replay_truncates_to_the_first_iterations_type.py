"""A replay must give each iteration's values as they are stored, or refuse a change of type, as the engine
does.

The current is the constant 0 at iteration 0, which openPMD stores as an integer although the dataset is
float64. `replay` then casts all later iterations to integers. The control writes the constant as 0.0.
"""

import numpy as np
import openpmd_api as pmd
from common import CONTROL, run
from extra import mesh, replayed, series_of, store, values


def case(folder):
    for step, iteration in series_of(folder / "data_%T.h5", 3):
        current = mesh(iteration, "current")
        if step:
            store(current, np.full((4, 4), 0.75 * step))
        else:
            current.reset_dataset(pmd.Dataset(np.dtype(float), (4, 4)))
            current.make_constant(0.0 if CONTROL else 0)
    code, said, results = replayed(folder / "data_%T.h5", lambda a: {"x": a["current"].mean(axis=(1, 2))})
    is_refused = code == 1 and "current" in said and not CONTROL
    return values(results) == [0, 0.75, 1.5] or is_refused, "[0, 0.75, 1.5]", values(results) or said


run(case)
