"""`evaluate` on an h5py file must give what a cluster gives for that file, or refuse it.

`replay` finds the times in `grid/time`. `evaluate` does not look into groups, and silently takes the
steps' numbers. The control has `time` at the top.
"""

import h5py
import numpy as np
from common import CONTROL, run
from extra import rate, replayed, values

import tailrace


def case(folder):
    t = np.arange(4) / 1024
    with h5py.File(folder / "run.h5", "w") as file:
        file["phi"], file["time" if CONTROL else "grid/time"] = 3 * t[:, None] * np.ones(5), t
    expected = values(replayed(folder / "run.h5", rate)[2])
    assert expected[1:] == [3] * 3
    with h5py.File(folder / "run.h5") as file:
        try:
            got = values(tailrace.evaluate(rate, file)["x"])
        except ValueError as error:
            return "time" in str(error) and not CONTROL, expected, error
    return got == expected, expected, got


run(case)
