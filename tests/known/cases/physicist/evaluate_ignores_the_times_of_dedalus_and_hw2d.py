"""A field grows at the rate 3, with steps of 0.01, in an HDF5 file that is laid out as Dedalus writes it:
`tasks/b`, whose first axis has the dimension scale `scales/sim_time`. `replay` finds both.

`evaluate` takes "an h5py file" and knows `sim_time`. Given the file or its group `tasks`, it must give the
rate 3, or else refuse, and at least one of the two must work. The argument `hw2d` tries that code's layout
instead, whose array `time` has the shape (steps, 1). In the control both arrays are flat, at the top of
the file.
"""

import sys

import h5py
import numpy as np
from common import CONTROL, run

import tailrace


def rate(arrays, name):
    try:
        results = tailrace.evaluate(
            lambda given: {"rate": tailrace.derivative(given[name].mean(axis=1))}, arrays
        )
        return round(float(results["rate"][-1].value), 6)
    except (KeyError, ValueError) as error:
        return repr(error)


def case(folder):
    times = 0.01 * np.arange(5)
    field = 3 * times[:, None] * np.ones(8)
    with h5py.File(folder / "snapshots.h5", "w") as file:
        if CONTROL or "hw2d" in sys.argv:
            file["b"], file["time"] = field, times if CONTROL else times[:, None]
            got = rate(file, "b")
            return got == 3 or "time" in str(got), "the rate 3, or a refusal", got
        file["tasks/b"], file["scales/sim_time"] = field, times
        file["scales/sim_time"].make_scale("sim_time")
        file["tasks/b"].dims[0].label = "t"
        file["tasks/b"].dims[0].attach_scale(file["scales/sim_time"])
        got = [rate(file, "tasks/b"), rate(file["tasks"], "b")]
    return (
        {each for each in got if isinstance(each, float)} == {3},
        "the rate 3",
        f"{got[0]} for the file, and {got[1]} for its group",
    )


run(case)
