"""`replay` must play a 3-D mesh that has openPMD-api's default attributes, as its own first examples write.

The default is the one label "x". The other axes are then all named "mode", whatever the geometry, and the
file is refused with a message about `dims` that names neither the mesh nor axisLabels. The control sets
the labels.
"""

import numpy as np
from common import CONTROL, run
from extra import mesh, replayed, series_of, store, values


def case(folder):
    for _, iteration in series_of(folder / "data_%T.h5", 2):
        store(mesh(iteration, "rho", "zyx") if CONTROL else iteration.meshes["rho"], np.ones((2, 3, 4)))
    _, said, results = replayed(folder / "data_%T.h5", lambda a: {"x": a["rho"].sum(axis=(1, 2, 3))})
    return values(results) == [24, 24] or "axisLabels" in said, "the sums [24, 24]", values(results) or said


run(case)
