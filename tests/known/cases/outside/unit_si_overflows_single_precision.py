"""openPMD's unitSI is a float64, and values are to arrive in SI units.

Masses in float32, in units of 1e10 suns (1.989e40 kg), are multiplied in float32. The factor itself
overflows there, although the product, 1.989e35 kg, fits. The control stores them as float64.
"""

import numpy as np
from common import CONTROL, run
from extra import mesh, replayed, series_of, store, values


def case(folder):
    for _, iteration in series_of(folder / "data_%T.h5", 2):
        store(mass := mesh(iteration, "mass"), np.full((4, 4), 1e-5, "f8" if CONTROL else "f4"))
        mass.unit_SI = 1.989e40
    code, said, results = replayed(folder / "data_%T.h5", lambda a: {"x": a["mass"].max(axis=(1, 2))})
    is_right = len(results) == 2 and np.allclose(values(results), 1.989e35)
    return (
        is_right or (code == 1 and "mass" in said and not CONTROL),
        "1.989e35 twice",
        values(results) or said,
    )


run(case)
